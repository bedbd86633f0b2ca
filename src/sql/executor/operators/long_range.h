// LongRange is the rest of a range that a Scan has found to be long, and for which it takes helpers. If there
// is a ScanConsumer, they bring all the rows to that. Otherwise they apply the scan's filter, in rounds, and
// the rows that pass come out here.
//   LR1. The rows come in the order of their keys, as they would without helpers.
//   LR2. A part in which the filter fails, or a page is damaged, is left to the Scan. So the error comes
//        after the rows before it, and not at all if a LIMIT ends the query first.
//   LR3. A round is at most twice as long as the last, so a query that stops early has wasted little.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "sql/executor/operators/scan.h"

namespace spillway::sql {

class ScanHelpers;

class LongRange {
 public:
  // The lowest value that min_parallel_table_scan_size can have.
  static constexpr int64_t least_threshold_bytes = 64 * KiB;
  // How much of a range this scan reads alone. Nothing if helpers are of no use to it.
  static std::optional<int64_t> threshold_bytes(const Scan& scan, Execution& execution);

  LongRange(const Scan& scan, Execution& execution, const KeyRange& range);

  // The row holds until the next call.
  std::optional<Cursor::Row> next();
  // Once next() has given nothing: what the Scan has yet to read by itself.
  std::optional<KeyRange> rest() const;

 private:
  // The packed rows of each part, by where that begins. Nothing for LR2.
  using Matches = std::map<std::string, std::optional<std::string>>;

  void run_round();
  void filter_with(ScanHelpers& helpers);

  const Scan& scan_;
  Execution& execution_;
  std::optional<std::string> begin_;  // Nothing once all has been read.
  const std::optional<std::string> end_;
  bool is_worth_helpers_ = true;
  size_t parts_for_a_helper_ = 2;
  Matches matches_;
  std::string part_;
  Bytes rest_of_part_;
};

}  // namespace spillway::sql
