#include "sql/types/time_unit.h"

#include <array>

#include "sql/types/interval.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

struct UnitFacts {
  int64_t size;  // In microseconds up to a week, then in months.
  std::array<std::string_view, 6> spellings;
};

// PostgreSQL looks only at a word's first ten letters.
constexpr size_t significant_letters = 10;

constexpr auto units = std::to_array<UnitFacts>({
    {1, {"microsecon", "us", "usec", "usecs", "usecond", "useconds"}},
    {1000, {"millisecon", "ms", "msec", "msecs", "msecond", "mseconds"}},
    {micros_per_second, {"second", "seconds", "s", "sec", "secs"}},
    {micros_per_minute, {"minute", "minutes", "m", "min", "mins"}},
    {micros_per_hour, {"hour", "hours", "h", "hr", "hrs"}},
    {micros_per_day, {"day", "days", "d"}},
    {7 * micros_per_day, {"week", "weeks", "w"}},
    {1, {"month", "months", "mon", "mons"}},
    {3, {"quarter", "qtr"}},
    {12, {"year", "years", "y", "yr", "yrs"}},
    {120, {"decade", "decades", "dec", "decs"}},
    {1200, {"century", "centuries", "c", "cent"}},
    {12000, {"millennium", "millennia", "mil", "mils"}},
});

}  // namespace

std::optional<TimeUnit> time_unit_named(std::string_view name) {
  if (name.empty()) return std::nullopt;
  for (size_t unit = 0; unit < units.size(); ++unit) {
    for (const std::string_view spelling : units[unit].spellings) {
      if (equals_ignoring_case(name.substr(0, significant_letters), spelling)) {
        return static_cast<TimeUnit>(unit);
      }
    }
  }
  return std::nullopt;
}

int64_t micros_in(TimeUnit unit) { return units[static_cast<size_t>(unit)].size; }
int32_t months_in(TimeUnit unit) { return static_cast<int32_t>(units[static_cast<size_t>(unit)].size); }

}  // namespace spillway::sql
