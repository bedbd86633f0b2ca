#include "log/writer/campaign.h"

#include <spdlog/spdlog.h>

#include <map>

#include "io/epoch_ceiling.h"
#include "io/log_throttle.h"
#include "io/random.h"
#include "io/tasks/signal.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

// One election, with a task for each node, so that none waits for another.
class Campaign {
 public:
  Campaign(io::Environment& environment, const WriterOptions& options, WriterId id,
           const std::vector<WriterId>& earlier_ids)
      : environment_(environment),
        options_(options),
        election_(id, options.nodes,
                  MembershipCheck(options.known_keepers, options.cluster, environment.credentials().keyring,
                                  options.nodes),
                  earlier_ids),
        tasks_(environment) {
    if (MembershipRecord* record = options.known_keepers.record) {
      tasks_.spawn([this, record] { consult(*record); });
      tasks_.spawn([this, record] { seek_confirmation(*record); });
    }
  }

  // Fails as a conflict if a rival got in the way.
  Result<Mandate> run(io::Deadline deadline) {
    io::LogThrottle complaints(5 * options_.timing.silence);
    complaints.keep_quiet_for(options_.timing.silence);
    while (!election_.mandate()) {
      if (election_.is_lost()) return error(Code::conflict, "another writer is trying to take over");
      if (election_.gives_way()) return error(Code::unavailable, "another node is taking over");
      if (io::now() >= deadline) return error(Code::unavailable, "{}", obstacle());
      if (complaints.allows()) spdlog::warn("cannot take over the log yet: {}", obstacle());
      canvass_new_nodes();
      Status waited = changed_.wait(std::min(deadline, complaints.quiet_until()));
      if (waited.is(Code::cancelled)) return waited;
    }
    return *election_.mandate();
  }

 private:
  void consult(MembershipRecord& record) {
    while (io::sleep_for(options_.timing.heartbeat).ok()) {
      if (!election_.needs_recollections()) continue;
      election_.on_recollections(record.recall());
      io::sleep_for(4 * options_.timing.heartbeat).ignore();
    }
  }

  // Apart from consult(), which also waits for database nodes that may be frozen.
  void seek_confirmation(MembershipRecord& record) {
    while (io::sleep_for(options_.timing.heartbeat).ok()) {
      if (!election_.awaits_record()) continue;
      const Round round = election_.request().round;
      const Result<MembershipRecord::Entry> entry = record.read();
      if (entry.ok()) election_.on_record(*entry, round);
      if (election_.awaits_record() && election_.request().round == round)
        io::sleep_for(4 * options_.timing.heartbeat).ignore();
    }
  }

  void canvass_new_nodes() {
    for (const io::Address& node : election_.nodes()) {
      if (!failures_.try_emplace(node).second) continue;
      tasks_.spawn([this, node] {
        do {
          failures_[node] = canvass(node);
          election_.on_disconnect(node);
        } while (io::sleep_for(options_.timing.heartbeat).ok());
      });
    }
  }

  Status canvass(const io::Address& node) {
    const Timing& timing = options_.timing;
    ASSIGN_OR_RETURN(const std::unique_ptr<io::Channel> channel,
                     io::Channel::connect(environment_, node, options_.cluster, io::Service::log,
                                          io::after(timing.silence), channel_limits));
    for (;;) {
      const Vote request = election_.request();
      RETURN_IF_ERROR(send(*channel, request, io::after(timing.silence)));
      ASSIGN_OR_RETURN(Ballot ballot, receive<Ballot>(*channel, io::after(timing.silence)));
      RETURN_IF_ERROR(io::check_epoch_ceiling(std::max(ballot.report.promised, ballot.membership.epoch)));
      failures_[node] = {};
      election_.on_ballot(node, std::move(ballot), io::now());
      changed_.notify();
      changed_.wait_until(io::after(timing.heartbeat), [&] { return election_.request() != request; })
          .ignore();
    }
  }

  std::string obstacle() const {
    std::string text = election_.obstacle();
    for (const auto& [node, failure] : failures_) {
      if (!failure.ok()) text += fmt::format("; {}: {}", node, failure.message());
    }
    return text;
  }

  io::Environment& environment_;
  const WriterOptions& options_;
  Election election_;
  std::map<io::Address, Status> failures_;
  io::Signal changed_;
  io::TaskGroup tasks_;
};

}  // namespace

Result<Mandate> campaign(io::Environment& environment, const WriterOptions& options,
                         std::vector<WriterId>& used_ids, io::Deadline deadline) {
  io::Random random(environment.random());
  for (;;) {
    const WriterId id{environment.random() | 1};
    Result<Mandate> mandate = Campaign(environment, options, id, used_ids).run(deadline);
    used_ids.push_back(id);
    if (!mandate.status().is(Code::conflict)) return mandate;
    if (io::now() >= deadline) return error(Code::unavailable, "{}", mandate.status().message());
    RETURN_IF_ERROR(io::sleep_for(random.between({}, 4 * options.timing.heartbeat)));
  }
}

}  // namespace spillway::log
