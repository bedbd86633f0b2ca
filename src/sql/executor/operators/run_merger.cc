#include "sql/executor/operators/run_merger.h"

#include <algorithm>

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

}  // namespace spillway::sql
