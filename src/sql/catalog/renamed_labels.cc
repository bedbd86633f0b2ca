#include "sql/catalog/renamed_labels.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "sql/catalog/records.h"
#include "sql/catalog/user_type.h"
#include "sql/parser/identifiers.h"

namespace spillway::sql {
namespace {

bool has_label_as_default(const Column& column) {
  return column.type.is(TypeId::enumeration) && column.default_text.starts_with('\'');
}

// All but such defaults.
std::vector<std::string*> expression_texts_of(Table& table) {
  std::vector<std::string*> texts;
  for (Column& column : table.columns) {
    if (!has_label_as_default(column)) texts.push_back(&column.default_text);
  }
  for (Check& check : table.checks) texts.push_back(&check.text);
  for (Index& index : table.indexes)
    for_each_text_of(index, [&](std::string& text) { texts.push_back(&text); });
  for (Trigger& trigger : table.triggers) texts.push_back(&trigger.condition);
  return texts;
}

Table without_storage(Table table) {
  table.tree = {};
  table.partition_of.table_tree = {};
  table.fields = fresh_fields(table);
  for (Index& index : table.indexes) {
    index.tree = index.is_primary() ? table.tree : TreeId{1};
    for (IndexColumn& part : index.columns) part.is_nullable = !index.is_primary();
  }
  return table;
}

bool differ_only_in_labels(const Table& old, const Schema& earlier, const Table& now, const Schema& later) {
  std::map<std::string, std::string> respellings;
  for (const ObjectDependency& dependency : old.dependencies) {
    const auto* type = earlier.find<UserType>(dependency.on.id);
    if (type == nullptr) continue;
    for (const EnumLabel& label : type->labels) {
      const EnumLabel* present = present_label(later, {type->type, label});
      if (present != nullptr && present->text != label.text)
        respellings[quote_literal(label.text)] = quote_literal(present->text);
    }
  }
  if (respellings.empty()) return false;

  Table before = without_storage(old);
  Table after = without_storage(now);
  for (Column& column : before.columns) {
    if (has_label_as_default(column)) absl::StrReplaceAll(respellings, &column.default_text);
  }
  // Elsewhere only binding would tell a label from a text that reads alike, so neither spelling counts.
  std::map<std::string, std::string> blanks;
  for (const auto& [from, to] : respellings) blanks[from] = blanks[to] = "''";
  for (Table* table : {&before, &after}) {
    for (std::string* text : expression_texts_of(*table)) absl::StrReplaceAll(blanks, text);
  }
  return encode_object(before) == encode_object(after);
}

}  // namespace

bool is_unaltered(ObjectId id, const Schema& earlier, const Schema& later) {
  if (earlier.holder_of(id) == later.holder_of(id)) return true;
  const auto* old = earlier.find<Table>(id);
  const auto* now = later.find<Table>(id);
  return old != nullptr && now != nullptr && differ_only_in_labels(*old, earlier, *now, later);
}

bool is_any_renamed(std::span<const EnumLiteral> literals, const Schema& later) {
  return std::ranges::any_of(literals, [&](const EnumLiteral& literal) {
    const EnumLabel* label = present_label(later, literal);
    return label != nullptr && label->text != literal.label.text;
  });
}

std::optional<Value> with_renamed_labels(Type type, Value value, const Schema& later, Arena& arena) {
  if (value.is_null() || (type.id != TypeId::enumeration && type.id != TypeId::record)) return std::nullopt;
  if (type.is(TypeId::enumeration)) {
    const EnumLabel* label = present_label(later, {type, {.rank = EnumValue(value).rank()}});
    if (label == nullptr || label->text == EnumValue(value).label()) return std::nullopt;
    return EnumValue::pack(*label, arena);
  }
  bool is_renamed = false;
  std::vector<Value> parts;
  const auto add = [&](Type part_type, Value part) {
    const std::optional<Value> renamed = with_renamed_labels(part_type, part, later, arena);
    is_renamed |= renamed.has_value();
    parts.push_back(renamed.value_or(part));
  };
  if (type.is_array) {
    const Array array(value);
    for (size_t i = 0; i < array.size(); ++i) add(type.element(), array[i]);
    return is_renamed ? std::optional(Array::pack(parts, arena, array.lower_bound())) : std::nullopt;
  }
  const Composite row = Composite::to_recurse_into(value);
  for (size_t i = 0; i < row.size(); ++i) add(row.type_of(i), row[i]);
  return is_renamed ? std::optional(Composite::pack(row.shape(), parts, arena)) : std::nullopt;
}

}  // namespace spillway::sql
