// The value holds the columns in their declared order, little-endian, with no header. It leaves out those
// that can be read back from the key: integers, times, text and uuids.
//
//   Type                                                 Bytes
//   boolean; smallint; int, date                         1; 2; 4
//   bigint, real (as a double), double precision, time,  8
//   timestamps
//   uuid, interval                                       16
//   numeric                                              The scale (2), whose top two bits tell the form of
//                                                        the coefficient that follows: 64 bits, 128 bits,
//                                                        or, beyond 38 digits, a size and then the sign and
//                                                        digits as text
//   text, varchar, char, bytea, json, jsonb              The size, 7 bits to a byte, then the bytes. A jsonb
//                                                        is its canonical text
//   bit, bit varying, jsonpath                           Likewise, as text
//   Enums; inet, cidr; arrays                            Likewise, with the rank (8) and the label; the
//                                                        length of the mask (1) and the address; the layout
//                                                        of array.cc
//
// A column that may be NULL is preceded by `01`, or is just `00`. A value may end early: the columns that it
// lacks were added later, and the catalog holds what they are worth in such rows.
//
// ALTER TABLE never moves a field or changes its form, so the catalog lists the fields apart from the
// columns. The field of a dropped column is filled with zeros. So is one that its column has outgrown, by
// allowing NULL or becoming a wider integer; the column then has a second field at the end, which counts in
// the rows that have it. SET NOT NULL keeps the marker, in rows and in keys.
#include "sql/rows/row_format.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "sql/catalog/table_check.h"
#include "sql/types/array.h"
#include "sql/types/composite.h"
#include "sql/types/datetime.h"
#include "sql/types/error.h"
#include "sql/types/integer_key.h"

namespace spillway::sql {
namespace {

constexpr size_t wide_bytes = 16;
constexpr uint16_t wide_numeric = 0x8000;  // Set in the scale if the coefficient has 128 bits.
constexpr uint16_t long_numeric = 0x4000;  // Set in the scale if it is text, after its size.
static_assert(Numeric::max_scale < long_numeric);
constexpr uint8_t more_size_bytes = 0x80;

std::span<const IndexColumn> key_columns(const Table& table) {
  const Index* primary_key = table.primary_key();
  return primary_key == nullptr ? std::span<const IndexColumn>() : primary_key->columns;
}

// So many zeros read as a NULL, a zero or an empty string.
uint8_t blank_bytes_of(const RowField& field) {
  if (field.is_nullable) return 1;
  switch (storage_of(field.type)) {
    case Storage::one_byte:
    case Storage::sized:
      return 1;
    case Storage::two_bytes:
      return sizeof(int16_t);
    case Storage::four_bytes:
      return sizeof(int32_t);
    case Storage::eight_bytes:
      return sizeof(int64_t);
    case Storage::sixteen_bytes:
      return wide_bytes;
    case Storage::numeric:
      return sizeof(uint16_t) + sizeof(int64_t);
  }
  __builtin_unreachable();
}

// A time of day has the same bounds, as far as overflows go.
bool is_timestamp(Type type) {
  return type.is(TypeId::time_of_day) || type.is(TypeId::timestamp) || type.is(TypeId::timestamp_tz);
}

// A key has room for any number. As an int, the least bigint would trap when it is divided by -1.
bool is_possible(TypeId type, int64_t number) {
  if (type == TypeId::int4 || type == TypeId::date) return std::in_range<int32_t>(number);
  if (type == TypeId::int2) return std::in_range<int16_t>(number);
  return !is_timestamp(type) || is_safe_timestamp(number);
}

StoredField stored_field(const RowField& field) {
  StoredField stored{
      field.column, storage_of(field.type), field.is_nullable,
      field.is_retired ? blank_bytes_of(field) : uint8_t{0},
      (field.type.is_array || field.type.id == TypeId::record) && field.column != RowField::no_column
          ? std::optional(storage_of(field.type.element()))
          : std::nullopt};
  stored.has_rows = field.type.id == TypeId::record;
  stored.is_array = field.type.is_array;
  return stored;
}

std::vector<StoredField> stored_fields(const Table& table) {
  std::vector<StoredField> fields(table.fields.size());
  std::ranges::transform(table.fields, fields.begin(), [&](const RowField& field) {
    StoredField stored = stored_field(field);
    stored.is_timestamp = field.column != RowField::no_column &&
                          (is_timestamp(field.type) || is_timestamp(table.columns[field.column].type));
    return stored;
  });
  uint8_t parts = 0;
  for (StoredField& field : fields) {
    if (field.storage == Storage::sized && parts < max_value_parts) field.part = parts++;
  }
  return fields;
}

template <typename T>
void put(char*& at, T number) {
  store(at, number);
  at += sizeof number;
}

[[gnu::always_inline]] inline Bytes take_front(Bytes& rest, size_t size) {
  if (size > rest.size()) [[unlikely]] {
    fail_damaged_row();
  }
  const Bytes front(rest.data(), size);
  rest.remove_prefix(size);
  return front;
}

template <typename T>
T take(Bytes& rest) {
  return load<T>(take_front(rest, sizeof(T)).data());
}

Value take_bytes(Bytes& rest, size_t size) { return Value::of_bytes(take_front(rest, size)); }

size_t most_stored_bytes(Value value) {
  constexpr size_t marker_and_header = 1 + sizeof(uint16_t) + sizeof(int64_t);
  return marker_and_header + (value.has_bytes() ? value.bytes().size() : 0);
}

void put_sized(char*& at, Bytes bytes) {
  size_t size = bytes.size();
  for (; size >= more_size_bytes; size >>= 7) put(at, static_cast<uint8_t>(size | more_size_bytes));
  put(at, static_cast<uint8_t>(size));
  at = copy_bytes(at, bytes);
}

Value take_sized(Bytes& rest) {
  size_t size = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    const auto byte = take<uint8_t>(rest);
    size |= size_t{byte & (more_size_bytes - 1U)} << shift;
    if (byte < more_size_bytes) return take_bytes(rest, size);
  }
  fail_damaged_row();
}

void put_numeric(char*& at, Value value) {
  if (!value.has_bytes()) {
    put(at, value.scale());
    put(at, value.integer());
  } else if (value.is_long_numeric()) {
    put<uint16_t>(at, value.scale() | long_numeric);
    put_sized(at, value.bytes());
  } else {
    put<uint16_t>(at, value.scale() | wide_numeric);
    at = copy_bytes(at, value.bytes());
  }
}

// Each operation on it takes its form for granted.
bool is_valid_numeric(Value value) {
  if (value.scale() > Numeric::max_scale) return false;
  if (!value.has_bytes()) return !value.is_long_numeric();
  if (!value.is_long_numeric()) return value.bytes().size() == wide_bytes;
  const Bytes digits = value.bytes().substr(1);
  return digits.size() <= Numeric::max_whole_digits + Numeric::max_scale && digits.front() != '0' &&
         digits.find_first_not_of("0123456789") == Bytes::npos;
}

Value take_numeric(Bytes& rest) {
  const auto scale = take<uint16_t>(rest);
  if (scale < long_numeric) return Value::of_scaled(Value::of_integer(take<int64_t>(rest)), scale);
  const Value value = scale < wide_numeric
                          ? Value::of_scaled(take_sized(rest), scale - long_numeric)
                          : Value::of_scaled(take_bytes(rest, wide_bytes), scale - wide_numeric);
  if (!is_valid_numeric(value)) fail_damaged_row();
  return value;
}

bool is_valid_element(Value element, Storage storage) {
  if (element.is_null()) return true;
  if (storage == Storage::numeric) return is_valid_numeric(element);
  if (storage == Storage::sixteen_bytes) return element.has_bytes() && element.bytes().size() == wide_bytes;
  return element.has_bytes() == (storage == Storage::sized);
}

// An array is stored as it lies in memory, with the offsets and sizes of its elements.
[[gnu::noinline]] Value checked_array(Value value, Storage element_storage) {
  if (value.bytes().empty()) return Value::null();  // The blank of a retired field.
  const Array array(value);
  if (!array.is_within_its_bytes()) fail_damaged_row();
  for (size_t i = 0; i < array.size(); ++i) {
    if (!is_valid_element(array[i], element_storage)) fail_damaged_row();
  }
  return value;
}

// So is a row of a composite type, which says itself what types its fields have.
[[gnu::noinline]] Value checked_rows(Value value, bool is_array) {
  if (value.bytes().empty()) return Value::null();
  const Array parts(value);
  if (!parts.is_within_its_bytes() ||
      (!is_array && (parts.size() == 0 || !parts[0].has_bytes() ||
                     !RowShape(parts[0].bytes()).describes(parts.size() - 1))))
    fail_damaged_row();
  for (size_t i = is_array ? 0 : 1; i < parts.size(); ++i) {
    const Type type = is_array ? TypeId::record : Composite::to_recurse_into(value).type_of(i - 1);
    if ((!is_array && !is_sound_type(type)) || !is_valid_element(parts[i], storage_of(type)))
      fail_damaged_row();
    if (parts[i].is_null()) continue;
    const bool is_sound = type.id == TypeId::record ? !checked_rows(parts[i], type.is_array).is_null()
                          : type.is_array ? !checked_array(parts[i], storage_of(type.element())).is_null()
                                          : parts[i].has_bytes() || is_possible(type.id, parts[i].integer());
    if (!is_sound) fail_damaged_row();
  }
  return value;
}

void put_field(char*& at, StoredField field, Value value) {
  if (field.nullable) put<uint8_t>(at, value.is_null() ? 0 : 1);
  if (value.is_null()) return;
  switch (field.storage) {
    case Storage::one_byte:
      return put(at, static_cast<int8_t>(value.integer()));
    case Storage::two_bytes:
      return put(at, static_cast<int16_t>(value.integer()));
    case Storage::four_bytes:
      return put(at, static_cast<int32_t>(value.integer()));
    case Storage::eight_bytes:
      return put(at, value.integer());
    case Storage::sixteen_bytes:
      at = copy_bytes(at, value.bytes());
      return;
    case Storage::sized:
      return put_sized(at, value.bytes());
    case Storage::numeric:
      return put_numeric(at, value);
  }
}

[[gnu::always_inline]] inline Value take_field(Bytes& rest, StoredField field) {
  if (field.nullable && take<uint8_t>(rest) == 0) return Value::null();
  switch (field.storage) {
    case Storage::one_byte:
      return Value::of_integer(take<int8_t>(rest));
    case Storage::two_bytes:
      return Value::of_integer(take<int16_t>(rest));
    case Storage::four_bytes:
      return Value::of_integer(take<int32_t>(rest));
    case Storage::eight_bytes: {
      const auto number = take<int64_t>(rest);
      if (field.is_timestamp && !is_safe_timestamp(number)) fail_damaged_row();
      return Value::of_integer(number);
    }
    case Storage::sixteen_bytes:
      return take_bytes(rest, wide_bytes);
    case Storage::sized:
      if (!field.element) return take_sized(rest);
      return field.has_rows ? checked_rows(take_sized(rest), field.is_array)
                            : checked_array(take_sized(rest), *field.element);
    case Storage::numeric:
      return take_numeric(rest);
  }
  __builtin_unreachable();
}

}  // namespace

RowFormat::RowFormat(const Table& table) : fields_(stored_fields(table)) {
  for (const IndexColumn& column : key_columns(table)) {
    key_fields_.emplace_back(column.column, key_field(table, column));
  }
}

void RowFormat::encode_key(const Value* row, std::string& key) const {
  key.clear();
  for (const auto& [column, field] : key_fields_) append_key(field, row[column], key);
}

void RowFormat::encode_value(const Value* row, std::string& value) const {
  size_t most_bytes = 0;
  for (const StoredField field : fields_) {
    most_bytes += field.blank_bytes > 0 ? field.blank_bytes : most_stored_bytes(row[field.column]);
  }
  value.resize(most_bytes);
  char* at = value.data();
  for (const StoredField field : fields_) {
    if (field.blank_bytes > 0) [[unlikely]] {
      at = std::fill_n(at, field.blank_bytes, '\0');
    } else {
      put_field(at, field, row[field.column]);
    }
  }
  value.resize(at - value.data());
}

std::vector<ValuePart> RowFormat::parts_of(Bytes value) const {
  std::vector<ValuePart> parts;
  for (StoredField field : fields_) {
    const char* const start = value.data() + (field.nullable ? 1 : 0);
    field.element.reset();  // An array need not be checked.
    if (!take_field(value, field).is_null() && field.part < max_value_parts)
      parts.push_back({field.part, {start, value.data()}});
  }
  return parts;
}

std::optional<RowPatch> RowPatch::of(const Table& table, std::span<const uint16_t> columns) {
  const auto is_as_created = [&](const RowField& field) {
    return !field.is_retired && field.backfill.empty() &&
           std::ranges::count(table.fields, field.column, &RowField::column) == 1;
  };
  if (!std::ranges::all_of(table.fields, is_as_created)) return std::nullopt;
  RowPatch patch;
  size_t columns_left = columns.size();
  for (const StoredField field : stored_fields(table)) {
    const bool is_patched = std::ranges::count(columns, field.column) > 0;
    // A wider value would point into the bytes that are overwritten, as in SET a = b, b = a.
    if (is_patched && fixed_size_of(table.fields[patch.steps_.size()]).value_or(SIZE_MAX) > sizeof(int64_t))
      return std::nullopt;
    patch.steps_.push_back({field, is_patched});
    if (is_patched && --columns_left == 0) return patch;
  }
  return std::nullopt;
}

void RowPatch::apply(const Value* row, std::string& value) const {
  Bytes rest = value;
  for (const auto [field, is_patched] : steps_) {
    char* at = value.data() + (value.size() - rest.size());
    take_field(rest, field);  // W4: it fails unless the whole field is there.
    if (is_patched) put_field(at, field, row[field.column]);
  }
}

PartSet parts_beyond(const Table& table, const std::vector<bool>& wanted) {
  PartSet parts = 0;
  for (const StoredField field : stored_fields(table)) {
    if (field.part == max_value_parts) continue;
    // An empty array would read as NULL. A column with two fields moves to the second when its row is
    // written.
    const bool is_needed = field.column != RowField::no_column &&
                           (wanted[field.column] || field.element || field.blank_bytes > 0 ||
                            std::ranges::count(table.fields, field.column, &RowField::column) > 1);
    if (!is_needed) parts |= PartSet{1} << field.part;
  }
  return parts;
}

RowReader::RowReader(const Table& table, const std::vector<bool>& wanted)
    : table_(&table), fields_(stored_fields(table)) {
  for (const IndexColumn& column : key_columns(table)) {
    const Type type = table.columns[column.column].type;
    key_steps_.push_back({column.column, order_of(type).recovery.value, type.id});
  }
  while (!key_steps_.empty() && !wanted[key_steps_.back().column]) key_steps_.pop_back();
  const auto is_wanted = [&](StoredField field) {
    return field.column != RowField::no_column && wanted[field.column];
  };
  while (!fields_.empty() && !is_wanted(fields_.back())) fields_.pop_back();

  std::vector<bool> is_read(table.columns.size());
  for (const KeyStep step : key_steps_) is_read[step.column] = step.part != KeyRecovery::impossible;
  for (StoredField& field : fields_) {
    field.is_wanted = is_wanted(field);
    if (field.column == RowField::no_column || is_read[field.column]) continue;
    field.is_first_of_column = is_read[field.column] = true;
  }
}

bool RowReader::is_same_for(Bytes one, Bytes other) const try {
  return std::ranges::all_of(fields_, [&](const StoredField& field) {
    const auto take = [&](Bytes& rest) {
      const Bytes before = rest;
      if (!rest.empty()) take_field(rest, field);
      return before.substr(0, before.size() - rest.size());
    };
    return take(one) == take(other) || !field.is_wanted;
  });
} catch (const SqlError&) {
  return false;  // The engine takes no exception, and read() will report the damage.
}

void RowReader::read(Bytes key, Bytes value, Value* row) const {
  read_key(key, row);
  auto field = fields_.begin();
  for (; field != fields_.end() && !value.empty(); ++field) {
    const Value taken = take_field(value, *field);
    if (field->column != RowField::no_column) [[likely]] {
      row[field->column] = taken;
    }
  }
  for (; field != fields_.end(); ++field) {
    Bytes backfill = table_->fields[field - fields_.begin()].backfill;
    if (!backfill.empty()) {
      row[field->column] = take_field(backfill, *field);
    } else if (field->is_first_of_column) {
      fail_damaged_row();
    }
  }
}

void RowReader::read_key(Bytes key, Value* row) const {
  for (const auto [column, part, type] : key_steps_) {
    if (part != KeyRecovery::impossible) {
      row[column] = take_key_value(part, type, key);
    } else {
      skip_key({.type = table_->columns[column].type, .nullable = false}, key);
    }
  }
}

Value take_key_value(KeyRecovery form, TypeId type, Bytes& key) {
  if (key.empty()) fail_damaged_row();
  if (form == KeyRecovery::integer) {
    const char* at = take_front(key, 1 + integer_key_bytes(key.front())).data();
    const int64_t number = take_integer_key(at);
    if (!is_possible(type, number)) fail_damaged_row();
    return Value::of_integer(number);
  }
  if (form == KeyRecovery::sixteen_bytes) return take_bytes(key, wide_bytes);
  const Value text = take_bytes(key, key.find('\0'));
  key.remove_prefix(1);
  return text;
}

void encode_row_id(int64_t row_id, std::string& key) {
  key.clear();
  append_key({.type = TypeId::int8, .nullable = false}, Value::of_integer(row_id), key);
}

std::string stored_form(const RowField& field, Value value) {
  std::string bytes(most_stored_bytes(value), 0);
  char* at = bytes.data();
  put_field(at, stored_field(field), value);
  bytes.resize(at - bytes.data());
  return bytes;
}

std::optional<size_t> fixed_size_of(const RowField& field) {
  const Storage storage = storage_of(field.type);
  if (field.is_nullable || storage == Storage::sized || storage == Storage::numeric) return std::nullopt;
  return blank_bytes_of(field);
}

bool can_hold(const RowField& field, const Column& column) {
  return storage_of(field.type) == storage_of(column.type) && (field.is_nullable || column.not_null);
}

}  // namespace spillway::sql
