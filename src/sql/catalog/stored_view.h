// The definition of a view: its query as text, and what each name of a relation in that text meant when the
// view was made. So it keeps its meaning whatever is renamed or added later, and under any search path.
#pragma once

#include "base/memory_account.h"
#include "sql/catalog/object.h"
#include "sql/types/type.h"

namespace spillway::sql {

struct ViewColumn {
  std::string name;
  Type type;
  ObjectId domain{};  // Known only for the columns of a view that has standard rows.
};

// One mention of a table, a view or a sequence in FROM.
struct RelationBinding {
  struct Column {
    int16_t number = 0;
    std::string name;
  };

  uint32_t offset = 0;  // In the query's text.
  bool has_alias = false;
  ObjectId relation{};  // Zero for one of the system's, which the names below tell.
  // As the query knows them.
  std::string schema;
  std::string name;
  std::vector<Column> columns;
};

// One mention of a user's type or function.
struct TypeBinding {
  uint32_t offset = 0;
  ObjectId type{};
};

// The fields that a row type had when the view was made. The view depends on each, so they keep their places.
struct RowBinding {
  ObjectId definition{};
  std::vector<ViewColumn> fields;
};

// A View is the engine's word for a snapshot.
struct StoredView final : ObjectOfKind<StoredView, ObjectKind::view> {
  size_t bytes() const override {
    size_t bytes = TreelessObject::bytes() + entry_bytes + with_rounding(query.size()) +
                   columns.size() * (sizeof(ViewColumn) + name_bytes) + id_offsets.size() * sizeof(uint32_t) +
                   types.size() * sizeof(TypeBinding);
    for (const RelationBinding& binding : bindings) {
      bytes += sizeof binding + 2 * name_bytes +
               binding.columns.size() * (sizeof(RelationBinding::Column) + name_bytes);
    }
    for (const RowBinding& row : rows)
      bytes += sizeof row + row.fields.size() * (sizeof(ViewColumn) + name_bytes);
    return bytes;
  }

  std::string query;
  std::vector<ViewColumn> columns;
  std::vector<RelationBinding> bindings;
  std::vector<TypeBinding> types;
  std::vector<RowBinding> rows;
  std::vector<uint32_t> id_offsets;  // Of the literals in the query that hold an id (references.h).
  // It only joins, filters and computes, so its tables may be joined as part of the query that reads it.
  bool is_mergeable = false;
  // No condition of its reader that could fail, or call a user's function, meets a row that it leaves out.
  bool is_security_barrier = false;
  // Otherwise 0.3.0 has made it, and its query keeps the meaning that it had there: in VALUES, t.* is one
  // value; the name of a function in FROM that gives one column is that column; a whole row has no named
  // type.
  bool has_standard_rows = true;
};

}  // namespace spillway::sql
