#include "sql/system/object_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/system/relations.h"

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
  const Node& statement = *tree.statements().front().node;
  const bool plain =
      tree.statements().size() == 1 && statement.select_stmt->n_target_list == 1 &&
      statement.select_stmt->target_list[0]->res_target->val->node_case == PG_QUERY__NODE__NODE_TYPE_CAST;
  if (!plain) fail(sqlstate::invalid_name, "invalid name syntax");
  return use(*statement.select_stmt->target_list[0]->res_target->val->type_cast->type_name);
}

// The parts of a dotted name, unquoted or else in lower case.
std::vector<std::string> parts_of(std::string_view name) {
  std::vector<std::string> parts(1);
  bool quoted = false;
  for (size_t at = 0; at < name.size(); ++at) {
    if (name[at] == '"' && !(quoted && name.substr(at).starts_with(R"("")"))) {
      quoted = !quoted;
    } else if (quoted) {
      parts.back() += name[at] == '"' ? name[++at] : name[at];
    } else if (name[at] == '.') {
      parts.emplace_back();
    } else {
      parts.back() += absl::ascii_tolower(name[at]);
    }
  }
  return parts;
}

Value oid_named(Evaluation& evaluation, std::string_view relation, std::string_view name) {
  for (const Row& row : *find_relation("", relation)->rows(evaluation)) {
    if (row[1].bytes() == name) return row[0];
  }
  return Value::null();
}

Value look_up(Evaluation& evaluation, Type reference, std::string_view name) {
  if (reference == regtype) return Value::of_integer(oid_of(with_parsed_name(name, resolve_type)));
  const Value oid = reference == regclass ? find_class(evaluation, name)
                                          : oid_named(evaluation, "pg_namespace", parts_of(name).back());
  if (!oid.is_null()) return oid;
  if (reference == regclass) fail(sqlstate::undefined_table, R"(relation "{}" does not exist)", name);
  fail(sqlstate::invalid_schema_name, R"(schema "{}" does not exist)", name);
}

std::string name_of(Evaluation& evaluation, Type reference, Value oid) {
  if (oid.integer() == 0) return "-";
  if (reference == regtype) {
    if (const std::optional<Type> type = type_with_oid(oid.integer())) return to_string(*type);
  } else if (const Row* row = find_row(evaluation, relation_of(reference), oid)) {
    return quote_identifier((*row)[1].bytes());
  }
  return std::to_string(oid.integer());
}

bool is_reserved(std::string_view word) {
  try {
    ParseTree(fmt::format("DROP TABLE {}", word)).statements();
    return false;
  } catch (const SqlError&) {
    return true;
  }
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
  if (type != regclass && type != regtype && type != regnamespace) return value;
  return compiler.computed(TypeId::text, {&value, 1}, [=](Evaluation& evaluation, Arguments values) {
    return values[0].is_null() ? values[0] : evaluation.text(name_of(evaluation, type, values[0]));
  });
}

Value find_class(Evaluation& evaluation, std::string_view name) {
  const std::vector<std::string> parts = parts_of(name);
  const Value oid = oid_named(evaluation, "pg_class", parts.back());
  if (oid.is_null() || parts.size() == 1) return oid;
  const Value schema = oid_named(evaluation, "pg_namespace", parts[parts.size() - 2]);
  return (*find_row(evaluation, "pg_class", oid))[2].integer() == schema.integer() ? oid : Value::null();
}

const Row* find_row(Evaluation& evaluation, std::string_view relation, Value oid) {
  const Rows& rows = *find_relation("", relation)->rows(evaluation);
  const auto found = std::ranges::find(rows, oid.integer(), [](const Row& row) { return row[0].integer(); });
  return found == rows.end() ? nullptr : &*found;
}

std::string quote_identifier(std::string_view name) {
  const auto is_plain = [](char c) { return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '_'; };
  if (std::ranges::all_of(name, is_plain) && !is_reserved(name)) return std::string(name);
  return fmt::format(R"("{}")", absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}));
}

}  // namespace spillway::sql::system
