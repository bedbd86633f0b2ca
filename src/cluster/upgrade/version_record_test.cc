#include "cluster/upgrade/version_record.h"

#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"

namespace spillway::cluster {
namespace {

const Program earlier{"a", "0.5.0", ClusterVersion{7}};
const Program later{"b", "0.6.0", ClusterVersion{8}};

UpgradeNews news_of(uint64_t number, Verdict verdict) {
  UpgradeNews news = UpgradeNews::of(
      {.cluster = ClusterId{1}, .number = number, .kind = Switch::forward, .from = "0.5.0", .to = "0.6.0"},
      std::nullopt);
  news.verdict = verdict;
  return news;
}

VersionRecord record_on_trial() {
  return {.current = earlier, .candidate = later, .news = news_of(1, Verdict::pending)};
}

TEST(VersionRecord, VerdictsLeadToOneEndInEitherOrder) {
  for (const auto& [first, second] :
       {std::pair(Verdict::undone, Verdict::confirmed), {Verdict::confirmed, Verdict::undone}}) {
    VersionRecord record = record_on_trial();
    record.hear(news_of(1, first));
    record.hear(news_of(1, second));
    EXPECT_FALSE(record.hear(news_of(1, Verdict::pending)));
    EXPECT_EQ(record.wanted(), later);
    EXPECT_EQ(record.previous, earlier);
  }
}

TEST(VersionRecord, AFreshStartUndoesATrial) {
  VersionRecord record = record_on_trial();
  record.start_afresh("memory-1", later);
  EXPECT_EQ(record.wanted(), earlier);
  EXPECT_EQ(record.news.reason, "memory-1 stopped during the trial");
}

TEST(VersionRecord, AnotherBuildOfTheReleaseRunsUnlessItHasFailed) {
  const Program rebuilt{"c", earlier.release, earlier.version};
  VersionRecord record{.current = earlier};
  record.start_afresh("memory-1", rebuilt);
  EXPECT_EQ(record.wanted(), rebuilt);

  record = record_on_trial();
  record.candidate = rebuilt;
  record.start_afresh("memory-1", rebuilt);
  EXPECT_EQ(record.wanted(), earlier);
}

TEST(UpgradeNews, OnlyTheAdministratorCanGiveAnOrderAndOnlyForOneCluster) {
  const auto keys_of = [](io::Principal role) { return io::Keyring::derive("a secret", role); };
  const io::Keyring node = keys_of(io::Principal::storage);
  const UpgradeOrder order{.cluster = ClusterId{1}, .number = 1, .kind = Switch::finalize};
  UpgradeNews news = UpgradeNews::of(order, keys_of(io::Principal::administrator));
  EXPECT_OK(news.check(ClusterId{1}, node));
  EXPECT_FALSE(news.check(ClusterId{2}, node).ok());
  EXPECT_FALSE(UpgradeNews::of(order, keys_of(io::Principal::database)).check(ClusterId{1}, node).ok());
  news.order_text += " ";
  EXPECT_FALSE(news.check(ClusterId{1}, node).ok());
}

}  // namespace
}  // namespace spillway::cluster
