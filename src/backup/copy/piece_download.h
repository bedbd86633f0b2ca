#pragma once

#include "backup/format/piece.h"
#include "io/environment.h"
#include "storage/files/pacer.h"
#include "storage/repair/peers.h"

namespace spillway::backup {

// Fetches the pages of one extent from a store, and writes them as a piece.
struct PieceDownload {
  std::string directory;
  BackupPlan plan;
  PieceName name;
  // The pieces of the bases, if there are any. They are read first, and left out of it if that fails (PC3).
  PieceChain base;
  // The `as_of` of an earlier piece, or zero. Then only the pages that have changed since are fetched, and the
  // others are taken from that.
  Lsn earlier = no_lsn;

  struct Means {
    BlobStore& blobs;
    io::MasterKeys keys;
    storage::Peers& links;
    storage::Pacer* pacer = nullptr;  // If the writes must be spread more thinly than the stores send.
    bool is_new = false;              // See BlobStore::create().
  };

  // Returns how many bytes the store sent. Whatever goes wrong at the store is reported as unavailable.
  Result<uint64_t> run(const Means& means, const io::Address& store) const;

  static auto fields(auto& d) { return std::tie(d.directory, d.plan, d.name, d.base, d.earlier); }
};

// False if any is damaged or missing, and then it warns that `directory` gets all the pages.
Result<bool> can_read_pieces(BlobStore& blobs, const std::string& directory, const PieceChain& pieces,
                             const io::MasterKeys& keys);

}  // namespace spillway::backup
