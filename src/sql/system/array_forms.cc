// What catalog queries do with arrays, and the functions that yield rows.
#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/system/object_names.h"
#include "sql/system/relations.h"
#include "sql/system/select_scope.h"
#include "sql/types/array.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/compare.h"

namespace spillway::sql::system {
namespace {

using Arguments = std::span<const Value>;

Type element_type(Type array) { return is_reference(array) ? array.element() : Type(array.id); }

// None for NULL.
Row elements_of(Value array) {
  Row elements;
  for (size_t i = 0; !array.is_null() && i < Array(array).size(); ++i) elements.push_back(Array(array)[i]);
  return elements;
}

Query series(std::string name, ExpressionList bounds) {
  return {{{std::move(name), TypeId::int4}}, [=](Evaluation& evaluation) {
            auto rows = std::make_shared<Rows>();
            const Row range = evaluation.values_of(bounds);
            if (range[0].is_null() || range[1].is_null()) return rows;
            for (int64_t i = range[0].integer(); i <= range[1].integer(); ++i) {
              evaluation.add(*rows, {Value::of_integer(i)});
            }
            return rows;
          }};
}

const Expression* as_vector(Compiler& compiler, const Expression* literal, Type type) {
  const Expression* text = compiler.coerced(literal, TypeId::text);
  return compiler.computed(type, {&text, 1}, [=](Evaluation& evaluation, Arguments values) {
    return values[0].is_null() ? values[0] : parse_text(type, values[0].bytes(), {}, evaluation.arena());
  });
}

Query unnested(std::string name, const Expression* array) {
  return {{{std::move(name), element_type(array->type)}}, [=](Evaluation& evaluation) {
            auto rows = std::make_shared<Rows>();
            for (const Value element : elements_of(evaluation.value_of(*array))) {
              evaluation.add(*rows, {element});
            }
            return rows;
          }};
}

}  // namespace

// Equality or concatenation.
const Expression* SelectScope::array_operator(std::string_view symbol, const Expression* left,
                                              const Expression* right) {
  const Type type = left->type.unmodified();
  if (is_vector(left->type) && right->type.is(TypeId::unknown) && symbol == "=") {
    right = as_vector(compiler_, right, left->type);
  }
  const Expression* sides[] = {left, compiler_.coerced(right, type)};
  if (symbol == "=") {
    return compiler_.computed(TypeId::boolean, sides, [=](Evaluation&, Arguments values) {
      if (values[0].is_null() || values[1].is_null()) return Value::null();
      const auto same = [&](Value one, Value other) { return compare(type.element(), one, other) == 0; };
      return Value::of_bool(Array(values[0]).lower_bound() == Array(values[1]).lower_bound() &&
                            std::ranges::equal(elements_of(values[0]), elements_of(values[1]), same));
    });
  }
  return compiler_.computed(
      is_reference(left->type) ? left->type : type, sides, [](Evaluation& evaluation, Arguments values) {
        if (values[0].is_null()) return values[1];
        Row elements = elements_of(values[0]);
        std::ranges::copy(elements_of(values[1]), std::back_inserter(elements));
        return Array::pack(elements, evaluation.arena(), Array(values[0]).lower_bound());
      });
}

// A subscript, or a field of what expanded() yields.
const Expression* SelectScope::element(const PgQuery__AIndirection& indirection) {
  const Expression* array = bind(*indirection.arg);
  const Node& selector = *indirection.indirection[0];
  const std::string_view field = string_of(selector);
  const Expression* position = nullptr;
  if (selector.node_case == PG_QUERY__NODE__NODE_A_INDICES && !selector.a_indices->is_slice) {
    position = bind_clause(selector.a_indices->uidx, TypeId::int8, "array subscript");
  } else if (field == "x" || field == "n") {
    position = make_constant(TypeId::int8, Value::of_integer(field == "x" ? 1 : 2), compiler_.arena());
  }
  if (position == nullptr || !array->type.is_array || indirection.n_indirection > 1) {
    unsupported("this subscript or field");
  }

  const Expression* arguments[] = {array, position};
  return compiler_.computed(element_type(array->type), arguments, [=](Evaluation&, Arguments values) {
    if (values[0].is_null() || values[1].is_null()) return Value::null();
    const Array elements(values[0]);
    const auto index = static_cast<size_t>(values[1].integer()) - elements.lower_bound();
    return index < elements.size() ? elements[index] : Value::null();
  });
}

// information_schema._pg_expandarray, which repeats its row for each element x at position n.
// Here it is one more source, whose column is the array {x, n}.
const Expression* SelectScope::expanded(const Expression* array) {
  if (!past_where_ || !array->type.is_array || !is_integer(array->type.element()) ||
      (expanded_array_ != nullptr && !equivalent(*expanded_array_, *array))) {
    unsupported("this use of _pg_expandarray");
  }
  if (std::exchange(expanded_array_, array) == nullptr) {
    const auto expand = [array](Evaluation& evaluation) {
      auto rows = std::make_shared<Rows>();
      const Value value = evaluation.value_of(*array);
      for (size_t i = 0; !value.is_null() && i < Array(value).size(); ++i) {
        const Value pair[] = {Array(value)[i], Value::of_integer(static_cast<int64_t>(i) + 1)};
        evaluation.add(*rows, {Array::pack(pair, evaluation.arena())});
      }
      return rows;
    };
    add_source({{{"", Type(TypeId::int4).array()}}, expand}, "", nullptr);
  }
  return compiler_.columns_of(select_->sources.back()).front();
}

void SelectScope::add_function_source(const PgQuery__RangeFunction& item) {
  const Node& node = *items_of(*item.functions[0]).front();
  if (item.n_functions > 1 || item.ordinality || node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) {
    unsupported("this kind of function in FROM");
  }
  const std::string_view function = last_name(nodes(node.func_call->funcname, node.func_call->n_funcname));
  const std::string column(item.alias != nullptr ? item.alias->aliasname : function);
  ExpressionList arguments;
  for (const Node* argument : nodes(node.func_call->args, node.func_call->n_args)) {
    arguments.push_back(bind(*argument));
  }

  if (function == "generate_series" && arguments.size() == 2) {
    for (const Expression*& bound : arguments) bound = compiler_.coerced(bound, TypeId::int4);
    add_source(series(column, arguments), function, item.alias);
  } else if (function == "unnest" && arguments.size() == 1 && arguments[0]->type.is_array) {
    add_source(unnested(column, arguments[0]), function, item.alias);
  } else {
    unsupported(fmt::format("this call of {} in FROM", function));
  }
}

}  // namespace spillway::sql::system
