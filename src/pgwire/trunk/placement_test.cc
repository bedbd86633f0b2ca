#include "pgwire/trunk/placement.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

namespace spillway::pgwire::trunk {
namespace {

TEST(Placement, BothEndsAreLoadedEvenlyWithTheFewestTrunks) {
  for (size_t ours = 1; ours <= 20; ++ours) {
    for (size_t theirs = 1; theirs <= 40; ++theirs) {
      const Placement placement{ours, theirs};
      std::vector<size_t> our_load(ours);
      std::vector<size_t> their_load(theirs);
      size_t trunks = 0;
      for (size_t worker = 0; worker < ours; ++worker) {
        size_t index = worker;
        for (size_t left = placement.trunks_of(worker); left > 0; --left, ++trunks, index += ours) {
          our_load[worker] += placement.share_of(index);
          their_load.at(placement.partner_of(index)) += placement.share_of(index);
        }
        ASSERT_EQ(placement.share_of(index), 0);
      }
      ASSERT_EQ(our_load, std::vector(ours, theirs));
      ASSERT_EQ(their_load, std::vector(theirs, ours));
      ASSERT_EQ(trunks, ours + theirs - std::gcd(ours, theirs));
    }
  }
}

}  // namespace
}  // namespace spillway::pgwire::trunk
