#include "spillway/embedded.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <stdexcept>
#include <thread>
#include <vector>

#include "base/status.h"

namespace spillway {
namespace {

class Embedded : public testing::Test {
 protected:
  ~Embedded() override {
    database_.reset();
    std::filesystem::remove_all(root_);
  }

  void open(const std::string& name) {
    database_.reset();
    Result<std::unique_ptr<EmbeddedDatabase>> opened = EmbeddedDatabase::open(root_ + name, small_);
    ASSERT_TRUE(opened.ok()) << opened.status().to_string();
    database_ = *std::move(opened);
  }

  static Status add_a_mark(Transaction& transaction) {
    std::string marks;
    RETURN_IF_ERROR(transaction.get(first_tree, "marks", marks).status());
    return transaction.put(first_tree, "marks", marks + "|");
  }

  size_t marks() {
    std::string marks;
    const auto read = [&](Transaction& transaction) {
      return transaction.get(first_tree, "marks", marks).status();
    };
    EXPECT_TRUE(database_->transact(read).ok());
    return marks.size();
  }

  const std::string root_ = "/var/tmp/spillway-embedded-" + std::to_string(getpid());
  const EmbeddedOptions small_{.cache_bytes = 8 << 20, .log_limit_bytes = 64 << 20, .workers = 2};
  std::unique_ptr<EmbeddedDatabase> database_;
};

TEST_F(Embedded, ThreadsLoseNoUpdateAndTheDirectoryMayMove) {
  ASSERT_NO_FATAL_FAILURE(open("/first"));
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([this] {
        for (int round = 0; round < 25; ++round) EXPECT_TRUE(database_->transact(add_a_mark).ok());
      });
    }
  }
  database_.reset();
  std::filesystem::rename(root_ + "/first", root_ + "/second");
  ASSERT_NO_FATAL_FAILURE(open("/second"));
  EXPECT_EQ(marks(), 100);
}

TEST_F(Embedded, AFailureOrAnExceptionReachesTheCallerAndCommitsNothing) {
  ASSERT_NO_FATAL_FAILURE(open("/"));
  const auto failing = [](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(add_a_mark(transaction));
    return {Code::not_found, "no such account"};
  };
  const auto throwing = [](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(add_a_mark(transaction));
    throw std::out_of_range("no such account");
  };
  EXPECT_EQ(database_->transact(failing).code(), Code::not_found);
  EXPECT_THROW(database_->transact(throwing).ignore(), std::out_of_range);
  EXPECT_EQ(marks(), 0);
}

TEST_F(Embedded, ADirectoryInUseAndBadOptionsAreRefused) {
  ASSERT_NO_FATAL_FAILURE(open("/"));
  EXPECT_EQ(EmbeddedDatabase::open(root_, small_).status().code(), Code::unavailable);
  for (const EmbeddedOptions bad :
       {EmbeddedOptions{.cache_bytes = 0}, {.log_limit_bytes = 0}, {.workers = 0}})
    EXPECT_EQ(EmbeddedDatabase::open(root_ + "/other", bad).status().code(), Code::invalid_argument);
  EXPECT_EQ(EmbeddedDatabase::open("").status().code(), Code::invalid_argument);
}

}  // namespace
}  // namespace spillway
