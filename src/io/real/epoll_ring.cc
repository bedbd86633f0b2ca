#include "io/real/epoll_ring.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/memory_account.h"
#include "io/real/blocking_calls.h"
#include "io/real/system_calls.h"

namespace spillway::io {
namespace {

class EpollRing final : public Ring {
 public:
  EpollRing(int doorbell, const Cores& cores)
      : epoll_(epoll_create1(EPOLL_CLOEXEC)), readers_(most_readers, cores), writers_(most_writers, cores) {
    // Every write to the eventfd is an edge, so its count need never be read.
    CHECK(epoll_.is_valid() && watch(doorbell, EPOLLIN) == 0);
  }
  // A thread that has just woken the last task may still be ringing this worker's doorbell.
  ~EpollRing() override { const std::lock_guard lock(*waking_); }

  void start(const BlockingOperation& operation, Completion* completion) override {
    const ChargedTo nobody(nullptr);
    BlockingCalls& threads =
        std::holds_alternative<operation::Read>(operation) ? readers_ : writers_;  // EP2.
    threads.start([operation, completion, waking = waking_] {
      const int result = call_and_wait(operation);
      if (completion == nullptr) return;
      completion->result = result;
      const std::lock_guard lock(*waking);
      completion->arrived.wake();
    });
  }

  void poll() override {
    submit();
    take_events();
  }

  // epoll_wait counts in milliseconds, and older container runtimes forbid epoll_pwait2.
  void sleep_until(Instant wake_time) override {
    submit();
    if (finished_.empty()) {
      pollfd events{.fd = epoll_.number(), .events = POLLIN};
      const timespec timeout = time_until(wake_time);
      if (ppoll(&events, 1, &timeout, nullptr) <= 0) return;
    }
    take_events();
  }

  void deliver_completions() override {
    for (SocketRequest* request : finished_) request->completion.arrived.wake();
    finished_.clear();
  }

 private:
  static constexpr size_t most_readers = 32;
  static constexpr size_t most_writers = 64;

  // The kernel forgets a socket when it is closed, and gives its number to another.
  struct Watched {
    uint64_t serial = 0;
    bool is_drained = false;  // A receive would find nothing until the next event.
    bool has_ended = false;   // No event will follow the one that said so.
    absl::InlinedVector<SocketRequest*, 2> waiting;
  };

  void queue(SocketRequest& request) override {
    const ChargedTo nobody(nullptr);
    const MemoryRefusal never = MemoryRefusal::forbidden();
    queued_.push_back(&request);
  }

  void cancel(SocketRequest& request) override {
    const ChargedTo nobody(nullptr);
    const MemoryRefusal never = MemoryRefusal::forbidden();
    const auto withdraw_from = [&](auto& list) {
      const auto found = std::ranges::find(list, &request);
      if (found == list.end()) return false;
      list.erase(found);
      return true;
    };
    Watched& watched = watched_[request.socket.number()];
    // As with io_uring, it is tried once. Otherwise a cancelled task could not send its last words.
    if (withdraw_from(queued_)) attempt(request, watched);
    if (withdraw_from(watched.waiting)) finish(request, -ECANCELED);
  }

  int watch(int descriptor, uint32_t events) {
    epoll_event interest{.events = events | EPOLLET, .data = {.fd = descriptor}};
    return epoll_ctl(epoll_.number(), EPOLL_CTL_ADD, descriptor, &interest) == 0 ? 0 : -errno;
  }

  void submit() {
    for (SocketRequest* request : queued_) attempt(*request, watched_[request->socket.number()]);
    queued_.clear();
  }

  void attempt(SocketRequest& request, Watched& watched) {
    const bool is_watched = watched.serial == request.socket.serial();
    const auto* const receive = std::get_if<operation::Receive>(&request.operation);
    int result = -EAGAIN;
    if (receive == nullptr || !is_watched || !watched.is_drained || watched.has_ended)
      result = call_without_waiting(request.socket.number(), request.operation);
    if (result == -EAGAIN && !is_watched) {
      if (const int failure = watch(request.socket.number(), EPOLLIN | EPOLLOUT | EPOLLRDHUP))
        return finish(request, failure);
      watched = {.serial = request.socket.serial()};
    }
    if (receive != nullptr) {
      watched.is_drained = result == -EAGAIN || (result > 0 && std::cmp_less(result, receive->buffer.size()));
    }
    if (result != -EAGAIN) return finish(request, result);
    watched.waiting.push_back(&request);
  }

  void take_events() {
    const int count = epoll_wait(epoll_.number(), events_.data(), static_cast<int>(events_.size()), 0);
    for (const epoll_event& event : std::span(events_).first(std::max(count, 0))) {
      Watched& watched = watched_[int{event.data.fd}];
      if ((event.events & EPOLLIN) != 0) watched.is_drained = false;
      if ((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) watched.has_ended = true;
      for (SocketRequest* request : std::exchange(watched.waiting, {})) attempt(*request, watched);
    }
  }

  void finish(SocketRequest& request, int result) {
    request.completion.result = result;
    finished_.push_back(&request);
  }

  const Descriptor epoll_;
  absl::flat_hash_map<int, Watched> watched_;
  std::vector<SocketRequest*> queued_;
  std::vector<SocketRequest*> finished_;
  std::array<epoll_event, 256> events_{};
  const std::shared_ptr<std::mutex> waking_ = std::make_shared<std::mutex>();
  BlockingCalls readers_;
  BlockingCalls writers_;  // They do all but reads.
};

}  // namespace

std::unique_ptr<Ring> open_epoll_ring(int doorbell, const Cores& cores) {
  return std::make_unique<EpollRing>(doorbell, cores);
}

}  // namespace spillway::io
