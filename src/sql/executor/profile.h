// Profile is what EXPLAIN ANALYZE measures of one execution: the rows, the time and the pages of each
// operator. An operator's figures include those of its inputs.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>

#include "base/page_reads.h"
#include "io/tasks/clock.h"

namespace spillway::sql {

class Operator;
class Rows;

struct Measurements {
  uint64_t loops = 0;  // How often it was started. The others are sums over all loops.
  uint64_t rows = 0;
  io::Duration time_to_first_row{0};
  io::Duration time{0};
  PageReads reads;
  size_t helpers = 0;  // The most that a scan has had at a time.
};

class Profile {
 public:
  // Without timing it reads no clock for each row, which can double the time of a scan.
  explicit Profile(bool is_timed) : is_timed_(is_timed) {}

  bool is_timed() const { return is_timed_; }

  // Gives the same rows, and measures them.
  std::unique_ptr<Rows> measure(const Operator& source, std::unique_ptr<Rows> rows);
  // For a shortcut that finds the operator's one row, or none, without opening it.
  bool measure_lookup(const Operator& source, absl::FunctionRef<bool()> find_row);
  Measurements find(const Operator& source) const;
  // For a parallel scan. The time and the pages of the helpers are in the owner's figures already.
  void add_rows_of(const Profile& helper);
  void note_helpers(const Operator& scan, size_t helpers);

 private:
  const bool is_timed_;
  std::map<const Operator*, Measurements> measurements_;
};

// Adds the time and the page reads of its own lifetime.
class MeasuredScope {
 public:
  MeasuredScope(Measurements& measurements, bool is_timed)
      : measurements_(measurements), is_timed_(is_timed), start_(is_timed ? io::now() : io::Instant()) {}
  MeasuredScope(const MeasuredScope&) = delete;
  MeasuredScope& operator=(const MeasuredScope&) = delete;
  ~MeasuredScope() {
    if (is_timed_) measurements_.time += io::now() - start_;
    measurements_.reads += PageReads::current().since(reads_before_);
  }

 private:
  Measurements& measurements_;
  const bool is_timed_;
  const io::Instant start_;
  const PageReads reads_before_ = PageReads::current();
};

}  // namespace spillway::sql
