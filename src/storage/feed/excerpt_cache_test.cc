#include "storage/feed/excerpt_cache.h"

#include "log/wire.h"
#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

constexpr Layout layout = Layout::tiny();

ShardSet every(size_t stride, size_t first) {
  ShardSet shards;
  for (Shard shard = first; shard < shard_count; shard += stride) shards.insert(shard);
  return shards;
}

std::string excerpt_of(Bytes log, Lsn from, const ShardSet& wanted) {
  std::string excerpt;
  page::RecordReader records(log.substr(raw(from)), from);
  while (const std::optional<page::Record> record = records.next()) {
    if (wanted.contains(shard_of(layout.extent_of(record->page)))) {
      page::write_record(Encoder(excerpt).put(record->lsn), *record);
    }
  }
  return excerpt;
}

std::string fetch_all(ExcerptCache& cache, Lsn from, const ShardSet& wanted) {
  std::string excerpt;
  for (RedoReply reply; (reply = cache.fetch({from, wanted}, io::after(1s))).end > from; from = reply.end) {
    excerpt += reply.excerpt;
  }
  return excerpt;
}

class Excerpts : public testing::Test {
 protected:
  void append(Bytes group) {
    log_ += group;
    feed_.append(group);
  }
  void write(size_t groups) {
    for (size_t group = 0; group < groups; ++group) append(model_.change_at_random(400));
  }
  Lsn end() const { return Lsn{log_.size()}; }

  io::Simulation simulation_{1};
  PageModel model_{1};
  MemoryFeed feed_{{}};
  std::string log_;
};

TEST_F(Excerpts, ForNineStoresCostOneReadOfTheLog) {
  simulation_.run([&] {
    ExcerptCache cache(simulation_.environment(), 1, feed_, layout, 4 * MiB);
    io::TaskGroup stores(simulation_.environment());
    std::array<std::string, 9> excerpts;
    for (size_t store = 0; store < 9; ++store) {
      stores.spawn([&, store] { excerpts[store] = fetch_all(cache, Lsn{}, every(9, store)); });
    }
    for (int round = 0; round < 100; ++round) {
      pass(1ms);
      write(20);
    }
    stores.join();
    for (size_t store = 0; store < 9; ++store) {
      EXPECT_TRUE(excerpts[store] == excerpt_of(log_, Lsn{}, every(9, store)));
    }
    EXPECT_EQ(metric_of(cache, "relay_read_bytes_total"), log_.size());
  });
}

TEST_F(Excerpts, AreRightFromAnyGroupOnWhateverIsCached) {
  simulation_.run([&] {
    std::vector<Lsn> starts;
    for (int group = 0; group < 3000; ++group) {
      starts.push_back(end());
      write(1);
    }
    for (const uint64_t capacity : {1 * KiB, 512 * KiB, 64 * MiB}) {
      ExcerptCache cache(simulation_.environment(), 1, feed_, layout, capacity);
      for (size_t store = 0; store < 20; ++store) {
        const Lsn from = starts[simulation_.random().below(starts.size())];
        EXPECT_TRUE(fetch_all(cache, from, every(3, store)) == excerpt_of(log_, from, every(3, store)));
      }
    }
  });
}

TEST_F(Excerpts, ForStoresThatALoadHasLeftBehindCostReadsOnlyOfTheirOwnRedo) {
  simulation_.run([&] {
    ExcerptCache cache(simulation_.environment(), 1, feed_, layout, 1 * KiB);
    for (PageId id{}; raw(id) < 640; id = id + 1) {
      const Lsn from = end();
      append(model_.format(id, 100));
      append(model_.format(id, 100));
      ASSERT_EQ(cache.fetch({from, ShardSet()}, io::now()).end, end());
    }
    for (size_t store = 0; store < 10; ++store) {
      EXPECT_TRUE(fetch_all(cache, Lsn{}, every(10, store)) == excerpt_of(log_, Lsn{}, every(10, store)));
    }
    EXPECT_LT(metric_of(cache, "relay_read_bytes_total"), 3 * log_.size());
  });
}

// EC5.
TEST_F(Excerpts, ForStoresThatAreBehindByDifferentAmountsCostOnePassOverTheLog) {
  simulation_.run([&] {
    std::vector<Lsn> starts;
    for (int store = 0; store < 8; ++store) {
      starts.push_back(end());
      for (const Lsn next = end() + 2 * MiB; end() < next;)
        append(model_.format(PageId{log_.size() % 400}, 100));
    }
    const Lsn last = end();
    write(1);
    feed_.set_read_time(100us);
    ExcerptCache cache(simulation_.environment(), 1, feed_, layout, 2 * MiB);
    ASSERT_EQ(cache.fetch({last, ShardSet()}, io::after(1s)).end, end());
    io::TaskGroup stores(simulation_.environment());
    for (const Lsn start : starts) {
      stores.spawn([&, start] {
        EXPECT_TRUE(fetch_all(cache, start, ShardSet::all()) == excerpt_of(log_, start, ShardSet::all()));
      });
    }
    stores.join();
    EXPECT_LT(metric_of(cache, "relay_read_bytes_total"), 1.5 * log_.size());
  });
}

// EC6.
TEST_F(Excerpts, OfOldLogAreReadSeveralAtATimeAndEachOnce) {
  simulation_.run([&] {
    ExcerptCache cache(simulation_.environment(), 1, feed_, layout, 48 * MiB);
    feed_.set_batch_bytes(log::batch_bytes);
    while (end() < Lsn{80 * MiB}) {
      const Lsn from = end();
      while (end() < from + 300 * KiB) append(model_.format(PageId{log_.size() % 400}, 100));
      ASSERT_EQ(cache.fetch({from, ShardSet()}, io::after(1s)).end, end());
    }
    feed_.set_read_time(1ms);
    const io::Instant began = io::now();
    EXPECT_TRUE(fetch_all(cache, Lsn{}, every(9, 0)) == excerpt_of(log_, Lsn{}, every(9, 0)));
    const double old_mib =
        (metric_of(cache, "relay_read_bytes_total") - static_cast<double>(log_.size())) / MiB;
    EXPECT_GT(old_mib, 32);
    EXPECT_LT(old_mib, 56);
    const io::Duration taken = io::now() - began - 1s;  // That is how long it waits at the end of the log.
    EXPECT_LT(1000 * io::to_seconds(taken), old_mib / 2);
  });
}

TEST_F(Excerpts, AreNotGivenFromInsideAGroup) {
  simulation_.run([&] {
    write(10);
    ExcerptCache cache(simulation_.environment(), 1, feed_, layout, 4 * MiB);
    EXPECT_EQ(cache.fetch({Lsn{}, ShardSet::all()}, io::now()).end, end());
    EXPECT_EQ(cache.fetch({Lsn{8}, ShardSet::all()}, io::now()).end, Lsn{8});
  });
}

}  // namespace
}  // namespace spillway::storage
