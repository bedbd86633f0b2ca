#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "log/testing/in_process_storage.h"
#include "txn/session.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

// No task can be stopped between placing a large commit and publishing it, but a thread can. So the
// test takes the committer's steps itself, up to that point.
TEST(Reader, ARowOfAnOverlayIsNotConfirmedBeforeTheCommitThatNamesTheOverlayIsDurable) {
  io::Simulation simulation(1);
  simulation.run([&] {
    io::Environment& environment = simulation.environment();
    log::InProcessStorage storage(environment);
    pool::BufferPool pool(environment, storage.tail(), storage, {.epoch = Epoch{1}, .cache_bytes = 4 * MiB});
    const auto engine =
        must(Engine::open(environment, storage.tail(), pool, {.epoch = Epoch{1}}, io::no_deadline));
    const auto put = [&](RootId root, Bytes key, Bytes value) {
      const btree::Mutation mutation{root, key, value};
      return must(engine->store().apply({&mutation, 1}, io::no_deadline));
    };

    const RootId overlay = must(engine->store().create(io::no_deadline));
    std::string stored_key;
    const Lsn staged = put(overlay, make_row_key("a", stored_key), std::string("loaded") + raw(Tag::whole));
    ASSERT_OK(storage.tail().wait_durable(staged, io::no_deadline));
    storage.pause();
    engine->catalog().find(first_tree)->unsettle();
    put(catalog_root, overlay_key(first_tree, overlay), {});

    Session session(*engine, Confirmation::deferred);
    ASSERT_OK(session.begin({}));
    ASSERT_OK(session.writer().lock_key(first_tree, "other", LockWait::wait));  // So it reads the very end.
    ReadView* const view = must(session.reader().open_view(Reader::Freshness::by_isolation));
    std::string value;
    EXPECT_TRUE(must(session.reader().get(*view, first_tree, "a", value)));
    session.reader().release(view);
    EXPECT_CODE(session.context().gate().confirm(), Code::unavailable);
    storage.resume();
    EXPECT_OK(session.context().gate().confirm());
  });
}

class OldSnapshot : public Story {};

TEST_F(OldSnapshot, LooksUpWhatATreeWasMadeOfOnlyOnce) {
  using namespace std::chrono_literals;
  tell({.tail_bytes = 1 * MiB}, [&] {
    const TreeId tree = commit_new_tree();
    commit_rows(numbered_rows(0, 10), tree);
    Client auditor = client();
    EXPECT_EQ(auditor.start(Isolation::snapshot).value("takes the snapshot"), std::nullopt);

    Client rival = client();
    ASSERT_OK(rival.start().truncate_tree(tree));
    ASSERT_OK(rival.commit());
    for (uint64_t batch = 0; batch < 30; ++batch) commit_rows(numbered_rows(batch * 100, 100, 1000));

    machine().disk().set_delay({1s, 1s});
    const io::Instant start = io::now();
    EXPECT_NE(auditor.value(key_of(0), tree), std::nullopt);
    const io::Instant after_first_read = io::now();
    ASSERT_GE(after_first_read - start, 1s) << "the history should be on disk";
    EXPECT_EQ(auditor.rows(tree), numbered_rows(0, 10));
    EXPECT_LT(io::now() - after_first_read, 1s);
  });
}

// Every read of the history or of a cache's file takes a millisecond, so the time counts the reads. The table
// is larger than what PastRows keeps in memory, and a bulk change leaves few records on each leaf.
TEST_F(OldSnapshot, RewindsEachLeafOnceInWhateverOrderItsRowsAreLookedUp) {
  using namespace std::chrono_literals;
  constexpr uint64_t row_count = 12'000;
  constexpr size_t updates = 20;
  tell({.tail_bytes = 4 * MiB}, [&] {
    const auto write_all = [&](char mark) {
      for (uint64_t first = 0; first < row_count; first += 200) {
        Rows rows = numbered_rows(first, 200, 1000);
        for (auto& [key, value] : rows) value.back() = mark;
        commit_rows(rows);
      }
    };
    write_all('-');
    const Rows before = committed_rows();
    Client auditor = client();
    EXPECT_EQ(auditor.start(Isolation::snapshot).value("takes the snapshot"), std::nullopt);
    for (size_t update = 0; update < updates; ++update) write_all(static_cast<char>('a' + update));

    machine().disk().set_delay({1ms, 1ms});
    for (const uint64_t stride : {row_count - 1, uint64_t{7919}}) {
      const io::Instant start = io::now();
      for (uint64_t i = 0; i < row_count; ++i) {
        const std::string key = key_of(i * stride % row_count);
        ASSERT_EQ(auditor.value(key), before.at(key));
      }
      EXPECT_LT(io::now() - start, row_count * updates / 2 * 1ms);
    }
  });
}

}  // namespace
}  // namespace spillway::txn
