// MemoryFeed stands in for the log of one node, in a simulation. The test decides what it yields and
// what it has freed.
#pragma once

#include <set>
#include <string>

#include "io/tasks/signal.h"
#include "io/tasks/task.h"
#include "log/redo_feed.h"
#include "page/redo.h"

namespace spillway::storage {

class MemoryFeed final : public log::RedoFeed {
 public:
  static constexpr size_t batch_bytes = 160 * KiB;

  explicit MemoryFeed(std::vector<io::Address> peers) : peers_(std::move(peers)) {}

  void append(Bytes group) {
    starts_.insert(Lsn{log_.size()});
    log_.append(group);
    changed_.notify();
  }
  // While it is held, it yields nothing.
  void hold(bool held) {
    held_ = held;
    changed_.notify();
  }
  // As a keeper does before a group that is too large to join the batch.
  void end_batch_here() { batch_ends_.insert(Lsn{log_.size()}); }
  void set_read_time(io::Duration time) { read_time_ = time; }
  void set_batch_bytes(size_t bytes) { batch_bytes_ = bytes; }
  void free_up_to(Lsn position) { oldest_ = std::max(oldest_, position); }
  void admit(bool admitted) { admitted_ = admitted; }
  const log::StoreProgress& progress() const { return progress_; }

  Status read(Lsn from, std::string& groups, io::Deadline deadline) override {
    if (read_time_ > io::Duration::zero()) RETURN_IF_ERROR(io::sleep_for(read_time_));
    while (from >= oldest_ && (held_ || raw(from) >= log_.size())) RETURN_IF_ERROR(changed_.wait(deadline));
    if (from < oldest_) return error(Code::not_found, "the log starts at {}", oldest_);
    if (!starts_.contains(from)) return error(Code::corrupt, "no group begins at {}", from);
    size_t end = raw(from);
    while (end < log_.size() && end - raw(from) < batch_bytes_) {
      end += load<page::GroupHeader>(&log_[end]).size;
      if (batch_ends_.contains(Lsn{end})) break;
    }
    groups = log_.substr(raw(from), end - raw(from));
    return {};
  }
  Lsn oldest() const override { return oldest_; }
  Lsn durable() const override { return Lsn{log_.size()}; }
  Lsn held() const override { return durable(); }
  std::string read_held(Lsn /*from*/, Lsn /*until*/) override { return {}; }
  void report(const log::StoreProgress& progress) override { progress_ = progress; }
  bool admitted() const override { return admitted_; }
  log::Lineage lineage() const override { return {}; }
  bool is_led() const override { return false; }
  Status check_files() override { return {}; }
  std::vector<io::Address> peers() const override { return peers_; }

 private:
  const std::vector<io::Address> peers_;
  std::string log_;
  std::set<Lsn> starts_;
  std::set<Lsn> batch_ends_;
  Lsn oldest_{};
  size_t batch_bytes_ = batch_bytes;
  io::Duration read_time_{};
  bool held_ = false;
  bool admitted_ = true;
  log::StoreProgress progress_;
  io::Signal changed_;
};

}  // namespace spillway::storage
