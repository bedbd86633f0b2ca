#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

constexpr uint64_t page_count = 50;

void write_each_page(SimulatedStores& stores) {
  for (PageId id{}; raw(id) < page_count; id = id + 1) stores.append(stores.model().change(id));
  pass(5ms);
}

// Simulated time is exact, so these tests may judge by it.
struct Reads {
  uint64_t count = 0;
  io::Duration shortest = io::Duration::max();
  io::Duration longest{};
};

void start_readers(SimulatedStores& stores, PageClient& client, io::TaskGroup& tasks, size_t readers,
                   page::ReadPriority priority, Reads& reads) {
  for (size_t reader = 0; reader < readers; ++reader) {
    tasks.spawn([&, priority] {
      while (true) {
        const PageId id{stores.simulation().random().below(page_count)};
        const io::Instant start = io::now();
        page::Page page;
        const Status status = client.read(id, stores.model().version(id), page, priority, io::after(10s));
        if (io::is_cancelled()) return;
        ASSERT_OK(status);
        reads = {reads.count + 1, std::min(reads.shortest, io::now() - start),
                 std::max(reads.longest, io::now() - start)};
      }
    });
  }
}

Reads read_for(SimulatedStores& stores, PageClient& client, size_t readers, io::Duration time) {
  Reads reads;
  io::TaskGroup tasks(stores.simulation().environment());
  start_readers(stores, client, tasks, readers, page::ReadPriority::demand, reads);
  pass(time);
  tasks.cancel_and_join();
  return reads;
}

StoreOptions slow_options() {
  StoreOptions options = SimulatedStores::small_options();
  options.slow_pages_per_second = 30'000;
  return options;
}

TEST(PageClient, SpreadsReadsOverTheStores) {
  with_stores([](SimulatedStores& stores) {
    write_each_page(stores);
    const Reads reads = read_for(stores, *stores.connect(), 12, 30ms);
    for (size_t node = 0; node < 3; ++node) {
      EXPECT_GT(stores.metric(node, "store_pages_sent_total"), reads.count / 4);
    }
  });
}

TEST(PageClient, AFailingStoreCostsMillisecondsAndFewRepeats) {
  const std::vector<void (*)(SimulatedStores&)> faults = {
      [](SimulatedStores& stores) { stores.machine(0).pause(); },
      [](SimulatedStores& stores) { stores.crash(0); },
      [](SimulatedStores& stores) { stores.simulation().network().isolate("store-0"); },
      [](SimulatedStores& stores) { stores.simulation().network().slow_down("store-0", {100ms, 100ms}); },
      [](SimulatedStores& stores) { stores.feed(0).hold(true); },
  };
  for (const auto fault : faults) {
    with_stores(
        [&](SimulatedStores& stores) {
          write_each_page(stores);
          const auto client = stores.connect();
          fault(stores);
          write_each_page(stores);

          const Reads reads = read_for(stores, *client, 8, 1s);
          EXPECT_GT(reads.count, 2000);
          EXPECT_LT(reads.longest, 15ms);
          EXPECT_LT(metric_of(*client, "page_client_repeats_total"), reads.count / 20);
        },
        slow_options());
  }
}

TEST(PageClient, WaitsForTheFirstStoreToComeBack) {
  with_stores([](SimulatedStores& stores) {
    write_each_page(stores);
    const auto client = stores.connect();
    for (size_t node = 0; node < 3; ++node) stores.crash(node);
    EXPECT_CODE(stores.check_page(*client, PageId{1}, 1s), Code::timed_out);
    EXPECT_CODE(stores.check_page(*client, PageId{1}, 5s), Code::unavailable);

    io::TaskGroup reader(stores.simulation().environment());
    reader.spawn([&] { EXPECT_OK(stores.check_page(*client, PageId{1})); });
    pass(1s);
    ASSERT_OK(stores.start(1));
    reader.join();
  });
}

TEST(PageClient, APauseOfItsOwnMachineIsNoOutage) {
  with_stores([](SimulatedStores& stores) {
    write_each_page(stores);
    io::Machine& primary = stores.simulation().add_machine("primary", 1);
    io::TaskGroup pause(stores.simulation().environment());
    pause.spawn([&] {
      pass(1s);
      stores.machine(0).pause();
      pass(1s);
      primary.pause();
      pass(63s);
      primary.resume();
      pass(100ms);
      stores.machine(0).resume();
    });
    primary.run([&] {
      PageClient client(primary, SimulatedStores::cluster, {SimulatedStores::address(0)});
      pass(1500ms);
      EXPECT_OK(stores.check_page(client, PageId{1}));
    });
    pause.join();
  });
}

TEST(PageClient, FollowsAChangeOfNodes) {
  with_stores([](SimulatedStores& stores) {
    write_each_page(stores);
    const auto client = stores.connect({0, 1});
    client->set_nodes({stores.address(1), stores.address(2)});
    stores.crash(1);
    EXPECT_OK(stores.check_page(*client, PageId{1}));
    EXPECT_EQ(stores.metric(0, "store_pages_sent_total"), 0);
  });
}

TEST(PageClient, ACrowdWaitsItsTurnOnANarrowLinkAndLeavesItsQueueShort) {
  with_stores([](SimulatedStores& stores) {
    stores.append(stores.model().format(PageId{1}, 100));
    pass(5ms);
    const auto client = stores.connect();
    EXPECT_OK(stores.check_page(*client, PageId{1}));
    std::string image;
    stores.model().pages().at(PageId{1}).write_image(image);
    for (size_t node = 0; node < 3; ++node)
      stores.simulation().network().limit_bandwidth(stores.address(node).host, 15 * image.size());
    pass(1s);

    const io::Instant start = io::now();
    io::TaskGroup readers(stores.simulation().environment());
    for (int reader = 0; reader < 360; ++reader)
      readers.spawn([&] { EXPECT_OK(stores.check_page(*client, PageId{1}, 4s)); });
    pass(4s);
    EXPECT_LT(stores.metric(0, "store_pages_sent_total"), 4 * 15 + 8);
    readers.join();
    EXPECT_LT(io::now() - start, 10s) << "the links were not kept full";

    for (int reader = 0; reader < 360; ++reader) {
      readers.spawn([&] {
        const auto page = std::make_unique<page::Page>();
        EXPECT_OK(client->read(PageId{1}, stores.model().version(PageId{1}), *page,
                               page::ReadPriority::background, io::after(4s)));
      });
    }
    readers.join();
  });
}

TEST(PageClient, ACrowdSoonKeepsSlowDisksAndLongLinksBusy) {
  const std::vector<void (*)(SimulatedStores&, size_t)> delays = {
      [](SimulatedStores& stores, size_t node) { stores.machine(node).disk().set_delay({250ms, 250ms}); },
      [](SimulatedStores& stores, size_t node) {
        stores.simulation().network().slow_down(stores.address(node).host, {100ms, 150ms});
      },
  };
  for (const auto delay : delays) {
    with_stores([&](SimulatedStores& stores) {
      write_each_page(stores);
      for (size_t node = 0; node < 3; ++node) ASSERT_TRUE(stores.await_checkpoint(node));
      for (size_t node = 0; node < 3; ++node) delay(stores, node);
      const auto client = stores.connect();
      pass(2s);
      const Reads reads = read_for(stores, *client, 192, 5s);
      EXPECT_GE(reads.shortest, 200ms);
      EXPECT_GT(reads.count, 2500);
    });
  }
}

TEST(PageClient, ACrowdHearsOfAnOutageAsSoonAsOneCallerWould) {
  with_stores([](SimulatedStores& stores) {
    write_each_page(stores);
    const auto client = stores.connect();
    EXPECT_OK(stores.check_page(*client, PageId{1}));
    for (size_t node = 0; node < 3; ++node) stores.machine(node).pause();
    const io::Instant start = io::now();
    io::TaskGroup readers(stores.simulation().environment());
    for (int reader = 0; reader < 192; ++reader) {
      readers.spawn([&] { EXPECT_CODE(stores.check_page(*client, PageId{1}), Code::unavailable); });
      readers.spawn([&] {
        const auto page = std::make_unique<page::Page>();
        EXPECT_CODE(client->read(PageId{1}, stores.model().version(PageId{1}), *page,
                                 page::ReadPriority::background, io::after(4s)),
                    Code::timed_out);
      });
    }
    readers.join();
    EXPECT_LT(io::now() - start, 4100ms);
    for (size_t node = 0; node < 3; ++node) stores.machine(node).resume();
  });
}

TEST(SlowStorage, AddsThreeMillisecondsAndCapsTheRate) {
  with_stores(
      [](SimulatedStores& stores) {
        write_each_page(stores);
        const auto client = stores.connect();
        const Reads alone = read_for(stores, *client, 1, 100ms);
        EXPECT_GE(alone.shortest, 3ms);
        EXPECT_LT(alone.longest, 4ms);

        const Reads crowd = read_for(stores, *client, 600, 400ms);
        EXPECT_LE(crowd.count, 30'000 * 0.4);
        EXPECT_GT(crowd.count, 28'000 * 0.4);
      },
      slow_options());
}

// Stands in for a primary that orders all it can from every store, and for the memory node that gets it.
class EndlessTransfers {
 public:
  explicit EndlessTransfers(SimulatedStores& stores)
      : host_(stores.simulation().add_machine("memory")),
        server_(must(
            host_.run([&] { return io::ChannelServer::listen(host_, {"memory", 7000}, stores.cluster); }))),
        orders_(host_) {
    server_->serve(io::Service::delivery, [this](io::Channel& store) { count_pages(store).ignore(); });
    for (size_t order = 0; order < 8 * stores.store_count; ++order) {
      orders_.spawn(
          [this, &stores, order] { keep_ordering(stores.address(order % stores.store_count)).ignore(); });
    }
  }

  size_t take_count() { return std::exchange(pages_, 0); }

 private:
  Status count_pages(io::Channel& store) {
    while (true) {
      ASSIGN_OR_RETURN(const io::Message message, store.receive(io::no_deadline));
      pages_ += message.attachment.empty() ? 0 : 1;
      if (message.attachment.empty()) store.try_send({io::type_of(page::TransferMessage::receipt)});
    }
  }

  Status keep_ordering(const io::Address& store) {
    ASSIGN_OR_RETURN(const auto channel,
                     io::Channel::connect(host_, store, SimulatedStores::cluster,
                                          io::Service::transfer_from_store, io::no_deadline));
    page::TransferOrder order{.destination = server_->address()};
    for (uint64_t id = 0; id < order.max_pages; ++id) order.pages.push_back({PageId{id}, no_lsn});
    while (!io::is_cancelled() && channel->is_open()) page::give_order(*channel, order).ignore();
    return {};
  }

  io::Machine& host_;
  size_t pages_ = 0;
  std::unique_ptr<io::ChannelServer> server_;
  io::TaskGroup orders_;
};

TEST(SlowStorage, TransfersTakeWhatTheMissesLeaveAndDoNotDelayThem) {
  with_stores(
      [](SimulatedStores& stores) {
        write_each_page(stores);
        const auto client = stores.connect();
        EndlessTransfers transfers(stores);
        pass(50ms);

        transfers.take_count();
        const Reads few = read_for(stores, *client, 30, 200ms);
        EXPECT_LT(few.longest, 4500us);
        EXPECT_NEAR(few.count + transfers.take_count(), 30'000 * 0.2, 30'000 * 0.2 * 0.05);

        const Reads crowd = read_for(stores, *client, 600, 400ms);
        const size_t transferred = transfers.take_count();
        EXPECT_GT(crowd.count, 26'000 * 0.4);
        EXPECT_GT(transferred, 1000 * 0.4);
        EXPECT_LT(crowd.count + transferred, 31'000 * 0.4);
      },
      slow_options());
}

TEST(Transfers, KeepFewReadsUnderWayOnADiskThatAlsoHasTheLog) {
  with_stores([](SimulatedStores& stores) {
    write_each_page(stores);
    for (size_t node = 0; node < stores.store_count; ++node) {
      ASSERT_TRUE(stores.await_checkpoint(node));
      stores.machine(node).disk().set_delay({10ms, 10ms});
    }
    EndlessTransfers transfers(stores);
    pass(1s);
    constexpr size_t reads_in_turn = 100;
    const size_t at_once = transfers.take_count() / reads_in_turn / stores.store_count;
    EXPECT_GE(at_once, 2);
    EXPECT_LE(at_once, 6);
  });
}

// Each of these three stores is then as slow as one of 30 is.
TEST(SlowStorage, MissesKeepNearlyAllOfAStoreHoweverSmallItsShareIs) {
  StoreOptions options = slow_options();
  options.slow_pages_per_second = 3000;
  with_stores(
      [](SimulatedStores& stores) {
        write_each_page(stores);
        const auto client = stores.connect();
        const EndlessTransfers transfers(stores);
        pass(50ms);
        EXPECT_GT(read_for(stores, *client, 60, 1s).count, 2600);
      },
      options);
}

TEST(PageClient, BackgroundReadsGiveWayToDemands) {
  with_stores(
      [](SimulatedStores& stores) {
        write_each_page(stores);
        const auto client = stores.connect();
        Reads background;
        io::TaskGroup refill(stores.simulation().environment());
        start_readers(stores, *client, refill, 500, page::ReadPriority::background, background);

        EXPECT_LT(read_for(stores, *client, 4, 100ms).longest, 6ms);
        EXPECT_GT(background.count, 1000);

        background = {};
        const Reads demands = read_for(stores, *client, 500, 200ms);
        EXPECT_LT(background.count, demands.count / 20);
      },
      slow_options());
}

}  // namespace
}  // namespace spillway::storage
