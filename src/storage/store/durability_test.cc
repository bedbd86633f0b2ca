// Each of these cuts the power just after a store has said that something is durable, and then takes away
// the log and the peers. Every sync in the store has one here that fails without it. Whether an unsynced
// write survives is drawn from the seed, so each runs with several.
#include "storage/store/store_loader.h"
#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

class Durability : public testing::TestWithParam<uint64_t> {
 protected:
  void with_one_store(absl::FunctionRef<void(SimulatedStores&)> story) {
    const auto alone = [&](SimulatedStores& stores) {
      stores.crash(1);
      stores.crash(2);
      story(stores);
    };
    with_stores(alone, SimulatedStores::small_options(), GetParam());
  }

  static void write_and_checkpoint(SimulatedStores& stores) {
    stores.write(100, 40);
    ASSERT_TRUE(stores.await_checkpoint(0));
  }

  static void expect_to_outlive_a_power_cut(SimulatedStores& stores) {
    stores.crash(0);
    stores.feed(0).free_up_to(stores.model().end());
    ASSERT_OK(stores.start(0));
    EXPECT_OK(stores.check_all_pages(0));
  }
};

TEST_P(Durability, TheFirstCheckpointOfANewStoreOutlivesAPowerCut) {
  with_one_store([](SimulatedStores& stores) {
    write_and_checkpoint(stores);
    expect_to_outlive_a_power_cut(stores);
  });
}

TEST_P(Durability, EitherCopyOfTheManifestAloneHasTheLatestCheckpoint) {
  for (const char* lost : {"/pages/manifest-0", "/pages/manifest-1"}) {
    with_one_store([&](SimulatedStores& stores) {
      write_and_checkpoint(stores);
      write_and_checkpoint(stores);
      stores.crash(0);
      stores.machine(0).disk().flip_bits(lost, 0);
      expect_to_outlive_a_power_cut(stores);
    });
  }
}

// The process was killed between writing its manifest and syncing it. Its successor reads that manifest from
// the kernel's cache, and lets the log be freed by it.
TEST_P(Durability, AManifestThatAKilledProcessLeftUnsyncedIsNotReliedOnAsItIs) {
  with_one_store([](SimulatedStores& stores) {
    io::Machine& machine = stores.machine(0);
    write_and_checkpoint(stores);
    const io::SimulatedDisk::Snapshot earlier = machine.disk().snapshot();
    write_and_checkpoint(stores);
    stores.crash(0);
    const io::SimulatedDisk::Snapshot later = machine.disk().snapshot();

    io::SimulatedDisk::Snapshot synced = earlier;
    synced.files.at("/pages/blocks") = later.files.at("/pages/blocks");
    machine.disk().restore(synced);
    machine.restart();
    machine.run([&] {
      const io::Content& manifest = later.files.at("/pages/manifest-1");
      std::string bytes(manifest.size(), 0);
      manifest.read(0, bytes);
      ASSERT_OK(must(machine.disk().open("/pages/manifest-1", {}))->write(0, bytes));
    });

    ASSERT_OK(stores.start(0));
    ASSERT_EQ(stores.feed(0).progress().checkpoint, stores.model().end());
    expect_to_outlive_a_power_cut(stores);
  });
}

TEST_P(Durability, AStoreThatWasLoadedFromImagesOutlivesAPowerCut) {
  with_one_store([](SimulatedStores& stores) {
    stores.crash(0);
    stores.write(100, Layout::tiny().extent_pages);
    io::Machine& machine = stores.machine(0);
    machine.disk().wipe();
    machine.restart();
    machine.run([&] {
      std::deque<std::string> bytes;
      std::vector<StoreLoader::Image> images;
      for (const auto& [id, page] : stores.model().pages()) {
        page.write_image(bytes.emplace_back());
        images.push_back({.slot = static_cast<Slot>(raw(id)), .bytes = bytes.back()});
      }
      const auto loader = must(StoreLoader::create(machine, stores.options()));
      ASSERT_OK(loader->add_extent(ExtentId{0}, images));
      ASSERT_OK(loader->finish(stores.model().end(), {}));
    });
    expect_to_outlive_a_power_cut(stores);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Durability, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace spillway::storage
