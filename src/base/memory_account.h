// Who holds the primary's memory, and who may have more. Each connection has a MemoryAccount. The heap
// charges every block to the account of the task that allocates it (sql/types/counted_heap.cc), so new
// code is counted without doing anything. docs/reference/memory.md has the whole picture. Any thread may call
// these.
//   MA1. A block stays charged to its account until it is freed, by whatever task, even after the
//        connection has gone.
//   MA2. A share is a fraction of what the others leave: a user's of the process, and a connection's of
//        its user's. So nobody can take the last of it, however many there are.
//   MA3. The first small_bytes of each connection are shared out apart, under a higher ceiling. So large
//        statements cannot starve small ones or keep clients out, and the last room is the administrator's.
//   MA4. An account that neither grows nor shrinks by more than a few kilobytes touches nothing shared.
//   MA5. The holes around the blocks count too, since the allocator cannot give them back. The process counts
//        each hole once, and every user pays for those around its own blocks. So whoever fragments the heap
//        is the one who runs out.
//   MA6. What a connection was granted as spillable counts as another's when it asks for memory that it
//        cannot do without. So it has room for the buffers with which it spills, though its share has shrunk
//        since.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/latch.h"
#include "base/lazy_memory.h"
#include "base/units.h"

namespace spillway {

// How badly memory is needed. The value is how full the request may leave the process's budget.
enum class MemoryNeed : size_t {
  spillable = 192 * MiB,  // Otherwise the work goes on, more slowly.
  refusable = 256 * MiB,  // Otherwise a statement fails.
  vital = 288 * MiB,      // Otherwise a client is turned away, or others must wait.
};

// Decides the size of a user's shares. A stranger has not logged in yet.
enum class MemoryRank : uint8_t { stranger, reader, writer, administrator };

class PinnedPages;

// What all connections of one user hold together.
class UserMemory {
 public:
  explicit UserMemory(MemoryRank rank);

  size_t used_bytes() const { return small_bytes_ + large_bytes_ + hole_bytes(); }

 private:
  friend class MemoryAccount;

  PinnedPages& pinned_pages() const { return *reinterpret_cast<PinnedPages*>(pinned_pages_.data()); }
  size_t hole_bytes() const;

  const MemoryRank rank_;
  const LazyMemory pinned_pages_;  // Most users touch little of it.
  alignas(cache_line_bytes) std::atomic<size_t> small_bytes_ = 0;
  std::atomic<size_t> large_bytes_ = 0;
  std::atomic<size_t> watched_bytes_ = 0;
};

class alignas(cache_line_bytes) MemoryAccount {
 public:
  static constexpr size_t small_bytes = 128 * KiB;

  struct Close {
    void operator()(MemoryAccount* account) const { account->close(); }
  };
  using Handle = std::unique_ptr<MemoryAccount, Close>;

  static Handle open(std::shared_ptr<UserMemory> user);
  // Of all accounts with their holes, and of the reservations that have no account.
  static size_t bytes_of_process();
  // Then nobody keeps a buffer that it is not using.
  static bool is_process_crowded() { return bytes_of_process() > static_cast<size_t>(MemoryNeed::spillable); }
  // Each thread has a page open for each size of block, which is no client's doing. Call it before they start.
  static void tolerate_holes_of(size_t workers);

  // These only count. Refusing is for the caller, at a place where it can fail.
  void charge(size_t bytes) {
    if (used_bytes_.fetch_add(bytes) + bytes > drawn_bytes_.load()) [[unlikely]] {
      settle();
    }
  }
  void credit(size_t bytes) {
    if (used_bytes_.fetch_sub(bytes) - bytes < settle_below_bytes_.load()) [[unlikely]] {
      settle();
    }
  }

  // Tells the user and the process of all that it has freed, however little that is (MA4).
  void settle();

  // For an allocator, about a block that is charged here (MA5).
  void watch_block(uintptr_t address, size_t bytes);
  void unwatch_block(uintptr_t address, size_t bytes);  // Before the credit.
  // Whether what it allocates now is likely to lie among many other blocks of its own, beside so many bytes
  // that will outlive it anyway.
  bool holds_much(size_t lasting_bytes = 0) const;

  size_t used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  bool has_room(size_t bytes, MemoryNeed need) const;
  // In its user's share of small memory, for however many connections.
  bool has_small_room(size_t bytes) const;
  // Whether to let a new connection in. It leaves a margin, in which those that are in can still grow.
  bool has_room_to_begin() const;

  // Whether it has grown by more than `grace_bytes` since it last had room, and has none now. One that
  // does not grow is never overdrawn, whatever others have taken since. Only its own task calls this.
  bool is_overdrawn(size_t grace_bytes) {
    const size_t used = used_bytes();
    if (used > granted_bytes_) {
      if (used <= granted_bytes_ + grace_bytes && deserves_grace()) return false;
      if (!has_room(0, MemoryNeed::refusable)) return true;
    }
    granted_bytes_ = used;
    return false;
  }

  // For tests of what a refusal leaves behind: of the blocks that are asked for where refusing is allowed,
  // the n-th from now is refused, whatever its size. Zero means none. Returns how many were left of the last
  // count.
  uint32_t plan_refusal(uint32_t n) { return blocks_until_refusal_.exchange(n); }
  bool is_refusal_due() {
    uint32_t left = blocks_until_refusal_.load(std::memory_order_relaxed);
    while (left != 0 && !blocks_until_refusal_.compare_exchange_weak(left, left - 1)) {
    }
    return left == 1;
  }

 private:
  friend class SpillableBytes;

  MemoryAccount() = default;

  bool has_large_room(size_t bytes, MemoryNeed need) const;
  bool deserves_grace() const;
  size_t hole_bytes_to_pay() const;
  void settle_watched();
  void close();

  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<size_t> drawn_bytes_ = 0;  // What the user and the process know of.
  std::atomic<size_t> settle_below_bytes_ = 0;
  size_t granted_bytes_ = 0;
  std::atomic<uint32_t> blocks_until_refusal_ = 0;
  std::atomic<size_t> watched_change_bytes_ = 0;  // Since it last settled. It wraps, to subtract.

  Latch latch_;
  bool is_open_ = false;
  std::shared_ptr<UserMemory> user_;
  MemoryAccount* next_spare_ = nullptr;
  std::atomic<size_t> spillable_bytes_ = 0;  // MA6.
};

// What the heap needs to know about the running task. The scheduler swaps it with the task's stack.
struct MemoryContext {
  static MemoryContext& current() {
    static constinit thread_local MemoryContext context;
    return context;
  }

  MemoryAccount* account = nullptr;
  bool may_refuse = false;
};

// While it lives, what this task or thread allocates is charged to `account`, which may be null.
class ChargedTo {
 public:
  explicit ChargedTo(MemoryAccount* account)
      : outer_(std::exchange(MemoryContext::current().account, account)) {}
  ChargedTo(const ChargedTo&) = delete;
  ChargedTo& operator=(const ChargedTo&) = delete;
  ~ChargedTo() { MemoryContext::current().account = outer_; }

 private:
  MemoryAccount* const outer_;
};

// Says whether a large allocation for which there is no room throws std::bad_alloc. That is allowed while a
// statement runs, and forbidden again within code that an exception would leave broken, such as the engine.
class MemoryRefusal {
 public:
  static constexpr size_t smallest_refused_bytes = 32 * KiB;

  [[nodiscard]] static MemoryRefusal allowed() { return MemoryRefusal(true); }
  [[nodiscard]] static MemoryRefusal forbidden() { return MemoryRefusal(false); }
  MemoryRefusal(const MemoryRefusal&) = delete;
  MemoryRefusal& operator=(const MemoryRefusal&) = delete;
  ~MemoryRefusal() { MemoryContext::current().may_refuse = outer_; }

 private:
  explicit MemoryRefusal(bool may_refuse)
      : outer_(std::exchange(MemoryContext::current().may_refuse, may_refuse)) {}

  const bool outer_;
};

// For the running task. Without an account, only the ceiling of the process counts.
bool has_memory_for(size_t bytes, MemoryNeed need);

// What to charge for a block. The allocator rounds it up to its class of size, by about this much.
constexpr size_t with_rounding(size_t bytes) { return bytes < 128 * KiB ? bytes + bytes / 8 : bytes; }

// For an allocator: charges a block to the running task's account and returns that, or null if it has
// none. It throws std::bad_alloc as MemoryRefusal says.
MemoryAccount* charge_block(size_t bytes);

// Says how much of what is charged to an account was granted as spillable (MA6). It charges nothing itself.
class SpillableBytes {
 public:
  SpillableBytes() = default;
  SpillableBytes(SpillableBytes&& other) noexcept
      : account_(other.account_), bytes_(std::exchange(other.bytes_, 0)) {}
  SpillableBytes& operator=(SpillableBytes&&) = delete;
  ~SpillableBytes() {
    if (bytes_ > 0) resize(0);
  }

  // One that is empty goes to the running task's account.
  void resize(size_t bytes);

 private:
  MemoryAccount* account_ = nullptr;
  size_t bytes_ = 0;
};

// Counts memory that does not come from operator new: a stack, or what a C library takes.
class MemoryReservation {
 public:
  MemoryReservation() = default;
  MemoryReservation(MemoryReservation&& other) noexcept { *this = std::move(other); }
  MemoryReservation& operator=(MemoryReservation&& other) noexcept {
    std::swap(account_, other.account_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MemoryReservation() {
    if (bytes_ > 0) resize(0);
  }

  size_t bytes() const { return bytes_; }
  // One that is empty is charged to the running task's account, or else just to the process.
  void resize(size_t bytes);
  // A refusal changes nothing.
  [[nodiscard]] bool try_resize(size_t bytes, MemoryNeed need);

 private:
  MemoryAccount* account_ = nullptr;
  size_t bytes_ = 0;
};

}  // namespace spillway
