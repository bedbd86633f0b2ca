#include <gmock/gmock.h>

#include "backup/testing/backup_story.h"
#include "base/checksum.h"
#include "base/readings.h"
#include "storage/settings/settings_coordinator.h"
#include "storage/settings/settings_replica.h"

namespace spillway::backup {
namespace {

using namespace storage;
using testing::HasSubstr;

constexpr const char* settings_path = "/node/settings";
constexpr const char* copy_path = "/node/settings-copy";
const std::string archive = BackupStory::on_servers("/archive");
const std::string elsewhere = BackupStory::on_servers("/elsewhere");

io::Credentials credentials_of(io::Principal principal, Bytes secret) {
  return {.keyring = io::Keyring::derive(secret, principal)};
}

class Settings : public testing::Test {
 protected:
  void tell(const NodeOptions& options, absl::FunctionRef<void()> events) {
    const auto with_coordinator = [&](BackupStory& story) {
      story_ = &story;
      machine_ = &story.simulation().add_machine("coordinator");
      keepers_ = fleet().keepers();
      fail_over();
      events();
      stop_coordinator();
    };
    BackupStory::tell(with_coordinator, options);
  }

  void stop_coordinator() {
    machine_->run([this] { coordinator_.reset(); });
  }

  void fail_over() {
    stop_coordinator();
    epoch_ = Epoch{raw(epoch_) + 1};
    machine_->run([this] {
      coordinator_.emplace(*machine_, fleet().options(0).cluster, epoch_,
                           [this] { return log::Membership{.voters = keepers_}; });
    });
    pass(5s);
  }

  Result<LogSettings> change(const SettingsChange& change) {
    return machine_->run([&] { return coordinator_->change(change); });
  }
  LogSettings settings() { return must(change({})); }

  void restart(size_t keeper) {
    fleet().crash(keeper);
    CHECK_OK(fleet().start(keeper));
    pass(5s);
  }

  void use_secret(Bytes secret) {
    stop_coordinator();
    fleet().stop_primary();
    machine_->set_credentials(credentials_of(io::Principal::database, secret));
    for (size_t keeper = 0; keeper < 3; ++keeper) {
      fleet().machine(keeper).set_credentials(credentials_of(io::Principal::storage, secret));
      restart(keeper);
    }
    fail_over();
  }

  void write_until_log_is_freed() {
    story().write_until_log_is_freed([this] { story().write(20); });
    pass(1s);
  }
  void expect_whole(const std::string& place) {
    EXPECT_EQ(must(story().rebuild({"/backup", place})).position, fleet().model().end());
  }
  bool has_files(std::string_view name) {
    return std::ranges::any_of(std::array{0, 1, 2}, [&](size_t server) {
      return BackupStory::bytes_on(story().server(server), name) > 0;
    });
  }
  uint64_t limit_of(size_t keeper) { return Readings(fleet().node(keeper)).level("log_limit_bytes"); }

  BackupStory& story() { return *story_; }
  SimulatedFleet& fleet() { return story_->fleet(); }

 private:
  BackupStory* story_ = nullptr;
  io::Machine* machine_ = nullptr;
  log::Members keepers_;
  Epoch epoch_{};
  std::optional<SettingsCoordinator> coordinator_;
};

TEST_F(Settings, KeepersWithoutTheFlagArchiveWhileTheOneWithItIsAway) {
  tell(BackupStory::archiving_to(archive), [&] {
    must(story().back_up_at_rest({.location = "/backup"}));
    ASSERT_OK(fleet().machine(2).disk().replace_file(settings_path, "damaged"));
    for (const size_t keeper : {1, 2}) {
      fleet().options(keeper).archive.clear();
      restart(keeper);
    }
    fleet().crash(0);
    write_until_log_is_freed();
    expect_whole(archive);
  });
}

TEST_F(Settings, ALoneFlagIsTroubleAndASecondMakesItTheClusters) {
  tell(SimulatedFleet::small_options(), [&] {
    fleet().options(0).archive = fleet().options(1).archive = archive;
    restart(0);
    EXPECT_THAT(fleet().node(0).settings_trouble(), HasSubstr("most keepers lack"));
    EXPECT_EQ(settings().archive, "");
    restart(1);
    EXPECT_EQ(fleet().node(0).settings_trouble(), "");
    EXPECT_TRUE(has_files(fleet().address(2).to_string()));
  });
}

TEST_F(Settings, AnOrderOutlivesTheOldFlagsAndReachesAKeeperThatMissedIt) {
  tell(BackupStory::archiving_to(archive), [&] {
    fleet().crash(2);
    ASSERT_OK(change({64 * MiB, elsewhere}));
    stop_coordinator();
    fleet().crash(0);
    restart(1);
    restart(2);
    fail_over();
    EXPECT_EQ(settings(), (LogSettings{64 * MiB, elsewhere}));
    EXPECT_EQ(limit_of(2), 64 * MiB);
    fleet().crash(1);
    EXPECT_FALSE(change({128 * MiB}).ok());
  });
}

TEST_F(Settings, AnArchiveThatCannotBeWrittenHoldsTheLogUntilAnOrderMovesIt) {
  tell(BackupStory::archiving_to(archive), [&] {
    must(story().back_up_at_rest({.location = "/backup"}));
    ASSERT_OK(change({.archive = "spillway://server-0:1/archive"}));
    story().write(300);
    pass(15s);
    EXPECT_THAT(fleet().node(1).settings_trouble(), HasSubstr("archive cannot be written"));
    ASSERT_OK(change({.archive = archive}));
    pass(15s);
    write_until_log_is_freed();
    expect_whole(archive);
  });
}

TEST_F(Settings, TheLimitOfAFullLogCanBeRaised) {
  tell(BackupStory::archiving_to("spillway://server-0:1/archive"), [&] {
    ASSERT_FALSE(fleet().write(100'000).ok());
    ASSERT_OK(change({64 * MiB}));
    pass(1s);
    EXPECT_OK(fleet().write(500));
  });
}

TEST_F(Settings, KeepersWithThreeLimitsAndNoRecordGetTheMiddleOne) {
  tell(SimulatedFleet::small_options(), [&] {
    stop_coordinator();
    for (size_t keeper = 0; keeper < 3; ++keeper) {
      for (const char* path : {settings_path, copy_path, "/node/log/configured"})
        ASSERT_OK(fleet().machine(keeper).disk().remove(path));
      for (const char* directory : {"/node", "/node/log"})
        ASSERT_OK(fleet().machine(keeper).disk().sync_directory(directory));
      fleet().options(keeper).log_limit_bytes = (3 + keeper) * MiB;
      restart(keeper);
    }
    fail_over();
    for (size_t keeper = 0; keeper < 3; ++keeper) EXPECT_EQ(limit_of(keeper), 4 * MiB);
  });
}

TEST_F(Settings, AStorageNodeCanNeitherSendNorForgeARecordAndANewSecretKeepsIt) {
  tell(SimulatedFleet::small_options(), [&] {
    use_secret("the first secret");
    ASSERT_OK(change({.archive = archive}));
    const SettingsRecord forged{.epoch = Epoch{2}, .version = 99, .values = {2 * MiB, elsewhere}};
    io::Machine& machine = fleet().machine(0);
    machine.run([&] {
      KeeperLink link(machine, fleet().options(0).cluster, fleet().address(1));
      EXPECT_OK(link.call(FleetMessage::settings, {}, io::after(1s)));
      EXPECT_FALSE(link.call(FleetMessage::settings, encode_fields(forged), io::after(1s)).ok());
      SettingsReplica(machine.disk(), SimulatedFleet::node_directory, {}, 0)
          .accept(forged, [](const LogSettings&) {});
    });
    stop_coordinator();
    fleet().options(0).archive = elsewhere;
    restart(0);
    fail_over();
    EXPECT_EQ(settings().archive, archive);
    use_secret("the second secret");
    EXPECT_EQ(settings().archive, archive);
  });
}

TEST_F(Settings, TheyOutliveTheLossOfEitherFileOnAllKeepers) {
  tell(SimulatedFleet::small_options(), [&] {
    must(change({.archive = archive}));
    for (const bool is_removed : {false, true}) {
      for (const char* path : {settings_path, copy_path}) {
        stop_coordinator();
        for (size_t keeper = 0; keeper < 3; ++keeper) {
          fleet().machine(keeper).disk().flip_bits(path, 9);
          if (is_removed) ASSERT_OK(fleet().machine(keeper).disk().remove(path));
          restart(keeper);
        }
        fail_over();
        ASSERT_EQ(settings().archive, archive);
      }
    }
  });
}

TEST_F(Settings, KeepersThatHaveLostThemLetNoLogGoUntilTheyAreGivenAgain) {
  tell(SimulatedFleet::small_options(), [&] {
    must(change({.archive = archive}));
    must(story().back_up_at_rest({.location = "/backup"}));
    stop_coordinator();
    for (size_t keeper = 0; keeper < 3; ++keeper) {
      for (const char* path : {settings_path, copy_path}) fleet().machine(keeper).disk().flip_bits(path, 9);
      restart(keeper);
    }
    fail_over();
    EXPECT_CODE(change({}), Code::unavailable);
    EXPECT_THAT(fleet().node(0).settings_trouble(), HasSubstr("damaged"));
    const Lsn far = fleet().model().end() + fleet().options(0).log_limit_bytes / 2;
    while (fleet().model().end() < far) story().write(20);
    pass(10min);

    must(change({.limit_bytes = 64 * MiB, .archive = archive}));
    story().write(1);
    pass(5s);
    EXPECT_EQ(fleet().node(0).settings_trouble(), "");
    EXPECT_EQ(must(story().rebuild({"/backup", archive})).position, fleet().model().end());
  });
}

TEST_F(Settings, AFileOfALaterVersionIsRefused) {
  tell(SimulatedFleet::small_options(), [&] {
    const uint32_t version = 2;
    std::string file;
    Encoder(file).put(crc32c(bytes_of(version))).put(version);
    fleet().stop(0);
    ASSERT_OK(fleet().machine(0).disk().replace_file(settings_path, file));
    EXPECT_THAT(fleet().start(0).message(), HasSubstr("format version 2"));
  });
}

}  // namespace
}  // namespace spillway::backup
