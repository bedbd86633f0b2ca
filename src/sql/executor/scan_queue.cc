#include "sql/executor/scan_queue.h"

#include "base/memory_account.h"
#include "base/units.h"
#include "io/tasks/task.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t plenty_bytes = 32 * MiB;
constexpr long turns_for_each_user = 64;
constexpr io::Duration pause_between_tries = std::chrono::milliseconds(50);
constexpr int most_tries = 200;

}  // namespace

ScanQueue::Turn ScanQueue::wait_for_turn(const User& user) {
  if (user.access != Access::read_only) return nullptr;
  for (int tries = 0; tries < most_tries && !has_memory_for(plenty_bytes, MemoryNeed::refusable); ++tries) {
    if (Turn turn = try_take_turn(user.name)) return turn;
    if (!io::sleep_for(pause_between_tries).ok()) io::yield();
    check_for_interrupts();
  }
  return nullptr;
}

ScanQueue::Turn ScanQueue::try_take_turn(const std::string& user) {
  const ChargedTo nobody(nullptr);
  const std::lock_guard held(mutex_);
  std::shared_ptr<int>& turns = turns_of_user_[user];
  if (!turns) turns = std::make_shared<int>();
  return turns.use_count() <= turns_for_each_user ? turns : nullptr;
}

}  // namespace spillway::sql
