#include "storage/files/manifest.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/checksum.h"
#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::storage {
namespace {

using State = Manifest::Extent::State;
using RunIds = std::map<ExtentId, std::vector<uint64_t>>;

// A store of many extents, whose runs come and go at random.
class ManifestTest : public testing::Test {
 protected:
  static constexpr uint64_t extent_count = 3000;

  void tell(absl::FunctionRef<void()> story) {
    spdlog::set_level(spdlog::level::critical);
    simulation_.run([&] {
      machine_ = &simulation_.add_machine("store");
      ASSERT_OK(machine_->run([&] { return machine_->disk().create_directories(options_.directory); }));
      EXPECT_TRUE(reopen().empty());
      ASSERT_OK(machine_->run([&] { return machine_->disk().sync_directory(options_.directory); }));
      ASSERT_OK(write_changes(extent_count).status());
      story();
      machine_->run([&] { files_.reset(); });
    });
  }

  RunIds reopen() {
    machine_->crash();
    files_.reset();
    machine_->restart();
    files_.emplace(must(machine_->run([&] { return ManifestFiles::open(*machine_, options_); })));
    RunIds found;
    for (const Manifest::Extent& extent : files_->found().extents) {
      for (const RunDescriptor& run : extent.runs) found[extent.id].push_back(run.id);
    }
    return found;
  }

  Result<uint64_t> write_changes(uint64_t count) {
    std::map<ExtentId, size_t> kept;
    for (uint64_t change = 0; change < count; ++change) {
      const ExtentId id{random_.below(extent_count)};
      if (kept.contains(id)) continue;
      std::vector<uint64_t>& runs = model_[id];
      if (runs.size() == max_runs_per_extent || random_.chance(0.1))
        runs.resize(random_.below(runs.size() / 2 + 1));
      kept[id] = runs.size();
      runs.push_back(random_.next());
      if (random_.chance(0.02)) model_.erase(id);
    }
    for (const ExtentId id : files_->due_for_restating()) kept[id] = 0;

    Manifest edit{.cluster = options_.cluster};
    for (const auto& [id, kept_runs] : kept) {
      Manifest::Extent& extent = edit.extents.emplace_back(Manifest::Extent{id, State::dropped});
      if (!model_.contains(id)) continue;
      extent = {id, State::present, static_cast<uint8_t>(kept_runs)};
      for (const uint64_t run : std::span(model_[id]).subspan(kept_runs)) extent.runs.push_back({run});
    }
    return machine_->run([&] { return files_->write(edit); });
  }

  const StoreOptions options_{.cluster = ClusterId{7}, .directory = "/pages"};
  io::Simulation simulation_{1};
  io::Random random_{1};
  io::Machine* machine_ = nullptr;
  std::optional<ManifestFiles> files_;
  RunIds model_;
};

TEST_F(ManifestTest, NoCheckpointWritesTheWholeAndTheFilesDoNotGrowForEver) {
  tell([&] {
    for (int checkpoint = 1; checkpoint <= 1000; ++checkpoint) {
      ASSERT_LE(must(write_changes(40)), 48 * KiB);  // Two copies of the whole take over 1 MiB.
      if (checkpoint % 111 == 0) ASSERT_EQ(reopen(), model_);
    }
    EXPECT_LT(machine_->disk().used_bytes(), 5 * MiB);
  });
}

TEST_F(ManifestTest, APowerCutInAWriteLeavesTheManifestBeforeOrAfterIt) {
  tell([&] {
    for (int cut = 0; cut < 250; ++cut) {
      const RunIds before = model_;
      io::TaskGroup power(simulation_.environment());
      power.spawn([&] {
        io::sleep_for(random_.between({}, std::chrono::microseconds(1300))).ignore();
        machine_->crash();
      });
      const bool is_confirmed = write_changes(40).ok();
      power.join();
      const RunIds found = reopen();
      ASSERT_TRUE(found == model_ || (found == before && !is_confirmed));
      model_ = found;
    }
  });
}

TEST_F(ManifestTest, DamageToEitherCopyAnywhereLosesNothingAndIsMended) {
  tell([&] {
    for (int round = 0; round < 20; ++round) {
      for (int flip = 0; flip < 30; ++flip) {
        machine_->disk().flip_random_bit(fmt::format("/pages/manifest-{}", round % 2));
      }
      ASSERT_EQ(reopen(), model_);
      ASSERT_OK(write_changes(40).status());
    }
  });
}

// Version 3 has no point at the end of its header, and its files end anywhere.
TEST_F(ManifestTest, ACheckFindsNothingWrongWithTheFilesOfAnEarlierRelease) {
  tell([&] {
    machine_->run([&] {
      EXPECT_OK(files_->check());
      for (const char* name : {"/manifest-0", "/manifest-1"}) {
        std::string content = must(machine_->disk().read_file(options_.directory + name));
        std::string body = content.substr(8, load<uint32_t>(&content[4]) - sizeof(log::TimelinePoint));
        store(&body[8], uint32_t{3});
        std::string header;
        Encoder(header).put(crc32c(body)).put_sized(body);
        content.replace(0, header.size(), header);
        content.resize(content.size() - 1);
        ASSERT_OK(machine_->disk().replace_file(options_.directory + name, content));
      }
    });
    EXPECT_EQ(reopen(), model_);
    machine_->run([&] { EXPECT_OK(files_->check()); });
  });
}

TEST_F(ManifestTest, AnEditThatMetAFullDiskIsWrittenWithTheNext) {
  tell([&] {
    machine_->disk().set_capacity(machine_->disk().used_bytes());
    EXPECT_CODE(write_changes(40).status(), Code::disk_full);
    machine_->disk().set_capacity(1 * GiB);
    ASSERT_OK(write_changes(40).status());
    EXPECT_EQ(reopen(), model_);
  });
}

}  // namespace
}  // namespace spillway::storage
