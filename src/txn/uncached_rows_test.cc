// Batches whose rows come past the cache, beside other writers of the same rows and leaves.
#include <spdlog/spdlog.h>

#include "memory/testing/lying_proxy.h"
#include "txn/testing/memory_nodes.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

// It knows every version of every row, and checks each read against them.
class Batches {
 public:
  explicit Batches(TestDatabase& database) : database_(database) {
    for (uint64_t first = 0; first < row_count; first += 200) {
      Client loader(*database_);
      const Rows rows = numbered_rows(first, 200, 300);
      CHECK_OK(loader.start().put_all(rows));
      CHECK_OK(loader.commit());
      for (const auto& [key, value] : rows) versions_[key][0] = value;
    }
  }

  void run(io::Environment& environment, int batches, absl::FunctionRef<void(int left)> before_batch) {
    io::TaskGroup clients(environment);
    for (int client = 0; client < 6; ++client) {
      clients.spawn([&, is_batch = client < 3] {
        io::Random random(environment.random());
        while (batches > 0) {
          if (is_batch) before_batch(--batches);
          const Status status = change(is_batch ? 30 + random.below(60) : 1, random);
          EXPECT_TRUE(status.ok() || status.is(Code::conflict)) << status.message();
        }
      });
    }
    clients.join();
  }

  // Each client fetches for several transactions at once, and then runs them. All meet in a few leaves.
  void run_pipelines(io::Environment& environment, int pipelines) {
    io::TaskGroup clients(environment);
    for (int client = 0; client < 12; ++client) {
      clients.spawn([&] {
        io::Random random(environment.random());
        Client writer(*database_, Confirmation::deferred);
        while (pipelines-- > 0) run_pipeline(writer, random);
      });
    }
    clients.join();
  }

  void check_all() {
    Rows expected;
    for (const auto& [key, versions] : versions_) {
      if (const Value& value = versions.rbegin()->second) expected[key] = *value;
    }
    EXPECT_TRUE(Client(*database_).start().rows() == expected);
  }

 private:
  using Value = std::optional<std::string>;
  using Writes = std::map<std::string, Value>;
  static constexpr uint64_t row_count = 6000;

  Value value_after(uint64_t commit, const std::string& key) {
    return std::prev(versions_[key].upper_bound(commit))->second;
  }

  // The lower half of the leaves grows until they split, and the upper half shrinks until they merge.
  static Value new_value(const std::string& key, io::Random& random) {
    if (random.chance(key < key_of(row_count / 2) ? 0.1 : 0.9)) return std::nullopt;
    return key_of(random.below(1'000'000)) + std::string(random.below(900), 'v');
  }

  static Writes choose_rows(size_t count, io::Random& random, std::vector<TreeKey>& keys) {
    Writes written;
    while (written.size() < count) written[key_of(random.below(row_count))];
    for (const auto& [key, value] : written) keys.push_back({first_tree, key});
    return written;
  }

  void run_pipeline(Client& writer, io::Random& random) {
    std::vector<TreeKey> keys;
    std::vector<Writes> transactions(2 + random.below(6));
    for (Writes& written : transactions) written = choose_rows(2, random, keys);
    writer.start().fetch(keys);
    writer.rollback();
    for (Writes& written : transactions) {
      const Status status = change(writer, written, {}, random);
      EXPECT_TRUE(status.ok() || status.is(Code::conflict)) << status.message();
      writer.rollback();
    }
  }

  Status change(size_t count, io::Random& random) {
    std::vector<TreeKey> keys;
    Writes written = choose_rows(count, random, keys);
    Client writer(*database_, Confirmation::deferred);
    return change(writer, written, keys, random);
  }

  Status change(Client& writer, Writes& written, std::span<const TreeKey> keys, io::Random& random) {
    writer.start(random.chance(0.8) ? Isolation::read_committed : Isolation::snapshot);
    // With a lock, its view shows all commits so far.
    RETURN_IF_ERROR(writer.lock_key(first_tree, fmt::format("lock {}", random.next())));
    ASSIGN_OR_RETURN(const View view, writer.view());
    const uint64_t seen = commits_;
    if (random.chance(0.3)) CHECK_OK(io::sleep_for(5ms));
    if (!keys.empty()) writer.fetch_to_change(keys);
    if (random.chance(0.3)) CHECK_OK(io::sleep_for(5ms));
    for (auto& [key, value] : written) {
      std::string old;
      ASSIGN_OR_RETURN(const bool existed, view.get(first_tree, key, old));
      EXPECT_EQ(existed ? Value(old) : Value(), value_after(seen, key));
      RETURN_IF_ERROR(writer.lock_key(first_tree, key));
      ASSIGN_OR_RETURN(const bool exists, writer.get_for_update(first_tree, key, old));
      value = new_value(key, random);
      RETURN_IF_ERROR(value ? writer.put(first_tree, key, *value) : writer.erase(first_tree, key));
      EXPECT_EQ(exists ? Value(old) : Value(), value_after(commits_, key));
    }
    RETURN_IF_ERROR(writer.commit([&] {
      ++commits_;
      for (const auto& [key, value] : written) versions_[key][commits_] = value;
    }));
    return writer.confirm();
  }

  TestDatabase& database_;
  uint64_t commits_ = 0;
  std::map<std::string, std::map<uint64_t, Value>> versions_;
};

using RandomUncachedRows = testing::TestWithParam<uint64_t>;

TEST_P(RandomUncachedRows, AreNeverOlderOrNewerThanTheirReaderMaySee) {
  io::Simulation simulation(GetParam());
  simulation.run([&] {
    SimulatedMemoryNodes memory(simulation, test_cluster, 2);
    io::Machine& primary = simulation.add_machine("primary", 3);
    primary.run([&] {
      TestDatabase database(primary, {.frames = 32, .memory_nodes = memory.members()});
      Batches batches(database);
      batches.run(primary, 150, [&](int left) {
        if (GetParam() % 3 == 0 && left == 50) memory.crash_one(simulation.random());
      });
      batches.check_all();
      EXPECT_GT(database.metric("uncached_reads_total"), 1000);
      database.crash();
      database.recover();
      batches.check_all();
    });
  });
}

TEST_P(RandomUncachedRows, AreRightForTheLaterTransactionsOfAPipeline) {
  io::Simulation simulation(GetParam());
  simulation.run([&] {
    const SimulatedMemoryNodes memory(simulation, test_cluster, 2);
    io::Machine& primary = simulation.add_machine("primary", 3);
    primary.run([&] {
      TestDatabase database(primary, {.frames = 32, .memory_nodes = memory.members()});
      Batches batches(database);
      batches.run_pipelines(primary, 1000);
      batches.check_all();
      EXPECT_GT(database.metric("uncached_reads_total"), 50);
      database.crash();
      database.recover();
      batches.check_all();
    });
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomUncachedRows, testing::Range<uint64_t>(1, 1 + seed_count(3)));

TEST(UncachedRows, AreNotTakenFromAFaultyMemoryNode) {
  using enum memory::Lie;
  spdlog::set_level(spdlog::level::critical);
  for (const memory::Lie lie : {old_version, other_page, flipped_bit, silence}) {
    io::Simulation simulation(1);
    simulation.run([&] {
      const SimulatedMemoryNodes memory(simulation, test_cluster, 1);
      memory::Member node = memory.members().front();
      const memory::LyingProxy proxy(simulation.environment(),
                                     {{"127.0.0.1", 0}, node.address, test_cluster, lie});
      node.address = proxy.address();
      TestDatabase database(simulation.environment(), {.frames = 32, .memory_nodes = {node}});
      Batches batches(database);
      batches.run(simulation.environment(), 30, [](int /*left*/) {});
      batches.check_all();
      EXPECT_GT(proxy.lies_told(), 0);
    });
  }
}

}  // namespace
}  // namespace spillway::txn
