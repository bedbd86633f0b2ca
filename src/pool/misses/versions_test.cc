#include "pool/misses/versions.h"

#include <algorithm>
#include <functional>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::pool {
namespace {

// It applies no more of the log than it is asked to. Every page changes at each multiple of 100.
class LaggingStore : public page::PageSource {
 public:
  Status read(PageId, Lsn, page::Page&, page::ReadPriority, io::Deadline) override {
    return error(Code::unavailable, "there are only versions");
  }
  Status read_versions(PageId, Lsn position, std::span<Lsn> out, io::Deadline) override {
    std::ranges::fill(out, Lsn{round_down(raw(position) - 1, 100)});
    while_the_answer_is_under_way();
    return {};
  }
  Location locate(PageId) override { return {}; }

  std::function<void()> while_the_answer_is_under_way = [] {};
};

TEST(Versions, NeitherALaggingStoreNorASlowAnswerBringsBackAnOldVersion) {
  io::Simulation simulation(1);
  simulation.run([&] {
    constexpr PageId id{512};
    Directory directory;
    LaggingStore store;
    Counters counters;
    Versions versions(directory, store, Lsn{150}, counters);
    const auto try_to_forget = [&] {
      for (int turn = 0; turn < 2; ++turn) directory.close_if_unused(id, max_lsn);
      return directory.forget(id, max_lsn);
    };

    store.while_the_answer_is_under_way = [&] {
      directory[id].residence.set_absent(Lsn{200});
      try_to_forget();
    };
    ASSERT_OK(versions.learn(id, io::no_deadline));
    EXPECT_EQ(directory[id].residence.version(), Lsn{200});

    store.while_the_answer_is_under_way = [] {};
    ASSERT_TRUE(try_to_forget());
    ASSERT_OK(versions.learn(id, io::no_deadline));
    EXPECT_EQ(directory[id].residence.version(), Lsn{200});
  });
}

}  // namespace
}  // namespace spillway::pool
