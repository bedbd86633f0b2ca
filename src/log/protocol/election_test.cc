#include "log/protocol/election.h"

#include <gtest/gtest.h>

#include "log/testing/memory_record.h"

namespace spillway::log {
namespace {

constexpr WriterId me{1};
const Members members{{"a", 1}, {"b", 1}, {"c", 1}};
const Members everybody{{"a", 1}, {"b", 1}, {"c", 1}, {"d", 1}, {"e", 1}, {"f", 1}};
constexpr ClusterId cluster{7};
const Membership first{.epoch = Epoch{1},
                       .voters = members,
                       .ids = {{members[0], NodeId{1}}, {members[1], NodeId{2}}, {members[2], NodeId{3}}}};
const KnownKeepers remembered{.remembered = first};

io::Keyring keys_of(io::Principal role) { return io::Keyring::derive("a secret", role); }

MembershipCheck knowing(KnownKeepers known) {
  return MembershipCheck(std::move(known), cluster, keys_of(io::Principal::database));
}

Membership signed_by(io::Principal role, Membership membership, ClusterId of = cluster) {
  sign(membership, of, keys_of(role));
  return membership;
}

Members nodes_called(std::string_view letters) {
  Members nodes;
  for (const char letter : letters) nodes.push_back(everybody[letter - 'a']);
  return nodes;
}

// Answers the election's current request as a keeper with an empty log would.
class Voter {
 public:
  explicit Voter(size_t index, Standing standing = Standing::admitted) : address_(everybody[index]) {
    ballot.report = {.incarnation = Incarnation{index + 1}, .standing = standing, .id = NodeId{index + 1}};
    ballot.membership = first;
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

  void trust_disk() {
    ballot.is_trusted = true;
    if (ballot.report.standing != Standing::incomplete) ballot.report.standing = Standing::admitted;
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

TEST(Election, GivesWayToARivalThatHasTakenTheVacancy) {
  const auto gives_way = [](std::optional<Epoch> vacant_epoch, std::vector<WriterId> earlier_ids,
                            size_t promises) {
    Election election(me, members, knowing({.vacant_epoch = vacant_epoch}), std::move(earlier_ids));
    std::array voters{Voter(0), Voter(1), Voter(2)};
    for (Voter& voter : std::span(voters).first(promises)) {
      voter.ballot.report.promised = Epoch{2};
      voter.ballot.promised_to = WriterId{2};
      voter.ballot.has_writer = true;
    }
    canvass(election, {&voters[0], &voters[1], &voters[2]});
    EXPECT_NE(election.gives_way(), election.mandate().has_value());
    return election.gives_way();
  };
  EXPECT_TRUE(gives_way(Epoch{1}, {}, 1));
  EXPECT_FALSE(gives_way(Epoch{2}, {}, 1)) << "that is the writer which most keepers have given up";
  EXPECT_FALSE(gives_way(std::nullopt, {}, 3)) << "it was appointed";
  EXPECT_FALSE(gives_way(Epoch{1}, {WriterId{2}}, 3)) << "those promises are its own";
  EXPECT_FALSE(gives_way(Epoch{1}, {WriterId{3}}, 1));
  EXPECT_TRUE(gives_way(Epoch{1}, {WriterId{3}}, 2));
}

// The candidate reaches b and c, and cannot win since the disk of c hangs. The rival has won with a and b.
TEST(Election, ACandidateThatTriesAgainLeavesARivalThatHasWonAlone) {
  Election election(me, members, knowing({.vacant_epoch = Epoch{1}}), {WriterId{3}});
  Voter b(1), c(2);
  b.ballot.report.promised = b.ballot.report.adopted = Epoch{3};
  b.ballot.promised_to = WriterId{2};
  b.ballot.has_writer = true;
  canvass(election, {&c, &b});
  EXPECT_TRUE(election.gives_way());
  EXPECT_EQ(election.request().epoch, Epoch{});
}

TEST(Election, AKeeperThatHasKeptRunningGivesNoWordAgainstAProofOfAge) {
  Membership later = first;
  later.epoch = Epoch{5};
  Election election(me, members, MembershipCheck({.remembered = later}));
  Voter a(0), b(1), thawed(2);
  a.ballot.is_trusted = b.ballot.is_trusted = thawed.ballot.vouches = true;
  canvass(election, {&a, &b, &thawed});
  EXPECT_FALSE(election.mandate());
  thawed.ballot.is_trusted = true;
  canvass(election, {&a, &b, &thawed});
  EXPECT_TRUE(election.mandate());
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

Membership newer(std::string_view voters, std::string_view proposed = "", std::string_view incoming = "") {
  return {Epoch{1}, 1000, nodes_called(voters), nodes_called(proposed), nodes_called(incoming)};
}

// The liar is a, and it answers at d and e too.
TEST(Election, OneKeeperCannotChangeWhoVotes) {
  Membership altered = signed_by(io::Principal::database, newer("abc"));
  altered.voters = nodes_called("ade");
  for (const Membership& lie :
       {newer("a"), newer("ab"), newer("a", "abc"), newer("ade"), newer("abd"), newer("abc", "", "abd"),
        newer("abc", "", "a"), signed_by(io::Principal::storage, newer("ade")),
        signed_by(io::Principal::database, newer("ade"), ClusterId{8}),
        signed_by(io::Principal::database, newer("a")), altered}) {
    Election election(me, everybody, knowing(remembered));
    Voter a(0), b(1), c(2), d(3), e(4);
    for (Voter* liar : {&a, &d, &e}) liar->ballot.membership = lie;
    b.ballot.vouches = c.ballot.vouches = true;  // As every keeper does that a writer has admitted.
    canvass(election, {&a, &d, &e});
    canvass(election, {&a, &d, &e, &b});
    EXPECT_EQ(election.request().epoch, Epoch{});
    EXPECT_NE(election.obstacle().find("one of them is lying"), std::string::npos);
    canvass(election, {&a, &d, &e, &b, &c});
    EXPECT_EQ(election.mandate().value_or(Mandate()).membership.everyone(), members);
  }
}

TEST(Election, NorCanItClaimThatTheClusterIsNew) {
  Election election(me, everybody, knowing(remembered));
  Voter a(0), b(1), d(3);
  a.ballot.membership = d.ballot.membership = {.voters = nodes_called("abd")};
  canvass(election, {&a, &d});
  EXPECT_EQ(election.request().epoch, Epoch{});
  canvass(election, {&a, &d, &b});
  EXPECT_EQ(election.mandate().value().membership.voters, members);
}

TEST(Election, ALearnerOrARetiredIdIsKeptOnlyIfAWriterHasSignedIt) {
  const auto elected_after = [](const Membership& shown) {
    Election election(me, members, knowing(remembered));
    Voter a(0), b(1);
    a.ballot.membership = shown;
    canvass(election, {&a, &b});
    return election.mandate().value().membership;
  };
  Membership shown = newer("abc", "abd");
  shown.retired = {NodeId{3}};
  EXPECT_EQ(elected_after(shown).proposed, Members());
  EXPECT_FALSE(elected_after(shown).is_retired(NodeId{3}));
  shown = signed_by(io::Principal::database, shown);
  EXPECT_EQ(elected_after(shown).proposed, nodes_called("abd"));
  EXPECT_TRUE(elected_after(shown).is_retired(NodeId{3}));
}

TEST(Election, OneKeeperProvesAnyNumberOfReplacementsThatTheCandidateHasMissed) {
  for (const Membership& present : {newer("abc", "", "abd"), newer("abd"), newer("ade")}) {
    Election election(me, members, knowing(remembered));
    Voter a(0), b(1), d(3);
    a.ballot.membership = signed_by(io::Principal::database, present);
    canvass(election, {&a, &b, &d});
    EXPECT_EQ(election.mandate().value().membership.everyone(), present.everyone());
  }
}

TEST(Election, CountsAKeeperThatHasMissedAReplacement) {
  Election election(me, members, knowing({.remembered = newer("abd")}));
  Voter a(0), b(1);
  a.ballot.membership = newer("abd");
  canvass(election, {&b, &a});
  EXPECT_EQ(election.mandate().value().membership.voters, nodes_called("abd"));
}

TEST(Election, NewKeepersWithoutASignatureAreBelievedOnceTheOperatorNamesThem) {
  const auto elects = [](std::string_view named) {
    KnownKeepers known = remembered;
    known.named = nodes_called(named);
    Election election(me, everybody, knowing(known));
    Voter d(3), e(4), f(5);
    for (Voter* voter : {&d, &e, &f}) voter->ballot.membership = newer("def");
    canvass(election, {&d, &e, &f});
    return election.mandate().has_value();
  };
  EXPECT_FALSE(elects(""));
  EXPECT_FALSE(elects("abcd"));
  EXPECT_TRUE(elects("def"));
}

// KK5.
TEST(Election, WithoutMemoryItBelievesNoListThatIsShorterThanExpected) {
  for (const size_t keeper_count : {1, 3}) {
    for (const Membership& alone : {newer("a"), signed_by(io::Principal::database, newer("a"))}) {
      const Members named = nodes_called("a");
      Election election(me, named, knowing({.named = named, .keeper_count = keeper_count}));
      Voter a(0);
      a.ballot.membership = alone;
      canvass(election, {&a});
      EXPECT_EQ(election.mandate().has_value(), keeper_count == 1);
    }
  }
}

TEST(Election, WithoutMemoryAnUnsignedListNeedsAMajorityOfTheNamedKeepers) {
  const auto elects = [](const Membership& shown, std::string_view named, std::string_view seeds) {
    Election election(me, nodes_called(seeds),
                      MembershipCheck({.named = nodes_called(named), .keeper_count = 3}, cluster,
                                      keys_of(io::Principal::database), nodes_called(seeds)));
    Voter a(0), d(3), e(4);
    for (Voter* voter : {&a, &d, &e}) voter->ballot.membership = shown;
    canvass(election, {&a, &d, &e});
    return election.mandate().has_value();
  };
  EXPECT_FALSE(elects(newer("ade"), "abc", "abcde"));
  EXPECT_FALSE(elects(newer("ade"), "a", "a"));
  EXPECT_TRUE(elects(newer("ade"), "abd", "abd"));
  EXPECT_TRUE(elects(newer("ade"), "", "ade"));
  EXPECT_TRUE(elects(signed_by(io::Principal::database, newer("ade")), "a", "a"));
}

TEST(Election, ATrueLoneKeeperIsBelievedAboutItsSuccessor) {
  Election election(me, members, knowing({.remembered = {.voters = nodes_called("a")}}));
  Voter a(0), d(3);
  a.ballot.membership = d.ballot.membership = signed_by(io::Principal::database, newer("a", "", "d"));
  canvass(election, {&a, &d});
  EXPECT_TRUE(election.mandate());
}

// The log has moved to a, d and e. Now a has an old disk, b has been emptied, and c has missed it all.
class ElectionAmongFormerKeepers : public testing::Test {
 protected:
  ElectionAmongFormerKeepers() {
    known_.record = &record_;
    b_.ballot.membership = {};
    b_.ballot.report.id = NodeId{22};
    present_.retired = {NodeId{3}, NodeId{2}};
  }

  // `recorded` is nothing if the record does not answer.
  bool elects(std::initializer_list<Voter*> voters, const std::optional<Membership>& recorded = {}) {
    Election election(me, everybody, knowing(known_));
    for (int turn = 0; turn < 8; ++turn) {
      canvass(election, voters);
      if (election.needs_recollections())
        election.on_recollections({{.keepers = recorded.value_or(Membership())}});
      if (recorded && election.awaits_record())
        election.on_record({.unproven = *recorded}, election.request().round);
    }
    return election.mandate().has_value();
  }

  MemoryRecord record_;
  Membership present_ = newer("ade");
  KnownKeepers known_ = remembered;
  Voter a_{0, Standing::restarted}, b_{1, Standing::incomplete}, c_{2, Standing::restarted}, d_{3};
  Voter old_b_{1, Standing::restarted};
};

TEST_F(ElectionAmongFormerKeepers, ElectsNobodyWhateverTheRecordSays) {
  EXPECT_FALSE(elects({&a_, &b_, &c_}));
  EXPECT_FALSE(elects({&a_, &b_, &c_}, Membership()));
  EXPECT_FALSE(elects({&a_, &b_, &c_}, present_));
  EXPECT_FALSE(elects({&a_, &b_, &c_}, first));
}

TEST_F(ElectionAmongFormerKeepers, AStepThatWasRecordedAndNeverSentNeedsTheNewcomersAnswerToo) {
  EXPECT_FALSE(elects({&a_, &old_b_, &c_}, newer("abc", "", "abd")));
  EXPECT_TRUE(elects({&a_, &old_b_, &c_, &d_}, newer("abc", "", "abd")));
}

TEST_F(ElectionAmongFormerKeepers, OneThatIsKnownToBeRetiredMakesNoMajorityWhateverItsStanding) {
  known_.remembered = present_;
  a_.ballot.report.standing = c_.ballot.report.standing = Standing::admitted;
  EXPECT_FALSE(elects({&a_, &b_, &c_}));
}

TEST_F(ElectionAmongFormerKeepers, WhoeverKnowsANewerMembershipForbidsAWholeCopy) {
  EXPECT_TRUE(elects({&a_, &old_b_, &c_}, first));  // As after a power cut.
  EXPECT_FALSE(elects({&a_, &old_b_, &c_}, present_));
  Membership at_the_same_addresses = newer("abc");
  at_the_same_addresses.retired = present_.retired;
  EXPECT_FALSE(elects({&a_, &old_b_, &c_}, at_the_same_addresses));
  known_.remembered = present_;
  known_.named = members;
  EXPECT_FALSE(elects({&a_, &old_b_, &c_}, first));
}

TEST_F(ElectionAmongFormerKeepers, OnlyTheWordForEveryDiskOverrulesThat) {
  known_.remembered = known_.recorded = present_;
  old_b_.ballot.membership = signed_by(io::Principal::database, first);
  for (Voter* voter : {&a_, &c_}) voter->trust_disk();
  EXPECT_FALSE(elects({&a_, &old_b_, &c_}, present_));
  old_b_.trust_disk();
  EXPECT_TRUE(elects({&a_, &old_b_, &c_}, present_));
}

// EL11.
TEST_F(ElectionAmongFormerKeepers, NeitherALaterEpochNorAWriterSinceExcusesAFork) {
  known_.recollections = {{.keepers = present_}};
  for (Voter* voter : {&a_, &old_b_, &c_}) {
    voter->ballot.membership.epoch = voter->ballot.report.promised = Epoch{5};
    voter->ballot.report.standing = Standing::admitted;
    voter->ballot.vouches = true;
  }
  EXPECT_FALSE(elects({&a_, &old_b_, &c_}));
  for (Voter* voter : {&a_, &c_}) voter->trust_disk();
  EXPECT_FALSE(elects({&a_, &old_b_, &c_}));
  old_b_.trust_disk();
  EXPECT_TRUE(elects({&a_, &old_b_, &c_}));
}

TEST_F(ElectionAmongFormerKeepers, AnEmptyDirectoryNeedsThatWordToo) {
  for (Voter* voter : {&a_, &c_}) voter->trust_disk();
  EXPECT_FALSE(elects({&a_, &b_, &c_}, present_));
  b_.ballot.is_trusted = true;
  EXPECT_TRUE(elects({&a_, &b_, &c_}, present_));
}

TEST(Election, RestartedKeepersElectNobodyIfAllLackAnEpochOrAPointThatIsRemembered) {
  const auto elects = [](const Recollection& known) {
    Election election(me, members);
    election.on_recollections({known});
    Voter a(0, Standing::restarted), b(1, Standing::restarted), c(2, Standing::restarted);
    for (Voter* voter : {&a, &b, &c}) {
      voter->ballot.history = {{{Epoch{1}, Lsn{0}}}};
      voter->ballot.lineage = {TimelineId{7}, {{}, {TimelineId{7}, Lsn{8}}}};
      voter->ballot.report.promised = Epoch{1};
      voter->ballot.report.synced = Lsn{voter == &c ? 900U : 500U};
    }
    canvass(election, {&a, &b, &c});
    return election.mandate().has_value();
  };
  EXPECT_TRUE(elects({first, {.timeline = TimelineId{7}, .position = Lsn{900}}}));
  EXPECT_FALSE(elects({first, {.timeline = TimelineId{7}, .position = Lsn{901}}}));
  EXPECT_FALSE(elects({first, {.timeline = TimelineId{9}, .position = Lsn{600}}}));
  EXPECT_FALSE(elects({.keepers = {.epoch = Epoch{2}, .voters = members}}));
  EXPECT_TRUE(elects({{.voters = members}, {.timeline = TimelineId{9}, .position = Lsn{600}}}));  // RL3.
  EXPECT_TRUE(elects({{.voters = members}, {.position = Lsn{901}}}));
  EXPECT_TRUE(elects({{.voters = members}, {.timeline = TimelineId{7}, .position = Lsn{900}}}));
  EXPECT_FALSE(elects({{.voters = members}, {.timeline = TimelineId{7}, .position = Lsn{901}}}));
}

TEST(Election, ACopyThatIsVouchedForTakesAnEpochAboveThoseOfTheHistoryThatItGivesUp) {
  Election election(me, members);
  election.on_recollections({{.keepers = {.epoch = Epoch{8}, .voters = members}}});
  Voter a(0), b(1), c(2);
  for (Voter* voter : {&a, &b, &c}) voter->trust_disk();
  canvass(election, {&a, &b, &c});
  ASSERT_TRUE(election.mandate());
  EXPECT_EQ(election.mandate()->epoch(), Epoch{9});
}

TEST(Election, TheFirstWriterOfARestoredLogAsksWhichEpochsAreRemembered) {
  MemoryRecord record;
  Election election(me, members, MembershipCheck({.record = &record}, cluster, {}));
  Voter a(0, Standing::restarted), b(1, Standing::restarted), c(2, Standing::restarted);
  for (Voter* voter : {&a, &b, &c}) voter->ballot.membership = {.voters = members};
  canvass(election, {&a, &b, &c});
  ASSERT_FALSE(election.mandate());
  ASSERT_TRUE(election.needs_recollections());
  election.on_recollections({{.keepers = {.epoch = Epoch{8}, .voters = nodes_called("def")}}});
  canvass(election, {&a, &b, &c});
  EXPECT_EQ(election.mandate().value().epoch(), Epoch{9});
}

TEST(Election, ALogThatTheOperatorHasLeftForTheEarlierOneElectsNobody) {
  Membership second{.epoch = Epoch{2}, .voters = members};
  for (size_t index = 0; index < 3; ++index) second.ids[members[index]] = NodeId{11 + index};
  Election going_back(me, members, MembershipCheck({.remembered = second}));
  Voter a(0), b(1), c(2, Standing::incomplete);
  c.ballot.membership = {};
  c.ballot.report.id = NodeId{33};
  for (Voter* voter : {&a, &b, &c}) voter->trust_disk();
  canvass(going_back, {&a, &b, &c});

  Election election(me, members, MembershipCheck({.remembered = going_back.mandate().value().membership}));
  Voter d(0, Standing::restarted), e(1, Standing::restarted), f(2, Standing::restarted);
  for (Voter* voter : {&d, &e, &f}) {
    voter->ballot.membership = second;
    voter->ballot.report.id = NodeId{raw(voter->ballot.report.id) + 10};
  }
  canvass(election, {&d, &e, &f});
  EXPECT_FALSE(election.mandate());
}

TEST(Election, ASeatWithoutALogDoesNotHideThatTheOthersLackAnEpoch) {
  Membership later = first;
  later.epoch = Epoch{2};
  Election election(me, members, MembershipCheck({.recorded = later}));
  Voter a(0, Standing::incomplete), b(1, Standing::restarted), c(2, Standing::restarted);
  a.ballot.membership = later;
  a.ballot.report.promised = later.epoch;
  canvass(election, {&a, &b, &c});
  EXPECT_FALSE(election.mandate());
  b.ballot.membership = later;
  b.ballot.history = {{{later.epoch, Lsn{0}}}};
  canvass(election, {&a, &b, &c});
  EXPECT_FALSE(election.mandate()) << "it has adopted the epoch, but lacks its marker";
  b.ballot.report.synced = Lsn{marker_bytes};
  canvass(election, {&a, &b, &c});
  EXPECT_TRUE(election.mandate());
}

TEST(Election, AnEpochThatIsShownWithoutItsLogForbidsUntilItIsGivenUp) {
  for (const Epoch adopted : {Epoch{}, Epoch{2}}) {
    Election election(me, members);
    Voter a(0, Standing::incomplete), b(1, Standing::restarted), c(2, Standing::restarted);
    a.ballot.membership.epoch = a.ballot.report.promised = Epoch{2};
    a.ballot.report.adopted = adopted;
    canvass(election, {&a, &b, &c});
    EXPECT_FALSE(election.mandate());
    for (Voter* voter : {&a, &b, &c}) voter->trust_disk();
    canvass(election, {&a, &b, &c});
    EXPECT_EQ(election.mandate().value().lineage.current(), new_timeline(raw(me), true));
  }
}

// All have the log up to 500, and the first has met the writer that went on from there.
class ElectionAfterAMeeting : public testing::Test {
 protected:
  ElectionAfterAMeeting() {
    for (Voter* voter : {&a_, &b_, &c_}) {
      voter->ballot.history = {{{Epoch{1}, Lsn{0}}}};
      voter->ballot.report.synced = Lsn{500};
    }
    meet(a_);
  }

  static void meet(Voter& voter) {
    voter.ballot.history.entries.push_back({Epoch{2}, Lsn{500}});
    voter.ballot.membership.epoch = voter.ballot.report.promised = voter.ballot.report.adopted = Epoch{2};
  }

  bool elects() {
    canvass(election_, {&a_, &b_, &c_});
    return election_.mandate().has_value();
  }

  Election election_{me, members};
  Voter a_{0, Standing::restarted}, b_{1, Standing::restarted}, c_{2, Standing::restarted};
};

TEST_F(ElectionAfterAMeeting, HealsIfThatWriterHadCommittedNothing) {
  a_.ballot.told_durable = Lsn{500};
  election_.on_recollections({{.keepers = a_.ballot.membership}});
  EXPECT_TRUE(elects());
}

TEST_F(ElectionAfterAMeeting, HealsIfAnotherKeeperHasItsCommits) {
  meet(b_);
  a_.ballot.told_durable = b_.ballot.report.synced = Lsn{900};
  EXPECT_TRUE(elects());
}

TEST_F(ElectionAfterAMeeting, NeedsTheWordIfNobodyHasAllOfThem) {
  a_.ballot.told_durable = Lsn{900};
  for (const Lsn end : {Lsn{500}, Lsn{508}, Lsn{899}}) {
    a_.ballot.report.synced = end;
    EXPECT_FALSE(elects());
  }
  for (Voter* voter : {&a_, &b_, &c_}) voter->trust_disk();
  ASSERT_TRUE(elects());
  EXPECT_EQ(election_.mandate().value().lineage.current(), new_timeline(raw(me), true));
}

// A user was dropped at position 900 of timeline 7.
class ElectionAfterADrop : public testing::Test {
 protected:
  ElectionAfterADrop() {
    for (Voter* voter : {&liar_, &holder_, &laggard_}) {
      voter->ballot.history = {{{Epoch{1}, Lsn{0}}}};
      voter->ballot.lineage = {TimelineId{7}, {{}, {TimelineId{7}, Lsn{8}}}};
      voter->ballot.report.promised = Epoch{1};
      voter->ballot.report.durable = voter->ballot.report.synced = Lsn{500};
      voter->ballot.vouches = true;
    }
    holder_.ballot.report.synced = Lsn{900};
  }

  void restart_all() {
    for (Voter* voter : {&liar_, &holder_, &laggard_}) {
      voter->ballot.report.standing = Standing::restarted;
      voter->ballot.vouches = false;
    }
  }

  void forge_a_later_timeline() {
    liar_.ballot.history.entries.push_back({Epoch{2}, Lsn{500}});
    liar_.ballot.lineage.timelines.push_back({TimelineId{9}, Lsn{500}});
    liar_.ballot.report.promised = Epoch{2};
    liar_.ballot.report.synced = Lsn{1000};
  }

  Election election_{me, members,
                     knowing({.durable_points = {{.timeline = TimelineId{7}, .position = Lsn{900}}}})};
  Voter liar_{0}, holder_{1}, laggard_{2};
};

TEST_F(ElectionAfterADrop, ALiarAndAKeeperThatLagsWaitForOneThatHasIt) {
  canvass(election_, {&liar_, &laggard_});
  EXPECT_FALSE(election_.mandate());
  canvass(election_, {&liar_, &laggard_, &holder_});
  EXPECT_EQ(election_.mandate().value().inherited_end(), Lsn{900});
}

TEST_F(ElectionAfterADrop, NorDoesALongerLogOfTheLiarsMakingWin) {
  forge_a_later_timeline();
  canvass(election_, {&liar_, &laggard_});
  EXPECT_FALSE(election_.mandate());
}

TEST_F(ElectionAfterADrop, NorDoesALineageThatBeginsBeyondIt) {
  liar_.ballot.lineage.timelines = {{TimelineId{7}, Lsn{2000}}};
  liar_.ballot.report.synced = Lsn{508};
  canvass(election_, {&liar_, &laggard_});
  EXPECT_FALSE(election_.mandate());
}

TEST_F(ElectionAfterADrop, NotEvenAfterAPowerCut) {
  restart_all();
  forge_a_later_timeline();
  canvass(election_, {&liar_, &laggard_, &holder_});
  EXPECT_FALSE(election_.mandate());
}

TEST_F(ElectionAfterADrop, ButACopyFromBeforeItCanBePutBack) {
  restart_all();
  holder_.ballot.report.synced = Lsn{500};
  canvass(election_, {&liar_, &laggard_, &holder_});
  EXPECT_TRUE(election_.mandate());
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
