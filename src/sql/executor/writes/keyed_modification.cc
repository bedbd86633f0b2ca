#include "sql/executor/writes/keyed_modification.h"

#include <algorithm>
#include <cmath>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/plan.h"
#include "sql/executor/writes/modify.h"
#include "sql/types/numeric.h"

namespace spillway::sql {
namespace {

bool is_exact_number(Type type) { return is_integer(type) || type.is(TypeId::numeric); }

// A little less than half of the range, so that rounding does not matter.
double room_in(Type type) {
  constexpr double share = 0.49;
  if (is_integer(type))
    return share * (type.is(TypeId::int2) ? 0x1p15 : type.is(TypeId::int4) ? 0x1p31 : 0x1p63);
  const int digits = type.modifier == Type::no_modifier ? Numeric::max_short_digits
                                                        : numeric_precision(type) - numeric_scale(type);
  return share * std::pow(10.0, std::min(digits, Numeric::max_short_digits));
}

double share_of_room_in(Type type, Value value) {
  if (is_integer(type)) return std::abs(static_cast<double>(value.integer())) / room_in(type);
  const Numeric number = value.numeric();
  if (number.is_long()) return HUGE_VAL;
  return std::abs(static_cast<double>(number.coefficient)) * std::pow(10.0, -number.scale) / room_in(type);
}

bool follows_from_parameters(const Expression& value) {
  return value.depends_on.same_for_all_rows() && !value.depends_on.statement;
}

// Also as a wider type.
bool is_column_in(Slot slot, const Expression& value) {
  const bool widens = value.kind == ExpressionKind::cast && is_integer(value.argument(0).type) &&
                      (value.type == Type(TypeId::int8) || value.type == Type(TypeId::numeric));
  const Expression& column = widens ? value.argument(0) : value;
  return column.kind == ExpressionKind::column && column.index == slot;
}

class KeyedModification final : public KeyedChange {
 public:
  explicit KeyedModification(const Modification::Parts& parts);

  const Table& table() const override { return parts_.writer.table(); }
  bool only_adds() const override { return adding_lock_.has_value(); }
  bool make_key(Execution& execution, std::string& key) const override;
  std::optional<double> share_of_room(Execution& execution) const override;
  bool lock_to_add(Execution& execution, Bytes key) const override;
  bool passes_trial(Execution& execution) const override;
  void apply(Execution& execution, Bytes key, Lock lock) const override;

 private:
  uint16_t column_of(const Assignment& assignment) const {
    return static_cast<uint16_t>(assignment.slot - parts_.change->new_row);
  }
  bool is_addition(const Assignment& assignment) const;

  const Modification::Parts& parts_;
  std::optional<RowLock> adding_lock_;
};

KeyedModification::KeyedModification(const Modification::Parts& parts) : parts_(parts) {
  const auto may_change = [](const Expression* check) { return check->depends_on.statement; };
  if (parts.is_decided_by_row && parts.writer.generated_columns().empty() &&
      std::ranges::none_of(parts.writer.checks(), may_change) &&
      std::ranges::all_of(parts.change->assignments,
                          [this](const Assignment& each) { return is_addition(each); }))
    adding_lock_.emplace(parts.lock.in_mode(RowLockMode::add));
}

bool KeyedModification::is_addition(const Assignment& assignment) const {
  const uint16_t position = column_of(assignment);
  const Column& column = table().columns[position];
  if (!is_exact_number(column.type) || column.domain != ObjectId{} ||
      std::ranges::count(parts_.writer.columns_in_rules(), position) > 0)
    return false;
  const Expression& stored = *assignment.value;
  const Expression& sum = stored.kind == ExpressionKind::cast ? stored.argument(0) : stored;
  if (sum.kind != ExpressionKind::operation || sum.arguments.size() != 2 || !is_exact_number(sum.type) ||
      (&sum != &stored && stored.type != column.type))
    return false;
  const auto has_column_at = [&](size_t side) {
    return is_column_in(parts_.change->old_row + position, sum.argument(side)) &&
           follows_from_parameters(sum.argument(1 - side));
  };
  return sum.name == "+" ? has_column_at(0) || has_column_at(1) : sum.name == "-" && has_column_at(0);
}

bool KeyedModification::make_key(Execution& execution, std::string& key) const {
  Evaluation evaluation(execution);
  return append_key_parts(parts_.primary_key, evaluation.context(), key) && key.size() <= max_key_bytes;
}

std::optional<double> KeyedModification::share_of_room(Execution& execution) const try {
  Evaluation evaluate(execution);
  double share = 0;
  for (const Assignment& assignment : parts_.change->assignments) {
    const Type type = table().columns[column_of(assignment)].type;
    execution.frame()[parts_.change->old_row + column_of(assignment)] =
        is_integer(type) ? Value::of_integer(0) : Value::of_numeric(Numeric(), evaluate.arena());
    const Value added = evaluate(*assignment.value);
    if (added.is_null()) return std::nullopt;
    share = std::max(share, share_of_room_in(type, added));
  }
  return share;
} catch (const SqlError& error) {
  if (is_fault(error)) throw;
  return std::nullopt;
}

bool KeyedModification::lock_to_add(Execution& execution, Bytes key) const {
  return adding_lock_->acquire_same(execution, key, execution.buffers().locked_value);
}

bool KeyedModification::passes_trial(Execution& execution) const try {
  const Value* const old_row = execution.frame() + parts_.change->old_row;
  for (const Assignment& assignment : parts_.change->assignments) {
    const uint16_t column = column_of(assignment);
    if (!old_row[column].is_null() && share_of_room_in(table().columns[column].type, old_row[column]) > 1)
      return false;
  }
  Evaluation evaluation(execution);
  parts_.change->make_new_row(execution, evaluation, table());
  parts_.writer.check_constraints(execution, execution.frame() + parts_.change->new_row, old_row);
  return true;
} catch (const SqlError& error) {
  if (is_fault(error)) throw;
  return false;
}

void KeyedModification::apply(Execution& execution, Bytes key, Lock lock) const {
  std::string& value = execution.buffers().locked_value;
  const bool exists = lock == Lock::beside_adders ? parts_.lock.acquire_beside_adders(execution, key, value)
                                                  : parts_.lock.acquire(execution, key, value);
  if (!exists) fail(Status(Code::conflict, "the row to which the transaction has added is gone"));
  EntryQueue entries(execution, table(), EntryQueue::Expected::several);
  Evaluation evaluation(execution);
  parts_.change->apply(entries, evaluation, parts_.writer, key);
  entries.flush();
}

}  // namespace

std::shared_ptr<const KeyedChange> keyed_change_of(const Plan& plan) {
  const auto* const modification = dynamic_cast<const Modification*>(plan.command.get());
  if (modification == nullptr || plan.needs_view || plan.calls_functions || !plan.subqueries.empty() ||
      !plan.partition_maps.empty() || plan.tables.size() != 1)
    return nullptr;
  const Modification::Parts& parts = modification->parts();
  const auto is_volatile = [](const KeyPart& part) { return part.value->depends_on.is_volatile; };
  if (parts.primary_key.empty() || std::ranges::any_of(parts.primary_key, is_volatile) ||
      !parts.writer.references().is_empty() || parts.writer.table().is_partition())
    return nullptr;
  return std::make_shared<const KeyedModification>(parts);
}

}  // namespace spillway::sql
