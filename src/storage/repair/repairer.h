// Repairer gets from other page stores what this one lacks: single pages that the disk has damaged,
// and whole extents after a wipe or a long absence. The peers keep running, and hold nothing for us
// between requests. It runs on the store's worker.
//   E1. An extent's redo is buffered from before its copy is asked for, and the copy is at least that
//       recent. So copy and redo overlap, and never leave a gap.
//   E2. A peer that fails costs one try. The next try goes to another.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "log/redo_feed.h"
#include "storage/client/peer_link.h"
#include "storage/extents/page_reader.h"
#include "storage/files/pacer.h"
#include "storage/store_options.h"

namespace spillway::storage {

class Repairer {
 public:
  Repairer(io::Environment& environment, const StoreOptions& options, ExtentTable& table, BlockFile& file,
           PageReader& reader, const log::RedoFeed& feed);

  // Until the task is cancelled.
  void run();

  void report(MetricsVisitor& visitor) const;

 private:
  struct Peer {
    std::optional<PeerLink> link;
    std::optional<io::Instant> failed_at;
  };

  Status repair_all();
  Status learn_extents();
  Status copy_extent(Extent& extent);
  Result<Run::WithVersions> write_copy(PeerLink& link, ExtentId id, Lsn position);
  Status repair_pages(Extent& extent);
  Status repair_page(Extent& extent, Slot slot);

  Status ask_any_peer(absl::FunctionRef<Status(PeerLink&)> request);
  Status ask(const io::Address& address, absl::FunctionRef<Status(PeerLink&)> request);
  std::vector<io::Address> peers_in_order();

  io::Environment& environment_;
  const StoreOptions& options_;
  ExtentTable& table_;
  BlockFile& file_;
  PageReader& reader_;
  const log::RedoFeed& feed_;

  Pacer pacer_;
  std::map<io::Address, Peer> peers_;
  size_t turn_ = 0;

  Counter copied_extents_;
  Counter repaired_pages_;
};

}  // namespace spillway::storage
