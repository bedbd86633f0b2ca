#include "sql/executor/captured_changes.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/preload.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"
#include "sql/feed/replication_slots.h"

namespace spillway::sql {
namespace {

constexpr size_t most_unspilled_bytes = 4 * feed_piece_bytes;
constexpr size_t most_bytes_without_pointer = 2000;  // Longer values are worth compressing.
constexpr size_t most_idle_bytes = 1 * KiB;

}  // namespace

// An omission must not speak for a publication that is dropped before its commit: another may take the name.
void CapturedChanges::follow(const Schema& old, const Schema& now) {
  gaps_.follow(old, now);
  const auto refusal = MemoryRefusal::forbidden();
  const auto is_dropped = [&](const TableDescription::Listing& listing) {
    return find_publication(old, session_.database(), listing.publication) != nullptr &&
           find_publication(now, session_.database(), listing.publication) == nullptr;
  };
  for (Omission& omission : omissions_) {
    TableDescription description = TableDescription::decode(description_of(omission.table));
    if (std::erase_if(description.listings, is_dropped) == 0) continue;
    const std::string encoded = description.encode();
    omission.table = TableDescription::id_of(encoded);
    keep_description(omission.table, encoded);
  }
}

void CapturedChanges::note_new(const Publication& publication) {
  ReplicationSlots& slots = session_.workspace.replication_slots();
  if (!strict_omissions_) strict_omissions_.emplace(slots.log());
  slots.note_new(publication, *strict_omissions_);
}

void CapturedChanges::keep_description(DescriptionId id, Bytes description) {
  if (std::ranges::count(description_ids_, id) > 0) return;
  const auto refusal = MemoryRefusal::forbidden();  // These outlast a rollback to a savepoint.
  description_ids_.push_back(id);
  if (std::ranges::count(copied_ids_, id) > 0) return;
  copied_ids_.push_back(id);
  Encoder(copied_descriptions_).put_sized(description);
}

template <typename AppendMessage>
void CapturedChanges::add(const PublishedTable& table, char action, AppendMessage append_message) {
  if (!table.publishes(action)) {
    const Omission omission{table.id(), action};
    if (std::find(omissions_.rbegin(), omissions_.rend(), omission) != omissions_.rend()) return;
    keep_description(table.id(), table.description());
    return omissions_.push_back(omission);
  }
  if (tail_.empty()) preload_buffer(tail_);
  apply_rollback();
  keep_description(table.id(), table.description());
  append(table.id(), append_message);
}

template <typename AppendMessage>
void CapturedChanges::append(DescriptionId id, AppendMessage append_message) {
  Appender out(tail_);
  if (bytes() == 0) out.put(FeedHeader{});
  const size_t start = out.size();
  append_message(out.put(uint32_t{0}).put(id));
  out.replace(start, static_cast<uint32_t>(out.size() - start - sizeof(uint32_t)));
  out.flush();
  if (tail_.size() < most_unspilled_bytes) return;

  if (!file_) file_.emplace(session_.workspace.temporary_space(), session_.settings.user());
  const size_t pieces = tail_.size() / feed_piece_bytes;
  const auto refusal = MemoryRefusal::forbidden();
  const uint64_t offset = file_->append(Bytes(tail_).substr(0, pieces * feed_piece_bytes));
  for (size_t i = 0; i < pieces; ++i) spilled_.push_back(offset + i * feed_piece_bytes);
  tail_.erase(0, pieces * feed_piece_bytes);
}

void CapturedChanges::add_row(const PublishedTable& table, const Value* old_row, const Value* new_row,
                              std::span<const uint16_t> assigned_columns) {
  add(table, PublishedTable::action_of(old_row, new_row),
      [&](Appender& out) { table.append_change(old_row, new_row, assigned_columns, out); });
}

// The sender makes one message of all that follow each other.
void CapturedChanges::add_truncation(const PublishedTable& table, bool cascades, bool restarts_identity) {
  add(table, 'T', [&](Appender& out) {
    out.put('T').put(static_cast<char>((cascades ? 1 : 0) | (restarts_identity ? 2 : 0)));
  });
}

void CapturedChanges::add_message(std::string_view prefix, Bytes content) {
  has_added_message_ = true;
  apply_rollback();
  append(DescriptionId::message, [&](Appender& out) { out.put_raw(prefix).put('\0').put_raw(content); });
}

void CapturedChanges::roll_back_to(Mark mark) {
  kept_bytes_ = mark.bytes;
  omissions_.resize(mark.omissions);
}

void CapturedChanges::apply_rollback() {
  if (!kept_bytes_) return;
  if (const size_t whole = *kept_bytes_ / feed_piece_bytes; whole < spilled_.size()) {
    tail_ = read_piece(whole).substr(sizeof(uint32_t));
    spilled_.resize(whole);
  }
  tail_.resize(*kept_bytes_ - spilled_.size() * feed_piece_bytes);
  kept_bytes_.reset();
}

// As it is stored.
std::string& CapturedChanges::read_piece(size_t number) {
  piece_.clear();
  Encoder(piece_).put(static_cast<uint32_t>(number));
  if (number >= spilled_.size())
    return piece_.append(tail_, (number - spilled_.size()) * feed_piece_bytes, feed_piece_bytes);
  piece_.resize(sizeof(uint32_t) + feed_piece_bytes);
  file_->read(spilled_[number], std::span(piece_).last(feed_piece_bytes));
  return piece_;
}

Bytes CapturedChanges::description_of(DescriptionId id) const {
  Decoder descriptions(copied_descriptions_);
  for (const DescriptionId copied : copied_ids_) {
    if (const Bytes description = descriptions.get_sized(); copied == id) return description;
  }
  UNREACHABLE();
}

void CapturedChanges::store() {
  apply_rollback();
  if (!gaps_.is_empty()) [[unlikely]] {
    for (const std::string& publication : gaps_.settle())
      append(DescriptionId::gap, [&](Appender& out) { out.put_raw(publication); });
  }
  if (bytes() == 0 && omissions_.empty()) return;
  // Also while there is no slot, or the first could begin in the middle of this commit.
  FeedLog& log = session_.workspace.replication_slots().log_for_commit();
  const FeedLog::Reservation& place = reservation_.emplace(
      log, description_ids_, bytes() == 0 ? std::span(omissions_) : std::span<Omission>());
  if (place.tree() == TreeId{}) return;
  if (session_.catalog.is_behind()) reservation_->note_old_schema();

  for (const Omission& omission : omissions_)
    append(omission.table, [&](Appender& out) { out.put(omission.action); });
  const FeedHeader header{bytes(), session_.clock_timestamp(), session_.database()};
  for (const DescriptionId id : place.missing_descriptions())
    or_fail(session_.transaction.append(place.tree(), description_key(id, place.name()), description_of(id)));
  const auto stripe = static_cast<char>(place.stripe());
  row_.assign(log.end(), header.bytes, {&stripe, 1}, store_pieces(header));
  or_fail(txn::Outbox::add_to_commit(session_.transaction, place.tree(), row_));  // FL1.
}

// It gives what belongs under the transaction's position.
Bytes CapturedChanges::store_pieces(const FeedHeader& header) {
  if (header.bytes <= most_bytes_without_pointer) {
    spillway::store(tail_.data(), header);
    return tail_.insert(0, sizeof(uint32_t), '\0');  // The other buffer has gone cold.
  }
  const std::string name = reservation_->name();
  for (uint32_t number = 0; number * feed_piece_bytes < header.bytes; ++number) {
    std::string& piece = read_piece(number);
    if (number == 0) spillway::store(&piece[sizeof(uint32_t)], header);
    or_fail(session_.transaction.append(reservation_->tree(), named_piece_key(name, number), piece));
  }
  piece_.clear();
  Encoder(piece_).put(FeedPointer{.bytes = header.bytes});
  return piece_.append(name);
}

void CapturedChanges::end(TransactionEnd how) {
  kept_bytes_.reset();
  strict_omissions_.reset();
  if (description_ids_.empty() && gaps_.is_empty() && !has_added_message_) return;
  has_added_message_ = false;
  gaps_.clear();
  if (reservation_ && how == TransactionEnd::committed) reservation_->note_commit();
  reservation_.reset();
  for (std::string* buffer : {&tail_, &piece_}) {
    buffer->clear();
    if (buffer->capacity() > most_idle_bytes) buffer->shrink_to_fit();
  }
  if (copied_descriptions_.size() > most_idle_bytes) {
    copied_ids_.clear();
    std::string().swap(copied_descriptions_);
  }
  description_ids_.clear();
  omissions_.clear();
  std::vector<uint64_t>().swap(spilled_);
  file_.reset();
}

}  // namespace spillway::sql
