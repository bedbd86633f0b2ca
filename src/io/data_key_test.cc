#include "io/data_key.h"

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "io/testing/master_keys.h"

namespace spillway::io {
namespace {

const std::string content(block_size, 'x');

class DataKeys : public testing::Test {
 protected:
  void give(std::string_view digits) {
    machine_.set_credentials({.master_key = digits.empty() ? nullptr : fixed_master_key(digits)});
  }

  DataKey create(const std::string& directory = "/data") {
    CHECK_OK(machine_.disk().create_directories(directory));
    DataKey key = must(DataKey::load_or_create(machine_, directory, /*is_new=*/true));
    const auto file = key.apply_to(must(machine_.disk().open(directory + "/file", {.create = true})), 0);
    CHECK_OK(file->write_durably(0, content));
    CHECK_OK(machine_.disk().sync_directory(directory));
    return key;
  }

  Status open_with(std::string_view digits) {
    give(digits);
    ASSIGN_OR_RETURN(const DataKey key, DataKey::load_or_create(machine_, "/data", /*is_new=*/false));
    std::string found(block_size, '?');
    RETURN_IF_ERROR(key.apply_to(must(machine_.disk().open("/data/file", {})), 0)->read(0, found));
    return found == content ? Status() : error(Code::conflict, "wrong bytes");
  }

  void copy_from_other(const std::string& name) {
    CHECK_OK(
        machine_.disk().replace_file("/data/" + name, must(machine_.disk().read_file("/other/" + name))));
  }

  Simulation simulation_{1};
  Machine& machine_ = simulation_.environment();
};

TEST_F(DataKeys, ADirectoryOpensOnlyWithItsMasterKey) {
  simulation_.run([&] {
    give("1");
    EXPECT_TRUE(create().encrypts());
    EXPECT_CODE(open_with(""), Code::not_permitted);
    EXPECT_CODE(open_with("2"), Code::not_permitted);
    EXPECT_CODE(DataKey::load_or_create(machine_, "/data", /*is_new=*/true), Code::not_permitted);
    EXPECT_OK(open_with("1"));
  });
}

TEST_F(DataKeys, ADirectoryThatHasPlainDataStaysAsItIs) {
  simulation_.run([&] {
    EXPECT_FALSE(create().encrypts());
    EXPECT_OK(open_with("1"));
    EXPECT_EQ(must(machine_.disk().list("/data")), std::vector<std::string>{"file"});
  });
}

TEST_F(DataKeys, OneWhoseKeysAreGoneOrAnothersIsNotTakenForDamaged) {
  simulation_.run([&] {
    give("1");
    const DataKey key = create();
    create("/other");
    CHECK_OK(machine_.disk().remove("/data/data-key"));
    EXPECT_OK(open_with("1"));
    CHECK_OK(machine_.disk().remove("/data/data-key-copy"));
    EXPECT_CODE(open_with("1"), Code::corrupt);
    EXPECT_CODE(open_with(""), Code::corrupt);
    copy_from_other("data-key");
    EXPECT_CODE(open_with("1"), Code::corrupt);

    EXPECT_TRUE(must(key.save(master_keys("1"))));
    EXPECT_OK(open_with("1"));
    EXPECT_FALSE(must(key.save(master_keys("1"))));
  });
}

TEST_F(DataKeys, AFlippedBitInEachFileIsOutlivedAndRepaired) {
  simulation_.run([&] {
    give("1");
    const DataKey key = create();
    for (int round = 0; round < 50; ++round) {
      for (const char* path : {"/data/data-key", "/data/data-key-copy", "/data/encrypted"})
        ASSERT_TRUE(machine_.disk().flip_random_bit(path));
      ASSERT_OK(open_with("1"));
      ASSERT_TRUE(must(key.save(master_keys("1"))));
    }
  });
}

TEST_F(DataKeys, AfterARotationOnlyTheNewMasterKeyOpensIt) {
  simulation_.run([&] {
    give("1");
    EXPECT_FALSE(must(create().save(master_keys("21"))));
    EXPECT_OK(open_with("2"));
    EXPECT_CODE(open_with("1"), Code::not_permitted);
  });
}

TEST(DataKeyRotation, APowerCutAtAnyMomentLosesNoKey) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Simulation simulation(seed);
    simulation.run([&] {
      Machine& machine = simulation.add_machine("node");
      machine.set_credentials({.master_key = fixed_master_key("1")});
      const DataKey key = machine.run([&] {
        CHECK_OK(machine.disk().create_directories("/data"));
        return must(DataKey::load_or_create(machine, "/data", /*is_new=*/true));
      });
      machine.start([&] { key.save(master_keys("21")).status().ignore(); });
      CHECK_OK(sleep_for(simulation.random().between({}, std::chrono::milliseconds(3))));
      machine.crash();
      machine.restart();
      machine.set_credentials({.master_key = fixed_master_key("21")});
      EXPECT_TRUE(machine.run([&] { return must(DataKey::load(machine, "/data")).encrypts(); })) << seed;
    });
  }
}

}  // namespace
}  // namespace spillway::io
