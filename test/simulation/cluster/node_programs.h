// The programs on a simulated node's machine, as cli/node/program_files.h has them on a real one. They differ only in
// their names and versions, and in whether they work.
#pragma once

#include <functional>
#include <set>

#include "cluster/upgrade/programs.h"
#include "io/tasks/task.h"

namespace spillway::simulation {

class NodePrograms final : public cluster::Programs {
 public:
  static cluster::Program first() { return {"first", std::string(release_name), first_cluster_version}; }

  explicit NodePrograms(std::function<void()> on_switch) : on_switch_(std::move(on_switch)) {}

  void install(cluster::Program program) { installed_ = std::move(program); }
  // It passes its check all the same.
  void make_crash_at_start(const cluster::Program& program) { crashing_.insert(program.id); }

  // Once, when the role has stopped and the next program has not started.
  void do_in_next_switch(std::function<void()> action) { in_next_switch_ = std::move(action); }

  const cluster::VersionRecord& record() const { return record_; }
  bool is_switch_due() const { return is_switch_due_; }

  void start_afresh(ClusterId cluster, const std::string& node) {
    record_ = saved_;
    record_.cluster = cluster;
    record_.start_afresh(node, installed_);
    running_ = record_.current;
    is_switch_due_ = false;
  }

  bool finish_switch() {
    if (in_next_switch_) std::exchange(in_next_switch_, nullptr)();
    running_ = record_.wanted();
    return std::exchange(is_switch_due_, false);
  }

  Status check_starts() const {
    return crashing_.contains(running_.id) ? error(Code::io_error, "it crashes") : Status();
  }

  const cluster::Program& running() const override { return running_; }
  Result<cluster::Program> try_installed() override {
    RETURN_IF_ERROR(take_time());
    return installed_;
  }
  Status try_out(const cluster::Program&) override { return take_time(); }
  Status keep(const cluster::Program&) override { return {}; }
  void keep_only_those_of(const cluster::VersionRecord&) override {}
  Status save(const cluster::VersionRecord& record) override {
    RETURN_IF_ERROR(take_time());
    saved_ = record;
    return take_time();
  }
  void switch_over(const cluster::VersionRecord& record) override {
    record_ = record;
    is_switch_due_ = true;
    on_switch_();
  }
  void end_trial() override {}

 private:
  static Status take_time() { return io::sleep_for(std::chrono::milliseconds(2)); }

  const std::function<void()> on_switch_;
  std::function<void()> in_next_switch_;
  cluster::Program installed_ = first();
  cluster::Program running_;
  std::set<std::string> crashing_;
  cluster::VersionRecord saved_;
  cluster::VersionRecord record_;  // With which the running program has started.
  bool is_switch_due_ = false;
};

}  // namespace spillway::simulation
