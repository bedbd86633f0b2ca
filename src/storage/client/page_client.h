// PageClient is the primary's way to the page stores. Tasks on any worker may call it, and what they
// ask for in one turn shares a message.
//   C1. A page is returned only if its checksum, id and version are right (R2).
//   C2. A request goes to the least busy store that holds the page, and to another as well if the answer is
//       late. So a dead, frozen or lagging store costs milliseconds.
//   C3. The requests under way are bounded, and background ones get few of the places.
//   C4. Given the lineage of its log, it uses and names no store whose pages are of another history (LI3).
//   C5. Reads of pages wait in line while the link of their store is full (see ReplyWindow). That time does
//       not count towards their deadline, as long as pages keep arriving from a store that could serve them.
// It is made and destroyed in a task.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/metrics.h"
#include "io/tasks/sync.h"
#include "page/page_source.h"
#include "storage/client/replica.h"
#include "storage/placement/placement.h"
#include "storage/service/protocol.h"

namespace spillway::storage {

class PageClient final : public page::PageSource {
 public:
  // It connects in the background, and again whenever a connection is lost.
  PageClient(io::Environment& environment, ClusterId cluster, const std::vector<io::Address>& nodes,
             std::optional<log::Lineage> lineage = {});
  ~PageClient() override;

  // It asks the keepers' nodes for every page, until it is given a placement that spreads them.
  void set_nodes(const std::vector<io::Address>& nodes);
  void set_placement(SharedPlacement placement);

  Status read(PageId id, Lsn version, page::Page& out, page::ReadPriority priority,
              io::Deadline deadline) override;
  Status read_as_stored(PageId id, Lsn at_least, page::Page& out, io::Deadline deadline) override;
  Status read_versions(PageId first, Lsn settled_end, std::span<Lsn> out, io::Deadline deadline) override;
  void read_outlines(const page::OutlineQuery& query) override;
  Status read_doubts(page::StoreChoice choice, page::RecordDoubts record) override;
  Location locate(PageId id) override;
  // Whether that store is connected and answers. One that has been asked nothing for a while is probed.
  bool reaches(const io::Address& store);

  void report(MetricsVisitor& visitor) const;

 private:
  struct Link {
    explicit Link(io::Environment& environment) : task(environment) {}
    Replica replica;
    io::TaskGroup task;
  };

  // One request, on its caller's stack.
  struct Call {
    struct Attempt {
      uint64_t connection;
      io::Instant sent_at;
      bool is_answered = false;
    };

    Attempt* attempt_on(const Replica& replica);

    PageId page;
    page::ReadPriority priority;
    io::Message message;
    io::Instant start;
    absl::InlinedVector<Attempt, 3> attempts;
    std::optional<std::string> answer;
    Status failure;
    io::WaitQueue caller;
  };
  using Accept = absl::FunctionRef<Status(Bytes answer)>;

  Result<size_t> take_background_places(io::Deadline deadline);
  Status call(PageId page, MessageKind kind, Bytes request, page::ReadPriority priority,
              io::Deadline deadline, Accept accept);
  Status wait_in_line(Call& call, std::unique_lock<Latch>& lock, io::Deadline& deadline);
  io::Instant last_arrival(PageId page, io::Instant since) const;
  bool must_wait(Call& call, io::Instant now);
  void advance_line(const Replica& replica, io::Instant now);
  Status await_answer(Call& call, std::unique_lock<Latch>& lock, io::Deadline deadline, Accept accept);
  Replica* next_store_for(Call& call, io::Instant now);
  bool send_to_another(Call& call);
  StoreSet holders_of(PageId page) const;
  io::Duration patience() const;

  void link_stores(std::unique_lock<Latch> lock);
  void keep_connected(const io::Address& address, Replica& replica);
  Status check_history(const io::Address& address, io::Channel& channel);
  Status receive_replies(io::Channel& channel, Replica& replica);
  void deliver(const Reply& reply, Replica& replica);

  io::Environment& environment_;
  const ClusterId cluster_;
  const std::optional<log::Lineage> lineage_;
  io::Semaphore places_;
  io::Semaphore background_places_;
  io::Mutex background_turn_;

  Counter pages_read_;
  Counter repeats_;
  Counter refusals_;
  Histogram read_time_;

  Latch latch_;
  absl::flat_hash_map<RequestId, Call*> calls_;
  std::list<Call*> line_;  // C5. The first to come is the first to be sent.
  uint64_t serial_ = 0;    // Numbers requests and connections.
  io::Duration usual_latency_;
  io::Instant last_reply_at_;
  std::vector<io::Address> nodes_;
  std::set<io::Address> strangers_;  // Those whose other history has been logged (C4).
  SharedPlacement placement_;        // Null unless the pages are spread.
  std::map<io::Address, std::unique_ptr<Link>> links_;
  std::vector<Replica*> replicas_;  // In the order of the placement's stores, or else of the nodes.
};

}  // namespace spillway::storage
