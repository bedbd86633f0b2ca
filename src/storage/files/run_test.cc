#include "storage/files/run.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "base/varint.h"
#include "io/random.h"

namespace spillway::storage {
namespace {

constexpr Slot first_slot_of_frame = 7;

// One fragment for each of consecutive slots.
std::string redo_frame_of(const std::vector<std::string>& fragments) {
  std::string body;
  for (const std::string& fragment : fragments) {
    put_varint(body, body.empty() ? 0 : 1);
    put_varint(body, fragment.size());
    body += fragment;
  }
  return body;
}

TEST(Frames, GiveTheSameFragmentsWhenCompressed) {
  const std::vector<std::string> fragments{std::string(300, 'a'), "b", std::string(5000, 'c')};
  std::string compressed;
  ASSERT_TRUE(compress_frame(redo_frame_of(fragments), compressed));
  EXPECT_LT(compressed.size(), 500);
  FrameReader reader = must(FrameReader::of_compressed(first_slot_of_frame, /*is_image=*/false, compressed));
  for (Slot i = 0; i < fragments.size(); ++i)
    EXPECT_EQ(must(reader.find(first_slot_of_frame + i)).body, fragments[i]);
  EXPECT_CODE(reader.find(first_slot_of_frame + 3).status(), Code::corrupt);
}

TEST(Frames, StayAsTheyAreIfTheyAreTinyOrNoise) {
  io::Random random(1);
  for (const size_t size : {0, 1, 4000}) {
    std::string noise(size, '\0');
    for (char& byte : noise) byte = static_cast<char>(random.next());
    std::string compressed;
    EXPECT_FALSE(compress_frame(noise, compressed));
  }
}

TEST(Frames, AreCorruptIfTheyExpandToAnotherSize) {
  std::string compressed;
  ASSERT_TRUE(compress_frame(redo_frame_of({"a", std::string(300, 'b')}), compressed));
  const auto status_with = [](Bytes body) { return FrameReader::of_compressed(0, false, body).status(); };
  for (size_t size = 0; size < compressed.size(); ++size)
    EXPECT_CODE(status_with(Bytes(compressed).substr(0, size)), Code::corrupt);
  for (const int error : {-1, 1}) {
    std::string misstated = compressed;
    misstated[0] = static_cast<char>(misstated[0] + error);
    EXPECT_CODE(status_with(misstated), Code::corrupt);
  }
}

TEST(Frames, HaveTheStoredLayout) {
  const Run::Frame frame{.offset = 1, .is_image = 1, .size = 2, .first_slot = 3, .is_compressed = 1};
  EXPECT_EQ(to_hex(bytes_of(frame)), "0100008002000380");
  FrameReader reader = must(FrameReader::of_compressed(3, /*is_image=*/true, Bytes("\5\0\x50image", 8)));
  EXPECT_EQ(must(reader.find(3)).body, "image");
}

}  // namespace
}  // namespace spillway::storage
