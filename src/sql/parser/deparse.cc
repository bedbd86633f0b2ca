// Every operation is put in brackets, so the text cannot depend on the precedence of operators.
#include "sql/parser/deparse.h"

#include <fmt/format.h>

#include "sql/parser/identifiers.h"
#include "sql/parser/parser.h"
#include "sql/types/arena.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// Every statement that writes to the table parses the text again when it is planned.
constexpr size_t max_parts = 20'000;
constexpr size_t max_bytes = 1 * MiB;

// The calls that the grammar makes out of a syntax of their own. A digit stands for that argument.
struct SqlSyntax {
  std::string_view function;
  size_t arguments;
  std::string_view pattern;
};

constexpr SqlSyntax sql_syntaxes[] = {
    {"btrim", 1, "TRIM(BOTH FROM 0)"},
    {"btrim", 2, "TRIM(BOTH 1 FROM 0)"},
    {"extract", 2, "EXTRACT(0 FROM 1)"},
    {"ltrim", 1, "TRIM(LEADING FROM 0)"},
    {"ltrim", 2, "TRIM(LEADING 1 FROM 0)"},
    {"overlay", 3, "OVERLAY(0 PLACING 1 FROM 2)"},
    {"overlay", 4, "OVERLAY(0 PLACING 1 FROM 2 FOR 3)"},
    {"position", 2, "POSITION(1 IN 0)"},
    {"rtrim", 1, "TRIM(TRAILING FROM 0)"},
    {"rtrim", 2, "TRIM(TRAILING 1 FROM 0)"},
    {"substring", 2, "SUBSTRING(0 FROM 1)"},
    {"substring", 3, "SUBSTRING(0 FROM 1 FOR 2)"},
    {"timezone", 2, "(1 AT TIME ZONE 0)"},
};

[[noreturn]] void cannot_store() { unsupported("storing an expression of this form"); }

class Deparser {
 public:
  Deparser(const Respellings& respellings, std::span<const std::string_view> columns, const AddedCasts& casts,
           std::optional<Renaming> renaming = {})
      : respellings_(respellings), columns_(columns), casts_(casts), renaming_(renaming) {}

  std::string text_of(const ast::Expr& expression) && {
    put(&expression);
    return std::move(text_);
  }

  void operator()(const ast::Literal& literal) {
    switch (literal.kind) {
      case ast::Literal::Kind::null:
        return put("NULL");
      case ast::Literal::Kind::boolean:
        return put(literal.integer != 0 ? "true" : "false");
      case ast::Literal::Kind::integer:
        return put_number(std::to_string(literal.integer));
      case ast::Literal::Kind::number:
        return put_number(literal.text);
      case ast::Literal::Kind::bits:
        return write(literal.text.substr(0, 1), quote_literal(literal.text.substr(1)));
      case ast::Literal::Kind::string:
        const auto respelled = respellings_.find(literal.offset);
        const std::string quoted =
            quote_literal(respelled == respellings_.end() ? literal.text : respelled->second);
        const auto cast = casts_.find(literal.offset);
        return put(cast == casts_.end() ? quoted : fmt::format("CAST({} AS {})", quoted, cast->second));
    }
  }

  void operator()(const ast::ColumnRef& node) {
    if (!renaming_) return put_name({node.schema, node.table, node.column});
    const auto& [table, columns, old_column, new_column] = *renaming_;
    const bool is_column = table.empty() ? !node.table.empty() : std::ranges::count(columns, node.column) > 0;
    if (is_column)
      return put_name(
          {table.empty() ? node.table : "", node.column == old_column ? new_column : node.column});
    const std::string_view row = table.empty() ? node.column : table;
    if (row != new_column && std::ranges::count(columns, row) == 0) return put_name({row});
    // A column hides the bare name, and a bare star in a ROW would stand for the columns.
    write("COALESCE(", quote_identifier(row), ".*)");
  }

  void operator()(const ast::TypeCast& node) {
    const auto id = respellings_.find(node.type.name.position - 1);
    write("CAST(", node.operand, " AS ",
          id == respellings_.end() ? node.type.name : ast::ObjectName{"pg_catalog", id->second});
    if (!node.type.modifiers.empty()) put(fmt::format("({})", fmt::join(node.type.modifiers, ", ")));
    put(node.type.is_array ? "[])" : ")");
  }

  void operator()(const ast::Collate& node) { write("(", node.operand, " COLLATE ", node.collation, ")"); }
  void operator()(const ast::ArrayExpr& node) { write("ARRAY[", node.elements, "]"); }

  void operator()(const ast::RowExpr& node) {
    put("ROW(");
    std::string_view separator;
    for (const ast::Expr& field : node.fields) {
      const auto* star = field.as<ast::Star>();
      if (star == nullptr || columns_.empty()) {
        write(std::exchange(separator, ", "), &field);
        continue;
      }
      for (const std::string_view name : columns_) {
        const ast::ColumnRef column{.table = star->table, .column = name};
        const ast::Expr listed{{&column}};
        write(std::exchange(separator, ", "), &listed);
      }
    }
    put(")");
  }

  void operator()(const ast::Subscript& node) {
    write("(", node.array, ")[", node.index, node.is_slice ? ":" : "", node.upper, "]");
  }

  void operator()(const ast::FieldSelect& node) {
    // (t).a is stored as t.a, which a rename and a drop of the column can find.
    const auto* star = node.row->as<ast::Star>();
    const auto* name = node.row->as<ast::ColumnRef>();
    const auto is_column = [&](std::string_view each) { return std::ranges::count(columns_, each) > 0; };
    if (is_column(node.field) && (star != nullptr || (name != nullptr && !is_column(name->column))))
      return put_name({star != nullptr ? star->table : name->column, node.field});
    write("(", node.row, ").", quote_identifier(node.field));
  }

  void operator()(const ast::Connective& node) {
    put(node.kind == ast::Connective::Kind::negation ? "(NOT " : "(");
    put(node.operands, fmt::format(" {} ", node.keyword()));
    put(")");
  }

  void operator()(const ast::IsTest& node) { write("(", node.operand, " ", node.keywords(), ")"); }

  void operator()(const ast::OperatorCall& node) {
    // The grammar would fold a plain minus into the number that follows it.
    if (node.left == nullptr) return write("(OPERATOR(", node.symbol, ") ", node.right, ")");
    write("(", node.left, " ", node.symbol, " ", node.right, ")");
  }

  void operator()(const ast::AnyOrAll& node) {
    write("(", node.left, " ", node.symbol, node.is_any ? " ANY (" : " ALL (", node.array, "))");
  }

  void operator()(const ast::InList& node) {
    write("(", node.subject, node.negated ? " NOT IN (" : " IN (", node.items, "))");
  }

  void operator()(const ast::Between& node) {
    write("(", node.subject, node.negated ? " NOT" : "", " BETWEEN ", node.symmetric ? "SYMMETRIC " : "",
          node.low, " AND ", node.high, ")");
  }

  void operator()(const ast::IsDistinct& node) {
    write("(", node.left, node.negated ? " IS NOT" : " IS", " DISTINCT FROM ", node.right, ")");
  }

  void operator()(const ast::NullIf& node) { write("NULLIF(", node.left, ", ", node.right, ")"); }
  void operator()(const ast::FirstOf& node) { write(node.keyword(), "(", node.arguments, ")"); }

  void operator()(const ast::CaseExpr& node) {
    write(node.subject == nullptr ? "CASE" : "CASE ", node.subject);
    for (const auto& branch : node.branches) write(" WHEN ", branch.test, " THEN ", branch.result);
    write(node.otherwise == nullptr ? "" : " ELSE ", node.otherwise, " END");
  }

  void operator()(const ast::FunctionCall& node) {
    if (node.star || node.distinct || !node.order_by.empty() || node.filter != nullptr ||
        node.over != nullptr) {
      cannot_store();
    }
    if (casts_.contains(node.name.position - 1)) return (*this)(as_cast(node));
    if (!node.has_sql_syntax) return put_call(node);
    for (const SqlSyntax& syntax : sql_syntaxes) {
      if (syntax.function == node.name.name && syntax.arguments == node.arguments.size()) {
        return fill(syntax.pattern, node.arguments);
      }
    }
    cannot_store();
  }

  void operator()(const ast::KeywordFunction& node) {
    put(node.keyword());
    if (node.precision >= 0) put(fmt::format("({})", node.precision));
  }

  void operator()(const ast::Star& node) {
    write(quote_identifier(renaming_ && !renaming_->table.empty() ? renaming_->table : node.table), ".*");
  }

  void operator()(const ast::ParameterRef&) { cannot_store(); }
  void operator()(const ast::DefaultValue&) { cannot_store(); }
  void operator()(const ast::SubqueryExpr&) { cannot_store(); }

 private:
  template <typename... Pieces>
  void write(const Pieces&... pieces) {
    (put(pieces), ...);
  }

  void put(std::string_view piece) {
    if (text_.size() + piece.size() > max_bytes) too_large();
    text_ += piece;
  }

  // Null puts nothing.
  void put(const ast::Expr* expression) {
    if (expression == nullptr) return;
    check_for_interrupts();
    if (++parts_ > max_parts) too_large();
    expression->visit(*this);
  }

  void put(ast::Exprs list, std::string_view separator = ", ") {
    for (const ast::Expr& item : list) write(&item == list.data() ? "" : separator, &item);
  }

  void put(const ast::ObjectName& name) { put_name({name.schema, name.name}); }

  void put_name(std::initializer_list<std::string_view> parts) {
    std::string_view separator;
    for (const std::string_view part : parts) {
      if (!part.empty()) write(std::exchange(separator, "."), quote_identifier(part));
    }
  }

  void put_call(const ast::FunctionCall& call) {
    const auto id = respellings_.find(call.name.position - 1);
    write(id == respellings_.end() ? call.name : ast::ObjectName{"pg_catalog", id->second}, "(");
    const size_t positional = call.arguments.size() - call.argument_names.size();
    for (size_t i = 0; i < call.arguments.size(); ++i) {
      write(i == 0 ? "" : ", ", call.is_variadic && i + 1 == call.arguments.size() ? "VARIADIC " : "");
      if (i >= positional) write(quote_identifier(call.argument_names[i - positional]), " => ");
      put(&call.arguments[i]);
    }
    put(")");
  }

  void put_number(std::string_view digits) {
    digits.starts_with('-') ? write("(", digits, ")") : put(digits);
  }

  void fill(std::string_view pattern, ast::Exprs arguments) {
    for (const char& character : pattern) {
      const bool is_argument = character >= '0' && character <= '9';
      is_argument ? put(&arguments[character - '0']) : put(std::string_view(&character, 1));
    }
  }

  [[noreturn]] static void too_large() {
    fail(sqlstate::program_limit_exceeded, "a stored expression can have at most {} parts and {} bytes",
         max_parts, max_bytes);
  }

  const Respellings& respellings_;
  const std::span<const std::string_view> columns_;
  const AddedCasts& casts_;
  const std::optional<Renaming> renaming_;
  std::string text_;
  size_t parts_ = 0;
};

}  // namespace

std::string deparse_expression(const ast::Expr& expression, const Respellings& respellings,
                               std::span<const std::string_view> columns, const AddedCasts& casts) {
  std::string text = Deparser(respellings, columns, casts).text_of(expression);
  // The brackets may make it too deep for the parser, and then nothing could ever be written to the table.
  const ParseTree readable("SELECT " + text);
  return text;
}

std::string deparse_renamed(const ast::Expr& expression, const Renaming& renaming) {
  return Deparser({}, {}, {}, renaming).text_of(expression);
}

}  // namespace spillway::sql
