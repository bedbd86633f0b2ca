#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

class Loaders : public Story {
 protected:
  static TestOptions options() { return {.frames = 4096, .limits = {.all_write_sets_bytes = 24 * MiB}}; }
};

TEST_F(Loaders, TakeTurnsRatherThanAllSpill) {
  tell(options(), [&] {
    constexpr uint64_t loaders = 10;
    constexpr uint64_t rows = 1000;
    io::TaskGroup all(machine());
    for (uint64_t loader = 0; loader < loaders; ++loader) {
      all.spawn([&, loader] {
        Client client = this->client();
        client.start();
        for (uint64_t row = 0; row < rows; row += 100) {
          ASSERT_OK(client.put_all(numbered_rows(loader * rows + row, 100, 3000)));
          ASSERT_OK(io::sleep_for(5ms));
        }
        EXPECT_OK(client.commit());
      });
    }
    all.join();
    EXPECT_EQ(database().metric("write_set_spills_total"), 0);
    EXPECT_EQ(committed_rows().size(), loaders * rows);
  });
}

TEST_F(Loaders, WaitOnlyAMomentForThoseThatAreIdle) {
  tell(options(), [&] {
    std::vector<Client> idle;
    for (uint64_t loader = 0; loader < 4; ++loader) {
      ASSERT_OK(idle.emplace_back(client()).start().put_all(numbered_rows(loader * 500, 500, 3000)));
    }
    commit_rows(numbered_rows(10'000, 2000, 3000));  // From now on, four turns are all that there are.
    Client late = client();
    const io::Instant start = io::now();
    ASSERT_OK(late.start().put_all(numbered_rows(20'000, 500, 3000)));
    EXPECT_GE(io::now() - start, 250ms);
    EXPECT_LT(io::now() - start, 300ms);
  });
}

}  // namespace
}  // namespace spillway::txn
