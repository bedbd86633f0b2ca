// Whole storage nodes, on real threads, sockets and files as well as in the simulation.
#include "storage/node.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/testing/status_matchers.h"
#include "io/testing/any_environment.h"
#include "log/vacancy.h"
#include "page/group_builder.h"
#include "storage/client/page_client.h"
#include "storage/testing/cluster.h"
#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;
using io::name_of_world;
using io::World;

TEST_IN_BOTH_WORLDS(StorageNodes);

constexpr io::Duration patience = 60s;

// Rewrites one page over and over, and knows what was last acknowledged.
struct Committer {
  PageId page{};
  Lsn version = no_lsn;
  size_t count = 0;

  std::string value() const { return fmt::format("{:>2000}", count); }

  void commit(log::Tail& tail) {
    ++count;
    page::GroupBuilder builder;
    builder.begin_format(page, {});
    builder.add_entry({"row", value()});
    const Bytes group = builder.finish();
    // A loaded machine may keep the nodes from answering for long enough to have a commit refused.
    for (version = no_lsn; version == no_lsn;) {
      auto reservation = tail.reserve(group.size(), io::after(patience));
      CHECK_OK(tail.failure());
      if (reservation.ok()) version = tail.append(*reservation, group) + sizeof(page::GroupHeader);
    }
    CHECK_OK(tail.confirm(version, io::after(patience)));
  }
};

TEST_P(StorageNodes, KeepWhatEveryWorkerCommitsWhileEachNodeRestartsInTurn) {
  spdlog::set_level(spdlog::level::off);
  run([&](io::Environment& environment) {
    TestCluster cluster(environment, path("cluster"), {.log_limit_bytes = 1 * MiB});
    std::array<Committer, workers> committers;
    for (size_t node = 0; node < 3; ++node) {
      const auto writer =
          must(log::Writer::take_over(environment, cluster.writer_options(), io::after(patience)));
      for (size_t index = 0; index < 3; ++index) {
        while (!cluster.node(index).is_admitted()) ASSERT_OK(io::sleep_for(1ms));
      }
      io::TaskGroup load(environment);
      for (size_t worker = 0; worker < workers; ++worker) {
        load.spawn_on(worker, [&, worker] {
          committers[worker].page = PageId{worker};
          for (int count = 0; count < 200; ++count) committers[worker].commit(writer->tail());
        });
      }
      ASSERT_OK(writer->tail().wait_durable(writer->tail().start() + 100 * KiB, io::after(patience)));
      cluster.stop(node);
      load.join();  // More than the log holds, so the node will have to copy pages.
      cluster.start(node);
    }

    const auto writer =
        must(log::Writer::take_over(environment, cluster.writer_options(), io::after(patience)));
    const auto page = std::make_unique<page::Page>();
    for (const io::Address& node : cluster.addresses()) {
      PageClient client(environment, cluster.id(), {node});
      for (const Committer& committer : committers) {
        ASSERT_OK(client.read(committer.page, committer.version, *page, page::ReadPriority::demand,
                              io::after(patience)));
        EXPECT_EQ(page->find("row"), committer.value());
      }
    }
  });
}

TEST_P(StorageNodes, AreNotCreatedOverAnExistingOne) {
  run([&](io::Environment& environment) {
    const NodeOptions options{.cluster = ClusterId{1}, .directory = path("node")};
    ASSERT_OK(Node::create(environment, options, {{"a", 1}}));
    EXPECT_CODE(Node::create(environment, options, {{"a", 1}}), Code::already_exists);
  });
}

std::map<std::string, std::string> files_of(io::Machine& machine) {
  std::map<std::string, std::string> files;
  for (const auto& [path, content] : machine.disk().snapshot().files) {
    files[path].resize(content.size());
    content.read(0, files[path]);
  }
  return files;
}

TEST(StorageNode, RefusesPagesOfAnOlderFormatAndTouchesNoFile) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(100));
    fleet.crash(0);
    std::string body;
    Encoder(body).put_raw("SPILLMAN").put(uint32_t{1}).put_raw(std::string(10 * KiB, 'x'));
    std::string manifest;
    Encoder(manifest).put(crc32c(body)).put_sized(body);
    io::Machine& machine = fleet.machine(0);
    machine.restart();
    for (const char* path : {"/node/pages/manifest-0", "/node/pages/manifest-1"}) {
      ASSERT_OK(machine.run([&] { return machine.disk().replace_file(path, manifest); }));
    }
    const auto before = files_of(machine);

    const Status refusal = fleet.start(0);
    EXPECT_CODE(refusal, Code::invalid_argument);
    EXPECT_NE(refusal.message().find("format version 1"), Bytes::npos) << refusal.message();
    EXPECT_TRUE(files_of(machine) == before);
  });
}

TEST(StorageNode, WithoutTheBackupLayerRefusesAnArchiveAndARestoredDirectory) {
  with_fleet([](io::Simulation&, SimulatedFleet& fleet) {
    fleet.crash(0);
    fleet.options(0).archive = "/archive";
    EXPECT_CODE(fleet.start(0), Code::invalid_argument);

    io::Machine& machine = fleet.machine(1);
    machine.run([&] {
      const auto confirm = [&] { return BackupHooks::refusing().confirm_restore(machine, "/node", {}, {}); };
      EXPECT_OK(confirm());
      ASSERT_OK(machine.disk().replace_file("/node/restored", "a mark"));
      EXPECT_CODE(confirm(), Code::invalid_argument);
    });
  });
}

TEST(StorageNode, ServesTheLogWhileItsPageStoreIsStillBeingOpened) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(1000));
    pass(5s);
    fleet.crash(0);
    fleet.machine(0).disk().set_delay({20ms, 20ms});
    bool has_started = false;
    io::TaskGroup start(simulation.environment());
    start.spawn([&] {
      EXPECT_OK(fleet.start(0));
      has_started = true;
    });
    const ClusterId cluster = fleet.options(0).cluster;
    while (!has_started &&
           !log::survey(simulation.environment(), cluster, fleet.address(0), io::after(1s)).ok()) {
      pass(1ms);
    }
    pass(100ms);
    EXPECT_FALSE(has_started);
    start.join();
  });
}

}  // namespace
}  // namespace spillway::storage
