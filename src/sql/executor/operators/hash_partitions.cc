#include "sql/executor/operators/hash_partitions.h"

#include <bit>
#include <utility>

#include "base/codec.h"
#include "sql/executor/operators/join_table.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

void HashPartitions::add(const Record& record) {
  constexpr size_t run_bytes = 30 * KiB;
  // A hash table uses the low bits.
  const size_t shift = 64 - (level_ + 1) * std::countr_zero(count);
  const size_t partition = (JoinTable::hash_of(record.key) >> shift) % count;
  // No grant covers the buffers, so they must not double beyond a run.
  std::string& buffer = buffers_[partition];
  const size_t record_bytes = 2 * sizeof(uint32_t) + record.key.size() + record.payload.size();
  if (!buffer.empty() && buffer.size() + record_bytes > run_bytes) write_run(partition);
  if (buffer.empty()) buffer.reserve(run_bytes / 8);
  for (const Bytes bytes : {record.key, record.payload})
    Encoder(buffer).put(static_cast<uint32_t>(bytes.size())).put_raw(bytes);
  if (buffer.size() >= run_bytes) write_run(partition);
}

std::array<HashPartitions::Partition, HashPartitions::count> HashPartitions::finish() {
  for (size_t partition = 0; partition < count; ++partition) {
    if (!buffers_[partition].empty()) write_run(partition);
  }
  return std::exchange(partitions_, {});
}

void HashPartitions::write_run(size_t partition) {
  std::string& buffer = buffers_[partition];
  file_.append({{}, buffer});
  partitions_[partition].push_back(file_.finish_run());
  buffer.clear();
  if (buffer.capacity() > SpillFile::buffer_bytes) buffer.shrink_to_fit();
}

std::optional<Record> HashPartitions::Reader::next() {
  check_for_interrupts();
  if (rest_of_run_.empty()) {
    if (unread_.empty()) return std::nullopt;
    const SpillFile::Extent run = unread_.back();
    unread_.pop_back();
    run_.emplace(file_, run).next();
    rest_of_run_ = run_->record().payload;
  }
  Decoder packed(rest_of_run_);
  const Bytes key = packed.get_raw(packed.get<uint32_t>());
  const Bytes payload = packed.get_raw(packed.get<uint32_t>());
  rest_of_run_ = packed.rest();
  return Record{key, payload};
}

}  // namespace spillway::sql
