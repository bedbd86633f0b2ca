#include "sql/catalog/stored_function.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/memory_account.h"
#include "sql/catalog/schema.h"
#include "sql/catalog/search_path.h"
#include "sql/parser/identifiers.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

template <typename Test>
std::vector<const FunctionParameter*> parameters_that(const StoredFunction& function, Test test) {
  std::vector<const FunctionParameter*> found;
  for (const FunctionParameter& parameter : function.parameters) {
    if (test(parameter)) found.push_back(&parameter);
  }
  return found;
}

std::string_view name_of_unnamed_output(size_t position) {
  static const auto names = [] {
    std::array<std::string, max_function_parameters> all;  // Each is too short to need the heap.
    for (size_t i = 0; i < all.size(); ++i) all[i] = fmt::format("column{}", i + 1);
    return all;
  }();
  return names.at(position);
}

}  // namespace

size_t StoredFunction::bytes() const {
  size_t bytes = TreelessObject::bytes() + sizeof(StoredFunction) + with_rounding(key.size() + body.size());
  for (const FunctionParameter& parameter : parameters)
    bytes += sizeof parameter + name_bytes + with_rounding(parameter.default_text.size());
  for (const FunctionSetting& setting : settings)
    bytes += sizeof setting + with_rounding(setting.name.size() + setting.value.size());
  return bytes;
}

void StoredFunction::make_key() {
  key = name + '\0';
  for (const FunctionParameter* input : inputs()) key += fmt::format("{},", input->declared.oid());
}

std::vector<const FunctionParameter*> StoredFunction::inputs() const {
  return parameters_that(*this, [](const FunctionParameter& each) { return each.is_input(); });
}

std::vector<const FunctionParameter*> StoredFunction::arguments() const {
  return parameters_that(*this,
                         [&](const FunctionParameter& each) { return each.is_input() || is_procedure; });
}

std::vector<CompositeField> StoredFunction::outputs() const {
  std::vector<CompositeField> fields;
  for (const FunctionParameter& each : parameters) {
    if (each.is_output())
      fields.push_back({each.name.empty() ? name_of_unnamed_output(fields.size()) : each.name,
                        each.declared.type, static_cast<uint32_t>(each.declared.domain)});
  }
  return fields;
}

Type StoredFunction::type_of_call() const {
  return returns_outputs_as_row() ? Type(TypeId::record, -static_cast<int32_t>(id)) : result.type;
}

bool StoredFunction::is_polymorphic() const {
  return std::ranges::any_of(parameters, [](const FunctionParameter& each) {
    return each.is_input() && each.declared.is_polymorphic();
  });
}

StoredFunction StoredFunction::instance_for(DeclaredType element_type) const {
  StoredFunction instance = *this;
  instance.element = element_type;
  const auto settle = [&](DeclaredType& declared) {
    if (declared.is_polymorphic())
      declared = declared.type.is_array ? DeclaredType{element_type.type.array(), {}, element_type.domain}
                                        : element_type;
  };
  std::ranges::for_each(instance.parameters, settle, &FunctionParameter::declared);
  settle(instance.result);
  settle(instance.aggregate.state);
  return instance;
}

Language language_named(std::string_view name) {
  if (name == "sql") return Language::sql;
  if (name == "plpgsql") return Language::plpgsql;
  reject(name == "c" || name == "internal" || name.starts_with("pl"), fmt::format(R"(language "{}")", name));
  fail(sqlstate::undefined_object, R"(language "{}" does not exist)", name);
}

std::vector<const StoredFunction*> find_functions(const Schema& schema, const SearchPath& path,
                                                  const ast::ObjectName& name) {
  std::vector<const StoredFunction*> found;
  const auto add = [&](const Object* object) {
    if (object != nullptr && object->kind() == ObjectKind::function)
      found.push_back(object->as<StoredFunction>());
  };
  const auto add_from = [&](ObjectId space) {
    std::ranges::for_each(schema.holders_by_prefix(space, std::string(name.name) + '\0'), add);
  };
  if (name.schema.empty()) {
    std::ranges::for_each(path.listed(), add_from);
  } else if (const std::optional<ObjectId> id = stored_type_id(name)) {
    add(find_in_database(schema, path, *id));
  } else if (const std::optional<ObjectId> space = path.find_namespace(schema, name.schema)) {
    add_from(*space);
  }
  return found;
}

std::string name_of_function(const Schema& schema, const SearchPath& path, const StoredFunction& function) {
  const std::vector<const StoredFunction*> visible = find_functions(schema, path, {.name = function.name});
  const auto first = std::ranges::find(visible, function.key, &StoredFunction::key);
  return first != visible.end() && (*first)->id == function.id
             ? quote_identifier(function.name)
             : qualified_name(schema, function.parent, function.name);
}

std::string signature_of(const Schema& schema, const SearchPath& path, const StoredFunction& function) {
  std::vector<std::string> types;
  for (const FunctionParameter* input : function.inputs())
    types.push_back(name_of_type(schema, path, input->declared));
  return fmt::format("{}({})", name_of_function(schema, path, function), fmt::join(types, ","));
}

std::optional<ArgumentMatch> ArgumentMatch::of(const StoredFunction& function,
                                               const ast::FunctionCall& call) {
  const std::vector<const FunctionParameter*> declared = function.arguments();
  const bool takes_many = !declared.empty() && declared.back()->mode == ParameterMode::variadic;
  const size_t positional = call.arguments.size() - call.argument_names.size();
  ArgumentMatch match{.is_spread = takes_many && call.is_positional() && positional >= declared.size()};
  for (size_t i = 0; i < call.arguments.size(); ++i) {
    size_t place = match.is_spread ? std::min(i, declared.size() - 1) : i;
    if (i >= positional) {
      place = std::ranges::find(declared, call.argument_names[i - positional], &FunctionParameter::name) -
              declared.begin();
      if (std::ranges::count(match.places, place) > 0) return std::nullopt;
    }
    if (place >= declared.size()) return std::nullopt;
    const bool is_many = declared[place]->mode == ParameterMode::variadic;
    if (is_many && !match.is_spread && !call.is_variadic) return std::nullopt;
    const Type type = declared[place]->declared.type.unmodified();
    match.places.push_back(place);
    match.types.push_back(is_many && match.is_spread ? type.element() : type);
  }
  for (size_t place = 0; place < declared.size(); ++place) {
    if (declared[place]->default_text.empty() && std::ranges::count(match.places, place) == 0)
      return std::nullopt;
  }
  return match;
}

}  // namespace spillway::sql
