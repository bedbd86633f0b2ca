#include "pool/misses/screen.h"

#include "base/testing/status_matchers.h"
#include "page/apply.h"
#include "page/group_builder.h"
#include "pool/local/frame.h"
#include "pool/misses/fetch_tag.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

constexpr PageId leaf_id{9};
constexpr RootId tree{4};
constexpr Lsn log_start{1000};

page::Page leaf_of(RootId root, Lsn start = log_start) {
  page::GroupBuilder group;
  group.begin_format(leaf_id, {.root = root, .fences = {"a", "z"}});
  for (const Bytes key : {"b", "c", "d", "e"}) group.add_entry({key, "a row"});
  page::Page leaf{};
  CHECK_OK(page::apply(*page::RecordReader(group.finish(), start).next(), leaf));
  return leaf;
}

page::Page slice_of(const page::Page& leaf, page::KeySpan keys) {
  std::string image;
  CHECK(leaf.write_slice_image(keys, image));
  page::Page slice{};
  CHECK_OK(slice.read_image(image));
  return slice;
}

// No parent is resident here, so whatever needs a second descent is unproven.
TEST(Screen, ASightingProvesOnlyASliceOfThatTreeAndVersionWithinTheAskedKeys) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    Directory directory;
    Digests digests;
    const Screen screen(directory, digests, rig.storage().tail(), /*holds_trees=*/true);
    const Lsn version = leaf_of(tree).lsn();
    const memory::KeysBody keys = memory::write_keys({"c", "d"}, /*includes_upper=*/false);
    const auto credit_of = [&](const page::Page& copy, Lsn as_of) {
      const FetchTag tag{Screen::tree_proven_by({tree, as_of}, version)};
      return screen.credit_of(
          copy, {memory::Action::fetch, leaf_id, version, {keys.data(), keys.size()}, tag.packed()});
    };
    const Lsn later = version + 1;
    EXPECT_EQ(credit_of(slice_of(leaf_of(tree), {"c", "d"}), later), Credit::believed);

    EXPECT_EQ(credit_of(slice_of(leaf_of(tree), {"c", "d"}), version), Credit::unproven);
    EXPECT_EQ(credit_of(slice_of(leaf_of(tree), {"b", "d"}), later), Credit::unproven);
    EXPECT_EQ(credit_of(slice_of(leaf_of(tree), {"c", "e"}), later), Credit::unproven);
    EXPECT_EQ(credit_of(slice_of(leaf_of(RootId{5}), {"c", "d"}), later), Credit::unproven);
    EXPECT_EQ(credit_of(slice_of(leaf_of(tree, log_start + 100), {"c", "d"}), later), Credit::unproven);
    EXPECT_EQ(credit_of(leaf_of(tree), later), Credit::unproven);
    digests.guard(tree);
    EXPECT_EQ(credit_of(slice_of(leaf_of(tree), {"c", "d"}), later), Credit::unproven);
  });
}

TEST(Screen, AParentThatProvesALeafIsKeptHot) {
  SimulatedPool::run({}, [](SimulatedPool& rig) {
    constexpr PageId root{raw(tree)};
    constexpr PageId neighbour{10};
    page::GroupBuilder group;
    group.begin_format(root, {.level = 1, .root = tree});
    group.add_entry({"", bytes_of(neighbour)});
    group.add_entry({"a", bytes_of(leaf_id)});
    group.add_entry({"z", bytes_of(neighbour)});
    const auto parent = std::make_unique<Frame>();
    ASSERT_OK(page::apply(*page::RecordReader(group.finish(), log_start).next(), parent->page));
    Directory directory;
    directory[root].residence.set_resident(parent->page);
    const Digests digests;
    const Screen screen(directory, digests, rig.storage().tail(), /*holds_trees=*/true);

    ASSERT_FALSE(parent->is_hot());
    EXPECT_EQ(screen.credit_of(leaf_of(tree), {memory::Action::fetch, leaf_id}), Credit::believed);
    EXPECT_TRUE(parent->is_hot());
  });
}

}  // namespace
}  // namespace spillway::pool
