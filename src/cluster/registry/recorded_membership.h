// The log's MembershipRecord in etcd. The log's writer has a worker to itself (R11), so the calls are carried
// out on the worker that made this.
#pragma once

#include <functional>
#include <vector>

#include "cluster/registry/registry.h"
#include "io/tasks/sync.h"

namespace spillway::cluster {

class RecordedMembership final : public log::MembershipRecord {
 public:
  using AskOthers = std::function<std::vector<log::Recollection>()>;

  RecordedMembership(io::Environment& environment, Registry& registry, AskOthers ask_others)
      : environment_(environment), registry_(registry), ask_others_(std::move(ask_others)) {}

  Result<Entry> read() override {
    return call<Result<Entry>>([&] { return registry_.read_membership(); });
  }
  Status write(const Entry& entry) override {
    return call<Status>([&] { return registry_.write_membership(entry); });
  }
  std::vector<log::Recollection> recall() override {
    std::vector<log::Recollection> all = MembershipRecord::recall();
    const auto others = call<Result<std::vector<log::Recollection>>>(ask_others_);
    if (others.ok()) all.insert(all.end(), others->begin(), others->end());
    return all;
  }

 private:
  // Unlike io::run_task it passes a cancellation on, so a writer that resigns does not wait for etcd.
  template <typename Outcome, typename Call>
  Outcome call(Call make_call) {
    Outcome outcome = Status(Code::cancelled, "cancelled");
    io::Event done;
    io::TaskGroup task(environment_);
    task.spawn_on(
        worker_,
        [&] {
          outcome = make_call();
          done.set();
        },
        io::StackSize::large);
    // Unbounded: each call of etcd has a time limit.
    done.wait(io::no_deadline).ignore();
    task.cancel_and_join();
    return outcome;
  }

  io::Environment& environment_;
  Registry& registry_;
  const AskOthers ask_others_;
  const size_t worker_ = io::worker_index();
};

}  // namespace spillway::cluster
