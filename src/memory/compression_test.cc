// A memory node that has more leaves than slots.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <thread>

#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "memory/service.h"
#include "page/apply.h"
#include "page/group_builder.h"

namespace spillway::memory {
namespace {

// It plays the primary, and keeps the true version of every leaf.
class FullNode : public testing::Test {
 protected:
  static constexpr uint64_t keys_of_a_leaf = 1000;

  ~FullNode() override { CHECK_OK(Segment::remove_kept(key_)); }

  void start(size_t slots) {
    service_.reset();
    slots_ = slots;
    segment_.reset();
    segment_ = must(Segment::attach_kept(key_, SegmentLayout(slots).bytes));
    service_.emplace(Incarnation{1}, slots, segment_);
    must(service_->greet({}));
  }

  static std::string key_of(uint64_t id, uint64_t number) {
    return fmt::format("r{:08}", id * keys_of_a_leaf + number);
  }
  std::string any_key_in(uint64_t id) { return key_of(id, random_.below(keys_of_a_leaf)); }
  std::string any_row() {
    std::string row = fmt::format(R"({{"balance": {}, "phone": "+1{}", "notes": ")", random_.below(100'000),
                                  random_.below(1'000'000'000));
    for (uint64_t words = random_.below(40); words > 0; --words)
      row += std::array{"standing order ", "verified ", "paperless statements "}[random_.below(3)];
    return row;
  }
  std::string noise(size_t bytes) {
    std::string text;
    while (text.size() < bytes) text += static_cast<char>(random_.next());
    return text;
  }

  Outcome perform(const Operation& operation) {
    std::string request;
    write_operation(request, operation);
    CHECK_OK(service_->serve(Epoch{}, request, reply_));
    return load<Answer>(reply_.payload.data() + sizeof(Occupancy)).outcome;
  }

  // Nothing is sent if the record does not fit the leaf.
  Outcome send_redo(uint64_t id) {
    const std::string bytes(redo_.finish().substr(sizeof(page::GroupHeader)));
    redo_.clear();
    Decoder in(bytes);
    const page::Record record = *page::read_record(in, end_ += bytes.size());
    *scratch_ = leaves_[id];
    if (!page::apply(record, *scratch_).ok()) return Outcome::done;
    leaves_[id] = *scratch_;
    return perform({Action::apply, PageId{id}, record.lsn, bytes});
  }

  void create(uint64_t id, bool is_noise = false) {
    redo_.begin_format(PageId{id}, {.root = RootId{static_cast<uint32_t>(2 + id % 2)},
                                    .fences = {key_of(id, 0), key_of(id + 1, 0)},
                                    .generation = page::Generation{9}});
    for (uint64_t row = 0; row < 36; ++row)
      redo_.add_entry({key_of(id, row * 25), is_noise ? noise(420) : any_row()});
    ASSERT_EQ(send_redo(id), Outcome::done);
  }
  void create_all(uint64_t first, uint64_t end, bool is_noise = false) {
    for (uint64_t id = first; id < end; ++id) create(id, is_noise);
  }

  Outcome change(uint64_t id) {
    const page::Page& leaf = leaves_.at(id);
    if (random_.chance(0.01) && leaf.size() > 20) {
      redo_.truncate(leaf, leaf.key(leaf.size() - 3));
      return send_redo(id);
    }
    std::set<std::string> keys;
    do {
      keys.emplace(leaf.size() > 0 && random_.chance(0.6) ? leaf.key(random_.below(leaf.size()))
                                                          : any_key_in(id));
    } while (random_.chance(0.3));
    redo_.begin_change(leaf);
    for (const std::string& key : keys) {
      const std::string row = random_.chance(0.05) ? noise(random_.below(3000)) : any_row();
      if (const std::optional<Bytes> old = leaf.find(key); !old) {
        redo_.insert(key, row);
      } else if (random_.chance(0.5)) {
        redo_.erase(key, *old);
      } else {
        redo_.update(key, *old, row + "!");
      }
    }
    return send_redo(id);
  }

  static std::string image_of(const page::Page& page) {
    std::string image;
    page.write_image(image);
    return image;
  }

  // Whatever it is given must be just what the true leaf would give (CL2).
  Outcome fetch(uint64_t id, std::optional<page::KeySpan> keys = {}) {
    const page::Page& leaf = leaves_.at(id);
    const KeysBody body = keys ? write_keys(*keys, /*includes_upper=*/false) : KeysBody();
    const Operation operation{Action::fetch, PageId{id}, leaf.lsn(), {body.data(), body.size()}};
    const Outcome outcome = perform(operation);
    if (outcome != Outcome::done) return outcome;
    std::string expected;
    if (!keys || !leaf.write_slice_image(*keys, expected)) leaf.write_image(expected);
    EXPECT_TRUE(read_copy(operation, reply_.copies, *scratch_) && image_of(*scratch_) == expected) << id;
    return outcome;
  }
  Outcome fetch_some(uint64_t id) {
    const std::string lower = any_key_in(id);
    const std::string upper = random_.chance(0.7) ? lower + '\0' : std::max(any_key_in(id), lower + '\0');
    return random_.chance(0.05) ? fetch(id) : fetch(id, {{lower, upper}});
  }
  size_t count_served(uint64_t first, uint64_t end) {
    size_t served = 0;
    for (uint64_t id = first; id < end; ++id) served += fetch_some(id) == Outcome::done ? 1 : 0;
    return served;
  }
  // Of the first so many pages.
  size_t count_whole(uint64_t end) const {
    const std::span owners(reinterpret_cast<uint64_t*>(segment_->data() + SegmentLayout::owners_offset),
                           slots_);
    return std::ranges::count_if(owners,
                                 [&](uint64_t owner) { return SegmentLayout::page_of(owner) < PageId{end}; });
  }

  const SegmentKey key_ = segment_key(ClusterId{static_cast<uint64_t>(getpid())}, "compression");
  size_t slots_ = 0;
  std::shared_ptr<Segment> segment_;
  std::optional<Service> service_;
  Reply reply_;
  io::Random random_{1};
  page::GroupBuilder redo_;
  Lsn end_{8};
  std::map<uint64_t, page::Page> leaves_;
  const std::unique_ptr<page::Page> scratch_ = std::make_unique<page::Page>();
};

TEST_F(FullNode, ANodeWithRoomCompressesNothing) {
  start(128);
  create_all(0, 120);
  EXPECT_EQ(count_served(0, 120), 120);
  EXPECT_EQ(count_whole(120), 120);
  EXPECT_EQ(service_->occupancy().capacity_pages, 128);
}

TEST_F(FullNode, AFullNodeHoldsThreeTimesItsSlotsAndListsThemAll) {
  start(128);
  create_all(0, 130);
  EXPECT_GT(service_->occupancy().capacity_pages, 384);
  create_all(130, 384);
  EXPECT_EQ(count_served(0, 384), 384);

  ASSERT_EQ(perform({Action::list, PageId{0}}), Outcome::done);
  std::set<PageId> listed;
  for (Decoder in(reply_.copies); !in.at_end();) {
    const auto [id, version] = in.get<ListedPage>();
    EXPECT_EQ(version, leaves_.at(raw(id)).lsn());
    listed.insert(id);
  }
  EXPECT_EQ(listed.size(), 384);
}

TEST_F(FullNode, EveryCopyFollowsItsRedoThroughMovesEvictionsAndRestarts) {
  for (const size_t slots : {64, 1024}) {  // With coarse size classes, and with fine ones.
    start(slots);
    const uint64_t busy = 300;
    create_all(0, 5 * slots / 4 + busy);
    size_t served = 0;
    for (int round = 1; round <= 12'000; ++round) {
      const uint64_t id = random_.below(busy);
      const Outcome outcome = random_.chance(0.5) ? change(id) : fetch_some(id);
      ASSERT_TRUE(outcome == Outcome::done || outcome == Outcome::absent) << round;
      served += outcome == Outcome::done ? 1 : 0;
      if (outcome == Outcome::absent && random_.chance(0.2)) create(id);
      if (random_.chance(0.003)) perform({Action::drop, PageId{id}, end_});
      if (round % 3000 != 0) continue;
      const uint64_t held = service_->occupancy().held_pages;
      start(slots);
      ASSERT_EQ(service_->occupancy().held_pages, held);
    }
    EXPECT_GT(served, 5000);
  }
}

TEST_F(FullNode, NoFlippedBitGetsPastIt) {
  start(64);
  create_all(0, 150);
  const SegmentLayout layout(64);
  size_t refused = 0;
  for (int round = 0; round < 300; ++round) {
    const bool hits_dictionary = round % 100 == 50;
    const size_t offset = hits_dictionary ? layout.dictionaries_offset + random_.below(2000)
                                          : layout.slots_offset + random_.below(64 * sizeof(PageSlot));
    segment_->data()[offset] ^= static_cast<char>(1 << random_.below(8));
    if (hits_dictionary) start(64);
    for (int use = 0; use < 10; ++use) {
      const uint64_t id = random_.below(150);
      if ((random_.chance(0.3) ? change(id) : fetch_some(id)) == Outcome::done) continue;
      ++refused;
      create(id);
    }
  }
  EXPECT_GT(refused, 50);
}

TEST_F(FullNode, AKillAtAnyMomentLeavesOnlyWholePages) {
  constexpr uint64_t ids = 400;
  start(64);
  create_all(0, ids);
  for (auto& [id, leaf] : leaves_) leaf.seal();
  for (int round = 0; round < 15; ++round) {
    service_.reset();
    segment_.reset();
    const pid_t victim = fork();
    if (victim == 0) {
      start(64);
      raise(SIGSTOP);
      for (uint64_t id = random_.below(ids);; id = random_.below(ids))
        perform({Action::park, PageId{id}, leaves_[id].lsn(), leaves_[id].bytes()});
    }
    waitpid(victim, nullptr, WUNTRACED);
    kill(victim, SIGCONT);
    std::this_thread::sleep_for(std::chrono::microseconds(2000 + random_.below(2000)));
    kill(victim, SIGKILL);
    waitpid(victim, nullptr, 0);

    start(64);
    EXPECT_GT(service_->occupancy().held_pages, 128);
    for (uint64_t id = 0; id < ids; ++id) ASSERT_NE(fetch_some(id), Outcome::damaged);
  }
}

TEST_F(FullNode, PagesThatNobodyReadsNeitherPushTheHotSetOutNorHaveItCompressed) {
  start(256);
  create_all(0, 170);
  create_all(1000, 1010);
  for (uint64_t next = 1010; next < 2500; next += 30) {
    ASSERT_EQ(count_served(0, 170), 170);
    create_all(next, next + 30);
  }
  EXPECT_EQ(count_whole(170), 170);
  const Occupancy occupancy = service_->occupancy();
  EXPECT_EQ(occupancy.capacity_pages, occupancy.held_pages);
}

TEST_F(FullNode, CompressedLeavesThatTurnHotAreExpanded) {
  start(128);
  create_all(0, 300);
  ASSERT_LT(count_whole(20), 5);
  for (int round = 0; round < 10; ++round) ASSERT_EQ(count_served(0, 20), 20);
  EXPECT_EQ(count_whole(20), 20);
}

TEST_F(FullNode, LeavesThatDoNotShrinkStayWhole) {
  start(128);
  create_all(0, 300, /*is_noise=*/true);
  EXPECT_GE(count_whole(300), 126);  // The leaf that a tree's dictionary was made from does shrink.
  EXPECT_EQ(service_->occupancy().held_pages, 128);
}

TEST_F(FullNode, AnotherHistoryTakesTheCompressedLeavesToo) {
  start(64);
  create_all(0, 150);
  const log::Lineage forked = log::Lineage().continued(Lsn{8}, log::TimelineId{1}, false);
  EXPECT_EQ(must(service_->greet({}, forked)).occupancy.held_pages, 0);
  start(64);
  EXPECT_EQ(service_->occupancy().held_pages, 0);
}

}  // namespace
}  // namespace spillway::memory
