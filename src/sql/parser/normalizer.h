// Normalizer replaces the literals of an unprepared statement with parameters, without running the
// parser, so that statements which differ only in their literals can share a cached plan.
//   L1. If text() can be prepared with types(), then running it with literals() as its parameters,
//       in text format, means what the original means.
//   L2. It may not be preparable: the 10 of varchar(10) must be a constant, and so must that of a
//       sort key random() * 10 (Planner::note_key). On any error while preparing, the caller uses the
//       original, which also gives the right error.
// A normalizer that is reused allocates nothing.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"

namespace spillway::sql {

class Normalizer {
 public:
  // False unless `sql` is one SELECT, INSERT, UPDATE or DELETE in plain enough spelling.
  bool normalize(std::string_view sql);

  // These hold until the next call. The literals point into `sql`.
  std::string_view text() const { return std::string_view(key_).substr(0, text_bytes_); }
  std::span<const Type> types() const { return types_; }
  std::span<const std::string_view> literals() const { return literals_; }
  // Stands for text() and types() together, and equals no SQL text.
  std::string_view cache_key() const { return key_; }

 private:
  void replace(std::string_view preceding_text, std::string_view literal, Type type);

  std::string key_;
  size_t text_bytes_ = 0;
  std::vector<Type> types_;
  std::vector<std::string_view> literals_;
};

}  // namespace spillway::sql
