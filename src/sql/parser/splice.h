// Replacing parts of SQL text, and leaving the rest as it was written.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace spillway::sql {

class Splicer {
 public:
  explicit Splicer(std::string_view text) : text_(text) {}

  // The offsets are those of the original text, and the parts must not overlap.
  void replace(size_t begin, size_t end, std::string replacement);
  // It comes before a replacement that begins there, and after what was inserted there earlier.
  void insert(size_t offset, std::string_view text);
  // Gives the string constant that begins there another value.
  void replace_string(size_t offset, std::string_view value);
  // Where the name that begins there ends. It may be qualified.
  size_t end_of_name(size_t offset) const;

  // That part with its edits, which it forgets. What is inserted at either end belongs to it.
  std::string take(size_t begin, size_t end);
  std::string result() const;

 private:
  enum class Edit : bool { insertion, replacement };

  struct Replacement {
    size_t end;
    std::string text;
  };

  // Where the next word, name or string ends, with the U& and the UESCAPE that it may have.
  size_t end_of_item(size_t offset) const;

  std::string_view text_;
  std::map<std::pair<size_t, Edit>, Replacement> replacements_;
};

}  // namespace spillway::sql
