// Reads a file of the archive for some shards, and of its packed log only their sections (PL3).
//   AS1. If anything that it reads is amiss, it reads the whole file, and answers as that does.
//   AS2. Of a file that may still grow, it checks the last chunk whole. An append may have been torn there, and
//        stores that are restored one by one must all end at the same place (AR4).
#pragma once

#include "backup/blobs/blob_store.h"
#include "backup/format/archive_format.h"

namespace spillway::backup {

Result<ArchiveExcerpt> read_archive_file(BlobStore& blobs, const std::string& path,
                                         const ArchiveFileName& name, const ArchiveQuery& query,
                                         const io::MasterKeys& keys);

}  // namespace spillway::backup
