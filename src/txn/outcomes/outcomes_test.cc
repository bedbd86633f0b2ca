#include "txn/outcomes/outcomes.h"

#include <deque>

#include "txn/api/database_parts.h"
#include "txn/testing/story.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

constexpr TrunkName a_trunk{.gateway = 7, .index = 1};
constexpr uint32_t a_stream = 3;

struct Teller final : OutcomeSource {
  Teller(Database& database, const Outcomes::Hold& hold, uint32_t stream = a_stream,
         Confirmation confirmation = Confirmation::automatic)
      : OutcomeSource(*hold, stream), client(database, confirmation) {
    set_outcome_source(client, this);
  }

  Status pay(std::string request, Isolation isolation = Isolation::read_committed) {
    says = std::move(request);
    client.start(isolation).value("other");
    RETURN_IF_ERROR(client.put(first_tree, "paid", says));
    return client.commit();
  }
  Bytes outcome() override { return says; }

  Client client;
  std::string says;
};

class KeptOutcomes : public Story {
 protected:
  void tell(const TestOptions& options, absl::FunctionRef<void()> story) {
    Story::tell(options, [&] {
      lead();
      story();
      stand_down();
    });
  }
  void tell(absl::FunctionRef<void()> story) { tell({}, story); }

  void lead() {
    outcomes_.emplace(machine(), *database());
    hold_ = must(outcomes_->hold(a_trunk));
  }
  void stand_down() {
    hold_.reset();
    outcomes_.reset();
  }
  void fail_over() {
    database().crash();
    stand_down();
    database().recover();
    lead();
  }
  std::optional<std::string> outcome(uint32_t stream = a_stream) { return must(hold_->read(stream)); }

  std::optional<Outcomes> outcomes_;
  Outcomes::Hold hold_;
};

// OC3.
TEST_F(KeptOutcomes, ANewTrunkTakesThePlaceOfOneThatIsGoneOrGoesWithoutRows) {
  tell([&] {
    stand_down();
    Outcomes few(machine(), *database(), /*most_trunks=*/2);
    Outcomes::Hold first = must(few.hold(a_trunk));
    const Outcomes::Hold second = must(few.hold({.gateway = 8}));
    EXPECT_EQ(must(few.hold({.gateway = 9}))->era(), no_era);
    first.reset();
    EXPECT_TRUE(few.hold({.gateway = 9}).status().is(Code::overloaded));  // The first may be on its way back.
    ASSERT_OK(io::sleep_for(6s));
    EXPECT_NE(must(few.hold({.gateway = 9}))->era(), no_era);
    EXPECT_NE(second->era(), no_era);
  });
}

TEST_F(KeptOutcomes, EveryKindOfCommitRecordsItsOwn) {
  tell({.limits = tiny_limits}, [&] {
    Teller teller(*database(), hold_);
    EXPECT_EQ(outcome(), std::nullopt);
    ASSERT_OK(teller.pay("short"));
    EXPECT_EQ(outcome(), "short");
    ASSERT_OK(teller.pay("validated", Isolation::serializable));
    EXPECT_EQ(outcome(), "validated");

    teller.says = "a new tree";
    const TreeId tree = must(teller.client.start().create_tree());
    ASSERT_OK(teller.client.commit_version([](LogPosition) {}));
    EXPECT_EQ(outcome(), teller.says);
    for (const std::string request : {"staged as the base", "staged as an overlay"}) {
      teller.says = request;
      ASSERT_OK(teller.client.start().put_all(numbered_rows(0, 2000), tree));
      ASSERT_OK(teller.client.commit());
      EXPECT_EQ(outcome(), request);
    }

    teller.says.assign(OutcomeRow::max_value_bytes, 'x');
    require_outcome(teller.client.start());
    ASSERT_OK(teller.client.commit());
    EXPECT_EQ(outcome(), teller.says);
    EXPECT_EQ(outcome(a_stream + 1), std::nullopt);
  });
}

TEST_F(KeptOutcomes, WhatCommitsNothingRecordsNothing) {
  tell([&] {
    Teller teller(*database(), hold_);
    teller.says = "never";
    require_outcome(teller.client.start());
    ASSERT_OK(teller.client.put(first_tree, "paid", "rolled back"));
    teller.client.rollback();
    teller.client.start().value("paid");
    ASSERT_OK(teller.client.commit());

    teller.client.start(Isolation::serializable).value("other");
    ASSERT_OK(teller.client.put(first_tree, "paid", "in conflict"));
    commit_rows({{"other", "changed"}});
    EXPECT_CODE(teller.client.commit(), Code::conflict);
    EXPECT_EQ(outcome(), std::nullopt);
  });
}

TEST_F(KeptOutcomes, OneThatPrecedesASideEffectOutlastsARollback) {
  tell([&] {
    Teller teller(*database(), hold_);
    teller.says = "has begun";
    ASSERT_OK(record_outcome_now(teller.client.start()));
    teller.client.rollback();
    EXPECT_EQ(outcome(), "has begun");
  });
}

TEST_F(KeptOutcomes, AReadWaitsForACommitThatIsNotDurableYet) {
  tell([&] {
    Teller teller(*database(), hold_, a_stream, Confirmation::deferred);
    database().storage().pause();
    ASSERT_OK(teller.pay("placed"));
    std::optional<std::string> seen = "nothing yet";
    meanwhile([&] { seen = outcome(); });
    EXPECT_EQ(seen, "nothing yet");
    database().storage().resume();
    join_others();
    EXPECT_EQ(seen, "placed");
  });
}

TEST_F(KeptOutcomes, ASuccessorFindsThoseOfTheCommitsThatSurvived) {
  tell([&] {
    const OutcomeEra era = hold_->era();
    {
      Teller teller(*database(), hold_, a_stream, Confirmation::deferred);
      ASSERT_OK(teller.pay("durable"));
      ASSERT_OK(teller.client.confirm());
      database().storage().pause();
      ASSERT_OK(teller.pay("lost"));
      database().crash();
      EXPECT_FALSE(hold_->read(a_stream).ok());
    }
    fail_over();
    EXPECT_TRUE(hold_->covers(era));
    EXPECT_EQ(outcome(), "durable");
    EXPECT_EQ(client().start().value("paid"), "durable");
  });
}

TEST_F(KeptOutcomes, RowsFollowTheirLeavesThroughSplits) {
  tell([&] {
    std::deque<Teller> tellers;
    for (uint32_t stream = 0; stream < 200; ++stream) tellers.emplace_back(*database(), hold_, stream);
    const auto request = [](uint32_t stream, size_t bytes) {
      return std::to_string(stream).append(bytes, '.');
    };
    for (const size_t bytes : {10, 1000, 10}) {
      for (uint32_t stream = 0; stream < tellers.size(); ++stream)
        ASSERT_OK(tellers[stream].pay(request(stream, bytes)));
      for (uint32_t stream = 0; stream < tellers.size(); ++stream)
        ASSERT_EQ(outcome(stream), request(stream, bytes));
    }
  });
}

TEST_F(KeptOutcomes, TheyExpireOnlyWhileNobodyHoldsThemAndAreThenUnknown) {
  tell([&] {
    const OutcomeEra era = hold_->era();
    ASSERT_OK(Teller(*database(), hold_).pay("old"));
    ASSERT_OK(io::sleep_for(2 * Outcomes::time_to_keep));
    hold_.reset();
    ASSERT_OK(io::sleep_for(Outcomes::time_to_keep - 5s));
    hold_ = must(outcomes_->hold(a_trunk));
    EXPECT_TRUE(hold_->covers(era));
    EXPECT_EQ(outcome(), "old");

    hold_.reset();
    ASSERT_OK(io::sleep_for(Outcomes::time_to_keep + 5s));
    hold_ = must(outcomes_->hold(a_trunk));
    EXPECT_FALSE(hold_->covers(era));
    EXPECT_EQ(outcome(), std::nullopt);
  });
}

TEST_F(KeptOutcomes, ASuccessorRemovesThoseOfAGatewayThatNeverReturns) {
  tell([&] {
    const Rows with_one_trunk = committed_rows();
    must(outcomes_->hold({.gateway = 8}));
    fail_over();
    EXPECT_NE(committed_rows(), with_one_trunk);
    ASSERT_OK(io::sleep_for(Outcomes::time_to_keep + 5s));
    EXPECT_EQ(committed_rows(), with_one_trunk);
  });
}

TEST_F(KeptOutcomes, ADamagedTreeAnswersNothingAndIsFreedOnceItsGatewayHasGone) {
  tell([&] {
    database().storage().spoil_redo(
        [](const page::Record& record) { return record.payload.find("spoiled outcome") != Bytes::npos; });
    {
      Teller teller(*database(), hold_);
      teller.says = "spoiled outcome";
      require_outcome(teller.client.start());
      ASSERT_OK(teller.client.commit());
    }
    fail_over();
    EXPECT_CODE(hold_->read(a_stream), Code::corrupt);
    EXPECT_CODE(Teller(*database(), hold_).pay("refused"), Code::corrupt);
    const std::vector<PageId> damaged = database().storage().quarantined_pages();
    ASSERT_EQ(damaged.size(), 1);
    const TreeId tree =
        must(release_with_engine(DatabaseParts::engine_of(*database()), damaged.front())).tree;
    EXPECT_TRUE(must(Outcomes::is_kept_in(*database(), tree)));

    hold_.reset();
    ASSERT_OK(io::sleep_for(Outcomes::time_to_keep + 1min));
    EXPECT_FALSE(must(Outcomes::is_kept_in(*database(), tree)));
    EXPECT_THAT(database().storage().quarantined_pages(), testing::IsEmpty());
  });
}

TEST_F(KeptOutcomes, ATrunkThatArrivesAtAFullLogGetsItsEraLater) {
  tell([&] {
    log::Tail& tail = database().storage().tail();
    tail.set_space_limit({.refuse_from = tail.end(), .cause = "the log is full"});
    hold_ = must(outcomes_->hold({.gateway = 8}));
    Teller early(*database(), hold_);
    EXPECT_FALSE(hold_->covers(early.era()));

    tail.set_space_limit({});
    ASSERT_OK(io::sleep_for(10s));
    ASSERT_OK(early.pay("unrecorded"));
    EXPECT_FALSE(hold_->covers(early.era()));
    Teller late(*database(), hold_);
    ASSERT_OK(late.pay("recorded"));
    EXPECT_TRUE(hold_->covers(late.era()));
    EXPECT_EQ(outcome(), "recorded");
  });
}

}  // namespace
}  // namespace spillway::txn
