#include "backup/blobs/bucket_store.h"

#include <gmock/gmock.h>

#include "backup/format/backup_file.h"
#include "backup/testing/backup_story.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

using testing::ElementsAre;
using testing::IsEmpty;

void with_bucket(
    absl::FunctionRef<void(BucketStore&, SimulatedObjects&, SimulatedObjects::Conditions&)> story,
    uint64_t seed = 1) {
  io::Simulation simulation(seed);
  simulation.run([&] {
    SimulatedObjects objects(seed);
    io::Machine& machine = simulation.add_machine("tool");
    SimulatedObjects::Conditions& conditions = objects.connect(machine);
    machine.run([&] {
      story(*must(BucketStore::open(machine, SimulatedObjects::bucket, 1min)), objects, conditions);
    });
  });
}

std::string body_in(BucketStore& bucket, const std::string& path) {
  return std::string(must(body_of_backup_file(must(bucket.read(path)))));
}

TEST(BucketStore, ABlobIsReplacedAndRemovedWithoutOverwritingOrDeleting) {
  with_bucket([](BucketStore& bucket, SimulatedObjects& objects, SimulatedObjects::Conditions& rights) {
    for (int round = 0; round < 12; ++round)
      ASSERT_OK(save_backup_file(bucket, "/d", "a", std::to_string(round)));
    ASSERT_OK(save_backup_file(bucket, "/d", "ab", "other"));
    EXPECT_EQ(body_in(bucket, "/d/a"), "11");
    EXPECT_THAT(must(bucket.list("/d")), ElementsAre("a", "ab"));
    ASSERT_OK(bucket.remove("/d/a"));
    EXPECT_CODE(bucket.open("/d/a"), Code::not_found);
    EXPECT_THAT(must(bucket.list("/d")), ElementsAre("ab"));
    EXPECT_CODE(bucket.create("/d/a", /*is_new=*/true), Code::already_exists);
    EXPECT_THAT(objects.overwritten_keys(), IsEmpty());

    EXPECT_CODE(bucket.erase_removed("/d"), Code::not_permitted);
    rights.may_delete = true;
    ASSERT_OK(bucket.erase_removed("/d"));
    EXPECT_THAT(objects.keys(), ElementsAre("d/ab"));
  });
}

TEST(BucketStore, LostAnswersAndThrottlingCostOnlyTime) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    with_bucket(
        [](BucketStore& bucket, SimulatedObjects& objects, SimulatedObjects::Conditions& conditions) {
          conditions.failure_percent = 50;
          for (const size_t size : {size_t{0}, size_t{100}, 2 * ObjectUpload::part_bytes + 1}) {
            std::string content(size, 'x');
            for (size_t offset = 0; offset < size; offset += 4099)
              content[offset] = static_cast<char>(offset);
            ASSERT_OK(bucket.append(fmt::format("/{}", size), 0, content));
            EXPECT_TRUE(must(bucket.read(fmt::format("/{}", size))) == content);
          }
          EXPECT_THAT(objects.overwritten_keys(), IsEmpty());
        },
        seed);
  }
}

TEST(BucketStore, ANewBlobDoesNotAppearIfAnotherHasTakenItsNameMeanwhile) {
  with_bucket([](BucketStore& bucket, SimulatedObjects& objects, SimulatedObjects::Conditions&) {
    BackupFileWriter late = must(BackupFileWriter::create(bucket, "/d/a", /*is_new=*/true));
    ASSERT_OK(save_backup_file(bucket, "/d", "a", "first"));
    EXPECT_CODE(late.finish(), Code::already_exists);
    EXPECT_THAT(objects.keys(), ElementsAre("d/a"));
    EXPECT_THAT(objects.overwritten_keys(), IsEmpty());
  });
}

TEST(BucketStore, WhatCannotBeListedIsNotMissing) {
  with_bucket([](BucketStore& bucket, SimulatedObjects&, SimulatedObjects::Conditions& conditions) {
    conditions.is_down = true;
    EXPECT_CODE(bucket.list("/d"), Code::unavailable);
    EXPECT_CODE(bucket.read("/d/a"), Code::unavailable);
    EXPECT_CODE(bucket.remove("/d/a"), Code::unavailable);
  });
}

}  // namespace
}  // namespace spillway::backup
