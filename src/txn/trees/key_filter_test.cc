#include "txn/trees/key_filter.h"

#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

TEST(KeyFilter, KnowsEveryKeyAndFewOthers) {
  constexpr uint64_t batches = 40, batch_keys = 5000;
  KeyFilter filter;
  for (uint64_t first = 0; first < 2 * batches * batch_keys; first += 2 * batch_keys) {
    filter.reserve(batch_keys, key_of(first), key_of(first + 2 * batch_keys));
    for (uint64_t index = 0; index < batch_keys; ++index) filter.add(key_of(first + 2 * index));
  }
  uint64_t strangers = 0;
  for (uint64_t index = 0; index < batches * batch_keys; ++index) {
    ASSERT_TRUE(filter.may_contain(key_of(2 * index)));
    strangers += filter.may_contain(key_of(2 * index + 1)) ? 1 : 0;
  }
  EXPECT_LT(strangers, batches * batch_keys / 50);
}

}  // namespace
}  // namespace spillway::txn
