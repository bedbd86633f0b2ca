#include "storage/files/block_file.h"

#include <list>
#include <map>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "storage/files/run.h"

namespace spillway::storage {
namespace {

constexpr size_t block_bytes = 256 * KiB;

void with_file(absl::FunctionRef<void(io::Simulation&, BlockFile&)> story) {
  io::Simulation simulation(1);
  simulation.run([&] {
    ASSERT_OK(simulation.environment().disk().create_directories("/pages"));
    story(simulation, *must(BlockFile::open(simulation.environment(), "/pages", block_bytes)));
  });
}

TEST(BlockFile, SmallRunsShareBlocksAndNeverOverlap) {
  with_file([](io::Simulation& simulation, BlockFile& file) {
    std::map<uint64_t, BlockFile::Lease> leases;
    for (int step = 0; step < 20'000; ++step) {
      if (leases.size() == 500) leases.erase(std::next(leases.begin(), simulation.random().below(500)));
      BlockFile::Lease lease(file);
      const uint64_t offset = must(lease.extend(1 + simulation.random().below(32 * KiB)));
      const auto next = leases.lower_bound(offset);
      ASSERT_TRUE(next == leases.end() || offset + lease.size_bytes() <= next->first);
      if (next != leases.begin())
        ASSERT_LE(std::prev(next)->first + std::prev(next)->second.size_bytes(), offset);
      leases.emplace(offset, std::move(lease));
    }
    EXPECT_LT(file.size_bytes(), 1.25 * 500 * 18 * KiB);
  });
}

TEST(BlockFile, ASyncThatFindsTheDiskFullLosesNothingAndStopsNobody) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Machine& machine = simulation.add_machine("store");
    io::AlignedBuffer block(block_bytes);
    std::ranges::fill(block.span(), 'x');
    machine.run([&] {
      ASSERT_OK(machine.disk().create_directories("/pages"));
      const auto file = must(BlockFile::open(machine, "/pages", block_bytes));
      ASSERT_OK(machine.disk().sync_directory("/pages"));
      file->outlast_full_disks();
      BlockFile::Lease lease(*file);
      ASSERT_OK(file->write(must(lease.extend(block_bytes)), block.bytes()));
      machine.disk().fail_next_sync(Code::disk_full);
      EXPECT_OK(file->sync());
    });
    machine.crash();
    machine.restart();
    EXPECT_TRUE(must(machine.disk().read_file("/pages/blocks")).starts_with(block.bytes()));
  });
}

TEST(BlockFile, BesideTheLogOnlyTwoBlocksAreBeingWrittenAtOnce) {
  with_file([](io::Simulation& simulation, BlockFile& file) {
    file.share_disk_with_log();
    BlockFile::Lease lease(file);
    const uint64_t offset = must(lease.extend(block_bytes));
    const io::AlignedBuffer block(block_bytes);
    const io::Duration one_write = std::chrono::milliseconds(10);
    simulation.environment().disk().set_delay({one_write, one_write});
    const io::Instant start = io::now();
    io::TaskGroup flushes(simulation.environment());
    for (int flush = 0; flush < 16; ++flush)
      flushes.spawn([&] { EXPECT_OK(file.write(offset, block.bytes())); });
    flushes.join();
    EXPECT_EQ((io::now() - start) / one_write, 8);
  });
}

TEST(BlockFile, AClaimThatFailsTakesNothing) {
  with_file([](io::Simulation&, BlockFile& file) {
    BlockFile::Lease owner(file);
    ASSERT_OK(owner.extend(1).status());
    EXPECT_CODE(BlockFile::Lease(file).claim({{BlockId{1}, BlockId{0}}, 0, 1}), Code::corrupt);
    EXPECT_CODE(BlockFile::Lease(file).claim({{BlockId{1}, BlockId{9}}, 0, 1}), Code::corrupt);
    EXPECT_OK(BlockFile::Lease(file).claim({{BlockId{1}, BlockId{0}}, 1, 63}));
  });
}

TEST(BlockFile, GivesBackOnlyWhatHasNoOwnerAndTakesItAgainWhenNeeded) {
  with_file([](io::Simulation& simulation, BlockFile& file) {
    io::AlignedBuffer ones(sector_bytes);
    std::ranges::fill(ones.span(), 1);
    std::list<BlockFile::Lease> leases;
    for (int block = 0; block < 200; ++block) {
      ASSERT_OK(file.write(must(leases.emplace_back(file).extend(block_bytes)), ones.bytes()));
    }
    const uint64_t full_bytes = file.size_bytes();
    leases.remove_if([](const auto& lease) { return raw(lease.allocation().blocks[0]) % 10 != 0; });
    while (must(file.trim())) continue;

    EXPECT_LT(simulation.environment().disk().used_bytes(), full_bytes / 5);
    for (const BlockFile::Lease& lease : leases) {
      Sectors sectors(lease.file_offset(0), sector_bytes);
      ASSERT_OK(file.read(std::array{sectors.request()}));
      EXPECT_EQ(sectors.at(lease.file_offset(0), sector_bytes), ones.bytes());
    }
    while (leases.size() < 200) EXPECT_LT(must(leases.emplace_back(file).extend(block_bytes)), full_bytes);
    EXPECT_EQ(simulation.environment().disk().used_bytes(), file.size_bytes());
  });
}

}  // namespace
}  // namespace spillway::storage
