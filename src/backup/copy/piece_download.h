#pragma once

#include "backup/format/piece.h"
#include "storage/files/pacer.h"
#include "storage/repair/peers.h"

namespace spillway::backup {

struct PieceDownload {
  const std::string& directory;
  const BackupPlan& plan;
  PieceName name;
  storage::Pacer* pacer = nullptr;  // If the writes must be spread more thinly than the stores send.
  // The base has every page whose version is older than this.
  Lsn base_as_of = no_lsn;
  // If there is one, only the pages that have changed since are fetched, and the others are taken from it.
  std::optional<PieceName> earlier;

  // Returns how many bytes the store sent. Whatever goes wrong at the store is reported as unavailable.
  Result<uint64_t> run(io::Disk& disk, storage::Peers& links, const io::Address& store) const;
};

}  // namespace spillway::backup
