// Each rule of the model is broken once by hand, beside a history that is allowed.
#include "model.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace spillway::simulation {
namespace {

using testing::StartsWith;

constexpr Row alice{Table::accounts, 0};
constexpr Row bob{Table::accounts, 1};

class BankModel : public testing::Test {
 protected:
  BankModel() { spdlog::set_level(spdlog::level::off); }

  // It has replaced these versions, and has its place in the log. Nobody has been told yet.
  TransactionNumber place(const std::map<Row, TransactionNumber>& replaced) {
    const TransactionNumber number = model.begin(/*is_serializable=*/false);
    place(number, replaced);
    return number;
  }

  void place(TransactionNumber number, const std::map<Row, TransactionNumber>& replaced) {
    for (const auto& [row, writer] : replaced) {
      model.note_read(number, {row, writer, model.now()});
      model.note_write(number, row, 0);
    }
    model.note_commit_request(number);
    model.note_place_in_log(number);
  }

  void show_snapshot(Moment asked_at, const std::map<Row, TransactionNumber>& versions) {
    std::vector<RowRead> reads;
    for (const auto& [row, writer] : versions) model.show_read(reads.emplace_back(row, writer, asked_at));
    model.check_snapshot(reads);
  }

  Model model;
};

TEST_F(BankModel, ACommitOfUnknownOutcomeMayBeLost) {
  place({{alice, nobody}});
  const TransactionNumber second = place({{alice, nobody}});
  model.acknowledge(second);
  show_snapshot(model.now(), {{alice, second}, {bob, nobody}});
  EXPECT_EQ(model.violation(), "");
}

TEST_F(BankModel, ACommitThatSomebodyHasReadMayNotBeLost) {
  const TransactionNumber first = place({{alice, nobody}});
  show_snapshot(model.now(), {{alice, first}});
  model.acknowledge(place({{alice, nobody}}));
  EXPECT_THAT(model.violation(), StartsWith("Z1"));
}

TEST_F(BankModel, ARefusedCommitMayNotAppear) {
  const TransactionNumber refused = place({{alice, nobody}});
  model.refuse(refused);
  show_snapshot(model.now(), {{alice, refused}});
  EXPECT_THAT(model.violation(), StartsWith("Z2"));
}

TEST_F(BankModel, OnlyAReadThatBeganBeforeTheAcknowledgementMayMissACommit) {
  const Moment earlier = model.now();
  model.acknowledge(place({{alice, nobody}}));
  show_snapshot(earlier, {{alice, nobody}});
  EXPECT_EQ(model.violation(), "");
  show_snapshot(model.now(), {{alice, nobody}});
  EXPECT_THAT(model.violation(), StartsWith("Z3"));
}

TEST_F(BankModel, AKeyThatWasCalledADuplicateMayNotVanish) {
  model.show_duplicate(alice);
  show_snapshot(model.now(), {{alice, nobody}});
  EXPECT_THAT(model.violation(), StartsWith("Z3"));
}

TEST_F(BankModel, ASnapshotMayNotHaveHalfOfACommit) {
  const TransactionNumber transfer = place({{alice, nobody}, {bob, nobody}});
  show_snapshot(model.now(), {{alice, transfer}, {bob, nobody}});
  EXPECT_THAT(model.violation(), StartsWith("Z4"));
}

TEST_F(BankModel, ASnapshotMayNotHaveTheLaterOfTwoCommitsAlone) {
  const Moment earlier = model.now();
  model.acknowledge(place({{alice, nobody}}));
  const TransactionNumber second = place({{bob, nobody}});
  show_snapshot(earlier, {{alice, nobody}, {bob, second}});
  EXPECT_THAT(model.violation(), StartsWith("Z4"));
}

TEST_F(BankModel, ASerializableCommitMayNotRestOnARowThatHasChanged) {
  const TransactionNumber skewed = model.begin(/*is_serializable=*/true);
  model.note_read(skewed, {alice, nobody, model.now()});
  model.acknowledge(place({{alice, nobody}}));
  place(skewed, {{bob, nobody}});
  model.acknowledge(skewed);
  EXPECT_EQ(model.violation(), "");
  model.check_serializability();
  EXPECT_THAT(model.violation(), StartsWith("Z5"));
}

}  // namespace
}  // namespace spillway::simulation
