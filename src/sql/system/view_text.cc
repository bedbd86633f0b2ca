#include "sql/system/view_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <set>

#include "sql/catalog/references.h"
#include "sql/catalog/stored_function.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/lexer.h"
#include "sql/parser/splice.h"

namespace spillway::sql::system {

namespace {

// By number. Nothing for a sequence, whose columns never change.
std::map<int16_t, std::string_view> column_names(const Object& relation) {
  std::map<int16_t, std::string_view> names;
  if (const auto* table = relation.as<Table>()) {
    for (size_t i = 0; i < table->columns.size(); ++i)
      names[table->number_of_column(i)] = table->columns[i].name;
  } else if (const auto* view = relation.as<StoredView>()) {
    for (int16_t number = 0; const ViewColumn& column : view->columns) names[++number] = column.name;
  }
  return names;
}

class ViewWriter {
 public:
  ViewWriter(const StoredView& view, SessionState& session)
      : view_(view), session_(session), splicer_(view.query) {
    Lexer lexer(view.query);
    for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
      const bool is_count = !tokens_.empty() && tokens_.back().is('(');
      takes_any_column_ |= token.is("natural") || token.is("table") || (token.is('*') && !is_count);
      // The Lexer ends a name at a doubled quote.
      if (token.kind == TokenKind::quoted_name && !tokens_.empty() && tokens_.back().kind == token.kind &&
          tokens_.back().text.end() == token.text.begin()) {
        tokens_.back().text = {tokens_.back().text.begin(), token.text.end()};
        continue;
      }
      tokens_.push_back(token);
    }
    for (const Token& token : tokens_) {
      if (is_name(token)) names_.insert(name_in(token));
    }
  }

  std::string text() {
    for (const RelationBinding& binding : view_.bindings) rewrite(binding);
    for (const TypeBinding& binding : view_.types) rewrite(binding);
    for (const uint32_t offset : view_.id_offsets) {
      const std::string_view digits = std::string_view(view_.query).substr(offset + 1);
      const ObjectId id = id_in(digits.substr(0, digits.find('\''))).value_or(ObjectId{});
      splicer_.replace_string(offset, session_.object_name(TypeId::regclass, static_cast<uint32_t>(id)));
    }
    // A relation that has got an alias can no longer be named with its schema.
    for (size_t i = 0; i + 4 < tokens_.size(); ++i) {
      if (!tokens_[i + 1].is('.') || !tokens_[i + 3].is('.') ||
          !aliased_.contains({name_in(tokens_[i]), name_in(tokens_[i + 2])}))
        continue;
      splicer_.replace(offset_of(tokens_[i]), offset_of(tokens_[i + 2]), "");
    }
    return splicer_.result();
  }

 private:
  static bool is_name(const Token& token) {
    return token.kind == TokenKind::word || token.kind == TokenKind::quoted_name;
  }

  static std::string name_in(const Token& token) {
    if (token.kind == TokenKind::quoted_name)
      return absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)), {{"\"\"", "\""}});
    return absl::AsciiStrToLower(std::string(token.text));
  }

  size_t offset_of(const Token& token) const { return token.text.data() - view_.query.data(); }

  void rewrite(const TypeBinding& binding) {
    const Schema& schema = *session_.catalog.schema();
    const Object* named = schema.holder_of(binding.type);
    if (named == nullptr) return;
    const auto* function = named->as<StoredFunction>();
    splicer_.replace(binding.offset, splicer_.end_of_name(binding.offset),
                     function != nullptr ? sql::name_of_function(schema, session_.search_path(), *function)
                                         : name_of_user_type(schema, session_.search_path(), *named));
  }

  void rewrite(const RelationBinding& binding) {
    check_for_interrupts();
    const Object* relation = session_.catalog.schema()->holder_of(binding.relation);
    const ObjectId space = relation != nullptr
                               ? relation->parent
                               : system_namespace_named(binding.schema).value_or(pg_catalog_id);
    const std::string_view name = relation != nullptr ? relation->name : binding.name;
    const std::optional<std::string> columns =
        relation != nullptr ? old_columns(*relation, binding) : std::nullopt;
    const bool has_moved =
        name != binding.name || name_of_namespace(*session_.catalog.schema(), space) != binding.schema;

    std::string text = session_.relation_name(space, name);
    size_t begin = binding.offset;
    if (columns) text = fmt::format("(SELECT {} FROM {})", *columns, text);
    if (columns || has_moved) {
      if (!binding.has_alias) {
        text += " " + quote_identifier(binding.name);
        aliased_.emplace(binding.schema, binding.name);
      }
      // Only a bare name may follow ONLY, which means nothing, or TABLE.
      auto first = std::ranges::lower_bound(tokens_, begin, {},
                                            [this](const Token& token) { return offset_of(token); });
      if (first != tokens_.begin() && first[-1].is("only")) begin = offset_of(*--first);
      if (first != tokens_.begin() && first[-1].is("table")) {
        begin = offset_of(first[-1]);
        text = "SELECT * FROM " + text;
      }
    }
    const size_t end = splicer_.end_of_name(binding.offset);
    // A name in quotes needs no space around it, and the new one may.
    if (begin > 0 && absl::ascii_isalpha(view_.query[begin - 1])) text.insert(0, " ");
    if (absl::ascii_isalpha(view_.query[end])) text += " ";
    splicer_.replace(begin, end, std::move(text));
  }

  // A select list that gives the columns as the query knows them. Nothing if the relation itself will do.
  std::optional<std::string> old_columns(const Object& relation, const RelationBinding& binding) const {
    if (relation.kind() == ObjectKind::sequence) return std::nullopt;
    std::map<int16_t, std::string_view> now = column_names(relation);
    const auto matters = [&](std::string_view name) {
      return takes_any_column_ || names_.contains(std::string(name));
    };
    bool is_needed = false;
    std::vector<std::string> list;
    for (const auto& [number, name] : binding.columns) {
      const auto found = now.extract(number);
      if (found && found.mapped() == name) {
        list.push_back(quote_identifier(name));
        continue;
      }
      // An alias may list the columns, and so count one that has been dropped.
      is_needed |= found ? matters(name) || matters(found.mapped()) : has_column_aliases(binding);
      list.push_back(
          fmt::format("{} AS {}", found ? quote_identifier(found.mapped()) : "NULL", quote_identifier(name)));
    }
    for (const auto& [number, added] : now) is_needed |= matters(added);
    return is_needed ? std::optional(fmt::format("{}", fmt::join(list, ", "))) : std::nullopt;
  }

  bool has_column_aliases(const RelationBinding& binding) const {
    Lexer lexer(std::string_view(view_.query).substr(splicer_.end_of_name(binding.offset)));
    if (lexer.next().is("as")) lexer.next();
    return binding.has_alias && lexer.next().is('(');
  }

  const StoredView& view_;
  SessionState& session_;
  Splicer splicer_;
  std::vector<Token> tokens_;
  std::set<std::string> names_;  // All that the query mentions.
  bool takes_any_column_ = false;
  std::set<std::pair<std::string, std::string>> aliased_;
};

}  // namespace

std::string current_text_of(const StoredView& view, SessionState& session) {
  return ViewWriter(view, session).text();
}

}  // namespace spillway::sql::system
