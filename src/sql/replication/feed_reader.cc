#include "sql/replication/feed_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/codec.h"
#include "spillway/parallel_scan.h"
#include "sql/catalog/engine_errors.h"
#include "sql/feed/packed_change.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t feed_batch_bytes = 512 * KiB;
constexpr size_t feed_read_ahead_bytes = 3 * feed_batch_bytes;
constexpr size_t most_idle_feed_bytes = 8 * feed_batch_bytes;
constexpr size_t long_change_bytes = 2 * feed_piece_bytes;
constexpr size_t most_known_tables = 4096;

[[noreturn]] void fail_at_gap(std::string_view publication, FeedPosition end) {
  SqlError error(
      sqlstate::object_not_in_prerequisite_state,
      fmt::format(
          R"(publication "{}" lacks changes, since it did not exist throughout the transaction that ends at {})",
          publication, to_string(end)));
  error.hint =
      "Copy the tables anew with a new slot, or start at that position to do without that transaction.";
  throw error;
}

[[noreturn]] void fail_at_different_lists(std::string_view one, std::string_view other) {
  fail(sqlstate::feature_not_supported,
       R"(cannot use different column lists for a table in publications "{}" and "{}")", one, other);
}

}  // namespace

template <typename Append>
void FeedReader::write_message(FeedPosition position, Append append) {
  const size_t size_at = out_.size();
  const uint64_t sent_position = big_endian(raw(position));
  append(out_.put(uint32_t{0}).put('w').put(sent_position).put(sent_position).put(big_endian(sent_at_)));
  out_.replace(size_at, static_cast<uint32_t>(out_.size() - size_at - sizeof(uint32_t)));
}

FeedReader::FeedReader(Database& database, ReplicationSlots& slots, const ReplicationSlot& slot,
                       Publications publications, FeedPosition start, OutputOptions options)
    : slots_(slots),
      slot_(slot.name),
      database_(slot.database),
      publications_(std::move(publications)),
      options_(options),
      transaction_(database, Confirmation::deferred),
      scanned_(start),
      reached_(start) {}

const FeedReader::Batch* FeedReader::read(int64_t now) {
  if (failure_) throw SqlError(*failure_);
  const FeedLog& log = slots_.log();
  const FeedPosition recorded = slots_.recorded_end();
  const FeedPosition settled = log.settled();
  const std::deque<FeedLog::Segment> segments = log.segments();
  const auto segment = std::ranges::upper_bound(segments, scanned_, {}, &FeedLog::Segment::end);
  const std::vector with_next(segment, std::ranges::next(segment, 2, segments.end()));  // FL3.

  const absl::Cleanup end = [this] {  // FR2.
    view_.reset();
    transaction_.rollback();
  };
  or_fail(transaction_.begin({.isolation = Isolation::read_committed, .read_only = true}));
  for (const FeedLog::Segment& each : with_next) or_fail(transaction_.lock_tree(each.tree, LockMode::shared));
  slots_.require_changes_after(slot_, reached_);
  const bool has_news = scanned_ < settled;
  batch_.messages.clear();
  if (batch_.messages.capacity() > most_idle_feed_bytes) batch_.messages.shrink_to_fit();
  batch_.long_values.clear();
  batch_.long_changes.clear();
  batch_.tables.clear();
  batch_.committed_bytes = 0;
  batch_.last_commit.reset();
  if (has_news) {
    sent_at_ = now;
    ++announcement_round_;
    try {
      read_segments(with_next, std::min(settled, segment->end));
      out_.flush();
    } catch (const SqlError& failure) {
      defer_failure(failure);
    }
    or_fail(transaction_.confirm());  // FR1.
  }
  if (recorded <= scanned_ && !failure_) reached_ = std::max(reached_, recorded);
  return has_news ? &batch_ : nullptr;
}

void FeedReader::defer_failure(const SqlError& failure) {
  failure_ = failure;
  const size_t kept_bytes = batch_.committed_bytes;
  out_.flushed().resize(kept_bytes);
  std::erase_if(batch_.long_values, [&](const LongValue& value) { return value.offset > kept_bytes; });
  std::erase_if(batch_.tables, [&](const auto& table) { return table.second == kept_bytes; });
}

// A backlog has left the cache. A batch takes only a leaf or two from each stripe, which is too few for its
// cursor to read ahead, so they would come one after another. Taking a first part starts the fetches of a
// range.
void FeedReader::read_ahead(TreeId tree) {
  for (uint8_t stripe = 0; stripe < feed_stripes; ++stripe) {
    const std::string begin = piece_key(stripe, scanned_);
    const std::string end = piece_key(stripe, FeedPosition{raw(scanned_) + feed_read_ahead_bytes});
    ParallelScan scan = or_fail(ParallelScan::open(*view_, tree, {begin, end}, /*most_readers=*/1));
    or_fail(ParallelScan::Reader(scan).next_part());
  }
}

void FeedReader::read_segments(std::span<const FeedLog::Segment> segments, FeedPosition until) {
  // The latest, since a commit that is settled need not be durable yet.
  view_.emplace(or_fail(transaction_.view(ViewPurpose::locking)));
  read_bytes_ = 0;
  if (raw(until) - raw(scanned_) > feed_read_ahead_bytes) read_ahead(segments.front().tree);
  struct Stripe {
    FeedPosition next;  // The end of the piece at the cursor.
    std::unique_ptr<Cursor> cursor;
    TreeId tree;
  };
  std::vector<Stripe> stripes;
  for (uint8_t stripe = 0; stripe < feed_stripes; ++stripe) {
    const std::string begin = piece_key(stripe, FeedPosition{raw(scanned_) + 1});
    const std::string end = piece_key(stripe, FeedPosition{raw(until) + 1});
    for (const FeedLog::Segment& segment : segments) {
      auto cursor = std::make_unique<Cursor>(or_fail(view_->scan(segment.tree, {begin, end})));
      if (or_fail(cursor->next()))
        stripes.push_back({end_of_piece(cursor->key()), std::move(cursor), segment.tree});
    }
  }
  while (!stripes.empty()) {
    check_for_interrupts();
    const auto first = std::ranges::min_element(stripes, {}, &Stripe::next);
    Cursor& cursor = *first->cursor;
    tree_ = first->tree;
    if (Decoder(cursor.value()).get<uint32_t>() == FeedPointer().mark) {
      follow_pointer(first->next, cursor.value());
    } else {
      take_piece(first->next, cursor.value());
    }
    if (read_bytes_ >= feed_batch_bytes) return;
    if (or_fail(cursor.next())) {
      first->next = end_of_piece(cursor.key());
    } else {
      stripes.erase(first);
    }
  }
  scanned_ = until;
}

void FeedReader::follow_pointer(FeedPosition end, Bytes value) {
  Decoder in(value);
  const uint64_t begin = raw(end) - in.get<FeedPointer>().bytes;
  if (!in.ok() || begin >= raw(end)) fail_damaged_feed();
  const std::string writer(in.rest());
  auto number = static_cast<uint32_t>(end_ == end ? (raw(scanned_) - begin) / feed_piece_bytes : 0);
  const std::string first = named_piece_key(writer, number);
  const std::string last = named_piece_key(writer, UINT32_MAX);
  Cursor pieces = or_fail(view_->scan(tree_, {first, last}));
  do {
    check_for_interrupts();
    const FeedPosition end_of_this = std::min(end, FeedPosition{begin + ++number * feed_piece_bytes});
    if (!or_fail(pieces.next())) fail_damaged_feed();
    take_piece(end_of_this, pieces.value());
  } while (scanned_ < end && read_bytes_ < feed_batch_bytes);
}

void FeedReader::take_piece(FeedPosition end, Bytes value) {
  read_bytes_ += value.size();
  Decoder in(value);
  const uint64_t number = in.get<uint32_t>();
  const uint64_t begin = raw(end) - (value.size() - sizeof(uint32_t));
  if (end_ > scanned_) {
    if (begin != raw(scanned_) || number == 0) fail_damaged_feed();
  } else {
    if (number > 0) fail_damaged_feed();
    header_ = in.get<FeedHeader>();
    end_ = FeedPosition{begin + header_.bytes};
    position_ = FeedPosition{begin + sizeof header_};
  }
  if (!in.ok() || end > end_) fail_damaged_feed();
  scanned_ = end;
  Bytes pending = header_.database == database_ ? in.rest() : Bytes();
  const bool continues_change = !unread_.empty();
  if (continues_change) {
    make_room_for_next_change();
    pending = unread_.append(pending);
  }

  size_t taken = 0;
  for (Decoder changes(pending); !changes.at_end();) {
    const Bytes change = changes.get_sized();
    if (!changes.ok()) break;
    read_bytes_ = std::max(read_bytes_, change.size());  // A long one fills the batch.
    take_change(change);
    taken += sizeof(uint32_t) + change.size();
    position_ = FeedPosition{raw(position_) + sizeof(uint32_t) + change.size()};
  }
  if (taken >= long_change_bytes) {
    if (!continues_change) fail_damaged_feed();
    batch_.long_changes.push_front(std::exchange(unread_, unread_.substr(taken)));
  } else if (continues_change) {
    unread_.erase(0, taken);
  } else if (taken < pending.size()) {
    unread_ = pending.substr(taken);
  }
  if (end < end_) return;
  if (!unread_.empty()) fail_damaged_feed();
  if (std::exchange(has_begun_, false)) add_commit();
  reached_ = end;
}

// A change may take most of a session's memory, so it is held only once, in a buffer that does not double.
void FeedReader::make_room_for_next_change() {
  if (unread_.size() < sizeof(uint32_t)) return;
  const uint64_t bytes = load<uint32_t>(unread_.data());
  if (bytes > header_.bytes) fail_damaged_feed();
  unread_.reserve(sizeof(uint32_t) + bytes + feed_piece_bytes);
}

void FeedReader::take_change(Bytes change) {
  if (change.size() > sizeof(DescriptionId) && load<DescriptionId>(change.data()) == DescriptionId::gap) {
    const Bytes publication = change.substr(sizeof(DescriptionId));
    if (publications_.contains(publication)) fail_at_gap(publication, end_);
    return;
  }
  if (change.size() <= sizeof(DescriptionId)) fail_damaged_feed();
  if (load<DescriptionId>(change.data()) == DescriptionId::message)
    return take_emitted_message(change.substr(sizeof(DescriptionId)));
  KnownTable& table = table_described_by(load<DescriptionId>(change.data()));
  const Bytes message = change.substr(sizeof(DescriptionId));
  const char action = message.front();
  if (const auto missed = table.missed_actions.find(action); missed != table.missed_actions.end())
    fail_at_gap(missed->second, end_);
  if (std::ranges::count(table.actions, action) == 0) return;
  if (message.size() == 1) fail_damaged_feed();  // An omission of what was published.

  if (!std::exchange(has_begun_, true)) add_begin();
  if (action != 'T' || message[1] != truncation_flags_) add_truncation();
  if (table.announced_in_round != announcement_round_) announce(table);
  const ObjectId id = table.relation.id;
  if (action == 'T') {
    truncation_flags_ = message[1];
    if (std::ranges::count(truncated_, id) == 0) truncated_.push_back(id);
    return;
  }
  auto* const long_values = message.size() >= long_change_bytes ? &batch_.long_values : nullptr;
  write_message(position_, [&](Appender& out) {
    if (!append_unpacked_change(message, id, out, {table.binary_types, long_values, table.choice_of_columns}))
      fail_damaged_feed();
  });
}

void FeedReader::take_emitted_message(Bytes stored) {
  if (!options_.has_messages) return;
  const size_t end_of_prefix = stored.find('\0');
  if (end_of_prefix == Bytes::npos) fail_damaged_feed();
  const Bytes content = stored.substr(end_of_prefix + 1);
  if (!std::exchange(has_begun_, true)) add_begin();
  add_truncation();
  write_message(position_, [&](Appender& out) {
    constexpr char transactional = 1;
    out.put('M').put(transactional).put(big_endian(raw(position_)));
    const auto put_part = [&](Bytes part) {
      if (part.size() < long_change_bytes) {
        out.put_raw(part);
      } else {
        batch_.long_values.push_back({out.size(), part});
      }
    };
    put_part(stored.substr(0, end_of_prefix + 1));
    out.put(big_endian(static_cast<uint32_t>(content.size())));
    put_part(content);
  });
}

void FeedReader::announce(KnownTable& table) {
  const auto& [id, announcements] = table.relation;
  batch_.tables.try_emplace({id, table.whole}, batch_.committed_bytes);
  if (std::string& announced = announced_[id]; announced != announcements.back()) {
    if (std::ranges::count(truncated_, id) > 0) add_truncation();  // It goes by the name of its time.
    for (const std::string& announcement : announcements) add_message({}, announcement);
    announced = announcements.back();
    ++announcement_round_;  // Another description of this relation may come again.
  }
  table.announced_in_round = announcement_round_;
}

FeedReader::KnownTable& FeedReader::table_described_by(DescriptionId id) {
  if (const auto known = tables_.find(id); known != tables_.end()) return known->second;
  const std::string begin = description_key(id, {});
  const std::string end = description_key(id, "\xff");
  Cursor stored = or_fail(view_->scan(tree_, {begin, end}));
  if (!or_fail(stored.next())) fail_damaged_feed();
  const TableDescription description = TableDescription::decode(stored.value());

  KnownTable table{description.own, description.whole.id};
  std::vector<const TableDescription::Listing*> listings;
  for (const TableDescription::Listing& listing : description.listings) {
    const bool has_table = listing.is_as_whole || !listing.actions.empty();
    if (!has_table || !publications_.contains(listing.publication)) continue;
    listings.push_back(&listing);
    table.actions += listing.actions;
  }
  // PU2: the lists of the partition itself then do not count.
  if (std::ranges::any_of(listings, &TableDescription::Listing::is_as_whole)) {
    table.relation = description.whole;
    std::erase_if(listings, std::not_fn(&TableDescription::Listing::is_as_whole));
  }
  for (const TableDescription::Listing* listing : listings) {
    if (listing->choice_of_columns != listings.front()->choice_of_columns)
      fail_at_different_lists(listings.front()->publication, listing->publication);
    table.choice_of_columns = listing->choice_of_columns;
    if (!listing->messages.empty()) table.relation.messages = listing->messages;
  }
  for (const auto& [name, publication] : publications_) {
    for (const char action : description.actions_missed_by(publication)) {
      if (std::ranges::count(table.actions, action) == 0) table.missed_actions.emplace(action, name);
    }
  }
  if (table.relation.id == table.whole) std::erase(table.actions, 'T');
  if (table.relation.messages.empty() && !table.actions.empty()) fail_damaged_feed();
  if (options_.in_binary && !table.actions.empty()) table.binary_types = table.relation.built_in_types();
  if (tables_.size() == most_known_tables) {
    tables_.clear();
    announced_.clear();
  }
  return tables_[id] = std::move(table);
}

void FeedReader::add_message(FeedPosition position, Bytes message) {
  write_message(position, [message](Appender& out) { out.put_raw(message); });
}

void FeedReader::add_truncation() {
  if (truncated_.empty()) return;
  std::string message = "T";
  append_big_endian<uint32_t>(message, truncated_.size());
  message += truncation_flags_;
  for (const ObjectId id : std::exchange(truncated_, {}))
    append_big_endian<uint32_t>(message, static_cast<uint32_t>(id));
  // Not the transaction's end, which a consumer may confirm only once it has the commit.
  add_message(FeedPosition{raw(position_) - 1}, message);
}

// The last byte of a transaction stands for its commit record.
void FeedReader::add_begin() {
  constexpr uint32_t first_ordinary_id = 3;
  const uint32_t id = std::max(static_cast<uint32_t>(raw(end_) / sizeof header_), first_ordinary_id);
  write_message(position_, [&](Appender& out) {
    out.put('B').put(big_endian(raw(end_) - 1));
    out.put(big_endian<uint64_t>(header_.commit_time)).put(big_endian(id));
  });
}

void FeedReader::add_commit() {
  batch_.last_commit = end_;
  add_truncation();
  write_message(end_, [this](Appender& out) {
    out.put('C').put('\0').put(big_endian(raw(end_) - 1)).put(big_endian(raw(end_)));
    out.put(big_endian<uint64_t>(header_.commit_time));
  });
  batch_.committed_bytes = out_.size();
}

}  // namespace spillway::sql
