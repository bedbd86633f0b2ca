#include "btree/access/navigator.h"

#include "base/testing/status_matchers.h"
#include "btree/access/node.h"
#include "btree/access/page_group.h"
#include "btree/testing/test_forest.h"
#include "io/sim/simulation.h"

namespace spillway::btree {
namespace {

TEST(Navigator, AChildThatItsParentHasLostIsAnErrorForItsKeysAlone) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TestForest forest(simulation.environment(), 32);
    for (int row = 100; row < 200; ++row)
      ASSERT_OK(forest.apply(first_root, {{std::to_string(row), std::string(1000, 'v')}}));
    std::string lost_key;
    {
      PageGroup group(forest.pool(), forest.tail(), io::no_deadline);
      ASSERT_OK(group.reserve_frames(1));
      ASSERT_OK(group.pin(page_of(first_root)));
      ASSERT_OK(group.reserve_log(1000));
      group.latch();
      const page::Page& root = group[page_of(first_root)];
      lost_key = root.key(1);
      group.redo().begin_change(root.id(), root.lsn(), no_root);
      group.redo().erase(root.key(1), root.value(1));
      group.commit();
    }

    EXPECT_CODE(forest.read(first_root), Code::corrupt);
    EXPECT_CODE(forest.read(first_root, max_lsn, {}, Order::descending), Code::corrupt);
    EXPECT_CODE(forest.apply(first_root, {{lost_key, "new"}}), Code::corrupt);
    EXPECT_OK(forest.apply(first_root, {{"100", "new"}, {"199", "new"}}));
  });
}

}  // namespace
}  // namespace spillway::btree
