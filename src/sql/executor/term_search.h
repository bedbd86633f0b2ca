// TermSearch says which terms of an inverted index a scan wants, in terms of expressions.
#pragma once

#include <vector>

#include "spillway/transaction.h"
#include "sql/expression/expression.h"
#include "sql/rows/terms.h"

namespace spillway::sql {

// A condition on one part of the index.
struct TermTest {
  // The operators @>, &&, ?, ?& and ?|.
  enum class Kind : uint8_t { contains, overlaps, has_label, has_all_labels, has_any_label };

  Kind kind;
  TermFormat format;
  const Expression* tested;   // Over the row.
  const Expression* operand;  // Known when the scan starts.
};

// A row that passes the tests has all of the first terms, and one of the others if there are any.
struct SoughtTerms {
  bool narrows_nothing() const { return !is_hopeless && all.empty() && any.empty(); }

  IndexTerms all;
  IndexTerms any;                    // Ascending.
  const TermTest* of_any = nullptr;  // The test that has given those.
  bool is_hopeless = false;          // No row can pass.
};

struct TermSearch {
  SoughtTerms compute(EvaluationContext& context) const;

  const Index* index = nullptr;
  std::vector<TermTest> tests;
};

// The entries of one term, from a row's key on.
class TermRange {
 public:
  explicit TermRange(IndexTerm term, Bytes first_row = {});

  KeyRange keys() const { return {begin_, end_.empty() ? std::nullopt : std::optional<Bytes>(end_)}; }

 private:
  std::string begin_;
  std::string end_;
};

// A glance at the index, as Transaction::estimate_size() is.
double estimate_rows_with(IndexTerm term, TreeId tree, Transaction& transaction);
// The terms must narrow something.
double estimate_rows_with(const SoughtTerms& sought, TreeId tree, Transaction& transaction);

}  // namespace spillway::sql
