// Reads a log archive up to a chosen time. It takes each stretch of the log from whichever node archived it.
//   AR1. It yields nothing that was not yet durable at that time, by some node's clock. Where it ends takes a
//        second clock (AK1), so what it has yielded beyond that end must be dropped.
//   AR2. A gap or damage before that time is an error, never taken for the end of the archive, unless
//        no node has anything intact after it, and no note tells of more (AN1).
//   AR3. Damage costs only the chunks that it touches, or the file if that cannot be read, and any node's
//        copy of those will do.
//   AR4. Where it ends depends on the files alone, so nodes that are restored one by one end alike.
//   AR5. Of three servers or more, it does without one that does not answer, and says so. The keepers put
//        their copies of a stretch on different ones.
//   AR6. It yields only log that continues the backup's, whatever other histories the archive holds.
//   AR7. It ends before that time only if nothing was committed in between (AN2). The last log of a writer
//        that nobody has followed is in the notes (AN3).
#pragma once

#include <absl/functional/function_ref.h>

#include "io/environment.h"
#include "storage/backup/rebuild/archive_clocks.h"

namespace spillway::storage {

using TakeRedo = absl::FunctionRef<Status(const ExcerptsByShard&)>;

// Passes on one stretch of the log after the other. The query is from the position of the log's backup.
Result<ArchiveEnd> read_archive(io::Environment& environment, const ArchivedLog& log,
                                const ArchiveQuery& query, TakeRedo take, const ShowProgress& show);

}  // namespace spillway::storage
