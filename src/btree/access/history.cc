#include "btree/access/history.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "io/tasks/preemption.h"
#include "log/groups.h"
#include "page/page.h"

namespace spillway::btree {
namespace {

using Visitor = absl::FunctionRef<void(const page::Edit&)>;
using Buffer = absl::InlinedVector<char, 512>;

constexpr size_t usual_record_bytes = 160;
constexpr size_t scanned_bytes_per_read = 64 * KiB;

// A record may hold one edit or hundreds.
int32_t steps_for(const page::Record& record) { return 4 + static_cast<int32_t>(record.payload.size() / 64); }

Status damaged_history(Lsn lsn) { return error(Code::corrupt, "the history is damaged at {}", lsn); }

// The log is known to reach `known_end`. If that is far enough, a small record takes one read.
Result<page::Record> read_record(History& history, Lsn lsn, Lsn known_end, Buffer& buffer) {
  size_t fetched = 0;
  size_t wanted = std::clamp<size_t>(known_end - lsn, page::RecordHeader::least_bytes, usual_record_bytes);
  while (fetched < wanted) {
    if (buffer.size() < wanted) buffer.resize(wanted);
    RETURN_IF_ERROR(history.read(lsn + fetched, {buffer.data() + fetched, wanted - fetched}));
    fetched = wanted;
    wanted = page::least_size_of_record({buffer.data(), fetched});
  }
  Decoder in({buffer.data(), fetched});
  const std::optional<page::Record> record = page::read_record(in, lsn);
  if (!record) return damaged_history(lsn);
  return *record;
}

// Walks back through the records that a span of keys descends from. They form a graph: a chain forks
// where two leaves were merged, and two chains join where one was split. The leaves of a queue are all
// split and merged, so a walk that followed each fork to the end would take quadratic time.
class Walk {
 public:
  Walk(History& history, Lsn position, const page::KeySpan& keys, Visitor visit, Order order, EditGaps* gaps)
      : history_(history),
        position_(position),
        first_keys_(keys),
        keys_(keys),
        visit_(visit),
        order_(order),
        gaps_(gaps) {}

  Result<size_t> from(Lsn version) {
    RETURN_IF_ERROR(follow(version, first_keys_, /*gaps=*/nullptr));
    std::optional<Branch> branch = next_branch();
    if (!branch) [[likely]] {
      return edits_;
    }
    if (gaps_ != nullptr) {
      gaps_->begin_walk(position_, order_ == Order::ascending ? first_keys_.upper : first_keys_.lower);
    }
    for (; branch; branch = next_branch()) {
      const page::KeySpan span{branch->lower, branch->upper};
      const page::KeySpan wanted = span.intersection(keys_);
      if (wanted.is_empty() || (gaps_ != nullptr && gaps_->covers(branch->head, wanted))) continue;
      RETURN_IF_ERROR(follow(branch->head, span, gaps_));
    }
    if (gaps_ != nullptr) gaps_->end_walk();
    return edits_;
  }

 private:
  // A chain that is still to be followed, and the keys that it is followed for.
  struct Branch {
    Lsn head;
    std::string lower;
    std::string upper;
  };

  // Until the chain is older than the position, or comes to a split or a merge.
  Status follow(Lsn lsn, page::KeySpan span, EditGaps* gaps) {
    const Lsn head = lsn;
    if (gaps != nullptr) gaps->begin_chain(head);
    page::Ancestry before;
    for (bool moves_keys = false; lsn > position_ && !moves_keys; lsn = before.above) {
      ASSIGN_OR_RETURN(const page::Record record, read_record(history_, lsn, head, buffer_));
      // Behind a hot leaf, an old snapshot finds millions of records.
      RETURN_IF_ERROR(io::preemption_point(steps_for(record)));
      Decoder payload(record.payload);
      before = page::Ancestry::of(record.previous);
      moves_keys = true;
      switch (record.kind) {
        case page::RecordKind::change:
          visit_edits(payload, lsn, span, gaps);
          moves_keys = false;
          break;
        case page::RecordKind::format:
          before = page::read_ancestry(payload);
          break;
        case page::RecordKind::truncate:
        case page::RecordKind::free:
          break;
      }
      if (!payload.ok() || before.above >= lsn || (!before.boundary.empty() && before.below >= lsn)) {
        return damaged_history(lsn);
      }
    }
    add_branches(before, span);
    if (gaps != nullptr) gaps->end_chain(before);
    return {};
  }

  void visit_edits(Decoder& payload, Lsn lsn, page::KeySpan span, EditGaps* gaps) {
    while (std::optional<page::Edit> edit = page::read_edit(payload)) {
      edit->lsn = lsn;
      ++edits_;
      if (gaps != nullptr) gaps->note_edit(edit->key);
      if (span.contains(edit->key)) visit_(*edit);
    }
  }

  void add_branches(const page::Ancestry& before, page::KeySpan span) {
    if (before.boundary.empty()) return add_by_age(before.above, span);
    std::array halves{std::pair(before.below, span.intersection({.upper = before.boundary})),
                      std::pair(before.above, span.intersection({.lower = before.boundary}))};
    if (order_ == Order::ascending) std::ranges::reverse(halves);
    for (const auto& [head, keys] : halves) {
      if (keys.is_empty()) continue;
      // A visitor that narrows the keys will drop the far ones, so it should see the near ones first.
      if (keys_ == first_keys_) {
        add_by_age(head, keys);
      } else {
        by_nearness_.push_back({head, std::string(keys.lower), std::string(keys.upper)});
      }
    }
  }

  // The two halves of a split leaf are neighbours, and go on as one.
  void add_by_age(Lsn head, page::KeySpan keys) {
    if (head <= position_) return;
    const auto [place, is_new] =
        by_age_.try_emplace(head, head, std::string(keys.lower), std::string(keys.upper));
    if (is_new) return;
    Branch& other = place->second;
    if (keys.lower < other.lower) {
      other.lower = keys.lower;
    } else {
      other.upper = keys.upper;
    }
  }

  // The newest waits for no other to join it.
  std::optional<Branch> next_branch() {
    if (!by_nearness_.empty()) {
      Branch nearest = std::move(by_nearness_.back());
      by_nearness_.pop_back();
      return nearest;
    }
    if (by_age_.empty()) return std::nullopt;
    return std::move(by_age_.extract(std::prev(by_age_.end())).mapped());
  }

  History& history_;
  const Lsn position_;
  const page::KeySpan first_keys_;
  const page::KeySpan& keys_;
  const Visitor visit_;
  const Order order_;
  EditGaps* const gaps_;
  Buffer buffer_ = Buffer(usual_record_bytes);
  size_t edits_ = 0;
  std::map<Lsn, Branch> by_age_;
  std::vector<Branch> by_nearness_;
};

}  // namespace

Status TailHistory::read(Lsn from, std::span<char> out) {
  if (tail_.read(from, out)) return {};
  return error(Code::snapshot_too_old, "the log at {} is no longer in memory", from);
}

Result<size_t> for_each_edit_since(History& history, Lsn position, Lsn version, const page::KeySpan& keys,
                                   Visitor visit, Order order, EditGaps* gaps) {
  return Walk(history, position, keys, visit, order, gaps).from(version);
}

bool undo(const page::Edit& edit, bool& exists, std::string& value) {
  const page::EditShape shape = page::shape_of(edit.kind);
  if (exists != shape.key_remains || edit.offset + edit.after.size() > value.size()) return false;
  if (!exists) value.clear();
  if (edit.key.size() + value.size() - edit.after.size() + edit.before.size() > page::max_entry_bytes)
    return false;
  value.replace(edit.offset, edit.after.size(), edit.before);
  exists = shape.key_existed;
  return true;
}

Status contradicts_log(RootId root) {
  return error(Code::corrupt, "a leaf of tree {} does not hold what the log says of it", root);
}

Status for_each_changed_key(History& history, Lsn from, Lsn to,
                            absl::FunctionRef<Status(RootId, Bytes)> visit) {
  const auto read = [&history](Lsn at, std::span<char> out) { return history.read(at, out); };
  std::string groups;
  for (; from < to; from += groups.size()) {
    RETURN_IF_ERROR(log::read_whole_groups(read, from, to, scanned_bytes_per_read, groups));
    page::RecordReader reader(groups, from);
    while (const std::optional<page::Record> record = reader.next()) {
      if (!page::holds_edits(record->kind) || record->root == no_root) continue;
      Decoder payload(record->payload);
      while (const std::optional<page::Edit> edit = page::read_edit(payload)) {
        RETURN_IF_ERROR(visit(record->root, edit->key));
      }
    }
    RETURN_IF_ERROR(reader.status());
  }
  return {};
}

}  // namespace spillway::btree
