#include "cluster/election/handover_policy.h"

#include <gmock/gmock.h>

#include "cluster/election/loss_meter.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;
using Verdict = HandoverPolicy::Verdict;

constexpr Condition sound{.is_warm = true, .pool_pages = 1000};

template <typename Value>
Condition but(Value Condition::* field, std::type_identity_t<Value> value, Condition condition = sound) {
  condition.*field = value;
  return condition;
}

Condition with_share(double share) { return but(&Condition::processor, {share, share}); }
Condition with_loss(double loss) {
  return but(&Condition::typical_loss, loss, but(&Condition::mean_loss, loss));
}
Condition with_pool(uint64_t pages) {
  return but(&Condition::pool_pages, pages, but(&Condition::missing_pool_pages, 1000 - pages));
}

TEST(Grounds, APrimaryThatCrawlsStaysBesideAStandbyThatIsSlowToo) {
  EXPECT_EQ(find_grounds(with_share(0.05), with_share(0.2)), std::nullopt);
  EXPECT_EQ(find_grounds(with_share(0.24), with_share(0.6)), std::nullopt);
  EXPECT_EQ(find_grounds(with_share(0.05), but(&Condition::is_warm, false, with_share(0.4))),
            Grounds::processor);
}

TEST(Grounds, AStarvedWorkerIsComparedWithTheStandbysSlowest) {
  const Condition primary = but(&Condition::processor, {.mean = 0.3, .least = 0.12});
  EXPECT_EQ(find_grounds(primary, but(&Condition::processor, {.mean = 0.4, .least = 0.2})), std::nullopt);
  EXPECT_EQ(find_grounds(primary, with_share(0.4)), Grounds::processor);
}

TEST(Grounds, ALostPoolTakesAWarmStandbyWithFarMorePages) {
  EXPECT_EQ(find_grounds(with_pool(0), sound), Grounds::pool);
  EXPECT_EQ(find_grounds(with_pool(750), sound), std::nullopt);
  EXPECT_EQ(find_grounds(with_pool(0), but(&Condition::is_warm, false)), std::nullopt);
  EXPECT_EQ(find_grounds(with_pool(0), but(&Condition::pool_pages, 0)),
            std::nullopt);  // They share one pool.
  EXPECT_EQ(find_grounds(sound, but(&Condition::pool_pages, 9000)), std::nullopt);
}

TEST(Grounds, ALittleLossIsBorneOnlyIfResendsAreEarly) {
  EXPECT_EQ(find_grounds(with_loss(0.05), sound), Grounds::links);
  EXPECT_EQ(find_grounds(with_loss(0.01), sound), std::nullopt);
  EXPECT_EQ(find_grounds(but(&Condition::resends_early, false, with_loss(0.01)), sound), Grounds::links);
}

TEST(Grounds, CallersCountOnlyWhileThePrimaryHasNone) {
  const Condition called = but(&Condition::has_stranded_callers, true);
  EXPECT_EQ(find_grounds(sound, called), std::nullopt);
  EXPECT_EQ(find_grounds(but(&Condition::idle_s, 60), sound), std::nullopt);
  EXPECT_EQ(find_grounds(but(&Condition::idle_s, 2), called), Grounds::clients);
}

TEST(Grounds, NoTwoNodesEachOutdoTheOther) {
  std::vector<Condition> conditions;
  for (const double share : {0.05, 0.2, 0.3, 1.0}) {
    for (const uint64_t pages : {0, 300, 600, 1000}) {
      for (const double loss : {0.0, 0.01, 0.03, 0.2}) {
        Condition& condition = conditions.emplace_back(with_pool(pages));
        condition.processor = {share, share};
        condition.typical_loss = condition.mean_loss = loss;
      }
    }
  }
  for (const Condition& one : conditions) {
    for (const Condition& other : conditions) {
      EXPECT_FALSE(find_grounds(one, other) && find_grounds(other, one));
      EXPECT_TRUE(one.is_impaired() || !find_grounds(one, other));
    }
  }
}

TEST(HandoverPolicy, GroundsMustLastAndBeSeenTwice) {
  const auto at = [](io::Duration time) { return io::Instant(time); };
  HandoverPolicy policy(at(0s));
  EXPECT_EQ(policy.judge(Grounds::pool, at(1s), at(4s)), Verdict::stay);
  EXPECT_EQ(policy.judge(std::nullopt, at(5s), at(5s)), Verdict::stay);
  EXPECT_EQ(policy.judge(Grounds::pool, at(6s), at(6s)), Verdict::stay);
  EXPECT_EQ(policy.judge(Grounds::pool, at(7s), at(7s)), Verdict::stay);
  EXPECT_EQ(policy.judge(Grounds::pool, at(8s), at(8s)), Verdict::hand_over);
}

// Each primary is outdone once it has led for as long as `good_time` says. Returns when the lead has moved.
std::vector<io::Duration> handovers_within(io::Duration time,
                                           const std::function<io::Duration(size_t term)>& good_time,
                                           Grounds grounds = Grounds::processor) {
  std::vector<io::Duration> handovers;
  HandoverPolicy policy({});
  for (io::Duration now{}, began{}; now < time; now += 1s) {
    const auto found = now - began > good_time(handovers.size()) ? std::optional(grounds) : std::nullopt;
    if (policy.judge(found, io::Instant(now), io::Instant(now)) != Verdict::hand_over) continue;
    const unsigned penalty = policy.penalty_for_successor();
    policy = HandoverPolicy(io::Instant(began = handovers.emplace_back(now)));
    policy.inherit(penalty);
  }
  return handovers;
}

TEST(HandoverPolicy, TroubleThatFollowsTheLeadMovesItOnlyAFewTimesAnHour) {
  for (const io::Duration delay : {0s, 10s}) {
    const std::vector<io::Duration> handovers = handovers_within(11h, [&](size_t) { return delay; });
    EXPECT_LE(std::ranges::count_if(handovers, [](io::Duration time) { return time < 1min; }), 4);
    EXPECT_LE(std::ranges::count_if(handovers, [](io::Duration time) { return time > 1h; }), 21);
  }
}

TEST(HandoverPolicy, APrimaryThatHasLedWellForAMinuteNeverHoldsOn) {
  EXPECT_EQ(handovers_within(1h, [](size_t) { return 61s; }).size(), 1h / 64s);
  const std::vector<io::Duration> handovers =
      handovers_within(3h, [](size_t term) { return term == 8 ? 61s : 0s; });
  EXPECT_EQ(handovers.at(8) - handovers.at(7), 64s);
}

TEST(HandoverPolicy, NeitherDoesOneThatLacksPages) {
  EXPECT_EQ(handovers_within(1min, [](size_t) { return 0s; }, Grounds::pages).size(), 19);
}

TEST(LossMeter, OneLossyOrVanishedPeerIsNamedButIsNotTheNodesOwnLoss) {
  LossMeter meter;
  const io::Address one{"one", 1}, two{"two", 1}, three{"three", 1};
  meter.note(io::Instant(0s), {{one, {100'000, 10'000}}, {two, {100, 0}}, {three, {100, 0}}});
  EXPECT_EQ(meter.loss().typical, 0);
  EXPECT_THAT(meter.trouble(), testing::HasSubstr("10.0% of its packets to one:1"));

  meter.note(io::Instant(2s), {{one, {20, 19}}, {two, {100, 1}}});
  EXPECT_EQ(meter.trouble(), "");

  meter.note(io::Instant(4s), {{one, {1000, 50}}, {two, {1000, 40}}, {three, {1000, 0}}});
  EXPECT_EQ(meter.loss().typical, 0.04);
  EXPECT_THAT(meter.trouble(), testing::HasSubstr("look at its link"));
}

}  // namespace
}  // namespace spillway::cluster
