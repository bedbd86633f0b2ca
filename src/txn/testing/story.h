// The plumbing of tests that tell a story about a few clients of one database, in simulated time.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <optional>
#include <string>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "txn/testing/test_database.h"

namespace spillway::txn {

using Rows = std::map<std::string, std::string>;

// The usual number, unless SPILLWAY_SEEDS asks for a longer search.
uint64_t seed_count(uint64_t usual);

// Sorts like the number.
std::string key_of(uint64_t number);
Rows numbered_rows(uint64_t first, uint64_t count, size_t value_bytes = 100);
Result<Rows> read_all(Result<Cursor> cursor);

// A Transaction with shorthands for calls that must succeed.
class Client : public Transaction {
 public:
  using Transaction::Transaction;

  Client& start(Isolation isolation = Isolation::read_committed);
  std::optional<std::string> value(Bytes key, TreeId tree = first_tree);
  Rows rows(TreeId tree = first_tree);
  Status put_all(const Rows& rows, TreeId tree = first_tree);
};

class Story : public testing::Test {
 protected:
  void tell(absl::FunctionRef<void()> story) { tell({}, story); }
  void tell(const TestOptions& options, absl::FunctionRef<void()> story);

  // Runs `work` as another task, and returns once that has ended or is stuck.
  void meanwhile(io::TaskFunction work);
  static void let_others_run();
  void join_others() { others_->join(); }

  Client client(Confirmation confirmation = Confirmation::automatic) {
    return Client(**database_, confirmation);
  }
  void commit_rows(const Rows& rows, TreeId tree = first_tree);
  Rows committed_rows(TreeId tree = first_tree) { return client().start().rows(tree); }
  TreeId commit_new_tree();

  TestDatabase& database() { return *database_; }
  io::Machine& machine() { return simulation_.environment(); }

 private:
  io::Simulation simulation_{1};
  std::optional<TestDatabase> database_;
  std::optional<io::TaskGroup> others_;
};

}  // namespace spillway::txn
