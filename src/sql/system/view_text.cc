#include "sql/system/view_text.h"

#include <algorithm>
#include <map>
#include <set>

#include "sql/catalog/extensions.h"
#include "sql/catalog/references.h"
#include "sql/catalog/stored_function.h"
#include "sql/expression/binding/routine.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/lexer.h"
#include "sql/parser/splice.h"
#include "sql/planner/definitions.h"
#include "sql/planner/views.h"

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
      has_natural_join_ |= token.is("natural");
      // The Lexer ends a name at a doubled quote.
      if (token.kind == TokenKind::quoted_name && !tokens_.empty() && tokens_.back().kind == token.kind &&
          tokens_.back().text.end() == token.text.begin()) {
        tokens_.back().text = {tokens_.back().text.begin(), token.text.end()};
        continue;
      }
      tokens_.push_back(token);
    }
    tokens_.push_back({.text = std::string_view(view.query).substr(view.query.size())});
    for (const Token& token : tokens_) {
      if (is_name(token)) names_.insert(name_in(token));
    }
  }

  std::string text() {
    bind();
    for (const RelationBinding& binding : view_.bindings) rewrite(binding);
    for (const TypeBinding& binding : view_.types) rewrite(binding);
    for (const auto& [offset, star] : uses_.stars) rewrite(offset, star);
    for (const auto& [offset, call] : uses_.calls_in_from) keep_field_names(offset, call);
    for (const auto& [offset, name] : uses_.builtin_calls) qualify_builtin(offset, name);
    for (const uint32_t offset : view_.id_offsets) {
      const std::string_view digits = std::string_view(view_.query).substr(offset + 1);
      const ObjectId id = id_in(digits.substr(0, digits.find('\''))).value_or(ObjectId{});
      const auto kind = kinds_of_names_.find(offset);
      splicer_.replace_string(
          offset, session_.object_name(kind == kinds_of_names_.end() ? TypeId::regclass : kind->second,
                                       static_cast<uint32_t>(id)));
    }
    for (const auto& [offset, cast] : late_lookups_)
      splicer_.replace(offset, splicer_.end_of_name(offset), cast);
    // A relation that has got an alias can no longer be named with its schema.
    for (size_t i = 0; i + 4 < tokens_.size(); ++i) {
      if (!tokens_[i + 1].is('.') || !tokens_[i + 3].is('.') ||
          !aliased_.contains({name_in(tokens_[i]), name_in(tokens_[i + 2])}))
        continue;
      splicer_.replace(offset_of(tokens_[i]), offset_of(tokens_[i + 2]), "");
    }
    rewrite_rows();
    if (!renames_outputs_) return splicer_.result();
    // A dump gives no names after CREATE VIEW. The query may end in a comment.
    std::vector<std::string> names;
    for (const ViewColumn& column : view_.columns) names.push_back(quote_identifier(column.name));
    return fmt::format("SELECT * FROM ({}\n) renamed({})", splicer_.result(), fmt::join(names, ", "));
  }

 private:
  void note_if_unbound(const NameLiteral& name) {
    if (name.type.is_array || !is_unbound_name(name.type.id, name.text, session_)) return;
    const auto token =
        std::ranges::find(tokens_, name.offset, [&](const Token& each) { return offset_of(each); });
    if (token == tokens_.end()) return;
    const std::string type = to_string(name.type);
    if (token != tokens_.begin() && std::prev(token)->is(type))
      return;  // As in regclass 'name', which takes no expression.
    late_lookups_[name.offset] =
        fmt::format("({}::pg_catalog.text)::pg_catalog.{}", quote_literal(name.text), type);
  }

  // The name of a relation with all that belongs to it: TABLE, ONLY and the alias.
  struct Mention {
    size_t begin = 0;
    size_t end = 0;
    bool is_query = false;  // TABLE t
    std::string alias;
    std::vector<std::string> columns = {};
  };

  // How the columns that a relation has differ from those that the query knows.
  struct Columns {
    std::vector<std::string> aliases;  // For all that it has.
    size_t known = 0;                  // Those come first.
    bool needs_aliases = false;
  };

  // Binds the query as a reader would. One that cannot be read must still be dumped.
  void bind() try {
    Plan plan;
    session_.set_context_of(plan);
    ParameterTypes none{.may_grow = false};
    Planner planner(plan, none);
    const ViewScope scope(planner, view_);
    planner.view_context().uses = &uses_;
    renames_outputs_ = !std::ranges::equal(bind_query(scope.query(), planner)->columns, view_.columns, {},
                                           &ResultColumn::name, &ViewColumn::name);
    for (const NameLiteral& name : planner.binder().name_literals()) note_if_unbound(name);
    for (const NameLiteral& name : planner.binder().name_literals())
      kinds_of_names_[name.offset] = name.type.id;
    is_bound_ = true;
  } catch (const SqlError& error) {
    if (!is_fault_of_query(error)) throw;
    uses_ = {};
  }

  static bool is_name(const Token& token) {
    return token.kind == TokenKind::word || token.kind == TokenKind::quoted_name;
  }

  size_t offset_of(const Token& token) const { return token.text.data() - view_.query.data(); }

  size_t end_of(const Token& token) const { return offset_of(token) + token.text.size(); }

  // The first that begins there or later. The last one stands for the end.
  const Token* token_at(size_t offset) const {
    return &*std::ranges::lower_bound(tokens_, offset, {},
                                      [this](const Token& token) { return offset_of(token); });
  }

  // A star or a name in quotes needs no space around it, and what takes its place may.
  std::string after_space(size_t offset, const std::string& text) const {
    const Token* next = token_at(offset);
    return next != tokens_.data() && next[-1].kind == TokenKind::word && end_of(next[-1]) == offset
               ? " " + text
               : text;
  }

  void replace(size_t begin, size_t end, const std::string& text) {
    splicer_.replace(begin, end,
                     after_space(begin, text) + (absl::ascii_isalpha(view_.query[end]) ? " " : ""));
  }

  void qualify_builtin(size_t offset, const std::string& name) {
    const Schema& schema = *session_.catalog.schema();
    if (const auto qualified = name_of_extension_function(schema, session_.search_path(), name))
      return replace(offset, splicer_.end_of_name(offset), *qualified);
    if (!find_functions(schema, session_.search_path(), {.name = name}).empty() &&
        name_in(*token_at(offset)) == name)
      splicer_.insert(offset, after_space(offset, "pg_catalog."));
  }

  void rewrite(const TypeBinding& binding) {
    const Schema& schema = *session_.catalog.schema();
    const SearchPath& path = session_.search_path();
    const Object* named = schema.holder_of(binding.type);
    if (named == nullptr) return;
    const size_t end = splicer_.end_of_name(binding.offset);
    const auto* function = named->as<StoredFunction>();
    if (function == nullptr) return replace(binding.offset, end, name_of_user_type(schema, path, *named));

    const std::string qualified = qualified_name(schema, function->parent, function->name);
    const bool has_builtin = is_postgres_function(function->name) || !routines_named(function->name).empty();
    const std::string name = has_builtin ? qualified : sql::name_of_function(schema, path, *function);
    replace(binding.offset, end, name);
    if (name_in(token_at(end)[-1]) != function->name) renamed_calls_.insert(binding.offset);
    const ast::ObjectName printed{name == qualified ? name_of_namespace(schema, function->parent) : "",
                                  function->name};
    // A call that was bound twice is listed twice.
    const auto call = uses_.stored_calls.extract(binding.offset);
    if (call && find_functions(schema, path, printed).size() > 1)
      cast_arguments(token_at(end), call.mapped());
  }

  // Null if the view knows no fields of that type.
  const RowBinding* binding_of(Type row_type) const {
    const auto row =
        std::ranges::find(view_.rows, DeclaredType{row_type}.definition(), &RowBinding::definition);
    return row == view_.rows.end() ? nullptr : &*row;
  }

  // It comes last, since it copies text with the other edits.
  void rewrite_rows() {
    for (const uint32_t offset : uses_.unexpanded_stars) {
      const Token* star = token_at(offset);
      while (!star->is('*')) ++star;
      splicer_.insert(offset, "COALESCE(");
      splicer_.insert(end_of(*star), ")");
    }
    for (const auto& [offset, column] : uses_.sole_columns)
      replace(offset, splicer_.end_of_name(offset), column);
    for (const auto& [offset, text] : uses_.longer_literals) splicer_.replace_string(offset, text);
    for (const auto& [offset, missing] : uses_.short_rows) {
      const Token* next = token_at(offset);
      if (next->is("row")) ++next;
      while (!next->is(')')) next = end_of_argument(next + 1);
      splicer_.replace(offset_of(*next), end_of(*next),
                       fmt::format(", {})", fmt::join(std::vector<std::string_view>(missing, "NULL"), ", ")));
    }
    for (const auto& [place, name] : uses_.renamed_fields) {
      const Token* field = selected_field(place.first, place.second);
      if (is_name(*field)) replace(offset_of(*field), end_of(*field), quote_identifier(name));
    }
    for (const auto& [offset, name] : uses_.implied_aliases) {
      const size_t end = end_of(end_of_entry(token_at(offset))[-1]);
      splicer_.insert(end,
                      " AS " + quote_identifier(name) + (absl::ascii_isalpha(view_.query[end]) ? " " : ""));
    }
    for (auto row = uses_.expanded_rows.rbegin(); row != uses_.expanded_rows.rend(); ++row)
      write_out_fields(row->first, row->second);
  }

  // See ast::FieldSelect.
  const Token* selected_field(size_t anchor, int32_t ordinal) const {
    const Token* token = token_at(anchor) + 1;
    bool is_chain = true;  // As in a.b[1].c, which needs no brackets around it.
    for (int depth = 0, outermost = 0; token->kind != TokenKind::end && ordinal > 0; ++token) {
      is_chain &= depth > 0 || token->is('[') || token->is('.') || token[-1].is('.');
      depth += nesting_of(*token);
      outermost = std::min(outermost, depth);
      if (token->is('.') && depth == outermost && (depth < 0 || (is_chain && token[-1].is(']')))) --ordinal;
    }
    return token;
  }

  // For an entry (value).*, if its type has other fields than the view knows.
  void write_out_fields(size_t offset, Type row_type) {
    const RowBinding* known = binding_of(row_type);
    const std::vector<CompositeField> present = row_fields_in(*session_.catalog.schema(), row_type);
    if (known == nullptr ||
        std::ranges::equal(known->fields, present, {}, &ViewColumn::name, &CompositeField::name))
      return;
    const Token* last = end_of_entry(token_at(offset)) - 1;
    const Token* star = last;
    while (!star->is('*')) --star;
    const std::string row = splicer_.take(offset, offset_of(*star));
    std::vector<std::string> entries;
    for (const ViewColumn& field : known->fields) {
      check_for_interrupts();
      entries.push_back(fmt::format("{}{}{} AS {}", row, quote_identifier(present[entries.size()].name),
                                    std::string(last - star, ')'), quote_identifier(field.name)));
    }
    replace(offset, end_of(*last), fmt::format("{}", fmt::join(entries, ", ")));
  }

  // A function in FROM that returns a relation's rows has that relation's columns.
  void keep_field_names(size_t offset, const ViewUses::CallInFrom& call) {
    const auto is_row = [&](Type type) { return type.is(TypeId::record) && binding_of(type) != nullptr; };
    const bool needs_name = !call.has_alias && renamed_calls_.contains(offset);
    if (!needs_name && std::ranges::none_of(call.types, is_row)) return;
    const Token* next = token_at(splicer_.end_of_name(offset));
    while (!next->is(')')) next = end_of_argument(next + 1);
    next += next[1].is("with") && next[2].is("ordinality") ? 3 : 1;
    Mention mention{.begin = end_of(next[-1]), .end = end_of(next[-1]), .alias = call.name};
    if (call.has_alias) read_alias(next, mention);
    Columns columns;
    for (const Type type : call.types) {
      const std::vector<ViewColumn> sole{{call.name, type}};
      const Columns own = is_row(type) ? compare_fields(row_fields_in(*session_.catalog.schema(), type),
                                                        binding_of(type)->fields, mention)
                                       : compare_fields({{{call.name, type}}}, sole, mention);
      mention.columns.erase(
          mention.columns.begin(),
          mention.columns.begin() + static_cast<ptrdiff_t>(std::min(own.known, mention.columns.size())));
      // A new field would take the alias of the next array's column, or that of the ordinality.
      columns.needs_aliases |=
          own.needs_aliases || (own.aliases.size() > own.known && !mention.columns.empty());
      std::ranges::copy(own.aliases, std::back_inserter(columns.aliases));
    }
    if (!mention.columns.empty()) columns.aliases.push_back(quote_identifier(mention.columns.back()));
    if (columns.needs_aliases)
      replace(mention.begin, mention.end,
              fmt::format(" {}({})", quote_identifier(mention.alias), fmt::join(columns.aliases, ", ")));
    else if (needs_name)
      replace(mention.begin, mention.end, " " + quote_identifier(mention.alias));
  }

  Columns compare_fields(std::span<const CompositeField> fields, std::span<const ViewColumn> bound,
                         const Mention& mention) {
    std::vector<RelationBinding::Column> known;
    for (int16_t number = 0; const ViewColumn& field : bound) known.push_back({++number, field.name});
    std::map<int16_t, std::string_view> present;
    for (int16_t number = 0; const CompositeField& field : fields) present[++number] = field.name;
    return compare_columns(std::move(present), known, mention);
  }

  // Arguments of just the parameters' types fit no overload better.
  void cast_arguments(const Token* separator, const ViewUses::Call& call) {
    const bool is_distinct = separator[1].is("distinct");
    for (size_t left = call.conversions.size(); const std::optional<DeclaredType>& type : call.conversions) {
      const Token* first = separator + 1;
      if (first->is("variadic") || first->is("distinct") || first->is("all")) ++first;
      if ((first[1].is('=') && first[2].is('>')) || (first[1].is(':') && first[2].is('='))) first += 3;
      separator = end_of_argument(first);
      if (left-- == call.spread) splicer_.insert(offset_of(*first), "VARIADIC ARRAY[");
      if (type) cast({first, separator}, *type);
      if (type && is_distinct) cast_in_order({first, separator}, *type);
    }
    if (call.spread > 0) splicer_.insert(end_of(separator[-1]), "]");
  }

  // With DISTINCT, each key of an aggregate's ORDER BY must repeat an argument.
  void cast_in_order(std::span<const Token> argument, const DeclaredType& type) {
    const Token* separator = &argument.back() + 1;
    while (separator->is(',')) separator = end_of_argument(separator + 1);
    if (!separator->is("order")) return;
    for (++separator; !separator->is(')'); separator = end_of_argument(separator + 1)) {
      const Token* end = end_of_argument(separator + 1);
      if (end[-2].is("nulls")) end -= 2;
      if (end[-1].is("asc") || end[-1].is("desc")) --end;
      const std::span key(separator + 1, end);
      if (std::ranges::equal(key, argument, {}, name_in, name_in)) cast(key, type);
    }
  }

  void cast(std::span<const Token> value, const DeclaredType& type) {
    splicer_.insert(offset_of(value.front()), after_space(offset_of(value.front()), "CAST("));
    splicer_.insert(end_of(value.back()), fmt::format(" AS {})", name_of_type(*session_.catalog.schema(),
                                                                              session_.search_path(), type)));
  }

  static const Token* end_of_argument(const Token* token) {
    for (int depth = 0; token->kind != TokenKind::end; ++token) {
      if (depth == 0 && (token->is(',') || token->is(')') || (token->is("order") && token[1].is("by"))))
        break;
      depth += nesting_of(*token);
    }
    return token;
  }

  static int nesting_of(const Token& token) {
    if (token.is('(') || token.is('[')) return 1;
    return token.is(')') || token.is(']') ? -1 : 0;
  }

  // The token after an entry of a select list that has no alias.
  static const Token* end_of_entry(const Token* token) {
    const auto begins_clause = [&] {
      constexpr std::array words{"from",   "where", "group", "having", "window",    "order", "limit",
                                 "offset", "fetch", "for",   "union",  "intersect", "except"};
      const Token& before = token[-1];
      return std::ranges::any_of(words, [&](const char* word) { return token->is(word); }) &&
             !before.is('.') && !(before.is("distinct") && token->is("from")) &&
             !(token->is("group") && !token[1].is("by"));
    };
    for (int depth = 0; token->kind != TokenKind::end; depth += nesting_of(*token++)) {
      if (depth == 0 && (token->is(',') || token->is(')') || token->is(';') || begins_clause())) break;
    }
    return token;
  }

  void rewrite(size_t offset, const ViewUses::Star& star) {
    const auto has_grown = [&](const RowBinding& row) {
      return row_fields_in(*session_.catalog.schema(), {TypeId::record, static_cast<int32_t>(row.definition)})
                 .size() > row.fields.size();
    };
    const auto is_wider = [&](const std::string& table) { return widened_.contains(table); };
    if (star.select_list.empty() ||
        (std::ranges::none_of(star.tables, is_wider) && std::ranges::none_of(view_.rows, has_grown)))
      return;
    const Token* last = token_at(offset);
    while (!last->is('*')) ++last;
    if (star.is_selection) last = end_of_entry(token_at(offset)) - 1;
    replace(offset, end_of(*last), star.select_list);
  }

  bool can_expand_stars_of(const std::string& table) const {
    return is_bound_ && std::ranges::none_of(uses_.stars, [&](const auto& star) {
             return star.second.select_list.empty() && std::ranges::count(star.second.tables, table) > 0;
           });
  }

  void rewrite(const RelationBinding& binding) {
    check_for_interrupts();
    const Object* relation = session_.catalog.schema()->holder_of(binding.relation);
    const ObjectId space = relation != nullptr
                               ? relation->parent
                               : system_namespace_named(binding.schema).value_or(pg_catalog_id);
    const std::string_view name = relation != nullptr ? relation->name : binding.name;
    const bool has_moved =
        name != binding.name || name_of_namespace(*session_.catalog.schema(), space) != binding.schema;
    const Mention mention = mention_of(binding);
    const Columns columns = relation != nullptr && relation->kind() != ObjectKind::sequence
                                ? compare_columns(column_names(*relation), binding.columns, mention)
                                : Columns();
    const bool is_wider = columns.aliases.size() > columns.known;
    // The last resort, since a subquery has no key and no system columns.
    const bool needs_subquery = is_wider && !can_expand_stars_of(mention.alias);
    const bool needs_select = needs_subquery || (is_wider && mention.is_query);
    if (is_wider && !needs_select) widened_.insert(mention.alias);

    std::string text = session_.relation_name(space, name);
    if (!needs_select && !columns.needs_aliases && (!has_moved || binding.has_alias))
      return replace(binding.offset, splicer_.end_of_name(binding.offset), text);

    if (!binding.has_alias) aliased_.emplace(binding.schema, binding.name);
    text += " " + quote_identifier(mention.alias);
    if (columns.needs_aliases && !columns.aliases.empty())
      text += fmt::format("({})", fmt::join(columns.aliases, ", "));
    if (needs_select || mention.is_query) {
      const std::string known =
          fmt::format("{}", fmt::join(std::span(columns.aliases).first(columns.known), ", "));
      text = fmt::format("SELECT {} FROM {}", is_wider ? known : "*", text);
      if (!mention.is_query) text = fmt::format("({}) {}", text, quote_identifier(mention.alias));
    }
    replace(mention.begin, mention.end, text);
  }

  Mention mention_of(const RelationBinding& binding) const {
    Mention mention{.alias = binding.name};
    const Token* first = token_at(binding.offset);
    const Token* next = token_at(splicer_.end_of_name(binding.offset));
    if (first - tokens_.data() > 1 && first[-1].is('(') && first[-2].is("only")) {
      --first;
      ++next;
    }
    if (first[-1].is("only")) --first;
    if (next->is('*')) ++next;
    mention.is_query = first[-1].is("table");
    mention.begin = offset_of(mention.is_query ? first[-1] : *first);
    mention.end = end_of(next[-1]);
    if (binding.has_alias) read_alias(next, mention);
    return mention;
  }

  void read_alias(const Token* next, Mention& mention) const {
    if (next->is("as")) ++next;
    mention.alias = name_in(*next++);
    if (next->is('(')) {
      for (; !next->is(')'); next = end_of_argument(next + 1)) mention.columns.push_back(name_in(next[1]));
      ++next;
    }
    mention.end = end_of(next[-1]);
  }

  Columns compare_columns(std::map<int16_t, std::string_view> present,
                          std::span<const RelationBinding::Column> known, const Mention& mention) {
    const auto matters = [&](std::string_view name) {
      return has_natural_join_ || names_.contains(std::string(name));
    };
    const bool has_star =
        !is_bound_ || mention.is_query || !uses_.stars.empty() || !uses_.sole_columns.empty();
    Columns columns;
    for (size_t place = 0; place < known.size(); ++place) {
      const bool is_listed = place < mention.columns.size();
      const std::string& name = is_listed ? mention.columns[place] : known[place].name;
      const auto found = present.extract(known[place].number);
      if (found) columns.aliases.push_back(quote_identifier(name));
      // The alias's own list may count one that has been dropped.
      columns.needs_aliases |= found ? !is_listed && found.mapped() != name &&
                                           (has_star || matters(name) || matters(found.mapped()))
                                     : is_listed;
    }
    columns.known = columns.aliases.size();
    for (const auto& [number, added] : present) {
      const bool is_in_the_way =
          matters(added) || std::ranges::count(columns.aliases, quote_identifier(added)) > 0;
      columns.needs_aliases |= is_in_the_way;
      columns.aliases.push_back(is_in_the_way ? unused_name() : quote_identifier(added));
    }
    return columns;
  }

  // No column of any relation has it, so not even NATURAL can match it.
  std::string unused_name() {
    if (taken_.empty()) {
      taken_ = names_;
      for (const RelationBinding& binding : view_.bindings) {
        for (const auto& column : binding.columns) taken_.insert(column.name);
        if (const Object* relation = session_.catalog.schema()->holder_of(binding.relation)) {
          for (const auto& [number, name] : column_names(*relation)) taken_.emplace(name);
        }
      }
    }
    for (;;) {
      if (std::string name = fmt::format("unused_{}", ++unused_names_); !taken_.contains(name)) return name;
    }
  }

  const StoredView& view_;
  SessionState& session_;
  Splicer splicer_;
  std::map<uint32_t, std::string> late_lookups_;
  std::vector<Token> tokens_;
  std::set<std::string> names_;  // All that the query mentions.
  bool has_natural_join_ = false;
  ViewUses uses_;                              // Its pointers end with bind().
  std::map<uint32_t, TypeId> kinds_of_names_;  // By offset: regclass or one of its kin.
  bool is_bound_ = false;
  bool renames_outputs_ = false;
  std::set<std::string> widened_;   // The aliases whose star has come to stand for more.
  std::set<size_t> renamed_calls_;  // By offset.
  std::set<std::string> taken_;
  size_t unused_names_ = 0;
  std::set<std::pair<std::string, std::string>> aliased_;
};

}  // namespace

std::string current_text_of(const StoredView& view, SessionState& session) {
  return ViewWriter(view, session).text();
}

}  // namespace spillway::sql::system
