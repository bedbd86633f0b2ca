#include "pgwire/queries/queued_record.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/memory_account.h"
#include "base/preload.h"

namespace spillway::pgwire {
namespace {

constexpr size_t most_spare_rooms = 1024;

struct alignas(QueuedRecord) Room {
  std::array<std::byte, sizeof(QueuedRecord)> bytes;
  MemoryReservation memory;
};

// All are alike, so the machines of a simulation may share them.
thread_local std::vector<std::unique_ptr<Room>> spare_rooms;
thread_local size_t fewest_spare_rooms = 0;

Room* borrow_room() {
  if (spare_rooms.empty()) [[unlikely]] {
    const ChargedTo nobody(nullptr);
    auto room = std::make_unique_for_overwrite<Room>();
    room->memory.resize(with_rounding(sizeof(Room)));
    return room.release();
  }
  Room* const room = spare_rooms.back().release();
  spare_rooms.pop_back();
  fewest_spare_rooms = std::min(fewest_spare_rooms, spare_rooms.size());
  if (!spare_rooms.empty()) preload_object(*spare_rooms.back());
  return room;
}

}  // namespace

QueuedRecord::Loan QueuedRecord::make(txn::FetchQueue& queue, Prepared& prepared, Bytes messages) {
  return Loan(new (borrow_room()) QueuedRecord{
      txn::FetchRequest(queue), PipelineRunner(prepared, messages, PipelineRunner::least_lookahead)});
}

void QueuedRecord::free_unused_rooms() {
  spare_rooms.erase(spare_rooms.begin(), spare_rooms.begin() + fewest_spare_rooms);
  fewest_spare_rooms = spare_rooms.size();
}

void QueuedRecord::GiveBack::operator()(QueuedRecord* record) const {
  std::destroy_at(record);
  const ChargedTo nobody(nullptr);
  std::unique_ptr<Room> room(static_cast<Room*>(static_cast<void*>(record)));
  if (spare_rooms.size() < most_spare_rooms) spare_rooms.push_back(std::move(room));
}

}  // namespace spillway::pgwire
