// Json reads a value of type json or jsonb. Both are held as text (journal/types-for-schemas.md).
//   J1. A json is what its author wrote. A jsonb is in PostgreSQL's canonical form: one space after each
//       comma and colon, numbers as numeric prints them, and each key once, the shorter ones first.
//   J2. Every part of a value is a piece of its text, and is itself a valid value of the same type.
//   J3. The text of a forged row may be malformed. Then any answer will do, but it stays within the text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace spillway::sql {

inline constexpr size_t max_json_depth = 1000;

// Fails with 54001 beyond that.
void check_json_depth(size_t depth);

class Json {
 public:
  // In the order in which jsonb sorts them.
  enum class Kind : uint8_t { null, string, number, boolean, array, object };

  explicit Json(std::string_view text = {});

  std::string_view text() const { return text_; }
  Kind kind() const;
  std::string_view kind_name() const;
  bool is_scalar() const { return kind() < Kind::array; }

  // Of a scalar in a jsonb. Equal ones have the same.
  std::string_view identity() const;

  // Of a string, without its quotes and escapes.
  std::string unquoted() const;
  bool is_string(std::string_view content) const;

  // Of an array or an object.
  size_t size() const;
  // These give nothing for a value of another kind. The last of equal keys counts.
  std::optional<Json> member(std::string_view key) const;
  std::optional<Json> element(int64_t index) const;  // A negative one counts from the end.

 private:
  std::string_view text_;
};

// The elements of an array or the members of an object, in order. A scalar has none.
class JsonParts {
 public:
  explicit JsonParts(Json whole);

  bool next();
  Json key() const { return key_; }
  Json value() const { return value_; }

 private:
  Json take();

  std::string_view rest_;
  bool has_keys_;
  Json key_;
  Json value_;
};

// A step of a path, as a place in an array.
std::optional<int32_t> json_subscript(std::string_view step);

void append_json_string(std::string_view content, std::string& out);

// These take any UTF-8, and fail with 22P02 unless it is JSON (json_parser.cc).
void check_json(std::string_view text);
std::string canonical_json(std::string_view text);
std::string unescape_json_string(std::string_view quoted);

}  // namespace spillway::sql
