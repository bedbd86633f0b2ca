#include "cli/admin/upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "cluster/upgrade/upgrade_protocol.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;
using cluster::Program;
using cluster::Switch;
using cluster::UpgradeAnswer;
using cluster::UpgradeCall;
using cluster::Verdict;

constexpr io::Duration time_for_a_question = 2s;
constexpr io::Duration time_to_prepare = 150s;
constexpr io::Duration time_between_questions = 100ms;
// Beyond the order's own limit, for the way back.
constexpr io::Duration time_for_a_verdict = 30s;
constexpr io::Duration time_for_the_last_nodes = 10s;
// An order's number has these random bits, so that two operators never give the same one.
constexpr int random_bits = 16;

class VersionSwitch {
 public:
  VersionSwitch(Target& target, const UpgradeOptions& options)
      : target_(target),
        options_(options),
        order_{.cluster = target.cluster_id(), .kind = options.kind, .time_limit_s = options.time_limit_s} {}

  Result<std::string> run() {
    RETURN_IF_ERROR(prepare().with_context("nothing has changed"));
    if (order_.kind == Switch::finalize && is_final_everywhere_)
      return fmt::format("Version {} is final already", order_.to);
    RETURN_IF_ERROR(give());
    RETURN_IF_ERROR(await_verdict());
    if (order_.kind == Switch::finalize) return fmt::format("Version {} is final", order_.to);
    if (order_.from == order_.to)
      return fmt::format("{} nodes have restarted in place, with version {}", order_.participants.size(),
                         order_.to);
    return fmt::format(
        "{} nodes have gone from version {} to {}{}", called_.size(), order_.from, order_.to,
        order_.kind == Switch::forward ? ". `spillway upgrade --back` works until `spillway finalize`" : "");
  }

 private:
  Status prepare() {
    RETURN_IF_ERROR(choose_participants());
    ASSIGN_OR_RETURN(const std::vector<UpgradeAnswer> standings,
                     ask_all({.call = UpgradeCall::exchange}, time_for_a_question));
    const UpgradeAnswer& primary = standings[primary_];
    uint64_t latest = 0;
    for (const UpgradeAnswer& node : standings) {
      latest = std::max(latest, node.news.order().number);
    }
    for (const UpgradeAnswer& node : std::span(standings).first(order_.participants.size()))
      order_.final = std::max(order_.final, node.final);
    order_.follows = primary.news.order().number;
    order_.number =
        ((latest >> random_bits) + 1) << random_bits | target_.environment().random() >> (64 - random_bits);
    order_.from = order_.to = primary.running.release;
    if (order_.kind == Switch::finalize) return prepare_to_finalize(standings);

    ASSIGN_OR_RETURN(const std::vector<UpgradeAnswer> prepared,
                     ask_all({.call = UpgradeCall::prepare, .number = order_.number, .kind = order_.kind},
                             time_to_prepare));
    RETURN_IF_ERROR(check_all_have_one(prepared, &UpgradeAnswer::prepared));
    const Program& program = prepared[primary_].prepared;
    if (order_.kind == Switch::back && std::ranges::all_of(prepared, [](const UpgradeAnswer& node) {
          return node.prepared == node.running;
        }))
      return error(Code::invalid_argument, "the nodes run {}, and have no earlier program to go back to",
                   order_.from);
    RETURN_IF_ERROR(check_can_run(program, order_.final));
    order_.to = program.release;
    return ask_all({.call = UpgradeCall::get_ready}, time_to_prepare).status();
  }

  Status choose_participants() {
    ASSIGN_OR_RETURN(const cluster::Survey survey, target_.survey());
    std::set<io::Address> servers(options_.backup_servers.begin(), options_.backup_servers.end());
    if (const cluster::Finding* const leader = survey.primary())
      servers.insert(leader->status.archive_servers.begin(), leader->status.archive_servers.end());
    size_t excused_nodes = 0;
    for (const std::string& name : options_.excused) {
      if (std::ranges::count(servers, name, &io::Address::to_string) > 0) continue;
      if (survey.find(name) == nullptr)
        return error(Code::not_found, "there is no node named {}; see `spillway status`", name);
      ++excused_nodes;
    }
    if (!survey.is_serving())
      return error(Code::unavailable, "the cluster is not serving; see `spillway status`");
    size_t voters = 0;
    const cluster::NodeStatus& primary = survey.primary()->status;
    for (const auto& [node, status, is_primary] : survey.nodes) {
      const bool is_excused = std::ranges::count(options_.excused, node.name) > 0;
      if (is_excused && is_primary) return error(Code::invalid_argument, "{} is the primary", node.name);
      if (is_excused || !takes_part_in_upgrades(node.kind)) continue;
      if (status.state == cluster::NodeState::down)
        return error(Code::unavailable, "{0} is down; start it, or go without it by --excuse {0}", node.name);
      if (is_primary) primary_ = order_.participants.size();
      order_.participants.push_back({node.name, node.kind, node.address});
      voters += std::ranges::count_if(
          primary.log_links, [&](const cluster::LogLink& link) { return link.votes && link.leads_to(node); });
    }
    if (2 * voters <= primary.log_links.size())
      return error(Code::unavailable, "too few of the keepers that take part have a vote");
    if (survey.is_listed_by_etcd && order_.participants.size() + excused_nodes < primary.roster_size)
      return error(Code::unavailable, "etcd does not list all nodes; see `spillway status`");
    called_ = order_.participants;
    for (const io::Address& server : servers) {
      order_.backup_servers.push_back(server);
      if (std::ranges::count(options_.excused, server.to_string()) == 0)
        called_.push_back(cluster::Participant::backup_server_at(server));
    }
    return {};
  }

  Status prepare_to_finalize(const std::vector<UpgradeAnswer>& standings) {
    RETURN_IF_ERROR(check_all_have_one(standings, &UpgradeAnswer::running));
    order_.made_final = standings[primary_].running.version;
    is_final_everywhere_ = std::ranges::all_of(standings, [&](const UpgradeAnswer& node) {
      return node.final == order_.made_final && !node.has_way_back;
    });
    return {};
  }

  Status check_all_have_one(const std::vector<UpgradeAnswer>& answers, Program UpgradeAnswer::* which) const {
    const Program& primarys = answers[primary_].*which;
    for (size_t index = 0; index < answers.size(); ++index) {
      const Program& program = answers[index].*which;
      if (program.release == primarys.release && program.version == primarys.version) continue;
      return error(Code::conflict, "{} has version {}, and {} has {}", called_[index].name, program.release,
                   order_.participants[primary_].name, primarys.release);
    }
    return {};
  }

  std::vector<Result<UpgradeAnswer>> call_all(const cluster::UpgradeRequest& request, io::Duration limit) {
    return call_upgraders(target_.environment(), order_.cluster, called_, request, io::after(limit));
  }

  // The error names each node that has failed, and each reason once.
  Result<std::vector<UpgradeAnswer>> ask_all(const cluster::UpgradeRequest& request, io::Duration limit) {
    std::vector<UpgradeAnswer> answers;
    std::map<std::string, std::vector<std::string>> failures;
    for (size_t index = 0; const Result<UpgradeAnswer>& answer : call_all(request, limit)) {
      if (answer.ok()) answers.push_back(*answer);
      if (!answer.ok()) failures[std::string(answer.status().message())].push_back(called_[index].name);
      ++index;
    }
    std::string complaint;
    for (const auto& [reason, names] : failures)
      complaint += fmt::format("\n  {}: {}", fmt::join(names, ", "), reason);
    if (!failures.empty()) return Status(Code::unavailable, "not all nodes are ready" + complaint);
    return answers;
  }

  // Only a refusal is sure. After any other failure the primary may have the order.
  Status give() {
    news_ = cluster::UpgradeNews::of(order_, target_.environment().credentials().keyring);
    const cluster::Participant& primary = order_.participants[primary_];
    const Status given =
        call_upgrader(target_.environment(), order_.cluster, primary,
                      {.call = UpgradeCall::give, .news = news_}, io::after(time_for_a_question))
            .status();
    if (!given.is(Code::invalid_argument)) return {};
    return error(Code::conflict, "nothing has changed: {}: {}", primary.name, given.message());
  }

  Status await_verdict() {
    io::Deadline deadline = io::after(std::chrono::seconds(order_.time_limit_s) + time_for_a_verdict);
    std::vector<std::string> laggards;
    do {
      RETURN_IF_ERROR(io::sleep_for(time_between_questions));
      const std::vector<Result<UpgradeAnswer>> answers =
          call_all({.call = UpgradeCall::exchange}, time_for_a_question);
      for (const Result<UpgradeAnswer>& answer : answers) {
        if (!answer.ok() || answer->news.order_text != news_.order_text ||
            answer->news.verdict <= news_.verdict)
          continue;
        news_ = answer->news;
        deadline = io::after(time_for_the_last_nodes);
      }
      laggards.clear();
      for (size_t index = 0; index < answers.size(); ++index) {
        if (!answers[index].ok() || !answers[index]->has_obeyed || news_.is_later_than(answers[index]->news))
          laggards.push_back(called_[index].name);
      }
    } while ((news_.verdict == Verdict::pending || !laggards.empty()) && io::now() < deadline);

    const std::string rest =
        laggards.empty() ? "" : fmt::format(". It has yet to reach {}", fmt::join(laggards, ", "));
    if (news_.verdict == Verdict::undone)
      return error(Code::cancelled, "the cluster has gone back to {}, since {}{}", order_.from, news_.reason,
                   rest);
    if (news_.verdict == Verdict::confirmed && laggards.empty()) return {};
    return error(Code::timed_out, "the order {}{}; see `spillway status`",
                 news_.verdict == Verdict::confirmed ? "has been carried out" : "has not ended", rest);
  }

  Target& target_;
  const UpgradeOptions& options_;
  cluster::UpgradeOrder order_;
  cluster::UpgradeNews news_;
  std::vector<cluster::Participant>
      called_;          // The participants, and then the backup servers that are not excused.
  size_t primary_ = 0;  // Among the participants.
  bool is_final_everywhere_ = false;
};

}  // namespace

Result<std::string> switch_version(Target& target, const UpgradeOptions& options) {
  if (options.local_cache_bytes == 0) return VersionSwitch(target, options).run();
  if (target.local() == nullptr)
    return error(Code::invalid_argument,
                 "--local-cache needs --dir. On separate machines, edit the nodes' files");
  const uint64_t bytes_before = target.local()->local_cache_bytes();
  RETURN_IF_ERROR(target.set_local_cache(options.local_cache_bytes));
  Result<std::string> outcome = VersionSwitch(target, options).run();
  if (!outcome.ok()) target.set_local_cache(bytes_before).ignore();
  return outcome;
}

}  // namespace spillway::cli
