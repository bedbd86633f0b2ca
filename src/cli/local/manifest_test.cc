#include "cli/local/manifest.h"

#include <gtest/gtest.h>

#include <set>

namespace spillway::cli {
namespace {

TEST(Manifest, TheLargestClusterKeepsToItsPortsAndUsesNoAddressTwice) {
  const LocalSettings settings{.memory_nodes = 256, .storage_nodes = 64, .standbys = 8};
  const Result<Manifest> manifest = Manifest::plan("/nowhere", settings, ClusterId{1});
  ASSERT_TRUE(manifest.ok()) << manifest.status().message();
  EXPECT_EQ(manifest->nodes(cluster::NodeKind::memory).size(), 256);

  std::set<io::Address> taken;
  for (const cluster::NodeRecord& node : manifest->nodes()) {
    for (const io::Address& address : {node.address, node.monitor, node.clients, node.readers}) {
      if (address.port == 0) continue;
      EXPECT_TRUE(address.is_loopback());
      EXPECT_GE(address.port, settings.port);
      EXPECT_LT(address.port, settings.port + Manifest::max_ports);
      EXPECT_TRUE(taken.insert(address).second) << address.to_string();
    }
  }
}

TEST(Manifest, WhileThereArePortsEnoughAllMetricsAreAtOneHost) {
  const Result<Manifest> manifest =
      Manifest::plan("/nowhere", {.memory_nodes = 200, .storage_nodes = 32}, ClusterId{1});
  ASSERT_TRUE(manifest.ok());
  for (const cluster::NodeRecord& node : manifest->nodes()) EXPECT_EQ(node.monitor.host, "127.0.0.1");
}

}  // namespace
}  // namespace spillway::cli
