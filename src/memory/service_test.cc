#include "memory/service.h"

#include "base/testing/status_matchers.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::memory {
namespace {

constexpr Epoch epoch{5};

std::unique_ptr<page::Page> sealed_page(PageId id, Lsn version) {
  page::GroupBuilder group;
  group.begin_format(id, {});
  for (const Bytes key : {"apple", "berry", "cherry"}) group.add_entry({key, std::string(100, key[0])});
  page::Record record = *page::RecordReader(group.finish(), no_lsn).next();
  record.lsn = version;
  auto page = std::make_unique<page::Page>();
  CHECK_OK(page::apply(record, *page));
  page->seal();
  return page;
}

class MemoryService : public testing::Test {
 protected:
  MemoryService() { must(service_.greet({.epoch = epoch})); }

  Outcome perform(const Operation& operation) {
    std::string request;
    write_operation(request, operation);
    CHECK_OK(service_.serve(epoch, request, reply_));
    return load<Answer>(reply_.payload.data() + sizeof(Occupancy)).outcome;
  }
  Outcome park(uint64_t id, uint64_t version) {
    return perform({Action::park, PageId{id}, Lsn{version}, sealed_page(PageId{id}, Lsn{version})->bytes()});
  }
  Outcome fetch(uint64_t id, uint64_t version) { return perform({Action::fetch, PageId{id}, Lsn{version}}); }

  Service service_{Incarnation{1}, 4};
  Reply reply_;
};

TEST_F(MemoryService, GivesBackOnlyTheVersionThatWasAskedFor) {
  EXPECT_EQ(fetch(7, 100), Outcome::absent);
  ASSERT_EQ(park(7, 100), Outcome::done);
  EXPECT_EQ(fetch(7, 200), Outcome::other_version);
  EXPECT_EQ(fetch(7, 100), Outcome::done);
  EXPECT_EQ(reply_.copies, sealed_page(PageId{7}, Lsn{100})->bytes());
}

TEST_F(MemoryService, ADelayedWriteOrDropDoesNotReplaceANewerCopy) {
  ASSERT_EQ(park(7, 200), Outcome::done);
  EXPECT_EQ(park(7, 100), Outcome::other_version);
  EXPECT_EQ(perform({Action::drop, PageId{7}, Lsn{100}}), Outcome::other_version);
  EXPECT_EQ(fetch(7, 200), Outcome::done);
}

TEST_F(MemoryService, ANewPrimaryFencesTheOldOneAndInheritsItsPages) {
  ASSERT_EQ(park(7, 100), Outcome::done);
  EXPECT_EQ(must(service_.greet({.epoch = next(epoch)})).occupancy.held_pages, 1);
  EXPECT_CODE(service_.serve(epoch, "", reply_), Code::fenced);
  EXPECT_CODE(service_.greet({.epoch = epoch}), Code::fenced);
}

TEST_F(MemoryService, RefusesAnotherVersionOfTheProtocol) {
  EXPECT_CODE(service_.greet({.version = 99, .epoch = epoch}), Code::invalid_argument);
}

TEST_F(MemoryService, WhenFullItGivesUpColdPagesAndKeepsThoseInUse) {
  ASSERT_EQ(park(0, 100), Outcome::done);
  for (uint64_t id = 1; id < 20; ++id) {
    ASSERT_EQ(fetch(0, 100), Outcome::done);
    ASSERT_EQ(park(id, 100), Outcome::done);
  }
  EXPECT_EQ(service_.occupancy().held_pages, 4);
  EXPECT_EQ(fetch(1, 100), Outcome::absent);
  EXPECT_EQ(fetch(19, 100), Outcome::done);
}

TEST_F(MemoryService, RefusesARequestWhoseReplyWouldHaveNoBound) {
  std::string request;
  for (size_t i = 0; i <= max_fetches_per_request; ++i) write_operation(request, {Action::fetch});
  EXPECT_CODE(service_.serve(epoch, request, reply_), Code::too_large);
}

TEST_F(MemoryService, ATruncatedRequestIsAnErrorAndHarmsNothing) {
  ASSERT_EQ(park(7, 100), Outcome::done);
  std::string request;
  write_operation(request, {Action::park, PageId{7}, Lsn{200}, sealed_page(PageId{7}, Lsn{200})->bytes()});
  for (const size_t size : {size_t{1}, size_t{23}, size_t{24}, request.size() - 1}) {
    EXPECT_CODE(service_.serve(epoch, Bytes(request).substr(0, size), reply_), Code::invalid_argument);
  }
  EXPECT_EQ(fetch(7, 100), Outcome::done);
}

}  // namespace
}  // namespace spillway::memory
