// SpillingList is a list of work that grows and shrinks at its end. It is in memory while its grant lasts,
// and then in a temporary file. Unlike a TupleStore, it may outlive its statement. Read it in order: going to
// another run of the file costs a read of that run.
#pragma once

#include <algorithm>
#include <bit>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/codec.h"
#include "sql/executor/spill_file.h"
#include "sql/executor/workspace.h"
#include "sql/settings/settings.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

// Where a session's lists spill, and on whose account.
struct SpillPlace {
  Workspace& workspace;
  const Settings& settings;
};

// An item may point to what outlives its list. Only this process reads the file.
inline uintptr_t packed_pointer(const void* pointer) { return std::bit_cast<uintptr_t>(pointer); }
template <typename T>
const T* unpack_pointer(Decoder& in) {
  return std::bit_cast<const T*>(in.get<uintptr_t>());
}

// An Item has heap_bytes(), pack(Encoder&) and a static unpack(Decoder&).
template <typename Item>
class SpillingList {
 public:
  size_t size() const { return spilled_ + recent_.size(); }
  bool empty() const { return size() == 0; }

  // If the disk fails this, the item is in the list all the same.
  void push_back(Item item, const SpillPlace& place) {
    const size_t bytes = bytes_for(item);
    recent_.push_back(std::move(item));
    if (!overflow_ && (unasked_bytes_ += bytes) < run_bytes) return;
    if (!overflow_) overflow_ = std::make_unique<Overflow>(place.workspace);
    if (!overflow_->memory.try_use(bytes, memory_limit_bytes)) spill(place);
  }

  // It holds until the next call.
  const Item& at(size_t index) const { return index >= spilled_ ? recent_[index - spilled_] : load(index); }
  // For an item that will not be read again.
  Item take(size_t index) { return std::move(index >= spilled_ ? recent_[index - spilled_] : load(index)); }

  void truncate(size_t count) {
    CHECK(count <= size());
    recent_.erase(recent_.begin() + static_cast<ptrdiff_t>(count - std::min(count, spilled_)), recent_.end());
    if (count == 0) {
      overflow_.reset();
      spilled_ = unasked_bytes_ = 0;
      if (recent_.capacity() > idle_capacity) recent_.shrink_to_fit();
    } else if (count < spilled_) {
      spilled_ = count;
      while (overflow_->runs.back().first >= count) overflow_->runs.pop_back();
      overflow_->loaded.clear();
    }
  }

 private:
  static constexpr size_t run_bytes = 64 * KiB;
  static constexpr size_t memory_limit_bytes = 32 * MiB;
  static constexpr size_t idle_capacity = 64;

  // It ends where the next begins, even if more of its items are in the file.
  struct SpilledRun {
    size_t first;
    SpillFile::Extent extent;
  };

  struct Overflow {
    explicit Overflow(Workspace& workspace) : memory(workspace) {}

    MemoryGrant memory;
    std::optional<SpillFile> file;
    std::vector<SpilledRun> runs;
    size_t first_loaded = 0;
    std::vector<Item> loaded;
  };

  // A vector that grows needs room for its items twice.
  static size_t bytes_for(const Item& item) { return 2 * sizeof(Item) + item.heap_bytes(); }

  void spill(const SpillPlace& place) {
    std::optional<SpillFile>& file = overflow_->file;
    if (!file) file.emplace(place.workspace.temporary_space(), place.settings.user());
    std::vector<SpilledRun> written;
    std::string packed;
    for (size_t next = 0; next < recent_.size();) {
      const size_t first = next;
      for (size_t bytes = 0; next < recent_.size() && bytes < run_bytes; ++next) {
        packed.clear();
        Encoder out(packed);
        recent_[next].pack(out);
        file->append({.payload = packed});
        bytes += bytes_for(recent_[next]);
      }
      written.push_back({spilled_ + first, file->finish_run()});
      check_for_interrupts(static_cast<int32_t>(next - first));
    }
    overflow_->runs.insert(overflow_->runs.end(), written.begin(), written.end());
    spilled_ += std::exchange(recent_, {}).size();
    overflow_->memory.release();
  }

  Item& load(size_t index) const {
    const SpilledRun& run =
        *std::prev(std::ranges::upper_bound(overflow_->runs, index, {}, &SpilledRun::first));
    if (overflow_->loaded.empty() || overflow_->first_loaded != run.first) {
      std::vector<Item> items;
      for (SpillFile::Reader reader(overflow_->file.value(), run.extent); reader.next();) {
        Decoder in(reader.record().payload);
        items.push_back(Item::unpack(in));
      }
      overflow_->loaded = std::move(items);
      overflow_->first_loaded = run.first;
    }
    return overflow_->loaded.at(index - run.first);
  }

  std::vector<Item> recent_;  // Those after the ones in the file.
  size_t spilled_ = 0;
  size_t unasked_bytes_ = 0;  // A short list needs no grant.
  std::unique_ptr<Overflow> overflow_;
};

}  // namespace spillway::sql
