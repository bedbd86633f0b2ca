// PageService answers primaries and other page stores. It runs on the store's worker.
//   V1. A primary is answered only once the node has been admitted (P5). A peer is answered at any
//       time, because what it asks for names the position that the answer must have reached.
//   V2. A request that cannot be answered soon is refused, so that the caller turns elsewhere.
//   V3. A malformed request ends its connection, and nothing else.
//   V4. Each answer bears the point that the pages had reached once it was read (R23). One from the start of
//       the connection would not do, since the store may follow the log of other keepers meanwhile.
#pragma once

#include <functional>

#include "io/tasks/sync.h"
#include "page/transfer/sender.h"
#include "storage/common/redo_source.h"
#include "storage/common/store_options.h"
#include "storage/extents/page_reader.h"
#include "storage/files/log_aware_pacer.h"
#include "storage/service/protocol.h"
#include "storage/service/slow_storage.h"
#include "storage/service/transfer_reader.h"

namespace spillway::storage {

class PageService {
 public:
  PageService(io::Environment& environment, const StoreOptions& options, const ExtentTable& table,
              PageReader& reader, const RedoSource& source, std::function<Status()> check_files)
      : environment_(environment),
        table_(table),
        reader_(reader),
        source_(source),
        check_files_(std::move(check_files)),
        slow_storage_(options.slow_pages_per_second),
        transfer_reader_(environment, reader, source.provenance(), slow_storage_, options.self.role),
        sender_(environment, options.cluster, std::bind_front(&PageService::read_for_transfer, this)),
        unhurried_copies_(options.self.role == StoreRole::beside_keeper ? 64 * MiB : 128 * MiB),
        backups_and_checks_(160 * MiB, options.self.role == StoreRole::beside_keeper ? 80 * MiB : 160 * MiB) {
  }

  // Each until the channel fails.
  void serve_primary(io::Channel& channel) {
    serve(channel, &PageService::answer_primary, room_for_primaries_);
  }
  void serve_peer(io::Channel& channel) { serve(channel, &PageService::answer_peer, room_for_peers_); }
  // It sends pages to memory nodes, on a primary's orders.
  page::PageSender& sender() { return sender_; }

  void report(MetricsVisitor& visitor) const;

 private:
  struct Request {
    io::Channel& channel;
    MessageKind kind;
    RequestId id;
    std::string body;
  };
  using Answer = Status (PageService::*)(const Request&);

  void serve(io::Channel& channel, Answer answer, io::Semaphore& shared_room);
  void handle(const Request& request, Answer answer);
  Status answer_primary(const Request& request);
  Status answer_peer(const Request& request);
  // V4.
  Status reply_with_page(const Request& request, Bytes image);
  Status reply_with_data(const Request& request, Bytes data);

  Status read_point(const Request& request);
  Status read_page(const Request& request);
  Status read_for_transfer(std::span<const page::WantedPage> pages, io::Deadline deadline,
                           page::Images& images);
  size_t store_count() const;
  Status read_versions(const Request& request);
  Status tell_of_doubts(const Request& request);
  Status exchange_doubts(const Request& request);
  Status read_outlines(const Request& request);
  Status read_latest_page(const Request& request);
  Status read_placement(const Request& request);
  Status list_extents(const Request& request);
  Status list_versions(const Request& request);
  Status copy_extent(const Request& request);
  Status copy_changes(const Request& request);
  Status digest_extent(const Request& request);
  Status check_files(const Request& request);
  Status scan_beside_commits(ExtentId extent, Lsn position, Lsn since, absl::FunctionRef<Status(Bytes)> take);

  io::Environment& environment_;
  const ExtentTable& table_;
  PageReader& reader_;
  const RedoSource& source_;
  const std::function<Status()> check_files_;
  SlowStorage slow_storage_;
  TransferReader transfer_reader_;
  page::PageSender sender_;
  // One for all who copy from this store, since its link and its disk also serve misses, and a keeper's
  // commits.
  Pacer unhurried_copies_;
  // Likewise for backups and checks. Three stores together must give a backup 400 MiB a second.
  LogAwarePacer backups_and_checks_;
  // Each request has a task, and a process can map only some 30,000 stacks. Peers cannot take a primary's
  // room.
  io::Semaphore room_for_primaries_{16'384};
  io::Semaphore room_for_peers_{4096};

  Counter pages_sent_;
  Counter backup_bytes_;
  Counter refusals_;
};

}  // namespace spillway::storage
