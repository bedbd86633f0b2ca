#include "pgwire/trunk/frames.h"

#include <gtest/gtest.h>

#include "pgwire/trunk/outcome.h"

namespace spillway::pgwire::trunk {
namespace {

// A gateway must work with the next release too, and that must read this one's outcomes (R20).
TEST(Frames, TheirBytesStayAsTheyAre) {
  constexpr StreamId stream{5};
  std::string up;
  for (const GatewayFrame& frame : std::initializer_list<GatewayFrame>{
           Hello{1, 2, GatewayId{300}, 4, "g", 3}, Open{stream, "h", 6, true, "c", 7, "r"},
           Resume{stream, "s", "m", 1, 2, 3, 4, 6, true, 7, false}, Data{stream, 1, "d"}, Close{stream, true},
           Cancel{1, 2, 3}, Silence{stream, 1, true}, Credit{stream, 9}, Inquire{stream, 1},
           Call{stream, 1, "c"}})
    put_gateway_frame(up, frame);
  EXPECT_EQ(to_hex(up),
            "000102ac0204016703"
            "0105016806010163070172"
            "02050173016d010203040601070000"
            "0305010164"
            "040501"
            "05010203"
            "06050101"
            "070509"
            "080501"
            "0905010163");
  std::string down;
  for (const PrimaryFrame& frame : std::initializer_list<PrimaryFrame>{
           Welcome{1, Epoch{2}, 3}, Refusal{"r"}, Admitted{stream, 1, 2}, Resumed{stream, 1, 2},
           Reply{stream, "r"}, Mark{stream, 1, "n", "c"}, Closed{stream, true}, Cancelled{1},
           Probe{stream, true}, Credit{stream, 9}, Summary{stream, "s"}, Hurry{stream}, Idle{stream}})
    put_primary_frame(down, frame);
  EXPECT_EQ(to_hex(down),
            "00010203"
            "010172"
            "02050102"
            "03050102"
            "04050172"
            "050501016e0163"
            "060501"
            "0701"
            "080501"
            "090509"
            "0a050173"
            "0b05"
            "0c05");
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
