#include "txn/trees/reused_keys.h"

#include <gtest/gtest.h>

namespace spillway::txn {
namespace {

TEST(ReusedKeys, WhatItHasForgottenIsUnknownButOnlyInTreesThatHaveHadKeysReused) {
  Tree busy(TreeId{1}, RootId{1});
  Tree quiet(TreeId{2}, RootId{2});
  ReusedKeys keys;
  keys.add(quiet, "a", Lsn{10});
  keys.add(busy, "a", Lsn{20});
  EXPECT_EQ(keys.since(busy, "a", Lsn{19}), Erased::yes);
  EXPECT_EQ(keys.since(busy, "a", Lsn{20}), Erased::no);
  EXPECT_EQ(keys.since(busy, "b", Lsn{19}), Erased::no);

  for (size_t key = 0; key < 3 * ReusedKeys::generation_bytes / ReusedKeys::bytes_for("a"); ++key) {
    keys.add(busy, std::to_string(key), Lsn{30});
  }
  EXPECT_EQ(keys.since(busy, "a", Lsn{19}), Erased::unknown);
  EXPECT_EQ(keys.since(busy, "a", Lsn{30}), Erased::no);
  EXPECT_EQ(keys.since(quiet, "a", Lsn{9}), Erased::unknown);
  EXPECT_EQ(keys.since(quiet, "a", Lsn{19}), Erased::no);
}

}  // namespace
}  // namespace spillway::txn
