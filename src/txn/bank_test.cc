// Many clients at once, on real storage and memory nodes.
#include "txn/testing/bank.h"

#include <spdlog/spdlog.h>

#include "io/real/environment.h"
#include "io/testing/temporary_directory.h"
#include "storage/testing/cluster.h"
#include "txn/api/database_parts.h"
#include "txn/testing/memory_nodes.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

constexpr size_t clients = 8;

Result<std::unique_ptr<Database>> open_small(io::Environment& environment,
                                             const storage::TestCluster& storage,
                                             const std::vector<memory::Member>& memory) {
  const DatabaseOptions options{.cluster = storage.id(),
                                .storage_nodes = storage.addresses(),
                                .memory_nodes = memory,
                                .local_cache_bytes = 48 * page::page_bytes,
                                .log_tail_bytes = 1 * MiB,
                                .bars_all_page_stores_at_first = false,
                                .guards_first_tree = false};
  RETURN_IF_ERROR(environment.disk().create_directories(options.temporary_directory));
  return DatabaseParts::open(environment, options, tiny_limits, io::after(60s));
}

// Each client goes on until `is_over` says so, given its last outcome.
void run_clients(io::Environment& environment, Database& database, Bank& bank,
                 absl::FunctionRef<bool(const Status&)> is_over) {
  io::TaskGroup tasks(environment);
  for (size_t index = 0; index < clients; ++index) {
    tasks.spawn_on(index, [&, index] {
      io::Random random(environment.random());
      Transaction client(database, index % 2 == 0 ? Confirmation::automatic : Confirmation::deferred);
      Status outcome;
      do {
        outcome = bank.serve(client, random);
        ASSERT_FALSE(outcome.is(Code::corrupt)) << outcome.to_string();
        if (outcome.is(Code::fenced)) io::sleep_for(10ms).ignore();
        io::yield();
      } while (!is_over(outcome));
    });
  }
  tasks.join();
}

bool is_routine(const Status& outcome) {
  return outcome.ok() || outcome.is(Code::conflict) || outcome.is(Code::deadlock);
}

void check_books(Database& database, Bank& bank) {
  Transaction auditor(database);
  EXPECT_OK(bank.audit(auditor));
  EXPECT_OK(database.verify());
}

using RandomCrashes = testing::TestWithParam<uint64_t>;

TEST_P(RandomCrashes, OfPrimariesAndMemoryNodesLeaveTheBooksRight) {
  spdlog::set_level(spdlog::level::err);
  io::Simulation simulation(GetParam());
  simulation.run([&] {
    const storage::TestCluster storage(simulation.environment(), "/storage", {.host = "test"});
    SimulatedMemoryNodes memory(simulation, storage.id(), 2);
    io::Machine& primary = simulation.add_machine("primary", 3);
    io::Random& random = simulation.random();
    Bank bank;
    primary.run([&] { CHECK_OK(bank.found(*must(open_small(primary, storage, memory.members())))); });

    // The crash comes at any moment, so it also strikes recovery.
    for (int crashes = 0; crashes < 6 || bank.acknowledged() < 300; ++crashes) {
      primary.start([&] {
        const Result<std::unique_ptr<Database>> database = open_small(primary, storage, memory.members());
        if (!database.ok()) return;
        run_clients(primary, **database, bank, [&](const Status& outcome) {
          EXPECT_TRUE(is_routine(outcome) || !primary.is_up()) << outcome.to_string();
          return !primary.is_up();
        });
      });
      CHECK_OK(io::sleep_for(random.between(0ms, 500ms)));
      memory.crash_one(random);
      CHECK_OK(io::sleep_for(random.between(0ms, 200ms)));
      primary.crash();
    }
    primary.restart();
    primary.run([&] { check_books(*must(open_small(primary, storage, memory.members())), bank); });
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCrashes, testing::Range<uint64_t>(0, seed_count(8)));

TEST(Threads, KeepTheBooksRightAcrossATakeover) {
  const io::TemporaryDirectory directory;
  io::RealEnvironment environment({.workers = 4});
  environment.run([&] {
    const storage::TestCluster storage(environment, directory.path());
    const auto node = must(memory::Node::start(environment, {{"127.0.0.1", 0}, storage.id(), 8 * MiB}));
    const std::vector<memory::Member> memory{{"memory", node->address(), 8 * MiB}};
    const std::unique_ptr<Database> first = must(open_small(environment, storage, memory));
    Bank bank;
    ASSERT_OK(bank.found(*first));

    io::TaskGroup old_clients(environment);
    old_clients.spawn(
        [&] { run_clients(environment, *first, bank, [](const Status&) { return io::is_cancelled(); }); });
    while (bank.acknowledged() < 500 && !testing::Test::HasFailure()) ASSERT_OK(io::sleep_for(10ms));
    const std::unique_ptr<Database> second = must(open_small(environment, storage, memory));
    run_clients(environment, *second, bank, [&](const Status&) { return bank.acknowledged() >= 1500; });

    EXPECT_OK(first->wait_until_deposed(io::no_deadline));
    old_clients.cancel_and_join();
    check_books(*second, bank);
  });
}

}  // namespace
}  // namespace spillway::txn
