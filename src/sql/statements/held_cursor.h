// A cursor WITH HOLD. Its rows are computed when it is declared, and spill, so it keeps no snapshot and no
// lock.
#pragma once

#include "sql/executor/command.h"
#include "sql/executor/tuple_store.h"

namespace spillway::sql {

class HeldCursor {
 public:
  HeldCursor(ResultColumns columns, Execution& execution, absl::FunctionRef<void(RowSink&)> fill)
      : columns_(std::move(columns)), rows_(execution, columns_->size()), row_(columns_->size()) {
    fill(rows_);
  }
  HeldCursor(const Command& query, Execution& execution)
      : HeldCursor(query.columns(), execution, [&](RowSink& rows) { query.run(execution, rows); }) {}

  const ResultColumns& columns() const { return columns_; }

  // These two are as in Run.
  Completion fetch(uint64_t max_rows, RowSink& sink) {
    uint64_t count = 0;
    for (; count < max_rows && !reader_.is_at_end(); ++count, ++fetched_) {
      reader_.read(row_.data());
      sink.row(row_);
    }
    is_exhausted_ = count < max_rows;
    return {"SELECT", count};
  }

  uint64_t rewind() {
    reader_.seek(0);
    const uint64_t fetched = std::exchange(fetched_, 0);
    return std::exchange(is_exhausted_, false) || fetched == 0 ? fetched : fetched - 1;
  }

 private:
  const ResultColumns columns_;
  TupleStore rows_;
  TupleStore::Reader reader_{rows_};
  std::vector<Value> row_;
  uint64_t fetched_ = 0;
  bool is_exhausted_ = false;
};

}  // namespace spillway::sql
