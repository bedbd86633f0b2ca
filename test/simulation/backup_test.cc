// Seeded runs of full and incremental backups, and of the archive, with faults in the middle of the
// transfers. Whatever a command has reported as complete must hold exactly the pages that there were at its
// position.
//   SPILLWAY_SEED=1234 build/simulation_test --gtest_filter='*Backups*'
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace storage;

constexpr uint64_t backup_batches = 8;
constexpr uint64_t usual_backup_seeds =
    __has_feature(address_sanitizer) || __has_feature(thread_sanitizer) ? 8 : 64;
constexpr int most_faults_per_backup = 6;

class FaultyBackups {
 public:
  explicit FaultyBackups(BackupStory& story)
      : story_(story), fleet_(story.fleet()), random_(story.simulation().random()) {}

  void run() {
    if (std::getenv("SPILLWAY_SEED") != nullptr) spdlog::set_level(spdlog::level::info);
    story_.write(300);
    for (uint64_t added = random_.below(3); added > 0; --added, ++store_count_) fleet_.add_store();
    const std::string directory = random_.chance(0.7) ? BackupStory::on_servers("/backups/") : "/backups/";
    std::vector<std::pair<std::string, Lsn>> taken;
    for (const char* name : {"monday", "tuesday", "wednesday"}) {
      const Lsn acknowledged = fleet_.model().end();
      take({.location = directory + name, .is_incremental = random_.chance(0.8)});
      if (testing::Test::HasFailure()) return;
      taken.emplace_back(directory + name, acknowledged);
    }

    pass(10s);
    for (size_t server = 0; server < BackupStory::server_count; ++server) restart_server(server);
    story_.tool().crash();
    for (const auto& [location, acknowledged] : taken) {
      const Result<RestorePoint> point = story_.rebuild({location});
      ASSERT_OK(point);
      ASSERT_GE(point->position, acknowledged);
    }
    const Result<RestorePoint> end =
        story_.rebuild({taken[random_.below(taken.size())].first, fleet_.options(0).archive});
    ASSERT_OK(end);
    ASSERT_GE(end->position, fleet_.model().end());
  }

 private:
  // The operator runs the command again whenever it has failed or been killed.
  void take(const BackupOptions& options) {
    const io::Duration delay = random_.between(100us, 80ms);
    story_.tool().disk().set_delay({delay / 10, delay});
    for (size_t server = 0; server < BackupStory::server_count; ++server)
      story_.server(server).disk().set_delay({delay / 10, delay});
    const auto has_ended = [&] { return story_.outcome().has_value(); };
    // A command that is killed after its last step leaves a complete backup, which the next one refuses.
    const auto is_complete = [&] {
      return has_ended() && (story_.outcome()->ok() || story_.outcome()->status().message().find(
                                                           "holds a complete backup") != Bytes::npos);
    };
    story_.begin_backup(options);
    for (int fault = 0; fault < most_faults_per_backup && !is_complete(); ++fault) {
      if (has_ended()) story_.begin_backup(options);
      const io::Deadline next_fault = io::after(random_.between(0ms, 20 * delay));
      story_.write_until([&] { return has_ended() || io::now() >= next_fault; });
      if (!has_ended()) inflict_fault();
    }
    for (int attempt = 0; attempt < 3 && !is_complete(); ++attempt) {
      if (has_ended()) story_.begin_backup(options);
      ASSERT_TRUE(story_.write_until(has_ended));
    }
    ASSERT_TRUE(is_complete()) << story_.outcome()->status().to_string();
  }

  void inflict_fault() {
    const size_t node = random_.below(store_count_);
    const size_t server = random_.below(BackupStory::server_count);
    io::Machine& holder = random_.chance(0.5) ? story_.tool() : story_.server(server);
    const std::function<void()> faults[] = {
        [&] { story_.tool().crash(); },
        [&] { restart_server(server); },
        [&] { fleet_.fail_over(); },
        [&] { story_.simulation().network().reset_connections(holder.name()); },
        [&] {
          holder.disk().fail_next_sync();
          write_for_a_while();
          holder.disk().forget_failing_sync();
        },
        [&] {
          fleet_.crash(node);
          write_for_a_while();
          CHECK_OK(fleet_.start(node));
          CHECK(story_.write_until([&] { return fleet_.node(node).is_admitted(); }));
        },
        [&] {
          story_.simulation().network().cut(holder.name(), fleet_.address(node).host);
          write_for_a_while();
          story_.simulation().network().heal();
        },
        [&] {
          holder.pause();
          story_.write_until_log_is_freed([&] { story_.write(20); });
          holder.resume();
        },
    };
    const size_t fault = random_.below(std::size(faults));
    spdlog::info("at {:.3f} s: fault {}, with node {}, server {} and {}",
                 io::to_seconds(io::now().time_since_epoch()), fault, node, server, holder.name());
    faults[fault]();
  }

  void write_for_a_while() {
    for (uint64_t round = random_.below(40); round > 0; --round) {
      story_.write(2);
      pass(100ms);
    }
  }

  void restart_server(size_t server) {
    story_.server(server).crash();
    story_.start_server(server);
  }

  BackupStory& story_;
  SimulatedFleet& fleet_;
  io::Random& random_;
  size_t store_count_ = SimulatedFleet::keeper_count;
};

uint64_t running_backup_seed = 0;

// A CHECK that fails ends the whole process.
void name_the_backup_seed(int /*signal*/) {
  fmt::print(stderr, "replay with SPILLWAY_SEED={}\n", running_backup_seed);
}

class FaultsDuringBackups : public testing::TestWithParam<uint64_t> {};

TEST_P(FaultsDuringBackups, EachIsFinishedInTheEndAndHoldsTheDatabaseAtOnePosition) {
  const char* const only = std::getenv("SPILLWAY_SEED");
  const char* const count = std::getenv("SPILLWAY_SEEDS");
  const uint64_t first = only != nullptr ? std::stoull(only) : 1;
  const uint64_t end = first + (only != nullptr    ? 1
                                : count != nullptr ? std::stoull(count)
                                                   : usual_backup_seeds);
  std::signal(SIGABRT, name_the_backup_seed);
  NodeOptions options = BackupStory::archiving_to(BackupStory::on_servers("/archive"));
  options.log_limit_bytes = 1 * MiB;
  for (uint64_t seed = first + GetParam(); seed < end; seed += backup_batches) {
    running_backup_seed = seed;
    BackupStory::tell([](BackupStory& story) { FaultyBackups(story).run(); }, options, seed);
    ASSERT_FALSE(HasFailure()) << "replay with SPILLWAY_SEED=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(, FaultsDuringBackups, testing::Range<uint64_t>(0, backup_batches));

}  // namespace
}  // namespace spillway::backup
