#include "backup/format/packed_log.h"

#include <gmock/gmock.h>

#include "backup/blobs/bucket_store.h"
#include "backup/blobs/directory_store.h"
#include "backup/format/archive_sections.h"
#include "backup/format/fields.h"
#include "backup/testing/backup_story.h"
#include "io/testing/master_keys.h"
#include "log/groups.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId packed_cluster{7};
const storage::Layout packed_layout = storage::Layout::tiny();

// The same log as a file of whole groups, and as a packed one. Both have several chunks.
struct TwoFiles {
  std::string groups;
  std::string packed;
  std::vector<Lsn> bounds{no_lsn};
  std::vector<io::WallTime> times;
};

TwoFiles make_files(uint64_t seed, size_t group_count, const io::MasterKeys& keys = {}) {
  TwoFiles files;
  io::Random random(seed);
  storage::PageModel model(seed);
  for (size_t chunk = 0; chunk < 3; ++chunk) {
    LogPacker log(packed_cluster, packed_layout, model.end());
    std::string groups;
    for (size_t count = 0; count < group_count; ++count) {
      std::string group;
      if (random.chance(0.3)) {
        const io::WallTime time = files.times.emplace_back(1h + 5ms * files.times.size());
        const page::Tick tick{page::ClusterTime::of(1ms * count, time), random.chance(0.8),
                              random.chance(0.1)};
        group = random.chance(0.1) ? std::string(log::epoch_marker()) : tick.to_group();
        model.skip_to(model.end() + group.size());
      } else {
        group = model.change_at_random(2000);
      }
      CHECK_OK(log.add(group));
      groups += group;
      files.bounds.push_back(model.end());
    }
    const io::WallTime stamp(1s * chunk);
    ArchiveChunk{log.start(), stamp, groups}.write(packed_cluster, files.groups);
    CHECK_OK(ArchiveChunk::write_packed(log, packed_cluster, stamp, keys, files.packed));
  }
  return files;
}

ArchiveQuery query_for(const storage::ShardSet& wanted) {
  return {.cluster = packed_cluster, .layout = packed_layout, .wanted = wanted};
}

TEST(PackedLog, AnswersEveryQueryAsTheGroupsThemselvesDo) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const io::MasterKeys keys = seed % 2 == 0 ? io::master_keys("1") : io::MasterKeys();
    const TwoFiles files = make_files(seed, 100, keys);
    io::Random random(seed);
    for (int round = 0; round < 20; ++round) {
      ArchiveQuery query = query_for({});
      for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
        if (random.chance(0.5)) query.wanted.insert(shard);
      }
      query.from = files.bounds[random.below(files.bounds.size())];
      if (random.chance(0.5)) query.before = files.bounds[random.below(files.bounds.size())];
      if (random.chance(0.5)) query.until = files.times[random.below(files.times.size())];
      ASSERT_EQ(encode_fields(must(ArchiveExcerpt::of(files.packed, query, keys))),
                encode_fields(must(ArchiveExcerpt::of(files.groups, query))))
          << "seed " << seed << ", round " << round;
    }
  }
}

TEST(PackedLog, NoFlippedBitGoesUnnoticedOrIsTakenForAWrongKey) {
  const io::MasterKeys keys = io::master_keys("1");
  const TwoFiles files = make_files(1, 4, keys);
  for (size_t offset = 0; offset < files.packed.size(); ++offset) {
    std::string file = files.packed;
    file[offset] ^= 4;
    const Result<ArchiveExcerpt> excerpt =
        ArchiveExcerpt::of(file, query_for(storage::ShardSet::all()), keys);
    ASSERT_OK(excerpt.status());
    ASSERT_LT(excerpt->end, files.bounds.back()) << offset;
  }
}

TEST(PackedLog, ItTakesNoKeyToCheckAndTheRightOneToRead) {
  const TwoFiles files = make_files(1, 50, io::master_keys("1"));
  EXPECT_EQ(must(ArchiveExcerpt::of(files.packed, query_for({}))).end, files.bounds.back());
  const ArchiveQuery all = query_for(storage::ShardSet::all());
  EXPECT_CODE(ArchiveExcerpt::of(files.packed, all), Code::not_permitted);
  EXPECT_CODE(ArchiveExcerpt::of(files.packed, all, io::master_keys("2")), Code::not_permitted);
  EXPECT_OK(ArchiveExcerpt::of(files.packed, all, io::master_keys("21")).status());
}

TEST(PackedLog, TheSameLogIsNeverEncryptedAlike) {
  EXPECT_NE(make_files(1, 5, io::master_keys("1")).packed.substr(400),
            make_files(1, 5, io::master_keys("1")).packed.substr(400));
}

TEST(PackedLog, AnEncryptedChunkCannotBeMovedToAnotherPosition) {
  const io::MasterKeys keys = io::master_keys("1");
  const TwoFiles files = make_files(1, 20, keys);
  Decoder in(files.packed);
  const Bytes body = ArchiveChunk::read(packed_cluster, in).value().encoded.substr(ArchiveChunk::frame_bytes);
  std::string moved;
  ArchiveChunk{Lsn{64}, {}, body}.write(packed_cluster, moved);
  ArchiveQuery query = query_for(storage::ShardSet::all());
  query.from = Lsn{64};
  EXPECT_CODE(ArchiveExcerpt::of(moved, query, keys), Code::corrupt);
}

TEST(PackedLog, AStoreFetchesLittleMoreThanItsOwnShards) {
  io::Simulation simulation(1);
  simulation.run([&] {
    SimulatedObjects objects(1);
    io::Machine& machine = simulation.add_machine("store", 3);
    const SimulatedObjects::Conditions& traffic = objects.connect(machine);
    machine.run([&] {
      storage::PageModel model(1);
      LogPacker log(packed_cluster, packed_layout, no_lsn);
      while (log.size() < 24 * MiB) CHECK_OK(log.add(model.change_at_random(storage::shard_count * 16)));
      std::string file;
      CHECK_OK(ArchiveChunk::write_packed(log, packed_cluster, {}, {}, file, {&machine, 3}));
      std::string by_one_worker;
      CHECK_OK(ArchiveChunk::write_packed(log, packed_cluster, {}, {}, by_one_worker));
      EXPECT_TRUE(file == by_one_worker);
      const auto bucket = must(BucketStore::open(machine, SimulatedObjects::bucket, {}));
      CHECK_OK(bucket->append("/file", 0, file));

      storage::ShardSet wanted;
      for (storage::Shard shard = 5; shard < storage::shard_count; shard += 32) wanted.insert(shard);
      const ArchiveQuery query = query_for(wanted);
      EXPECT_EQ(
          encode_fields(must(read_archive_file(*bucket, "/file", {.log_bytes = log.size()}, query, {}))),
          encode_fields(must(ArchiveExcerpt::of(file, query))));
      EXPECT_LT(traffic.fetched_bytes, file.size() / 8);
    });
  });
}

TEST(PackedLog, AllStoresSeeThatTheLastAppendWasTorn) {
  io::Simulation simulation(1);
  simulation.run([&] {
    TwoFiles files = make_files(1, 2000);
    files.packed.back() ^= 1;  // In the last shard's section.
    DirectoryStore directory(simulation.environment().disk());
    CHECK_OK(directory.append("/file", 0, files.packed));
    storage::ShardSet first;
    first.insert(0);
    EXPECT_EQ(must(read_archive_file(directory, "/file", {}, query_for(first), {})).end, files.bounds[4000]);
  });
}

}  // namespace
}  // namespace spillway::backup
