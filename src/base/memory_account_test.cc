#include "base/memory_account.h"

#include <gtest/gtest.h>

#include <deque>
#include <thread>
#include <vector>

#include "base/ids.h"

namespace spillway {
namespace {

std::shared_ptr<UserMemory> new_user(MemoryRank rank) { return std::make_shared<UserMemory>(rank); }

class Client {
 public:
  explicit Client(std::shared_ptr<UserMemory> user) : account_(MemoryAccount::open(std::move(user))) {}

  MemoryAccount* operator->() const { return account_.get(); }

  bool take(size_t bytes) {
    const ChargedTo connection(account_.get());
    return held_.try_resize(held_.bytes() + bytes, MemoryNeed::refusable);
  }
  // Returns how much it then holds.
  size_t take_all() {
    while (take(16 * KiB)) {
    }
    return held_.bytes();
  }

 private:
  MemoryAccount::Handle account_;
  MemoryReservation held_;
};

// Each takes 32 KiB.
std::vector<Client> connect_until_refused(const std::shared_ptr<UserMemory>& user) {
  std::vector<Client> clients;
  while (clients.emplace_back(user)->has_room_to_begin()) EXPECT_TRUE(clients.back().take(32 * KiB));
  return clients;
}

TEST(MemoryAccount, AGreedyConnectionLeavesRoomForItsUserAndAGreedyUserForOthers) {
  const auto analyst = new_user(MemoryRank::reader);
  std::vector<Client> greedy;
  EXPECT_NEAR(greedy.emplace_back(analyst).take_all(), 96 * MiB, 1 * MiB);
  EXPECT_NEAR(greedy.emplace_back(analyst).take_all(), 24 * MiB, 1 * MiB);
  for (int more = 0; more < 20; ++more) EXPECT_GE(greedy.emplace_back(analyst).take_all(), 128 * KiB);
  EXPECT_LT(analyst->used_bytes(), 131 * MiB);
  EXPECT_GT(Client(new_user(MemoryRank::reader)).take_all(), 45 * MiB);
}

TEST(MemoryAccount, TheLedgerConnectsInThousandsBesideAReaderThatHasAllThatItCanGet) {
  const auto analyst = new_user(MemoryRank::reader);
  std::vector<Client> greedy = connect_until_refused(analyst);
  for (Client& client : greedy) client.take_all();
  EXPECT_GT(connect_until_refused(new_user(MemoryRank::writer)).size(), 3000);
}

TEST(MemoryAccount, NoNumberOfUsersTakesTheRoomOfTheAdministrator) {
  std::vector<std::vector<Client>> users;
  for (int count = 0; count < 50; ++count) {
    for (Client& client : users.emplace_back(connect_until_refused(new_user(MemoryRank::writer))))
      client.take_all();
  }
  Client administrator(new_user(MemoryRank::administrator));
  EXPECT_TRUE(administrator->has_room_to_begin());
  EXPECT_GT(administrator.take_all(), 2 * MiB);
  EXPECT_LE(MemoryAccount::bytes_of_process(), raw(MemoryNeed::vital));
}

TEST(MemoryAccount, TheAdministratorKeepsItsRoomAndNoMoreWhenOthersAreOverdrawn) {
  const MemoryAccount::Handle reader = MemoryAccount::open(new_user(MemoryRank::reader));
  MemoryReservation overdraft;
  {
    const ChargedTo connection(reader.get());
    overdraft.resize(2 * raw(MemoryNeed::vital));
  }
  EXPECT_FALSE(Client(new_user(MemoryRank::writer))->has_room_to_begin());
  const auto administrator = new_user(MemoryRank::administrator);
  Client first(administrator);
  ASSERT_TRUE(first.take(32 * KiB));
  EXPECT_TRUE(first->has_room_to_begin());
  EXPECT_GT(first.take_all(), 2 * MiB);
  std::vector<Client> more;
  while (more.emplace_back(administrator).take_all() > 0) ASSERT_LE(administrator->used_bytes(), 8 * MiB);
}

TEST(MemoryAccount, OnlyAConnectionThatGrowsIsOverdrawnWhenOthersTakeTheRoom) {
  Client client(new_user(MemoryRank::writer));
  ASSERT_TRUE(client.take(50 * MiB));
  EXPECT_FALSE(client->is_overdrawn(4 * KiB));
  MemoryReservation others;
  others.resize(200 * MiB);
  EXPECT_FALSE(client->is_overdrawn(4 * KiB));
  client->charge(8 * KiB);
  EXPECT_TRUE(client->is_overdrawn(4 * KiB));
  client->credit(8 * KiB);
}

TEST(MemoryAccount, HolesCountAgainstTheUserWhoseBlocksKeepThem) {
  constexpr size_t block_bytes = 1 * KiB;
  const auto analyst = new_user(MemoryRank::reader);
  const Client client(analyst);
  const auto free_blocks = [&](bool is_eighth) {
    for (uintptr_t address = 0; address < 64 * MiB; address += block_bytes) {
      if ((address % (8 * block_bytes) == 0) != is_eighth) continue;
      client->unwatch_block(address, block_bytes);
      client->credit(with_rounding(block_bytes));
    }
  };
  for (uintptr_t address = 0; address < 64 * MiB; address += block_bytes) {
    client->charge(with_rounding(block_bytes));
    client->watch_block(address, block_bytes);
  }
  free_blocks(false);
  EXPECT_NEAR(analyst->used_bytes(), 48 * MiB, 1 * MiB);
  EXPECT_NEAR(MemoryAccount::bytes_of_process(), 48 * MiB, 1 * MiB);
  EXPECT_FALSE(client->has_room(64 * MiB, MemoryNeed::refusable));
  free_blocks(true);
  EXPECT_LT(analyst->used_bytes(), 1 * MiB);
}

TEST(MemoryAccount, UsersWhoShareAPageDoNotCountItTwice) {
  constexpr size_t block_bytes = 4 * KiB;
  std::deque<Client> clients;
  for (int count = 0; count < 16; ++count) clients.emplace_back(new_user(MemoryRank::writer));
  const auto client_at = [&](uintptr_t address) -> Client& {
    return clients[address / block_bytes % clients.size()];
  };
  for (uintptr_t address = 0; address < 64 * MiB; address += block_bytes) {
    client_at(address)->charge(with_rounding(block_bytes));
    client_at(address)->watch_block(address, block_bytes);
  }
  EXPECT_NEAR(MemoryAccount::bytes_of_process(), 72 * MiB, 1 * MiB);
  EXPECT_TRUE(clients.front()->has_room(120 * MiB, MemoryNeed::refusable));
  for (uintptr_t address = 0; address < 64 * MiB; address += block_bytes) {
    client_at(address)->unwatch_block(address, block_bytes);
    client_at(address)->credit(with_rounding(block_bytes));
  }
}

TEST(MemoryAccount, AUserWhoKeepsManyHolesGetsNoGrace) {
  constexpr size_t block_bytes = 64;
  const Client client(new_user(MemoryRank::writer));
  EXPECT_FALSE(client->is_overdrawn(4 * KiB));
  client->charge(1 * KiB);
  for (uintptr_t address = 0; address < 300 * MiB; address += 64 * KiB)
    client->watch_block(address, block_bytes);
  EXPECT_TRUE(client->is_overdrawn(4 * KiB));
  for (uintptr_t address = 0; address < 300 * MiB; address += 64 * KiB)
    client->unwatch_block(address, block_bytes);
  EXPECT_FALSE(client->is_overdrawn(4 * KiB));
  client->credit(1 * KiB);
}

TEST(MemoryAccount, BlocksThatOutliveTheirConnectionCountUntilOtherThreadsFreeThem) {
  const auto user = new_user(MemoryRank::writer);
  for (int round = 0; round < 300; ++round) {
    std::vector<std::jthread> threads;
    const MemoryAccount::Handle account = MemoryAccount::open(user);
    account->charge(4 * 100 * KiB);
    EXPECT_EQ(user->used_bytes(), 400 * KiB);
    for (int count = 0; count < 4; ++count) {
      threads.emplace_back([owner = account.get()] {
        for (int block = 0; block < 100; ++block) owner->credit(1 * KiB);
      });
    }
  }
  EXPECT_EQ(user->used_bytes(), 0);
  EXPECT_EQ(MemoryAccount::bytes_of_process(), 0);
}

}  // namespace
}  // namespace spillway
