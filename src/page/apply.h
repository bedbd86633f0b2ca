#pragma once

#include <absl/functional/function_ref.h>

#include "base/status.h"
#include "page/page.h"
#include "page/redo.h"

namespace spillway::page {

// Applies one record to its page or to a slice of it. The primary, the page stores and the memory
// nodes all use this one function. It does not seal the page.
//   A1. Unless it is a format, the record must follow the page's version exactly. A gap or a repeat
//       is an error, and leaves the page as it was.
//   A2. A record that is malformed, or does not match the page's entries, is an error too, and
//       leaves the page blank: half of a record is never visible.
//   A4. A slice passes over the edits outside its fences. It counts the room that they take, and not the room
//       that they may free.
Status apply(const Record& record, Page& page);

// The same for a caller who must look at the page before each edit, and finds the edit's key in doing so. If
// it gives no position, the record fails as in A2.
using EditSearch = absl::FunctionRef<std::optional<Page::Position>(const Edit&, const Page&)>;
Status apply(const Record& record, Page& page, EditSearch search);

// For those who must get past a durable record whether it applies or not. The page takes the record's
// version in any case. If apply() would fail, that error is returned, and the page is quarantined (G5)
// with what can be saved: its earlier content, or no entry if it had none or was to be replaced.
//   A3. The outcome depends only on the page and the record, so all copies of the page stay equal.
// It copies the page first, so try apply() where there is a way to start again.
Status apply_or_quarantine(const Record& record, Page& page);

}  // namespace spillway::page
