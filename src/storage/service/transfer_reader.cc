#include "storage/service/transfer_reader.h"

#include <algorithm>
#include <memory>
#include <mutex>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// Transfers begin a read while fewer than this are under way, misses included.
constexpr size_t busy_reads = 32;
constexpr size_t busy_reads_beside_log = 6;
constexpr size_t reads_that_transfers_always_get = 2;

constexpr int most_turns_between_two_of_a_transfer = 20;
// Another store may have the page at once.
constexpr io::Duration longest_wait_for_redo = 200ms;

}  // namespace

TransferReader::TransferReader(io::Environment& environment, PageReader& reader, const Provenance& provenance,
                               SlowStorage& slow_storage, StoreRole role)
    : environment_(environment),
      reader_(reader),
      provenance_(provenance),
      slow_storage_(slow_storage),
      busy_reads_(role == StoreRole::beside_keeper ? busy_reads_beside_log : busy_reads) {}

Status TransferReader::give_way_to(absl::FunctionRef<Status()> miss) {
  ++misses_;
  Status status = miss();
  --misses_;
  read_ended_.notify();
  return status;
}

Status TransferReader::read(std::span<const page::WantedPage> pages, size_t store_count,
                            io::Deadline deadline, page::Images& images) {
  Status failure;
  io::Instant last_leaves_at;
  io::TaskGroup reads(environment_);
  const Status begun =
      begin_reads(pages, store_count, deadline, [&](const page::WantedPage& wanted, io::Instant leaves_at) {
        last_leaves_at = leaves_at;
        ++reads_;
        reads.spawn([&, wanted] {
          if (Status status = read_image(wanted, images); !status.ok()) failure = std::move(status);
          --reads_;
          read_ended_.notify();
        });
      });
  reads.join();
  RETURN_IF_ERROR(io::sleep_until(last_leaves_at));
  return begun.ok() ? failure : begun;
}

Status TransferReader::begin_reads(std::span<const page::WantedPage> pages, size_t store_count,
                                   io::Deadline deadline,
                                   absl::FunctionRef<void(const page::WantedPage&, io::Instant)> begin) {
  RETURN_IF_ERROR(next_batch_.lock_until(deadline));
  const std::lock_guard our_turn(next_batch_, std::adopt_lock);
  for (const page::WantedPage& wanted : pages) {
    if (io::now() > deadline) return error(Code::timed_out, "the store is busy with misses");
    RETURN_IF_ERROR(read_ended_.wait_until(deadline, [this] {
      return reads_ < reads_that_transfers_always_get || reads_ + misses_ < busy_reads_;
    }));
    if (slow_storage_.is_on()) RETURN_IF_ERROR(wait_for_a_spare_turn(store_count));
    begin(wanted, slow_storage_.is_on() ? slow_storage_.book_page(store_count) : io::Instant());
  }
  return {};
}

Status TransferReader::wait_for_a_spare_turn(size_t store_count) {
  constexpr io::Duration booking_horizon = SlowStorage::booking_horizon;
  const io::Deadline patience =
      io::after(slow_storage_.time_for_a_page(store_count) * most_turns_between_two_of_a_transfer);
  while (slow_storage_.next_turn() > io::now() + booking_horizon && io::now() < patience) {
    // Waking a little later than need be lets one wake-up begin several reads.
    RETURN_IF_ERROR(io::sleep_until(std::min(slow_storage_.next_turn() - booking_horizon * 3 / 4, patience)));
  }
  return {};
}

Status TransferReader::read_image(const page::WantedPage& wanted, page::Images& images) {
  const auto page = std::make_unique_for_overwrite<page::Page>();
  const Status read =
      reader_.read_latest(wanted.id, wanted.at_least, *page, io::after(longest_wait_for_redo));
  // The reader has reported any damage, and one bad page must not keep a refill from ending.
  if (read.is(Code::not_found) || read.is(Code::corrupt)) return {};
  RETURN_IF_ERROR(read);
  const bool is_usable = page->kind() != page::Kind::free && page->expect(wanted.id, page->lsn()).ok();
  const log::TimelinePoint& point = provenance_.point();
  if (is_usable && !page->is_confidential())
    page->write_image(images.add({raw(point.timeline), point.position}));
  return {};
}

}  // namespace spillway::storage
