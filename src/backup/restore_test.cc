#include "backup/restore.h"

#include <gmock/gmock.h>

#include "backup/first_placement.h"
#include "backup/restore_mark.h"
#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::HasSubstr;

// Restores one node's share on its own machine, as `spillway storage --restore` does.
Result<Lsn> restore_node(io::Machine& machine, const NodeOptions& node, const RestoreSource& source,
                         size_t store_count) {
  RestoreOptions options{source, node.cluster};
  std::vector<io::Address> keepers;
  for (size_t index = 0; index < store_count; ++index) {
    const io::Address address{fmt::format("storage-{}-{}", node.cluster, index), 7000};
    const bool keeps_log = index < SimulatedFleet::keeper_count;
    if (keeps_log) keepers.push_back(address);
    options.stores.push_back({{keeps_log ? StoreRole::beside_keeper : StoreRole::pages_only, address},
                              address == node.listen ? Node::pages_directory(node.directory) : ""});
  }
  ASSIGN_OR_RETURN(const RestorePoint point, restore_pages(machine, options, quietly));
  RETURN_IF_ERROR(node.keepers.empty() ? Node::create(machine, node, keepers, point.position)
                                       : mark_as_restored(machine.disk(), node.directory, point.position));
  return point.position;
}

// The last `left_out` of its stores are not restored or started.
std::unique_ptr<SimulatedFleet> restore_fleet(BackupStory& story, const RestoreSource& source,
                                              size_t store_count, size_t left_out = 0) {
  NodeOptions options = with_hooks(SimulatedFleet::small_options());
  options.cluster = ClusterId{100 + store_count};
  Lsn position{};
  const auto prepare = [&](io::Machine& machine, const NodeOptions& node,
                           const std::vector<io::Address>&) -> Status {
    ASSIGN_OR_RETURN(position, restore_node(machine, node, source, store_count));
    return {};
  };
  auto fleet = std::make_unique<SimulatedFleet>(story.simulation(), options, prepare, store_count - left_out);
  fleet->model() = story.model_at(position);
  return fleet;
}

TEST(Restore, KeepersThatWereToldOfDifferentStoresElectNobody) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    const RestoreSource source{BackupStory::on_servers("/monday")};
    must(story.back_up_at_rest({.location = source.backup}));
    log::WriterOptions writer{.cluster = ClusterId{8}, .tail_bytes = 1 * MiB};
    std::vector<io::Machine*> machines;
    for (size_t index = 0; index < SimulatedFleet::keeper_count; ++index) {
      io::Machine& machine =
          *machines.emplace_back(&story.simulation().add_machine(fmt::format("storage-8-{}", index)));
      NodeOptions node = story.fleet().options(0);
      node.cluster = writer.cluster;
      node.listen = writer.nodes.emplace_back(machine.name(), 7000);
      must(machine.run([&] { return restore_node(machine, node, source, index == 1 ? 3 : 4); }));
      machine.start([&machine, node] {
        const auto running = must(Node::start(machine, node));
        io::sleep_until(io::no_deadline).ignore();
      });
    }
    const Status elected =
        log::Writer::take_over(story.simulation().environment(), writer, io::after(5s)).status();
    EXPECT_THAT(elected.to_string(), HasSubstr("storage-8-1:7000 is of another history"));
    for (io::Machine* machine : machines) machine->crash();
  });
}

TEST(Restore, ItsLogSaysForGoodThatItHasGoneBack) {
  BackupStory::tell([](BackupStory& story) {
    story.write(10);
    const RestoreSource source{BackupStory::on_servers("/monday")};
    must(story.back_up_at_rest({.location = source.backup}));
    const auto fleet = restore_fleet(story, source, 3);
    ASSERT_OK(fleet->write(100));
    fleet->fail_over();
    const log::Lineage lineage = fleet->writer().lineage();
    EXPECT_TRUE(lineage.has_gone_back_since({}));  // As for a slot of 0.3.0.
    EXPECT_FALSE(lineage.has_gone_back_since(lineage.history));
  });
}

TEST(Restore, OntoAnyNumberOfStoresEachGetsItsShareAndNoneHasToCopy) {
  BackupStory::tell([](BackupStory& story) {
    story.write(2000);
    const RestoreSource source{BackupStory::on_servers("/monday")};
    must(story.back_up_under_load({.location = source.backup}));

    for (const size_t stores : {3, 4, 9}) {
      const std::unique_ptr<SimulatedFleet> restored = restore_fleet(story, source, stores);
      SimulatedFleet& fleet = *restored;
      uint64_t copies = 0;
      for (size_t store = 0; store < stores; ++store) {
        const StoreFigures figures = fleet.node(store).store_figures();
        EXPECT_EQ(figures.unsound_shards, 0);
        EXPECT_LE(figures.shards, copies_per_shard * shard_count / stores + 1);
        copies += figures.pages;
      }
      EXPECT_EQ(copies, copies_per_shard * fleet.model().pages().size());

      EXPECT_OK(fleet.check_all_pages());
      EXPECT_OK(fleet.write(2000));
      EXPECT_OK(fleet.check_all_pages());
      const SharedPlacement placement = fleet.balancer().placement();
      std::vector<StoreIdentity> identities;
      for (const Placement::Store& store : placement->stores) identities.push_back(store.identity);
      EXPECT_TRUE(placement->shards == must(make_first_placement(identities, {})).shards)
          << "shards were moved";
    }
  });
}

TEST(Restore, AStoreThatWasRestoredFromAnotherBackupDoesNotStart) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    must(story.back_up_at_rest({.location = BackupStory::on_servers("/monday")}));
    story.write(100);
    must(story.back_up_at_rest({.location = BackupStory::on_servers("/tuesday")}));

    const std::unique_ptr<SimulatedFleet> fleet =
        restore_fleet(story, {BackupStory::on_servers("/monday")}, 4, 1);
    const size_t last = fleet->add_stopped_store();
    io::Machine& machine = fleet->machine(last);
    must(machine.run([&] {
      return restore_node(machine, fleet->options(last), {BackupStory::on_servers("/tuesday")}, 4);
    }));
    EXPECT_THAT(fleet->start(last).to_string(), HasSubstr("restore all of them from the same backup"));
  });
}

TEST(Restore, TheCopiesOfAShardGoToDifferentZones) {
  std::vector<StoreIdentity> stores;
  for (uint16_t port = 1; port <= 30; ++port) {
    stores.push_back({port <= 3 ? StoreRole::beside_keeper : StoreRole::pages_only,
                      {"host", port},
                      std::to_string(port % 3)});
  }
  const Placement placement = must(make_first_placement(stores, {}));
  for (const Placement::Holders& holders : placement.shards) {
    std::set<std::string> zones;
    holders.current.for_each([&](size_t store) { zones.insert(placement.stores[store].identity.zone); });
    ASSERT_EQ(zones.size(), copies_per_shard);
  }
  std::ranges::reverse(stores);
  EXPECT_TRUE(must(make_first_placement(stores, {})) == placement);
}

TEST(Restore, AnyPieceThatIsDamagedOrMissingIsNamedAndLeavesNoStore) {
  BackupStory::tell([](BackupStory& story) {
    story.write(300);
    must(story.back_up_at_rest({.location = "/backups/monday"}));
    must(story.back_up_under_load({.location = "/backups/tuesday", .is_incremental = true}));
    io::SimulatedDisk& disk = story.tool().disk();
    const io::SimulatedDisk::Snapshot intact = disk.snapshot();
    const RestoreSource source{"/backups/tuesday"};
    const auto check = [&] {
      return story.tool().run([&] { return check_backup(story.tool(), source, quietly); });
    };
    const auto restore = [&] {
      return story.tool().run(
          [&] { return restore_pages(story.tool(), {source, ClusterId{8}, {{{}, "/restored"}}}, quietly); });
    };

    std::vector<std::string> needed = BackupStory::paths_on(story.tool(), "tuesday/redo-");
    std::ranges::copy(BackupStory::paths_on(story.tool(), "tuesday/pages-"), std::back_inserter(needed));
    needed.push_back(BackupStory::paths_on(story.tool(), "monday/pages-").back());
    for (const std::string& path : needed) {
      for (const bool is_missing : {false, true}) {
        is_missing ? disk.remove(path).ignore() : disk.flip_bits(path, 100);
        for (const Status& status : {check().status(), restore().status()}) {
          EXPECT_CODE(status, Code::corrupt);
          EXPECT_THAT(status.to_string(), testing::AllOf(HasSubstr(path), HasSubstr("is damaged")));
        }
        EXPECT_TRUE(BackupStory::paths_on(story.tool(), "/restored/manifest").empty());
        disk.restore(intact);
      }
    }
    for (const char* label : {"/backups/monday/label", "/backups/tuesday/label"}) {
      disk.flip_bits(label, 20);
      EXPECT_CODE(restore(), Code::corrupt);
      ASSERT_OK(disk.remove(label));
      EXPECT_CODE(restore(), Code::not_found);
      disk.restore(intact);
    }
    EXPECT_EQ(must(check()).bases, 1);
    EXPECT_OK(restore());
  });
}

TEST(Restore, APieceOfAnotherBackupIsNotTakenForItsOwn) {
  BackupStory::tell([](BackupStory& story) {
    story.write(100);
    for (const char* location : {"/one", "/other"}) must(story.back_up_at_rest({.location = location}));
    ASSERT_OK(story.tool().disk().rename(BackupStory::paths_on(story.tool(), "/other/pages-").front(),
                                         BackupStory::paths_on(story.tool(), "/one/pages-").front()));
    EXPECT_THAT(story.rebuild({"/one"}).status().to_string(), HasSubstr("belongs to another backup"));
  });
}

const RestoreSource with_archive{BackupStory::on_servers("/monday"), BackupStory::on_servers("/archive")};

TEST(Restore, WithAnArchiveItReachesAChosenTimeThoughEachNodeAndServerWasAway) {
  BackupStory::tell(
      [](BackupStory& story) {
        SimulatedFleet& fleet = story.fleet();
        story.write(500);
        const io::WallTime too_early = io::wall_time();
        must(story.back_up_under_load({.location = with_archive.backup}));
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
          fleet.crash(node);
          story.server(node).crash();
          story.write_until_log_is_freed([&] { story.write(20); });
          story.start_server(node);
          ASSERT_OK(fleet.start(node));
          ASSERT_TRUE(story.write_until([&] { return fleet.node(node).is_admitted(); }));
        }
        pass(1s);
        RestoreSource source = with_archive;
        source.target.until = io::wall_time();
        const Lsn then = fleet.model().end();
        story.write(500);
        pass(1s);

        EXPECT_EQ(must(story.rebuild(source)).position, then);
        EXPECT_EQ(must(story.rebuild(with_archive)).position, fleet.model().end());
        EXPECT_OK(restore_fleet(story, source, 3)->check_all_pages());
        source.target.until = too_early;
        EXPECT_CODE(story.rebuild(source), Code::invalid_argument);
      },
      BackupStory::archiving_to(with_archive.archive));
}

// Every copy of the chunk that holds that position.
void damage_archive(io::Machine& server, Lsn position) {
  for (const std::string& path : BackupStory::paths_on(server, "/archive/")) {
    const std::string file = must(server.disk().read_file(path));
    Bytes unread = file;
    while (const std::optional<ArchiveChunk> chunk =
               ArchiveChunk::find(SimulatedFleet::small_options().cluster, unread)) {
      if (chunk->start <= position && position < chunk->end())
        server.disk().flip_bits(path, chunk->encoded.end() - 1 - Bytes(file).begin());
    }
  }
}

TEST(Restore, AGapInTheArchiveIsNotTakenForItsEnd) {
  BackupStory::tell(
      [](BackupStory& story) {
        must(story.back_up_under_load({.location = with_archive.backup}));
        story.write(200);
        const Lsn lost{raw(story.fleet().model().end()) - 1};
        pass(1s);
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().crash(node);
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
          ASSERT_OK(story.fleet().start(node));
        story.fleet().fail_over();
        story.write(200);
        pass(1s);

        for (size_t server = 0; server < BackupStory::server_count; ++server)
          damage_archive(story.server(server), lost);
        EXPECT_CODE(story.rebuild(with_archive), Code::corrupt);
        EXPECT_CODE(story.tool().run([&] { return check_backup(story.tool(), with_archive, quietly); }),
                    Code::corrupt);
      },
      BackupStory::archiving_to(with_archive.archive));
}

TEST(Restore, TimeInWhichLittleWasWrittenTakesNoTime) {
  BackupStory::tell(
      [](BackupStory& story) {
        must(story.back_up_at_rest({.location = with_archive.backup}));
        for (int commit = 0; commit < 2000; ++commit) {
          story.write(1);
          pass(10ms);
        }
        pass(1s);
        const io::Instant began = io::now();
        EXPECT_EQ(must(story.rebuild(with_archive)).position, story.fleet().model().end());
        EXPECT_LT(io::now() - began, 1s);
      },
      BackupStory::archiving_to(with_archive.archive));
}

TEST(Restore, RedoThatDoesNotApplyQuarantinesItsPageAsItDidInTheCluster) {
  BackupStory::tell(
      [](BackupStory& story) {
        story.change(PageId{1000});
        must(story.back_up_under_load({.location = with_archive.backup}));
        story.write_redo_that_does_not_apply(PageId{1000});
        story.write(100);
        pass(1s);
        const RestorePoint point = must(story.rebuild(with_archive));
        EXPECT_TRUE(story.model_at(point.position).pages().at(PageId{1000}).is_quarantined());
        must(story.back_up_at_rest({.location = "/later"}));
        EXPECT_EQ(must(story.tool().run([&] {
                    return check_backup(story.tool(), {"/later"}, quietly);
                  })).quarantined_pages,
                  1);
      },
      BackupStory::archiving_to(with_archive.archive));
}

}  // namespace
}  // namespace spillway::backup
