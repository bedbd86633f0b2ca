// to_char, to_date and to_timestamp, with the templates for dates of PostgreSQL's manual, and English names.
#include <absl/strings/ascii.h>

#include "sql/expression/binding/routine.h"
#include "sql/expression/functions/template_literals.h"
#include "sql/expression/strict.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/modifier.h"
#include "sql/types/text_scanner.h"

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
  millisecond,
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
      {"ms", millisecond, 3},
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
  bool is_quoted = false;         // Of a literal, which is one character.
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
      if (part.ordinal.empty() && scanner.rest().starts_with("SP")) scanner.take(2);  // It has no effect.
      break;
    }
    if (part.pattern != DatePattern::literal) {
      parts.push_back(part);
      continue;
    }
    const bool is_quoted = scanner.peek() == '"';
    for (const std::string_view character : take_template_literal(scanner))
      parts.push_back({.written = character, .is_quoted = is_quoted});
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
      case millisecond:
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
      if (part.is_trimmed && word[1] == '0') word.erase(1, 1);
    } else if (zone_ != nullptr) {
      word = zone_->abbreviation_at(moment_);
      if (part.written == "TZ") return word;  // Guam's is "ChST".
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

// As in PostgreSQL, any separator matches any other, the text may end before the template does, and a field
// that is zero counts as one that is not given.
class MomentReader {
 public:
  MomentReader(std::string_view text, std::string_view form) : text_(text), scanner_(text) {
    const std::vector<DatePart> parts = read_date_template(form);
    for (size_t i = 0; i < parts.size() && !scanner_.done(); ++i) {
      const DatePart& part = parts[i];
      if (i == 0 || part.pattern != DatePattern::literal) skip_spaces();
      if (part.pattern == DatePattern::literal) {
        skip_literal(part);
        continue;
      }
      part.is_number() ? read_number(part, i + 1 < parts.size() && begins_with_digit(parts[i + 1]))
                       : read_word(part);
      surplus_ = 0;
      skip_spaces();
    }
    if (has_12_hours_ && (written_hours() < 1 || written_hours() > 12))
      fail(sqlstate::invalid_datetime_format, R"(hour "{}" is invalid for the 12-hour clock)",
           written_hours());
  }

  int64_t date() const {
    using enum DatePattern;
    int64_t years = field(era) == 1 ? -field(year) : field(year);
    if (years < 0) ++years;
    int64_t months = field_or(month, 1);
    int64_t days = field_or(day, 1);
    if (field(day_of_year) != 0 && (months <= 1 || days <= 1)) {
      if (years == 0 && field(era) == 0)
        fail(sqlstate::invalid_datetime_format, R"(the day of the year in "{}" needs a year)", text_);
      const absl::CivilDay counted(years, 1, field(day_of_year));
      if (counted.year() != years) fail_out_of_range();
      if (months <= 1) months = counted.month();
      if (days <= 1) days = counted.day();
    }
    const absl::CivilDay named(years, months, days);
    if (months < 1 || months > 12 || days < 1 || days > 31 || (field(year) != 0 && named.day() != days))
      fail_out_of_range();
    return checked_date(date_of(named));
  }

  int64_t clock() const {
    using enum DatePattern;
    int64_t hours = written_hours();
    const int64_t minutes = field_or(minute, field(seconds_of_day) / 60 % 60);
    const int64_t seconds = field_or(second, field(seconds_of_day) % 60);
    const int64_t micros = field(millisecond) * 1000 + field(fraction);
    if (has_12_hours_) hours = hours % 12 + 12 * field(half_of_day);
    if (std::min({hours, minutes, seconds, micros}) < 0 || hours > 23 || minutes > 59 || seconds > 59 ||
        micros >= micros_per_second)
      fail_out_of_range();
    return hours * micros_per_hour + minutes * micros_per_minute + seconds * micros_per_second + micros;
  }

  std::optional<TimeZone> zone() const {
    const int64_t hours = field(DatePattern::zone_hours);
    const int64_t minutes = field(DatePattern::zone_minutes);
    if (zone_sign_ == 0) return std::nullopt;
    if (hours < 0 || hours > 15 || minutes < 0 || minutes > 59)
      fail(sqlstate::invalid_time_zone_displacement, R"(time zone displacement out of range: "{}")", text_);
    return TimeZone::fixed(static_cast<int32_t>(zone_sign_ * (hours * 3600 + minutes * 60)));
  }

  // The decimals of a second that the result keeps.
  int32_t precision() const { return precision_; }

 private:
  static bool begins_with_digit(const DatePart& part) {
    if (part.pattern == DatePattern::literal) return !part.written.empty() && is_digit(part.written[0]);
    return part.is_number() && part.pattern != DatePattern::zone_hours;
  }

  static bool is_separator(std::string_view text) {
    return !text.empty() && (is_space(text[0]) || absl::ascii_ispunct(text[0]));
  }

  int64_t field(DatePattern pattern) const { return fields_.at(static_cast<size_t>(pattern)); }
  int64_t field_or(DatePattern pattern, int64_t other) const {
    return field(pattern) != 0 ? field(pattern) : other;
  }

  int64_t written_hours() const {
    return field_or(DatePattern::hour24, field(DatePattern::seconds_of_day) / 3600);
  }

  int64_t& set(DatePattern pattern, int64_t value) {
    int64_t& known =
        fields_.at(static_cast<size_t>(pattern == DatePattern::hour12 ? DatePattern::hour24 : pattern));
    if (known != 0 && known != value)
      fail(sqlstate::invalid_datetime_format, R"(conflicting values for a field of "{}")", text_);
    has_12_hours_ |= pattern == DatePattern::hour12 || pattern == DatePattern::half_of_day;
    return known = value;
  }

  void skip_spaces() { surplus_ += std::ssize(scanner_.take_while(is_space)); }

  void skip_literal(const DatePart& part) {
    const bool has_match =
        !part.is_quoted && is_separator(part.written) ? is_separator(scanner_.rest()) : surplus_ <= 0;
    if (has_match) {
      take_character(scanner_);
    } else {
      --surplus_;
    }
  }

  // In "10:00 -03", the space of "HH24:MI TZH" has taken the minus, since the text's own space was gone.
  int read_zone_sign() {
    if (scanner_.peek() == '+' || scanner_.peek() == '-') return scanner_.sign();
    return surplus_ > 0 && text_[text_.size() - scanner_.rest().size() - 1] == '-' ? -1 : 1;
  }

  // With a width, the number must fill just so many bytes.
  int64_t read_integer(const DatePart& part, std::optional<size_t> width) {
    scanner_.skip_spaces();
    const std::string_view available = scanner_.rest().substr(0, width.value_or(std::string_view::npos));
    TextScanner own(available);
    const int sign = own.sign();
    const std::string_view digits = own.digits();
    const size_t length = scanner_.take(available.size() - own.rest().size()).size();
    if (digits.empty() || length < width.value_or(0)) fail_invalid(part);
    if (saturated_value(digits) > INT32_MAX) fail_out_of_range();
    return sign * saturated_value(digits);
  }

  void read_number(const DatePart& part, bool precedes_digit) {
    using enum DatePattern;
    const DatePattern pattern = part.pattern;
    reject(pattern == iso_year || (pattern > weekday && pattern <= julian_day),
           fmt::format("reading {} from a text", part.written));
    if (pattern == zone_hours) zone_sign_ = read_zone_sign();
    if (pattern == zone_minutes && zone_sign_ == 0) zone_sign_ = 1;
    if (pattern == fraction && is_digit(part.written.back())) precision_ = static_cast<int32_t>(part.width);

    const bool is_packed = precedes_digit && !part.is_trimmed && part.ordinal.empty();
    const size_t width = pattern == seconds_of_day ? part.written.size() : part.width;
    const size_t bytes_before = scanner_.rest().size();
    int64_t& number = set(pattern, read_integer(part, is_packed ? std::optional(width) : std::nullopt));
    const size_t length = bytes_before - scanner_.rest().size();
    const size_t decimals = pattern == fraction ? 6 : pattern == millisecond ? 3 : 0;
    for (size_t i = length; i < decimals; ++i) number *= 10;
    // A short year is the nearest to 2020.
    if (pattern == year && part.width < 4 && length < 4)
      number += number < 70 ? 2000 : number < 100 ? 1900 : number < 520 ? 2000 : 1000;
    if (pattern == zone_hours || pattern == zone_minutes) return;
    for (size_t i = 0; i < part.ordinal.size(); ++i) take_character(scanner_);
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
      if (part.pattern == month_name) set(month, i + 1);
      // PostgreSQL compares a name with an earlier D while Sunday is still 0, and only then adds the 1.
      if (part.pattern == day_name) ++set(weekday, (i + 1) % 7);
      if (part.pattern == era || part.pattern == half_of_day) set(part.pattern, i);
      return;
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
  std::array<int64_t, static_cast<size_t>(DatePattern::missing)> fields_{};
  // How many more characters of the text than of the template were skipped since the last field. In
  // "25 at 18", the first space goes with the 25, and so the template's " at " has only three left to skip.
  int64_t surplus_ = 0;
  int zone_sign_ = 0;  // Zero without a zone.
  int32_t precision_ = 6;
  bool has_12_hours_ = false;
};

int64_t to_date(std::string_view text, std::string_view form) {
  const MomentReader reader(text, form);
  const int64_t date = reader.date();
  reader.clock();
  reader.zone();
  return date;
}

Value to_timestamp(Call call, std::string_view text, std::string_view form) {
  const MomentReader reader(text, form);
  const int64_t date = reader.date();
  const int64_t local = checked_timestamp(Int128{date} * micros_per_day + reader.clock());
  const int64_t instant = instant_of_timestamp(local, reader.zone().value_or(call.time().zone));
  return apply_modifier({TypeId::timestamp_tz, reader.precision()}, Value::of_integer(instant), Excess::cut,
                        call.arena());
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
