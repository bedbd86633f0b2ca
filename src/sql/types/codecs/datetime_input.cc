#include <cmath>
#include <optional>

#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

// What a literal says, before the type decides which parts count.
struct Moment {
  int64_t date = 0;
  int64_t clock_micros = 0;
  std::optional<TimeZone> zone;

  bool is_finite() const { return is_finite_date(date); }
  int64_t local() const {
    return is_finite() ? checked_timestamp(Int128{date} * micros_per_day + clock_micros)
                       : start_of_date(date, {});
  }
};

std::optional<Moment> moment_named(std::string_view word, const TimeContext& time) {
  if (equals_ignoring_case(word, "infinity")) return Moment{.date = infinite_date};
  if (equals_ignoring_case(word, "-infinity")) return Moment{.date = ~infinite_date};
  if (equals_ignoring_case(word, "epoch")) {
    return Moment{.date = date_of(absl::CivilDay(1970)), .zone = TimeZone()};
  }
  const int64_t now = time.zone.to_local(time.transaction_start);
  const int64_t today = floor_divide(now, micros_per_day);
  if (equals_ignoring_case(word, "today")) return Moment{.date = today};
  if (equals_ignoring_case(word, "tomorrow")) return Moment{.date = today + 1};
  if (equals_ignoring_case(word, "yesterday")) return Moment{.date = today - 1};
  if (!equals_ignoring_case(word, "now")) return std::nullopt;
  return Moment{today, floor_modulo(now, micros_per_day),
                TimeZone::fixed(time.zone.seconds_east_at(time.transaction_start))};
}

// Reads year-month-day [hours:minutes[:seconds]], and then a zone and an era.
class MomentParser {
 public:
  MomentParser(std::string_view text, std::string_view type_name)
      : text_(text), type_name_(type_name), scanner_(trimmed(text)) {}

  Moment parse(const TimeContext& time) {
    if (!is_digit(scanner_.peek())) {
      if (const std::optional<Moment> named = moment_named(scanner_.rest(), time)) return *named;
      if (std::ranges::none_of(text_, is_digit)) reject();
    }
    read_day();
    if (scanner_.peek() == '-' && !time.is_stored_text) reject();  // A fourth field, and no zone.
    const bool marked = (scanner_.peek() | 0x20) == 't' && is_digit(scanner_.peek(1));
    if (marked) scanner_.take(1);
    if ((marked || scanner_.skip_spaces()) && is_digit(scanner_.peek())) read_clock();
    while (scanner_.skip_spaces(), !scanner_.done()) read_suffix();
    moment_.date = date();
    return moment_;
  }

 private:
  void read_day() {
    const std::string_view year = scanner_.digits();
    if (year.size() == 8 && scanner_.peek() != '-') {
      year_ = saturated_value(year.substr(0, 4));
      month_ = saturated_value(year.substr(4, 2));
      day_ = saturated_value(year.substr(6));
      return;
    }
    if (year.size() < 3) other_notation();
    year_ = saturated_value(year);
    month_ = read_field_after('-');
    day_ = read_field_after('-');
  }

  void read_clock() {
    const int64_t hours = saturated_value(scanner_.digits());
    const int64_t minutes = read_field_after(':');
    if (scanner_.peek() == '.') other_notation();
    const int64_t seconds = scanner_.peek() == ':' ? read_field_after(':') : 0;
    if (hours > 24 || minutes > 59 || seconds > 60) overflow();
    moment_.clock_micros = hours * micros_per_hour + minutes * micros_per_minute +
                           seconds * micros_per_second + std::llrint(scanner_.fraction() * micros_per_second);
    if (moment_.clock_micros > micros_per_day) overflow();
  }

  int64_t read_field_after(char separator) {
    const std::string_view digits = scanner_.skip(separator) ? scanner_.digits() : "";
    if (digits.empty() || digits.size() > 2) other_notation();
    return saturated_value(digits);
  }

  void read_suffix() {
    if (scanner_.peek() == '+' || scanner_.peek() == '-') return set_zone(read_offset());
    if (!is_letter(scanner_.peek())) other_notation();
    const std::string_view word = scanner_.take_while([](char character) { return !is_space(character); });
    if (equals_ignoring_case(word, "bc") || equals_ignoring_case(word, "ad")) {
      if (before_christ_) reject();
      before_christ_ = equals_ignoring_case(word, "bc");
    } else if (equals_ignoring_case(word, "z") || equals_ignoring_case(word, "utc") ||
               equals_ignoring_case(word, "gmt")) {
      set_zone(TimeZone());
    } else if (word.find('/') != std::string_view::npos) {
      const std::optional<TimeZone> zone = TimeZone::find(word);
      if (!zone) fail(sqlstate::invalid_parameter_value, "time zone \"{}\" not recognized", word);
      set_zone(*zone);
    } else {
      other_notation();
    }
  }

  TimeZone read_offset() {
    const int sign = scanner_.sign();
    const std::string_view digits = scanner_.digits();
    if (digits.empty()) reject();
    int64_t hours = saturated_value(digits);
    int64_t minutes = 0;
    if (scanner_.peek() == ':') {
      minutes = read_field_after(':');
    } else if (digits.size() > 2) {
      minutes = hours % 100;
      hours /= 100;
    }
    const int64_t seconds = scanner_.peek() == ':' ? read_field_after(':') : 0;
    if (hours > 15 || minutes > 59 || seconds > 59) {
      fail(sqlstate::invalid_time_zone_displacement, "time zone displacement out of range: \"{}\"", text_);
    }
    return TimeZone::fixed(static_cast<int32_t>(sign * (hours * 3600 + minutes * 60 + seconds)));
  }

  void set_zone(const TimeZone& zone) {
    if (moment_.zone) reject();
    moment_.zone = zone;
  }

  int64_t date() const {
    if (year_ == 0 || year_ > std::numeric_limits<int32_t>::max()) overflow();
    const absl::CivilDay day(before_christ_.value_or(false) ? 1 - year_ : year_, month_, day_);
    if (day.month() != month_ || day.day() != day_) overflow();
    return checked_date(date_of(day));
  }

  [[noreturn]] void reject() const {
    fail(sqlstate::invalid_datetime_format, "invalid input syntax for type {}: \"{}\"", type_name_, text_);
  }

  [[noreturn]] void overflow() const {
    fail(sqlstate::datetime_field_overflow, "date/time field value out of range: \"{}\"", text_);
  }

  [[noreturn]] void other_notation() const {
    unsupported(fmt::format("a {} that is not in ISO 8601 notation (\"{}\")", type_name_, text_));
  }

  std::string_view text_;
  std::string_view type_name_;
  TextScanner scanner_;
  int64_t year_ = 0;
  int64_t month_ = 0;
  int64_t day_ = 0;
  std::optional<bool> before_christ_;
  Moment moment_;
};

}  // namespace

int64_t parse_date(std::string_view text, const TimeContext& time) {
  return MomentParser(text, "date").parse(time).date;
}

int64_t parse_timestamp(std::string_view text, const TimeContext& time) {
  return MomentParser(text, "timestamp").parse(time).local();
}

int64_t parse_timestamp_with_zone(std::string_view text, const TimeContext& time) {
  const Moment moment = MomentParser(text, "timestamp with time zone").parse(time);
  return instant_of_timestamp(moment.local(), moment.zone.value_or(time.zone));
}

}  // namespace spillway::sql
