// KeySearch says which keys of an index a scan wants, in terms of expressions. KeyRanges turns that
// into byte ranges when the scan starts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "spillway/transaction.h"
#include "sql/expression/expression.h"
#include "sql/rows/key_format.h"

namespace spillway::sql {

struct KeyPart {
  KeyField field;
  const Expression* value = nullptr;
  bool is_list = false;  // The value is an array of alternatives.
};

struct KeyBound {
  const Expression* value = nullptr;
  bool inclusive = true;
};

struct KeySearch {
  std::vector<KeyPart> equal;  // The leading columns. At most one is a list.
  // If present, the next column is not NULL, and lies within the bounds or may match the pattern.
  std::optional<KeyField> ranged;
  KeyBound lower;
  KeyBound upper;
  const Expression* like_pattern = nullptr;
};

// Appends parts that are not lists. False if one is NULL, which equals nothing.
bool append_key_parts(std::span<const KeyPart> parts, EvaluationContext& context, std::string& key);

// A place in a tree that a statement is about to visit.
struct KeyHint {
  // Starts to fetch it. An error in the key is ignored: the statement raises it, if it gets that far.
  void prefetch(Transaction& transaction, EvaluationContext& context, std::string& buffer) const;

  TreeId tree{};
  std::vector<KeyPart> parts;
  bool is_whole_key = true;  // Otherwise all the keys that begin with the parts are wanted.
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

  std::vector<std::string> prefixes_;
  Edge first_;
  Edge last_;
  std::string begin_;
  std::string end_;
};

}  // namespace spillway::sql
