// A memory node's pages across the end of its process.
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/checksum.h"
#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "memory/service.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::memory {
namespace {

class KeptPages : public testing::Test {
 protected:
  static constexpr size_t capacity = 8;
  static constexpr Epoch own_epoch{5};

  ~KeptPages() override { CHECK_OK(Segment::remove_kept(key_)); }

  // All its rows tell which page and version it is.
  static std::unique_ptr<page::Page> page_at(uint64_t id, uint64_t version) {
    page::GroupBuilder group;
    group.begin_format(PageId{id}, {});
    for (char key = 'a'; key <= 'z'; ++key)
      group.add_entry({Bytes(&key, 1), fmt::format("{:0250}{:0250}", id, version)});
    page::Record record = *page::RecordReader(group.finish(), no_lsn).next();
    record.lsn = Lsn{version};
    auto page = std::make_unique<page::Page>();
    CHECK_OK(page::apply(record, *page));
    page->seal();
    return page;
  }

  Result<Welcome> restart(Epoch greeted_by = own_epoch, const log::Lineage& lineage = {}) {
    service_.reset();
    const auto segment = must(Segment::attach_kept(key_, SegmentLayout(capacity).bytes));
    data_ = segment->data();
    service_.emplace(Incarnation{++starts_}, capacity, segment);
    return service_->greet({.epoch = greeted_by}, lineage);
  }
  Outcome perform(const Operation& operation) {
    std::string request;
    write_operation(request, operation);
    CHECK_OK(service_->serve(own_epoch, request, reply_));
    return load<Answer>(reply_.payload.data() + sizeof(Occupancy)).outcome;
  }
  Outcome park(uint64_t id, uint64_t version) {
    return perform({Action::park, PageId{id}, Lsn{version}, page_at(id, version)->bytes()});
  }
  Outcome fetch(uint64_t id) { return perform({Action::fetch, PageId{id}}); }
  SegmentHeader& header() const { return *reinterpret_cast<SegmentHeader*>(data_); }

  const SegmentKey key_ = segment_key(ClusterId{static_cast<uint64_t>(getpid())}, "kept pages");
  uint64_t starts_ = 0;
  char* data_ = nullptr;
  std::optional<Service> service_;
  Reply reply_;
};

TEST_F(KeptPages, ASuccessorServesThemAndNamesItsPredecessor) {
  ASSERT_EQ(must(restart()).predecessor, Incarnation{});
  for (uint64_t id = 0; id < 3; ++id) ASSERT_EQ(park(id, 100), Outcome::done);
  ASSERT_EQ(perform({Action::drop, PageId{1}, Lsn{100}}), Outcome::done);

  const Welcome welcome = must(restart());
  EXPECT_EQ(welcome.incarnation, Incarnation{2});
  EXPECT_EQ(welcome.predecessor, Incarnation{1});
  EXPECT_EQ(welcome.occupancy.held_pages, 2);
  EXPECT_EQ(fetch(1), Outcome::absent);
  ASSERT_EQ(fetch(0), Outcome::done);
  EXPECT_EQ(reply_.copies, page_at(0, 100)->bytes());
  EXPECT_EQ(park(0, 99), Outcome::other_version);
}

TEST_F(KeptPages, ADeposedPrimaryStaysFenced) {
  ASSERT_OK(restart());
  EXPECT_CODE(restart(Epoch{4}), Code::fenced);
}

TEST_F(KeptPages, TheyAreGivenUpForALogThatHasGoneBackBehindThem) {
  ASSERT_OK(restart());
  ASSERT_EQ(park(1, 100), Outcome::done);
  const auto forked_at = [](uint64_t end) {
    return log::Lineage().continued(Lsn{end}, log::TimelineId{end}, false);
  };
  EXPECT_EQ(must(restart(own_epoch, forked_at(100))).occupancy.held_pages, 0);
}

TEST_F(KeptPages, AnotherLayoutOrAWildHeaderMeansAnEmptyStart) {
  ASSERT_OK(restart());
  for (const auto field :
       {&SegmentHeader::version, &SegmentHeader::capacity_pages, &SegmentHeader::touched_slots}) {
    ASSERT_EQ(park(1, 100), Outcome::done);
    header().*field += 1000;
    const Welcome welcome = must(restart());
    EXPECT_EQ(welcome.occupancy.held_pages, 0);
    EXPECT_EQ(welcome.predecessor, Incarnation{});
  }
}

// If this fails, raise SegmentHeader::current_version, and then change the numbers. The key may never change.
TEST_F(KeptPages, TheLayoutIsThatOfItsVersion) {
  ASSERT_OK(restart());
  ASSERT_EQ(park(7, 100), Outcome::done);
  EXPECT_EQ(crc32c({data_, SegmentLayout(capacity).bytes}), 479467786U);
  EXPECT_EQ(raw(segment_key(ClusterId{1}, "memory-0")), -1628070074);
}

TEST_F(KeptPages, APageThatWasDamagedWhileNobodyRanIsGivenUp) {
  ASSERT_OK(restart());
  ASSERT_EQ(park(1, 100), Outcome::done);
  data_[SegmentLayout(capacity).slots_offset + sizeof(PageSlot) - 1000] ^= 1;
  ASSERT_OK(restart());
  EXPECT_EQ(fetch(1), Outcome::damaged);
}

// Every third page that the victim is sent is bad, and has fitting block checksums until it is erased.
TEST_F(KeptPages, AKillAtAnyMomentLeavesOnlyWholePages) {
  constexpr uint64_t ids = capacity + 3;
  std::vector<std::string> pages;
  for (uint64_t index = 0; index < 2 * ids; ++index) {
    std::string& sent = pages.emplace_back(page_at(index % ids, 1 + index)->bytes());
    if (index % 3 == 0) sent[page::page_bytes - 1000] ^= 1;
  }
  io::Random random(1);
  for (size_t round = 0; round < 60; ++round) {
    service_.reset();
    const pid_t victim = fork();
    if (victim == 0) {
      must(restart());
      raise(SIGSTOP);
      for (uint64_t index = 0;; index = (index + 1) % pages.size())
        perform({Action::park, PageId{index % ids}, Lsn{1000}, pages[index]});
    }
    waitpid(victim, nullptr, WUNTRACED);
    kill(victim, SIGCONT);
    std::this_thread::sleep_for(std::chrono::microseconds(200 + random.below(500)));
    kill(victim, SIGKILL);
    waitpid(victim, nullptr, 0);

    ASSERT_OK(restart());
    for (uint64_t id = 0; id < ids; ++id) {
      if (const Outcome outcome = fetch(id); outcome != Outcome::absent) {
        ASSERT_EQ(outcome, Outcome::done);
        ASSERT_TRUE(reply_.copies == page_at(id, 1 + id)->bytes() ||
                    reply_.copies == page_at(id, 1 + id + ids)->bytes());
      }
    }
  }
}

TEST_F(KeptPages, ASegmentHasOneUserAndIsReplacedIfItsSizeChanges) {
  {
    const auto first = must(Segment::attach_kept(key_, 1 * MiB));
    first->data()[0] = 'x';
    EXPECT_CODE(Segment::attach_kept(key_, 1 * MiB), Code::unavailable);
    EXPECT_CODE(Segment::attach_kept(key_, 2 * MiB), Code::unavailable);
  }
  EXPECT_EQ(must(Segment::attach_kept(key_, 1 * MiB))->data()[0], 'x');
  EXPECT_EQ(must(Segment::attach_kept(key_, 2 * MiB))->data()[0], 0);
}

TEST_F(KeptPages, ASegmentThatOthersCanReadIsLeftAlone) {
  const int id = shmget(raw(key_), 1 * MiB, IPC_CREAT | IPC_EXCL | 0644);
  ASSERT_GE(id, 0);
  EXPECT_CODE(Segment::attach_kept(key_, 1 * MiB), Code::unavailable);
  EXPECT_CODE(Segment::remove_kept(key_), Code::unavailable);
  EXPECT_EQ(shmctl(id, IPC_RMID, nullptr), 0);
}

}  // namespace
}  // namespace spillway::memory
