#include "spillway/online.h"

#include "io/random.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

class Online : public Story {
 protected:
  // Applies the steps up to the present to `rows`, and checks what they say was there before.
  static void take_step(ChangeFeed& feed, Rows& rows) {
    for (ChangeFeed::Step step{}; !step.reaches_present; feed.end_step()) {
      step = must(feed.begin_step(3));
      for (size_t part = 0; part < step.parts; ++part) apply(feed.changes(part), rows);
    }
  }

  static void apply(ChangeFeed::Changes changes, Rows& rows) {
    while (const ChangeFeed::Change* change = must(changes.next())) {
      const std::string key(change->key);
      const auto old = rows.find(key);
      ASSERT_EQ(change->before, old == rows.end() ? std::nullopt : std::optional<Bytes>(old->second));
      if (change->after) {
        rows[key] = *change->after;
      } else {
        rows.erase(key);
      }
    }
  }

  static Rows scan(ChangeFeed& feed, const KeyRange& range = {}) {
    Rows rows;
    ChangeFeed::Scan scan = feed.scan(range);
    for (auto batch = must(scan.next_batch()); !batch.empty(); batch = must(scan.next_batch())) {
      for (const Cursor::Row& row : batch) EXPECT_TRUE(rows.emplace(row.key, row.value).second);
    }
    return rows;
  }

  // Small and large commits, of short and long values.
  void write_at_random(TreeId tree, uint64_t seed, const bool& is_over) {
    io::Random random(seed);
    Client writer = client();
    while (!is_over) {
      writer.start();
      Status status;
      for (int rows = random.chance(0.1) ? 300 : 3; rows > 0 && status.ok(); --rows) {
        const std::string key = key_of(random.below(2000));
        const std::string value(random.chance(0.01) ? 9000 : 50 + random.below(3), 'a' + random.below(3));
        status = random.chance(0.3) ? writer.erase(tree, key) : writer.put(tree, key, value);
      }
      if (status.ok()) CHECK_OK(writer.commit());
      writer.rollback();
      CHECK_OK(io::sleep_for(200us));
    }
  }
};

TEST_F(Online, StepsTellExactlyWhatSmallAndLargeCommitsHaveChanged) {
  tell({.limits = tiny_limits}, [&] {
    const TreeId tree = commit_new_tree();
    commit_rows(numbered_rows(0, 1000), tree);
    Client owner = client();
    ASSERT_OK(owner.start().put(tree, "own", "row"));
    ChangeFeed feed = must(owner.follow_tree(tree));
    Rows rows = scan(feed);

    bool is_over = false;
    io::TaskGroup writers(machine());
    for (uint64_t seed = 0; seed < 3; ++seed) {
      writers.spawn([&, seed] { write_at_random(tree, seed, is_over); }, io::StackSize::large);
    }
    for (int step = 0; step < 300; ++step) {
      take_step(feed, rows);
      if (step % 20 == 0) ASSERT_TRUE(scan(feed) == rows);
      ASSERT_OK(io::sleep_for(step % 7 * 100us));
    }
    is_over = true;
    writers.join();
    take_step(feed, rows);
    EXPECT_TRUE(rows == owner.rows(tree));
    EXPECT_GT(database().metric("overlays_folded_total"), 10);
  });
}

// No leaf has seen enough edits for one lookup to be dear. The history is on disk, where each read takes a
// millisecond, so the time counts the reads.
TEST_F(Online, AStepFarBehindGoesBackOnEachLeafAFewTimesAndNotForEachRow) {
  constexpr uint64_t row_count = 3000;
  tell({.tail_bytes = 4 * MiB, .limits = {.write_set_bytes = 16 * KiB}}, [&] {
    const TreeId elsewhere = commit_new_tree();
    Rows rows = numbered_rows(0, row_count);
    commit_rows(rows);
    Client owner = client();
    ChangeFeed feed = must(owner.start().follow_tree(first_tree));
    for (auto& [key, value] : rows) value.back() = '!';
    for (const auto& row : rows) commit_rows({row});
    const ChangeFeed::Step step = must(feed.begin_step(1));
    EXPECT_GT(step.bytes_behind, row_count);
    for (const auto& [key, value] : rows) commit_rows({{key, '?' + value.substr(1)}});
    for (uint64_t batch = 0; batch < 500; ++batch)
      commit_rows(numbered_rows(batch * 10, 10, 1000), elsewhere);

    machine().disk().set_delay({1ms, 1ms});
    const io::Instant start = io::now();
    Rows followed = numbered_rows(0, row_count);
    apply(feed.changes(0), followed);
    EXPECT_TRUE(followed == rows);
    EXPECT_THAT((io::now() - start) / 1ms / row_count, testing::AllOf(testing::Ge(1), testing::Lt(10)));
  });
}

TEST_F(Online, AStepTellsHowMuchOfItsLogIsOfOtherTrees) {
  tell([&] {
    const TreeId elsewhere = commit_new_tree();
    Client owner = client();
    ChangeFeed feed = must(owner.start().follow_tree(first_tree));
    commit_rows(numbered_rows(0, 5, 1000));
    EXPECT_LT(must(feed.begin_step(1)).share_of_others, 0.25);
    feed.end_step();
    commit_rows({{"payment", "1"}});
    commit_rows(numbered_rows(0, 5, 1000), elsewhere);
    EXPECT_GT(must(feed.begin_step(1)).share_of_others, 0.9);
  });
}

TEST_F(Online, AStepTellsWhetherItIsMostlyOfBulkWork) {
  tell({.limits = {.write_set_bytes = 256 * KiB}}, [&] {
    Client owner = client();
    ChangeFeed feed = must(owner.start().follow_tree(first_tree));
    const auto is_bulk_work = [&] {
      const ChangeFeed::Step step = must(feed.begin_step(1));
      feed.end_step();
      return step.is_bulk_work;
    };
    commit_rows(numbered_rows(0, 300, 10));
    commit_rows({{"payment", "1"}});
    EXPECT_TRUE(is_bulk_work());
    EXPECT_FALSE(is_bulk_work());
    commit_rows(numbered_rows(300, 300, 10));
    for (uint64_t first = 1000; first < 1600; first += 200) commit_rows(numbered_rows(first, 200, 10));
    EXPECT_FALSE(is_bulk_work());
    commit_rows(numbered_rows(2000, 1000, 800));
    EXPECT_TRUE(is_bulk_work());
  });
}

TEST_F(Online, AHeldWriterHasNoLocksAndWaitsNoLongerThanItsStatementOrTheFeed) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    Client owner = client();
    std::optional<ChangeFeed> feed(must(owner.start().follow_tree(tree)));
    Client writer = client();
    const std::function<void()> ways_out[] = {
        [&] { CHECK_OK(io::sleep_for(10s)); },
        [&] { writer.cancel(); },
        [&] { feed->let_writers_go(); },
        [&] { feed.reset(); },
    };
    size_t value_bytes = 10;
    for (const auto& way_out : ways_out) {
      feed->let_writers_go();  // Otherwise the wait that was cut short would move the next one (BP4).
      feed->hold_bulk_writers();
      const Rows rows = numbered_rows(0, 300, ++value_bytes);
      bool has_returned = false;
      meanwhile([&] {
        writer.start().begin_statement({.timeout = 10s});
        EXPECT_OK(writer.put_all(rows, tree));
        EXPECT_OK(writer.commit());
        has_returned = true;
      });
      ASSERT_OK(io::sleep_for(1s));
      EXPECT_TRUE(committed_rows(tree) == rows);
      commit_rows({*rows.begin()}, tree);
      EXPECT_FALSE(has_returned);
      way_out();
      ASSERT_OK(io::sleep_for(10ms));
      EXPECT_TRUE(has_returned);
      join_others();
    }
  });
}

TEST_F(Online, WritersThatCutTheirWaitsShortSoonCommitNothingUntilTheyAreLetGo) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    Client owner = client();
    ChangeFeed feed = must(owner.start().follow_tree(tree));
    size_t value_bytes = 10;
    // Each has a session of its own, as behind a pool of connections.
    const auto write = [&](size_t count, std::chrono::milliseconds timeout) {
      Client writer = client();
      const Rows rows = numbered_rows(0, count, ++value_bytes);
      writer.start().begin_statement({.timeout = timeout});
      EXPECT_OK(writer.put_all(rows, tree));
      const Status committed = writer.commit();
      EXPECT_EQ(committed.ok(), committed_rows(tree).begin()->second == rows.begin()->second);
      return committed;
    };

    feed.hold_bulk_writers();
    EXPECT_OK(write(300, 100ms));
    for (int round = 0; round < 5; ++round) EXPECT_CODE(write(300, 100ms), Code::timed_out);
    const io::Instant start = io::now();
    EXPECT_OK(write(1, 100ms));
    EXPECT_LT(io::now() - start, 50ms);
    EXPECT_OK(write(300, 10s));  // It holds its locks for 200 ms, and waits for the rest after its commit.

    feed.let_writers_go();
    EXPECT_OK(write(300, 100ms));

    feed.pause_writers(10ms, 10s);
    EXPECT_OK(write(100, 100ms));
    EXPECT_CODE(write(100, 100ms), Code::timed_out);
    EXPECT_OK(write(1, 100ms));
  });
}

// Bulk writers are held, and one of them has cut its wait short after a minute.
class HeldBatch : public Online {
 protected:
  // Returns the outcome of a batch that is cancelled after a minute, unless it has timed out by then.
  Status write_batch(StatementLimits limits, bool meets_a_payment = true) {
    Client batch = client();
    const Rows rows = numbered_rows(0, 300, ++value_bytes_);
    Status committed;
    meanwhile([&] {
      batch.start().begin_statement(limits);
      EXPECT_OK(batch.put_all(rows));
      committed = batch.commit();
    });
    CHECK_OK(io::sleep_for(1s));
    const io::Instant start = io::now();
    if (meets_a_payment) commit_rows({*rows.begin()});
    EXPECT_LT(io::now() - start, 50ms);
    CHECK_OK(io::sleep_until(start + 59s));
    batch.cancel();
    join_others();
    EXPECT_EQ(committed.ok(), committed_rows().rbegin()->second == rows.rbegin()->second);
    return committed;
  }

  void with_held_writers(const std::function<void(ChangeFeed&)>& story) {
    tell([&] {
      Client owner = client();
      ChangeFeed feed = must(owner.start().follow_tree(first_tree));
      feed.hold_bulk_writers();
      EXPECT_OK(write_batch({}));
      story(feed);
    });
  }

 private:
  size_t value_bytes_ = 10;
};

TEST_F(HeldBatch, OneThatWouldTimeOutFailsAsSoonAsAPaymentWaitsForIt) {
  with_held_writers([&](ChangeFeed&) {
    for (int round = 0; round < 5; ++round) EXPECT_CODE(write_batch({.timeout = 30s}), Code::timed_out);
    EXPECT_OK(write_batch({}));
  });
}

TEST_F(HeldBatch, ItGivesWayToAPaymentThatWillNotWaitToo) {
  for (const LockWait wait : {LockWait::no_wait, LockWait::skip}) {
    with_held_writers([&](ChangeFeed& feed) {
      meanwhile([&] { commit_rows(numbered_rows(0, 300, 100)); });
      const auto try_to_pay = [&] {
        CHECK_OK(io::sleep_for(100ms));
        return client().start().lock_key(first_tree, key_of(0), wait);
      };
      EXPECT_CODE(try_to_pay(), Code::lock_unavailable);
      EXPECT_OK(try_to_pay());
      feed.let_writers_go();
      join_others();
    });
  }
}

TEST_F(HeldBatch, OthersCommitForAPaymentUnlessTheyKeepCancellingTheRestOfTheirWait) {
  with_held_writers([&](ChangeFeed& feed) {
    EXPECT_CODE(write_batch({}, /*meets_a_payment=*/false), Code::cancelled);
    for (int round = 0; round < 3; ++round) EXPECT_OK(write_batch({}));
    EXPECT_CODE(write_batch({}), Code::conflict);

    feed.let_writers_go();
    feed.hold_bulk_writers();
    for (int round = 0; round < 2; ++round) EXPECT_OK(write_batch({}));
  });
}

TEST_F(Online, SplitKeysCutATreeIntoRangesOfSimilarSize) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    commit_rows(numbered_rows(0, 20'000), tree);
    Client owner = client();
    ChangeFeed feed = must(owner.start().follow_tree(tree));
    const std::vector<std::string> keys = must(feed.split_keys(8));
    ASSERT_THAT(keys.size(), testing::AllOf(testing::Ge(7), testing::Le(16)));
    for (size_t index = 1; index < keys.size(); ++index) {
      EXPECT_THAT(scan(feed, {keys[index - 1], keys[index]}).size(),
                  testing::AllOf(testing::Ge(1000), testing::Le(3000)));
    }
  });
}

TEST_F(Online, AnAdoptedTreeTakesFurtherWritesAndCommitsWithThem) {
  tell({.limits = tiny_limits}, [&] {
    for (const uint64_t later_rows : {0, 3, 1000}) {
      Rows rows = numbered_rows(0, 2000);
      rows[key_of(5)] = std::string(20'000, 'x');
      Client owner = client();
      TreeLoader loader = must(owner.start().load_tree());
      {
        TreeLoader::Writer writer = loader.writer();
        for (const auto& [key, value] : rows) ASSERT_OK(writer.add(key, value));
        ASSERT_OK(writer.flush());
      }
      const TreeId tree = must(owner.adopt_tree(std::move(loader)));
      for (uint64_t row = 10; row < 10 + later_rows; ++row) {
        ASSERT_OK(owner.put(tree, key_of(row), rows[key_of(row)] = std::string(100, 'n')));
        ASSERT_OK(owner.erase(tree, key_of(row + 1000)));
        rows.erase(key_of(row + 1000));
      }
      EXPECT_TRUE(owner.rows(tree) == rows);
      ASSERT_OK(owner.commit());
      EXPECT_TRUE(committed_rows(tree) == rows);
    }
  });
}

TEST_F(Online, ALoadThatIsDroppedRolledBackOrCutShortByACrashLeavesNoPages) {
  tell([&] {
    const auto load = [](Client& owner) {
      TreeLoader loader = must(owner.start().load_tree());
      TreeLoader::Writer writer = loader.writer();
      for (const auto& [key, value] : numbered_rows(0, 5000)) CHECK_OK(writer.add(key, value));
      CHECK_OK(writer.flush());
      return loader;
    };
    const auto trees_left = [&] {
      CHECK_OK(io::sleep_for(1s));
      return must(database()->verify()).pages;
    };
    const uint64_t before = trees_left();
    {
      Client owner = client();
      load(owner);
      owner.rollback();
      EXPECT_EQ(trees_left(), before);
      ASSERT_OK(owner.adopt_tree(load(owner)).status());
      EXPECT_GT(trees_left(), before);
      owner.rollback();
      EXPECT_EQ(trees_left(), before);

      const TreeLoader loader = load(owner);
      let_others_run();
      database().crash();
    }
    database().recover();
    EXPECT_EQ(trees_left(), before);
  });
}

TEST_F(Online, ATreeIsNotAdoptedWithoutTheRowsThatAWriterHasAccepted) {
  tell([&] {
    Client owner = client();
    TreeLoader unflushed = must(owner.start().load_tree());
    ASSERT_OK(unflushed.writer().add("a", "1"));
    EXPECT_CODE(owner.adopt_tree(std::move(unflushed)), Code::invalid_argument);

    TreeLoader interrupted = must(owner.load_tree());
    {
      TreeLoader::Writer writer = interrupted.writer();
      ASSERT_OK(writer.add("a", "1"));
      owner.cancel();
      EXPECT_CODE(writer.flush(), Code::cancelled);
      owner.begin_statement();
      EXPECT_OK(writer.flush());
    }
    EXPECT_CODE(owner.adopt_tree(std::move(interrupted)), Code::invalid_argument);
  });
}

TEST_F(Online, AReplacementThatIsTooLargeLeavesTheLoadedRowAlone) {
  tell([&] {
    const std::string long_value(10'000, 'a');
    Client owner = client();
    TreeLoader loader = must(owner.start().load_tree());
    {
      TreeLoader::Writer writer = loader.writer();
      ASSERT_OK(writer.add("k", long_value));
      ASSERT_OK(writer.flush());
      EXPECT_CODE(writer.replace("k", std::string(max_value_bytes + 1, 'b')), Code::too_large);
      ASSERT_OK(writer.flush());
    }
    const TreeId tree = must(owner.adopt_tree(std::move(loader)));
    std::string value;
    ASSERT_OK(owner.get(tree, "k", value));
    EXPECT_EQ(value, long_value);
  });
}

TEST_F(Online, TheOwnerCannotChangeAFollowedTreeSinceNoStepWouldTell) {
  tell([&] {
    const TreeId tree = commit_new_tree();
    Client owner = client();
    const Savepoint before = must(owner.start().savepoint());
    ASSERT_OK(owner.put(tree, "own", "row"));
    {
      const ChangeFeed feed = must(owner.follow_tree(tree));
      const Savepoint after = must(owner.savepoint());
      EXPECT_CODE(owner.put(tree, "a", "1"), Code::invalid_argument);
      EXPECT_CODE(owner.insert(tree, "b", "1"), Code::invalid_argument);
      EXPECT_CODE(owner.erase(tree, "own"), Code::invalid_argument);
      EXPECT_CODE(owner.truncate_tree(tree), Code::invalid_argument);
      EXPECT_OK(owner.put(first_tree, "a", "1"));
      EXPECT_OK(owner.rollback_to(after));
      EXPECT_CODE(owner.rollback_to(before), Code::invalid_argument);
    }
    EXPECT_OK(owner.put(tree, "c", "1"));
    EXPECT_EQ(owner.rows(tree), (Rows{{"c", "1"}, {"own", "row"}}));
    EXPECT_OK(owner.rollback_to(before));
  });
}

TEST_F(Online, AScanKeepsTheOwnersRowsIfTheySpillUnderIt) {
  for (const bool is_refused : {true, false}) {
    tell({.limits = {.write_set_bytes = 1 * MiB}}, [&] {
      const TreeId tree = commit_new_tree();
      Client owner = client();
      Rows own = numbered_rows(0, 3000, 10);
      own[key_of(5)] = own[key_of(9)] = std::string(20'000, 'x');  // Each ends a batch.
      ASSERT_OK(owner.start().put_all(own, tree));
      ChangeFeed feed = must(owner.follow_tree(tree));
      ChangeFeed::Scan scan = feed.scan({});
      ASSERT_OK(owner.put(first_tree, "filler", std::string(1 * MiB, 'x')));

      Rows seen;
      for (auto batch = must(scan.next_batch()); !batch.empty(); batch = must(scan.next_batch())) {
        if (seen.empty()) {
          ASSERT_EQ(database().metric("write_set_spills_total"), 0);
          EXPECT_EQ(owner.put(is_refused ? tree : first_tree, "a", "1").ok(), !is_refused);
          ASSERT_EQ(database().metric("write_set_spills_total"), 1);
        }
        for (const Cursor::Row& row : batch) EXPECT_TRUE(seen.emplace(row.key, row.value).second);
      }
      EXPECT_TRUE(seen == own) << seen.size() << " rows";
    });
  }
}

TEST_F(Online, ALockSpillsNothingWhileOtherTasksMayBeReadingTheOwnersRows) {
  tell({.limits = {.write_set_bytes = 1 * MiB}}, [&] {
    const TreeId tree = commit_new_tree();
    Client owner = client();
    ASSERT_OK(owner.start().put(tree, "own", std::string(1 * MiB, 'x')));
    {
      const ChangeFeed feed = must(owner.follow_tree(tree));
      ASSERT_OK(owner.lock_key(first_tree, "a"));
      EXPECT_EQ(database().metric("write_set_spills_total"), 0);
    }
    ASSERT_OK(owner.lock_key(first_tree, "b"));
    EXPECT_EQ(database().metric("write_set_spills_total"), 1);
  });
}

}  // namespace
}  // namespace spillway::txn
