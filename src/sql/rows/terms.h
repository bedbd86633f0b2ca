// The terms by which an inverted index, which SQL calls GIN, finds a value (journal/inverted-indexes.md).
//   TE1. If a value contains another, it has all terms of that one. The reverse need not hold, since a term is
//        a hash and leaves out the shape of arrays. So whoever finds a row by its terms must check it again.
//   TE2. Terms are stored, so they never change.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/types/json/json.h"
#include "sql/types/value.h"

namespace spillway::sql {

enum class IndexTerm : uint64_t {};
using IndexTerms = std::vector<IndexTerm>;

// Also removes repeated ones.
void sort_terms(IndexTerms& terms);

// An entry's key is the term and then the row's key, so the rows of a term lie in the table's order.
void encode_term_entry(IndexTerm term, Bytes row_key, std::string& key);
Bytes row_key_after_term(Bytes entry_key);

// For one part of an index, which must have terms. The methods append to `terms`, and nothing for a NULL.
class TermFormat {
 public:
  TermFormat(const Table& table, const Index& index, size_t part);

  Type type() const { return type_; }
  // Whether it has a term for each string that the operator ? finds.
  bool has_labels() const { return has_labels_; }

  void add_terms_of(Value value, IndexTerms& terms) const;
  // Those that are worth looking for, to find the values that contain this one.
  void add_sought_terms(Value value, IndexTerms& terms) const;
  void add_label(Value text, IndexTerms& terms) const;

 private:
  void add_elements(Value array, IndexTerms& terms) const;
  void add_keys(Json whole, IndexTerms& terms) const;

  Type type_;
  uint64_t seed_;
  bool has_labels_;
};

}  // namespace spillway::sql
