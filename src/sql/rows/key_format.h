// Values as bytes whose order is that of the values (docs/internals/sql-storage.md).
// Each type makes its own key (TD1, TD2). This adds what a field needs for NULL and for a descending order.
#pragma once

#include <string>
#include <vector>

#include "spillway/keys.h"
#include "sql/catalog/table.h"
#include "sql/types/value.h"

namespace spillway::sql {

struct KeyField {
  Type type;
  bool nullable = true;
  bool descending = false;
  bool nulls_first = false;
};

KeyField key_field(const Table& table, const IndexColumn& column);

void append_key(const KeyField& field, Value value, std::string& key);
// What every value of the field but NULL begins with.
void append_not_null_prefix(const KeyField& field, std::string& key);
// What every text with this beginning begins with.
void append_text_prefix(const KeyField& field, std::string_view beginning, std::string& key);

// Removes what says whether the field is NULL, and tells that.
bool take_null_mark(const KeyField& field, Bytes& key);
// Removes one field from the front of `key`.
void skip_key(const KeyField& field, Bytes& key);

// XX001.
[[noreturn, gnu::cold]] void fail_damaged_row();

}  // namespace spillway::sql
