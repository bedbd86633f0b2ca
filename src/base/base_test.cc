#include <mutex>
#include <shared_mutex>
#include <thread>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/latch.h"
#include "base/metrics.h"
#include "base/testing/status_matchers.h"
#include "base/units.h"

namespace spillway {
namespace {

using namespace std::chrono_literals;

TEST(Checksum, IsTheStandardCrc32cAndCanBeContinued) {
  EXPECT_EQ(crc32c("123456789"), 0xE3069283);
  EXPECT_EQ(crc32c("6789", crc32c("12345")), 0xE3069283);
  // Short and long input take different ways.
  std::string bytes;
  for (uint32_t byte_by_byte = 0; bytes.size() < 600;) {
    bytes += static_cast<char>(byte_by_byte);
    byte_by_byte = crc32c(Bytes(bytes).substr(bytes.size() - 1), byte_by_byte);
    ASSERT_EQ(crc32c(bytes), byte_by_byte) << bytes.size();
  }
}

TEST(Decoder, RefusesEveryTruncationOfAMessage) {
  std::string message;
  Encoder(message).put(Lsn{7}).put_sized("abc");
  for (size_t size = 0; size <= message.size(); ++size) {
    Decoder decoder(Bytes(message).substr(0, size));
    decoder.get<Lsn>();
    decoder.get_sized();
    EXPECT_EQ(decoder.finish("message").ok(), size == message.size());
  }
}

TEST(Status, NamesWhatWentWrong) {
  EXPECT_EQ(error(Code::corrupt, "page {}", PageId{3}).with_context("fetch").to_string(),
            "corrupt: fetch: page 3");
}

TEST(Sizes, AreReadOnlyWhenWellFormed) {
  EXPECT_EQ(must(parse_size("256MiB")), 256 * MiB);
  for (const char* bad : {"", "MiB", "4GB", "-1", "99999999999TiB"}) {
    EXPECT_CODE(parse_size(bad), Code::invalid_argument) << bad;
  }
}

TEST(Histogram, BoundsEachDurationWithinAHalf) {
  for (std::chrono::nanoseconds duration = 1us; duration < 100s; duration += duration / 7) {
    Histogram histogram;
    histogram.record(duration);
    EXPECT_GT(histogram.totals().percentile(1), duration);
    EXPECT_LE(histogram.totals().percentile(1), duration * 3 / 2);
  }
}

TEST(Latch, ReadersNeverSeeHalfAWrite) {
  Latch latch;
  int debit = 0;
  int credit = 0;
  const auto work = [&] {
    for (int i = 0; i < 20000; ++i) {
      {
        const std::lock_guard guard(latch);
        ++debit;
        ++credit;
      }
      const std::shared_lock guard(latch);
      ASSERT_EQ(debit, credit);
    }
  };
  {
    const std::jthread first(work), second(work), third(work);
  }
  EXPECT_EQ(debit, 60000);
}

}  // namespace
}  // namespace spillway
