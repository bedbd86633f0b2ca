#include "cli/admin/target.h"

#include <algorithm>

#include "cli/admin/bulk_work.h"
#include "cli/local/launcher.h"
#include "io/real/directory_lock.h"
#include "io/real/environment.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;
using cluster::NodeRecord;

constexpr io::Duration survey_time_limit = 1s;
constexpr io::Duration retry_delay = 50ms;
constexpr io::Duration lock_time_limit = 180s;
constexpr size_t usual_keeper_count = 3;

// Surveys in a row, one a second, that a primary may miss while its answer is awaited.
constexpr int silences_after_failover = 3;
constexpr int silences_without_failover = 30;

// A frozen node keeps its connections open, so only asking shows that its answer will not come.
Status wait_until_silent(io::Environment& environment, ClusterId id, const std::vector<NodeRecord>& databases,
                         const NodeRecord& asked) {
  for (int silences = 0;;) {
    const io::Deadline deadline = io::after(survey_time_limit);
    const cluster::Survey survey = cluster::take_survey(environment, databases, deadline, id);
    RETURN_IF_ERROR(io::sleep_until(deadline));
    const cluster::Finding* const node = survey.find(asked.name);
    silences = node != nullptr && node->status.state != cluster::NodeState::down ? 0 : silences + 1;
    if (silences < (survey.primary() != nullptr ? silences_after_failover : silences_without_failover))
      continue;
    // Any stranger can keep a monitoring port from answering.
    if (!cluster::open_control(environment, id, asked.address).ok()) return {};
    silences = 0;
  }
}

// Without a deadline it waits for as long as the node lives.
Result<std::string> ask(io::Environment& environment, ClusterId id, const std::vector<NodeRecord>& databases,
                        const NodeRecord& node, io::Channel& channel, const cluster::ControlRequest& request,
                        io::Deadline deadline) {
  if (deadline != io::no_deadline) return cluster::send_request(channel, request, deadline);
  bool is_silent = false;
  io::TaskGroup watch(environment);
  watch.spawn(
      [&] {
        is_silent = wait_until_silent(environment, id, databases, node).ok();
        if (is_silent) channel.close();
      },
      io::StackSize::large);
  Result<std::string> answer = cluster::send_request(channel, request, deadline);
  if (answer.ok() || !is_silent) return answer;
  return error(Code::unavailable, "{} has stopped answering; see `spillway status`", node.name);
}

}  // namespace

Status Target::run(const TargetOptions& options, const std::function<Status(Target&)>& command) {
  std::optional<Manifest> manifest;
  if (!options.directory.empty()) {
    ASSIGN_OR_RETURN(manifest, Manifest::load(options.directory));
  } else if (options.access.etcd.empty() || options.access.cluster == ClusterId{}) {
    return error(Code::invalid_argument,
                 "which cluster? Expected --dir, or --config, or --cluster and --etcd");
  }
  const Access access = manifest ? manifest->access() : options.access;
  ASSIGN_OR_RETURN(const io::Credentials credentials, load_credentials(access));
  io::RealEnvironment environment({.workers = workers_for_bulk_work(), .credentials = credentials});
  Target target(environment, access, std::move(manifest));
  return environment.run([&]() -> Status {
    if (target.local() != nullptr) {
      RETURN_IF_ERROR(check_no_other_cluster_answers(environment, *target.local()));
    }
    return command(target);
  });
}

Status Target::run_on(io::Environment& environment, const Access& access,
                      const std::function<Status(Target&)>& command) {
  Target target(environment, access, std::nullopt);
  return command(target);
}

Result<cluster::Survey> Target::survey(io::Duration patience) {
  ASSIGN_OR_RETURN(std::vector<NodeRecord> all, nodes(patience));
  if (!manifest_) {
    if (const Result<std::vector<NodeRecord>> gateways = registry_.read_gateways(); gateways.ok())
      all.insert(all.end(), gateways->begin(), gateways->end());
  }
  // The roster lacks etcd's members. They are listed only if they do not answer, as the only one just has.
  const bool adds_etcd = !manifest_ && etcd_endpoints_.size() > 1;
  for (size_t index = 0; adds_etcd && index < etcd_endpoints_.size(); ++index)
    all.push_back({.name = fmt::format("etcd-{}", index),
                   .kind = cluster::NodeKind::etcd,
                   .monitor = etcd_endpoints_[index]});
  cluster::Survey found = cluster::take_survey(environment_, all, io::after(survey_time_limit), cluster_);
  std::erase_if(found.nodes, [&](const cluster::Finding& node) {
    return adds_etcd && node.record.kind == cluster::NodeKind::etcd && node.is_well();
  });
  found.is_listed_by_etcd = !manifest_;
  return found;
}

Result<NodeRecord> Target::find(const std::string& name, cluster::NodeKind kind) {
  ASSIGN_OR_RETURN(const std::vector<NodeRecord> all, nodes());
  const auto found = std::ranges::find(all, name, &NodeRecord::name);
  if (found != all.end() && found->kind == kind) return *found;
  return error(Code::not_found, "there is no {} node named {}; see `spillway status`",
               cluster::to_string(kind), name);
}

Result<std::vector<io::Address>> Target::keepers() {
  ASSIGN_OR_RETURN(const cluster::Survey found, survey());
  std::vector<io::Address> addresses;
  for (const cluster::Finding& node : found.nodes) {
    if (node.record.is_keeper()) addresses.push_back(node.record.address);
  }
  return addresses;
}

log::KnownKeepers Target::known_keepers(size_t registered_keepers) {
  if (!environment_.credentials().keyring) return {};
  // KK5. More may have registered than there are voters, as during a replacement.
  log::KnownKeepers known{.keeper_count = manifest_ ? manifest_->keeper_count()
                                                    : std::min(registered_keepers, usual_keeper_count)};
  if (const auto record = registry_.read_membership(); record.ok()) {
    known.remembered = record->membership;
    known.recollections = {record->recollection()};
  }
  return known;
}

Result<std::string> Target::ask_primary(const cluster::ControlRequest& request, io::Deadline deadline) {
  ASSIGN_OR_RETURN(const std::vector<NodeRecord> candidates, databases());
  const cluster::Survey found =
      cluster::take_survey(environment_, candidates, io::after(survey_time_limit), cluster_);
  if (const cluster::Finding* primary = found.primary()) {
    ASSIGN_OR_RETURN(const auto channel,
                     cluster::open_control(environment_, cluster_, primary->record.address));
    return ask(environment_, cluster_, candidates, primary->record, *channel, request, deadline);
  }
  const auto has_refused = [](const cluster::Finding& node) {
    return node.status.state == cluster::NodeState::down && !node.status.trouble.empty();
  };
  if (!found.nodes.empty() && std::ranges::all_of(found.nodes, has_refused))
    return error(Code::not_permitted, "{} {}", found.nodes[0].record.name, found.nodes[0].status.trouble);
  return error(Code::unavailable, "there is no primary; see `spillway status`");
}

Result<NodeRecord> Target::plan_local_node(const NodeRecord& wanted) {
  NodeRecord node;
  RETURN_IF_ERROR(change_manifest([&](Manifest& manifest) -> Status {
    ASSIGN_OR_RETURN(node, manifest.add_node(wanted));
    return {};
  }));
  return node;
}

Status Target::start_local_node(const NodeRecord& node) {
  return Launcher(environment_, *local()).start({node});
}

Status Target::drop_local_node(const std::string& name) {
  return change_manifest([&](Manifest& manifest) {
    manifest.remove_node(name);
    return stop_nodes(manifest, {NodeRecord{.name = name}});
  });
}

Status Target::dismiss_node(const std::string& name) {
  ASSIGN_OR_RETURN(const std::vector<NodeRecord> all, databases());
  for (const NodeRecord& database : all) {
    if (const Status told = tell(database, {.kind = cluster::ControlKind::forget, .removed = name});
        !told.ok()) {
      fmt::print(stderr, "{} could not be told. If it lists {} when it leads, repeat this: {}\n",
                 database.name, name, told.message());
    }
  }
  return local() == nullptr ? Status() : drop_local_node(name);
}

// All are told first, since any that was not would put the record back.
Status Target::strike_off(const NodeRecord& node) {
  ASSIGN_OR_RETURN(const std::vector<NodeRecord> all, databases());
  for (const NodeRecord& database : all) {
    if (database.name == node.name) continue;
    const Status told = tell(database, {.kind = cluster::ControlKind::let_lapse, .removed = node.name});
    if (told.is(Code::not_permitted) || told.is(Code::invalid_argument)) return told;
    if (!told.ok()) {
      fmt::print(stderr, "{} could not be told, and may list {} again; repeat this then: {}\n", database.name,
                 node.name, told.message());
    }
  }
  RETURN_IF_ERROR(registry_.withdraw(node));
  fmt::print("{} is no longer listed.\n", node.name);
  return {};
}

Status Target::tell(const NodeRecord& database, const cluster::ControlRequest& request) {
  ASSIGN_OR_RETURN(const auto channel, cluster::open_control(environment_, cluster_, database.address));
  return cluster::send_request(*channel, request, io::after(usual_patience)).status();
}

// It adds to those that it knows, since an etcd that was wiped lists them again only one by one.
Result<std::vector<NodeRecord>> Target::databases() {
  const Result<std::vector<NodeRecord>> all =
      nodes(databases_.empty() ? usual_patience : io::Duration::zero());
  if (!all.ok()) return databases_.empty() ? all : databases_;
  for (const NodeRecord& node : *all) {
    if (node.kind != cluster::NodeKind::database) continue;
    std::erase_if(databases_, [&](const NodeRecord& known) { return known.name == node.name; });
    databases_.push_back(node);
  }
  return databases_;
}

Result<std::vector<NodeRecord>> Target::nodes(io::Duration patience) {
  if (manifest_) return manifest_->nodes();
  const io::Deadline deadline = io::after(patience);
  Result<cluster::Roster> roster = registry_.read_roster();
  for (size_t tried = 1; !roster.ok() && (tried < etcd_endpoints_.size() || io::now() < deadline); ++tried) {
    RETURN_IF_ERROR(io::sleep_for(retry_delay));
    roster = registry_.read_roster();
  }
  if (!roster.ok()) {
    return error(roster.status().code(),
                 "cannot list the nodes: {}. The cluster may well be serving: each database node shows it at "
                 "its monitoring port",
                 roster.status().message());
  }
  return roster->nodes();
}

// It is read again under the lock, since another command may have changed it.
Status Target::change_manifest(const std::function<Status(Manifest&)>& change) {
  const std::string directory = local()->directory();
  ASSIGN_OR_RETURN(const io::DirectoryLock lock,
                   io::DirectoryLock::take(directory, io::after(lock_time_limit)));
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::load(directory));
  RETURN_IF_ERROR(change(manifest));
  RETURN_IF_ERROR(manifest.save(environment_.disk()));
  manifest_ = std::move(manifest);
  return {};
}

}  // namespace spillway::cli
