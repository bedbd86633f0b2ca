#include "sql/ddl/online/entry_batch.h"

#include <algorithm>
#include <mutex>

#include "base/codec.h"
#include "io/tasks/sync.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/operators/sorter.h"

// A record's sort key is the target (2), the entry's key, the row's key if the target is unique, and, unless
// a scan saw it, the step (8) and whether it adds (1). Its payload is the sizes of the two keys, and the
// value.

namespace spillway::sql {
namespace {

constexpr size_t inlet_buffer_bytes = 32 * KiB;
constexpr size_t most_bytes_in_a_turn = 128 * KiB;
constexpr size_t keys_checked_together = 256;
constexpr uint64_t records_between_reports = 4096;

struct Note {
  explicit Note(const Record& record) {
    Decoder payload(record.payload);
    Decoder sorted(record.key);
    place = sorted.get_raw(sizeof(uint16_t) + payload.get<uint16_t>());
    row_key = sorted.get_raw(payload.get<uint16_t>());
    adds = sorted.at_end() || record.key.back() != 0;
    value = payload.rest();
  }

  Bytes place;
  Bytes row_key;
  bool adds;
  Bytes value;
};

// What a batch does to one key.
struct Outcome {
  size_t target() const { return big_endian(load<uint16_t>(place.data())); }
  Bytes key() const { return Bytes(place).substr(sizeof(uint16_t)); }

  std::string place;
  std::string value;
  bool existed = false;  // As the entry of a row that the batch mentions.
  size_t rows = 0;       // That have this key in the end.
};

// Writes outcomes, which come in ascending order, to their trees.
class OutcomeWriter {
 public:
  OutcomeWriter(const Derivation& derivation, std::span<TreeLoader> trees, EntryBatch::Trees state)
      : derivation_(derivation), trees_(trees), is_filled_(state == EntryBatch::Trees::filled) {}

  void take(const Outcome& outcome) {
    if (outcome.rows > 1) derivation_.fail_duplicate(outcome.target());  // EB2.
    if (outcome.target() != target_) {
      finish();
      target_ = outcome.target();
      writer_.emplace(trees_[target_].writer());
    }
    if (!is_filled_ || !derivation_.targets()[target_].is_unique) return write(outcome);
    // A new key may be taken by a row that has not changed. The look at its leaf must not wait alone.
    if (is_new(outcome)) trees_[target_].prefetch(outcome.key());
    waiting_.push_back(outcome);
    waiting_bytes_ += outcome.value.size();
    if (waiting_.size() == keys_checked_together || waiting_bytes_ > inlet_buffer_bytes) write_waiting();
  }

  void finish() {
    write_waiting();
    if (writer_) or_fail(writer_->flush());
  }

 private:
  static bool is_new(const Outcome& outcome) { return outcome.rows > 0 && !outcome.existed; }

  void write_waiting() {
    for (const Outcome& outcome : waiting_) {
      if (is_new(outcome) && or_fail(trees_[target_].get(outcome.key(), scratch_))) {
        derivation_.fail_duplicate(target_);
      }
      write(outcome);
    }
    waiting_.clear();
    waiting_bytes_ = 0;
  }

  void write(const Outcome& outcome) {
    if (!is_filled_ || !outcome.existed) {
      if (outcome.rows > 0) or_fail(writer_->add(outcome.key(), outcome.value));
    } else {
      or_fail(outcome.rows > 0 ? writer_->replace(outcome.key(), outcome.value)
                               : writer_->erase(outcome.key()));
    }
  }

  const Derivation& derivation_;
  const std::span<TreeLoader> trees_;
  const bool is_filled_;
  size_t target_ = SIZE_MAX;
  std::optional<TreeLoader::Writer> writer_;
  std::vector<Outcome> waiting_;
  size_t waiting_bytes_ = 0;
  std::string scratch_;
};

}  // namespace

// Reads the records of one key after another.
class EntryBatch::OutcomeReader {
 public:
  OutcomeReader(Sorter& sorter, std::atomic<uint64_t>& done) : sorter_(sorter), done_(done) { advance(); }

  bool read(Outcome& outcome) {
    if (!note_) return false;
    outcome.place = note_->place;
    outcome.existed = false;
    outcome.rows = 0;
    while (note_ && note_->place == outcome.place) {
      row_key_ = note_->row_key;
      outcome.existed |= !note_->adds;
      bool remains = false;
      for (; note_ && note_->place == outcome.place && note_->row_key == row_key_; advance()) {
        remains = note_->adds;  // EB1.
        if (remains) value_ = note_->value;
      }
      if (!remains) continue;
      ++outcome.rows;
      outcome.value.swap(value_);
    }
    return true;
  }

 private:
  void advance() {
    note_.reset();
    if (sorter_.next()) note_.emplace(sorter_.record());
    if (!note_ || ++unreported_ == records_between_reports) done_ += std::exchange(unreported_, 0);
  }

  Sorter& sorter_;
  std::atomic<uint64_t>& done_;
  uint64_t unreported_ = 0;
  std::optional<Note> note_;
  std::string row_key_;
  std::string value_;
};

struct EntryBatch::Partition {
  explicit Partition(Execution& execution) : sorter(execution) {}

  // False if none were left.
  bool take_turn(std::vector<Outcome>& outcomes, std::atomic<uint64_t>& done) {
    outcomes.clear();
    const std::lock_guard held(mutex);
    if (std::exchange(is_at_end, true)) return false;  // It stays so if the sorter throws.
    if (!reader) {
      sorter.finish();
      reader.emplace(sorter, done);
    }
    for (size_t bytes = 0; outcomes.size() < keys_in_a_turn && bytes < most_bytes_in_a_turn;) {
      Outcome outcome;
      if (!reader->read(outcome)) return !outcomes.empty();
      bytes += outcome.place.size() + outcome.value.size();
      outcomes.push_back(std::move(outcome));
    }
    is_at_end = false;
    return true;
  }

  io::Mutex mutex;
  Sorter sorter;
  std::optional<OutcomeReader> reader;
  bool is_at_end = false;
};

std::string EntryBatch::place_of(size_t target, Bytes key) {
  return std::string(bytes_of(big_endian(static_cast<uint16_t>(target)))).append(key);
}

void EntryBatch::Inlet::add(Step step, size_t target, Bytes row_key, const Derivation::Entry& entry) {
  note(step, true, target, row_key, entry.key, entry.value);
  for (const std::string& key : entry.more_keys) note(step, true, target, row_key, key, entry.value);
}

void EntryBatch::Inlet::remove(Step step, size_t target, Bytes row_key, const Derivation::Entry& entry) {
  note(step, false, target, row_key, entry.key, {});
  for (const std::string& key : entry.more_keys) note(step, false, target, row_key, key, {});
}

void EntryBatch::Inlet::note(Step step, bool adds, size_t target, Bytes row_key, Bytes key, Bytes value) {
  if (!batch_.derivation_.targets()[target].is_unique) row_key = {};  // The key tells the rows apart.
  sort_key_.clear();
  Encoder(sort_key_).put(big_endian(static_cast<uint16_t>(target))).put_raw(key);
  const size_t partition =
      std::ranges::upper_bound(batch_.boundaries_, sort_key_) - batch_.boundaries_.begin();
  sort_key_.append(row_key);
  if (step != scanned) Encoder(sort_key_).put(big_endian(step)).put<uint8_t>(adds);

  payload_.clear();
  Encoder(payload_)
      .put(static_cast<uint16_t>(key.size()))
      .put(static_cast<uint16_t>(row_key.size()))
      .put_raw(value);
  Encoder(buffers_[partition]).put_sized(sort_key_).put_sized(payload_);
  if (buffers_[partition].size() >= inlet_buffer_bytes) flush(partition);
}

void EntryBatch::Inlet::flush() {
  for (size_t partition = 0; partition < buffers_.size(); ++partition) flush(partition);
}

void EntryBatch::Inlet::flush(size_t partition) {
  if (buffers_[partition].empty()) return;
  Partition& into = *batch_.partitions_[partition];
  const std::lock_guard held(into.mutex);
  uint64_t count = 0;
  for (Decoder records(buffers_[partition]); !records.at_end(); ++count) {
    const Bytes sort_key = records.get_sized();
    into.sorter.add(sort_key, records.get_sized());
  }
  batch_.size_ += count;
  buffers_[partition].clear();
}

EntryBatch::EntryBatch(Execution& execution, const Derivation& derivation, Boundaries boundaries)
    : derivation_(derivation), boundaries_(std::move(boundaries)) {
  while (partitions_.size() <= boundaries_.size())
    partitions_.push_back(std::make_unique<Partition>(execution));
}

EntryBatch::~EntryBatch() = default;

void EntryBatch::write(size_t partition, std::span<TreeLoader> trees, Trees state,
                       std::atomic<uint64_t>& done) {
  Partition& source = *partitions_[partition];
  OutcomeWriter writer(derivation_, trees, state);
  if (state == Trees::empty) {
    source.sorter.finish();
    OutcomeReader reader(source.sorter, done);
    for (Outcome outcome; reader.read(outcome);) writer.take(outcome);
    return writer.finish();
  }
  for (std::vector<Outcome> outcomes; source.take_turn(outcomes, done); writer.finish()) {
    for (const Outcome& outcome : outcomes) writer.take(outcome);
  }
}

}  // namespace spillway::sql
