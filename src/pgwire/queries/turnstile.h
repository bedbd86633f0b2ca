// Turnstile bounds how many new transactions one worker has under way. With thousands at once, each takes
// so long that its pages leave the cache before it commits. Waiting here, it holds no page and no lock.
// It belongs to one worker.
//   G1. Tasks pass in the order in which they came.
//   G2. Nobody waits for longer than `patience`, and nobody keeps a place from others for longer. So
//       long statements, lock waits and stuck clients do not shut the others out (W4).
#pragma once

#include "io/tasks/intrusive_list.h"
#include "io/tasks/sync.h"

namespace spillway::pgwire {

class alignas(cache_line_bytes) Turnstile {
 public:
  static constexpr size_t places = 128;
  static constexpr io::Duration patience = std::chrono::milliseconds(100);

  // Making one may wait.
  class Pass : public io::ListLinks<Pass> {
   public:
    explicit Pass(Turnstile& turnstile);
    Pass(const Pass&) = delete;
    ~Pass() { give_up_place(); }

   private:
    friend class Turnstile;
    void give_up_place();

    Turnstile& turnstile_;
    bool has_place_ = false;
    io::Deadline expires_;
  };

 private:
  void take_back_expired_places(io::Instant now);

  io::Semaphore free_places_{places};
  io::IntrusiveList<Pass> passes_;  // Those with a place, oldest first.
};

}  // namespace spillway::pgwire
