#include "sql/system/object_names.h"

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/parser/identifiers.h"
#include "sql/settings/settings.h"
#include "sql/system/contents.h"
#include "sql/system/relations.h"
#include "sql/types/array.h"

namespace spillway::sql::system {
namespace {

using Arguments = std::span<const Value>;

constexpr Type regclass{TypeId::oid, oids::pg_class};
constexpr Type regtype{TypeId::oid, 1247};
constexpr Type regnamespace{TypeId::oid, 2615};

std::string_view relation_of(Type reference) { return reference == regclass ? "pg_class" : "pg_namespace"; }

// The grammar knows best how to read a name: it is parsed as the type of a cast.
template <typename Use>
auto with_parsed_name(std::string_view name, Use use) {
  const ParseTree tree(fmt::format("SELECT CAST(NULL AS {})", name));
  if (const auto* refused = tree.statements().front().node->as<ast::RefusedStmt>()) refused->raise();
  const Node& statement = raw_of(tree.statements().front().node->raw);
  const bool plain =
      tree.statements().size() == 1 && statement.select_stmt->n_target_list == 1 &&
      statement.select_stmt->target_list[0]->res_target->val->node_case == PG_QUERY__NODE__NODE_TYPE_CAST;
  if (!plain) fail(sqlstate::invalid_name, "invalid name syntax");
  return use(*statement.select_stmt->target_list[0]->res_target->val->type_cast->type_name);
}

Namespace namespace_of_class(const Row& relation) {
  return relation[2].integer() == oids::public_schema ? Namespace::public_schema : Namespace::pg_catalog;
}

Value oid_named(Evaluation& evaluation, std::string_view relation, std::string_view name) {
  for (const Row& row : *find_relation("", relation)->rows(evaluation)) {
    if (row[1].bytes() == name) return row[0];
  }
  return Value::null();
}

Value look_up(Evaluation& evaluation, Type reference, std::string_view name) {
  if (reference == regtype) return Value::of_integer(oid_of(with_parsed_name(name, resolve_type)));
  const Value oid = reference == regclass
                        ? find_class(evaluation, name)
                        : oid_named(evaluation, "pg_namespace", read_qualified_name(name).name);
  if (!oid.is_null()) return oid;
  if (reference == regclass) fail(sqlstate::undefined_table, R"(relation "{}" does not exist)", name);
  fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", name);
}

std::string spelling_of(Evaluation& evaluation, Type reference, Value oid) {
  if (oid.integer() == 0) return "-";
  if (reference == regtype) {
    if (const std::optional<Type> type = described_type(oid.integer())) return to_string(*type);
  } else if (const Row* row = find_row(evaluation, relation_of(reference), oid)) {
    const bool is_hidden = reference == regclass && !is_visible(evaluation, *row);
    return (is_hidden ? std::string(name_of(namespace_of_class(*row))) + "." : "") +
           quote_identifier((*row)[1].bytes());
  }
  return std::to_string(oid.integer());
}

}  // namespace

std::optional<Type> reference_type_named(std::string_view name) {
  if (name == "regclass") return regclass;
  if (name == "regtype") return regtype;
  if (name == "regnamespace") return regnamespace;
  return std::nullopt;
}

const Expression* as_reference(Compiler& compiler, const Expression* value, Type type) {
  const bool by_number = category_of(value->type) == TypeCategory::number;
  const Expression* argument = compiler.coerced(value, by_number ? TypeId::oid : TypeId::text);
  return compiler.computed(type, {&argument, 1}, [=](Evaluation& evaluation, Arguments values) {
    return by_number || values[0].is_null() ? values[0] : look_up(evaluation, type, values[0].bytes());
  });
}

const Expression* spelt_out(Compiler& compiler, const Expression* value) {
  const Type type = value->type;
  if (!is_reference(type)) return value;
  const Type result(TypeId::text, Type::no_modifier, type.is_array);
  return compiler.computed(result, {&value, 1}, [=](Evaluation& evaluation, Arguments values) {
    const auto spell = [&](Value oid) {
      evaluation.poll();
      return oid.is_null() ? oid : evaluation.text(spelling_of(evaluation, type.element(), oid));
    };
    if (!type.is_array || values[0].is_null()) return spell(values[0]);
    const Array oids(values[0]);
    Row names;
    for (size_t i = 0; i < oids.size(); ++i) names.push_back(spell(oids[i]));
    return Array::pack(names, evaluation.arena());
  });
}

bool is_reference(Type type) {
  return type.element() == regclass || type.element() == regtype || type.element() == regnamespace;
}

void check_references_keep_their_names(const Expression& expression) {
  sql::visit(expression, [](const Expression& part) {
    if (part.kind == ExpressionKind::external) return true;
    const Type result = part.type.element();
    const bool shows_number = category_of(result) == TypeCategory::string ||
                              (result == Type(TypeId::oid) && part.kind != ExpressionKind::cast);
    const auto is_named = [](const Expression* argument) { return is_reference(argument->type); };
    if (shows_number && std::ranges::any_of(part.arguments, is_named)) {
      unsupported("this use of a regclass, regtype or regnamespace without a cast to text or oid");
    }
    return true;
  });
}

Value find_class(Evaluation& evaluation, std::string_view name) {
  const QualifiedName wanted = read_qualified_name(name);
  const std::optional<Namespace> space = namespace_of(
      wanted.schema, wanted.name, evaluation.execution().settings().search_path(), evaluation.schema());
  for (const Row& row : *find_relation("", "pg_class")->rows(evaluation)) {
    if (row[1].bytes() == wanted.name && namespace_of_class(row) == space) return row[0];
  }
  return Value::null();
}

const Row* find_row(Evaluation& evaluation, std::string_view relation, Value oid) {
  const Rows& rows = *find_relation("", relation)->rows(evaluation);
  const auto found = std::ranges::find(rows, oid.integer(), [](const Row& row) { return row[0].integer(); });
  return found == rows.end() ? nullptr : &*found;
}

bool is_visible(Evaluation& evaluation, const Row& relation) {
  return namespace_of("", relation[1].bytes(), evaluation.execution().settings().search_path(),
                      evaluation.schema()) == namespace_of_class(relation);
}

}  // namespace spillway::sql::system
