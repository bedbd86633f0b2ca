// to_char, to_date and to_timestamp, with the templates for dates of PostgreSQL's manual, and English names.
#include <absl/strings/ascii.h>

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

enum class DatePattern : uint8_t {
  literal,
  year,
  iso_year,
  month,
  day,
  day_of_year,
  weekday,
  iso_weekday,
  week,
  iso_week,
  week_of_month,
  quarter,
  julian_day,
  hour24,
  hour12,
  minute,
  second,
  seconds_of_day,
  fraction,
  zone_hours,
  zone_minutes,
  // The rest are words.
  month_name,
  day_name,
  half_of_day,
  era,
  zone_name,
  zone_offset,
  missing,
};

struct DateKeyword {
  std::string_view word;
  DatePattern pattern;
  size_t width;
};

// A word comes before those that it begins with.
std::span<const DateKeyword> date_keywords() {
  using enum DatePattern;
  static constexpr DateKeyword all[] = {
      {"a.m.", missing, 0},
      {"p.m.", missing, 0},
      {"a.d.", missing, 0},
      {"b.c.", missing, 0},
      {"y,yyy", missing, 0},
      {"iddd", missing, 0},
      {"cc", missing, 0},
      {"rm", missing, 0},
      {"tm", missing, 0},
      {"fx", missing, 0},
      {"yyyy", year, 4},
      {"yyy", year, 3},
      {"yy", year, 2},
      {"y", year, 1},
      {"iyyy", iso_year, 4},
      {"iyy", iso_year, 3},
      {"iy", iso_year, 2},
      {"iw", iso_week, 2},
      {"id", iso_weekday, 1},
      {"i", iso_year, 1},
      {"month", month_name, 9},
      {"mon", month_name, 3},
      {"mm", month, 2},
      {"mi", minute, 2},
      {"ms", fraction, 3},
      {"us", fraction, 6},
      {"ff1", fraction, 1},
      {"ff2", fraction, 2},
      {"ff3", fraction, 3},
      {"ff4", fraction, 4},
      {"ff5", fraction, 5},
      {"ff6", fraction, 6},
      {"day", day_name, 9},
      {"dy", day_name, 3},
      {"ddd", day_of_year, 3},
      {"dd", day, 2},
      {"d", weekday, 1},
      {"ww", week, 2},
      {"w", week_of_month, 1},
      {"q", quarter, 1},
      {"j", julian_day, 1},
      {"hh24", hour24, 2},
      {"hh12", hour12, 2},
      {"hh", hour12, 2},
      {"sssss", seconds_of_day, 1},
      {"ssss", seconds_of_day, 1},
      {"ss", second, 2},
      {"am", half_of_day, 2},
      {"pm", half_of_day, 2},
      {"ad", era, 2},
      {"bc", era, 2},
      {"tzh", zone_hours, 2},
      {"tzm", zone_minutes, 2},
      {"tz", zone_name, 0},
      {"of", zone_offset, 0},
  };
  return all;
}

struct DatePart {
  bool is_number() const { return pattern != DatePattern::literal && pattern < DatePattern::month_name; }

  DatePattern pattern = DatePattern::literal;
  std::string_view written;
  size_t width = 0;
  bool is_trimmed = false;
  std::string_view ordinal = {};  // "TH" or "th".
};

std::vector<DatePart> read_date_template(std::string_view text) {
  constexpr size_t max_bytes = 4096;
  if (text.size() > max_bytes)
    fail(sqlstate::program_limit_exceeded, "a template can have at most {} bytes", max_bytes);
  std::vector<DatePart> parts;
  for (TextScanner scanner(text); !scanner.done();) {
    // All in one case, or capitalised if it stands for a name.
    const auto take = [&](std::string_view word, bool is_name = false) {
      const std::string_view next = scanner.rest().substr(0, word.size());
      const bool is_match =
          equals_ignoring_case(next, word) && (std::ranges::none_of(next, absl::ascii_islower) ||
                                               next.substr(is_name ? 1 : 0) == word.substr(is_name ? 1 : 0));
      return scanner.take(is_match ? word.size() : 0);
    };
    DatePart part{.is_trimmed = !take("fm").empty()};
    for (const auto& [word, pattern, width] : date_keywords()) {
      part.written = take(word, pattern == DatePattern::month_name || pattern == DatePattern::day_name);
      if (part.written.empty()) continue;
      reject(pattern == DatePattern::missing, fmt::format("{} in the template of a date", part.written));
      part = {pattern, part.written, width, part.is_trimmed, take("th")};
      break;
    }
    if (part.written.empty() && scanner.skip('"')) {
      part.written = scanner.take_while([](char next) { return next != '"'; });
      scanner.skip('"');
    } else if (part.written.empty()) {
      if (scanner.rest().starts_with("\\\"")) scanner.take(1);
      part.written = scanner.take(first_characters(scanner.rest(), 1).size());
    }
    parts.push_back(part);
  }
  return parts;
}

class MomentWriter {
 public:
  // Without a zone it is a timestamp.
  MomentWriter(int64_t moment, const TimeZone* zone) : moment_(moment), zone_(zone) {
    if (zone != nullptr) seconds_east_ = zone->seconds_east_at(moment);
    const int64_t local = moment + seconds_east_ * micros_per_second;
    day_ = calendar_day(floor_divide(local, micros_per_day));
    clock_ = floor_modulo(local, micros_per_day);
  }

  void append(const DatePart& part, std::string& out) const {
    if (part.pattern == DatePattern::literal) {
      out += part.written;
    } else if (!part.is_number()) {
      out += word_for(part);
    } else {
      const int64_t number = number_for(part);
      const bool is_padded = !part.is_trimmed || part.pattern >= DatePattern::fraction;
      if (part.pattern == DatePattern::zone_hours) out += seconds_east_ < 0 ? '-' : '+';
      out += fmt::format("{:0{}}", number, is_padded ? part.width : 1);
      const size_t kind = number % 100 / 10 == 1 || number % 10 > 3 ? 0 : number % 10;
      if (!part.ordinal.empty()) out += in_case_of(part.ordinal, std::array{"th", "st", "nd", "rd"}.at(kind));
    }
  }

 private:
  static std::string in_case_of(std::string_view model, std::string word) {
    if (absl::ascii_islower(model[0])) return absl::AsciiStrToLower(word);
    return absl::ascii_isupper(model[1]) ? absl::AsciiStrToUpper(word) : word;
  }

  int days_since_monday() const { return static_cast<int>(absl::GetWeekday(day_)); }

  int64_t number_for(const DatePart& part) const {
    using enum DatePattern;
    const absl::CivilDay thursday = day_ - days_since_monday() + 3;
    const auto last_digits = [&](int64_t number) {
      if (number <= 0) number = 1 - number;
      return part.width == 4 ? number
                             : number % static_cast<int64_t>(power_of_ten(static_cast<int>(part.width)));
    };
    switch (part.pattern) {
      case year:
        return last_digits(day_.year());
      case iso_year:
        return last_digits(thursday.year());
      case month:
        return day_.month();
      case day:
        return day_.day();
      case day_of_year:
        return absl::GetYearDay(day_);
      case weekday:
        return (days_since_monday() + 1) % 7 + 1;
      case iso_weekday:
        return days_since_monday() + 1;
      case week:
        return (absl::GetYearDay(day_) - 1) / 7 + 1;
      case iso_week:
        return (absl::GetYearDay(thursday) - 1) / 7 + 1;
      case week_of_month:
        return (day_.day() - 1) / 7 + 1;
      case quarter:
        return (day_.month() - 1) / 3 + 1;
      case julian_day:
        return date_of(day_) + 2'451'545;
      case hour24:
        return clock_ / micros_per_hour;
      case hour12:
        return (clock_ / micros_per_hour + 11) % 12 + 1;
      case minute:
        return clock_ / micros_per_minute % 60;
      case second:
        return clock_ / micros_per_second % 60;
      case seconds_of_day:
        return clock_ / micros_per_second;
      case fraction:
        return clock_ % micros_per_second /
               static_cast<int64_t>(power_of_ten(6 - static_cast<int>(part.width)));
      case zone_hours:
        return std::abs(seconds_east_) / 3600;
      default:
        return std::abs(seconds_east_) / 60 % 60;
    }
  }

  std::string word_for(const DatePart& part) const {
    using enum DatePattern;
    std::string word;
    if (part.pattern == month_name || part.pattern == day_name) {
      word = (part.pattern == month_name ? month_names.at(day_.month() - 1)
                                         : weekday_names.at(days_since_monday()))
                 .substr(0, part.width);
      if (!part.is_trimmed) word.resize(part.width, ' ');
    } else if (part.pattern == half_of_day) {
      word = clock_ < micros_per_day / 2 ? "AM" : "PM";
    } else if (part.pattern == era) {
      word = day_.year() > 0 ? "AD" : "BC";
    } else if (part.pattern == zone_offset) {
      append_zone_offset(seconds_east_ / 60 * 60, word);
    } else if (zone_ != nullptr) {
      word = zone_->abbreviation_at(moment_);
    }
    return in_case_of(part.written, word);
  }

  int64_t moment_;
  const TimeZone* zone_;
  int32_t seconds_east_ = 0;
  absl::CivilDay day_;
  int64_t clock_ = 0;
};

template <bool has_zone>
Value moment_to_char(Call call, int64_t moment, std::string_view form) {
  if (!is_finite_timestamp(moment) || form.empty()) return Value::null();
  const MomentWriter writer(moment, has_zone ? &call.time().zone : nullptr);
  std::string out;
  for (const DatePart& part : read_date_template(form)) writer.append(part, out);
  return Value::of_bytes(call.arena().copy(out));
}

// As in PostgreSQL, any separator matches any other, and the text may end before the template does.
class MomentReader {
 public:
  MomentReader(std::string_view text, std::string_view form) : text_(text), scanner_(text) {
    const std::vector<DatePart> parts = read_date_template(form);
    for (size_t i = 0; i < parts.size() && !scanner_.done(); ++i) {
      if (parts[i].pattern == DatePattern::literal) {
        skip_literal(parts[i].written,
                     i + 1 < parts.size() && parts[i + 1].pattern == DatePattern::zone_hours);
        continue;
      }
      scanner_.skip_spaces();
      parts[i].is_number() ? read_number(parts[i], i + 1 < parts.size() && parts[i + 1].is_number())
                           : read_word(parts[i]);
      scanner_.skip_spaces();
    }
  }

  int64_t date() const {
    using enum DatePattern;
    int64_t number = field(year).value_or(0);
    if (field(era) == 1 && number > 0) number = 1 - number;
    const absl::CivilDay named(number, field(month).value_or(1), field(day).value_or(1));
    if (named.month() != field(month).value_or(1) || named.day() != field(day).value_or(1))
      fail_out_of_range();
    if (!field(day_of_year)) return checked_date(date_of(named));
    if ((named + (*field(day_of_year) - 1)).year() != number) fail_out_of_range();
    return checked_date(date_of(named) + *field(day_of_year) - 1);
  }

  int64_t clock() const {
    using enum DatePattern;
    int64_t hours = field(hour24).value_or(field(hour12).value_or(0));
    if (field(hour12) || field(half_of_day)) {
      if (hours < 1 || hours > 12)
        fail(sqlstate::invalid_datetime_format, R"(hour "{}" is invalid for the 12-hour clock)", hours);
      hours = hours % 12 + 12 * field(half_of_day).value_or(0);
    }
    if (hours > 23 || field(minute) > 59 || field(second) > 59 || field(seconds_of_day) >= 86'400)
      fail_out_of_range();
    return hours * micros_per_hour + field(minute).value_or(0) * micros_per_minute +
           (field(second).value_or(0) + field(seconds_of_day).value_or(0)) * micros_per_second +
           field(fraction).value_or(0);
  }

  std::optional<TimeZone> zone() const {
    const std::optional<int64_t> hours = field(DatePattern::zone_hours);
    const int64_t minutes = field(DatePattern::zone_minutes).value_or(0);
    if (!hours) return std::nullopt;
    if (*hours > 15 || minutes > 59)
      fail(sqlstate::invalid_time_zone_displacement, R"(time zone displacement out of range: "{}")", text_);
    return TimeZone::fixed(static_cast<int32_t>(zone_sign_ * (*hours * 3600 + minutes * 60)));
  }

 private:
  std::optional<int64_t> field(DatePattern pattern) const { return fields_.at(static_cast<size_t>(pattern)); }

  void set(DatePattern pattern, int64_t value) {
    std::optional<int64_t>& known = fields_.at(static_cast<size_t>(pattern));
    if (known && known != value)
      fail(sqlstate::invalid_datetime_format, R"(conflicting values for a field of "{}")", text_);
    known = value;
  }

  void skip_literal(std::string_view literal, bool precedes_sign) {
    const bool is_separator = literal.size() == 1 && !absl::ascii_isalnum(literal[0]);
    if (is_separator && (absl::ascii_isalnum(scanner_.peek()) || (precedes_sign && scanner_.peek() == '-')))
      return;
    scanner_.take(first_characters(scanner_.rest(), character_count(literal)).size());
  }

  void read_number(const DatePart& part, bool is_packed) {
    using enum DatePattern;
    const DatePattern pattern = part.pattern;
    reject(pattern == iso_year || (pattern > weekday && pattern <= julian_day),
           fmt::format("reading {} from a text", part.written));
    if (pattern == zone_hours) zone_sign_ = scanner_.sign();
    std::string digits(is_packed && !part.is_trimmed && part.ordinal.empty() ? scanner_.take(part.width)
                                                                             : scanner_.digits());
    if (digits == "-0") digits = "00";
    if (pattern != year && (digits.empty() ? scanner_.peek() == '-' : digits[0] == '-')) fail_out_of_range();
    if (digits.empty() || !std::ranges::all_of(digits, is_digit) ||
        (is_packed && !part.is_trimmed && digits.size() < part.width))
      fail_invalid(part);
    int64_t number = saturated_value(digits);
    if (number > INT32_MAX ||
        (pattern == fraction && digits.size() > (part.written[0] == 'M' || part.written[0] == 'm' ? 3 : 6)))
      fail_out_of_range();
    if (pattern == fraction)
      number *= static_cast<int64_t>(power_of_ten(6 - static_cast<int>(digits.size())));
    // A short year is the nearest to 2020.
    if (pattern == year && part.width < 4 && digits.size() < 4)
      number += number < 70 ? 2000 : number < 100 ? 1900 : number < 520 ? 2000 : 1000;
    scanner_.take(part.ordinal.size());
    // Zero stands for a month or a day that is not known.
    if (number != 0 || (pattern != month && pattern != day && pattern != day_of_year)) set(pattern, number);
  }

  void read_word(const DatePart& part) {
    using enum DatePattern;
    reject(part.pattern == zone_name || part.pattern == zone_offset,
           fmt::format("reading {} from a text", part.written));
    static constexpr std::array<std::string_view, 2> halves{"am", "pm"};
    static constexpr std::array<std::string_view, 2> eras{"ad", "bc"};
    using Words = std::span<const std::string_view>;
    const Words words = part.pattern == month_name ? Words(month_names)
                        : part.pattern == day_name ? Words(weekday_names)
                        : part.pattern == era      ? eras
                                                   : halves;
    for (int64_t i = 0; i < std::ssize(words); ++i) {
      const std::string word = absl::AsciiStrToLower(std::string(words[i].substr(0, part.width)));
      if (!equals_ignoring_case(scanner_.rest().substr(0, word.size()), word)) continue;
      scanner_.take(word.size());
      return part.pattern == month_name ? set(month, i + 1) : set(part.pattern, i);
    }
    fail_invalid(part);
  }

  [[noreturn]] void fail_invalid(const DatePart& part) const {
    fail(sqlstate::invalid_datetime_format, R"(invalid value for "{}" in "{}")", part.written, text_);
  }

  [[noreturn]] void fail_out_of_range() const {
    fail(sqlstate::datetime_field_overflow, R"(date/time field value out of range: "{}")", text_);
  }

  std::string_view text_;
  TextScanner scanner_;
  std::array<std::optional<int64_t>, static_cast<size_t>(DatePattern::missing)> fields_;
  int zone_sign_ = 1;
};

int64_t to_date(std::string_view text, std::string_view form) {
  const MomentReader reader(text, form);
  reader.clock();
  return reader.date();
}

int64_t to_timestamp(Call call, std::string_view text, std::string_view form) {
  const MomentReader reader(text, form);
  const int64_t clock = reader.clock();
  return instant_of_timestamp(checked_timestamp(Int128{reader.date()} * micros_per_day + clock),
                              reader.zone().value_or(call.time().zone));
}

}  // namespace

Routines datetime_format_routines() {
  using enum TypeId;
  constexpr Stability stable = Stability::stable;
  return {
      {"to_char", {timestamp, text}, text, strict<moment_to_char<false>>, stable},
      {"to_char", {timestamp_tz, text}, text, strict<moment_to_char<true>>, stable},
      {"to_char", {interval, text}, text, nullptr},
      {"to_date", {text, text}, date, strict<to_date>, stable},
      {"to_timestamp", {text, text}, timestamp_tz, strict<to_timestamp>, stable},
  };
}

}  // namespace spillway::sql
