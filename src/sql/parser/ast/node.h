// The parts that the whole syntax tree is made of (journal/syntax-tree.md). The tree is plain data in the
// arena of its ParseTree. An absent child is a null pointer, and an absent name is empty.
#pragma once

#include <iterator>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <variant>

#include "sql/types/interrupts.h"

namespace spillway::sql::ast {

// A node that is of exactly one of these kinds.
template <typename... Kinds>
struct OneOf {
  // Null if it is of another kind.
  template <typename Kind>
  const Kind* as() const {
    const Kind* const* found = std::get_if<const Kind*>(&content);
    return found == nullptr ? nullptr : *found;
  }

  template <typename Kind>
  bool is() const {
    return std::holds_alternative<const Kind*>(content);
  }

  // Calls the visitor with the node as its own kind. A kind that the visitor forgets fails to compile.
  template <typename Visitor>
  decltype(auto) visit(Visitor&& visitor) const {
    return std::visit([&](const auto* node) -> decltype(auto) { return visitor(*node); }, content);
  }

  std::variant<const Kinds*...> content;
};

// A client chooses its length, so each step of a loop over it is a preemption point (interrupts.h).
template <typename Item>
class List : public std::span<const Item> {
 public:
  struct Iterator {
    using iterator_category = std::forward_iterator_tag;
    using value_type = Item;
    using difference_type = std::ptrdiff_t;

    const Item& operator*() const { return *item; }
    const Item* operator->() const { return item; }
    Iterator& operator++() {
      check_for_interrupts();
      ++item;
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }
    bool operator==(const Iterator&) const = default;

    const Item* item = nullptr;
  };

  using std::span<const Item>::span;

  Iterator begin() const { return {this->data()}; }
  Iterator end() const { return {this->data() + this->size()}; }
};

using Identifiers = List<std::string_view>;

// Of a table, an index, a type, a function or a collation.
struct ObjectName {
  std::string_view schema;
  std::string_view name;
  int position = 0;      // As in SqlError. Only the names of tables, types and called functions have one.
  bool is_only = false;  // ONLY was written before it.
  const struct Signature* signature = nullptr;  // If DDL names a function with its parameters.
  bool is_unlogged = false;                     // Of a new table.
};

// An entry of the lists that COPY, EXPLAIN, WITH (...), BEGIN and CREATE USER take.
struct Option {
  std::string_view name;
  // Nothing if the option was only named. A number or a truth value is given as text, and a list as "".
  std::optional<std::string_view> value;
  Identifiers names;  // If the value is a list.
  bool is_star = false;
};

}  // namespace spillway::sql::ast
