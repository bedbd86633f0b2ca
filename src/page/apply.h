#pragma once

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
Status apply(const Record& record, Page& page);

}  // namespace spillway::page
