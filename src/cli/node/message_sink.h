// MessageSink writes a node's messages to a descriptor, from a thread of its own. Any thread may log.
//   MS1. A descriptor that does not drain, such as a stalled journal or a file on a hung disk, holds nobody
//        up for more than a moment. Messages wait in a bounded queue, and those that do not fit are dropped
//        and counted.
//   MS2. While it drains, a message has been written when its caller goes on, so a crash does not lose it.
#pragma once

#include <spdlog/sinks/base_sink.h>

#include <memory>
#include <mutex>

namespace spillway::cli {

class MessageSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  static constexpr size_t most_queued_bytes = size_t{256} * 1024;

  explicit MessageSink(int descriptor);
  ~MessageSink() override;

 private:
  struct Queue;

  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override;

  const std::shared_ptr<Queue> queue_;  // Shared with the thread, which may never come back from a write.
};

}  // namespace spillway::cli
