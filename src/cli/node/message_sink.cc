#include "cli/node/message_sink.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <csignal>
#include <string>
#include <thread>

namespace spillway::cli {
namespace {

constexpr auto patience_with_a_message = std::chrono::milliseconds(20);
// Otherwise a descriptor that is merely slow would cost every message that patience.
constexpr auto rest_after_a_late_message = std::chrono::seconds(1);
constexpr auto patience_with_a_flush = std::chrono::seconds(1);

void write_whole_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(descriptor, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd writable{.fd = descriptor, .events = POLLOUT};
      poll(&writable, 1, -1);  // Only the sink's own thread waits here. Meanwhile messages are dropped.
    } else if (errno != EINTR) {
      return;  // There is nowhere to say so.
    }
  }
}

}  // namespace

struct MessageSink::Queue {
  using Clock = std::chrono::steady_clock;

  // Both buffers are allocated here, so that no session is charged for them.
  Queue() {
    waiting.reserve(most_queued_bytes);
    being_written.reserve(most_queued_bytes);
  }

  void write_until_closed(int descriptor) {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return is_closed || !waiting.empty(); });
      if (waiting.empty()) return;
      being_written.swap(waiting);
      const uint64_t lost = std::exchange(dropped, 0);
      lock.unlock();
      write_whole_text(descriptor, being_written);
      if (lost > 0)
        write_whole_text(
            descriptor,
            fmt::format("{} messages were dropped here, since they could not be written\n", lost));
      lock.lock();
      being_written.clear();
      changed.notify_all();
    }
  }

  bool wait_until_written(std::unique_lock<std::mutex>& lock, Clock::duration patience) {
    return changed.wait_for(lock, patience, [this] { return waiting.empty() && being_written.empty(); });
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::string waiting;
  std::string being_written;
  uint64_t dropped = 0;
  Clock::time_point nobody_waits_until;
  bool is_closed = false;
};

MessageSink::MessageSink(int descriptor) : queue_(std::make_shared<Queue>()) {
  // The thread inherits this, and so takes no signal that another is waiting for.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([queue = queue_, descriptor] { queue->write_until_closed(descriptor); }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

MessageSink::~MessageSink() {
  std::unique_lock lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->changed.notify_all();
  queue_->wait_until_written(lock, patience_with_a_flush);
}

void MessageSink::sink_it_(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  std::unique_lock lock(queue_->mutex);
  if (queue_->waiting.size() + line.size() > most_queued_bytes) {
    ++queue_->dropped;
    return;
  }
  queue_->waiting.append(line.data(), line.size());
  queue_->changed.notify_all();
  if (Queue::Clock::now() < queue_->nobody_waits_until || !queue_->being_written.empty()) return;
  if (!queue_->wait_until_written(lock, patience_with_a_message)) {
    queue_->nobody_waits_until = Queue::Clock::now() + rest_after_a_late_message;
  }
}

void MessageSink::flush_() {
  std::unique_lock lock(queue_->mutex);
  queue_->wait_until_written(lock, patience_with_a_flush);
}

}  // namespace spillway::cli
