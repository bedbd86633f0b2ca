#include "base/testing/status_matchers.h"
#include "pool/local/pool_state.h"
#include "pool/testing/simulated_pool.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

uint64_t directory_pages(SimulatedPool& rig) { return rig.pool().state()->directory.size_pages(); }

void wait_until_within(SimulatedPool& rig, uint64_t pages) {
  for (const io::Deadline deadline = io::after(10s); directory_pages(rig) > pages;) {
    ASSERT_LT(io::now(), deadline);
    ASSERT_OK(io::sleep_for(10ms));
  }
}

void read_pages(SimulatedPool& rig, uint64_t first, uint64_t end) {
  for (uint64_t id = first; id < end; ++id) ASSERT_OK(rig.pages().check_whole(PageId{id}));
}

TEST(DirectoryTrimmer, ForgetsTheColdBlocksAndNeverTheHotOnes) {
  SimulatedPool::run({.pages = 2000, .directory = {8, 400, 1s}}, [](SimulatedPool& rig) {
    read_pages(rig, 0, 200);
    const double learned = rig.metric("versions_learned_total");
    for (const io::Deadline end = io::after(4s); io::now() < end; io::sleep_for(200ms).ignore())
      read_pages(rig, 0, 200);
    EXPECT_EQ(directory_pages(rig), 400);
    EXPECT_EQ(rig.metric("versions_learned_total"), learned);
    EXPECT_EQ(rig.storage_reads_to_check_all(), 0);  // The copies of forgotten pages are still of use.
  });
}

TEST(DirectoryTrimmer, AFrozenNodesOldCopiesAreRefusedAfterTheirPagesWereForgotten) {
  SimulatedPool::run({.refill_pages_per_second = 0, .directory = {1, 0, 50ms}}, [](SimulatedPool& rig) {
    rig.machine(0).pause();
    ASSERT_OK(io::sleep_for(7s));  // It is given up, so no redo waits for it in a socket.
    ASSERT_OK(rig.work_for(1s));
    wait_until_within(rig, 150);
    rig.machine(0).resume();
    ASSERT_OK(io::sleep_for(3s));
    const uint64_t rejected = rig.statistics().remote_copies_rejected;
    EXPECT_OK(rig.pages().check_all());
    EXPECT_GT(rig.statistics().remote_copies_rejected, rejected + 30);
  });
}

TEST(DirectoryTrimmer, AStalePointerFindsAPageFreeThatWasFreedAndForgotten) {
  SimulatedPool::run({.directory = {8, 0, 1s}}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.pages().free(PageId{100}));
    wait_until_within(rig, 64);
    ASSERT_EQ(rig.pool().version_of(PageId{100}), std::nullopt);
    EXPECT_EQ(must(rig.pool().pin(PageId{100}, Need::whole(), io::no_deadline)).shared()->kind(),
              page::Kind::free);
  });
}

TEST(DirectoryTrimmer, ADeposedPrimaryCannotTellWhoFreedAForgottenPage) {
  SimulatedPool::run({.directory = {8, 0, 1s}}, [](SimulatedPool& rig) {
    ASSERT_OK(rig.pages().free(PageId{100}));
    wait_until_within(rig, 64);
    rig.storage().tail().fail(error(Code::fenced, "a successor leads"));
    EXPECT_CODE(rig.pool().pin(PageId{100}, Need::whole(), io::no_deadline), Code::fenced);
  });
}

TEST(DirectoryTrimmer, ADeposedPrimaryCannotTellThatAPageWasNeverWritten) {
  SimulatedPool::run({.directory = {8, 0, 1s}}, [](SimulatedPool& rig) {
    EXPECT_CODE(rig.pool().pin(PageId{1'000'000}, Need::whole(), io::no_deadline), Code::not_found);
    rig.storage().tail().fail(error(Code::fenced, "a successor leads"));
    EXPECT_CODE(rig.pool().pin(PageId{1'000'000}, Need::whole(), io::no_deadline), Code::fenced);
  });
}

TEST(DirectoryTrimmer, ASuccessorLearnsAndRefillsOnlyTheBlocksThatTheNodesHold) {
  const SimulatedPool::Options options{.pages = 4000,
                                       .node_pages = 100,
                                       .directory = {32, 600, 1s},
                                       .compression = memory::Compression::never};
  SimulatedPool::run(options, [](SimulatedPool& rig) {
    rig.kill_node(0);
    rig.start_node(0);
    rig.take_over();
    ASSERT_OK(rig.wait_until_balanced());
    EXPECT_LT(rig.metric("versions_learned_total"), 600);
    EXPECT_GT(rig.pages_on(0), 80);
    read_pages(rig, 3800, 4000);
    EXPECT_LT(rig.statistics().storage_reads, 20);
  });
}

}  // namespace
}  // namespace spillway::pool
