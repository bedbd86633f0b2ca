#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/interval.h"

namespace spillway::sql {

void append_interval(const Interval& interval, std::string& out) {
  const size_t start = out.size();
  bool after_negative = false;
  const auto begin_part = [&](bool negative) {
    if (out.size() > start) out += ' ';
    if (after_negative && !negative) out += '+';
    after_negative = negative;
  };
  const auto append_part = [&](int32_t amount, std::string_view unit) {
    if (amount == 0) return;
    begin_part(amount < 0);
    fmt::format_to(std::back_inserter(out), "{} {}{}", amount, unit, amount == 1 ? "" : "s");
  };
  append_part(interval.months / months_per_year, "year");
  append_part(interval.months % months_per_year, "mon");
  append_part(interval.days, "day");
  if (interval.micros == 0 && out.size() > start) return;
  begin_part(interval.micros < 0);
  if (interval.micros < 0) out += '-';
  const auto micros = static_cast<uint64_t>(interval.micros);
  append_clock(interval.micros < 0 ? -micros : micros, out);
}

}  // namespace spillway::sql
