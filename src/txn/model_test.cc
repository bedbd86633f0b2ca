// Random calls against maps. The limits are tiny, so that spills, overlays and evictions are common.
#include <spdlog/spdlog.h>

#include <deque>

#include "txn/testing/memory_nodes.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using Trees = std::map<TreeId, Rows>;
using RowList = std::deque<std::pair<std::string, std::string>>;

class Model {
 public:
  Model(io::Simulation& simulation, uint64_t seed)
      : environment_(simulation.environment()),
        random_(seed),
        memory_(simulation, test_cluster, 2),
        database_(
            environment_,
            {.frames = 36, .tail_bytes = 1 * MiB, .limits = tiny_limits, .memory_nodes = memory_.members()}) {
  }

  void run_transaction() {
    if (random_.chance(0.2)) take_snapshot();
    const bool has_crashed = write_and_end();
    if (has_crashed) recover();
    if (!snapshots_.empty() && random_.chance(0.3)) check_oldest_snapshot();
    // Time passes only now, so this is when the background work and the memory nodes catch up.
    CHECK_OK(io::sleep_for(random_.between({}, std::chrono::milliseconds(60))));
  }

  void check_everything() {
    while (!snapshots_.empty()) check_oldest_snapshot();
    EXPECT_TRUE(database_holds(committed_));
    EXPECT_EQ(must(database_->verify()).trees, committed_.size());
  }

 private:
  struct OpenCursor {
    Cursor cursor;
    RowList expected;
    size_t savepoints_before;
  };
  struct OldSnapshot {
    Client reader;
    View view;
    Trees expected;
  };

  std::string random_key() {
    const uint64_t number = random_.below(1500);
    return number == 0 ? "" : key_of(number) + std::string(number % 97 == 0 ? max_key_bytes - 8 : 0, '\xff');
  }

  std::string random_value() {
    const size_t longest = random_.chance(0.03) ? 20'000 : 400;
    std::string value(random_.below(longest), static_cast<char>(random_.below(4)));
    if (!value.empty()) value[random_.below(value.size())] = 'x';
    return value;
  }

  TreeId random_tree() {
    return std::next(draft_.begin(), static_cast<int>(random_.below(draft_.size())))->first;
  }

  // Returns whether the primary has crashed.
  bool write_and_end() {
    Client writer(*database_);
    writer.start(static_cast<Isolation>(random_.below(3)));
    draft_ = committed_;
    for (uint64_t steps = random_.below(random_.chance(0.3) ? 400 : 12); steps > 0; --steps) step(writer);
    while (!cursors_.empty()) read_from_cursor();
    savepoints_.clear();
    if (random_.chance(0.15)) return false;

    bool has_crashed = false;
    io::TaskGroup faults(environment_);
    faults.spawn([&] {
      for (uint64_t turns = random_.below(random_.chance(0.5) ? 4 : 200); turns > 0; --turns) io::yield();
      if (random_.chance(0.1)) memory_.crash_one(random_);
      has_crashed = random_.chance(0.15);
      if (has_crashed) database_.crash();
    });
    outcome_ = writer.commit();
    faults.join();
    if (outcome_.ok()) committed_ = draft_;
    EXPECT_TRUE(outcome_.ok() || has_crashed) << outcome_.to_string();
    return has_crashed;
  }

  void recover() {
    snapshots_.clear();
    database_.recover();
    if (outcome_.is(Code::outcome_unknown) && !database_holds(committed_)) committed_ = draft_;
    EXPECT_TRUE(database_holds(committed_));
    // Sooner, the recovery's own folding would rightly conflict with the next snapshot.
    while (database_.metric("overlay_folds_in_background") > 0) {
      CHECK_OK(io::sleep_for(std::chrono::milliseconds(1)));
    }
  }

  void step(Client& writer) {
    const uint64_t choice = random_.below(1000);
    if (choice < 700) return write_row(writer);
    if (choice < 820) return read_row(writer);
    if (choice < 850) return open_cursor(writer);
    if (choice < 950) return read_from_cursor();
    if (choice < 994) return use_savepoints(writer);
    change_trees(writer);
  }

  void write_row(Client& writer) {
    const TreeId tree = random_tree();
    const std::string key = random_key(), value = random_value();
    if (random_.chance(0.25)) {
      ASSERT_OK(writer.erase(tree, key));
      draft_[tree].erase(key);
    } else if (random_.chance(0.3)) {
      const bool is_new = draft_[tree].emplace(key, value).second;
      ASSERT_EQ(must(writer.insert(tree, key, value)),
                is_new ? InsertOutcome::inserted : InsertOutcome::exists);
    } else {
      std::string old_value;
      if (random_.chance(0.5)) must(writer.get_for_update(tree, key, old_value));
      ASSERT_OK(writer.put(tree, key, value));
      draft_[tree][key] = value;
    }
  }

  void read_row(Client& writer) {
    const TreeId tree = random_tree();
    const std::string key = random_key();
    std::string value;
    const bool found =
        must(random_.chance(0.5) ? writer.get(tree, key, value) : writer.get_for_update(tree, key, value));
    ASSERT_EQ(found, draft_[tree].contains(key));
    ASSERT_TRUE(!found || value == draft_[tree][key]);
  }

  void open_cursor(Client& writer) {
    const TreeId tree = random_tree();
    const std::string begin = random_key(), end = random_key();
    const KeyRange range{begin, random_.chance(0.3) ? std::nullopt : std::optional<Bytes>(end)};
    const Direction direction = random_.chance(0.5) ? Direction::forward : Direction::backward;
    RowList expected;
    for (const auto& row : draft_[tree]) {
      if (row.first < begin || (range.end && row.first >= end)) continue;
      expected.insert(direction == Direction::forward ? expected.end() : expected.begin(), row);
    }
    if (cursors_.size() < 4) {
      cursors_.push_back({must(writer.scan(tree, range, direction)), expected, savepoints_.size()});
    }
  }

  void read_from_cursor() {
    if (cursors_.empty()) return;
    const auto open = cursors_.begin() + static_cast<int>(random_.below(cursors_.size()));
    for (uint64_t rows = 1 + random_.below(60); rows > 0 && !open->expected.empty(); --rows) {
      CHECK(must(open->cursor.next()));
      CHECK(open->cursor.key() == open->expected.front().first);
      CHECK(open->cursor.value() == open->expected.front().second);
      open->expected.pop_front();
    }
    if (!open->expected.empty()) return;
    EXPECT_FALSE(must(open->cursor.next()));
    cursors_.erase(open);
  }

  void use_savepoints(Client& writer) {
    if (savepoints_.empty() || random_.chance(0.5)) {
      savepoints_.emplace_back(must(writer.savepoint()), draft_);
      return;
    }
    const size_t index = random_.below(savepoints_.size());
    if (random_.chance(0.5)) {
      ASSERT_OK(writer.release(savepoints_[index].first));
      for (OpenCursor& open : cursors_) open.savepoints_before = std::min(open.savepoints_before, index);
      savepoints_.resize(index);
    } else {
      std::erase_if(cursors_, [&](const OpenCursor& open) { return open.savepoints_before > index; });
      ASSERT_OK(writer.rollback_to(savepoints_[index].first));
      draft_ = savepoints_[index].second;
      savepoints_.resize(index + 1);
    }
  }

  void change_trees(Client& writer) {
    const TreeId tree = random_tree();
    if (draft_.size() < 3) {
      draft_[must(writer.create_tree())];
    } else if (tree == first_tree || random_.chance(0.5)) {
      ASSERT_OK(writer.truncate_tree(tree));
      draft_[tree].clear();
    } else {
      cursors_.clear();
      ASSERT_OK(writer.drop_tree(tree));
      draft_.erase(tree);
    }
  }

  // It reads nothing yet, since its locks would hold up the dropping of trees.
  void take_snapshot() {
    Client reader(*database_);
    View view = must(reader.start(Isolation::snapshot).view());
    snapshots_.push_back({std::move(reader), std::move(view), committed_});
  }

  void check_oldest_snapshot() {
    for (const auto& [tree, rows] : snapshots_.front().expected) {
      if (committed_.contains(tree)) EXPECT_TRUE(must(read_all(snapshots_.front().view.scan(tree))) == rows);
    }
    snapshots_.pop_front();
  }

  bool database_holds(const Trees& trees) {
    Client reader(*database_);
    reader.start();
    return must(database_->verify()).trees == trees.size() &&
           std::ranges::all_of(trees, [&](const auto& tree) {
             const Result<Rows> rows = read_all(reader.scan(tree.first));
             return rows.ok() && *rows == tree.second;
           });
  }

  io::Environment& environment_;
  io::Random random_;
  SimulatedMemoryNodes memory_;
  TestDatabase database_;
  Trees committed_{{first_tree, {}}};
  Trees draft_;
  Status outcome_;
  std::vector<std::pair<Savepoint, Trees>> savepoints_;
  std::vector<OpenCursor> cursors_;
  std::deque<OldSnapshot> snapshots_;
};

using RandomCalls = testing::TestWithParam<uint64_t>;

TEST_P(RandomCalls, AgreeWithMapsThroughSpillsAndCrashes) {
  spdlog::set_level(spdlog::level::err);
  io::Simulation simulation(GetParam());
  simulation.run([&] {
    Model model(simulation, GetParam());
    for (int round = 0; round < 100 && !HasFailure(); ++round) model.run_transaction();
    model.check_everything();
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCalls, testing::Range<uint64_t>(0, seed_count(16)));

}  // namespace
}  // namespace spillway::txn
