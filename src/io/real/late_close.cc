#include "io/real/late_close.h"

#include <fcntl.h>

#include <deque>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/memory_account.h"

namespace spillway::io {
namespace {

// It has a thread, since sockets are also closed by tasks that are cancelled, and after the workers have ended.
class LateCloser {
 public:
  void keep(const Descriptor& socket, std::chrono::milliseconds delay) {
    const std::scoped_lock lock(mutex_);
    if (kept_.size() == most_sockets) return;
    kept_.emplace_back(std::chrono::steady_clock::now() + delay, fcntl(socket.number(), F_DUPFD_CLOEXEC, 0));
    try {
      if (kept_.size() == 1) thread_ = std::jthread([this] { close_all(); });
    } catch (const std::system_error&) {
      kept_.clear();
    }
  }

 private:
  static constexpr size_t most_sockets = 256;

  void close_all() {
    std::unique_lock lock(mutex_);
    while (!kept_.empty()) {
      const std::chrono::steady_clock::time_point due = kept_.front().first;
      lock.unlock();
      std::this_thread::sleep_until(due);
      lock.lock();
      kept_.pop_front();
    }
  }

  std::mutex mutex_;
  std::deque<std::pair<std::chrono::steady_clock::time_point, Descriptor>> kept_;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace

void close_late(const Descriptor& socket, std::chrono::milliseconds delay) {
  const ChargedTo nobody(nullptr);
  const auto refusal = MemoryRefusal::forbidden();
  static LateCloser closer;
  closer.keep(socket, delay);
}

}  // namespace spillway::io
