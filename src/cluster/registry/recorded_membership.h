// The log's MembershipRecord in etcd. The log's writer has a worker to itself (R11), so the calls are carried
// out on the worker that made this.
#pragma once

#include <functional>
#include <optional>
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
    std::vector<log::Recollection> all = recall_patiently();
    const auto others = call<Result<std::vector<log::Recollection>>>(ask_others_);
    if (others.ok()) all.insert(all.end(), others->begin(), others->end());
    return all;
  }

 private:
  // After a power cut, etcd answers only once it has elected a leader, which takes it up to 2 s.
  static constexpr io::Duration time_for_etcd_to_start = std::chrono::seconds(3);
  // Questions that are closer together than this belong to one outage, which waits only once.
  static constexpr io::Duration time_between_outages = std::chrono::seconds(5);

  std::vector<log::Recollection> recall_patiently() {
    if (!last_recall_ || io::now() - *last_recall_ > time_between_outages)
      patient_until_ = io::after(time_for_etcd_to_start);
    std::vector<log::Recollection> recorded = MembershipRecord::recall();
    while (recorded.empty() && io::now() < patient_until_ &&
           io::sleep_for(std::chrono::milliseconds(100)).ok())
      recorded = MembershipRecord::recall();
    last_recall_ = recorded.empty() ? std::optional(io::now()) : std::nullopt;
    return recorded;
  }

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
  std::optional<io::Instant> last_recall_;  // Unless etcd answered it.
  io::Deadline patient_until_;
};

}  // namespace spillway::cluster
