#include "txn/locks/lock_manager.h"

#include <gmock/gmock.h>

#include <array>
#include <numeric>
#include <random>

#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "io/real/environment.h"
#include "io/sim/simulation.h"
#include "io/tasks/preemption.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// One tree and its locks.
struct Table {
  log::Tail tail{Lsn{1000}, 4 * KiB};
  LockManager locks{2048, 1, tail};
  TreeLock lock;
};

struct Client {
  explicit Client(Table& table) : table(table), locker(table.locks.new_locker()) {}
  ~Client() { release(); }

  Status lock_tree(TreeMode mode, LockWait wait = LockWait::wait) {
    return table.locks.lock_tree(*locker, table.lock, mode, wait, interrupt);
  }
  Status lock_row(int row, LockWait wait = LockWait::wait, GetReady get_ready = [] {}) {
    RETURN_IF_ERROR(lock_tree(TreeMode::write, wait));
    const RowName name = table.locks.name_of(first_tree, bytes_of(row));
    return table.locks.lock_row(*locker, table.lock, name, wait, interrupt, get_ready);
  }
  void release() { table.locks.release_since(*locker, {}); }

  Table& table;
  LockerLoan locker;
  Interrupt interrupt;
};

class Locks : public testing::Test {
 protected:
  void run(absl::AnyInvocable<void(io::TaskGroup&)> story) {
    simulation_.run([&] {
      io::TaskGroup others(simulation_.environment());
      story(others);
      others.join();
    });
  }
  static void let_others_run() { CHECK_OK(io::sleep_for(50ms)); }

  io::Simulation simulation_{1};
  Table table_;
  Client alice_{table_};
  Client bob_{table_};
  Client carol_{table_};
};

TEST_F(Locks, InALongQueueEachSleeperGetsReadyOnceShortlyBeforeItsTurn) {
  constexpr int sleepers = 500;
  constexpr int near = RowLocks::ready_sleepers;
  int served = 0;
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_row(1));
    for (int place = 0; place < sleepers; ++place) {
      others.spawn([&, place] {
        Client client(table_);
        std::vector<int> still_ahead;
        EXPECT_OK(client.lock_row(1, LockWait::wait, [&] { still_ahead.push_back(place - served); }));
        EXPECT_THAT(still_ahead,
                    ElementsAre(testing::AllOf(testing::Ge(std::min(place, near / 2)), testing::Le(near))));
        EXPECT_OK(io::sleep_for(20us));
        ++served;
      });
    }
    let_others_run();
    alice_.release();
  });
  EXPECT_EQ(served, sleepers);
}

TEST_F(Locks, AWaitOutlastsAShortOutageOfStorageButNotALongOne) {
  run([&](io::TaskGroup& others) {
    const auto lose_storage = [&] {
      table_.tail.extend_lease(io::now());
      table_.tail.set_space_limit({no_lsn, Code::unavailable, "two keepers are down"});
    };
    const io::Instant due = io::after(10s + log::Tail::patience_with_outage);
    const auto expect_refusal = [due](const Status& status) {
      EXPECT_EQ(status.message(), "two keepers are down");
      EXPECT_GE(io::now(), due);
      EXPECT_LT(io::now(), due + 100ms);
    };
    ASSERT_OK(alice_.lock_row(1));
    others.spawn([this, expect_refusal] { expect_refusal(bob_.lock_row(1)); });
    others.spawn([this, expect_refusal] { expect_refusal(carol_.lock_tree(TreeMode::exclusive)); });
    lose_storage();
    ASSERT_OK(io::sleep_for(3s));
    table_.tail.set_space_limit({});
    ASSERT_OK(io::sleep_for(7s));
    lose_storage();
    ASSERT_OK(io::sleep_for(10s));
    alice_.release();
  });
}

TEST_F(Locks, AReportSaysWhatALockerHoldsAndForWhomItWaits) {
  alice_.locker->tag = TransactionTag{1};
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_row(1));
    others.spawn([&] { EXPECT_OK(bob_.lock_row(1)); });
    let_others_run();
    const LockReport report = table_.locks.report_on(*bob_.locker);
    EXPECT_THAT(report.held, ElementsAre(testing::Field(&LockTarget::kind, LockKind::tree_write)));
    EXPECT_EQ(report.awaited.value().kind, LockKind::row);
    EXPECT_GE(report.waited, 40ms);
    EXPECT_THAT(table_.locks.blockers_of(*bob_.locker), ElementsAre(TransactionTag{1}));
    EXPECT_FALSE(table_.locks.report_on(*alice_.locker).awaited);

    alice_.release();
    let_others_run();
    EXPECT_FALSE(table_.locks.report_on(*bob_.locker).awaited);
    others.spawn([&] { EXPECT_OK(carol_.lock_tree(TreeMode::exclusive)); });
    bob_.locker->tag = TransactionTag{2};
    let_others_run();
    EXPECT_EQ(table_.locks.report_on(*carol_.locker).awaited.value().kind, LockKind::tree_exclusive);
    EXPECT_THAT(table_.locks.blockers_of(*carol_.locker), ElementsAre(TransactionTag{2}));
    bob_.release();
  });
}

TEST_F(Locks, APaymentLendsItsPriorityToAllTheLongWorkInItsWayButOtherLongWorkDoesNot) {
  run([&](io::TaskGroup& others) {
    const io::UnitOfWork work;
    Client batch(table_);
    ASSERT_OK(batch.lock_row(1));
    ASSERT_OK(io::preemption_point_before_long_step());
    others.spawn([&] {
      const io::UnitOfWork its_work;
      Client second_batch(table_);
      EXPECT_OK(second_batch.lock_row(2));
      EXPECT_OK(io::preemption_point_before_long_step());
      EXPECT_OK(second_batch.lock_row(1));
    });
    let_others_run();
    EXPECT_TRUE(io::is_long_work());

    others.spawn([&] { EXPECT_OK(Client(table_).lock_row(2)); });
    for (int look = 0; look < 20; ++look) {
      let_others_run();
      EXPECT_FALSE(io::is_long_work());
    }
    batch.release();
    EXPECT_TRUE(io::is_long_work());
  });
}

TEST_F(Locks, SleepersAreServedInOrderOfArrival) {
  std::vector<int> served;
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_row(1));
    for (int arrival = 0; arrival < 4; ++arrival) {
      others.spawn([&, arrival] {
        Client client(table_);
        ASSERT_OK(client.lock_row(1));
        served.push_back(arrival);
      });
      let_others_run();
    }
    EXPECT_TRUE(served.empty());
    alice_.release();
  });
  EXPECT_THAT(served, ElementsAre(0, 1, 2, 3));
}

TEST_F(Locks, ASleeperIsOvertakenOnlyABoundedNumberOfTimes) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_row(1));
    others.spawn([&] { ASSERT_OK(bob_.lock_row(1)); });
    let_others_run();
    uint32_t overtakes = 0;
    for (alice_.release(); overtakes < 1000 && alice_.lock_row(1, LockWait::no_wait).ok(); alice_.release()) {
      ++overtakes;
    }
    EXPECT_EQ(overtakes, RowLocks::max_overtakes);
  });
}

TEST_F(Locks, ASleeperThatGivesUpPassesItsTurnOn) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_row(1));
    bob_.interrupt.begin_statement({.lock_timeout = 200ms});
    others.spawn([&] { EXPECT_CODE(bob_.lock_row(1), Code::lock_unavailable); });
    let_others_run();
    others.spawn([&] { EXPECT_OK(carol_.lock_row(1)); });
    ASSERT_OK(io::sleep_for(1s));
    alice_.release();
  });
}

TEST_F(Locks, ACycleOverRowsAndATreeLosesExactlyOneMember) {
  int deadlocks = 0;
  const auto finish = [&](Client& client, const Status& status) {
    deadlocks += status.is(Code::deadlock) ? 1 : 0;
    client.release();
  };
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_row(1));
    ASSERT_OK(bob_.lock_row(2));
    ASSERT_OK(carol_.lock_row(3));
    others.spawn([&] { finish(alice_, alice_.lock_row(2)); });
    others.spawn([&] { finish(bob_, bob_.lock_row(3)); });
    let_others_run();
    EXPECT_EQ(deadlocks, 0);
    finish(carol_, carol_.lock_tree(TreeMode::exclusive));
  });
  EXPECT_EQ(deadlocks, 1);
}

TEST_F(Locks, NewcomersPassAnExclusiveRequestThatWaitsForAnIdleHolder) {
  bool is_granted = false;
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::read));
    others.spawn([&] { is_granted = bob_.lock_tree(TreeMode::exclusive).ok(); });
    for (int payment = 0; payment < 1000; ++payment) {
      ASSERT_OK(io::sleep_for(7ms));
      ASSERT_OK(carol_.lock_row(1, LockWait::no_wait));
      carol_.release();
    }
    EXPECT_FALSE(is_granted);
    alice_.release();
  });
  EXPECT_TRUE(is_granted);
}

TEST_F(Locks, WhileTheTreeIsClosedNewcomersQueueButTheRequestsBlockersDoNot) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(carol_.lock_tree(TreeMode::read));
    others.spawn([&] { EXPECT_OK(bob_.lock_tree(TreeMode::exclusive)); });
    let_others_run();
    ASSERT_OK(alice_.lock_tree(TreeMode::read));
    carol_.release();  // All who were there at first have left, so it closes the tree.
    ASSERT_OK(io::sleep_for(10ms));
    EXPECT_CODE(carol_.lock_tree(TreeMode::read, LockWait::no_wait), Code::lock_unavailable);
    EXPECT_OK(alice_.lock_row(1, LockWait::no_wait));
    alice_.release();
  });
}

// Clients that hold the tree for `hold` each, again and again, so that it is never free.
class Traffic {
 public:
  Traffic(Table& table, io::TaskGroup& tasks, int clients, TreeMode mode, io::Duration hold) {
    for (int index = 0; index < clients; ++index) {
      tasks.spawn([=, this, &table] {
        Client client(table);
        CHECK_OK(io::sleep_for(hold * index / clients));
        while (!is_over) {
          const io::Instant start = io::now();
          CHECK_OK(client.lock_tree(mode));
          longest_wait = std::max(longest_wait, io::now() - start);
          CHECK_OK(io::sleep_for(hold));
          client.release();
        }
      });
    }
  }

  bool is_over = false;
  io::Duration longest_wait{};
};

TEST_F(Locks, AnExclusiveRequestGetsPastOverlappingReportsAndHardlyDelaysPayments) {
  run([&](io::TaskGroup& others) {
    Traffic reports(table_, others, 30, TreeMode::read, 5s);
    Traffic batches(table_, others, 2, TreeMode::write, 700ms);
    Traffic payments(table_, others, 4, TreeMode::write, 3ms);
    ASSERT_OK(io::sleep_for(5s));
    alice_.interrupt.begin_statement({.lock_timeout = 60s});
    EXPECT_OK(alice_.lock_tree(TreeMode::exclusive));
    alice_.release();
    reports.is_over = batches.is_over = payments.is_over = true;
    others.join();
    EXPECT_LT(payments.longest_wait, 100ms);
  });
}

TEST_F(Locks, QueriesThatAreALittleLongerThanAClosureCostPaymentsNone) {
  run([&](io::TaskGroup& others) {
    Traffic queries(table_, others, 8, TreeMode::read, 70ms);
    Traffic payments(table_, others, 4, TreeMode::write, 3ms);
    ASSERT_OK(io::sleep_for(1s));
    const io::Instant start = io::now();
    EXPECT_OK(alice_.lock_tree(TreeMode::exclusive));
    EXPECT_LT(io::now() - start, 100ms);
    alice_.release();
    queries.is_over = payments.is_over = true;
    others.join();
    EXPECT_LT(payments.longest_wait, 10ms);
  });
}

TEST_F(Locks, SuchQueriesWaitOnlyBrieflyIfTheRequestHasToWaitLong) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(bob_.lock_tree(TreeMode::read));
    Traffic queries(table_, others, 8, TreeMode::read, 70ms);
    ASSERT_OK(io::sleep_for(1s));
    alice_.interrupt.begin_statement({.lock_timeout = 5s});
    EXPECT_FALSE(alice_.lock_tree(TreeMode::exclusive).ok());
    queries.is_over = true;
    others.join();
    EXPECT_LT(queries.longest_wait, 110ms);
  });
}

TEST_F(Locks, AnExclusiveRequestDoesNotStarveAmongLongTransactionsOfEverNewClients) {
  run([&](io::TaskGroup& others) {
    std::deque<Client> clients;
    bool is_over = false;
    others.spawn([&] {
      while (!is_over && io::sleep_for(50ms).ok()) {
        others.spawn([&client = clients.emplace_back(table_)] {
          CHECK_OK(client.lock_tree(TreeMode::write));
          CHECK_OK(io::sleep_for(400ms));
          client.release();
        });
      }
    });
    ASSERT_OK(io::sleep_for(1s));
    alice_.interrupt.begin_statement({.lock_timeout = 60s});
    EXPECT_OK(alice_.lock_tree(TreeMode::exclusive));
    alice_.release();
    is_over = true;
    others.join();
  });
}

// Alice wants the tree for herself. Bob and the client are there at her second attempt, and too slow for it.
class LocksWithABan : public Locks {
 protected:
  void ban(Client& slow, io::TaskGroup& others) {
    CHECK_OK(carol_.lock_tree(TreeMode::read));
    others.spawn([this] {
      EXPECT_OK(alice_.lock_tree(TreeMode::exclusive));
      alice_.release();
    });
    let_others_run();
    CHECK_OK(bob_.lock_tree(TreeMode::read));
    CHECK_OK(slow.lock_tree(TreeMode::write));
    carol_.release();
    CHECK_OK(io::sleep_for(200ms));
    slow.release();
    EXPECT_CODE(slow.lock_tree(TreeMode::write, LockWait::no_wait), Code::lock_unavailable);
  }
};

TEST_F(LocksWithABan, ANewClientDoesNotInheritIt) {
  run([&](io::TaskGroup& others) {
    std::optional<Client> client(std::in_place, table_);
    ban(*client, others);
    client.reset();
    EXPECT_OK(Client(table_).lock_tree(TreeMode::write, LockWait::no_wait));
    bob_.release();
  });
}

TEST_F(LocksWithABan, ItIsLiftedWhenAPaymentWaitsForWhoeverItKeepsOut) {
  TreeLock accounts;
  const auto lock_account = [&](Client& client) {
    LockManager& locks = table_.locks;
    CHECK_OK(locks.lock_tree(*client.locker, accounts, TreeMode::write, LockWait::wait, client.interrupt));
    return locks.lock_row(*client.locker, accounts, locks.name_of(first_tree, "hot"), LockWait::wait,
                          client.interrupt, [] {});
  };
  run([&](io::TaskGroup& others) {
    Client slow(table_);
    ban(slow, others);
    ASSERT_OK(lock_account(slow));
    others.spawn([&] {
      let_others_run();
      Client payment(table_);
      payment.interrupt.begin_statement({.lock_timeout = 50ms});
      EXPECT_OK(lock_account(payment));
    });
    EXPECT_OK(slow.lock_tree(TreeMode::write));
    slow.release();
    bob_.release();
  });
}

TEST_F(LocksWithABan, ItIsLiftedWhenTheRequestItselfWaitsForWhoeverItKeepsOut) {
  TreeLock accounts;
  const auto lock_accounts = [&](Client& client) {
    return table_.locks.lock_tree(*client.locker, accounts, TreeMode::alter, LockWait::wait,
                                  client.interrupt);
  };
  run([&](io::TaskGroup& others) {
    Client slow(table_);
    slow.locker->priority = nullptr;  // As if only long work waited for it, which lends none.
    alice_.locker->tag = TransactionTag{1};
    ban(slow, others);
    ASSERT_OK(lock_accounts(slow));
    others.spawn([&] {
      let_others_run();
      EXPECT_THAT(table_.locks.blockers_of(*slow.locker), ElementsAre(TransactionTag{1}));
      EXPECT_OK(lock_accounts(bob_));
      bob_.release();
    });
    slow.interrupt.begin_statement({.lock_timeout = 500ms});
    EXPECT_OK(slow.lock_tree(TreeMode::write));
    slow.release();
    others.join();
  });
}

TEST_F(LocksWithABan, ItIsLiftedWhenTheRequestWaitsOnlyForAnIdleTransaction) {
  run([&](io::TaskGroup& others) {
    Client earlier(table_);
    ban(earlier, others);
    // Each further attempt doubles the ban.
    std::deque<Client> reports;
    for (int attempt = 0; attempt < 8; ++attempt) {
      ASSERT_OK(reports.emplace_back(table_).lock_tree(TreeMode::read));
      if (attempt == 7) ASSERT_OK(carol_.lock_tree(TreeMode::read));
      (attempt == 0 ? bob_ : reports[attempt - 1]).release();
      ASSERT_OK(io::sleep_for(500ms));
    }
    carol_.release();
    carol_.interrupt.begin_statement({.lock_timeout = 10s});
    EXPECT_CODE(carol_.lock_tree(TreeMode::read), Code::lock_unavailable);
    reports.back().locker->set_idle(true);
    carol_.interrupt.begin_statement({.lock_timeout = 3s});
    EXPECT_OK(carol_.lock_tree(TreeMode::read));
    carol_.release();
  });
}

TEST_F(Locks, ARequestThatStepsBackLetsPaymentsInButNotTheBatchesThatItHasBanned) {
  run([&](io::TaskGroup& others) {
    Traffic batches(table_, others, 4, TreeMode::write, 700ms);
    Traffic payments(table_, others, 4, TreeMode::write, 3ms);
    ASSERT_OK(io::sleep_for(1s));
    int interludes = 0;
    const auto is_needed = [&] { return ++interludes == 1; };
    io::Instant interlude_end;
    const auto wait = [&] {
      interlude_end = io::after(10s);
      return io::sleep_until(interlude_end);
    };
    const Interlude interlude{is_needed, wait};
    EXPECT_OK(table_.locks.lock_tree(*alice_.locker, table_.lock, TreeMode::exclusive, LockWait::wait,
                                     alice_.interrupt, &interlude));
    EXPECT_LT(io::now() - interlude_end, 10ms);
    alice_.release();
    batches.is_over = payments.is_over = true;
    others.join();
    EXPECT_LT(payments.longest_wait, 100ms);
  });
}

TEST_F(Locks, OneTransactionAtATimeAltersATreeWhileOthersWrite) {
  run([&](io::TaskGroup&) {
    ASSERT_OK(carol_.lock_row(1));
    ASSERT_OK(alice_.lock_tree(TreeMode::alter, LockWait::no_wait));
    EXPECT_CODE(bob_.lock_tree(TreeMode::alter, LockWait::no_wait), Code::lock_unavailable);
    EXPECT_OK(bob_.lock_row(2, LockWait::no_wait));
  });
}

TEST_F(Locks, ThousandsWhoQueueBehindAnExclusiveHolderAreAllLetInAtOnce) {
  constexpr int clients = 9000;
  int served = 0;
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::exclusive));
    for (int index = 0; index < clients; ++index) {
      others.spawn([&] { served += Client(table_).lock_tree(TreeMode::write).ok() ? 1 : 0; });
    }
    let_others_run();
    EXPECT_EQ(served, 0);
    alice_.release();
    EXPECT_CODE(bob_.lock_tree(TreeMode::exclusive, LockWait::no_wait), Code::lock_unavailable);
  });
  EXPECT_EQ(served, clients);
}

// Without TL6 this takes hours.
TEST_F(Locks, ThousandsMayAskToAlterATreeAtOnce) {
  constexpr int clients = 4000;
  int served = 0;
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::alter));
    for (int index = 0; index < clients; ++index) {
      others.spawn([&] { served += Client(table_).lock_tree(TreeMode::alter).ok() ? 1 : 0; });
    }
    let_others_run();
    alice_.release();
  });
  EXPECT_EQ(served, clients);
}

TEST_F(Locks, ACycleThroughARequestThatHoldsNothingIsFound) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(carol_.lock_tree(TreeMode::read));
    others.spawn([&] { EXPECT_OK(Client(table_).lock_tree(TreeMode::exclusive)); });  // It waits for Carol.
    let_others_run();
    others.spawn([&] { EXPECT_OK(Client(table_).lock_tree(TreeMode::alter)); });
    let_others_run();
    carol_.interrupt.begin_statement({.lock_timeout = 1s});
    EXPECT_OK(carol_.lock_tree(TreeMode::alter));  // W8. She would time out if it were not found.
    carol_.release();
  });
}

// Requests that hold something may be part of a cycle, so each has to search.
class LocksWithACrowd : public Locks {
 protected:
  static constexpr uint64_t crowd = 200;
  static constexpr uint64_t most_steps_of_a_search = 15 * crowd;

  Status lock(Client& client, TreeLock& tree, TreeMode mode) {
    return table_.locks.lock_tree(*client.locker, tree, mode, LockWait::wait, client.interrupt);
  }
  void queue(io::TaskGroup& others, TreeLock& held, TreeLock& wanted, TreeMode mode) {
    others.spawn([&, mode] {
      Client client(table_);
      EXPECT_OK(lock(client, held, TreeMode::read));
      EXPECT_OK(lock(client, wanted, mode));
    });
  }
  void expect_a_cheap_deadlock(Client& client, TreeLock& tree) {
    ASSERT_OK(io::sleep_for(2s));  // Until the crowd is between two loans.
    const uint64_t before = table_.locks.search_steps();
    client.interrupt.begin_statement({.lock_timeout = 100ms});
    EXPECT_CODE(lock(client, tree, TreeMode::exclusive), Code::deadlock);
    const uint64_t after_search = table_.locks.search_steps();
    EXPECT_LT(after_search - before, most_steps_of_a_search);
    EXPECT_TRUE(table_.locks.is_waited_for(*client.locker));
    EXPECT_LT(table_.locks.search_steps() - after_search, most_steps_of_a_search);
    client.release();
  }

  TreeLock other_tree_;
};

TEST_F(LocksWithACrowd, ASearchLooksAtTheQueueAndTheHoldersOfATreeOnlyAFewTimes) {
  run([&](io::TaskGroup& others) {
    std::deque<Client> holders;
    for (uint64_t index = 0; index < crowd; ++index) {
      ASSERT_OK(holders.emplace_back(table_).lock_tree(TreeMode::read));
      queue(others, other_tree_, table_.lock, TreeMode::exclusive);
    }
    expect_a_cheap_deadlock(holders.back(), other_tree_);
  });
}

TEST_F(LocksWithACrowd, ReadersWhoWaitDoNotEachLookAtTheQueue) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::exclusive));
    for (uint64_t index = 0; index < crowd; ++index) {
      queue(others, other_tree_, table_.lock, TreeMode::alter);
      queue(others, other_tree_, table_.lock, TreeMode::read);
    }
    expect_a_cheap_deadlock(alice_, other_tree_);
  });
}

TEST_F(LocksWithACrowd, ASearchThroughManyTreesLooksAtAllLockersOnce) {
  std::deque<TreeLock> trees(crowd + 1);
  run([&](io::TaskGroup& others) {
    ASSERT_OK(lock(alice_, trees[0], TreeMode::read));
    for (uint64_t index = 0; index < crowd; ++index) {
      queue(others, trees[index + 1], trees[index], TreeMode::exclusive);
    }
    expect_a_cheap_deadlock(alice_, trees.back());
  });
}

TEST_F(LocksWithACrowd, LargeSearchesTakeTurnsAndASmallOneDoesNotWaitForThem) {
  constexpr uint64_t requests = 2000;
  TreeLock accounts;
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::read));
    for (uint64_t index = 0; index < requests; ++index)
      queue(others, other_tree_, table_.lock, TreeMode::exclusive);
    ASSERT_OK(io::sleep_for(7ms));
    ASSERT_OK(lock(bob_, accounts, TreeMode::read));
    ASSERT_OK(lock(carol_, accounts, TreeMode::read));
    others.spawn([&] { EXPECT_OK(lock(bob_, accounts, TreeMode::exclusive)); });
    ASSERT_OK(io::sleep_for(1ms));
    carol_.interrupt.begin_statement({.lock_timeout = 6ms});
    EXPECT_CODE(lock(carol_, accounts, TreeMode::exclusive), Code::deadlock);
    carol_.release();
    EXPECT_LT(table_.locks.search_steps(), requests * requests / 10);

    // Those who give up pass their turn on.
    for (int index = 0; index < 10; ++index) {
      others.spawn([&] {
        Client client(table_);
        EXPECT_OK(lock(client, other_tree_, TreeMode::read));
        client.interrupt.begin_statement({.lock_timeout = 10ms});
        EXPECT_CODE(client.lock_tree(TreeMode::exclusive), Code::lock_unavailable);
      });
    }
    ASSERT_OK(io::sleep_for(3s));
    alice_.interrupt.begin_statement({.lock_timeout = 2s});
    EXPECT_CODE(lock(alice_, other_tree_, TreeMode::exclusive), Code::deadlock);
    alice_.release();
    bob_.release();
  });
}

TEST_F(LocksWithACrowd, ARequestThatGivesUpDoesNotGoThroughTheQueueForEachReader) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::alter));
    for (uint64_t index = 0; index < crowd; ++index) {
      others.spawn([&] {
        Client client(table_);
        client.interrupt.begin_statement({.lock_timeout = 1s});
        EXPECT_CODE(client.lock_tree(TreeMode::alter), Code::lock_unavailable);
      });
    }
    let_others_run();
    ASSERT_OK(alice_.lock_tree(TreeMode::exclusive));  // The last of all claims.
    for (uint64_t index = 0; index < crowd; ++index) queue(others, other_tree_, table_.lock, TreeMode::read);
    ASSERT_OK(io::sleep_for(2s));
    alice_.release();
  });
  EXPECT_LT(table_.lock.admission_steps(), 5 * crowd * crowd);
}

TEST_F(LocksWithACrowd, CyclesThatOneRequestClosesHaveOneVictim) {
  int victims = 0;
  const auto truncate = [&](Client& client, TreeLock& tree) {
    victims += lock(client, tree, TreeMode::exclusive).is(Code::deadlock) ? 1 : 0;
    client.release();
  };
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::read));
    for (uint64_t index = 0; index < 2 * crowd; ++index) {
      others.spawn([&] {
        Client client(table_);
        EXPECT_OK(lock(client, other_tree_, TreeMode::read));
        truncate(client, table_.lock);
      });
    }
    ASSERT_OK(io::sleep_for(1ms));  // Their searches come before hers.
    truncate(alice_, other_tree_);
  });
  EXPECT_EQ(victims, 1);
}

TEST_F(LocksWithACrowd, TheOrderOfAQueueAloneMakesNoDeadlock) {
  int victims = 0;
  const auto finish = [&](Client& client, const Status& status) {
    victims += status.is(Code::deadlock) ? 1 : 0;
    client.release();
  };
  run([&](io::TaskGroup& others) {
    ASSERT_OK(lock(alice_, other_tree_, TreeMode::read));
    ASSERT_OK(carol_.lock_row(1));
    others.spawn([&] { finish(bob_, lock(bob_, other_tree_, TreeMode::exclusive)); });
    let_others_run();
    others.spawn(
        [&] { finish(carol_, lock(carol_, other_tree_, TreeMode::alter)); });  // No holder is in her way.
    let_others_run();
    finish(alice_, alice_.lock_row(1));
  });
  EXPECT_EQ(victims, 0);
}

TEST_F(Locks, SharersOfATreeDoNotStarveAWriter) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::no_writers));
    ASSERT_OK(carol_.lock_tree(TreeMode::no_writers, LockWait::no_wait));
    carol_.release();
    others.spawn([&] { EXPECT_OK(bob_.lock_row(1)); });
    let_others_run();
    EXPECT_TRUE(carol_.lock_tree(TreeMode::no_writers, LockWait::no_wait).is(Code::lock_unavailable));
    alice_.release();
  });
}

TEST_F(Locks, RandomRequestsForTreesAllEndAndExcludeEachOther) {
  // By mode, from `read` on.
  constexpr std::array<std::string_view, 6> conflicts = {".....X", "...XXX", "..XXXX",
                                                         ".XX.XX", ".XXXXX", "XXXXXX"};
  struct Held {
    const Client* client;
    uint64_t tree;
    uint64_t mode;
  };
  std::array<TreeLock, 3> trees;
  std::vector<Held> holds;
  std::mt19937_64 random(1);
  const auto transact = [&](Client& client) {
    for (int step = 0; step < 3; ++step) {
      const Held wanted{&client, random() % trees.size(), std::min(random() % 6, random() % 12)};
      const Status status =
          table_.locks.lock_tree(*client.locker, trees.at(wanted.tree),
                                 static_cast<TreeMode>(wanted.mode + 1), LockWait::wait, client.interrupt);
      if (status.is(Code::deadlock)) break;
      EXPECT_OK(status);
      for (const Held& other : holds)
        EXPECT_FALSE(other.client != &client && other.tree == wanted.tree &&
                     conflicts.at(other.mode)[wanted.mode] == 'X');
      holds.push_back(wanted);
      EXPECT_OK(io::sleep_for(std::chrono::milliseconds(random() % 10)));
    }
    std::erase_if(holds, [&](const Held& hold) { return hold.client == &client; });
    client.release();
  };
  run([&](io::TaskGroup& others) {
    for (int index = 0; index < 6; ++index) {
      others.spawn([&] {
        Client client(table_);
        for (int round = 0; round < 500; ++round) transact(client);
      });
    }
  });
}

TEST_F(LocksWithABan, ThoseWhomItKeepsOutShareOneSearch) {
  constexpr uint64_t crowd = 200;
  TreeLock accounts;
  run([&](io::TaskGroup& others) {
    std::deque<Client> holders;
    std::deque<Client> kept_out;
    Client slow(table_);
    others.spawn([&] {
      ASSERT_OK(io::sleep_for(20ms));  // Between the first attempt and the second.
      for (uint64_t index = 0; index < crowd; ++index) {
        ASSERT_OK(holders.emplace_back(table_).lock_tree(TreeMode::read));
        ASSERT_OK(kept_out.emplace_back(table_).lock_tree(TreeMode::read));
      }
    });
    ban(slow, others);
    for (Client& client : kept_out) {
      client.release();
      client.locker->priority = nullptr;
      others.spawn([&] {
        EXPECT_OK(table_.locks.lock_tree(*client.locker, accounts, TreeMode::read, LockWait::wait,
                                         client.interrupt));
        EXPECT_OK(client.lock_tree(TreeMode::read));
        client.release();
      });
    }
    let_others_run();
    const uint64_t before = table_.locks.search_steps();
    ASSERT_OK(io::sleep_for(100ms));
    EXPECT_THAT(table_.locks.search_steps() - before,
                testing::AllOf(testing::Gt(crowd), testing::Lt(15 * crowd)));
    holders.clear();
    bob_.release();
    others.join();
  });
}

TEST_F(Locks, OfTwoHoldersWhoWantTheTreeForThemselvesTheSecondFails) {
  run([&](io::TaskGroup& others) {
    ASSERT_OK(alice_.lock_tree(TreeMode::read));
    ASSERT_OK(bob_.lock_tree(TreeMode::read));
    others.spawn([&] { EXPECT_OK(alice_.lock_tree(TreeMode::exclusive)); });
    let_others_run();
    EXPECT_TRUE(table_.locks.is_waited_for(*bob_.locker));
    EXPECT_FALSE(table_.locks.is_waited_for(*alice_.locker));
    bob_.interrupt.begin_statement({.lock_timeout = 1s});
    EXPECT_CODE(bob_.lock_tree(TreeMode::exclusive), Code::deadlock);
    bob_.release();
  });
}

TEST_F(Locks, OfManyHoldersWhoWantTheTreeForThemselvesAllButOneFailWithoutASearch) {
  constexpr int crowd = 300;
  int deadlocks = 0;
  run([&](io::TaskGroup& others) {
    std::deque<Client> holders;
    for (int index = 0; index < crowd; ++index)
      ASSERT_OK(holders.emplace_back(table_).lock_tree(TreeMode::read));
    for (Client& holder : holders) {
      others.spawn([&] {
        deadlocks += holder.lock_tree(TreeMode::exclusive).is(Code::deadlock) ? 1 : 0;
        holder.release();
      });
    }
    others.join();
  });
  EXPECT_EQ(deadlocks, crowd - 1);
  EXPECT_EQ(table_.locks.search_steps(), 0U);
}

TEST_F(Locks, EveryDeadlockOverSeveralTreesAndAllModesIsBroken) {
  std::array<TreeLock, 3> trees;
  int deadlocks = 0;
  run([&](io::TaskGroup& others) {
    for (int index = 0; index < 10; ++index) {
      others.spawn([&, index] {
        io::Random random(index);
        for (int round = 0; round < 100; ++round) {
          Client client(table_);
          client.interrupt.begin_statement({.lock_timeout = 60s});
          Status status;
          for (int step = 0; step < 3 && status.ok(); ++step) {
            TreeLock& tree = trees[random.below(trees.size())];
            const auto mode = static_cast<TreeMode>(1 + random.below(5));
            status = table_.locks.lock_tree(*client.locker, tree, mode, LockWait::wait, client.interrupt);
            ASSERT_OK(io::sleep_for(1ms * random.below(8)));
          }
          ASSERT_TRUE(status.ok() || status.is(Code::deadlock));
          deadlocks += status.ok() ? 0 : 1;
        }
      });
    }
  });
  EXPECT_GT(deadlocks, 0);
}

TEST(LockStress, ThreadsExcludeEachOtherAndEveryDeadlockIsBroken) {
  constexpr int clients = 12;
  constexpr int rounds = 300;
  Table table;
  std::array<int, 6> counters{};  // Guarded by nothing but the locks under test.
  const auto add_to_two_rows = [&](Client& client, io::Random& random) -> Status {
    const std::array rows{random.below(counters.size()), random.below(counters.size())};
    if (random.chance(0.02)) RETURN_IF_ERROR(client.lock_tree(TreeMode::all_rows));
    for (const size_t row : rows) RETURN_IF_ERROR(client.lock_row(static_cast<int>(row)));
    const int before = counters[rows[0]];
    if (random.chance(0.2)) io::yield();
    counters[rows[0]] = before + 1;
    ++counters[rows[1]];
    return {};
  };
  io::RealEnvironment environment({.workers = 4});
  io::TaskGroup tasks(environment);
  for (int index = 0; index < clients; ++index) {
    tasks.spawn_on(index, [&, index] {
      io::Random random(index);
      Client client(table);
      for (int done = 0; done < rounds; client.release()) {
        const Status status = add_to_two_rows(client, random);
        ASSERT_TRUE(status.ok() || status.is(Code::deadlock));
        done += status.ok() ? 1 : 0;
      }
    });
  }
  tasks.join();
  EXPECT_EQ(std::accumulate(counters.begin(), counters.end(), 0), 2 * clients * rounds);
}

}  // namespace
}  // namespace spillway::txn
