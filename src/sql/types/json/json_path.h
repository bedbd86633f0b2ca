// JsonPath is the one kind of jsonpath that is supported: a test, in lax mode, whether what some steps lead to
// equals a constant, as in $.segments[0] == "users". A value of the type is held as its canonical text.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/types/json/json.h"

namespace spillway::sql {

class JsonPath {
 public:
  // Fails with 0A000 for anything else.
  explicit JsonPath(std::string_view text);

  // As PostgreSQL writes it.
  std::string text() const;
  // Nothing if no value is equal, and some cannot be compared with the constant.
  std::optional<bool> matches(Json document) const;

 private:
  struct AllElements {};
  using Step = std::variant<std::string, int32_t, AllElements>;

  std::vector<Step> steps_;
  std::string constant_;  // A scalar, as a jsonb.
};

}  // namespace spillway::sql
