#include "backup/archiver.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "backup/server/local_repository.h"
#include "backup/testing/backup_story.h"
#include "storage/common/location.h"
#include "storage/testing/memory_feed.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::HasSubstr;

// An archiver on a machine of its own, whose page store never needs any log.
class ArchivingNode {
 public:
  explicit ArchivingNode(io::Simulation& simulation) : machine_(simulation.add_machine("node")) {}
  ~ArchivingNode() { machine_.crash(); }

  std::string write() {
    std::string group = model_.change_at_random(10);
    feed_.append(group);
    return group;
  }

  void archive_all_and_lose_power() {
    machine_.start([this] {
      const auto archiver = must(Archiver::open(machine_, options_, "/archive", feed_));
      archiver->report({.replay_from = max_lsn, .checkpoint = max_lsn});
      io::sleep_until(io::no_deadline).ignore();
    });
    while (feed_.progress().checkpoint < model_.end()) pass(10us);
    machine_.crash();
    machine_.restart();
  }

  // Returns whether the keeper has been told by then that the archive holds its log.
  bool hang_for(io::Duration duration) {
    machine_.start([this] {
      const auto archiver = must(Archiver::open(machine_, options_, "/archive", feed_));
      pass(1s);
      disk().set_delay({1h, 1h});
      write();
      io::sleep_until(io::no_deadline).ignore();
    });
    pass(duration);
    return feed_.progress().is_held_by_archive;
  }

  // As a process does that is killed between its write and its sync.
  void leave_unsynced(const std::string& group) {
    const std::string directory =
        path_in(archive_directory_of("/archive", options_.cluster), options_.self.address.to_string());
    const Lsn start{raw(model_.end()) - group.size()};
    std::string chunk;
    ArchiveChunk{start, io::wall_time(), group}.write(options_.cluster, chunk);
    io::Disk& disk = machine_.disk();
    CHECK_OK(disk.create_directories(directory));
    CHECK_OK(must(disk.open(path_in(directory, ArchiveFileName{start}.to_string()), {.create = true}))
                 ->write(0, chunk));
    CHECK_OK(disk.sync_directory(directory));
  }

  Status check_archive_has_all() {
    return machine_.run([&]() -> Status {
      ASSIGN_OR_RETURN(const Destination archive, open_destination(machine_, "/archive", {}));
      const auto ignore = [](const ExcerptsByShard&) { return Status(); };
      ASSIGN_OR_RETURN(ArchivedLog log, ArchivedLog::open(archive, options_.cluster, {}, quietly));
      ASSIGN_OR_RETURN(const ArchiveEnd end,
                       read_archive(machine_, log, {}, {.accepts_archive_end = true}, {}, ignore, quietly));
      return end.position == model_.end() ? Status() : error(Code::corrupt, "it ends at {}", end.position);
    });
  }

  // It is stopped before it has read anything.
  void start_and_stop() {
    machine_.run([this] { must(Archiver::open(machine_, options_, "/archive", feed_)); });
  }

  io::SimulatedDisk& disk() { return machine_.disk(); }

 private:
  io::Machine& machine_;
  const StoreOptions options_{
      .cluster = ClusterId{7}, .self = {.address = {"node", 7000}}, .first_worker = 0};
  PageModel model_{1};
  MemoryFeed feed_{{}};
};

void with_archiving_node(absl::FunctionRef<void(ArchivingNode&)> story) {
  spdlog::set_level(spdlog::level::critical);
  io::Simulation simulation(1);
  simulation.run([&] {
    ArchivingNode node(simulation);
    // A power cut keeps a random part of what was not synced, so once would prove little.
    for (int cut = 0; cut < 12 && !testing::Test::HasFailure(); ++cut) story(node);
  });
}

TEST(Archiver, LogThatItLetsGoSurvivesAPowerCut) {
  with_archiving_node([](ArchivingNode& node) {
    node.write();
    node.archive_all_and_lose_power();
    EXPECT_OK(node.check_archive_has_all());
  });
}

TEST(Archiver, SoDoesLogThatItFindsLeftByAProcessThatWasKilled) {
  with_archiving_node([](ArchivingNode& node) {
    node.leave_unsynced(node.write());
    node.archive_all_and_lose_power();
    EXPECT_OK(node.check_archive_has_all());
  });
}

TEST(Archiver, SoDoesLogWhoseFirstSyncFailed) {
  with_archiving_node([](ArchivingNode& node) {
    node.disk().wipe();
    node.write();
    node.disk().fail_next_sync();
    node.archive_all_and_lose_power();
    EXPECT_OK(node.check_archive_has_all());
  });
}

TEST(Archiver, AStopWaitsUntilAllDurableLogIsArchived) {
  with_archiving_node([](ArchivingNode& node) {
    for (int group = 0; group < 500; ++group) node.write();
    node.start_and_stop();
    EXPECT_OK(node.check_archive_has_all());
  });
}

TEST(Archiver, ALocalDiskThatHangsIsNamedToo) {
  io::Simulation simulation(1);
  simulation.run([&] { EXPECT_TRUE(ArchivingNode(simulation).hang_for(15s)); });
}

TEST(Archiver, ChunksWhoseSyncFailedAreNotLeftForARestartedNodeToTrust) {
  io::Simulation simulation(1);
  simulation.run([&] {
    LocalRepository repository(simulation.environment());
    const std::string path = "/archive/" + ArchiveFileName().to_string();
    ASSERT_OK(repository.append_to_archive(path, 0, "saved"));
    simulation.environment().disk().fail_next_sync();
    EXPECT_CODE(repository.append_to_archive(path, 5, "in doubt"), Code::io_error);
    EXPECT_CODE(repository.append_to_archive(path, 0, "over it"), Code::already_exists);
    EXPECT_EQ(must(repository.read(path)), "saved");
  });
}

TEST(Archiver, AFullArchiveIsNamedToOperatorsAndToClients) {
  BackupStory::tell(
      [](BackupStory& story) {
        story.write(100);
        for (size_t server = 0; server < BackupStory::server_count; ++server) {
          story.server(server).disk().set_capacity(story.server(server).disk().used_bytes());
        }
        Status written;
        while (written.ok()) written = story.fleet().write(100);
        EXPECT_CODE(written, Code::disk_full);
        EXPECT_THAT(written.to_string(), HasSubstr("the archive is full"));
        EXPECT_THAT(story.fleet().node(0).archive_trouble(), HasSubstr("the archive is full"));

        story.server(1).disk().set_capacity(1 * GiB);
        story.server(2).disk().set_capacity(1 * GiB);
        pass(5s);
        EXPECT_OK(story.fleet().write(100));
        EXPECT_EQ(story.fleet().node(0).archive_trouble(), "");
      },
      BackupStory::archiving_to(BackupStory::on_servers("/archive")));
}

TEST(Archiver, TheArchiveOutlivesTheLossOfAnyServer) {
  BackupStory::tell(
      [](BackupStory& story) {
        must(story.back_up_at_rest({.location = "/backup"}));
        story.write_until_log_is_freed([&] { story.write(20); });
        pass(1s);
        for (const char* rest :
             {"server-0:7300,server-1:7300", "server-0:7300,server-2:7300", "server-1:7300,server-2:7300"}) {
          EXPECT_EQ(must(story.rebuild({"/backup", fmt::format("spillway://{}/archive", rest)})).position,
                    story.fleet().model().end());
        }
      },
      BackupStory::archiving_to(BackupStory::on_servers("/archive")));
}

const RestoreSource from_servers{"/backup", BackupStory::on_servers("/archive")};

void with_archive_on_servers(absl::FunctionRef<void(BackupStory&)> story) {
  BackupStory::tell(
      [&](BackupStory& setting) {
        must(setting.back_up_at_rest({.location = from_servers.backup}));
        story(setting);
      },
      BackupStory::archiving_to(from_servers.archive));
}

void expect_archive_can_spare_any_server(BackupStory& story) {
  for (const char* rest :
       {"server-0:7300,server-1:7300", "server-0:7300,server-2:7300", "server-1:7300,server-2:7300"}) {
    const Result<RestorePoint> point = story.rebuild({"/backup", fmt::format("spillway://{}/archive", rest)});
    ASSERT_OK(point) << rest;
    EXPECT_EQ(point->position, story.fleet().model().end()) << rest;
  }
}

void restart_all_keepers(BackupStory& story) {
  for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().crash(node);
  for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) ASSERT_OK(story.fleet().start(node));
  story.fleet().fail_over();
}

TEST(Archiver, TwoKeepersAreEnoughToPutAllLogOnTwoServersWhileTheThirdServerIsDown) {
  for (const bool is_server_down : {false, true}) {
    with_archive_on_servers([&](BackupStory& story) {
      story.fleet().crash(2);
      if (is_server_down) story.server(1).crash();
      story.write_until_log_is_freed([&] { story.write(20); });
      pass(1s);
      if (is_server_down) story.start_server(1);
      expect_archive_can_spare_any_server(story);
    });
  }
}

TEST(Archiver, TwoKeepersPutAllLogOnTwoServersThoughTheyGoByDifferentLimits) {
  with_archive_on_servers([](BackupStory& story) {
    story.fleet().stop(0);
    story.fleet().options(0).log_limit_bytes *= 2;
    ASSERT_OK(story.fleet().start(0));
    pass(15s);
    story.fleet().crash(2);
    story.write_until_log_is_freed([&] { story.write(20); });
    pass(1s);
    expect_archive_can_spare_any_server(story);
  });
}

TEST(Archiver, ACheckNamesLogOfWhichAllCopiesAreOnOneServer) {
  with_archive_on_servers([](BackupStory& story) {
    story.write(20);
    pass(1min);
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().stop(node);
    for (const size_t server : {1, 2}) {
      for (const std::string& path : BackupStory::paths_on(story.server(server), "/archive/")) {
        if (parent_of_path(path) == "/srv/archive") continue;  // It names a directory of backups.
        ArchiveFileName name = ArchiveFileName::parse(last_name_of_path(path)).value_or(ArchiveFileName());
        name.attempt += 10 * server;
        ASSERT_OK(story.server(0).disk().append(path_in(parent_of_path(path), name.to_string()), 0,
                                                must(story.server(server).disk().read_file(path))));
      }
      story.wipe_server(server);
    }
    const RestoreSource source{from_servers.backup, from_servers.archive, {.accepts_archive_end = true}};
    EXPECT_THAT(
        must(story.tool().run([&] { return check_backup(story.tool(), source, quietly); })).archive_damage,
        testing::ElementsAre(HasSubstr("only one server")));
  });
}

TEST(Archiver, AnArchiveThatGrowsFasterThanItIsReadIsNotChased) {
  with_archive_on_servers([](BackupStory& story) {
    story.write(20);
    story.simulation().network().slow_down(story.tool().name(), {100ms, 100ms});
    for (const bool accepts_end : {false, true}) {
      const io::Instant began = io::now();
      const RestoreSource source{
          from_servers.backup, from_servers.archive, {.accepts_archive_end = accepts_end}};
      EXPECT_EQ(must(story.rebuild(source)).position, story.fleet().model().end());
      EXPECT_LT(io::now() - began, 1min);
    }
  });
}

TEST(Archiver, LogThatOnlyOneServerCouldTakeIsCopiedOnceAnotherIsBack) {
  for (const bool are_keepers_restarted : {false, true}) {
    with_archive_on_servers([&](BackupStory& story) {
      for (const size_t server : {1, 2}) story.server(server).crash();
      story.write(20);
      pass(10s);
      size_t complaints = 0;
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node)
        complaints += story.fleet().node(node).archive_trouble().empty() ? 0 : 1;
      EXPECT_GE(complaints, 2) << "only one keeper at a time has the remaining server for its own";
      if (are_keepers_restarted) restart_all_keepers(story);
      for (const size_t server : {1, 2}) story.start_server(server);
      story.write(1);
      pass(10s);
      expect_archive_can_spare_any_server(story);
    });
  }
}

TEST(ArchiveWriter, LogOfANewTimelineIsNotAddedToAFileOfTheOld) {
  io::Simulation simulation(1);
  simulation.run([&] {
    const Destination archive = must(open_destination(simulation.environment(), "/archive", {}));
    ArchiveWriter writer(archive, ClusterId{1}, "/archive/node");
    const ArchivedTimeline first{log::TimelineId{1}, {}, log::TimelineId{2}, Lsn{0}};
    const ArchivedTimeline second{log::TimelineId{1}, first.id, log::TimelineId{3}, Lsn{100}};
    must(writer.write({Lsn{0}, Lsn{100}, "old"}, first, {0}));
    must(writer.write({Lsn{100}, Lsn{200}, "new"}, second, {0}));
    EXPECT_THAT(must(simulation.environment().disk().list("/archive/node")),
                testing::ElementsAre(ArchiveFileName{Lsn{0}, 0, first}.to_string(),
                                     ArchiveFileName{Lsn{100}, 0, second}.to_string()));
  });
}

TEST(Archiver, ATimeIsKeptThoughAllKeepersLoseTheirDisksWithinOneOutage) {
  with_archive_on_servers([](BackupStory& story) {
    pass(1s);
    for (size_t server = 0; server < BackupStory::server_count; ++server) story.server(server).pause();
    story.write(5);
    pass(5s);
    const io::WallTime time = io::wall_time();
    const Lsn then = story.fleet().model().end();
    pass(5s);
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
      story.fleet().crash(node);
      story.fleet().machine(node).disk().wipe();
      ASSERT_OK(story.fleet().start(node));
      pass(30s);
    }
    restart_all_keepers(story);
    story.write(1);
    for (size_t server = 0; server < BackupStory::server_count; ++server) story.server(server).resume();
    pass(40s);
    ASSERT_EQ(must(story.rebuild(from_servers)).position, story.fleet().model().end());
    EXPECT_EQ(must(story.rebuild({from_servers.backup, from_servers.archive, {time}})).position, then);

    const io::WallTime later = io::wall_time();
    const Lsn end = story.fleet().model().end();
    pass(5s);
    story.write(5);
    pass(1s);
    EXPECT_EQ(must(story.rebuild({from_servers.backup, from_servers.archive, {later}})).position, end);
  });
}

TEST(Archiver, ACheckTellsANodeThatWasStoppedFromOneWhoseFilesSinceItsRestartAreLost) {
  with_archive_on_servers([](BackupStory& story) {
    const auto write_and_crash = [&] {
      story.write(20);
      pass(5s);
      story.fleet().crash(2);
    };
    const auto find_damage = [&] {
      return must(story.tool().run([&] { return check_backup(story.tool(), from_servers, quietly); }))
          .archive_damage;
    };
    const std::string node = story.fleet().address(2).to_string();
    write_and_crash();
    std::set<std::string> older;
    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      for (const std::string& path : BackupStory::paths_on(story.server(server), node)) older.insert(path);
    }
    ASSERT_OK(story.fleet().start(2));
    write_and_crash();
    story.write(20);
    pass(1min);
    EXPECT_THAT(find_damage(), testing::IsEmpty());

    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      for (const std::string& path : BackupStory::paths_on(story.server(server), node)) {
        if (!older.contains(path)) ASSERT_OK(story.server(server).disk().remove(path));
      }
    }
    EXPECT_THAT(find_damage(), testing::ElementsAre(HasSubstr(node + " has written the log")));
  });
}

TEST(Archiver, AKeeperThatWasAwayDoesNotOutvoteTheOnlyOtherWhoseCopyIsLeft) {
  enum class Absence : uint8_t { crash, freeze, hung_disk, cut_off };
  for (const Absence absence : {Absence::crash, Absence::freeze, Absence::hung_disk, Absence::cut_off}) {
    for (const bool fails_over : {false, true}) {
      SCOPED_TRACE(fmt::format("absence {}, failover {}", static_cast<int>(absence), fails_over));
      with_archive_on_servers([&](BackupStory& story) {
        io::Machine& machine = story.fleet().machine(2);
        pass(15s);
        story.write(5);
        pass(1s);
        story.write(5);
        pass(20ms);
        if (absence == Absence::crash) story.fleet().crash(2);
        if (absence == Absence::freeze) machine.pause();
        if (absence == Absence::hung_disk) machine.disk().set_delay({8s, 8s});
        if (absence == Absence::cut_off) story.simulation().network().isolate(story.fleet().address(2).host);
        if (fails_over) story.fleet().fail_over();
        std::map<io::WallTime, Lsn> ends;
        for (const io::Duration quiet : {50ms, 3000ms, 50ms, 3000ms}) {
          story.write(5);
          pass(quiet);
          ends[io::wall_time()] = story.fleet().model().end();
          pass(50ms);
        }
        story.write(5);
        if (absence == Absence::crash) ASSERT_OK(story.fleet().start(2));
        if (absence == Absence::freeze) machine.resume();
        machine.disk().set_delay({10us, 20us});
        story.simulation().network().heal();
        pass(20s);
        story.write(5);
        pass(1s);
        for (const char* rest :
             {"server-0:7300,server-1:7300", "server-0:7300,server-2:7300", "server-1:7300,server-2:7300"}) {
          for (const auto& [time, end] : ends) {
            const Result<RestorePoint> point =
                story.rebuild({"/backup", fmt::format("spillway://{}/archive", rest), {time}});
            ASSERT_OK(point) << rest;
            EXPECT_EQ(point->position, end) << rest;
          }
        }
      });
    }
  }
}

TEST(Archiver, TheOneKeeperThatOutlivedTheOthersDatesTheirLastCommits) {
  with_archive_on_servers([](BackupStory& story) {
    pass(15s);
    story.write(5);
    pass(500ms);
    for (size_t server = 0; server < BackupStory::server_count; ++server) story.server(server).crash();
    story.change(PageId{1});
    pass(100ms);
    for (const size_t node : {1, 2}) story.fleet().crash(node);
    for (size_t server = 0; server < BackupStory::server_count; ++server) story.start_server(server);
    pass(10s);
    const io::WallTime time = io::wall_time();
    const Lsn end = story.fleet().model().end();
    pass(5s);
    for (const size_t node : {1, 2}) ASSERT_OK(story.fleet().start(node));
    story.fleet().fail_over();
    story.write(5);
    pass(5s);
    EXPECT_EQ(must(story.rebuild({from_servers.backup, from_servers.archive, {time}})).position, end);
  });
}

// With all copies, and without those of each server.
void expect_restores_end_at(BackupStory& story, const std::map<io::WallTime, Lsn>& ends) {
  for (const char* servers : {"server-0:7300,server-1:7300,server-2:7300", "server-0:7300,server-1:7300",
                              "server-0:7300,server-2:7300", "server-1:7300,server-2:7300"}) {
    for (const auto& [time, end] : ends) {
      const Result<RestorePoint> point =
          story.rebuild({"/backup", fmt::format("spillway://{}/archive", servers), {time}});
      ASSERT_OK(point) << servers;
      EXPECT_EQ(point->position, end) << servers << " until " << format_time(time);
    }
  }
}

// It dies before it has told the keepers that the commit is durable.
TEST(Archiver, TheLastCommitOfAPrimaryThatDiedKeepsItsTime) {
  for (const io::Duration vacancy : {100ms, 5000ms}) {
    for (const bool is_one_keeper_away : {false, true}) {
      with_archive_on_servers([&](BackupStory& story) {
        std::map<io::WallTime, Lsn> ends;
        pass(15s);
        if (is_one_keeper_away) story.fleet().crash(2);
        for (int failover = 0; failover < 2; ++failover) {
          story.write(5);
          pass(3s);
          ends[io::wall_time() - 1s] = story.fleet().model().end();
          story.change(PageId{1});
          ends[io::wall_time() + 30ms] = ends[io::wall_time() + vacancy] = story.fleet().model().end();
          story.fleet().fail_over(vacancy);
        }
        if (is_one_keeper_away) ASSERT_OK(story.fleet().start(2));
        story.write(5);
        pass(20s);
        expect_restores_end_at(story, ends);
      });
    }
  }
}

TEST(Archiver, ACommitThatWaitedForAMajorityCountsFromWhenItWasAskedFor) {
  with_archive_on_servers([](BackupStory& story) {
    pass(15s);
    story.write(5);
    pass(2s);
    const Lsn end = story.fleet().model().end();
    const io::WallTime time = io::wall_time();
    story.fleet().crash(2);
    story.fleet().machine(1).disk().set_delay({500ms, 500ms});
    io::TaskGroup faults(story.simulation().environment());
    faults.spawn([&] {
      pass(200ms);
      story.simulation().network().isolate(story.fleet().address(1).host);
      story.fleet().machine(1).disk().set_delay({10us, 20us});
      pass(6s);
      story.simulation().network().heal();
    });
    story.change(PageId{1});
    faults.join();
    pass(5s);
    expect_restores_end_at(story, {{time, end}, {time + 3s, story.fleet().model().end()}});
  });
}

TEST(Archiver, TheLastCommitBeforeAllKeepersWereStoppedKeepsItsTime) {
  with_archive_on_servers([](BackupStory& story) {
    pass(15s);
    story.write(5);
    pass(3s);
    std::map<io::WallTime, Lsn> ends{{io::wall_time() - 1s, story.fleet().model().end()}};
    story.change(PageId{1});
    ends[io::wall_time() + 3s] = story.fleet().model().end();
    story.fleet().stop_primary();
    for (int stop = 0; stop < 2; ++stop) {
      pass(1s);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().stop(node);
      pass(5s);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) ASSERT_OK(story.fleet().start(node));
    }
    story.fleet().fail_over();
    story.write(5);
    pass(5s);
    expect_restores_end_at(story, ends);
  });
}

TEST(Archiver, TheLastCommitBeforeAllKeepersDiedKeepsItsTime) {
  for (const bool is_archived : {false, true}) {
    with_archive_on_servers([&](BackupStory& story) {
      pass(15s);
      story.write(5);
      pass(1s);
      story.change(PageId{1});
      const Lsn end = story.fleet().model().end();
      const io::WallTime time = io::wall_time() + 3s;
      if (is_archived) pass(1s);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().machine(node).pause();
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) story.fleet().crash(node);
      pass(5s);
      for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) ASSERT_OK(story.fleet().start(node));
      story.fleet().fail_over();
      story.write(5);
      pass(5s);
      expect_restores_end_at(story, {{io::wall_time(), story.fleet().model().end()}});
      expect_restores_end_at(story, {{time, end}});
    });
  }
}

TEST(Archiver, ACheckTellsAFileThatIsLostFromTheGapOfANodeThatWasAway) {
  with_archive_on_servers([](BackupStory& story) {
    const auto find_damage = [&] {
      return must(story.tool().run([&] { return check_backup(story.tool(), from_servers, quietly); }))
          .archive_damage;
    };
    story.write(20);
    pass(1s);
    story.fleet().crash(2);
    story.write(20);
    story.write_until_log_is_freed([&] { story.write(20); });
    ASSERT_OK(story.fleet().start(2));
    story.write_until_log_is_freed([&] { story.write(20); });
    pass(1min);
    EXPECT_THAT(find_damage(), testing::IsEmpty());

    // The file just before that gap, and any second copy of it.
    const std::string node = story.fleet().address(2).to_string();
    for (size_t server = 0; server < BackupStory::server_count; ++server) {
      for (const std::string& path : BackupStory::paths_on(story.server(server), node + "/0000000000000000"))
        ASSERT_OK(story.server(server).disk().remove(path));
    }
    EXPECT_THAT(find_damage(), testing::ElementsAre(HasSubstr(node + " lacks the log")));
    pass(3min);
    EXPECT_THAT(find_damage(), testing::IsEmpty());
  });
}

TEST(Archiver, TheRecordsOfBackupsAreMadeAgainOnAnEmptyServer) {
  with_archive_on_servers([](BackupStory& story) {
    story.write(20);
    pass(5s);
    story.wipe_server(0);
    pass(3min);
    EXPECT_THAT(BackupStory::paths_on(story.server(0), ".backups-"), testing::Not(testing::IsEmpty()));
  });
}

TEST(Archiver, LogIsNotLetGoWhileOnlyOneServerHasIt) {
  with_archive_on_servers([](BackupStory& story) {
    for (const size_t server : {1, 2})
      story.server(server).disk().set_capacity(story.server(server).disk().used_bytes());
    Status written;
    for (int batch = 0; batch < 1000 && written.ok(); ++batch) written = story.fleet().write(100);
    EXPECT_THAT(written.to_string(), HasSubstr("the archive is full"));
  });
}

TEST(Archiver, LogThatIsArchivedAfterAnOutageKeepsItsTimesThoughTheKeepersWereRestarted) {
  for (const bool are_keepers_restarted : {false, true}) {
    with_archive_on_servers([&](BackupStory& story) {
      for (size_t server = 0; server < BackupStory::server_count; ++server) story.server(server).pause();
      std::map<io::WallTime, Lsn> ends;
      for (int moment = 0; moment < 5; ++moment) {
        story.write(5);
        pass(50ms);
        ends[io::wall_time()] = story.fleet().model().end();
        pass(moment * 2s);
      }
      if (are_keepers_restarted) restart_all_keepers(story);
      story.write(1);
      for (size_t server = 0; server < BackupStory::server_count; ++server) story.server(server).resume();
      pass(20s);
      for (const auto& [time, end] : ends)
        EXPECT_EQ(must(story.rebuild({from_servers.backup, from_servers.archive, {time}})).position, end);
    });
  }
}

TEST(Archiver, AServerWhoseDiskHangsIsPassedOver) {
  with_archive_on_servers([](BackupStory& story) {
    story.server(0).disk().set_delay({10min, 10min});
    story.write(20);
    pass(20s);
    for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
      const std::string directory = story.fleet().options(node).listen.to_string();
      EXPECT_GT(BackupStory::bytes_on(story.server(1), directory) +
                    BackupStory::bytes_on(story.server(2), directory),
                1000);
    }
  });
}

}  // namespace
}  // namespace spillway::backup
