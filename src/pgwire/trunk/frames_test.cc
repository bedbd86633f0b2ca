#include "pgwire/trunk/frames.h"

#include <gtest/gtest.h>

#include "pgwire/trunk/outcome.h"

namespace spillway::pgwire::trunk {
namespace {

// A change of the frames needs a new version of the channel, and outcomes are a stored format.
TEST(Frames, TheirBytesStayAsTheyAre) {
  constexpr StreamId stream{5};
  std::string up;
  for (const GatewayFrame& frame : std::initializer_list<GatewayFrame>{
           Hello{GatewayId{300}, 4, "g"}, Open{stream, "h", 6, true, "c", 7},
           Resume{stream, "s", "m", 1, 2, 3, 4, 6, true, 7, false, true}, Data{stream, 1, "d"},
           Close{stream, true}, Cancel{1, 2, 3}, Silence{stream, 1, true}, Credit{stream, 9}})
    put_gateway_frame(up, frame);
  EXPECT_EQ(to_hex(up),
            "00ac02040167"
            "010501680601016307"
            "02050173016d010203040601070001"
            "0305010164"
            "040501"
            "05010203"
            "06050101"
            "070509");
  std::string down;
  for (const PrimaryFrame& frame : std::initializer_list<PrimaryFrame>{
           Welcome{Epoch{2}, 3}, Refusal{"r"}, Admitted{stream, 1, 2}, Resumed{stream, 1, 2},
           Reply{stream, "r"}, Mark{stream, 1, "n", "c", true}, Closed{stream, true}, Cancelled{1},
           Probe{stream, true}, Credit{stream, 9}})
    put_primary_frame(down, frame);
  EXPECT_EQ(to_hex(down),
            "000203"
            "010172"
            "02050102"
            "03050102"
            "04050172"
            "050501016e016301"
            "060501"
            "0701"
            "080501"
            "090509");
  std::string row;
  Outcome{SessionId{1}, 2, true, 3, {.owes_ready = true}, true, "s", "c"}.encode(row);
  EXPECT_EQ(to_hex(row), "010000000000000063730203000000000000000000000000000001000308");
}

TEST(Frames, OneThatIsCutShortOrOfNoKindOrOutOfRangeIsMalformed) {
  std::string batch;
  put_gateway_frame(batch, Open{StreamId{500}, "host", 5432, true, "hash", 1 * MiB});
  const auto is_taken = [](Bytes bytes) {
    Decoder in(bytes);
    return take_gateway_frame(in).has_value();
  };
  EXPECT_TRUE(is_taken(batch));
  for (size_t size = 0; size < batch.size(); ++size) EXPECT_FALSE(is_taken(Bytes(batch).substr(0, size)));
  EXPECT_FALSE(is_taken("\x63\x01\x01"));
  EXPECT_FALSE(is_taken("\x04\x05\x02"));
}

}  // namespace
}  // namespace spillway::pgwire::trunk
