#include "pool/standby/replayer.h"

#include <gmock/gmock.h>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "io/real/environment.h"
#include "io/sim/simulation.h"
#include "memory/node.h"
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

// The log of a few leaves with one row each, which are changed in turn. It serves as their stores too.
class ChangingLeaves final : public page::PageSource {
 public:
  static constexpr Lsn start{4096};
  static constexpr uint64_t count = 64;

  // The next group. Any task may read meanwhile.
  std::string change(PageId id) {
    const std::lock_guard lock(latch_);
    page::Page& leaf = leaves_[raw(id)];
    page::GroupBuilder redo;
    if (versions_[raw(id)].empty()) {
      redo.begin_format(id, {.kind = page::Kind::node});
      for (const Bytes key : {"a", "key", "z"}) redo.add_entry({key, std::string(2000, 'x')});
    } else {
      const std::string before(*leaf.find("key"));
      redo.begin_change(leaf);
      redo.update("key", before, (before[0] == 'x' ? "y" : "x") + before.substr(1));
    }
    const std::string& group = versions_[raw(id)].emplace_back(end_, redo.finish()).second;
    CHECK_OK(page::apply(*page::RecordReader(group, end_).next(), leaf));
    end_ = end_ + group.size();
    return group;
  }

  Status read(PageId id, Lsn version, page::Page& out, page::ReadPriority, io::Deadline) override {
    const std::lock_guard lock(latch_);
    out.make_blank(id);
    for (const auto& [position, group] : versions_[raw(id)]) {
      const page::Record record = *page::RecordReader(group, position).next();
      if (record.lsn <= version) RETURN_IF_ERROR(page::apply(record, out));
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
  Latch latch_;
  Lsn end_ = start;
  std::vector<page::Page> leaves_ = std::vector<page::Page>(count);
  std::array<std::vector<std::pair<Lsn, std::string>>, count> versions_;
};

// U1. It takes threads, since a reader does not suspend between its slice's arrival and its next look.
TEST(Replayer, ReadersOutliveTheSlicesThatItDropsUnderTheirPins) {
  io::RealEnvironment environment({.workers = 4, .has_reserved_worker = true, .has_offload_workers = true});
  environment.run([&] {
    const auto node = must(memory::Node::start(environment, {{"127.0.0.1", 0}, ClusterId{1}, 4 * MiB}));
    ChangingLeaves leaves;
    log::FollowedTail tail(ChangingLeaves::start, 16 * MiB);
    BufferPool pool(environment, tail, leaves,
                    {.cluster = ClusterId{1},
                     .epoch = Epoch{1},
                     .cache_bytes = PoolOptions::min_cache_bytes,
                     .holds_trees = false,
                     .role = PoolRole::standby});
    pool.set_memory_nodes({{"only", node->address(), 4 * MiB}});
    Replayer replayer(pool.internals(), tail);
    Lsn end = ChangingLeaves::start;
    const auto change = [&](PageId id) {
      const std::string group = leaves.change(id);
      ASSERT_OK(replayer.replay(std::exchange(end, end + group.size()), group));
    };
    for (uint64_t id = 0; id < ChangingLeaves::count; ++id) change(PageId{id});
    ASSERT_OK(tail.wait_durable(end, io::no_deadline));

    std::atomic<bool> has_enough = false;
    io::TaskGroup readers(environment);
    for (size_t reader = 0; reader < 12; ++reader) {
      readers.spawn_on(1 + reader % 3, [&, reader] {
        io::Random random(reader);
        while (!has_enough) {
          const PageId id{random.below(ChangingLeaves::count)};
          EXPECT_TRUE(must(pool.await_shared(id, Need::key("key"), io::no_deadline))->find("key"));
          io::yield();
        }
      });
    }
    // Whichever slice has just come is changed at once.
    Directory& directory = pool.internals().transfers.parts.directory;
    for (size_t round = 1; readers.size() > 0; ++round) {
      for (uint64_t id = 0; id < ChangingLeaves::count; ++id) {
        const Entry& entry = *directory.find(PageId{id});
        const Residence seen = entry.residence.glance();
        if (seen.is_resident() && seen.may_be_slice() && entry.pins > 0) change(PageId{id});
      }
      if (round % 64 == 0 && metric_of(pool, "slice_reads_total") > 5000) has_enough = true;
      io::yield();
    }
    replayer.finish();
  });
}

}  // namespace
}  // namespace spillway::pool
