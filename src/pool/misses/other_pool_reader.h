// OtherPoolReader serves a primary's misses from a warm standby's memory nodes, while its own are late or lost
// (R16). Storage gives a tenth of the pages that a pool does, so it would saturate. Any thread may call it.
//   OP1. It is a guest there, and changes nothing (S7 in memory/service.h).
//   OP2. A copy passes the same checks as one from the primary's own nodes (R2). It may lack the redo that the
//        standby has yet to replay, and is then rolled forward from the log's tail.
//   OP3. A fetch that it takes ends with the page, or goes on to storage as soon as it fails or is late (R4).
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "memory/listener.h"
#include "pool/misses/loader.h"

namespace spillway::pool {

class OtherPoolReader : private memory::Listener {
 public:
  using MakeTier = std::function<std::unique_ptr<memory::RemoteTier>(memory::Listener&)>;

  // `is_refilling` tells of the primary's own pool.
  OtherPoolReader(const Loader::Parts& parts, const Screen& screen, Loader& loader, MakeTier make_tier,
                  std::function<bool()> is_refilling)
      : parts_(parts),
        screen_(screen),
        loader_(loader),
        make_tier_(std::move(make_tier)),
        is_refilling_(std::move(is_refilling)) {}
  void stop();

  // One task at a time may call it.
  void set_members(const std::vector<memory::Member>& members);
  // Under the latch of an entry that its holder has not served. False if storage should be asked.
  bool try_fetch(PageId id, const Entry& entry);
  uint64_t reads() const { return reads_.value(); }

 private:
  bool is_own_pool_at_fault(PageId id, const Entry& entry) const;
  // False unless the fetch has ended.
  bool install(const memory::Operation& fetch, Bytes copy);

  void before_answers(std::span<const uint64_t>) override {}
  void on_answer(const memory::Operation& fetch, memory::Holder, memory::Outcome outcome,
                 Bytes copy) override;
  void on_overdue(const memory::Operation& fetch) override { loader_.go_on_to_storage(fetch.page); }
  void on_unanswered(const memory::Operation& fetch, memory::Holder) override { on_overdue(fetch); }

  const Loader::Parts parts_;
  const Screen& screen_;
  Loader& loader_;
  const MakeTier make_tier_;
  const std::function<bool()> is_refilling_;
  std::vector<memory::Member> members_;
  std::unique_ptr<memory::RemoteTier> nodes_;  // Null until there is another pool.
  std::atomic<bool> has_nodes_ = false;
  Counter reads_;
};

}  // namespace spillway::pool
