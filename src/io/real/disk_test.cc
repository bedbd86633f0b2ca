// The simulation shows that the layers above ask for every sync that they need. These tests show that the
// real disk passes each request on to the kernel.
#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <filesystem>
#include <fstream>

#include "base/testing/status_matchers.h"
#include "io/real/descriptor.h"
#include "io/real/environment.h"
#include "io/real/file_upkeep.h"
#include "io/testing/temporary_directory.h"

namespace spillway::io {
namespace {

// Whether the kernel's cache has changes to the file's first page that have not gone to the device.
// The kernel tells that of any page that a process has mapped.
bool is_dirty(const std::string& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  void* const mapping = mmap(nullptr, block_size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.number(), 0);
  CHECK(mapping != MAP_FAILED);
  std::ifstream mappings("/proc/self/smaps");
  std::string word;
  while (mappings >> word && !word.starts_with(fmt::format("{:x}-", reinterpret_cast<uintptr_t>(mapping)))) {
  }
  while (mappings >> word && word != "Private_Dirty:") {
  }
  size_t dirty_kib = 0;
  CHECK(mappings >> dirty_kib);
  munmap(mapping, block_size);
  return dirty_kib > 0;
}

class RealDisk : public testing::Test {
 protected:
  void SetUp() override {
    struct statfs facts{};
    ASSERT_EQ(statfs(directory_.path().c_str(), &facts), 0);
    if (facts.f_type == TMPFS_MAGIC) GTEST_SKIP() << "temporary files have no device here; set TMPDIR";
  }

  void run(absl::FunctionRef<void(Disk&)> story) {
    RealEnvironment environment({.workers = 1});
    environment.run([&] { story(environment.disk()); });
  }

  const TemporaryDirectory directory_;
  const std::string path_ = directory_.path() + "/file";
};

TEST_F(RealDisk, ASyncLeavesNothingInTheKernelsCache) {
  run([&](Disk& disk) {
    const auto file = must(disk.open(path_, {.create = true}));
    ASSERT_OK(file->write(0, "written"));
    ASSERT_OK(file->sync());
    EXPECT_FALSE(is_dirty(path_));
  });
}

TEST_F(RealDisk, ADurableWriteLeavesNothingInTheKernelsCache) {
  run([&](Disk& disk) {
    ASSERT_OK(must(disk.open(path_, {.create = true}))->write_durably(0, "written"));
    EXPECT_FALSE(is_dirty(path_));
  });
}

// Each environment stands for a process.
TEST_F(RealDisk, AFileIsNotOpenedForWritingWhileAnotherProcessMayWriteToItDirectly) {
  RealEnvironment predecessor({.workers = 1});
  auto held =
      predecessor.run([&] { return must(predecessor.disk().open(path_, {.create = true, .direct = true})); });
  predecessor.run([&] { EXPECT_OK(predecessor.disk().open(path_, {.direct = true})); });

  RealEnvironment successor({.workers = 1});
  successor.run([&] {
    EXPECT_OK(successor.disk().open(path_, {.read_only = true}));
    TaskGroup opening(successor);
    int opened = 0;
    for (const bool direct : {false, true})
      opening.spawn([&, direct] { opened += successor.disk().open(path_, {.direct = direct}).ok(); });
    EXPECT_CODE(opening.join_until(after(std::chrono::milliseconds(100))), Code::timed_out);
    EXPECT_EQ(opened, 0);
    held.reset();
    opening.join();
    EXPECT_EQ(opened, 2);
  });
}

// The kernel would wait half a minute.
TEST_F(RealDisk, UpkeepWritesAFileBackAndCutsItDownOnlyWhenItIsDoneWith) {
  const auto comes_true = [](auto condition) {
    const Deadline deadline = after(std::chrono::seconds(20));
    while (!condition() && now() < deadline) sleep_for(std::chrono::milliseconds(1)).ignore();
    return condition();
  };
  const auto file = std::make_shared<Descriptor>(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const std::string piece(256 * KiB, 'x');
  constexpr uint64_t size = 5 * MiB;
  for (uint64_t offset = 0; offset < size; offset += piece.size())
    ASSERT_EQ(write(file->number(), piece.data(), piece.size()), std::ssize(piece));

  FileUpkeep upkeep(/*write_back_delay=*/Duration{});
  upkeep.note_write(file, 0, piece.size());
  EXPECT_TRUE(comes_true([&] { return !is_dirty(path_); }));
  EXPECT_EQ(std::filesystem::file_size(path_), size);
  upkeep.dispose_of(file, size);
  EXPECT_TRUE(comes_true([&] { return file.use_count() == 1; }));
  EXPECT_EQ(std::filesystem::file_size(path_), 0);
}

// The kernel has no way to sync these, so only a disk that asks it can know that.
TEST_F(RealDisk, ASyncThatTheKernelRefusesFails) {
  run([&](Disk& disk) {
    EXPECT_CODE(must(disk.open("/dev/null", {}))->sync(), Code::io_error);
    EXPECT_CODE(disk.sync_directory("/proc"), Code::io_error);
    EXPECT_CODE(disk.create_directories("/proc/sys"), Code::io_error);
  });
}

}  // namespace
}  // namespace spillway::io
