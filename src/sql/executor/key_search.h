// KeySearch says which keys of an index a scan wants, in terms of expressions. KeyRanges turns that
// into byte ranges when the scan starts.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "spillway/transaction.h"
#include "sql/executor/key_batch.h"
#include "sql/expression/expression.h"
#include "sql/rows/key_format.h"

namespace spillway::sql {

struct Plan;

struct KeyPart {
  KeyField field;
  const Expression* value = nullptr;
  bool is_list = false;     // The value is an array of alternatives.
  bool finds_null = false;  // For IS NULL. Otherwise a NULL equals nothing.
  bool is_row_key = false;  // The value is a ctid, which is a key as it stands.
};

struct KeyBound {
  const Expression* value = nullptr;
  bool inclusive = true;
};

// A bound on the ranged column, or on one after it. The latter narrows a search only at an inclusive end:
// with a >= 1 AND b > 5 it begins after (1, 5).
struct FurtherBound {
  size_t distance;  // From the ranged column.
  KeyField field;
  bool is_lower;
  KeyBound bound;
};

struct KeySearch {
  // Whether it is a lookup of whole keys, each of which one row has at most.
  bool names_unique_keys_of(const Index& index) const {
    if (!any_of.empty())
      return std::ranges::all_of(any_of,
                                 [&](const KeySearch& one) { return one.names_unique_keys_of(index); });
    return index.is_unique() && equal.size() == index.columns.size() &&
           std::ranges::none_of(equal, &KeyPart::finds_null);
  }

  std::vector<KeyPart> equal;  // The leading columns. At most one is a list.
  // If present, the next column is not NULL, and lies within the bounds or may match the pattern.
  std::optional<KeyField> ranged;
  KeyBound lower;
  KeyBound upper;
  const Expression* like_pattern = nullptr;
  std::vector<FurtherBound> further_bounds;
  // In place of the bounds: a second list. It is left to the filter if the two have too many combinations.
  const Expression* ranged_list = nullptr;

  std::vector<KeySearch> any_of;  // In place of all the above: the keys that any of these wants.
};

// Appends parts that are not lists. False if one equals nothing.
bool append_key_parts(std::span<const KeyPart> parts, EvaluationContext& context, std::string& key);

// A place in a tree that a statement is about to visit.
struct KeyHint {
  bool is_empty() const { return search.equal.empty() && !search.lower.value && !search.upper.value; }
  // As much of it as can be worked out from the expressions that are known.
  KeyHint cut_down_to(absl::FunctionRef<bool(const Expression&)> is_known) const;
  std::vector<const Expression*> expressions() const;

  // The start of a scan is asked for at once. An error in the key is ignored: the statement raises it, if it
  // gets that far.
  void add_to(KeyBatch& keys, EvaluationContext& context, const Plan& plan) const;

  TreeId tree{};              // That of a partitioned table stands for those of its partitions.
  KeySearch search;           // Only single values, and a bound at each end at most.
  bool is_whole_key = false;  // Otherwise it is where a scan in this direction begins.
  Direction direction = Direction::forward;
  std::optional<TreeId> row_tree = {};  // For a whole key of a unique index, if its row is wanted too.
};

class KeyRanges {
 public:
  void compute(const KeySearch& search, EvaluationContext& context);

  // The ranges are disjoint and ascending.
  size_t size() const { return prefixes_.size(); }
  // The bytes of the equal columns: for a search by a whole unique key, that key.
  Bytes prefix(size_t position) const { return prefixes_[position]; }
  // Holds until the next call. Nothing if it is empty.
  std::optional<KeyRange> range(size_t position);

 private:
  // What follows a prefix at one end of its range.
  struct Edge {
    std::string suffix;
    bool inclusive = true;
  };

  void compute_prefixes(std::span<const KeyPart> parts, EvaluationContext& context);
  bool compute_edges(const KeySearch& search, EvaluationContext& context);
  static bool compute_edge(const KeySearch& search, bool is_first, EvaluationContext& context, Edge& edge);
  void compute_union(std::span<const KeySearch> searches, EvaluationContext& context);
  void combine_with_list(const KeySearch& search, EvaluationContext& context);
  void sort_prefixes();

  absl::InlinedVector<std::string, 1> prefixes_;
  Edge first_;
  Edge last_;
  std::vector<std::optional<std::string>>
      ends_;  // If there are any, the ranges lie between the prefixes and these.
  std::string begin_;
  std::string end_;
};

}  // namespace spillway::sql
