#include "pgwire/queries/queued_record.h"

#include <array>
#include <vector>

#include "base/memory_account.h"
#include "base/preload.h"

namespace spillway::pgwire {
namespace {

constexpr size_t most_spare_rooms = 1024;

struct alignas(QueuedRecord) Room {
  std::array<std::byte, sizeof(QueuedRecord)> bytes;
};

// All are alike, so the machines of a simulation may share them.
thread_local std::vector<std::unique_ptr<Room>> spare_rooms;

Room* borrow_room() {
  if (spare_rooms.empty()) [[unlikely]] {
    const ChargedTo nobody(nullptr);
    return std::make_unique_for_overwrite<Room>().release();
  }
  Room* const room = spare_rooms.back().release();
  spare_rooms.pop_back();
  if (!spare_rooms.empty()) preload_object(*spare_rooms.back());
  return room;
}

}  // namespace

QueuedRecord::Loan QueuedRecord::make(txn::FetchQueue& queue, Prepared& prepared, Bytes messages) {
  return Loan(new (borrow_room()) QueuedRecord{
      txn::FetchRequest(queue), PipelineRunner(prepared, messages, PipelineRunner::least_lookahead)});
}

void QueuedRecord::GiveBack::operator()(QueuedRecord* record) const {
  std::destroy_at(record);
  const ChargedTo nobody(nullptr);
  std::unique_ptr<Room> room(static_cast<Room*>(static_cast<void*>(record)));
  if (spare_rooms.size() < most_spare_rooms) spare_rooms.push_back(std::move(room));
}

}  // namespace spillway::pgwire
