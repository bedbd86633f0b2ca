#pragma once

#include <absl/time/time.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace spillway::sql {

// Converts between instants and wall-clock times, both in microseconds since 2000-01-01.
// It is cheap to copy, and UTC unless found by name.
// The settings DateStyle and IntervalStyle.
struct TimeStyle {
  enum class Notation : uint8_t { iso, sql, postgres, german };
  enum class Order : uint8_t { mdy, dmy, ymd };

  Notation notation = Notation::iso;
  Order order = Order::mdy;
  bool has_iso_intervals = false;
};

// When clocks change in a zone such as "CET-1CEST,M3.5.0,M10.5.0/3".
struct SummerRule {
  struct Change {
    uint8_t month;
    uint8_t week;     // The fifth is the last.
    uint8_t weekday;  // Sunday is 0.
    int16_t minutes;  // On the clock before the change.
  };

  Change start;
  Change end;
  int32_t seconds_east;
};

class TimeZone {
 public:
  TimeZone() = default;

  // Takes what SET TimeZone takes: "Europe/Paris", "UTC", a number of hours east of Greenwich, or
  // a POSIX form such as "GMT-05:30" or "CET-1CEST,M3.5.0,M10.5.0/3", whose sign points west.
  static std::optional<TimeZone> find(std::string_view name);
  static TimeZone fixed(int32_t seconds_east);
  // Such as "CET" or "EDT", each of which stands for one offset all year.
  static std::optional<TimeZone> find_abbreviation(std::string_view name);
  // As AT TIME ZONE reads a name: an abbreviation comes first. Fails with 22023.
  static TimeZone named_in_query(std::string_view name);
  // Of a name that find() takes.
  static std::string canonical_name(std::string_view name);
  static std::string name_of_offset(int32_t seconds_east);  // As "<-08>+08".
  static std::vector<std::string> all_names();

  // A name for which find() gives the same times, though not the same abbreviations.
  std::string spelling() const;

  int32_t seconds_east_at(int64_t instant) const;
  bool is_summer_at(int64_t instant) const;
  std::string abbreviation_at(int64_t instant) const;
  int64_t to_local(int64_t instant) const;
  // A time that the clocks skipped or repeated is read as the later of its two instants.
  int64_t to_instant(int64_t local) const;

  // A session's zone carries its style, since whatever reads or writes a time needs both. Any other has
  // ISO's.
  TimeStyle style;

 private:
  std::optional<absl::TimeZone> rules_;
  int32_t fixed_seconds_east_ = 0;
  std::optional<SummerRule> summer_;  // Then the offset above is that of winter.
  // Those of winter and of summer, for a zone in POSIX form. Otherwise null.
  std::shared_ptr<const std::array<std::string, 2>> abbreviations_;
};

// When and where a statement was parsed. Its literals, such as 'today', keep the meaning that they had then.
struct LiteralTime {
  TimeZone zone;
  int64_t transaction_start = 0;
};

class EnumCatalog;

// What reading and writing a date or a time depends on, and reading an enum.
struct TimeContext {
  TimeZone zone;
  int64_t transaction_start = 0;  // now(), as a timestamptz.
  int64_t statement_start = 0;
  // For a prepared statement or a cursor.
  std::optional<LiteralTime> of_literals = std::nullopt;
  // The text comes from the catalog, where an earlier version may have left what a client is now refused.
  bool is_stored_text = false;
  bool is_statement_text = false;  // The text is a literal of the statement that is being planned.
  const EnumCatalog* enums = nullptr;

  LiteralTime for_literals() const { return of_literals.value_or(LiteralTime{zone, transaction_start}); }
};

constexpr int64_t timestamp_from_unix_micros(int64_t unix_micros) {
  return unix_micros - 946'684'800'000'000;
}

}  // namespace spillway::sql
