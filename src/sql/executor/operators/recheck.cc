#include "sql/executor/operators/recheck.h"

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

const Expression* semi_join_in(const Expression& condition) {
  if (condition.is_semi_join) return &condition;  // EXISTS.
  if (condition.kind == ExpressionKind::logical_not) {
    return condition.argument(0).is_semi_join ? &condition.argument(0) : nullptr;
  }
  if (condition.arguments.size() < 2) return nullptr;
  const Expression* rows = condition.arguments.back();  // Of IN or ANY.
  while (rows->kind == ExpressionKind::cast) rows = &rows->argument(0);
  return rows->is_semi_join && rows->type.is_array ? &condition : nullptr;
}

// Whether it compares the ctid of a changed row with ctids from the snapshot.
bool seeks_old_version(const Expression& condition, const ScannedVersions& scanned) {
  const bool compares = condition.kind == ExpressionKind::comparison || condition.kind == ExpressionKind::any;
  if (!compares || condition.comparison != Comparison::equal) return false;
  const auto is_sought = [&](size_t side) {
    const Expression& value = condition.argument(side);
    return value.kind == ExpressionKind::column && scanned.reads_changed_ctid(value) &&
           !scanned.reads_changed_ctid(condition.argument(1 - side));
  };
  return is_sought(0) || is_sought(1);
}

}  // namespace

void ScannedVersions::keep(const Value* frame, const TableSlots& row) {
  for (Slot slot = row.first; slot < row.key(); ++slot) columns_.emplace_back(slot, frame[slot]);
}

void ScannedVersions::put_back(Value* frame) {
  for (const auto& [slot, value] : columns_) frame[slot] = value;
  forget();
}

bool ScannedVersions::differ_for(const Expression& expression, const Value* frame) const {
  bool differ = false;
  sql::visit(expression, [&](const Expression& node) {
    if (node.kind != ExpressionKind::column) return !differ;
    const auto kept = std::ranges::find(columns_, node.index, &std::pair<Slot, Value>::first);
    differ |= kept != columns_.end() && !identical(node.type, kept->second, frame[node.index]);
    return false;
  });
  return differ;
}

bool ScannedVersions::reads_changed_ctid(const Expression& expression) const {
  return reads_column(expression, [&](Slot slot) { return is_changed_ctid(slot); });
}

Recheck::Recheck(const Expression* condition, std::vector<const Expression*> lateral_inputs)
    : lateral_inputs_(std::move(lateral_inputs)) {
  if (condition != nullptr) add(*condition);
}

void Recheck::add(const Expression& condition) {
  if (condition.kind != ExpressionKind::logical_and) {
    std::vector<Slot> columns;
    sql::visit(condition, [&](const Expression& node) {
      if (node.kind == ExpressionKind::column && std::ranges::count(columns, node.index) == 0)
        columns.push_back(node.index);
      return true;
    });
    return conjuncts_.push_back({&condition, semi_join_in(condition), std::move(columns)});
  }
  for (const Expression* part : condition.arguments) add(*part);
}

bool Recheck::passes(Evaluation& evaluation, const ScannedVersions& scanned) const {
  const auto has_changed = [&](const Expression* reader) {
    return scanned.differ_for(*reader, evaluation.context().row);
  };
  if (std::ranges::any_of(lateral_inputs_, has_changed)) {
    fail(Status(Code::conflict,
                "a column that a LATERAL item or an outer join has read was changed"));  // RK2.
  }
  const char* doubt = nullptr;
  for (const auto& [condition, semi_join, columns] : conjuncts_) {
    if (std::ranges::any_of(columns, [&](Slot slot) { return scanned.is_changed_ctid(slot); })) {  // RK3.
      if (seeks_old_version(*condition, scanned)) return false;
      doubt = "a row whose ctid the condition reads was changed";
    } else if (semi_join == nullptr || !has_changed(semi_join)) {
      if (!evaluation.holds(condition)) return false;
    } else if (evaluation.holds(semi_join)) {
      doubt = "a column that IN or EXISTS has read was changed";  // RK1.
    } else if (semi_join == condition) {
      return false;
    }
  }
  if (doubt != nullptr) fail(Status(Code::conflict, doubt));
  return true;
}

}  // namespace spillway::sql
