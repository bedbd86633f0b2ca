// RunMerger reads several sorted runs as one. Records with equal keys come in the order of their runs.
#pragma once

#include <list>
#include <vector>

#include "sql/executor/spill_file.h"

namespace spillway::sql {

class RunMerger {
 public:
  // Before the first call of next().
  void add(const SpillFile& file, SpillFile::Extent run);

  bool next();
  // Holds until the next call.
  const Record& record() const { return current_->reader.record(); }

 private:
  struct Input {
    SpillFile::Reader reader;
    size_t number;
  };

  static bool comes_later(const Input* left, const Input* right);
  void advance(Input& input);

  std::list<Input> inputs_;
  std::vector<Input*> heap_;
  Input* current_ = nullptr;
};

// While memory is short, a merge reads fewer runs at once and so takes more passes.
// Each run's reader holds a whole record.
size_t affordable_merge_width(size_t longest_record_bytes);

}  // namespace spillway::sql
