#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

using Trees = Story;

TEST_F(Trees, ACommitThatMakesOneFailsIfANewPrimaryCannotListThem) {
  tell([&] {
    commit_new_tree();
    database().crash();
    database().recover();
    database().storage().set_stores_silent(true);
    std::optional<Status> outcome;
    meanwhile([&] {
      Client maker = client();
      const Status made = maker.start().create_tree().status();
      outcome = made.ok() ? maker.commit() : made;
    });
    ASSERT_OK(io::sleep_for(5s));
    EXPECT_TRUE(outcome && outcome->is(Code::unavailable));

    database().storage().set_stores_silent(false);
    join_others();
    ASSERT_OK(io::sleep_for(5s));
    commit_new_tree();
  });
}

}  // namespace
}  // namespace spillway::txn
