// A receive that stays in the kernel for message after message, into buffers that a ring's sockets share. It
// saves setting up a request, and taking it down, for each message of a client.
//   MR1. Bytes stay in the shared buffers until they are read, so a flood takes no more memory. If the
//        buffers run out, or a message fills one, the receive ends, and its socket goes back to single
//        receives.
//   MR2. The ring that started it delivers to it. A task of any worker may read from it (N1 in io/network.h).
#pragma once

#include <liburing.h>

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "base/latch.h"
#include "base/lazy_memory.h"
#include "io/real/descriptor.h"
#include "io/tasks/wakeup.h"

namespace spillway::io {

class ProvidedBuffers {
 public:
  static constexpr uint16_t group = 0;
  // An odd number of cache lines, so that the beginnings of the buffers do not share a few cache sets.
  static constexpr size_t buffer_bytes = 17 * cache_line_bytes;

  // Null if the kernel refuses, as it does beyond the limit of locked memory.
  static std::shared_ptr<ProvidedBuffers> register_with(io_uring& ring);

 private:
  friend class MultishotReceive;

  static constexpr uint16_t count = 256;
  static constexpr size_t list_bytes = count * sizeof(io_uring_buf);
  static constexpr uint16_t none = count;

  struct Filled {
    uint16_t begin;
    uint16_t end;
    uint16_t next;
  };

  char* buffer(uint16_t id) const { return memory_.data() + list_bytes + id * buffer_bytes; }
  void provide(uint16_t id);

  Latch latch_;  // Guards all of its MultishotReceives too.
  const LazyMemory memory_{list_bytes + count * buffer_bytes, Growth::gradual};
  std::array<Filled, count> filled_;
};

class alignas(cache_line_bytes) MultishotReceive {
 public:
  explicit MultishotReceive(std::shared_ptr<ProvidedBuffers> buffers) : buffers_(std::move(buffers)) {}

  // As recv(), with errors negated, and -ECANCELED if the deadline or the task's cancellation came first.
  // Nothing once the receive has ended and all is read.
  std::optional<int> read(std::span<char> into, Deadline deadline);
  // Ends it for good. The descriptor stays open until the kernel has let go of the request.
  void abandon(Descriptor socket);

  // For the ring. True if it should cancel the request.
  bool deliver(const io_uring_cqe& completion);

 private:
  size_t take_filled(std::span<char> into);
  void give_back_first();

  Wakeup news_;
  const std::shared_ptr<ProvidedBuffers> buffers_;
  uint16_t first_ = ProvidedBuffers::none;
  uint16_t last_ = ProvidedBuffers::none;
  bool is_awaited_ = false;
  bool is_cancelled_ = false;
  bool has_ended_ = false;
  int failure_ = 0;
  std::optional<Descriptor> abandoned_socket_;
};

}  // namespace spillway::io
