#include "sql/system/acls.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/system/roles.h"
#include "sql/system/row_writer.h"
#include "sql/types/array.h"

namespace spillway::sql::system {
namespace {

std::string role_in_item(const std::string& name) {
  const auto is_plain = [](char byte) { return absl::ascii_isalnum(byte) || byte == '_'; };
  return std::ranges::all_of(name, is_plain) ? name : '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

Value items_of(const Acl& acl, Arena& arena, int16_t column) {
  std::vector<Value> items;
  for (const Grant& grant : acl.grants) {
    if (grant.column != column) continue;
    std::string letters;
    for (const PrivilegeName& name : privilege_names) {
      if (overlap(grant.privileges, name.privilege)) letters += name.letter;
      if (overlap(grant.options, name.privilege)) letters += '*';
    }
    items.push_back(Value::of_bytes(arena.copy(
        fmt::format("{}={}/{}", role_in_item(grant.grantee), letters, role_in_item(grant.grantor)))));
  }
  return Array::pack(items, arena);
}

// The grantee, the letters and the grantor.
std::array<std::string, 3> parts_of_item(Value item) {
  if (item.is_null()) fail(sqlstate::null_value_not_allowed, "ACL arrays must not contain null values");
  const std::string_view text = item.bytes();
  std::array<std::string, 3> parts;
  size_t part = 0;
  bool is_quoted = false;
  for (size_t i = 0; i < text.size(); ++i) {
    if (is_quoted && text.substr(i).starts_with("\"\"")) {
      parts[part] += text[i++];
    } else if (text[i] == '"') {
      is_quoted = !is_quoted;
    } else if (!is_quoted && part < 2 && text[i] == "=/"[part]) {
      ++part;
    } else {
      parts[part] += text[i];
    }
  }
  if (part < 2) fail(sqlstate::invalid_text_representation, R"(invalid entry of an ACL: "{}")", text);
  return parts;
}

// For each privilege, the four fields of its row follow one another.
Value exploded_fields(Call call, Value acl) {
  const Array items(acl);
  std::vector<Value> fields;
  for (size_t i = 0; i < items.size(); ++i) {
    check_for_interrupts();
    const auto [grantee, letters, grantor] = parts_of_item(items[i]);
    for (const PrivilegeName& name : privilege_names) {
      const size_t place = letters.find(name.letter);
      if (place == std::string::npos) continue;
      fields.insert(fields.end(),
                    {Value::of_integer(oid_of_role(grantor)), Value::of_integer(oid_of_role(grantee)),
                     Value::of_bytes(name.keyword), Value::of_bool(letters[place + 1] == '*')});
    }
  }
  return Array::pack(fields, call.arena());
}

std::optional<Value> exploded_row(const Expression& call, std::span<const Value> arguments, uint64_t position,
                                  Arena& arena) {
  const Array fields(arguments[0]);
  const uint64_t first = position * 4;
  if (first >= fields.size()) return std::nullopt;
  return Composite::pack(
      call.type, std::array{fields[first], fields[first + 1], fields[first + 2], fields[first + 3]}, arena);
}

Value initial_acl(Call call, std::string_view letter, int64_t owner) {
  constexpr std::string_view letters = "rsfTnd";
  using enum Securable;
  constexpr std::array kinds{relation, sequence, function, type, name_space, database};
  const size_t place = letter.empty() ? std::string_view::npos : letters.find(letter);
  // That is right for a column. The other kinds of object have no grants here.
  if (place == std::string_view::npos) return Array::pack({}, call.arena());
  const std::string name = name_of_role(call.context, owner).value_or(std::to_string(owner));
  return items_of(Acl::initial(kinds.at(place), name), call.arena(), 0);
}

}  // namespace

Value shown_acl(const Acl& acl, Arena& arena, int16_t column) {
  const bool is_unchanged =
      column == 0 ? acl.is_initial : std::ranges::count(acl.grants, column, &Grant::column) == 0;
  return is_unchanged ? Value::null() : items_of(acl, arena, column);
}

void fill_default_acls(RowWriter& writer) {
  SessionState& session = writer.execution().session();
  uint32_t oid = UINT32_MAX;  // pg_dump needs them to differ, and nothing refers to them.
  for (const auto& [key, acl] : session.rights.stored().all_acls()) {
    const Object* scope = key.future_kind ? session.find_holder(key.object) : nullptr;
    if (scope == nullptr) continue;
    const bool is_in_schema = scope->kind() == ObjectKind::name_space;
    if (!is_in_schema && scope != session.rights.database()) continue;
    writer.add({{"oid", --oid},
                {"defaclrole", oid_of_role(key.future_owner)},
                {"defaclnamespace", is_in_schema ? key.object : ObjectId{}},
                {"defaclobjtype", std::string(1, static_cast<char>(*key.future_kind))},
                {"defaclacl", items_of(acl, writer.arena(), 0)}});
  }
}

Routines acl_routines() {
  using enum TypeId;
  const Type texts = Type(text).array();
  return {
      {"acldefault", {single_char, oid}, texts, strict<initial_acl>, Stability::stable},
      {.name = "aclexplode",
       .parameters = {texts},
       .result = record,
       .evaluator = strict<exploded_fields>,
       .generator = exploded_row,
       .outputs = {{"grantor", oid}, {"grantee", oid}, {"privilege_type", text}, {"is_grantable", boolean}}}};
}

}  // namespace spillway::sql::system
