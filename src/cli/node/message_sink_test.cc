#include "cli/node/message_sink.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>

namespace spillway::cli {
namespace {

TEST(MessageSink, APipeThatNobodyReadsHoldsNobodyUpAndTheLossIsReported) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  spdlog::logger logger("node", std::make_shared<MessageSink>(ends[1]));
  logger.set_pattern("%v");
  constexpr size_t count = 20'000;  // Far more than the pipe and the queue hold.
  for (size_t number = 0; number < count; ++number) logger.info("message {:<91}", number);

  std::string text;
  while (text.find("messages were dropped") == std::string::npos) {
    std::array<char, 4096> piece{};
    const ssize_t size = read(ends[0], piece.data(), piece.size());
    ASSERT_GT(size, 0);
    text.append(piece.data(), size);
  }
  EXPECT_TRUE(text.starts_with("message 0 "));
  EXPECT_LT(text.size(), 3 * MessageSink::most_queued_bytes);
}

}  // namespace
}  // namespace spillway::cli
