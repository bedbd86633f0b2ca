#include "sql/executor/operators/hash_join.h"

#include "sql/executor/explanation.h"
#include "sql/executor/operators/hash_partitions.h"
#include "sql/executor/operators/join_table.h"
#include "sql/settings/settings.h"

namespace spillway::sql {
namespace {

// A partition that is still too large after so many divisions has one key, or nearly so (HJ3).
constexpr size_t most_levels = 3;

// The rows of one side, each as its key and its packed slots: first from its operator, later from partitions.
class SideRecords {
 public:
  SideRecords(const HashJoin::Side& side, char mark, Execution& execution)
      : side_(side), mark_(mark), execution_(execution), evaluate_(execution) {}

  void start() {
    partition_.reset();
    rows_ = side_.rows->open(execution_);
    rows_->start();
  }
  void start(SpillFile& file, HashPartitions::Partition partition) {
    partition_.emplace(file, std::move(partition));
  }

  // It also leaves the row in the frame.
  std::optional<Record> next() {
    if (partition_) {
      const std::optional<Record> record = partition_->next();
      if (record) unpack_slots(record->payload, side_.slots, execution_.frame());
      return record;
    }
    if (!rows_ || !rows_->next()) {
      rows_.reset();  // Its hash tables make room for ours.
      return std::nullopt;
    }
    pack_slots(execution_.frame(), side_.slots, packed_);
    return Record{make_key(), packed_};
  }

 private:
  // A row with a NULL in its key gets one that no other row has, so that such rows spread evenly.
  Bytes make_key() {
    key_.assign(1, 0);
    evaluate_.reset();
    if (!append_key_parts(side_.key, evaluate_.context(), key_))
      key_.assign(1, mark_).append(bytes_of(++null_keys_));
    return key_;
  }

  const HashJoin::Side& side_;
  const char mark_;
  Execution& execution_;
  Evaluation evaluate_;
  std::unique_ptr<Rows> rows_;
  std::optional<HashPartitions::Reader> partition_;
  uint64_t null_keys_ = 0;
  std::string key_;
  std::string packed_;
};

class HashJoinRows final : public Rows {
 public:
  HashJoinRows(const HashJoin& join, Execution& execution)
      : join_(join),
        execution_(execution),
        left_(join.left, 'l', execution),
        right_(join.right, 'r', execution),
        evaluate_(execution) {}

  void start() override {
    table_.reset();
    waiting_.clear();
    file_.reset();
    unhashed_.reset();
  }

  bool next() override {
    if (!table_) load({});
    while (!next_of_left_row() && !next_unmatched_right_row()) {
      if (unhashed_) {
        load_next_piece();
        continue;
      }
      if (waiting_.empty()) return false;
      Pair pair = std::move(waiting_.back());
      waiting_.pop_back();
      load(std::move(pair));
    }
    return true;
  }

 private:
  // At level 0, the two sides themselves.
  struct Pair {
    size_t level = 0;
    HashPartitions::Partition left;
    HashPartitions::Partition right;
  };

  void load(Pair pair) {
    pair_ = std::move(pair);
    start_side(right_, pair_.right);
    unhashed_ = right_.next();
    matched_left_rows_.clear();
    load_next_piece();
  }

  void load_next_piece() {
    has_left_rows_ = false;
    is_answered_ = true;
    candidate_ = nullptr;
    next_unmatched_ = 0;
    left_rows_ = 0;
    clear_table(/*may_decline=*/true);
    while (unhashed_ && table_->add_listed(unhashed_->key, unhashed_->payload)) unhashed_ = right_.next();
    if (unhashed_ && pair_.level < most_levels) return divide_both_sides();
    if (unhashed_ && table_->listed().empty()) {  // A piece has at least one row.
      clear_table(/*may_decline=*/false);
      table_->add_listed(unhashed_->key, unhashed_->payload);
      unhashed_ = right_.next();
    }
    start_side(left_, pair_.left);
    has_left_rows_ = true;
  }

  void start_side(SideRecords& side, const HashPartitions::Partition& partition) {
    pair_.level == 0 ? side.start() : side.start(*file_, partition);
  }

  void clear_table(bool may_decline) {
    table_.emplace(execution_.workspace(), /*keeps_duplicates=*/true, may_decline,
                   execution_.settings().work_memory_bytes());
  }

  void divide_both_sides() {
    if (!file_) file_.emplace(execution_.workspace().temporary_space(), execution_.settings().user());
    HashPartitions partitions(*file_, pair_.level);
    for (const JoinTable::Entry* entry : table_->listed()) {
      check_for_interrupts();
      partitions.add({entry->key(), entry->packed()});
    }
    clear_table(/*may_decline=*/true);
    for (; unhashed_; unhashed_ = right_.next()) partitions.add(*unhashed_);
    auto right = partitions.finish();

    start_side(left_, pair_.left);
    while (const std::optional<Record> record = left_.next()) partitions.add(*record);
    for (size_t i = 0; HashPartitions::Partition & left : partitions.finish())
      waiting_.push_back({pair_.level + 1, std::move(left), std::move(right[i++])});
  }

  bool next_of_left_row() {
    while (has_left_rows_) {
      if (next_match()) {
        is_answered_ = true;
        if (unhashed_) matched_left_rows_[left_rows_ - 1] = true;
        if (join_.kind > JoinKind::left) candidate_ = nullptr;
        if (join_.kind != JoinKind::anti) return true;
      }
      if (!std::exchange(is_answered_, true)) return set_null(join_.right);
      take_left_row();
    }
    return false;
  }

  void take_left_row() {
    const std::optional<Record> row = left_.next();
    has_left_rows_ = row.has_value();
    if (!row) return;
    const size_t number = left_rows_++;
    if (unhashed_ && number == matched_left_rows_.size()) matched_left_rows_.push_back(false);
    const bool has_matched = number < matched_left_rows_.size() && matched_left_rows_[number];
    if (has_matched && join_.kind > JoinKind::left) return;
    last_candidate_ = table_->find(row->key);
    candidate_ = last_candidate_ == nullptr ? nullptr : last_candidate_->next;
    is_answered_ = has_matched || unhashed_ || join_.kind == JoinKind::inner || join_.kind == JoinKind::semi;
  }

  bool next_match() {
    while (candidate_ != nullptr) {
      check_for_interrupts();
      const JoinTable::Entry& entry =
          *std::exchange(candidate_, candidate_ == last_candidate_ ? nullptr : candidate_->next);
      unpack_slots(entry.packed(), join_.right.slots, execution_.frame());
      evaluate_.reset();
      if (!evaluate_.holds(join_.condition)) continue;
      entry.is_matched = true;
      return true;
    }
    return false;
  }

  bool next_unmatched_right_row() {
    while (join_.keeps_right_rows && next_unmatched_ < table_->listed().size()) {
      check_for_interrupts();
      const JoinTable::Entry& entry = *table_->listed()[next_unmatched_++];
      if (entry.is_matched) continue;
      unpack_slots(entry.packed(), join_.right.slots, execution_.frame());
      return set_null(join_.left);
    }
    return false;
  }

  bool set_null(const HashJoin::Side& side) {
    for (const Slot slot : side.slots) execution_.frame()[slot] = Value::null();
    return true;
  }

  const HashJoin& join_;
  Execution& execution_;
  std::optional<SpillFile> file_;
  SideRecords left_;
  SideRecords right_;
  Evaluation evaluate_;
  std::optional<JoinTable> table_;
  Pair pair_;
  std::vector<Pair> waiting_;
  std::optional<Record> unhashed_;       // The first right row of the next piece, if there is one (HJ3).
  std::vector<bool> matched_left_rows_;  // By earlier pieces.
  size_t left_rows_ = 0;
  bool has_left_rows_ = false;
  bool is_answered_ = true;  // Otherwise the left row is still to be given, if it finds no match.
  const JoinTable::Entry* candidate_ = nullptr;
  const JoinTable::Entry* last_candidate_ = nullptr;
  size_t next_unmatched_ = 0;
};

}  // namespace

std::unique_ptr<Rows> HashJoin::make_rows(Execution& execution) const {
  return std::make_unique<HashJoinRows>(*this, execution);
}

void HashJoin::explain(Explanation& explanation) const {
  constexpr std::array titles{"Hash Join", "Hash Left Join", "Hash Semi Join", "Hash Anti Join"};
  explanation.step(!keeps_right_rows        ? titles.at(static_cast<size_t>(kind))
                   : kind == JoinKind::left ? "Hash Full Join"
                                            : "Hash Right Join");
  explanation.detail("Join Filter", condition);
  explanation.input(*left.rows);
  explanation.input(*right.rows);
}

}  // namespace spillway::sql
