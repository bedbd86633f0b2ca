// Real threads and sockets, for the races that a simulation on one thread cannot have.
#include <spdlog/spdlog.h>

#include "base/readings.h"
#include "base/testing/status_matchers.h"
#include "io/real/environment.h"
#include "log/testing/in_process_storage.h"
#include "memory/node.h"
#include "pool/testing/counter_pages.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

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
  for (size_t turn = 0; !clients.join_until(io::after(150ms)).ok(); ++turn) {
    replace_node(turn % nodes.size());
    pool.set_memory_nodes(members);
  }
  EXPECT_OK(pages.check_all());
  EXPECT_GT(pool.statistics().evictions, 1000);
  EXPECT_EQ(metric_of(pool, "versions_forgotten_total") > 0, directory.limit_pages.has_value());
}

class PoolStress : public testing::TestWithParam<size_t> {};

TEST_P(PoolStress, ThreadsAgreeWithTheModelWhileMemoryNodesAreReplaced) {
  spdlog::set_level(spdlog::level::err);
  io::RealEnvironment environment({.workers = 4});
  environment.run([&] { stress(environment, GetParam()); });
}

INSTANTIATE_TEST_SUITE_P(Frames, PoolStress, testing::Values(16, 128));

TEST(DirectoryStress, ThreadsAgreeWithTheModelWhileBlocksAreForgotten) {
  spdlog::set_level(spdlog::level::err);
  io::RealEnvironment environment({.workers = 4});
  environment.run([&] { stress(environment, 16, {.block_pages = 2, .limit_pages = 0, .idle_time = 100us}); });
}

}  // namespace
}  // namespace spillway::pool
