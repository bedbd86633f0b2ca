// Reference is a foreign key as a plan uses it: with both its tables, and the ways from each to the other.
// It is immutable.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "spillway/cursor.h"
#include "sql/catalog/table.h"
#include "sql/rows/row_format.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {

class SessionRights;
class Execution;
struct Reference;

// CASCADE, SET NULL or SET DEFAULT. It writes to the child, so it is made in executor/writes.
class ReferentialAction {
 public:
  enum class Outcome : uint8_t { done, gone };

  virtual ~ReferentialAction() = default;
  // Before the children of each parent, even if it has none.
  virtual void begin(Execution& execution) const = 0;
  // For the child at `key`, if that still refers to `parent_key`. `new_values` are the parent's, after an
  // update.
  virtual Outcome apply(Execution& execution, Bytes key, Bytes parent_key,
                        std::span<const Value> new_values) const = 0;
};

// Whether a child's value has the same key as the parent's value that equals it.
bool can_refer(Type child, Type parent);

struct Reference {
  // Fails with XX001 if the three do not fit.
  Reference(const Table& its_child, const ForeignKey& its_key, const Table* its_parent);

  // The key that a row of the child refers to, in the parent's index. It is left empty if a column is NULL.
  // False if MATCH FULL forbids the row.
  bool encode_parent_key(const Value* child_row, std::string& parent_key) const;
  // The same for a row of the parent itself.
  void encode_own_key(const Value* parent_row, std::string& parent_key) const;

  // Calls `visit` with the key of each child that has these values, until that returns false.
  void for_each_child(const View& view, std::span<const Value> values,
                      absl::FunctionRef<bool(Bytes)> visit) const;

  // 23503.
  [[noreturn]] void fail_without_parent(const Value* child_row, const TimeZone& zone,
                                        SessionRights& rights) const;
  [[noreturn]] void fail_with_children(std::span<const Value> values, const TimeZone& zone,
                                       SessionRights& rights) const;

  const Table& child;
  const ForeignKey& key;
  const Table& parent;
  const Index& parent_index;
  // Positions, in the order of the declaration, which all lists of values have too.
  std::vector<uint16_t> child_columns;
  std::vector<uint16_t> parent_columns;
  std::vector<size_t> places;          // For each part of the parent's index, its place in those lists.
  const Index* child_index = nullptr;  // That which begins with most of the child's columns, if any does.
  RowReader child_reader;              // It gives those columns.

  // Null unless the plan can set them off, and the rule is an action.
  const ReferentialAction* on_delete = nullptr;
  const ReferentialAction* on_update = nullptr;
};

}  // namespace spillway::sql
