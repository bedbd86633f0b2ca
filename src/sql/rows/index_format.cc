#include "sql/rows/index_format.h"

#include "sql/rows/key_format.h"
#include "sql/types/error.h"

namespace spillway::sql {

void encode_index_key(const Table& table, const Index& index, const Value* row, Bytes row_key,
                      std::string& key) {
  key.clear();
  bool has_null = false;
  for (const IndexColumn& column : index.columns) {
    append_key(key_field(table, column), row[column.column], key);
    has_null |= row[column.column].is_null();
  }
  if (has_null || !index.is_unique()) key.append(row_key);
  check_key_size(index, key);
}

Bytes row_key_in(const Table& table, const Index& index, Bytes entry_key, Bytes entry_value) {
  if (index.is_unique()) return entry_value;
  for (const IndexColumn& column : index.columns) skip_key(key_field(table, column), entry_key);
  return entry_key;
}

void check_key_size(const Index& index, Bytes key) {
  if (key.size() <= max_key_bytes) return;
  fail(sqlstate::program_limit_exceeded, R"(index row size {} exceeds maximum {} for index "{}")", key.size(),
       max_key_bytes, index.name);
}

void fail_stray_entry(const Table& table, const Index& index) {
  SqlError error(sqlstate::data_corrupted,
                 fmt::format(R"(index "{}" points to a row that does not exist)", index.name));
  error.hint = "Drop the index or its constraint, and create it again.";
  error.table = table.name;
  throw error;
}

}  // namespace spillway::sql
