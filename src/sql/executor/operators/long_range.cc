#include "sql/executor/operators/long_range.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/codec.h"
#include "base/latch.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/operators/scan_helpers.h"
#include "sql/settings/parameters.h"
#include "sql/settings/settings.h"

namespace spillway::sql {
namespace {

constexpr size_t most_matched_bytes_of_a_part = 512 * KiB;
constexpr size_t most_matched_bytes_of_a_round = 2 * MiB;
constexpr size_t most_parts_for_a_helper = 1024;
// If more than one byte in so many passes, the task that takes the rows sets the pace anyway.
constexpr size_t least_selectivity = 4;

ScanConsumer* willing_consumer(Execution& execution) {
  ScanConsumer* const consumer = execution.scan_consumer();
  return consumer != nullptr && consumer->accepts_helpers() ? consumer : nullptr;
}

// The rows of the helper's current part that pass, packed.
std::optional<std::string> filter_part(const Scan& scan, Execution& helper, size_t& read_bytes) {
  Evaluation evaluation(helper);
  std::string matches;
  while (true) {
    Result<std::span<const Cursor::Row>> next = helper.scan_share()->reader.next_rows();
    if (next.status().is(Code::corrupt)) return std::nullopt;  // LR2.
    const std::span<const Cursor::Row> rows = or_fail(std::move(next));
    if (rows.empty()) return matches;
    for (const auto& [key, value] : rows) {
      read_bytes += key.size() + value.size();
      try {
        scan.load_row(key, value, helper.frame());
        evaluation.reset();
        if (!evaluation.holds(scan.filter)) continue;
      } catch (const SqlError&) {
        return std::nullopt;  // LR2.
      }
      if (matches.size() + value.size() > most_matched_bytes_of_a_part) return std::nullopt;
      for (const Bytes bytes : {key, value})
        Encoder(matches).put(static_cast<uint32_t>(bytes.size())).put_raw(bytes);
    }
  }
}

}  // namespace

std::optional<int64_t> LongRange::threshold_bytes(const Scan& scan, Execution& execution) {
  if (scan.fetches_rows() || scan.direction != Direction::forward || ScanHelpers::most_for(execution) == 0)
    return std::nullopt;
  if (willing_consumer(execution) == nullptr && (scan.filter == nullptr || !scan.is_parallel_safe(execution)))
    return std::nullopt;
  return static_cast<int64_t>(memory_setting(execution.settings().show("min_parallel_table_scan_size")));
}

LongRange::LongRange(const Scan& scan, Execution& execution, const KeyRange& range)
    : scan_(scan), execution_(execution), begin_(range.begin), end_(range.end) {}

std::optional<KeyRange> LongRange::rest() const {
  if (!begin_) return std::nullopt;
  return KeyRange{*begin_, end_};
}

std::optional<Cursor::Row> LongRange::next() {
  while (rest_of_part_.empty()) {
    if (!matches_.empty()) {
      part_ = std::move(matches_.extract(matches_.begin()).mapped()).value();  // LR1.
      rest_of_part_ = part_;
    } else if (begin_ && is_worth_helpers_) {
      run_round();
    } else {
      return std::nullopt;
    }
  }
  Decoder packed(rest_of_part_);
  const Bytes key = packed.get_raw(packed.get<uint32_t>());
  const Bytes value = packed.get_raw(packed.get<uint32_t>());
  rest_of_part_ = packed.rest();
  return Cursor::Row{key, value};
}

void LongRange::run_round() {
  ScanHelpers helpers(execution_, scan_, scan_.tree(), rest().value(),
                      parts_left_out(execution_, scan_.unwanted_parts));
  is_worth_helpers_ = false;
  if (helpers.count() == 0) return;
  if (ScanConsumer* const consumer = willing_consumer(execution_)) {
    consumer->employ(helpers);
  } else {
    filter_with(helpers);
  }
  begin_ = helpers.rest_begin();

  const auto left = std::ranges::find_if(matches_, [](const auto& part) { return !part.second; });
  if (left == matches_.end()) return;
  begin_ = left->first;
  is_worth_helpers_ = false;
  matches_.erase(left, matches_.end());
}

// A helper finishes each part that it takes, so those that have been read follow each other without a gap.
void LongRange::filter_with(ScanHelpers& helpers) {
  std::atomic<int64_t> parts_left = static_cast<int64_t>(helpers.count() * parts_for_a_helper_);
  parts_for_a_helper_ = std::min(2 * parts_for_a_helper_, most_parts_for_a_helper);  // LR3.
  Latch latch;  // Guards `matches_` and these two.
  size_t read_bytes = 0;
  size_t matched_bytes = 0;
  helpers.run([&](Execution& helper) {
    ParallelScan::Reader& reader = helper.scan_share()->reader;
    while (parts_left.fetch_sub(1) > 0 && or_fail(reader.next_part())) {
      size_t bytes_of_part = 0;
      std::optional<std::string> matches = filter_part(scan_, helper, bytes_of_part);
      const std::lock_guard held(latch);
      read_bytes += bytes_of_part;
      if (matches) matched_bytes += matches->size();
      if (!matches || matched_bytes > most_matched_bytes_of_a_round) parts_left = 0;
      if (!matches || !matches->empty()) matches_.emplace(reader.part_begin(), std::move(matches));
    }
  });
  is_worth_helpers_ = matched_bytes <= read_bytes / least_selectivity;
}

}  // namespace spillway::sql
