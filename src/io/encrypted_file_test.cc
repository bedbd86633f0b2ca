#include "io/encrypted_file.h"

#include <set>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::io {
namespace {

constexpr size_t sector_bytes = 512;

class EncryptedFiles : public testing::Test {
 protected:
  std::unique_ptr<File> raw() {
    return must(simulation_.environment().disk().open("/file", {.create = true}));
  }
  std::unique_ptr<File> encrypted(uint64_t number = 7) {
    return encrypt_file(raw(), load<Digest>(std::string(sizeof(Digest), 'k').data()), number);
  }
  static std::string read(File& file, uint64_t offset, size_t bytes) {
    std::string content(bytes, '?');
    CHECK_OK(file.read(offset, content));
    return content;
  }

  Simulation simulation_{1};
};

TEST_F(EncryptedFiles, EqualContentLooksDifferentInEachPlaceOfEachFile) {
  simulation_.run([&] {
    const std::string plain(2 * block_size, 'x');
    std::set<std::string> pieces;
    for (const uint64_t number : {0, 1}) {
      ASSERT_OK(encrypted(number)->write(0, plain));
      EXPECT_EQ(read(*encrypted(number), 0, plain.size()), plain);
      const std::string stored = read(*raw(), 0, plain.size());
      for (size_t start = 0; start < stored.size(); start += 16) pieces.insert(stored.substr(start, 16));
    }
    EXPECT_EQ(pieces.size(), 2 * plain.size() / 16);
  });
}

TEST_F(EncryptedFiles, EachSectorOfATornWriteIsOldNewOrBlank) {
  simulation_.run([&] {
    const auto file = encrypted();
    ASSERT_OK(file->write(0, std::string(block_size, 'o')));
    const std::string old = read(*raw(), 0, block_size);
    ASSERT_OK(file->write(0, std::string(block_size, 'n')));
    ASSERT_OK(raw()->write(sector_bytes, old.substr(sector_bytes, sector_bytes)));
    ASSERT_OK(raw()->write(3 * sector_bytes, std::string(sector_bytes, '\0')));
    ASSERT_OK(file->allocate(block_size, block_size));

    std::string expected;
    for (const char fill : {'n', 'o', 'n', '\0', 'n', 'n', 'n', 'n'}) expected.append(sector_bytes, fill);
    std::string first(block_size, '?');
    std::string second(block_size, '?');
    ASSERT_OK(file->read_many(std::array{ReadRequest{block_size, second}, ReadRequest{0, first}}));
    EXPECT_EQ(first, expected);
    EXPECT_EQ(second, std::string(block_size, '\0'));
  });
}

TEST_F(EncryptedFiles, NoTwoTemporaryFilesShareAKey) {
  simulation_.run([&] {
    const std::string plain(block_size, 'x');
    const auto one = encrypt_temporary_file(raw());
    ASSERT_OK(one->write(0, plain));
    EXPECT_EQ(read(*one, sector_bytes, sector_bytes), plain.substr(0, sector_bytes));
    EXPECT_NE(read(*encrypt_temporary_file(raw()), 0, block_size), plain);
    EXPECT_NE(read(*raw(), 0, block_size), plain);
  });
}

// A script has made these bytes, from the description in docs/internals/encryption.md.
TEST_F(EncryptedFiles, TheStoredFormStaysTheSame) {
  simulation_.run([&] {
    ASSERT_OK(encrypted(7)->write(3 * block_size, std::string(block_size, 'x')));
    EXPECT_EQ(to_hex(read(*raw(), 4 * block_size - 16, 16)), "cde4af8301eab5807cec2dc174900acf");
  });
}

}  // namespace
}  // namespace spillway::io
