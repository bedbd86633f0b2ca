#include "memory/service.h"

#include "base/testing/status_matchers.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::memory {
namespace {

constexpr Epoch epoch{5};
constexpr page::Ticket ticket{77};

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
  Outcome await(uint64_t id, uint64_t version) {
    return perform({Action::await, PageId{id}, Lsn{version}, bytes_of(Announcement{ticket})});
  }
  Outcome insert(uint64_t id, uint64_t previous, uint64_t version, Bytes key) {
    page::GroupBuilder group;
    group.begin_change(PageId{id}, Lsn{previous}, no_root);
    group.insert(key, "value");
    return perform(
        {Action::apply, PageId{id}, Lsn{version}, group.finish().substr(sizeof(page::GroupHeader))});
  }
  static std::string image_of(uint64_t id, uint64_t version) {
    std::string image;
    sealed_page(PageId{id}, Lsn{version})->write_image(image);
    return image;
  }
  void deliver(page::Ticket shown, uint64_t id, uint64_t version) {
    CHECK_OK(service_.take_delivery({shown}, image_of(id, version)));
  }
  Lsn held_version(uint64_t id) {
    const auto page = std::make_unique<page::Page>();
    return fetch(id, 0) == Outcome::done && read_copy({}, reply_.copies, *page) ? page->lsn() : no_lsn;
  }

  Service service_{Incarnation{1}, 4};
  Reply reply_;
};

TEST_F(MemoryService, AGuestGetsWhateverCopyThereIsAndChangesNothing) {
  const auto as_guest = [&](Action action, log::TimelineId timeline = {}) {
    std::string request;
    write_operation(request, {action, PageId{7}, Lsn{200}});
    return service_.serve_guest(request, reply_, timeline);
  };
  ASSERT_EQ(park(7, 100), Outcome::done);
  must(service_.greet_guest({.epoch = next(epoch)}));
  EXPECT_TRUE(as_guest(Action::fetch).ok());
  EXPECT_TRUE(reply_.copies == sealed_page(PageId{7}, Lsn{100})->bytes());
  EXPECT_TRUE(as_guest(Action::fetch, log::TimelineId{9}).ok());
  EXPECT_EQ(reply_.copies, "");
  EXPECT_TRUE(as_guest(Action::drop).is(Code::not_permitted));
  EXPECT_EQ(held_version(7), Lsn{100});
}

TEST_F(MemoryService, ASliceLeavesOutWhatWasAskedForAndStillVouchesForIt) {
  ASSERT_EQ(park(7, 100), Outcome::done);
  const KeysBody berry = write_keys({"berry", "berry"}, /*includes_upper=*/true);
  const KeysBody more = write_keys({"b", "c"}, /*includes_upper=*/false);
  const Operation asked{Action::fetch, PageId{7}, Lsn{100}, {berry.data(), berry.size()}};
  const auto slice = std::make_unique<page::Page>();
  ASSERT_EQ(perform(asked), Outcome::done);
  EXPECT_EQ(reply_.copies.size(), 120);  // Of which the row has 105.
  ASSERT_TRUE(read_copy(asked, reply_.copies, *slice));
  EXPECT_OK(slice->expect(PageId{7}, Lsn{100}));
  EXPECT_EQ(slice->find("berry"), std::string(100, 'b'));
  const Operation for_an_older_version{Action::fetch, PageId{7}, Lsn{99}, asked.body};
  for (const Operation& other :
       {for_an_older_version, Operation{Action::fetch, PageId{8}, Lsn{100}, asked.body},
        Operation{Action::fetch, PageId{7}, Lsn{100}, {more.data(), more.size()}}})
    EXPECT_FALSE(read_copy(other, reply_.copies, *slice));

  ASSERT_EQ(perform(for_an_older_version), Outcome::done);
  ASSERT_TRUE(read_copy(for_an_older_version, reply_.copies, *slice));
  EXPECT_EQ(slice->lsn(), Lsn{100});
}

TEST_F(MemoryService, TheFetchOfAScanDoesNotCountAsUse) {
  for (uint64_t id = 1; id <= 4; ++id) ASSERT_EQ(park(id, 100), Outcome::done);
  for (uint64_t id = 1; id <= 3; ++id) ASSERT_EQ(fetch(id, 100), Outcome::done);
  ASSERT_EQ(perform({.action = Action::fetch, .page = PageId{4}, .is_for_scan = true}), Outcome::done);
  ASSERT_EQ(park(5, 100), Outcome::done);
  EXPECT_EQ(fetch(1, 100), Outcome::done);
  EXPECT_EQ(fetch(4, 100), Outcome::absent);
}

TEST_F(MemoryService, GivesBackOnlyTheVersionThatWasAskedFor) {
  EXPECT_EQ(fetch(7, 100), Outcome::absent);
  ASSERT_EQ(park(7, 100), Outcome::done);
  EXPECT_EQ(fetch(7, 100), Outcome::done);
  EXPECT_TRUE(reply_.copies == sealed_page(PageId{7}, Lsn{100})->bytes());
  EXPECT_EQ(fetch(7, 200), Outcome::other_version);
  EXPECT_EQ(reply_.copies, "");
  EXPECT_EQ(service_.occupancy().held_pages, 0);
}

TEST_F(MemoryService, TakesADeliveredPageOnlyWithItsTicketAndOnlyOnce) {
  deliver(ticket, 7, 100);
  EXPECT_EQ(fetch(7, 100), Outcome::absent);
  ASSERT_EQ(await(7, 100), Outcome::done);
  deliver(page::Ticket{1}, 7, 100);
  deliver(ticket, 8, 100);
  EXPECT_EQ(fetch(7, 100), Outcome::awaited);
  deliver(ticket, 7, 100);
  EXPECT_EQ(fetch(7, 100), Outcome::done);
  deliver(ticket, 7, 300);
  EXPECT_EQ(held_version(7), Lsn{100});
  EXPECT_EQ(service_.occupancy().held_pages, 1);
}

TEST_F(MemoryService, RedoThatOvertakesAPageIsAppliedWhenThePageComes) {
  ASSERT_EQ(await(7, 100), Outcome::done);
  ASSERT_EQ(insert(7, 50, 100, "already in the copy"), Outcome::done);
  ASSERT_EQ(insert(7, 100, 200, "date"), Outcome::done);
  ASSERT_EQ(insert(7, 200, 300, "elder"), Outcome::done);
  deliver(ticket, 7, 100);
  EXPECT_EQ(held_version(7), Lsn{300});
}

TEST_F(MemoryService, APageThatIsAheadOfItsRedoIsKept) {
  ASSERT_EQ(await(7, 100), Outcome::done);
  deliver(ticket, 7, 200);
  EXPECT_EQ(insert(7, 100, 200, "date"), Outcome::other_version);
  EXPECT_EQ(insert(7, 200, 300, "elder"), Outcome::done);
  EXPECT_EQ(held_version(7), Lsn{300});
}

TEST_F(MemoryService, APageThatIsTooOldForItsRedoOrDamagedIsGivenUp) {
  ASSERT_EQ(await(7, 200), Outcome::done);
  ASSERT_EQ(insert(7, 200, 300, "elder"), Outcome::done);
  deliver(ticket, 7, 100);
  ASSERT_EQ(await(8, 100), Outcome::done);
  std::string image = image_of(8, 100);
  image.back() ^= 1;
  ASSERT_OK(service_.take_delivery({ticket}, image));
  EXPECT_EQ(service_.occupancy().held_pages, 0);
}

TEST_F(MemoryService, ALateDeliveryReplacesNothingAndRevivesNothing) {
  for (const uint64_t id : {1, 2, 3}) ASSERT_EQ(await(id, 100), Outcome::done);
  ASSERT_EQ(park(1, 200), Outcome::done);
  ASSERT_EQ(perform({Action::drop, PageId{2}, Lsn{200}}), Outcome::done);
  ASSERT_EQ(perform({Action::probe, PageId{3}, Lsn{100}}), Outcome::absent);
  for (const uint64_t id : {1, 2, 3}) deliver(ticket, id, 100);
  EXPECT_EQ(held_version(1), Lsn{200});
  EXPECT_EQ(service_.occupancy().held_pages, 1);
}

TEST_F(MemoryService, ANewPrimaryVoidsTheTicketsOfTheOldOne) {
  ASSERT_EQ(await(7, 100), Outcome::done);
  must(service_.greet({.epoch = next(epoch)}));
  deliver(ticket, 7, 100);
  EXPECT_EQ(service_.occupancy().held_pages, 0);
}

TEST_F(MemoryService, KeepsOnlySoMuchRedoForPagesThatDoNotCome) {
  ASSERT_EQ(await(7, 100), Outcome::done);
  const std::string key(2000, 'k');
  size_t records = 0;
  while (insert(7, 100 + records, 101 + records, key) == Outcome::done) {
    ASSERT_LT(++records * key.size(), AwaitedPages::max_redo_bytes);
  }
  EXPECT_EQ(fetch(7, 100), Outcome::absent);
}

TEST_F(MemoryService, ListsThePagesThatItHolds) {
  for (const uint64_t id : {5, 6, 7}) ASSERT_EQ(park(id, 100 + id), Outcome::done);
  ASSERT_EQ(perform({Action::drop, PageId{6}, max_lsn}), Outcome::done);
  ASSERT_EQ(perform({Action::list, PageId{0}}), Outcome::done);
  std::string expected;
  Encoder(expected).put(ListedPage{PageId{5}, Lsn{105}}).put(ListedPage{PageId{7}, Lsn{107}});
  EXPECT_EQ(reply_.copies, expected);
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

TEST_F(MemoryService, KeepsItsPagesOnlyForAPrimaryWhoseLogIncludesThem) {
  const auto begun_at = [](uint64_t position, uint64_t timeline) {
    return log::Lineage().continued(Lsn{position}, log::TimelineId{timeline}, false);
  };
  ASSERT_EQ(park(7, 100), Outcome::done);
  ASSERT_EQ(insert(7, 100, 200, "date"), Outcome::done);
  EXPECT_EQ(must(service_.greet({.epoch = epoch}, begun_at(250, 1))).occupancy.held_pages, 1);
  EXPECT_EQ(must(service_.greet({.epoch = epoch}, begun_at(250, 2))).occupancy.held_pages, 0);
  EXPECT_CODE(service_.serve(epoch, "", reply_, log::TimelineId{1}), Code::fenced);
}

TEST_F(MemoryService, GivesUpPagesFromBeyondWhereItsTimelineWasLeft) {
  ASSERT_EQ(park(7, 100), Outcome::done);
  ASSERT_EQ(insert(7, 100, 200, "date"), Outcome::done);
  const log::Lineage put_back = log::Lineage().continued(Lsn{150}, log::TimelineId{1}, false);
  EXPECT_EQ(must(service_.greet({.epoch = next(epoch)}, put_back)).occupancy.held_pages, 0);
}

TEST_F(MemoryService, GivesUpPagesOfATimelineThatThePrimaryHasForgotten) {
  ASSERT_EQ(park(7, 100), Outcome::done);
  log::Lineage lineage = log::Lineage().continued(Lsn{200}, log::TimelineId{1}, false);
  ASSERT_EQ(must(service_.greet({.epoch = epoch}, lineage)).occupancy.held_pages, 1);
  for (uint64_t start = 1; start <= log::Lineage::max_recent_timelines; ++start)
    lineage = lineage.continued(Lsn{200 + 8 * start}, log::TimelineId{1 + start}, false).recent();
  EXPECT_EQ(must(service_.greet({.epoch = epoch}, lineage)).occupancy.held_pages, 0);
}

TEST_F(MemoryService, TakesNoPageFromANodeThatHasGoneOnInAnotherHistory) {
  Service source(Incarnation{2}, 4);
  const auto park_on_source = [&](uint64_t version) {
    std::string request;
    write_operation(request,
                    {Action::park, PageId{7}, Lsn{version}, sealed_page(PageId{7}, Lsn{version})->bytes()});
    CHECK_OK(source.serve(epoch, request, reply_));
  };
  const log::Lineage put_back = log::Lineage().continued(Lsn{150}, log::TimelineId{1}, false);
  ASSERT_OK(service_.greet({.epoch = epoch}, put_back).status());
  const auto transfer = [&] {
    std::string request;
    write_operation(request, {Action::await, PageId{7}, Lsn{200}, bytes_of(Announcement{ticket})});
    CHECK_OK(service_.serve(epoch, request, reply_, put_back.current()));
    std::string image;
    CHECK(source.write_image(PageId{7}, image));
    return service_.take_delivery({ticket, source.origin()}, image);
  };

  park_on_source(100);
  EXPECT_OK(transfer());
  EXPECT_EQ(service_.occupancy().held_pages, 1);
  park_on_source(200);
  EXPECT_CODE(transfer(), Code::conflict);
  EXPECT_EQ(service_.occupancy().held_pages, 0);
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
