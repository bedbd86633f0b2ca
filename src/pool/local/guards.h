// Guards are the only way to a page. All of them move, and none copies.
//   U1. A pinned page stays resident. Pins may be held across a suspension. But a standby's replay drops a
//       slice whatever its pins, so there a slice is had only under a latch, from BufferPool::await_shared().
//   U2. A latched page stays resident too, so a latch may outlive the pin that it came from. It is a
//       spin latch: never hold one across a suspension, and never take the same one twice.
//   U3. A slice moves to another frame when it is widened, grows, or its slab is swept. Keep no pointer
//       beyond the latch, or beyond BufferPool::make_room().
//   U4. Nobody marks a page dirty. Its LSN tells the pool all that it needs to know.
#pragma once

#include <memory>
#include <mutex>

#include "pool/local/directory.h"

namespace spillway::pool {

class SharedPage {
 public:
  SharedPage() = default;
  explicit SharedPage(Entry& entry) : entry_(&entry, Unlatch{entry.latch.try_announce_reader()}) {
    const bool is_announced = entry_.get_deleter().announcement != nullptr;
    if (!is_announced) entry.latch.lock_shared();
    if (!entry.residence.is_resident()) return;
    const page::Page& page = *entry.residence.page();
    page.prefetch_fences();
    // Inner pages are read by everyone, and written only by splits and merges.
    if (!is_announced && page.level() > 0) entry.latch.favour_readers();
  }

  explicit operator bool() const { return entry_ != nullptr; }
  const page::Page& operator*() const { return *entry_->residence.page(); }
  const page::Page* operator->() const { return entry_->residence.page(); }
  void release() { entry_.reset(); }

 private:
  struct Unlatch {
    PageLatch::Announcement* announcement;
    void operator()(Entry* entry) const {
      if (announcement == nullptr) return entry->latch.unlock_shared();
      announcement->store(nullptr, std::memory_order_release);
    }
  };

  std::unique_ptr<Entry, Unlatch> entry_;
};

class ExclusivePage {
 public:
  ExclusivePage() = default;
  explicit ExclusivePage(Entry& entry) : entry_(&entry) { entry.latch.lock(); }
  ExclusivePage(Entry& entry, std::adopt_lock_t /*latched*/) : entry_(&entry) {}

  explicit operator bool() const { return entry_ != nullptr; }
  bool is_resident() const { return entry_->residence.is_resident(); }
  page::Page& operator*() const { return *entry_->residence.page(); }
  page::Page* operator->() const { return entry_->residence.page(); }
  void release() { entry_.reset(); }

 private:
  struct Unlatch {
    void operator()(Entry* entry) const { entry->latch.unlock(); }
  };

  std::unique_ptr<Entry, Unlatch> entry_;
};

class PinnedPage {
 public:
  PinnedPage() = default;
  PinnedPage(PageId id, Entry& entry) : id_(id), entry_(&entry) {
    CHECK(entry.pins.fetch_add(1, std::memory_order_relaxed) != UINT16_MAX);
  }

  explicit operator bool() const { return entry_ != nullptr; }
  PageId id() const { return id_; }
  SharedPage shared() const { return SharedPage(*entry_); }
  ExclusivePage exclusive() const { return ExclusivePage(*entry_); }
  void release() { entry_.reset(); }

 private:
  // An evictor reads the count under the exclusive latch, and every pinner takes the latch before
  // it relies on its pin, so the latch orders the two.
  struct Unpin {
    void operator()(Entry* entry) const { CHECK(entry->pins.fetch_sub(1, std::memory_order_relaxed) != 0); }
  };

  PageId id_{};
  std::unique_ptr<Entry, Unpin> entry_;
};

}  // namespace spillway::pool
