// Replayer keeps a standby's pool current with the log. Tasks of any worker call it. Nobody else changes a
// page there.
//   RP1. Each page that is resident has all records before the tail's durable(), and each that is absent
//        has at least the version of the last one. After finish(), none has any more.
//   RP2. The pool's forwarder learns of a record only after that, and after its page has been withheld if it
//        holds secrets. So the standby's memory nodes are sent just what a primary's would be (R1).
//   RP3. A record that does not follow its page's version is an error. The pool must then be given up.
//   RP4. It never waits for a reader. One may meet a group half applied, but only beyond its own snapshot.
//   RP5. An absent page that has a digest keeps one when it changes. It is rebuilt from the tail if it is
//        young, and otherwise fetched from the standby's own memory node, while the old digest can still
//        prove that copy.
#pragma once

#include <memory>
#include <span>

#include "io/tasks/sync.h"
#include "log/followed_tail.h"
#include "pool/standby/internals.h"
#include "pool/standby/replay_lanes.h"

namespace spillway::pool {

// Hears of all redo, in order, before any page shows it.
class ReplayObserver {
 public:
  // Before the tail is overwritten up to a quarter of it beyond its end. It may wait.
  virtual void before_step() = 0;
  virtual Status observe(const page::Record& record) = 0;

 protected:
  ~ReplayObserver() = default;
};

class Replayer {
 public:
  Replayer(const Internals& pool, log::FollowedTail& tail);

  // `groups` are durable and checked, and begin at `from`, which is not beyond what it has had. Those
  // before that are skipped. They may yet be applied when it returns: the tail's durable() says how far that has
  // come. If it is cancelled, it stops between two of them. Any other failure is also the tail's.
  Status replay(Lsn from, Bytes groups);
  // Applies what it has taken, even if the caller is cancelled. Nobody may call replay() meanwhile, or later.
  void finish() { lanes_.finish(); }
  // From now on it does not wait for its memory nodes. The copies that miss redo for that fail their checks.
  void stop_waiting_for_memory_nodes() { waits_for_memory_nodes_ = false; }
  // The observer first hears of what has been applied since `from`.
  Status add_observer(ReplayObserver& observer, Lsn from);
  void remove_observer();
  // The LSN of the last record that it has applied to a page.
  Lsn last_change() const { return last_change_; }

 private:
  Status replay_all(Bytes groups);
  Status wait_for_forwarder() const;
  Status share_out(Bytes groups);
  void note_secrets(const page::Record& record);
  Status apply_all(std::span<const page::Record> records);
  void preload_pages(std::span<const page::Record> records) const;
  Status apply(const page::Record& record);
  std::unique_ptr<page::Page> keep_provable(const page::Record& record);
  bool apply_to(page::Page& page, const page::Record& record) const;
  std::unique_ptr<page::Page> build_page(const page::Record& format) const;
  Frame* try_to_keep(const page::Page& page);

  const Internals pool_;
  const Loader::Parts& parts_;
  log::FollowedTail& tail_;
  io::Mutex turn_;
  ReplayObserver* observer_ = nullptr;
  Lsn last_change_ = no_lsn;
  std::atomic<bool> waits_for_memory_nodes_ = true;
  ReplayLanes lanes_;
};

}  // namespace spillway::pool
