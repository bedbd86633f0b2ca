#pragma once

#include <optional>

#include "page/key_span.h"

namespace spillway::pool {

// What a caller is going to do with a page. The pool may always give more than was needed.
struct Need {
  static Need whole() { return {}; }
  // Only these keys will be read or changed, so a slice of a leaf will do. It holds the lowest of
  // them at least, and its fences say how many more. Inner pages come whole.
  static Need span(page::KeySpan keys) { return {.keys = keys}; }
  // The same, but it holds the highest of them at least.
  static Need span_from_end(page::KeySpan keys) { return {.keys = keys, .is_from_end = true}; }
  static Need from_to(Bytes first, Bytes last) {
    return {.keys = page::KeySpan{first, last}, .includes_upper = true};
  }
  static Need key(Bytes key) { return from_to(key, key); }
  // The whole page, once: it will be the first to leave again.
  static Need scan() { return {.once = true}; }

  // For a page that the caller has used already. If it has left since, that is no sign that it is hot.
  Need again() const {
    Need need = *this;
    need.is_repeated = true;
    return need;
  }

  bool is_met_by_slice(page::KeySpan fences) const {
    return keys && (is_from_end ? fences.contains_keys_before(keys->upper) : fences.contains(keys->lower));
  }

  std::optional<page::KeySpan> keys;
  bool includes_upper = false;
  bool is_from_end = false;
  bool is_repeated = false;
  bool once = false;
};

}  // namespace spillway::pool
