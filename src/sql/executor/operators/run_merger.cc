#include "sql/executor/operators/run_merger.h"

#include <algorithm>

#include "base/memory_account.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

bool RunMerger::comes_later(const Input* left, const Input* right) {
  const int order = left->reader.record().key.compare(right->reader.record().key);
  return order != 0 ? order > 0 : left->number > right->number;
}

void RunMerger::add(const SpillFile& file, SpillFile::Extent run) {
  advance(inputs_.emplace_back(SpillFile::Reader(file, run), inputs_.size()));
}

void RunMerger::advance(Input& input) {
  if (!input.reader.next()) return;
  heap_.push_back(&input);
  std::ranges::push_heap(heap_, comes_later);
}

bool RunMerger::next() {
  check_for_interrupts();
  if (Input* last = std::exchange(current_, nullptr)) advance(*last);
  if (heap_.empty()) return false;
  std::ranges::pop_heap(heap_, comes_later);
  current_ = heap_.back();
  heap_.pop_back();
  return true;
}

size_t affordable_merge_width(size_t longest_record_bytes) {
  const size_t reader_bytes = std::max(longest_record_bytes, SpillFile::buffer_bytes);
  size_t width = 64;
  while (width > 2 && !has_memory_for(2 * width * reader_bytes, MemoryNeed::refusable)) width /= 2;
  return width;
}

}  // namespace spillway::sql
