#include "txn/trees/overlay_folder.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "base/check.h"
#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "txn/common/stored_format.h"
#include "txn/trees/bulk_writer.h"

namespace spillway::txn {
namespace {

// A fold is thousands of times longer than this, and rare, so polling serves as well as a queue.
constexpr auto fold_poll_interval = std::chrono::milliseconds(1);

}  // namespace

// The work on one overlay. A writer may still be looking into the overlay when its fold ends, so its
// pages are given up only with the last reference.
class OverlayFolder::Fold {
 public:
  Fold(TreeStore& store, Overlay overlay) : store_(store), overlay_(std::move(overlay)) {}
  Fold(const Fold&) = delete;
  Fold& operator=(const Fold&) = delete;
  ~Fold() {
    if (end_ != no_lsn) store_.discard(overlay_.root, end_);
  }

  Tree& tree() const { return *overlay_.tree; }
  RootId root() const { return overlay_.root; }

  // Goes on from where the last attempt failed. It does nothing once the fold has been withdrawn.
  Status attempt() {
    if (!leave_rest(State::at_work)) return {};
    Status status = copy_the_rest();
    if (status.ok()) status = leave_catalog();
    if (status.ok()) return {};
    set_outcome(status);
    state_ = State::at_rest;
    return status;
  }

  // Only between two attempts.
  bool try_to_withdraw() { return leave_rest(State::withdrawn); }
  bool is_withdrawn() const { return state_ == State::withdrawn; }

  // After attempt() has succeeded.
  void finish() {
    CHECK(end_ != no_lsn);
    tree().settle(end_);
    set_outcome({});
  }

  // Nothing while it is making progress.
  std::optional<Status> outcome() const {
    const std::lock_guard guard(latch_);
    return outcome_;
  }

  Status await(const Interrupt& interrupt) const {
    std::optional<Status> known;
    while (!(known = outcome())) {
      RETURN_IF_ERROR(interrupt.check());
      RETURN_IF_ERROR(io::sleep_for(fold_poll_interval));
    }
    return *known;
  }

  // Returns whether the row was here. Its own entry leaves last, so that a move which fails halfway is
  // made again by the next writer.
  Result<bool> move_row(Bytes stored_key, const Interrupt& interrupt) {
    if (overlay_.keys && !overlay_.keys->may_contain(stored_key)) return false;
    std::string value;
    ASSIGN_OR_RETURN(const btree::Lookup row,
                     store_.forest().get(root(), stored_key, max_lsn, value, interrupt.deadline()));
    if (!row.found) return false;
    ChunkKeys chunks(key_of_row(stored_key));
    const std::string first_chunk(chunks.key(0));
    RETURN_IF_ERROR(move_chunks({first_chunk, chunks.end()}, interrupt));
    RETURN_IF_ERROR(move_entry(stored_key, value, interrupt));
    return true;
  }

 private:
  enum class State : uint8_t { at_rest, at_work, withdrawn };

  bool leave_rest(State next) {
    State expected = State::at_rest;
    return state_.compare_exchange_strong(expected, next);
  }

  static std::string key_after(Bytes key) { return std::string(key) + '\0'; }

  bool has_passed(page::KeySpan keys) const {
    const std::lock_guard guard(latch_);
    return !keys.is_below_upper(next_key_);
  }

  // OF4. False if the fold has passed them, and will not write them again anyway.
  bool note_move(page::KeySpan keys) {
    const std::lock_guard guard(latch_);
    if (!keys.is_below_upper(next_key_)) return false;
    if (!first_moved_ || keys.lower < *first_moved_) first_moved_ = std::string(keys.lower);
    return true;
  }

  Status move_chunks(page::KeySpan keys, const Interrupt& interrupt) {
    if (!has_passed(keys)) {
      RETURN_IF_ERROR(BulkWriter(store_, tree().base(), Erasures::apply, interrupt, Pacing::none)
                          .copy_from(root(), keys));
    }
    // Some of the keys may have left even if this fails.
    Status erased = BulkWriter(store_, root(), Erasures::apply, interrupt, Pacing::none).erase(keys);
    note_move(keys);
    return erased;
  }

  // The copy comes first in its group (OF7). The entry is noted while its leaves are latched, so a fold that
  // reads it again finds it gone.
  Status move_entry(Bytes key, Bytes stored_value, const Interrupt& interrupt) {
    RETURN_IF_ERROR(interrupt.check());
    const std::string after = key_after(key);
    const btree::Mutation erasure{.root = root(), .key = key, .keeps_leaf = true};
    if (!has_passed({key, after})) {
      btree::Mutation copy{tree().base(), key};
      if (tag_of(stored_value) != Tag::erased) copy.value = stored_value;
      const auto refuse_if_passed = [&](Lsn /*end*/) {
        return note_move({key, after}) ? Status() : Status(Code::conflict, "passed");
      };
      Status moved = store_.write(std::array{copy, erasure}, interrupt.deadline(), refuse_if_passed).status();
      if (!moved.is(Code::conflict)) return moved;
    }
    return store_.write({&erasure, 1}, interrupt.deadline()).status();
  }

  Status copy_the_rest() {
    const Interrupt never;
    BulkWriter writer(store_, tree().base(), Erasures::apply, never);
    btree::RangeReader reader = store_.forest().range_reader();
    reader.start(root(), {.lower = next_key_}, btree::Order::ascending, max_lsn);
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<Bytes> last, writer.add_from(reader));
      if (!last) return {};
      pass_up_to(writer.first_key());  // The keys before it have left, and their leaves stay (OF5).
      Status written = writer.flush([this](Bytes last_key) { return pass_unless_moved(last_key); });
      if (!written.ok() && !written.is(Code::conflict)) return written;
      begin_batch();
      if (!written.ok()) reader.start(root(), {.lower = next_key_}, btree::Order::ascending, max_lsn);
    }
  }

  void pass_up_to(Bytes key) {
    const std::lock_guard guard(latch_);
    next_key_ = key;
  }

  // As a group takes its place in the log.
  Status pass_unless_moved(Bytes last_key) {
    const std::lock_guard guard(latch_);
    if (first_moved_ && *first_moved_ <= last_key) return {Code::conflict, "moved"};  // OF4.
    next_key_ = key_after(last_key);
    return {};
  }

  void begin_batch() {
    const std::lock_guard guard(latch_);
    first_moved_.reset();
    outcome_.reset();
  }

  Status leave_catalog() {
    const std::string key = overlay_key(tree().id(), root());
    const btree::Mutation forget{catalog_root, key, std::nullopt};
    // Unbounded: it fails by itself if storage is away or full.
    ASSIGN_OR_RETURN(end_, store_.write({&forget, 1}, io::no_deadline));
    return {};
  }

  void set_outcome(Status outcome) {
    const std::lock_guard guard(latch_);
    outcome_ = std::move(outcome);
  }

  TreeStore& store_;
  const Overlay overlay_;
  Lsn end_ = no_lsn;  // Of the group that took the overlay out of the catalog.
  std::atomic<State> state_ = State::at_rest;

  mutable Latch latch_;
  std::string next_key_;  // All keys before it are in the base. Only the fold's task changes it.
  // The lowest of the later keys that writers have moved since the fold began to read its present batch.
  std::optional<std::string> first_moved_;
  std::optional<Status> outcome_;
};

void OverlayFolder::start(Overlay overlay) {
  CHECK(!overlay.tree->is_settled());
  overlay.tree->begin_fold();
  auto fold = std::make_shared<Fold>(store_, std::move(overlay));
  {
    const std::lock_guard guard(latch_);
    folds_.push_back(fold);
  }
  tasks_.spawn([this, fold = std::move(fold)] {
    const io::UnitOfWork work;  // However often it waits, it gives way to payments, in the cache too.
    io::preemption_point_before_long_step().ignore();
    // It gives up only when the database closes.
    if (!retry_until_done("finish a large commit", [&] { return fold->attempt(); }).ok()) return;
    if (fold->is_withdrawn()) return;
    folded_.add();
    fold->tree().end_fold();  // While whoever would replace the base still waits for the fold.
    // In this order. Once the tree is settled, writers change the base without a look at the overlay, and
    // a row that somebody then moved out of it would be stale.
    {
      const std::lock_guard guard(latch_);
      std::erase(folds_, fold);
    }
    fold->finish();
  });
}

OverlayFolder::Folds OverlayFolder::folds_of(const Tree& tree) const {
  Folds found;
  const std::lock_guard guard(latch_);
  std::ranges::copy_if(folds_, std::back_inserter(found),
                       [&](const auto& fold) { return &fold->tree() == &tree; });
  return found;
}

Status OverlayFolder::await(const Tree& tree, const Interrupt& interrupt) {
  for (const auto& fold : folds_of(tree)) RETURN_IF_ERROR(fold->await(interrupt));
  return {};
}

Status OverlayFolder::await_before_replacing(const Tree& tree, const Interrupt& interrupt) {
  for (const auto& fold : folds_of(tree)) {
    const Status outcome = fold->await(interrupt);
    if (!outcome.is(Code::corrupt)) RETURN_IF_ERROR(outcome);
  }
  return {};
}

Status OverlayFolder::withdraw(const Tree& tree, std::vector<RootId>& withdrawn) {
  for (const auto& fold : folds_of(tree)) {
    const auto has_finished = [&] {
      const std::optional<Status> outcome = fold->outcome();
      return outcome && outcome->ok();
    };
    // Unbounded: an attempt fails by itself if storage is away or full.
    while (!has_finished() && !fold->try_to_withdraw()) RETURN_IF_ERROR(io::sleep_for(fold_poll_interval));
    if (!fold->is_withdrawn()) continue;
    withdrawn.push_back(fold->root());
    fold->tree().end_fold();
    const std::lock_guard guard(latch_);
    std::erase(folds_, fold);
  }
  return {};
}

Status OverlayFolder::obstacle(const Tree& tree) const {
  for (const auto& fold : folds_of(tree)) RETURN_IF_ERROR(fold->outcome().value_or(Status()));
  return {};
}

Result<RootId> OverlayFolder::move_row(const Tree& tree, Bytes stored_key, const Interrupt& interrupt) {
  for (const auto& fold : folds_of(tree)) {
    ASSIGN_OR_RETURN(const bool was_there, fold->move_row(stored_key, interrupt));
    if (was_there) return fold->root();
  }
  return no_root;
}

void OverlayFolder::report(MetricsVisitor& visitor) const {
  visitor.counter("overlays_folded_total", "Large commits whose rows have been moved into place",
                  folded_.value());
  visitor.gauge("overlay_folds_in_background", "Large commits that are being finished in the background",
                static_cast<double>(tasks_.size()));
}

}  // namespace spillway::txn
