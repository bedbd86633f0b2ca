#include "sql/ddl/unbound_names.h"

#include <algorithm>
#include <set>

#include "sql/catalog/search_path.h"
#include "sql/catalog/stored_texts.h"
#include "sql/executor/session_state.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/lexer.h"
#include "sql/types/array.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

// Those in a type or a signature, among which are also words such as `precision`.
void add_names_among_tokens(std::string_view text, std::vector<QualifiedName>& names) {
  Lexer lexer(text);
  Token last{};
  for (Token token = lexer.next(); token.kind != TokenKind::end; last = std::exchange(token, lexer.next())) {
    if (token.kind != TokenKind::word && token.kind != TokenKind::quoted_name) continue;
    if (last.is('.') && !names.empty()) {
      names.back() = {.schema = names.back().name, .name = name_in(token)};
    } else {
      names.push_back({.name = name_in(token)});
    }
    // In pg_type an array has the name of its element after an underscore.
    if (const QualifiedName name = names.back(); name.name.starts_with('_'))
      names.insert(names.end() - 1, {.schema = name.schema, .name = name.name.substr(1)});
  }
}

void add_names_in(Type type, std::string_view text, std::vector<QualifiedName>& names) try {
  if (type.is_array) {
    Arena arena;
    const Array elements(parse_text(Type(TypeId::text).array(), text, {}, arena));
    for (size_t i = 0; i < elements.size(); ++i) {
      if (!elements[i].is_null()) add_names_in(type.element(), elements[i].bytes(), names);
    }
  } else if (type.is(TypeId::regtype) || type.is(TypeId::regprocedure)) {
    add_names_among_tokens(text, names);
  } else {
    names.push_back(read_qualified_name(text));
  }
} catch (const SqlError& error) {
  if (!error.state.code.starts_with("22") && !error.state.code.starts_with("42")) throw;  // It names nothing.
}

bool is_of_kind(const Object& object, TypeId kind) {
  const bool is_function = object.kind() == ObjectKind::function;
  switch (kind) {
    case TypeId::regclass:
    case TypeId::regtype:
      return !is_function;
    case TypeId::regproc:
      return is_function;
    default:
      return kind == TypeId::regprocedure;
  }
}

bool has_name(const Object& object, std::string_view name) {
  return object.name == name || std::ranges::count(object.names(), name) > 0;
}

std::vector<const Object*> meanings_of(const QualifiedName& name, TypeId kind, const Schema& schema,
                                       ObjectId database) {
  std::vector<const Object*> found;
  for (const Object* space : schema.members_of(database)) {
    if (space->kind() != ObjectKind::name_space || is_temporary(space->id)) continue;
    if (kind == TypeId::regnamespace && space->name == name.name) found.push_back(space);
    if (!name.schema.empty() && space->name != name.schema) continue;
    // A function is listed under its name and its parameters.
    for (const Object* object : schema.holders_by_prefix(space->id, name.name)) {
      if (is_of_kind(*object, kind) && has_name(*object, name.name)) found.push_back(object);
    }
  }
  return found;
}

// Whether that name would no longer find it, or else one of its names, among which are those of a table's indexes.
bool has_left(const Object& old, const Schema& before, const Schema& now, std::string_view used = {}) {
  const Object* const present = now.holder_of(old.id);
  if (present == nullptr || present->parent != old.parent) return true;
  const auto is_kept = [&](std::string_view name) {
    return (!used.empty() && name != used && old.kind() != ObjectKind::function) || has_name(*present, name);
  };
  if (present != &old && !std::ranges::all_of(old.names(), is_kept)) return true;
  const auto* space = before.find<Namespace>(old.parent);
  return space != nullptr && has_left(*space, before, now);
}

bool has_any_left(const Schema& before, const CatalogView& catalog) {
  return std::ranges::any_of(catalog.changes(), [&](const auto& change) {
    const Object* const old = before.holder_of(change.first);
    return old != nullptr && old != change.second.get() && !is_temporary(old->id) &&
           has_left(*old, before, *catalog.schema());
  });
}

// Whether any string in the definition, if it were a name of some kind, might mean such an object.
bool may_name(const Object& holder, const Schema& schema, ObjectId database,
              absl::FunctionRef<bool(const Object*)> counts) {
  std::vector<QualifiedName> names;
  const auto* function = holder.as<StoredFunction>();
  for_each_sql_text(holder, [&](const std::string& text) {
    if ((function != nullptr && &text == &function->body) || text.find('\'') == std::string::npos) return;
    check_for_interrupts();
    Lexer lexer(text);
    for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
      if (token.kind != TokenKind::plain_string && token.kind != TokenKind::other_string) continue;
      const size_t quote_bytes = token.text.starts_with('$') ? token.text.find('$', 1) + 1 : 1;
      const size_t begin = quote_bytes == 1 ? token.text.find('\'') + 1 : quote_bytes;
      const std::string_view content = token.text.substr(begin, token.text.size() - begin - quote_bytes);
      add_names_among_tokens(content, names);
      names.push_back({.name = std::string(content.substr(content.rfind('.') + 1))});
    }
  });
  return std::ranges::any_of(names, [&](const QualifiedName& name) {
    return std::ranges::any_of(meanings_of(name, TypeId::regprocedure, schema, database), counts) ||
           std::ranges::any_of(meanings_of(name, TypeId::regnamespace, schema, database), counts);
  });
}

[[noreturn]] void fail_for_unbound_name(const Object& holder, const StoredName& name, const Object& meant,
                                        const Schema& schema) {
  SqlError error(sqlstate::dependent_objects_still_exist,
                 fmt::format("cannot rename, move or drop {} {}, because {} {} may use it by its name",
                             name_of(meant.kind()), meant.name, name_of(holder.kind()),
                             qualified_name(schema, holder.parent, holder.name)));
  error.detail = fmt::format("An earlier version stored {} there, which is looked up at each use.",
                             quote_literal(name.text));
  error.hint = "Define that again first, so that it is bound to one object.";
  throw error;
}

}  // namespace

std::vector<std::vector<const Object*>> possible_meanings(const StoredName& name, const Schema& schema,
                                                          ObjectId database) {
  std::vector<QualifiedName> names;
  add_names_in(name.type, name.text, names);
  std::vector<std::vector<const Object*>> meanings;
  for (const QualifiedName& each : names) {
    if (auto found = meanings_of(each, name.type.id, schema, database); !found.empty())
      meanings.push_back(std::move(found));
  }
  return meanings;
}

bool may_name_an_object(const Object& holder, const Schema& schema, ObjectId database) {
  return may_name(holder, schema, database, [](const Object*) { return true; });
}

void require_unbound_names_to_keep_their_meaning(const Schema& before, const SessionState& session) {
  const std::optional<ObjectId> database = session.search_path().database();
  if (!database || !has_any_left(before, session.catalog)) return;
  const std::shared_ptr<const Schema> now = session.catalog.schema();
  const auto is_gone = [&](const Object* old) { return has_left(*old, before, *now); };
  for (const Object* holder : now->objects_in(*database)) {
    if (!may_name(*holder, before, *database, is_gone)) continue;
    for (const StoredName& name : all_names_stored_in(*holder, session)) {
      std::vector<QualifiedName> names;
      add_names_in(name.type, name.text, names);
      for (const QualifiedName& each : names) {
        for (const Object* meant : meanings_of(each, name.type.id, before, *database)) {
          if (has_left(*meant, before, *now, each.name)) fail_for_unbound_name(*holder, name, *meant, *now);
        }
      }
    }
  }
}

}  // namespace spillway::sql
