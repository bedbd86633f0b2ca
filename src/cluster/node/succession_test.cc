#include "cluster/node/succession.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "sql/catalog/seal.h"
#include "txn/testing/test_database.h"

namespace spillway::cluster {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

io::Credentials credentials_of(char secret) {
  return {io::Keyring::derive(std::string(32, secret), io::Principal::database)};
}

std::string seal_of(char secret) { return sql::Seal::name_for(credentials_of(secret)); }

// A node that has run under these secrets, and has the last one now.
Succession node_that_had(std::string_view secrets, ClusterId cluster = ClusterId{7}) {
  SuccessionKeys keys;
  for (const char secret : secrets) keys.merge(Succession::key_for(credentials_of(secret)));
  return {credentials_of(secrets.back()), cluster, keys};
}

class Successions : public testing::Test {
 protected:
  template <typename Story>
  void run(Story story) {
    simulation_.run([&] {
      database_.emplace(simulation_.environment());
      story();
      database_.reset();
    });
  }

  void lead(const Succession& node) { CHECK_OK(node.record(**database_)); }
  std::set<std::string> missed_since_a(const sql::SealMemory& memory = {}) {
    return must(node_that_had("az").find_missed(**database_, {seal_of('a')}, memory));
  }

  io::Simulation simulation_{1};
  std::optional<txn::TestDatabase> database_;
};

TEST_F(Successions, ANodeFindsEverySecretThatItHasMissed) {
  run([&] {
    lead(node_that_had("ab"));
    lead(node_that_had("bc"));
    lead(node_that_had("cb"));
    EXPECT_THAT(missed_since_a(), UnorderedElementsAre(seal_of('b'), seal_of('c')));
  });
}

TEST_F(Successions, ASecretThatItKnowsToHaveBeenReplacedDoesNotCountAgain) {
  run([&] {
    lead(node_that_had("ab"));
    EXPECT_THAT(missed_since_a({.sealings = {{.former = seal_of('b'), .seal = seal_of('a')}}}), IsEmpty());
  });
}

TEST_F(Successions, AStorageNodeCannotNameASuccessor) {
  run([&] {
    lead(node_that_had("ab", ClusterId{8}));
    SuccessionKeys forged = Succession::key_for(credentials_of('x'));
    forged[seal_of('a')] = forged.begin()->second;
    lead({credentials_of('x'), ClusterId{7}, forged});
    EXPECT_THAT(missed_since_a(), IsEmpty());

    lead(node_that_had("ac"));
    Transaction transaction(**database_);
    ASSERT_OK(transaction.begin({}));
    const std::string prefix = "k" + seal_of('a') + " ";
    std::string row;
    ASSERT_TRUE(must(transaction.get(first_tree, prefix + seal_of('c'), row)));
    ASSERT_OK(transaction.put(first_tree, prefix + seal_of('x'), row));
    ASSERT_OK(transaction.put(first_tree, prefix + seal_of('y'), "short"));
    ASSERT_OK(transaction.commit());
    EXPECT_THAT(missed_since_a(), UnorderedElementsAre(seal_of('c')));
  });
}

}  // namespace
}  // namespace spillway::cluster
