// The methods of Binder that make a row of a named type.
#include <array>
#include <string>
#include <vector>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/binder.h"
#include "sql/expression/logic.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/types/array.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/error.h"

namespace spillway::sql {

// Field by field, so that its literals and parameters get their types.
const Expression* Binder::coerce_row(const Expression& row, Type type, Coercion coercion) {
  const std::vector<CompositeField> fields = enums_->row_fields(type);
  const Expressions given = values_of_constructor(row);
  if (given.size() != fields.size()) {
    const bool is_older = given.size() < fields.size() && stored_rows_.contains(row.arguments.data());
    if (!is_older && given.size() != row_types_->written_fields(type).size()) {
      fail(sqlstate::cannot_coerce, "cannot cast a row of {} fields to a row type of {}", given.size(),
           fields.size());
    }
    if (row.index != 0) row_types_->note_short_row(row.index - 1, fields.size() - given.size());
  }
  std::vector<const Expression*> values;
  for (const auto& [name, field_type, domain] : fields) {
    if (values.size() >= given.size()) {
      values.push_back(make_constant(field_type, Value::null(), arena_));
      continue;
    }
    const Expression* source = given[values.size()];
    const Expression* value = coerce(source, field_type, coercion);
    if (value == nullptr) {
      fail(sqlstate::cannot_coerce, "cannot cast type {} to {} in field {} of a row",
           to_string(source->type.unmodified()), to_string(field_type.unmodified()), values.size() + 1);
    }
    const Expression* check =
        source->domain == domain ? nullptr : row_types_->domain_check(field_type, domain);
    values.push_back(check == nullptr ? value : make_checked(value, check, arena_));
  }
  return make_row(type, fields, values, arena_);
}

const Expression* Binder::as_parent_row(const Expression* value) {
  const Type parent = row_types_ == nullptr ? value->type : row_types_->parent_row_type(value->type);
  if (parent == value->type) return value;
  return convert(coerce(value, TypeId::record, Coercion::implicit), parent, Coercion::implicit);
}

const Expression* Binder::check_fields(const Expression* rows, NullFields nulls) {
  if (row_types_ == nullptr) return rows;
  const auto is_given = [&](const Expression* value) {
    return make_null_test(ExpressionKind::is_not_null, value, arena_);
  };
  const Expression* row = make_column(0, rows->type.element(), "", arena_);
  std::vector<CompositeField> constrained;
  std::vector<const Expression*> checks;
  for (size_t position = 0; const CompositeField& field : enums_->row_fields(row->type)) {
    ++position;
    const Expression* check = row_types_->domain_check(field.type, field.domain);
    if (check == nullptr) continue;
    const Expression* value = make_field(row, position - 1, field.type, arena_);
    constrained.push_back(field);
    checks.push_back(make_only_if(is_given(nulls == NullFields::pass ? value : row),
                                  make_checked(value, check, arena_), arena_));
  }
  if (checks.empty()) return rows;
  const Expression* all = make_row(TypeId::record, constrained, checks, arena_);
  if (rows->type.is_array) all = make_array_cast(make_column(0, rows->type, "", arena_), all, arena_);
  return make_checked(rows, all, arena_);
}

// The text of a row, or of an array of rows, with NULLs for the fields that it could not know.
const Expression* Binder::with_present_fields(const Expression& literal, Type type) {
  if (row_types_ == nullptr || literal.constant.is_null()) return &literal;
  const size_t missing = enums_->row_fields(type).size() - row_types_->written_fields(type).size();
  if (missing == 0) return &literal;
  const auto lengthen = [&](Value row) {
    std::string text(row.bytes());
    if (const size_t end = text.rfind(')'); end != std::string::npos) text.insert(end, missing, ',');
    return text;
  };
  std::string text;
  if (type.is_array) {
    constexpr Type texts = Type(TypeId::text).array();
    const TimeContext time;
    std::vector<Value> rows = elements_of(Array(parse_text(texts, literal.constant.bytes(), time, arena_)));
    for (Value& row : rows) {
      if (!row.is_null()) row = Value::of_bytes(arena_.copy(lengthen(row)));
    }
    append_text(texts, Array::pack(rows, arena_), time.zone, text);
  } else {
    text = lengthen(literal.constant);
  }
  row_types_->note_longer_literal(literal.index, text);
  Expression longer = literal;
  longer.constant = Value::of_bytes(arena_.copy(text));
  return arena_.make(longer);
}

}  // namespace spillway::sql
