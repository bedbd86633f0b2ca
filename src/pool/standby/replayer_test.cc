#include "pool/standby/replayer.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "page/apply.h"
#include "page/group_builder.h"
#include "pool/buffer_pool.h"

namespace spillway::pool {
namespace {

// Stores that have the whole log, and answer at once.
class InstantStores final : public page::PageSource {
 public:
  InstantStores(Bytes groups, Lsn start) : groups_(groups), start_(start) {}

  Status read(PageId id, Lsn version, page::Page& out, page::ReadPriority, io::Deadline) override {
    out.make_blank(id);
    page::RecordReader reader(groups_, start_);
    while (const std::optional<page::Record> record = reader.next()) {
      if (record->page == id && record->lsn <= version) RETURN_IF_ERROR(page::apply(*record, out));
    }
    out.seal();
    return {};
  }
  Status read_versions(PageId, Lsn, std::span<Lsn> out, io::Deadline) override {
    std::ranges::fill(out, no_lsn);
    return {};
  }
  Location locate(PageId) override { return {{}, PageId{Directory::max_pages}}; }

 private:
  const Bytes groups_;
  const Lsn start_;
};

// L6. Its copy was once taken for one from the future, and the reader was told of damage.
TEST(Replayer, APageThatStorageSendsInTheMiddleOfAStepIsSound) {
  constexpr Lsn start{4096};
  constexpr PageId leaf{10};
  page::GroupBuilder redo;
  const Lsn formatted_at = start + redo.size();
  redo.begin_format(leaf, {.kind = page::Kind::node});
  redo.add_entry({"key", "value"});
  std::string groups(redo.finish());
  const size_t bytes_before_the_standby = groups.size();
  redo.clear();
  // The leaf splits. For a mere edit, the older version would be read and rolled forward.
  const auto whole = std::make_unique<page::Page>();
  ASSERT_OK(InstantStores(groups, start).read(leaf, formatted_at, *whole, {}, io::no_deadline));
  redo.truncate(*whole, "middle");
  // So many that replay lets other tasks run before the step ends.
  for (uint64_t other = 100; other < 30'000; ++other) redo.free(PageId{other});
  groups += redo.finish();

  io::Simulation simulation(1);
  simulation.run([&] {
    log::FollowedTail tail(start + bytes_before_the_standby, 16 * MiB);
    InstantStores stores(groups, start);
    BufferPool pool(simulation.environment(), tail, stores,
                    {.cache_bytes = 1 * MiB, .holds_trees = false, .role = PoolRole::standby});
    Replayer replayer(pool.internals(), tail);
    io::TaskGroup replay(simulation.environment());
    replay.spawn(
        [&] { EXPECT_OK(replayer.replay(tail.end(), Bytes(groups).substr(bytes_before_the_standby))); },
        io::StackSize::large);
    const Entry& entry = pool.internals().transfers.parts.directory[leaf];
    while (entry.residence.is_unknown() || entry.residence.version() <= formatted_at) io::yield();
    ASSERT_EQ(tail.durable(), tail.start());

    const Result<SharedPage> page =
        pool.await_shared(leaf, Need::whole(), io::after(std::chrono::seconds(5)));
    ASSERT_OK(page.status());
    EXPECT_EQ((*page)->value(0), "value");
  });
}

}  // namespace
}  // namespace spillway::pool
