#include "sql/expression/definition/printer.h"

#include <span>

#include "sql/parser/identifiers.h"
#include "sql/types/arena.h"
#include "sql/types/interrupts.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

using enum TermKind;

// Most places show the casts that the user did not write, and some hide them.
enum class ImplicitCasts : uint8_t { shown, hidden };
using enum ImplicitCasts;

// Zero for all but the five arithmetic operators.
int precedence_of(const Term& term) {
  if (term.arguments.size() != 2) return 0;
  if (term.text == "+" || term.text == "-") return 1;
  return term.text == "*" || term.text == "/" || term.text == "%" ? 2 : 0;
}

std::string type_name_of(const Term& term) {
  return term.type_name.empty() ? to_string_as_cast(term.type) : term.type_name;
}

bool is_connective(const Term& term) {
  return term.kind == conjunction || term.kind == disjunction || term.kind == negation;
}

// For Brackets::fewer.
bool needs_brackets(const Term& term, const Term& parent) {
  switch (term.kind) {
    case domain_cast:
    case other_cast:
      return needs_brackets(*term.arguments[0], term);
    case operation:
      if (parent.kind == operation) {
        const int own = precedence_of(term);
        const int outer = precedence_of(parent);
        return own == 0 || outer == 0 || own < outer || (own == outer && parent.arguments[0].get() != &term);
      }
      return !is_connective(parent);
    case null_test:
    case truth_test:
    case distinction:
      return !is_connective(parent);
    case conjunction:
    case negation:
      return parent.kind != conjunction && parent.kind != disjunction;
    case disjunction:
      return parent.kind != disjunction;
    case quantified:
    case row_order:
    case collation:
      return true;
    default:
      return false;
  }
}

// For the fields of a ROW. PostgreSQL writes NULL::unknown there, which we could not read back.
std::vector<TermPointer> with_bare_nulls(std::vector<TermPointer> fields) {
  for (TermPointer& field : fields) {
    if (field->kind == TermKind::null && field->type.is(TypeId::unknown))
      field = std::make_shared<Term>(Term{TermKind::word, TypeId::unknown, "NULL"});
  }
  return fields;
}

class Printer {
 public:
  explicit Printer(Brackets brackets) : has_all_brackets_(brackets == Brackets::all) {}

  std::string take() { return std::move(out_); }

  void print(const Term& term, ImplicitCasts casts) {
    check_for_interrupts();
    check_value_size(out_.size());  // Nested BETWEENs double the text at each level.
    switch (term.kind) {
      case literal:
      case null:
        return print_literal(term);
      case column:
        out_ += quote_identifier(term.text);
        return;
      case word:
        out_ += term.text;
        return;
      case call:
        return print_list(term.text + "(",
                          term.text == "ROW" ? with_bare_nulls(term.arguments) : term.arguments,
                          term.type_name.empty() ? ")" : ")::" + term.type_name);
      case labelled:
        return print_list(term.text, term.arguments, "");
      case sql_call:
        return print_sql_call(term);
      case list:
        print_list("ARRAY[", term.arguments, "]");
        if (term.arguments.empty()) out_ += "::" + type_name_of(term);
        return;
      case subscript:
        print_list("(", std::span(term.arguments).first(1), ")[");
        print(*term.arguments[1], hidden);
        if (term.arguments.size() > 2) {
          out_ += ':';
          print(*term.arguments[2], hidden);
        }
        out_ += ']';
        return;
      case row_order: {
        const std::span<const TermPointer> fields = term.arguments;
        print_list("(ROW(", fields.first(fields.size() / 2), ") " + term.text);
        return print_list(" ROW(", fields.last(fields.size() / 2), "))");
      }
      case choice:
        return print_case(term.arguments);
      case function_cast:
      case domain_cast:
      case other_cast:
        return print_cast(term, casts);
      case conjunction:
      case disjunction:
        return print_connective(term);
      case operation:
      case quantified:
      case distinction:
      case negation:
      case null_test:
      case truth_test:
      case collation:
        open();
        print_operator(term, casts);
        return close();
    }
  }

 private:
  static constexpr size_t indent_step = 4;

  void open() { out_ += has_all_brackets_ ? "(" : ""; }
  void close() { out_ += has_all_brackets_ ? ")" : ""; }

  void print_operand(const Term& parent, size_t position, ImplicitCasts casts) {
    const Term& operand = *parent.arguments[position];
    const bool is_bracketed = !has_all_brackets_ && needs_brackets(operand, parent);
    if (is_bracketed) out_ += '(';
    print(operand, casts);
    if (is_bracketed) out_ += ')';
  }

  void print_operator(const Term& term, ImplicitCasts casts) {
    if (term.kind == negation) {
      out_ += "NOT ";
      print_operand(term, 0, hidden);
    } else if (term.kind == collation) {
      print_operand(term, 0, casts);
      out_ += " COLLATE " + term.text;
    } else if (term.kind == operation && term.arguments.size() == 1) {
      out_ += term.text + " ";
      print_operand(term, 0, shown);
    } else {
      print_operand(term, 0, term.kind == truth_test ? hidden : shown);
      out_ += " " + term.text;
      if (term.arguments.size() == 1) return;
      out_ += term.kind == quantified ? " (" : " ";
      print_operand(term, 1, shown);
      if (term.kind == quantified) out_ += ')';
    }
  }

  void print_connective(const Term& term) {
    const size_t count = term.arguments.size();
    for (size_t level = 0; level < (term.nests_to_the_left ? count - 1 : 1); ++level) open();
    for (size_t i = 0; i < count; ++i) {
      if (i > 0) out_ += term.kind == conjunction ? " AND " : " OR ";
      print_operand(term, i, hidden);
      if (i + 1 == count || (term.nests_to_the_left && i > 0)) close();
    }
  }

  void print_list(std::string_view before, std::span<const TermPointer> items, std::string_view after) {
    out_ += before;
    std::string_view separator;
    for (const TermPointer& item : items) {
      out_ += std::exchange(separator, ", ");
      print(*item, shown);
    }
    out_ += after;
  }

  // True if the text would be read back as the same type without a cast.
  bool print_bare_literal(const Term& term) {
    if (term.kind == null) {
      out_ += "NULL";
      return false;
    }
    if (term.type.is(TypeId::boolean)) {
      out_ += term.text == "t" ? "true" : "false";
      return true;
    }
    const bool is_plain_number = (term.type.is(TypeId::int4) || (term.type.is(TypeId::numeric) &&
                                                                 term.text.find('.') != std::string::npos)) &&
                                 is_digit(term.text.front());
    out_ += is_plain_number ? term.text : quote_literal(term.text);
    return is_plain_number || term.type.is(TypeId::unknown);
  }

  void print_literal(const Term& term) {
    if (!print_bare_literal(term)) out_ += "::" + type_name_of(term);
  }

  void print_cast(const Term& cast, ImplicitCasts casts) {
    if (cast.is_implicit && casts == hidden) return print_operand(cast, 0, hidden);
    const Term& operand = *cast.arguments[0];
    if (operand.is_literal() && operand.type == cast.type.unmodified() && cast.kind != domain_cast) {
      print_bare_literal(operand);
    } else {
      open();
      print_operand(cast, 0, hidden);
      close();
    }
    out_ += "::" + cast.text;
  }

  void print_sql_call(const Term& term) {
    const Terms& arguments = term.arguments;
    const auto add = [&](std::string_view before, size_t position) {
      if (position >= arguments.size()) return;
      out_ += before;
      print(*arguments[position], hidden);
    };
    if (term.text == "timezone") {
      out_ += '(';
      print_operand(term, 1, hidden);
      out_ += " AT TIME ZONE ";
      print_operand(term, 0, hidden);
    } else if (term.text == "extract") {
      add("EXTRACT(" + arguments[0]->text + " FROM ", 1);
    } else if (term.text == "position") {
      add("POSITION((", 1);
      add(") IN (", 0);
      out_ += ')';
    } else if (term.text == "substring") {
      add("SUBSTRING(", 0);
      add(" FROM ", 1);
      add(" FOR ", 2);
    } else if (term.text.ends_with("trim")) {
      out_ += term.text == "btrim" ? "TRIM(BOTH" : term.text == "ltrim" ? "TRIM(LEADING" : "TRIM(TRAILING";
      add(" ", 1);
      add(" FROM ", 0);
    } else {
      print_list(quote_identifier(term.text) + "(", arguments, "");
    }
    out_ += ')';
  }

  void print_case(std::span<const TermPointer> parts) {
    begin_line("CASE");
    indent_ += indent_step;
    if (parts.size() % 2 == 0) {
      out_ += ' ';
      print(*parts[0], shown);
      parts = parts.subspan(1);
    }
    for (; parts.size() > 1; parts = parts.subspan(2)) {
      begin_line("WHEN ");
      print(*parts[0], hidden);
      out_ += " THEN ";
      print(*parts[1], shown);
    }
    begin_line("ELSE ");
    print(*parts[0], shown);
    indent_ -= indent_step;
    begin_line("END");
  }

  // Beyond a limit, the indent starts again from the left and grows more slowly.
  void begin_line(std::string_view keyword) {
    constexpr size_t limit = 40;
    out_.erase(out_.find_last_not_of(' ') + 1);
    out_ += '\n';
    out_.append(indent_ < limit ? indent_ : (indent_ - limit) / indent_step % limit, ' ');
    out_ += keyword;
  }

  const bool has_all_brackets_;
  std::string out_;
  size_t indent_ = 0;
};

}  // namespace

std::string print_term(const Term& term, Brackets brackets) {
  Printer printer(brackets);
  printer.print(term, hidden);
  return printer.take();
}

}  // namespace spillway::sql
