// A store that has been taken over, and that forges one chosen page. src/sql/session/forgeries_test.cc forges
// them at random.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/testing/status_matchers.h"
#include "btree/access/node.h"
#include "btree/testing/test_forest.h"
#include "io/sim/simulation.h"
#include "page/testing/forgery.h"

namespace spillway::btree {
namespace {

using namespace std::chrono_literals;
using page::Forgery;

constexpr PageId totals_page{0};
constexpr PageId map_page{1};
constexpr uint64_t row_count = 40;
const std::string row(1000, 'r');

std::string key_of(uint64_t number) { return fmt::format("{:04}", number); }

// The map's first entry has two bits for each of the first pages.
void set_use(Forgery& map, PageId id, int use) {
  char& byte = map.entries.begin()->second[raw(id) / 4];
  const auto shift = static_cast<int>(raw(id) % 4 * 2);
  byte = static_cast<char>((byte & ~(3 << shift)) | use << shift);
}

// Two trees with the same keys, and so with the same fences. Each has three leaves.
class TwinTrees {
 public:
  static void tell(absl::FunctionRef<void(TwinTrees&)> story) {
    spdlog::set_level(spdlog::level::critical);
    io::Simulation simulation(1);
    simulation.run([&] {
      TwinTrees twins(simulation.environment());
      story(twins);
    });
  }

  PageId leaf(RootId root, size_t index) { return child_at(*pin(page_of(root)).shared(), index); }
  Forgery copy_of(PageId id) { return Forgery(*pin(id).shared()); }

  // A new primary gets these pages so.
  void forge(std::map<PageId, std::function<void(Forgery&)>> changes) {
    CHECK_OK(forest.tail().wait_durable(forest.tail().end(), io::no_deadline));
    forest.storage().forge_reads([changes = std::move(changes)](page::Page& page) {
      if (!changes.contains(page.id())) return;
      Forgery forgery(page);
      changes.at(page.id())(forgery);
      forgery.write_to(page);
    });
    forest.crash_and_recover();
  }

  // Returns how many rows it has erased, once the merger has had its turn.
  size_t empty_leaf(PageId id) {
    Writes erasures;
    for (const auto& [key, value] : copy_of(id).entries) erasures[key] = std::nullopt;
    must(forest.apply(own, erasures));
    CHECK_OK(io::sleep_for(1s));
    return erasures.size();
  }

  void expect_unharmed(size_t own_rows = row_count) {
    forge({});
    EXPECT_OK(forest->verify(io::no_deadline).status());
    EXPECT_EQ(rows_in(own), own_rows);
    EXPECT_EQ(rows_in(other), row_count);
  }

  TestForest forest;
  const RootId own = plant();
  const RootId other = plant();

 private:
  explicit TwinTrees(io::Environment& environment) : forest(environment, 64) {}

  RootId plant() {
    const RootId root = must(forest->create_tree(io::no_deadline));
    for (uint64_t i = 0; i < row_count; ++i) must(forest.apply(root, {{key_of(i), row}}));
    return root;
  }

  size_t rows_in(RootId root) {
    const Result<Contents> contents = forest.read(root);
    return contents.ok() ? contents->size() : 0;
  }

  pool::PinnedPage pin(PageId id) {
    return must(forest.pool().pin(id, pool::Need::whole(), io::no_deadline));
  }
};

auto point(size_t index, PageId child) {
  return [=](Forgery& parent) {
    std::next(parent.entries.begin(), static_cast<ptrdiff_t>(index))->second = bytes_of(child);
  };
}

TEST(ForgedPointers, DoNotMakeAMergeSwallowALeafOfAnotherTree) {
  TwinTrees::tell([](TwinTrees& twins) {
    const PageId first = twins.leaf(twins.own, 0);
    twins.forge({{page_of(twins.own), point(1, twins.leaf(twins.other, 1))}});
    twins.expect_unharmed(row_count - twins.empty_leaf(first));
  });
}

TEST(ForgedPointers, DoNotMakeAMergeFillALeafOfAnotherTree) {
  TwinTrees::tell([](TwinTrees& twins) {
    const PageId last = twins.leaf(twins.own, 2);
    twins.forge({{page_of(twins.own), point(1, twins.leaf(twins.other, 1))}});
    twins.expect_unharmed(row_count - twins.empty_leaf(last));
  });
}

TEST(ForgedPointers, DoNotMakeOneOfSeveralLeavesTheRoot) {
  TwinTrees::tell([](TwinTrees& twins) {
    const PageId first = twins.leaf(twins.own, 0);
    twins.forge({{page_of(twins.own), [](Forgery& root) { root.entries = {*root.entries.begin()}; }}});
    twins.expect_unharmed(row_count - twins.empty_leaf(first));
  });
}

TEST(ForgedPointers, DoNotMakeADropFreeWhatCannotBeAChild) {
  TwinTrees::tell([](TwinTrees& twins) {
    constexpr PageId free_page{100};
    for (const PageId child : {free_page, twins.leaf(twins.own, 0), page_of(twins.own), page_of(twins.other),
                               page_of(first_root), map_page}) {
      twins.forge({{page_of(twins.own), point(1, child)}});
      EXPECT_EQ(twins.forest->destroy_tree(twins.own, io::no_deadline).code(), Code::corrupt) << raw(child);
    }
    twins.forge({});
    EXPECT_OK(twins.forest->destroy_tree(twins.own, io::no_deadline));
    EXPECT_OK(twins.forest->verify(io::no_deadline).status());
  });
}

TEST(ForgedPointers, DoNotKeepAWriteSplittingALeafThatIsNotTheFullOne) {
  TwinTrees::tell([](TwinTrees& twins) {
    const PageId full = twins.leaf(twins.own, 0);
    const PageId roomy = twins.leaf(twins.own, 2);
    const auto take_its_place = [upper = twins.copy_of(full).upper](Forgery& leaf) {
      leaf.entries.clear();
      leaf.lower.clear();
      leaf.upper = upper;
    };
    twins.forge({{page_of(twins.own), point(0, roomy)}, {roomy, take_its_place}});
    twins.copy_of(full);  // A hint is followed only to a resident page.
    const std::string large(3000, 'v');
    const Mutation insert{twins.own, "0000+", large, full};
    EXPECT_EQ(twins.forest->apply({&insert, 1}, io::no_deadline).status().code(), Code::corrupt);
  });
}

TEST(ForgedMaps, DoNotGiveOutTheAllocatorsOwnPagesOrTheFirstRoot) {
  TwinTrees::tell([](TwinTrees& twins) {
    twins.forge({{map_page, [](Forgery& map) {
                    for (const PageId id : {totals_page, map_page, page_of(first_root)}) set_use(map, id, 0);
                  }}});
    EXPECT_GT(must(twins.forest->create_tree(io::no_deadline)), twins.other);
  });
}

TEST(ForgedMaps, DoNotListTheAllocatorsOwnPagesAsTrees) {
  TwinTrees::tell([](TwinTrees& twins) {
    twins.forge({{map_page, [](Forgery& map) {
                    for (const PageId id : {totals_page, map_page}) set_use(map, id, 2);
                  }}});
    EXPECT_THAT(must(twins.forest->list_trees(io::no_deadline)),
                testing::ElementsAre(first_root, twins.own, twins.other));
  });
}

TEST(ForgedMaps, DoNotMakeASplitOverwriteItsOwnParent) {
  TwinTrees::tell([](TwinTrees& twins) {
    twins.forge({{map_page, [&](Forgery& map) { set_use(map, page_of(twins.own), 0); }}});
    EXPECT_EQ(twins.forest.apply(twins.own, {{"0000+", std::string(3000, 'v')}}).status().code(),
              Code::corrupt);
    twins.expect_unharmed();
  });
}

TEST(ForgedMaps, ThatAreMalformedAreAnErrorWhichChangesNothing) {
  TwinTrees::tell([](TwinTrees& twins) {
    const std::array<std::function<void(Forgery&)>, 2> changes{
        [](Forgery& map) { map.entries.erase(map.entries.begin()); },
        [](Forgery& map) { map.entries.begin()->second.clear(); }};
    for (const auto& change : changes) {
      twins.forge({{map_page, change}});
      EXPECT_EQ(twins.forest->create_tree(io::no_deadline).status().code(), Code::corrupt);
      EXPECT_EQ(twins.forest->list_trees(io::no_deadline).status().code(), Code::corrupt);
      EXPECT_EQ(twins.forest->destroy_tree(twins.own, io::no_deadline).code(), Code::corrupt);
    }
    twins.expect_unharmed();
  });
}

// As the caller's batch looks if a map has given one root to two of its trees.
TEST(ForgedMaps, ThatGiveOutARootTwiceNeitherFailACheckNorKeepACommitForEver) {
  TwinTrees::tell([](TwinTrees& twins) {
    const std::vector<Mutation> side_by_side{{twins.own, "0002", "a"}, {twins.own, "0001", "b"}};
    EXPECT_EQ(twins.forest->apply(side_by_side, io::no_deadline).status().code(), Code::corrupt);
    const std::vector<Mutation> apart{
        {twins.own, "0001", "a"}, {twins.other, "0001", "b"}, {twins.own, "0002", "c"}};
    EXPECT_EQ(twins.forest->apply(apart, io::no_deadline).status().code(), Code::corrupt);
    twins.expect_unharmed();
  });
}

}  // namespace
}  // namespace spillway::btree
