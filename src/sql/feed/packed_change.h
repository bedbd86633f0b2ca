// A change of a row as its commit stores it: the letter of the action, and for each row pgoutput's letter and
// then the columns. Integers and times are kept as numbers, so a payment's changes take half the log that
// their messages would, and it is the sender who spells them.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/appender.h"
#include "base/bytes.h"
#include "base/units.h"
#include "sql/catalog/schema.h"
#include "sql/types/value.h"

namespace spillway::sql {

// The first byte of a column. No row has such a letter.
enum class PackedForm : char {
  null = 'n',
  unchanged = 'u',
  text = 't',      // Its size follows as a varint.
  natural = 'i',   // A varint follows, as for all the rest.
  negative = 'm',  // Of its complement.
  timestamp = 's',
  timestamp_tz = 'z',
};

// A value that is not copied into its message. It points into the change.
struct LongValue {
  static constexpr size_t least_bytes = 1 * KiB;

  size_t offset;  // In the output, where it belongs.
  Bytes bytes;
};

struct UnpackOptions {
  static constexpr char sent = 'y';
  static constexpr char left_out = 'n';

  // The types of the columns that are sent in binary.
  std::span<const std::optional<Type>> binary_types;
  std::vector<LongValue>* long_values = nullptr;
  Bytes choice_of_columns = {};  // One of those letters for each stored column. Without any, all are sent.
};

void append_packed_column(Type type, Value value, Appender& out);
// Appends pgoutput's Insert, Update or Delete. False if the change is malformed.
[[nodiscard]] bool append_unpacked_change(Bytes change, ObjectId relation, Appender& out,
                                          const UnpackOptions& options = {});

}  // namespace spillway::sql
