// The operators and functions that search or change a jsonb.
#include <algorithm>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/error.h"
#include "sql/types/hash_table.h"
#include "sql/types/json/json.h"
#include "sql/types/json/json_path.h"

namespace spillway::sql {
namespace {

using enum TypeId;

bool contains_part(Json outer, Json inner, size_t depth) {
  check_json_depth(depth);
  if (outer.kind() != inner.kind()) return false;
  if (inner.is_scalar()) return outer.identity() == inner.identity();
  if (inner.kind() == Json::Kind::object) {
    // Both have their keys in the same order.
    JsonParts present(outer);
    for (JsonParts sought(inner); sought.next();) {
      do {
        if (!present.next()) return false;
      } while (present.key().text() != sought.key().text());
      if (!contains_part(present.value(), sought.value(), depth + 1)) return false;
    }
    return true;
  }
  HashSet<std::string_view> scalars;
  std::vector<Json> others;
  for (JsonParts present(outer); present.next();) {
    if (present.value().is_scalar()) {
      scalars.insert(present.value().identity());
    } else {
      others.push_back(present.value());
    }
  }
  for (JsonParts sought(inner); sought.next();) {
    const auto contains_it = [&](Json other) { return contains_part(other, sought.value(), depth + 1); };
    if (sought.value().is_scalar() ? !scalars.contains(sought.value().identity())
                                   : std::ranges::none_of(others, contains_it))
      return false;
  }
  return true;
}

// At the top, an array contains its scalar elements too.
bool jsonb_contains(std::string_view outer, std::string_view inner) {
  const bool is_element = Json(outer).kind() == Json::Kind::array && Json(inner).is_scalar();
  if (is_element) return contains_part(Json(outer), Json(fmt::format("[{}]", inner)), 0);
  return contains_part(Json(outer), Json(inner), 0);
}

bool jsonb_is_contained(std::string_view inner, std::string_view outer) {
  return jsonb_contains(outer, inner);
}

// What ? and - look for: the key of a member, or an element.
Json label_in(Json whole, const JsonParts& part) {
  return whole.kind() == Json::Kind::object ? part.key() : part.value();
}

bool jsonb_has(std::string_view text, std::string_view key) {
  const Json whole(text);
  for (JsonParts parts(whole); parts.next();) {
    if (label_in(whole, parts).is_string(key)) return true;
  }
  return whole.is_string(key);
}

template <bool needs_all>
bool jsonb_has_keys(std::string_view whole, Value keys) {
  for (const Value key : elements_of(Array(keys))) {
    if (!key.is_null() && jsonb_has(whole, key.bytes()) != needs_all) return !needs_all;
  }
  return needs_all;
}

// Writes an array or an object like another, with the canonical spacing.
class JsonCopy {
 public:
  JsonCopy(Json like, std::string& out) : is_object_(like.kind() == Json::Kind::object), out_(out) {
    out_ += is_object_ ? '{' : '[';
  }

  // The caller appends the value. An array ignores the key, which has its quotes.
  void begin_part(std::string_view key) {
    if (std::exchange(has_parts_, true)) out_ += ", ";
    if (is_object_) out_.append(key).append(": ");
  }

  void add(std::string_view key, std::string_view value) {
    begin_part(key);
    out_ += value;
  }

  void add(const JsonParts& part) { add(part.key().text(), part.value().text()); }
  void finish() { out_ += is_object_ ? '}' : ']'; }

 private:
  const bool is_object_;
  bool has_parts_ = false;
  std::string& out_;
};

std::string jsonb_concatenate(std::string_view left, std::string_view right) {
  const bool merges = Json(left).kind() == Json::Kind::object && Json(right).kind() == Json::Kind::object;
  std::string out;
  JsonCopy copy(Json(merges ? "{}" : "[]"), out);
  for (const Json side : {Json(left), Json(right)}) {
    if (!merges && side.kind() != Json::Kind::array) {
      copy.add({}, side.text());
      continue;
    }
    for (JsonParts parts(side); parts.next();) copy.add(parts);
  }
  copy.finish();
  return canonical_json(out);
}

template <typename Test>
std::string without_json_parts(Json whole, Test is_removed) {
  if (whole.is_scalar()) fail(sqlstate::invalid_parameter_value, "cannot delete from scalar");
  std::string out;
  JsonCopy copy(whole, out);
  for (JsonParts parts(whole); parts.next();) {
    if (!is_removed(label_in(whole, parts))) copy.add(parts);
  }
  copy.finish();
  return out;
}

std::string jsonb_without_key(std::string_view whole, std::string_view key) {
  return without_json_parts(Json(whole), [&](Json label) { return label.is_string(key); });
}

std::string jsonb_without_keys(std::string_view whole, Value keys) {
  HashSet<std::string_view> removed;
  for (const Value key : elements_of(Array(keys))) {
    if (!key.is_null()) removed.insert(key.bytes());
  }
  return without_json_parts(Json(whole), [&](Json label) {
    return label.kind() == Json::Kind::string && removed.contains(label.unquoted());
  });
}

std::string jsonb_without_element(std::string_view text, int64_t index) {
  const Json whole(text);
  if (whole.kind() == Json::Kind::object)
    fail(sqlstate::invalid_parameter_value, "cannot delete from object using integer index");
  if (index < 0) index += static_cast<int64_t>(whole.size());
  return without_json_parts(whole, [&](Json) { return index-- == 0; });
}

// A change at the end of a path.
class PathEdit {
 public:
  enum class Action : uint8_t { remove, replace, replace_or_add, insert_before, insert_after };

  PathEdit(Value path, Action action, std::string_view value) : path_(path), action_(action), value_(value) {}

  std::string applied_to(std::string_view text) && {
    const Json whole(text);
    if (whole.is_scalar()) {
      fail(sqlstate::invalid_parameter_value, "cannot {} path in scalar",
           action_ == Action::remove ? "delete" : "set");
    }
    if (path_.size() == 0 || (!adds() && whole.size() == 0)) return std::string(text);
    copy_part(whole, 0);
    return canonical_json(out_);
  }

 private:
  bool adds() const { return action_ >= Action::replace_or_add; }

  void copy_part(Json part, size_t level) {
    check_json_depth(level);
    if (path_[level].is_null())
      fail(sqlstate::null_value_not_allowed, "path element at position {} is null", level + 1);
    if (part.is_scalar()) {
      out_ += part.text();
      return;
    }
    const std::string_view step = path_[level].bytes();
    const bool is_object = part.kind() == Json::Kind::object;
    const bool is_last = level + 1 == path_.size();
    std::string key;
    append_json_string(step, key);
    const int64_t index = is_object ? 0 : index_in(part, level);

    JsonCopy copy(part, out_);
    bool is_done = index < 0;
    if (is_done && is_last && adds()) copy.add(key, value_);
    int64_t position = 0;
    for (JsonParts parts(part); parts.next(); ++position) {
      if (is_object ? parts.key().text() != key : position != index) {
        copy.add(parts);
        continue;
      }
      is_done = true;
      if (is_last) {
        change(parts, is_object, copy);
      } else {
        copy.begin_part(key);
        copy_part(parts.value(), level + 1);
      }
    }
    if (!is_done && is_last && adds()) copy.add(key, value_);
    copy.finish();
  }

  int64_t index_in(Json array, size_t level) const {
    const std::optional<int32_t> index = json_subscript(path_[level].bytes());
    if (!index) {
      fail(sqlstate::invalid_text_representation, R"(path element at position {} is not an integer: "{}")",
           level + 1, path_[level].bytes());
    }
    return *index < 0 ? *index + static_cast<int64_t>(array.size()) : *index;
  }

  void change(const JsonParts& found, bool is_object, JsonCopy& copy) {
    if (is_object && action_ >= Action::insert_before)
      fail(sqlstate::invalid_parameter_value, "cannot replace existing key");
    if (action_ == Action::insert_after) copy.add(found);
    if (action_ != Action::remove) copy.add(found.key().text(), value_);
    if (action_ == Action::insert_before) copy.add(found);
  }

  const Array path_;
  const Action action_;
  const std::string_view value_;
  std::string out_;
};

std::string jsonb_without_path(std::string_view whole, Value path) {
  return PathEdit(path, PathEdit::Action::remove, {}).applied_to(whole);
}

std::string jsonb_set_if(std::string_view whole, Value path, std::string_view value, bool adds) {
  return PathEdit(path, adds ? PathEdit::Action::replace_or_add : PathEdit::Action::replace, value)
      .applied_to(whole);
}

std::string jsonb_set(std::string_view whole, Value path, std::string_view value) {
  return jsonb_set_if(whole, path, value, /*adds=*/true);
}

std::string jsonb_insert_at(std::string_view whole, Value path, std::string_view value, bool after) {
  return PathEdit(path, after ? PathEdit::Action::insert_after : PathEdit::Action::insert_before, value)
      .applied_to(whole);
}

std::string jsonb_insert(std::string_view whole, Value path, std::string_view value) {
  return jsonb_insert_at(whole, path, value, /*after=*/false);
}

void append_without_nulls(Json whole, size_t depth, std::string& out) {
  check_json_depth(depth);
  if (whole.is_scalar()) {
    out += whole.text();
    return;
  }
  JsonCopy copy(whole, out);
  for (JsonParts parts(whole); parts.next();) {
    if (whole.kind() == Json::Kind::object && parts.value().kind() == Json::Kind::null) continue;
    copy.begin_part(parts.key().text());
    append_without_nulls(parts.value(), depth + 1, out);
  }
  copy.finish();
}

// For json, which comes out without any spaces.
void append_compact_without_nulls(Json whole, size_t depth, std::string& out) {
  check_json_depth(depth);
  if (whole.is_scalar()) return void(out += whole.text());
  const bool is_object = whole.kind() == Json::Kind::object;
  out += is_object ? '{' : '[';
  std::string_view separator;
  for (JsonParts parts(whole); parts.next();) {
    if (is_object && parts.value().kind() == Json::Kind::null) continue;
    out += std::exchange(separator, ",");
    if (is_object) out.append(parts.key().text()) += ':';
    append_compact_without_nulls(parts.value(), depth + 1, out);
  }
  out += is_object ? '}' : ']';
}

std::string json_strip_nulls(std::string_view whole) {
  std::string out;
  append_compact_without_nulls(Json(whole), 0, out);
  return out;
}

std::string jsonb_strip_nulls(std::string_view whole) {
  std::string out;
  append_without_nulls(Json(whole), 0, out);
  return out;
}

void append_indented(Json whole, size_t depth, std::string& out) {
  constexpr size_t indent = 4;
  check_json_depth(depth);
  check_value_size(out.size());
  if (whole.is_scalar()) {
    out += whole.text();
    return;
  }
  out += whole.text().front();
  std::string_view separator = "\n";
  for (JsonParts parts(whole); parts.next();) {
    out.append(std::exchange(separator, ",\n")).append(indent * (depth + 1), ' ');
    if (whole.kind() == Json::Kind::object) out.append(parts.key().text()).append(": ");
    append_indented(parts.value(), depth + 1, out);
  }
  out.append("\n").append(indent * depth, ' ') += whole.text().back();
}

std::string jsonb_pretty(std::string_view whole) {
  std::string out;
  append_indented(Json(whole), 0, out);
  return out;
}

Value matches_path(std::string_view document, std::string_view path) {
  const std::optional<bool> matches = JsonPath(path).matches(Json(document));
  return matches ? Value::of_bool(*matches) : Value::null();
}

}  // namespace

Routines jsonb_routines() {
  constexpr Type texts = Type(text).array();
  return {
      {"@>", {jsonb, jsonb}, boolean, strict<jsonb_contains>},
      {"<@", {jsonb, jsonb}, boolean, strict<jsonb_is_contained>},
      {"?", {jsonb, text}, boolean, strict<jsonb_has>},
      {"?|", {jsonb, texts}, boolean, strict<jsonb_has_keys<false>>},
      {"?&", {jsonb, texts}, boolean, strict<jsonb_has_keys<true>>},
      {"||", {jsonb, jsonb}, jsonb, strict<jsonb_concatenate>},
      {"jsonb_concat", {jsonb, jsonb}, jsonb, strict<jsonb_concatenate>},
      {"-", {jsonb, text}, jsonb, strict<jsonb_without_key>},
      {"-", {jsonb, texts}, jsonb, strict<jsonb_without_keys>},
      {"-", {jsonb, int4}, jsonb, strict<jsonb_without_element>},
      {"#-", {jsonb, texts}, jsonb, strict<jsonb_without_path>},
      // JDBC takes a question mark for a parameter, so its users call these.
      {"jsonb_exists", {jsonb, text}, boolean, strict<jsonb_has>},
      {"jsonb_exists_all", {jsonb, texts}, boolean, strict<jsonb_has_keys<true>>},
      {"jsonb_exists_any", {jsonb, texts}, boolean, strict<jsonb_has_keys<false>>},
      {"jsonb_insert", {jsonb, texts, jsonb}, jsonb, strict<jsonb_insert>},
      {"jsonb_insert", {jsonb, texts, jsonb, boolean}, jsonb, strict<jsonb_insert_at>},
      {"jsonb_pretty", {jsonb}, text, strict<jsonb_pretty>},
      {"jsonb_set", {jsonb, texts, jsonb}, jsonb, strict<jsonb_set>},
      {"jsonb_set", {jsonb, texts, jsonb, boolean}, jsonb, strict<jsonb_set_if>},
      {"@@", {TypeId::jsonb, TypeId::jsonpath}, TypeId::boolean, strict<matches_path>},
      {"@@", {TypeId::text, TypeId::text}, TypeId::boolean, nullptr},
      {"json_strip_nulls", {TypeId::json}, TypeId::json, strict<json_strip_nulls>},
      {"jsonb_strip_nulls", {jsonb}, jsonb, strict<jsonb_strip_nulls>},
  };
}

}  // namespace spillway::sql
