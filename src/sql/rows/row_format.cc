#include "sql/rows/row_format.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"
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

StoredField stored_field(const RowField& field) {
  return {field.column, storage_of(field.type), field.is_nullable,
          field.is_retired ? blank_bytes_of(field) : uint8_t{0}};
}

std::vector<StoredField> stored_fields(const Table& table) {
  std::vector<StoredField> fields(table.fields.size());
  std::ranges::transform(table.fields, fields.begin(), stored_field);
  return fields;
}

template <typename T>
void put(char*& at, T number) {
  store(at, number);
  at += sizeof number;
}

template <typename T>
T take(const char*& at) {
  return load<T>(std::exchange(at, at + sizeof(T)));
}

Value take_bytes(const char*& at, size_t size) {
  return Value::of_bytes({std::exchange(at, at + size), size});
}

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

Value take_sized(const char*& at) {
  size_t size = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = take<uint8_t>(at);
    size |= size_t{byte & (more_size_bytes - 1U)} << shift;
    if (byte < more_size_bytes) return take_bytes(at, size);
  }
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

Value take_numeric(const char*& at) {
  const auto scale = take<uint16_t>(at);
  if (scale < long_numeric) return Value::of_scaled(Value::of_integer(take<int64_t>(at)), scale);
  if (scale < wide_numeric) return Value::of_scaled(take_sized(at), scale - long_numeric);
  return Value::of_scaled(take_bytes(at, wide_bytes), scale - wide_numeric);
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

[[gnu::always_inline]] inline Value take_field(const char*& at, StoredField field) {
  if (field.nullable && take<uint8_t>(at) == 0) return Value::null();
  switch (field.storage) {
    case Storage::one_byte:
      return Value::of_integer(take<int8_t>(at));
    case Storage::two_bytes:
      return Value::of_integer(take<int16_t>(at));
    case Storage::four_bytes:
      return Value::of_integer(take<int32_t>(at));
    case Storage::eight_bytes:
      return Value::of_integer(take<int64_t>(at));
    case Storage::sixteen_bytes:
      return take_bytes(at, wide_bytes);
    case Storage::sized:
      return take_sized(at);
    case Storage::numeric:
      return take_numeric(at);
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

RowReader::RowReader(const Table& table, const std::vector<bool>& wanted)
    : table_(&table), fields_(stored_fields(table)) {
  for (const IndexColumn& column : key_columns(table)) {
    key_steps_.push_back({column.column, order_of(table.columns[column.column].type).recovery.value});
  }
  while (!key_steps_.empty() && !wanted[key_steps_.back().column]) key_steps_.pop_back();
  const auto is_wanted = [&](StoredField field) {
    return field.column != RowField::no_column && wanted[field.column];
  };
  while (!fields_.empty() && !is_wanted(fields_.back())) fields_.pop_back();
}

void RowReader::read(Bytes key, Bytes value, Value* row) const {
  read_key(key, row);
  const char* at = value.data();
  const char* const end = at + value.size();
  auto field = fields_.begin();
  for (; field != fields_.end() && at != end; ++field) {
    const Value taken = take_field(at, *field);
    if (field->column != RowField::no_column) [[likely]] {
      row[field->column] = taken;
    }
  }
  for (; field != fields_.end(); ++field) {
    const std::string& backfill = table_->fields[field - fields_.begin()].backfill;
    at = backfill.data();
    if (!backfill.empty()) row[field->column] = take_field(at, *field);
  }
}

void RowReader::read_key(Bytes key, Value* row) const {
  const char* at = key.data();
  for (const auto [column, part] : key_steps_) {
    if (part == KeyRecovery::integer) {
      row[column] = Value::of_integer(take_integer_key(at));
    } else if (part == KeyRecovery::text) {
      row[column] = take_bytes(at, std::strlen(at));
      ++at;
    } else if (part == KeyRecovery::sixteen_bytes) {
      row[column] = take_bytes(at, wide_bytes);
    } else {
      Bytes rest = key.substr(at - key.data());
      skip_key({.type = table_->columns[column].type, .nullable = false}, rest);
      at = rest.data();
    }
  }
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
