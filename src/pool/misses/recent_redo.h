// Each redo record names the one before it of the same page. These functions follow that chain through the
// log's tail. They never suspend, so the caller may hold latches.
#pragma once

#include <optional>

#include "log/tail_view.h"
#include "page/page.h"

namespace spillway::pool {

// The page's last version before `position`, if `version` follows from that by edits alone. Nothing if the
// page was split, merged or formatted in between, or if the tail has lost a record.
std::optional<Lsn> version_before_edits(const log::TailView& tail, Lsn version, Lsn position);

// Applies the records that the copy lacks. False if they do not lead back to it, or do not apply. The copy
// then has another version, or is blank.
bool roll_forward(const log::TailView& tail, page::Page& copy, Lsn version);

// Builds that version from nothing, if the page was formatted at most so many records before it.
bool rebuild(const log::TailView& tail, PageId id, Lsn version, size_t most_records, page::Page& out);

}  // namespace spillway::pool
