#include "io/scratch_file.h"

#include <functional>

#include "base/testing/status_matchers.h"
#include "base/units.h"
#include "io/sim/simulation.h"

namespace spillway::io {
namespace {

constexpr size_t block_bytes = ScratchFile::block_bytes;

class ScratchFiles : public testing::Test {
 protected:
  void run(const std::function<void()>& story) { simulation_.run(story); }

  // The same file, for the disk's mischief.
  std::unique_ptr<File> raw_file() {
    return must(simulation_.environment().disk().open("/scratch", {.create = true}));
  }

  void append_at_random(ScratchFile& file, size_t bytes) {
    std::string more(bytes, ' ');
    for (char& byte : more) byte = static_cast<char>(random_.next());
    CHECK_OK(file.append(more));
    appended_ += more;
  }

  Status check(const ScratchFile& file, size_t position, size_t bytes) {
    std::string out(bytes, ' ');
    RETURN_IF_ERROR(file.read(position, out));
    return out == appended_.substr(position, bytes) ? Status() : error(Code::conflict, "wrong bytes");
  }

  Simulation simulation_{1};
  Random random_{1};
  std::string appended_;
};

TEST_F(ScratchFiles, WhatARingKeepsReadsBackInPiecesOfAnySize) {
  constexpr size_t ring_bytes = 200 * KiB;
  run([&] {
    ScratchFile file(raw_file(), ring_bytes);
    for (int step = 0; step < 300; ++step) {
      append_at_random(file, random_.below(random_.chance(0.1) ? ring_bytes : 5000));
      ASSERT_EQ(file.size(), appended_.size());
      const size_t kept = std::min(appended_.size(), ring_bytes);
      const size_t back = random_.chance(0.3) ? kept : random_.below(kept + 1);
      ASSERT_OK(check(file, appended_.size() - back, random_.chance(0.3) ? back : random_.below(back + 1)));
    }
    EXPECT_CODE(check(file, appended_.size() - 1, 2), Code::corrupt);
    EXPECT_LE(must(raw_file()->size()), ring_bytes + 3 * block_bytes);
  });
}

TEST_F(ScratchFiles, EveryFlippedBitIsNoticed) {
  run([&] {
    ScratchFile file(raw_file());
    append_at_random(file, 2 * block_bytes);
    auto& disk = dynamic_cast<SimulatedDisk&>(simulation_.environment().disk());
    for (size_t byte = 0; byte < 2 * block_bytes; ++byte) {
      disk.flip_bits("/scratch", byte, 1 << byte % 8);
      ASSERT_TRUE(check(file, 0, appended_.size()).is(Code::corrupt)) << byte;
      disk.flip_bits("/scratch", byte, 1 << byte % 8);
    }
    EXPECT_OK(check(file, 0, appended_.size()));
  });
}

TEST_F(ScratchFiles, ALostWriteIsNoticedWhateverShowsThrough) {
  run([&] {
    std::string of_another_file(block_bytes, ' ');
    {
      ScratchFile other(raw_file());
      CHECK_OK(other.append(std::string(block_bytes, 'o')));
      CHECK_OK(raw_file()->read(0, of_another_file));
    }
    ScratchFile file(raw_file(), 0);  // It has two blocks.
    append_at_random(file, block_bytes);
    std::string of_the_first_lap(block_bytes, ' ');
    CHECK_OK(raw_file()->read(0, of_the_first_lap));
    CHECK_OK(raw_file()->write(0, of_another_file));
    EXPECT_CODE(check(file, 0, 10), Code::corrupt);

    append_at_random(file, 2 * block_bytes);
    ASSERT_OK(check(file, 2 * block_bytes, 10));
    for (const std::string& old : {of_the_first_lap, std::string(block_bytes, '\0')}) {
      CHECK_OK(raw_file()->write(0, old));
      EXPECT_CODE(check(file, 2 * block_bytes, 10), Code::corrupt);
    }
  });
}

}  // namespace
}  // namespace spillway::io
