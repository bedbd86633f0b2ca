#include "io/real/uring.h"

#include <absl/container/flat_hash_set.h>
#include <liburing.h>
#include <poll.h>
#include <sanitizer/linux_syscall_hooks.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <mutex>

#include "base/check.h"
#include "base/memory_account.h"
#include "io/real/multishot.h"

namespace spillway::io {
namespace {

// Rings count as locked memory, of which a user's processes get 8 MiB together: this size takes
// 28 KiB. A full submission queue is sent early, and the kernel keeps completions that overflow.
constexpr unsigned submission_entries = 128;
constexpr unsigned completion_entries = 512;

// The low bits of a request's data. Without them it is the address of a Completion, or null.
constexpr uint64_t doorbell_tag = 1;
constexpr uint64_t multishot_tag = 2;

// liburing maps and unmaps with system calls of its own, which ThreadSanitizer does not see. This shows
// it that a ring which gets the address of an earlier one comes after it.
constinit std::mutex mapping_rings;

Completion* completion_of(const io_uring_cqe& entry) {
  return (entry.user_data & (doorbell_tag | multishot_tag)) == 0
             ? reinterpret_cast<Completion*>(entry.user_data)
             : nullptr;
}

MultishotReceive* multishot_receive_of(const io_uring_cqe& entry) {
  return (entry.user_data & multishot_tag) != 0
             ? reinterpret_cast<MultishotReceive*>(entry.user_data - multishot_tag)
             : nullptr;
}

void check_entered(int result) {
  CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EBUSY || result == -EAGAIN);
}

struct Preparation {
  void operator()(const operation::Receive& call) const {
    io_uring_prep_recv(entry, socket, call.buffer.data(), call.buffer.size(), 0);
    if (call.is_probably_empty) entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
  }
  void operator()(const operation::Send& call) const {
    io_uring_prep_send(entry, socket, call.bytes.data(), call.bytes.size(), MSG_NOSIGNAL);
  }
  void operator()(const operation::Accept& call) const {
    io_uring_prep_accept(entry, socket, call.peer->raw(), &call.peer->size, SOCK_CLOEXEC);
  }
  void operator()(const operation::Connect& call) const {
    io_uring_prep_connect(entry, socket, call.remote->raw(), call.remote->size);
  }
  void operator()(const operation::Open& call) const {
    io_uring_prep_openat(entry, AT_FDCWD, call.path, call.flags, call.mode);
  }
  void operator()(const operation::Close& call) const {
    // The sanitizer does not see the ring, and would take the descriptor's next life for a race with this
    // one.
    if constexpr (__has_feature(thread_sanitizer)) __sanitizer_syscall_pre_close(call.file);
    io_uring_prep_close(entry, call.file);
    io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
  }
  void operator()(const operation::Read& call) const {
    io_uring_prep_read(entry, call.file, call.buffer.data(), call.buffer.size(), call.offset);
  }
  void operator()(const operation::Write& call) const {
    io_uring_prep_write(entry, call.file, call.bytes.data(), call.bytes.size(), call.offset);
    entry->rw_flags = call.flags;
  }
  void operator()(const operation::Sync& call) const {
    io_uring_prep_fsync(entry, call.file, call.is_only_data ? IORING_FSYNC_DATASYNC : 0);
  }
  void operator()(const operation::Allocate& call) const {
    io_uring_prep_fallocate(entry, call.file, call.mode, static_cast<off_t>(call.offset),
                            static_cast<off_t>(call.bytes));
  }
  void operator()(const operation::Rename& call) const { io_uring_prep_rename(entry, call.from, call.to); }
  void operator()(const operation::Unlink& call) const { io_uring_prep_unlink(entry, call.path, call.flags); }
  // The ring hands every madvise to one of the kernel's threads.
  void operator()(const operation::Populate& call) const {
    io_uring_prep_madvise(entry, call.memory.data(), std::ssize(call.memory), MADV_POPULATE_WRITE);
  }

  io_uring_sqe* entry;
  int socket = -1;
};

class Uring final : public Ring {
 public:
  Uring(const io_uring& ring, int doorbell) : ring_(ring), doorbell_(doorbell) { listen_to_doorbell(); }
  ~Uring() override;

  void start(const BlockingOperation& operation, Completion* completion) override;
  std::shared_ptr<MultishotReceive> start_multishot_receive(const Descriptor& socket) override;
  void poll() override;
  void sleep_until(Instant wake_time) override;
  void deliver_completions() override;

 private:
  void queue(SocketRequest& request) override;
  void cancel(SocketRequest& request) override { cancel(reinterpret_cast<uintptr_t>(&request.completion)); }
  void cancel(uint64_t user_data);
  io_uring_sqe* next_entry();
  void listen_to_doorbell();
  bool kernel_has_news() const;
  void collect_the_rest();
  void deliver(MultishotReceive& receive, const io_uring_cqe& entry);

  io_uring ring_;
  const int doorbell_;
  std::optional<std::shared_ptr<ProvidedBuffers>> buffers_;  // Most rings never need them.
  absl::flat_hash_set<std::shared_ptr<MultishotReceive>> multishot_receives_;
};

Uring::~Uring() {
  io_uring_submit(&ring_);
  const std::lock_guard guard(mapping_rings);
  io_uring_queue_exit(&ring_);
}

void Uring::start(const BlockingOperation& operation, Completion* completion) {
  io_uring_sqe* const entry = next_entry();
  std::visit(Preparation{entry}, operation);
  io_uring_sqe_set_data(entry, completion);
}

void Uring::queue(SocketRequest& request) {
  io_uring_sqe* const entry = next_entry();
  std::visit(Preparation{entry, request.socket.number()}, request.operation);
  io_uring_sqe_set_data(entry, &request.completion);
}

void Uring::poll() {
  if (kernel_has_news() || io_uring_sq_ready(&ring_) != 0)
    check_entered(io_uring_submit_and_get_events(&ring_));
}

// Since Linux 6.13 one call finishes only some 20 requests. The others would wait for later turns, which
// would keep every batch small, and put a memory node's answer behind all clients' new requests.
void Uring::collect_the_rest() {
  constexpr int most_calls = 16;
  for (int call = 0;
       call < most_calls && kernel_has_news() && io_uring_cq_ready(&ring_) < completion_entries / 2; ++call) {
    check_entered(io_uring_get_events(&ring_));
  }
}

bool Uring::kernel_has_news() const {
  return (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

void Uring::sleep_until(Instant wake_time) {
  const timespec sleep = time_until(wake_time);
  __kernel_timespec timeout{.tv_sec = sleep.tv_sec, .tv_nsec = sleep.tv_nsec};
  io_uring_cqe* first = nullptr;
  check_entered(io_uring_submit_and_wait_timeout(&ring_, &first, 1, &timeout, nullptr));
}

io_uring_sqe* Uring::next_entry() {
  while (io_uring_sq_space_left(&ring_) == 0) check_entered(io_uring_submit(&ring_));
  return io_uring_get_sqe(&ring_);
}

void Uring::cancel(uint64_t user_data) {
  io_uring_sqe* const entry = next_entry();
  io_uring_prep_cancel64(entry, user_data, 0);
  io_uring_sqe_set_data(entry, nullptr);
}

// Every write to the eventfd completes this request once more, so its count need never be read.
void Uring::listen_to_doorbell() {
  io_uring_sqe* entry = next_entry();
  io_uring_prep_poll_multishot(entry, doorbell_, POLLIN);
  io_uring_sqe_set_data64(entry, doorbell_tag);
}

std::shared_ptr<MultishotReceive> Uring::start_multishot_receive(const Descriptor& socket) {
  const ChargedTo nobody(nullptr);  // All of this may outlive the caller's client.
  const MemoryRefusal never = MemoryRefusal::forbidden();
  if (!buffers_) buffers_ = ProvidedBuffers::register_with(ring_);
  if (*buffers_ == nullptr) return nullptr;
  const auto receive = std::make_shared<MultishotReceive>(*buffers_);
  multishot_receives_.insert(receive);
  io_uring_sqe* entry = next_entry();
  io_uring_prep_recv_multishot(entry, socket.number(), nullptr, 0, 0);
  entry->flags |= IOSQE_BUFFER_SELECT;
  entry->buf_group = ProvidedBuffers::group;
  io_uring_sqe_set_data64(entry, reinterpret_cast<uintptr_t>(receive.get()) | multishot_tag);
  return receive;
}

void Uring::deliver(MultishotReceive& receive, const io_uring_cqe& entry) {
  if (receive.deliver(entry)) cancel(entry.user_data);
  if ((entry.flags & IORING_CQE_F_MORE) == 0) multishot_receives_.erase(&receive);
}

void Uring::deliver_completions() {
  collect_the_rest();
  unsigned head = 0;
  unsigned count = 0;
  bool doorbell_is_deaf = false;
  io_uring_cqe* entry = nullptr;
  io_uring_for_each_cqe(&ring_, head, entry) {
    ++count;
    if (MultishotReceive* receive = multishot_receive_of(*entry)) {
      deliver(*receive, *entry);
    } else if (Completion* completion = completion_of(*entry)) {
      completion->result = entry->res;
      completion->arrived.wake();
    } else if (entry->user_data == doorbell_tag) {
      doorbell_is_deaf = (entry->flags & IORING_CQE_F_MORE) == 0;
    }
  }
  io_uring_cq_advance(&ring_, count);
  if (doorbell_is_deaf) listen_to_doorbell();
}

}  // namespace

Result<std::unique_ptr<Ring>> open_uring(int doorbell) {
  const std::lock_guard guard(mapping_rings);
  // The kernel then finishes our requests when we ask for them, instead of interrupting the thread.
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_COOP_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  parameters.cq_entries = completion_entries;
  io_uring ring{};
  if (const int result = io_uring_queue_init_params(submission_entries, &ring, &parameters); result < 0)
    return error(Code::unavailable, "io_uring cannot be set up: {}", std::strerror(-result));
  return std::make_unique<Uring>(ring, doorbell);
}

}  // namespace spillway::io
