#pragma once

#include <absl/functional/function_ref.h>

#include "base/status.h"
#include "page/page.h"
#include "page/redo.h"

namespace spillway::page {

// Applies one record to its page or to a slice of it. The primary, the page stores and the memory
// nodes all use the same code. It does not seal the page.
//   A1. Unless it is a format, the record must follow the page's version exactly. A gap or a repeat
//       is an error, and leaves the page as it was.
//   A2. A record that is malformed, or does not match the page's entries, is an error too, and
//       leaves the page blank: half of a record is never visible.
//   A4. A slice passes over the edits outside its fences. It counts the room that they take, and not the room
//       that they may free.
//   A5. An update whose result fails its proof (ED1) is an error as in A2. Say 0x0105 is zeroed in the primary's
//       memory but for its low byte, and then set to 7. The patch of that byte fits here, and would give 0x0107.
Status apply(const Record& record, Page& page);

// The same without A5, for a copy that is only a cache. The stores check every record in any case, and a cache
// would have to read all of a cold row to change two bytes of it.
Status apply_to_cache(const Record& record, Page& page);

// The same for a caller who must look at the page before each edit, and finds the edit's key in doing so. If
// it gives no position, the record fails as in A2.
using EditSearch = absl::FunctionRef<std::optional<Page::Position>(const Edit&, const Page&)>;
Status apply_to_cache(const Record& record, Page& page, EditSearch search);

// For those who must get past a durable record whether it applies or not. The page takes the record's
// version in any case. If apply() would fail, that error is returned, and the page is quarantined (G5)
// with what can be saved: its earlier content, or no entry if it had none or was to be replaced.
//   A3. The outcome depends only on the page and the record, so all copies of the page stay equal.
//   A6. Each key gets its change if that fits, or if the result is proven to be what was committed (ED1).
//       Otherwise it keeps its value. Nothing is guessed.
// It copies the page first, so try apply() where there is a way to start again.
Status apply_or_quarantine(const Record& record, Page& page);

}  // namespace spillway::page
