#include "sql/executor/term_search.h"

#include <algorithm>
#include <cmath>

#include "sql/executor/table_statistics.h"
#include "sql/expression/arrays.h"

namespace spillway::sql {
namespace {

IndexTerms terms_wanted_by(const TermTest& test, Value operand) {
  IndexTerms terms;
  if (test.kind == TermTest::Kind::contains || test.kind == TermTest::Kind::overlaps) {
    test.format.add_sought_terms(operand, terms);
  } else if (test.kind == TermTest::Kind::has_label) {
    test.format.add_label(operand, terms);
  } else {
    for (const Value label : elements_of(Array(operand))) test.format.add_label(label, terms);
  }
  sort_terms(terms);
  return terms;
}

}  // namespace

SoughtTerms TermSearch::compute(EvaluationContext& context) const {
  SoughtTerms sought;
  for (const TermTest& test : tests) {
    const Value operand = test.operand->evaluate(context);
    if (operand.is_null()) return {.is_hopeless = true};
    IndexTerms terms = terms_wanted_by(test, operand);
    const bool needs_one =
        test.kind == TermTest::Kind::overlaps || test.kind == TermTest::Kind::has_any_label;
    if (needs_one && terms.empty()) return {.is_hopeless = true};
    if (!needs_one || terms.size() == 1) {
      sought.all.insert(sought.all.end(), terms.begin(), terms.end());
    } else if (sought.any.empty() || terms.size() < sought.any.size()) {
      sought.any = std::move(terms);
      sought.of_any = &test;
    }
  }
  sort_terms(sought.all);
  return sought;
}

TermRange::TermRange(IndexTerm term, Bytes first_row) {
  encode_term_entry(term, first_row, begin_);
  if (const auto number = static_cast<uint64_t>(term); number != UINT64_MAX)
    encode_term_entry(IndexTerm{number + 1}, {}, end_);
}

double estimate_rows_with(IndexTerm term, TreeId tree, Transaction& transaction) {
  constexpr double entries_per_leaf = 500;
  return count_rows(transaction.estimate_size(tree, TermRange(term).keys()), entries_per_leaf);
}

double estimate_rows_with(const SoughtTerms& sought, TreeId tree, Transaction& transaction) {
  constexpr size_t most_glances = 8;
  // Each further term rules out rows, but the entries of the rarest are still stepped over.
  constexpr size_t most_gain_of_further_terms = 4;
  if (sought.is_hopeless) return 0;
  double least = HUGE_VAL;
  for (const IndexTerm term : std::span(sought.all).first(std::min(sought.all.size(), most_glances)))
    least = std::min(least, estimate_rows_with(term, tree, transaction));
  if (const size_t glances = std::min(sought.any.size(), most_glances); glances > 0) {
    double sum = 0;
    for (const IndexTerm term : std::span(sought.any).first(glances))
      sum += estimate_rows_with(term, tree, transaction);
    least = std::min(least, sum * static_cast<double>(sought.any.size()) / static_cast<double>(glances));
  }
  const size_t lists = sought.all.size() + (sought.any.empty() ? 0 : 1);
  return least / static_cast<double>(std::min(lists, most_gain_of_further_terms));
}

}  // namespace spillway::sql
