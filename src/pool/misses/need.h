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
  static Need key(Bytes key) { return {.keys = page::KeySpan{key, key}, .includes_upper = true}; }
  // The whole page, once: it will be the first to leave again.
  static Need scan() { return {.once = true}; }

  std::optional<page::KeySpan> keys;
  bool includes_upper = false;
  bool once = false;
};

}  // namespace spillway::pool
