#include "cluster/witnesses/quorum.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace spillway::cluster {
namespace {

using enum WitnessKind;
using Answers = std::vector<WitnessAnswer>;

constexpr log::TimelineId first_timeline{1};
constexpr Lsn abandoned{101};

// Its log has left the first timeline at position 100.
WitnessQuorum make_quorum() {
  return {
      log::Lineage().continued(Lsn{1}, first_timeline, false).continued(Lsn{100}, log::TimelineId{2}, false),
      "present"};
}

WitnessAnswer holding(WitnessKind kind, uint64_t generation, std::string signer = "present",
                      Lsn position = Lsn{50}) {
  return {kind, true,
          sql::Head{{generation}, {first_timeline, first_timeline, position}, {}, std::move(signer)}};
}

// The witnesses that hold the new head, the liar, those that answer and those that were wiped: every choice.
TEST(WitnessQuorum, NoOneKeeperCanHideASafeHeadFromAProof) {
  const WitnessQuorum quorum = make_quorum();
  const std::vector kinds{keeper, keeper, keeper, etcd, database, database};
  const unsigned subsets = 1U << kinds.size();
  size_t proofs = 0;
  for (unsigned holders = 0; holders < subsets; ++holders) {
    Answers held;
    for (size_t at = 0; at < kinds.size(); ++at) held.push_back(holding(kinds[at], 1 + (holders >> at & 1)));
    if (!quorum.is_safe(held, {2})) continue;
    for (unsigned choice = 0; choice < 3 * subsets * subsets; ++choice) {
      const unsigned silent = choice % subsets;
      const unsigned wiped = choice / subsets % subsets;
      Answers heard = held;
      heard[choice / subsets / subsets] = holding(keeper, 1);
      for (size_t at = 0; at < kinds.size(); ++at) {
        if ((wiped >> at & 1) != 0 && kinds[at] != keeper) heard[at].head.reset();
        if ((silent >> at & 1) != 0) heard[at] = {kinds[at]};
      }
      if (!quorum.is_proof(heard)) continue;
      ++proofs;
      ASSERT_EQ(quorum.weigh(heard).newest.value().counter.generation, 2) << holders << " " << choice;
    }
  }
  EXPECT_GT(proofs, 1000);
}

TEST(WitnessQuorum, AnyOneWitnessMayBeAway) {
  for (size_t away = 0; away < 5; ++away) {
    Answers answers{holding(keeper, 1), holding(keeper, 1), holding(keeper, 1), holding(etcd, 1),
                    holding(database, 1)};
    answers[away] = {answers[away].kind};
    EXPECT_TRUE(make_quorum().is_safe(answers, {1})) << away;
    EXPECT_TRUE(make_quorum().is_proof(answers)) << away;
  }
}

TEST(WitnessQuorum, ACopyThatIsPutBackHasTheHeadOfItsKeepers) {
  const Answers answers{holding(keeper, 1), holding(keeper, 1), holding(keeper, 1),
                        holding(database, 2, "present", abandoned)};
  EXPECT_TRUE(make_quorum().is_proof(answers));
  const sql::Testimony testimony = make_quorum().weigh(answers);
  EXPECT_EQ(testimony.newest.value().counter.generation, 1);
  EXPECT_EQ(testimony.highest.generation, 2);
}

TEST(WitnessQuorum, MostOfItsKeepersAreEnoughForANodeThatRemembersWhatWasAbandoned) {
  Answers answers{
      holding(keeper, 1), holding(keeper, 1), {keeper}, holding(database, 2, "present", abandoned)};
  EXPECT_FALSE(make_quorum().is_proof(answers));
  answers.back().is_own = true;
  EXPECT_TRUE(make_quorum().is_proof(answers));
}

TEST(WitnessQuorum, ALiarCannotFeignThatBesideAKeeperThatKnowsBetter) {
  const Answers answers{holding(keeper, 1), holding(keeper, 2, "present", abandoned), holding(keeper, 1),
                        holding(etcd, 2, "present", abandoned)};
  EXPECT_FALSE(make_quorum().is_proof(answers));
}

TEST(WitnessQuorum, AHeadOfAnEarlierRestoreDoesNotCountThoughItsPositionIsLower) {
  const log::Lineage restored{log::TimelineId{7}, {{log::TimelineId{7}, Lsn{200}}}};
  const Answers answers{holding(database, 2)};
  EXPECT_FALSE((WitnessQuorum{restored, "present"}.weigh(answers).newest));
  const log::Lineage forgetful{first_timeline, restored.timelines};
  EXPECT_TRUE((WitnessQuorum{forgetful, "present"}.weigh(answers).newest));
}

TEST(WitnessQuorum, AFormerKeyIsTrustedOnlyWhileMostKeepersHoldItsHeads) {
  Answers answers{holding(keeper, 9, "leaked"), holding(keeper, 1, "leaked"), holding(keeper, 2),
                  holding(database, 1, "leaked"), holding(etcd, 99, "forger")};
  EXPECT_THAT(make_quorum().weigh(answers).former_signers, testing::ElementsAre("leaked"));
  answers[1] = holding(keeper, 2);
  const sql::Testimony testimony = make_quorum().weigh(answers);
  EXPECT_THAT(testimony.former_signers, testing::ElementsAre("present"));
  EXPECT_EQ(testimony.highest.generation, 2);
  EXPECT_FALSE(testimony.trusts_any_signer);
}

TEST(WitnessQuorum, NoOneKeeperCanHideOrReplaceTheHeadOfARestore) {
  const auto left_by_restore = [](uint64_t generation) {
    WitnessAnswer answer{keeper};
    answer.note(RestoredHead{sql::Head{{generation}}.sign(std::nullopt)}.encode());
    return answer;
  };
  for (const WitnessAnswer& liar :
       {WitnessAnswer{keeper, true}, left_by_restore(1), holding(keeper, 9, "its own")}) {
    const sql::Testimony testimony =
        make_quorum().weigh(Answers{liar, left_by_restore(2), left_by_restore(2)});
    EXPECT_EQ(testimony.restored.value().counter.generation, 2);
    EXPECT_FALSE(testimony.trusts_any_signer || testimony.former_signers.contains("its own"));
  }
  EXPECT_FALSE(
      make_quorum().weigh(Answers{holding(keeper, 3), left_by_restore(2), left_by_restore(2)}).restored);
}

TEST(WitnessQuorum, AfterARestoreWithoutAHeadOnlyTheOperatorsKeysCount) {
  WitnessAnswer honest{keeper};
  honest.note(RestoredHead{"", "given to the restore"}.encode());
  const sql::Testimony testimony =
      make_quorum().weigh(Answers{holding(keeper, 9, "its own"), honest, honest});
  EXPECT_FALSE(testimony.trusts_any_signer);
  EXPECT_THAT(testimony.former_signers, testing::ElementsAre("given to the restore"));
  EXPECT_FALSE(*testimony.counts_without_head("uforged", ""));
}

}  // namespace
}  // namespace spillway::cluster
