#include "io/disk.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/testing/any_environment.h"

namespace spillway::io {
namespace {

TEST_IN_BOTH_WORLDS(Disks);

TEST_P(Disks, NamesComeAndGo) {
  run([this](Environment& environment) {
    Disk& disk = environment.disk();
    EXPECT_CODE(disk.open(path("a/b/one"), {.create = true}), Code::not_found);
    ASSERT_OK(disk.create_directories(path("a/b")));
    ASSERT_OK(disk.replace_file(path("a/b/one"), "long and old"));
    ASSERT_OK(disk.replace_file(path("a/b/one"), "new"));
    ASSERT_OK(disk.replace_file(path("a/b/two"), ""));
    ASSERT_OK(disk.rename(path("a/b/one"), path("a/b/zero")));
    ASSERT_OK(disk.open_temporary(path("a/b")));
    EXPECT_THAT(must(disk.list(path("a/b"))), testing::ElementsAre("two", "zero"));
    EXPECT_EQ(must(disk.read_file(path("a/b/zero"))), "new");
    ASSERT_OK(disk.remove(path("a/b/two")));
    EXPECT_CODE(disk.remove(path("a/b/two")), Code::not_found);
    EXPECT_GT(must(disk.free_bytes(path("a"))), 0);
  });
}

// This is for the thread sanitizer. Nothing but the kernel orders the two uses of one descriptor's number.
TEST_P(Disks, TwoWorkersMayTakeTurnsWithADescriptorsNumber) {
  run([this](Environment& environment) {
    Disk& disk = environment.disk();
    ASSERT_OK(disk.create_directories(path("")));
    TaskGroup tasks(environment);
    tasks.spawn_on(0, [&] {
      for (int count = 0; count < 200; ++count) EXPECT_OK(must(disk.open_temporary(path("")))->size());
    });
    tasks.spawn_on(1, [&] {
      for (int count = 0; count < 200; ++count) EXPECT_OK(disk.sync_directory(path("")));
    });
    tasks.join();
  });
}

TEST_P(Disks, ManyDirectReadsReturnWhatWasWritten) {
  run([this](Environment& environment) {
    constexpr size_t blocks = 1000;  // More than a ring holds.
    ASSERT_OK(environment.disk().create_directories(path("")));
    const auto file = must(environment.disk().open(path("file"), {.create = true, .direct = true}));
    AlignedBuffer written(blocks * block_size);
    for (size_t block = 0; block < blocks; ++block) store(written.data() + block * block_size, block);
    ASSERT_OK(file->allocate(written.size(), written.size()));
    ASSERT_OK(file->write_durably(written.size(), written.bytes()));

    AlignedBuffer read(written.size());
    std::vector<ReadRequest> requests;
    for (size_t offset = 0; offset < read.size(); offset += block_size) {
      requests.push_back({written.size() + offset, read.span().subspan(offset, block_size)});
    }
    ASSERT_OK(file->read_many(requests));
    EXPECT_TRUE(read.bytes() == written.bytes());
    EXPECT_CODE(file->read(written.size() + block_size, read.span()), Code::corrupt);
  });
}

}  // namespace
}  // namespace spillway::io
