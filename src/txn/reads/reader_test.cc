#include <gtest/gtest.h>

#include <set>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "log/testing/in_process_storage.h"
#include "spillway/online.h"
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
      return must(engine->store().write({&mutation, 1}, io::no_deadline));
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
    EXPECT_EQ(auditor.put(tree, key_of(0), "late").code(), Code::conflict);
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

// A join through an index makes a short scan for each outer row, and so does max(id) in a subquery. Since
// the snapshot, the table has been used as a queue: its oldest rows are gone, and many new ones have come.
TEST_F(OldSnapshot, RewindsEachLeafOnceHoweverManyScansComeToIt) {
  using namespace std::chrono_literals;
  constexpr uint64_t row_count = 6000;
  constexpr size_t rows_of_a_scan = 20;
  tell({.tail_bytes = 4 * MiB}, [&] {
    commit_rows(numbered_rows(0, row_count));
    const Rows before = committed_rows();
    Client auditor = client();
    EXPECT_EQ(auditor.start(Isolation::snapshot).value("takes the snapshot"), std::nullopt);
    for (uint64_t first = 0; first < row_count / 2; first += 100) {
      Client consumer = client();
      consumer.start();
      for (uint64_t i = first; i < first + 100; ++i) ASSERT_OK(consumer.erase(first_tree, key_of(i)));
      ASSERT_OK(consumer.commit());
      commit_rows(numbered_rows(row_count + 10 * first, 1000));
    }
    // The history moves to the file, where each read takes a millisecond.
    for (uint64_t i = 0; i < 50; ++i) commit_rows(numbered_rows(1'000'000 + 100 * i, 100, 1000));
    machine().disk().set_delay({1ms, 1ms});

    const auto expect_rows = [&](const KeyRange& range, Direction direction, auto expected, auto end) {
      Result<Cursor> cursor = auditor.scan(first_tree, range, direction);
      ASSERT_OK(cursor);
      for (size_t i = 0; i < rows_of_a_scan; ++i, ++expected) {
        const Result<bool> has_row = cursor->next();
        ASSERT_OK(has_row);
        ASSERT_EQ(*has_row, expected != end);
        if (expected == end) return;
        ASSERT_EQ(cursor->key(), expected->first);
        ASSERT_EQ(cursor->value(), expected->second);
      }
    };
    const io::Instant start = io::now();
    EXPECT_EQ(auditor.rows(), before);
    const auto time_of_a_whole_scan = io::now() - start;
    ASSERT_GT(time_of_a_whole_scan, 100ms);
    for (uint64_t i = 0; i < 500; ++i) {
      const std::string key = key_of(i * 7919 % (2 * row_count));
      const auto place = before.lower_bound(key);
      expect_rows({.begin = key}, Direction::forward, place, before.end());
      expect_rows({.end = key}, Direction::backward, std::reverse_iterator(place), before.rend());
    }
    EXPECT_EQ(auditor.rows(), before);
    EXPECT_LT(io::now() - start, 20 * time_of_a_whole_scan);
  });
}

// The chunks of a long value lie apart from its row, and each is looked up by its key. Once the table has
// been emptied, they all come to one leaf, whose history is every erasure. Each read of that takes a
// millisecond.
class OldSnapshotOfLongValues : public Story {
 protected:
  static constexpr uint64_t row_count = 600;

  // `prepare` takes the snapshot, and `read` gives all rows.
  void expect_no_walk_for_each_chunk(absl::FunctionRef<void(Client&)> prepare,
                                     absl::FunctionRef<Rows(Client&)> read) {
    using namespace std::chrono_literals;
    tell({.tail_bytes = 1 * MiB}, [&] {
      const TreeId other_tree = commit_new_tree();
      for (uint64_t first = 0; first < row_count; first += 10) commit_rows(numbered_rows(first, 10, 4200));
      const Rows before = committed_rows();
      Client auditor = client();
      prepare(auditor.start(Isolation::snapshot));
      for (uint64_t i = 0; i < row_count; ++i) {
        Client consumer = client();
        ASSERT_OK(consumer.start().erase(first_tree, key_of(i)));
        ASSERT_OK(consumer.commit());
      }
      for (uint64_t i = 0; i < 20; ++i) commit_rows(numbered_rows(100 * i, 100, 1000), other_tree);
      machine().disk().set_delay({1ms, 1ms});

      const io::Instant start = io::now();
      EXPECT_TRUE(read(auditor) == before);
      EXPECT_LT((io::now() - start) / 1ms, 50 * row_count);
    });
  }
  static void take_snapshot(Client& auditor) { auditor.value("takes the snapshot"); }
};

TEST_F(OldSnapshotOfLongValues, IsScannedWithoutAWalkForEachChunk) {
  expect_no_walk_for_each_chunk(take_snapshot, [](Client& auditor) { return auditor.rows(); });
}

TEST_F(OldSnapshotOfLongValues, IsLookedUpWithoutAWalkForEachChunk) {
  expect_no_walk_for_each_chunk(take_snapshot, [](Client& auditor) {
    Rows rows;
    for (uint64_t i = 0; i < row_count; ++i) {
      const std::string key = key_of(i * 7919 % row_count);
      rows[key] = auditor.value(key).value_or("missing");
    }
    return rows;
  });
}

TEST_F(OldSnapshotOfLongValues, IsScannedByAFeedWithoutAWalkForEachChunk) {
  std::optional<ChangeFeed> feed;
  const auto follow = [&](Client& auditor) { feed.emplace(must(auditor.follow_tree(first_tree))); };
  expect_no_walk_for_each_chunk(follow, [&](Client&) {
    Rows rows;
    {
      ChangeFeed::Scan scan = feed->scan({});
      for (auto batch = must(scan.next_batch()); !batch.empty(); batch = must(scan.next_batch())) {
        for (const Cursor::Row& row : batch) rows.emplace(row.key, row.value);
      }
    }
    feed.reset();
    return rows;
  });
}

// Others change every third row again and again, and pass keys through a queue behind the last row. An old
// transaction then locks the rows and inserts among the queue's keys, while still more rows are changed.
TEST_F(OldSnapshot, FindsWhatHasChangedWithoutAWalkForEachRowThatItWrites) {
  using namespace std::chrono_literals;
  constexpr uint64_t row_count = 3000;
  constexpr uint64_t key_count = 15'000;
  tell({.tail_bytes = 4 * MiB}, [&] {
    commit_rows(numbered_rows(0, row_count, 10));
    Client old = client();
    EXPECT_EQ(old.start(Isolation::snapshot).value("takes the snapshot"), std::nullopt);
    std::set<uint64_t> changed;
    const auto change_every_third = [&](uint64_t first, uint64_t end,
                                        const std::optional<std::string>& value) {
      Client other = client();
      other.start();
      for (uint64_t i = first; i < end; i += 3) {
        ASSERT_OK(value ? other.put(first_tree, key_of(i), *value) : other.erase(first_tree, key_of(i)));
        changed.insert(i);
      }
      ASSERT_OK(other.commit());
    };
    for (int round = 0; round < 20; ++round) change_every_third(0, row_count, std::to_string(round));
    for (uint64_t first = row_count; first < key_count; first += 300) {
      change_every_third(first, first + 300, "queued");
      change_every_third(first, first + 300, std::nullopt);
    }
    const TreeId elsewhere = commit_new_tree();
    for (uint64_t i = 0; i < 50; ++i) commit_rows(numbered_rows(100 * i, 100, 1000), elsewhere);
    machine().disk().set_delay({1ms, 1ms});

    const io::Instant start = io::now();
    std::string value;
    for (uint64_t step = 0; step < key_count; ++step) {
      const uint64_t i = step * 7919 % key_count;
      if (changed.contains(i) && step % 100 > 2) continue;
      if (step > key_count / 2 && step % 10 == 0) change_every_third(i, i + 1, "late");
      const Result<Savepoint> savepoint = old.savepoint();
      ASSERT_OK(savepoint);
      const Status status = i < row_count ? old.get_for_update(first_tree, key_of(i), value).status()
                                          : old.put(first_tree, key_of(i), "new");
      ASSERT_EQ(status.code(), changed.contains(i) ? Code::conflict : Code::ok) << i;
      ASSERT_OK(old.rollback_to(*savepoint));
    }
    EXPECT_LT(io::now() - start, key_count * 1ms);
  });
}

// No single walk is long here, but each leaf has hundreds of rows. The time counts the reads of the disk.
class OldBulkWriter : public Story {
 protected:
  static constexpr uint64_t row_count = 6000;
  static constexpr uint64_t rows_for_a_change = 25;

  void change_some_rows_and_spill_the_history() {
    for (uint64_t i = 0; i < row_count; i += rows_for_a_change) commit_rows({{key_of(i), "changed"}});
    while (database().metric("overlay_folds_in_background") > 0) let_others_run();
    const TreeId elsewhere = commit_new_tree();
    for (uint64_t i = 0; i < 500; ++i) commit_rows(numbered_rows(10 * i, 10, 1000), elsewhere);
    machine().disk().set_delay({std::chrono::milliseconds(1), std::chrono::milliseconds(1)});
  }

  // Others go on changing rows just ahead of it, in leaves that it has learned.
  void expect_few_reads_to_lock_and_then_write_the_rest(Client& old) {
    const io::Instant start = io::now();
    std::vector<uint64_t> locked;
    std::string value;
    for (uint64_t i = 0; i < row_count; ++i) {
      const bool changes_late = i % 101 == 0;
      if (changes_late) commit_rows({{key_of(i), "late"}});
      const bool has_changed = changes_late || i % rows_for_a_change == 0;
      const std::optional savepoint = has_changed ? std::optional(must(old.savepoint())) : std::nullopt;
      ASSERT_EQ(old.get_for_update(first_tree, key_of(i), value).status().code(),
                has_changed ? Code::conflict : Code::ok)
          << i;
      if (savepoint) {
        ASSERT_OK(old.rollback_to(*savepoint));
        ASSERT_OK(old.release(*savepoint));
      } else {
        locked.push_back(i);
      }
    }
    for (const uint64_t i : locked) ASSERT_OK(old.put(first_tree, key_of(i), "new"));
    EXPECT_LT((io::now() - start) / std::chrono::milliseconds(1), row_count);
  }
};

TEST_F(OldBulkWriter, ReadsTheDiskForEachLeafAndNotForEachRow) {
  tell({.tail_bytes = 4 * MiB}, [&] {
    commit_rows(numbered_rows(0, row_count, 10));
    Client old = client();
    EXPECT_EQ(old.start(Isolation::snapshot).value("takes the snapshot"), std::nullopt);
    change_some_rows_and_spill_the_history();
    expect_few_reads_to_lock_and_then_write_the_rest(old);
  });
}

TEST_F(OldBulkWriter, AlsoIfAFoldWasUnderWayAtItsSnapshot) {
  tell({.tail_bytes = 4 * MiB, .limits = {.write_set_bytes = 64 * KiB}}, [&] {
    commit_rows(numbered_rows(0, row_count, 10));
    log::Tail& tail = database().storage().tail();
    Client loader = client();
    ASSERT_OK(loader.start().put_all(numbered_rows(0, row_count, 11)));
    ASSERT_OK(
        loader.commit([&] { tail.set_space_limit({.refuse_from = tail.end(), .cause = "it is full"}); }));
    Client old = client();
    EXPECT_EQ(old.start(Isolation::snapshot).value(key_of(0)).value_or("").size(), 11);
    ASSERT_EQ(database().metric("overlay_folds_in_background"), 1);
    tail.set_space_limit({.refuse_from = tail.end() + 1 * GiB, .cause = "it is full"});
    change_some_rows_and_spill_the_history();
    expect_few_reads_to_lock_and_then_write_the_rest(old);
  });
}

}  // namespace
}  // namespace spillway::txn
