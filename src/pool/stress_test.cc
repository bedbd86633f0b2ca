// Real threads and sockets, for the races that a simulation on one thread cannot have.
#include <spdlog/spdlog.h>

#include <latch>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "io/real/environment.h"
#include "log/testing/in_process_storage.h"
#include "memory/node.h"
#include "page/group_builder.h"
#include "pool/testing/counter_pages.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

// Enough to send the forwarder to its own worker, for pages that the model does not know.
void write_much_redo(log::Tail& tail, io::Random& random) {
  page::GroupBuilder redo;
  const uint64_t first_page = 100'000 + random.below(1000);
  for (uint64_t page = first_page; page < first_page + 20; ++page) {
    redo.begin_format(PageId{page}, {});
    for (char key = 0; key < 10; ++key) redo.add_entry({bytes_of(key), std::string(1000, 'x')});
  }
  const Bytes group = redo.finish();
  Result<log::Tail::Reservation> reservation = tail.reserve(group.size(), io::no_deadline);
  if (reservation.ok()) tail.append(*reservation, group);  // Or else it is cancelled.
}

void stress(io::Environment& environment, size_t frames, const DirectoryOptions& directory = {}) {
  constexpr ClusterId cluster{1};
  std::vector<std::unique_ptr<memory::Node>> nodes(3);
  std::vector<memory::Member> members(nodes.size());
  const auto replace_node = [&](size_t node) {
    nodes[node] = must(memory::Node::start(environment, {{"127.0.0.1", 0}, cluster, 4 * MiB}));
    members[node] = {std::to_string(node), nodes[node]->address(), 4 * MiB};
  };
  for (size_t node = 0; node < nodes.size(); ++node) replace_node(node);

  log::InProcessStorage storage(environment);
  storage.serve_transfers({"127.0.0.1", 0}, cluster);
  BufferPool pool(environment, storage.tail(), storage,
                  {.cluster = cluster,
                   .epoch = Epoch{1},
                   .cache_bytes = frames * page::page_bytes,
                   .holds_trees = false,
                   .directory = directory});
  pool.set_memory_nodes(members);
  CounterPages pages(frames * (directory.limit_pages ? 64 : 4));
  pages.attach(pool, storage.tail());
  ASSERT_OK(pages.format_all());

  io::TaskGroup clients(environment);
  for (size_t client = 0; client < 12; ++client) {
    clients.spawn_on(client, [&pages, client] {
      io::Random random(client);
      for (int step = 0; step < 4000; ++step) {
        ASSERT_OK(pages.do_anything(random, step % 2 == 0 ? 6 : pages.size()));
        if (step % 8 == 0) io::yield();
      }
    });
  }
  io::TaskGroup bulk(environment);
  bulk.spawn([&storage] {
    io::Random random(1);
    for (int burst = 0; burst < 50 && io::sleep_for(20ms).ok(); ++burst)
      write_much_redo(storage.tail(), random);
  });
  for (size_t turn = 0; !clients.join_until(io::after(150ms)).ok(); ++turn) {
    replace_node(turn % nodes.size());
    pool.set_memory_nodes(members);
  }
  bulk.cancel_and_join();
  EXPECT_OK(pages.check_all());
  EXPECT_GT(pool.statistics().evictions, 1000);
  EXPECT_EQ(metric_of(pool, "versions_forgotten_total") > 0, directory.limit_pages.has_value());
}

io::RealOptions as_on_a_database_node() {
  return {.workers = 4, .has_reserved_worker = true, .has_offload_workers = true};
}

class PoolStress : public testing::TestWithParam<size_t> {};

TEST_P(PoolStress, ThreadsAgreeWithTheModelWhileMemoryNodesAreReplaced) {
  spdlog::set_level(spdlog::level::err);
  io::RealEnvironment environment(as_on_a_database_node());
  environment.run([&] { stress(environment, GetParam()); });
}

INSTANTIATE_TEST_SUITE_P(Frames, PoolStress, testing::Values(16, 128));

TEST(DirectoryStress, ThreadsAgreeWithTheModelWhileBlocksAreForgotten) {
  spdlog::set_level(spdlog::level::err);
  io::RealEnvironment environment(as_on_a_database_node());
  environment.run([&] { stress(environment, 16, {.block_pages = 2, .limit_pages = 0, .idle_time = 100us}); });
}

// W6.
TEST(ForwardersWorker, TakesMuchRedoOffTheLogsWriterAndLeavesLittleThere) {
  io::RealEnvironment environment(as_on_a_database_node());
  environment.run([&] {
    const auto node = must(memory::Node::start(environment, {{"127.0.0.1", 0}, ClusterId{1}, 4 * MiB}));
    log::InProcessStorage storage(environment);
    log::Tail& tail = storage.tail();
    BufferPool pool(
        environment, tail, storage,
        {.cluster = ClusterId{1}, .epoch = Epoch{1}, .cache_bytes = 1 * MiB, .holds_trees = false});
    pool.set_memory_nodes({{"only", node->address(), 4 * MiB}});
    const auto lag_once_durable = [&] {
      EXPECT_OK(tail.wait_durable(tail.end(), io::no_deadline));
      EXPECT_OK(io::run_task(environment, io::reserved_worker_index, [] { return io::sleep_for(5ms); }));
      return metric_of(pool, "forwarding_lag_bytes");
    };
    std::latch may_go_on(1);
    io::TaskGroup obstacle(environment);
    obstacle.spawn_on(io::forwarding_worker_index, [&] { may_go_on.wait(); });

    CounterPages pages(1);
    pages.attach(pool, tail);
    EXPECT_OK(pages.format_all());
    while (lag_once_durable() > 0) continue;
    io::Random random(1);
    write_much_redo(tail, random);
    EXPECT_GT(lag_once_durable(), 0);
    may_go_on.count_down();
    while (lag_once_durable() > 0) continue;
  });
}

}  // namespace
}  // namespace spillway::pool
