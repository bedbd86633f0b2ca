// A row as the engine stores it (docs/internals/sql-storage.md): its primary key, and a value that holds the
// other columns, in the table's fields.
//   W1. Changing a number or a time moves no other byte, so its redo is a small patch.
//   W2. A value may end early. The fields that it lacks were added later, and have their backfill. No field
//       ever moves or changes its form. One that is no longer wanted is retired, and new rows fill it with
//       zeros.
//   W3. A column that outgrows its field, as from int to bigint, gets a second one at the end. Fields are
//       read in order, so the later one counts in the rows that have it.
//   W4. A row may have been forged (docs/guide/security.md). No value that is read from it points outside it,
//       or is a number so far beyond its type that arithmetic on it would overflow. A text may be malformed.
//   W5. A field of variable size is a part of the value (spillway/value_parts.h), with its size. Left out, it
//       reads as empty.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "spillway/keys.h"
#include "spillway/value_parts.h"
#include "sql/catalog/table.h"
#include "sql/rows/key_format.h"
#include "sql/types/descriptor.h"
#include "sql/types/value.h"

namespace spillway::sql {

struct StoredField {
  uint16_t column;
  Storage storage;
  bool nullable;
  uint8_t blank_bytes = 0;              // Zero unless it is retired.
  std::optional<Storage> element = {};  // Of an array that is read.
  bool is_first_of_column = false;  // For a reader: neither the key nor an earlier field gives the column.
  bool is_timestamp = false;
  bool has_rows = false;  // It is of a composite type, or an array of one.
  bool is_array = false;
  bool is_wanted = false;          // By a reader.
  uint8_t part = max_value_parts;  // Its number, if it is one.
};

class RowFormat final : public ValueLayout {
 public:
  explicit RowFormat(const Table& table);

  // These replace the content of their last argument.
  void encode_key(const Value* row, std::string& key) const;
  void encode_value(const Value* row, std::string& value) const;

  std::vector<ValuePart> parts_of(Bytes value) const override;

 private:
  std::vector<std::pair<uint16_t, KeyField>> key_fields_;
  std::vector<StoredField> fields_;
};

// Reads some columns of a table's rows, and stops after the last of them.
class RowReader final : public ValueProjection {
 public:
  // `wanted` has an entry for each column. Others may be read as well.
  RowReader(const Table& table, const std::vector<bool>& wanted);
  explicit RowReader(const Table& table) : RowReader(table, std::vector<bool>(table.columns.size(), true)) {}

  // The values point into `key`, `value` and the table.
  void read(Bytes key, Bytes value, Value* row) const;
  // Whether the wanted columns are stored alike.
  bool is_same_for(Bytes one, Bytes other) const override;

 private:
  struct KeyStep {
    uint16_t column;
    KeyRecovery part;
    TypeId type;
  };

  void read_key(Bytes key, Value* row) const;

  const Table* table_;
  std::vector<KeyStep> key_steps_;
  std::vector<StoredField> fields_;
};

// Overwrites some columns of a stored value in place (W1). The result is what encode_value() would give.
class RowPatch {
 public:
  // Nothing unless those columns always take the same few bytes, and every row has all of the table's fields.
  static std::optional<RowPatch> of(const Table& table, std::span<const uint16_t> columns);

  // None of those columns is NULL in `row`.
  void apply(const Value* row, std::string& value) const;

 private:
  struct Step {
    StoredField field;
    bool is_patched;
  };

  std::vector<Step> steps_;  // Up to the last field that is patched.
};

// The parts that can be left out by whoever needs only the `wanted` columns, and be written back unread.
PartSet parts_beyond(const Table& table, const std::vector<bool>& wanted);

// Removes an ascending value that is not NULL from the front of a key.
Value take_key_value(KeyRecovery form, TypeId type, Bytes& key);

// The key of a row in a table without a primary key.
void encode_row_id(int64_t row_id, std::string& key);

// For RowField::backfill. The field must be able to hold the value.
std::string stored_form(const RowField& field, Value value);
// Nothing if it differs from row to row.
std::optional<size_t> fixed_size_of(const RowField& field);
// Whether each value of the column fits the field. Its type must be the field's, or have the same Values.
bool can_hold(const RowField& field, const Column& column);

}  // namespace spillway::sql
