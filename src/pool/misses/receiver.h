// Receiver hears from the links what became of operations on memory nodes. It corrects the holders in the
// directory, and brings each copy to the Loader.
//   RC1. A link passes a copy unopened to the worker that asked for it. Only a scan's pages does it install
//        itself, which saves copying them, and checks them on as many cores as have links.
//   RC2. A fetch that fails or is late goes to storage at once, without waiting for that worker (R4).
//   RC3. On a standby, a copy of another version may only have lost a race with replay, and gets a second
//        chance (L6).
//   RC4. The holders are for the owner of the nodes to know. A guest goes on presuming that a copy is at its
//        home.
#pragma once

#include <deque>

#include "memory/listener.h"
#include "pool/misses/answer_queue.h"
#include "pool/misses/loader.h"

namespace spillway::pool {

class Receiver : public memory::Listener {
 public:
  Receiver(io::Environment& environment, const Loader::Parts& parts, const Screen& screen, Loader& loader);
  void stop();

  void before_answers(std::span<const uint64_t> tags) override;
  void on_answer(const memory::Operation& operation, memory::Holder holder, memory::Outcome outcome,
                 Bytes copy) override;
  void on_overdue(const memory::Operation& fetch) override;
  void on_unanswered(const memory::Operation& operation, memory::Holder holder) override;

 private:
  // On a link's thread.
  void pass_on(const FetchAnswer& answer);
  void fall_back_on_storage(const memory::Operation& fetch);
  void fetch_elsewhere(const memory::Operation& fetch, memory::Holder awaiting, memory::Holder old_holder);
  bool follow_move(const memory::Operation& fetch, memory::Holder asked);
  void fetch_again(memory::Operation fetch, memory::Holder node);

  // On the worker of a queue, or for a scan on the link's.
  void take_answers(std::span<const FetchAnswer> answers);
  void take_copy(const FetchAnswer& answer);
  std::optional<Verdict> open_and_screen(const FetchAnswer& answer, page::Page& copy);
  // Nothing if there is no frame.
  std::optional<Verdict> take_whole_page(const FetchAnswer& answer);
  std::optional<Verdict> take_slice(const FetchAnswer& answer);

  void retry_after_race(const FetchAnswer& answer);
  bool install_once_replayed(const memory::Operation& fetch, const page::Page& copy);
  void reject(PageId id, memory::Holder holder);
  void disown(PageId id, memory::Holder holder);

  const Loader::Parts parts_;
  const Screen& screen_;
  Loader& loader_;
  std::deque<AnswerQueue> queues_;  // One for each worker.
  io::TaskGroup races_;
};

}  // namespace spillway::pool
