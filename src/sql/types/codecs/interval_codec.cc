#include <array>
#include <cmath>

#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/interval.h"
#include "sql/types/text_scanner.h"
#include "sql/types/time_unit.h"

namespace spillway::sql {
namespace {

using enum TimeUnit;

// Reads "1 year 2.5 days -04:05:06 ago" and "P1Y2DT4H".
class IntervalParser {
 public:
  explicit IntervalParser(std::string_view text) : text_(text), scanner_(trimmed(text)) {}

  Interval parse() {
    if (scanner_.skip('P')) {
      read_iso_8601();
    } else {
      read_phrases();
    }
    if (units_seen_ == 0) reject();
    if (micros_ != static_cast<int64_t>(micros_) || days_ != static_cast<int32_t>(days_)) overflow();
    if (months_ != static_cast<int32_t>(months_)) {
      fail(sqlstate::datetime_field_overflow, "interval out of range");
    }
    return {static_cast<int64_t>(micros_), static_cast<int32_t>(days_), static_cast<int32_t>(months_)};
  }

 private:
  struct Amount {
    int sign;
    int64_t whole;
    double fraction;
  };

  void read_phrases() {
    while (skip_separators(), !scanner_.done()) {
      if (equals_ignoring_case(scanner_.rest(), "ago")) {
        micros_ = -micros_;
        days_ = -days_;
        months_ = -months_;
        return;
      }
      read_phrase();
    }
  }

  void read_phrase() {
    const Amount amount = read_amount();
    if (amount.fraction == 0 && scanner_.skip(':')) return read_clock(amount);
    if (amount.fraction == 0 && scanner_.skip('-')) return read_years_and_months(amount);
    skip_separators();
    if (scanner_.done()) return add(amount, second);
    if (!is_letter(scanner_.peek())) return add(amount, day);
    const std::optional<TimeUnit> unit = time_unit_named(scanner_.letters());
    if (!unit || unit == quarter) reject();
    add(amount, *unit);
  }

  void read_clock(const Amount& first) {
    Amount hours = first;
    Amount minutes{first.sign, saturated_value(scanner_.digits()), 0};
    Amount seconds{first.sign, 0, 0};
    if (scanner_.peek() == '.') {
      seconds = {first.sign, minutes.whole, scanner_.fraction()};
      minutes = first;
      hours.whole = 0;
    } else if (scanner_.skip(':')) {
      seconds.whole = saturated_value(scanner_.digits());
      seconds.fraction = scanner_.fraction();
    }
    if (minutes.whole > 59 || seconds.whole > 60) overflow();
    add(hours, hour);
    add(minutes, minute);
    add(seconds, second);
    if (seconds.fraction == 0) note_fractions_of_second();
  }

  void read_years_and_months(const Amount& years) {
    const int64_t months = saturated_value(scanner_.digits());
    // PostgreSQL reads from the right, so it trips over the era of a date before its month.
    if (months >= months_per_year && !is_letter(text_.back())) overflow();
    if (months >= months_per_year || scanner_.peek() == '-') reject();
    months_ += Int128{years.whole} * years.sign * months_per_year;
    add({years.sign, months, 0}, month);
  }

  void read_iso_8601() {
    bool in_time = false;
    while (!scanner_.done()) {
      if (scanner_.skip('T')) {
        in_time = true;
        continue;
      }
      const Amount amount = read_amount();
      const size_t found = std::string_view(in_time ? "HMS" : "YMWD").find(scanner_.peek());
      if (found == std::string_view::npos) unsupported("this form of ISO 8601 interval");
      scanner_.take(1);
      units_seen_ = 0;  // This notation may repeat a unit.
      add(amount,
          in_time ? std::array{hour, minute, second}[found] : std::array{year, month, week, day}[found]);
    }
  }

  Amount read_amount() {
    const int sign = scanner_.sign();
    scanner_.skip_spaces();
    if (!is_digit(scanner_.peek(scanner_.peek() == '.' ? 1 : 0))) reject();
    const int64_t whole = saturated_value(scanner_.digits());
    return {sign, whole, scanner_.fraction()};
  }

  void add(const Amount& amount, TimeUnit unit) {
    note(unit);
    if (unit == second && amount.fraction != 0) note_fractions_of_second();
    const Int128 whole = Int128{amount.whole} * amount.sign;
    const double fraction = amount.fraction * amount.sign;
    if (unit <= hour) {
      micros_ += whole * micros_in(unit);
      add_micros(fraction * static_cast<double>(micros_in(unit)));
      return;
    }
    if (whole != static_cast<int32_t>(whole)) overflow();
    if (unit <= week) {
      const int days = unit == week ? 7 : 1;
      days_ += whole * days;
      add_days(fraction * days);
    } else if (unit == month) {
      months_ += whole;
      add_days(fraction * days_per_month);
    } else {
      months_ += whole * months_in(unit) + std::llrint(fraction * months_in(unit));
    }
  }

  void add_days(double days) {
    days_ += static_cast<int64_t>(days);
    add_micros((days - std::trunc(days)) * micros_per_day);
  }

  void add_micros(double micros) {
    const double whole = std::trunc(micros);
    micros_ += static_cast<int64_t>(whole) + std::llrint(micros - whole);
  }

  void note(TimeUnit unit) {
    const unsigned bit = 1U << static_cast<unsigned>(unit);
    if ((units_seen_ & bit) != 0) reject();
    units_seen_ |= bit;
  }

  void note_fractions_of_second() {
    note(millisecond);
    note(microsecond);
  }

  void skip_separators() {
    scanner_.take_while([](char next) {
      return is_space(next) ||
             (absl::ascii_ispunct(next) && std::string_view("+-.:/").find(next) == std::string_view::npos);
    });
  }

  [[noreturn]] void reject() const {
    fail(sqlstate::invalid_datetime_format, "invalid input syntax for type interval: \"{}\"", text_);
  }

  [[noreturn]] void overflow() const {
    fail(sqlstate::interval_field_overflow, "interval field value out of range: \"{}\"", text_);
  }

  std::string_view text_;
  TextScanner scanner_;
  unsigned units_seen_ = 0;
  Int128 micros_ = 0;
  Int128 days_ = 0;
  Int128 months_ = 0;
};

}  // namespace

Interval parse_interval(std::string_view text) { return IntervalParser(text).parse(); }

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
