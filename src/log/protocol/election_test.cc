#include "log/protocol/election.h"

#include <gtest/gtest.h>

namespace spillway::log {
namespace {

constexpr WriterId me{1};
const Members members{{"a", 1}, {"b", 1}, {"c", 1}};

// Answers the election's current request as a keeper with an empty log would.
class Voter {
 public:
  explicit Voter(size_t index, Standing standing = Standing::admitted) : address_(members[index]) {
    ballot.report = {.incarnation = Incarnation{index + 1}, .standing = standing};
    ballot.membership.voters = members;
  }

  void answer(Election& election) {
    const Vote vote = election.request();
    if (vote.epoch > ballot.report.promised) {
      ballot.report.promised = vote.epoch;
      ballot.promised_to = vote.writer;
    }
    ballot.report.round = vote.round;
    election.on_ballot(address_, ballot, {});
  }

  Ballot ballot;

 private:
  io::Address address_;
};

void canvass(Election& election, std::initializer_list<Voter*> voters, int times = 8) {
  for (; times > 0; --times) {
    for (Voter* voter : voters) voter->answer(election);
  }
}

void survey(Election& election, std::initializer_list<Voter*> voters) {
  for (size_t turn = 0; election.request().epoch == Epoch{}; ++turn) {
    voters.begin()[turn % voters.size()]->answer(election);
  }
}

TEST(Election, APromiseThatIsForgottenBeforeTheOthersAreGivenDoesNotCount) {
  Election election(me, members);
  Voter a(0), b(1);
  survey(election, {&a, &b});
  canvass(election, {&a});
  // Node a loses its disk now. The old writer readmits it, since nobody else has heard of us yet.
  canvass(election, {&b});
  EXPECT_FALSE(election.mandate());
}

TEST(Election, IsLostToARivalWithTheSameEpoch) {
  Election election(me, members);
  Voter a(0), b(1);
  survey(election, {&a, &b});
  b.ballot.report.promised = election.request().epoch;
  b.ballot.promised_to = WriterId{2};
  canvass(election, {&a, &b});
  EXPECT_TRUE(election.is_lost());
}

TEST(Election, IgnoresABallotWithAHistoryFromTheFuture) {
  Election election(me, members);
  Voter a(0), b(1);
  b.ballot.history = {{{Epoch{7}, Lsn{0}}}};
  b.ballot.report.synced = Lsn{8};
  canvass(election, {&a, &b});
  EXPECT_FALSE(election.mandate());
}

TEST(Election, DoesNotCountOneNodeAtTwoAddresses) {
  Election election(me, members);
  Voter a(0), alias(1);
  alias.ballot.report.incarnation = a.ballot.report.incarnation;
  canvass(election, {&a, &alias});
  EXPECT_EQ(election.request().epoch, Epoch{});
}

TEST(Election, NeedsEveryoneOnceAMajorityHasRestarted) {
  Election election(me, members);
  Voter a(0), b(1, Standing::restarted), c(2, Standing::incomplete);
  canvass(election, {&a, &b});
  EXPECT_FALSE(election.mandate());
  canvass(election, {&a, &b, &c});
  EXPECT_TRUE(election.mandate());
}

TEST(Election, RefusesALogThatEndsBeforeWhatWasDurable) {
  Election election(me, members);
  Voter a(0), b(1);
  a.ballot.history = {{{Epoch{1}, Lsn{0}}}};
  a.ballot.report.durable = a.ballot.report.synced = Lsn{500};
  b.ballot.history = {{{Epoch{2}, Lsn{0}}}};
  b.ballot.report.synced = Lsn{8};
  b.ballot.report.promised = Epoch{2};
  canvass(election, {&a, &b});
  EXPECT_FALSE(election.mandate());
  EXPECT_NE(election.obstacle().find("durable up to 500"), std::string::npos);
}

// Both have the same log, but the liar's is a little longer.
std::optional<Mandate> elect_with_liar(const Lineage& truth, const Lineage& lie) {
  Election election(me, members);
  Voter honest(0), liar(1);
  for (Voter* voter : {&honest, &liar}) {
    voter->ballot.history = {{{Epoch{1}, Lsn{0}}}};
    voter->ballot.report.promised = Epoch{1};
    voter->ballot.report.durable = voter->ballot.report.synced = Lsn{500};
  }
  honest.ballot.lineage = truth;
  liar.ballot.lineage = lie;
  liar.ballot.report.synced = Lsn{508};
  canvass(election, {&honest, &liar});
  return election.mandate();
}

TEST(Election, OneKeeperCannotRewriteThePast) {
  const Lineage truth{TimelineId{7}, {{}, {TimelineId{7}, Lsn{8}}, {TimelineId{9}, Lsn{400}}}};
  EXPECT_TRUE(elect_with_liar(truth, truth));
  Lineage renamed = truth, cut_short = truth, forgetful = truth;
  renamed.timelines[1].id = TimelineId{5};
  EXPECT_FALSE(elect_with_liar(truth, renamed));
  cut_short.timelines[2].start = Lsn{16};
  EXPECT_FALSE(elect_with_liar(truth, cut_short));

  forgetful.timelines = {truth.timelines.back()};
  EXPECT_TRUE(elect_with_liar(truth, forgetful));
  const std::optional<Mandate> mandate = elect_with_liar(forgetful, renamed);
  ASSERT_TRUE(mandate);
  EXPECT_EQ(mandate->lineage.timelines.front(), truth.timelines.back());
}

TEST(Election, RefusesNodesThatWereRestoredToDifferentPositions) {
  Election election(me, members);
  Voter a(0, Standing::restarted), b(1, Standing::restarted), c(2, Standing::restarted);
  a.ballot.report.durable = a.ballot.report.synced = Lsn{500};
  b.ballot.report.durable = b.ballot.report.synced = Lsn{500};
  c.ballot.report.durable = c.ballot.report.synced = Lsn{900};
  canvass(election, {&a, &b, &c});
  EXPECT_FALSE(election.mandate());
  EXPECT_NE(election.obstacle().find("the same backup"), std::string::npos);

  Voter wiped(2, Standing::incomplete);
  election.on_disconnect(members[2]);
  canvass(election, {&a, &b, &wiped});
  ASSERT_TRUE(election.mandate());
  EXPECT_EQ(election.mandate()->inherited_end(), Lsn{500});
}

}  // namespace
}  // namespace spillway::log
