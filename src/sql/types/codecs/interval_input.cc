// Reads "1 year 2.5 days -04:05:06 ago" and "P1Y2DT4H". Which texts are accepted, how they round and
// where they overflow all depend on the order of the work, so that order is PostgreSQL 15's: the text is
// cut into fields, and those are read from the right. test/differential/test_intervals.py compares.
#include <array>
#include <cerrno>
#include <cmath>
#include <cstdlib>
#include <vector>

#include "sql/types/error.h"
#include "sql/types/interval.h"
#include "sql/types/text_scanner.h"
#include "sql/types/time_unit.h"

namespace spillway::sql {
namespace {

using enum TimeUnit;

[[noreturn]] void reject_interval(std::string_view text) {
  fail(sqlstate::invalid_datetime_format, "invalid input syntax for type interval: \"{}\"", text);
}

[[noreturn]] void interval_field_overflow(std::string_view text) {
  fail(sqlstate::interval_field_overflow, "interval field value out of range: \"{}\"", text);
}

// The two parts have the same sign.
struct Amount {
  int64_t whole = 0;
  double fraction = 0;
};

// Adds up the fields of one text, and fails as soon as any part leaves its range.
class IntervalSum {
 public:
  explicit IntervalSum(std::string_view text) : text_(text) {}

  template <typename Integer>
  Integer checked(Int128 number) const {
    if (number != static_cast<Integer>(number)) interval_field_overflow(text_);
    return static_cast<Integer>(number);
  }

  void add(Amount amount, TimeUnit unit) {
    if (unit <= hour) {
      add_to(micros_, Int128{amount.whole} * micros_in(unit));
      add_micros(amount.fraction * static_cast<double>(micros_in(unit)));
    } else if (unit == day) {
      add_to(days_, amount.whole);
      add_micros(amount.fraction * micros_per_day);
    } else if (unit == week) {
      add_to(days_, Int128{amount.whole} * 7);
      add_days(amount.fraction * 7);
    } else if (unit == month) {
      add_to(months_, amount.whole);
      add_days(amount.fraction * days_per_month);
    } else {
      const int32_t years = months_in(unit) / months_per_year;
      add_to(years_, Int128{amount.whole} * years);
      add_to(months_, std::llrint(amount.fraction * years * months_per_year));
    }
  }

  void set_micros(int64_t micros) { micros_ = micros; }

  void negate() {
    micros_ = checked<int64_t>(-Int128{micros_});
    for (int32_t* part : {&days_, &months_, &years_}) *part = checked<int32_t>(-Int128{*part});
  }

  Interval result() const {
    const int64_t months = int64_t{years_} * months_per_year + months_;
    if (months != static_cast<int32_t>(months))
      fail(sqlstate::datetime_field_overflow, "interval out of range");
    return {micros_, days_, static_cast<int32_t>(months)};
  }

 private:
  template <typename Integer>
  void add_to(Integer& part, Int128 amount) {
    part = checked<Integer>(Int128{part} + checked<Integer>(amount));
  }

  void add_days(double days) {
    add_to(days_, static_cast<int64_t>(days));
    add_micros((days - std::trunc(days)) * micros_per_day);
  }

  void add_micros(double micros) {
    const double whole = std::trunc(micros);
    add_to(micros_, static_cast<int64_t>(whole) + std::llrint(micros - whole));
  }

  std::string_view text_;
  int64_t micros_ = 0;
  int32_t days_ = 0;
  int32_t months_ = 0;
  int32_t years_ = 0;
};

bool is_among(char character, std::string_view set) { return set.find(character) != std::string_view::npos; }

// The notation of "1 year 2.5 days -04:05:06 ago".
class PhraseReader {
 public:
  explicit PhraseReader(std::string_view text) : text_(text), sum_(text) {}

  Interval read() {
    const std::vector<std::string> fields = split();
    for (auto field = fields.rbegin(); field != fields.rend(); ++field) {
      if (is_letter(field->front())) {
        read_word(*field);
      } else if (!read_clock(*field)) {
        read_number(*field);
      }
    }
    if (units_seen_ == 0) reject();
    if (is_ago_) sum_.negate();
    return sum_.result();
  }

 private:
  static constexpr size_t max_fields = 25;
  static constexpr size_t max_field_bytes = 256;  // Of all together, with one more for each.

  std::vector<std::string> split() const {
    std::vector<std::string> fields;
    size_t bytes = 0;
    TextScanner scanner(text_);
    while (scanner.skip_spaces(), !scanner.done()) {
      if (fields.size() == max_fields) reject();
      if (absl::ascii_ispunct(scanner.peek()) && !is_among(scanner.peek(), "+-.")) {
        scanner.take(1);
        continue;
      }
      bytes += fields.emplace_back(take_field(scanner)).size() + 1;
      if (bytes > max_field_bytes) reject();
    }
    return fields;
  }

  // It is cut as if it might be a date or a time zone. So "1day2h" is two fields, of which the second
  // means nothing, while "1d2h" is four.
  std::string take_field(TextScanner& scanner) const {
    std::string field;
    const auto take = [&](std::string_view symbols, bool with_letters = false) {
      field += scanner.take_while([&](char next) {
        return is_digit(next) || is_among(next, symbols) || (with_letters && is_letter(next));
      });
    };
    const char first = scanner.peek();
    if (is_letter(first)) {
      field = absl::AsciiStrToLower(std::string(scanner.letters()));
      const bool stands_alone =
          (field.size() == 1 && is_among(field[0], "dhmsy")) || field == "mon" || field == "dec";
      const char next = scanner.peek();
      if (is_among(next, "-/.") || ((next == '+' || is_digit(next)) && !stands_alone)) take("+-/_.:", true);
    } else if (is_digit(first)) {
      take("");
      const std::string separator(1, scanner.peek());
      if (separator == ":") {
        take(":.");
      } else if (is_among(separator[0], "-/.")) {
        field += scanner.take(1);
        const bool has_digits = is_digit(scanner.peek());
        if (has_digits) take("");
        if (!has_digits || scanner.peek() == separator[0]) take(separator, !has_digits);
      }
    } else if (is_among(first, "+-.")) {
      field = scanner.take(1);
      if (first != '.') scanner.skip_spaces();
      if (first != '.' && is_letter(scanner.peek())) return "signed" + std::string(scanner.letters());
      if (first != '.' && !is_digit(scanner.peek())) reject();
      take(first == '.' ? "" : ":.-");
    } else {
      reject();
    }
    return field;
  }

  void read_word(std::string_view word) {
    if (word.find_first_of("+-/_.:0123456789") != std::string_view::npos) reject();
    unit_ = time_unit_named(word);
    if (word == "ago") {
      is_ago_ = true;
    } else if (!unit_) {
      reject();
    }
  }

  // False if the field is no time of day.
  bool read_clock(std::string_view field) {
    const bool has_sign = is_among(field.front(), "+-");
    TextScanner scanner(field);
    const int sign = scanner.sign();
    std::array<Int128, 3> parts = {unsigned_value(scanner.digits())};
    if (!scanner.skip(':')) return false;
    parts[1] = unsigned_value(scanner.digits());
    const bool has_hours = scanner.peek() != '.';
    if (scanner.skip(':')) parts[2] = unsigned_value(scanner.digits());
    const bool has_huge_part = parts[0] > INT64_MAX || parts[1] > INT32_MAX || parts[2] > INT32_MAX;
    if (!has_hours) parts = {0, parts[0], parts[1]};
    const int64_t fraction = std::llrint(scanner.fraction() * micros_per_second);
    const Int128 micros = ((parts[0] * 60 + parts[1]) * 60 + parts[2]) * micros_per_second + fraction;
    const bool is_in_range = parts[1] < 60 && parts[2] <= 60 && micros <= INT64_MAX;
    if (has_sign && (!scanner.done() || !is_in_range)) return false;
    if (!scanner.done() && !has_huge_part) reject();
    if (!is_in_range) interval_field_overflow(text_);
    // As in PostgreSQL, this replaces what a fraction of a day to its right has added.
    sum_.set_micros(static_cast<int64_t>(sign * micros));
    for (const TimeUnit unit : {hour, minute, second, millisecond, microsecond}) note(unit);
    unit_ = day;
    return true;
  }

  void read_number(std::string_view field) {
    TextScanner scanner(field);
    const int sign = scanner.sign();
    Amount amount{sum_.checked<int64_t>(sign * unsigned_value(scanner.digits()))};
    if (scanner.skip('-')) {
      const int month_sign = is_digit(scanner.peek(1)) && scanner.skip('-') ? -1 : 1;
      const Int128 months = month_sign * unsigned_value(scanner.digits());
      if (months < 0 || months >= months_per_year) interval_field_overflow(text_);
      if (!scanner.done()) reject();
      amount.whole = sum_.checked<int64_t>(Int128{amount.whole} * months_per_year + sign * months);
      unit_ = month;
    } else {
      amount.fraction = sign * scanner.fraction();
    }
    if (!scanner.done() || !unit_ || unit_ == quarter) reject();
    sum_.add(amount, *unit_);
    note(*unit_);
    if (unit_ == second && amount.fraction != 0) {
      note(millisecond);
      note(microsecond);
    }
    if (unit_ == hour) unit_ = day;
  }

  // Saturates well beyond 64 bits.
  static Int128 unsigned_value(std::string_view digits) {
    Int128 number = 0;
    for (const char digit : digits) number = std::min(number * 10 + (digit - '0'), Int128{1} << 70);
    return number;
  }

  void note(TimeUnit unit) {
    const unsigned bit = 1U << static_cast<unsigned>(unit);
    if ((units_seen_ & bit) != 0) reject();
    units_seen_ |= bit;
  }

  [[noreturn]] void reject() const { reject_interval(text_); }

  std::string_view text_;
  IntervalSum sum_;
  std::optional<TimeUnit> unit_ = second;  // Of the next number to the left.
  unsigned units_seen_ = 0;
  bool is_ago_ = false;
};

// ISO 8601's notations: "P1Y2M3DT4H5M6S", "P0001-02-03T04:05:06" and "P00010203T040506".
class Iso8601Reader {
 public:
  explicit Iso8601Reader(std::string_view text) : text_(text), scanner_(text_), sum_(text) {}

  Interval read() {
    if (!scanner_.skip('P') || scanner_.done()) reject_interval(text_);
    while (!scanner_.done()) {
      if (scanner_.skip('T')) {
        is_in_time_ = true;
        has_designator_ = false;
      } else {
        read_part();
      }
    }
    return sum_.result();
  }

 private:
  void read_part() {
    TextScanner ahead = scanner_;
    ahead.skip('-');
    const size_t width = ahead.digits().size();
    Amount amount = read_amount();
    const size_t found = std::string_view(is_in_time_ ? "HMS" : "YMDW").find(scanner_.peek());
    const std::array units =
        is_in_time_ ? std::array{hour, minute, second, second} : std::array{year, month, day, week};
    if (found != std::string_view::npos) {
      scanner_.take(1);
      has_designator_ = true;
      return sum_.add(amount, units[found]);
    }
    const char separator = is_in_time_ ? ':' : '-';
    if (has_designator_ || (!is_at_end_of_half() && scanner_.peek() != separator)) reject_interval(text_);
    if (is_at_end_of_half() && width == (is_in_time_ ? 6 : 8)) {
      sum_.add({amount.whole / 10'000}, units[0]);
      sum_.add({amount.whole / 100 % 100}, units[1]);
      sum_.add({amount.whole % 100}, units[2]);
      return sum_.add({0, amount.fraction}, is_in_time_ ? microsecond : day);
    }
    for (size_t position = 0;; amount = read_amount()) {
      sum_.add(amount, units[position++]);
      if (is_at_end_of_half()) return;
      if (position == 3 || !scanner_.skip(separator)) reject_interval(text_);
    }
  }

  bool is_at_end_of_half() const { return scanner_.done() || (!is_in_time_ && scanner_.peek() == 'T'); }

  Amount read_amount() {
    if (!is_digit(scanner_.peek()) && !is_among(scanner_.peek(), "-.")) reject_interval(text_);
    const char* start = text_.c_str() + (text_.size() - scanner_.rest().size());
    char* end = nullptr;
    errno = 0;
    const double number = std::strtod(start, &end);
    if (errno != 0 || scanner_.take(end - start).empty()) reject_interval(text_);
    if (!(std::abs(number) <= 1e15)) interval_field_overflow(text_);
    return {static_cast<int64_t>(number), number - std::trunc(number)};
  }

  const std::string text_;  // A copy, since strtod needs a terminator.
  TextScanner scanner_;
  IntervalSum sum_;
  bool is_in_time_ = false;
  bool has_designator_ = false;
};

}  // namespace

Interval parse_interval(std::string_view text) {
  return text.starts_with('P') ? Iso8601Reader(text).read() : PhraseReader(text).read();
}

}  // namespace spillway::sql
