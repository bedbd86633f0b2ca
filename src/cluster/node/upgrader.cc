#include "cluster/node/upgrader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "cluster/upgrade/final_version.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration exchange_interval = 2s;
constexpr io::Duration exchange_interval_in_a_trial = 100ms;
constexpr io::Duration exchange_interval_in_the_pause = 10ms;
constexpr io::Duration time_for_an_exchange = 1s;
// A node that has not heard by then is told by the next program.
constexpr io::Duration time_to_spread_an_order = 400ms;
constexpr io::Duration time_to_get_ready = 60s;
constexpr io::Duration time_to_serve_steadily = 2s;
// So that the primary's verdict comes first, which knows what is wrong.
constexpr io::Duration deference_to_the_primary = 2s;
constexpr io::Duration time_between_tries_to_catch_up = 3s;

}  // namespace

Status adopt_final_version(io::Environment& environment, const std::string& directory,
                           const Program& program) {
  environment.versions().spoken = program.version;
  if (directory.empty()) return {};
  ASSIGN_OR_RETURN(const ClusterVersion final, read_final_version(environment.disk(), directory));
  RETURN_IF_ERROR(check_can_run(program, final).with_context(directory));
  environment.versions().final = final;
  return {};
}

Upgrader::Upgrader(io::Environment& environment, const NodeSettings& node, std::string directory,
                   VersionRecord record, Role& role, Programs& programs)
    : environment_(environment),
      cluster_(node.cluster),
      self_(node.self),
      directory_(std::move(directory)),
      role_(role),
      programs_(programs),
      record_(std::move(record)),
      order_(record_.news.order()),
      tasks_(environment) {
  role.server().serve_on(io::worker_index(), upgrade_service_of(self_.kind),
                         [handle = std::weak_ptr(handle_)](io::Channel& channel) {
                           Upgrader* const upgrader = handle.expired() ? nullptr : *handle.lock();
                           if (upgrader != nullptr) upgrader->serve(channel);
                         });
  tasks_.spawn([this] { run(); }, io::StackSize::large);
  tasks_.spawn([this] { keep_own_program(); }, io::StackSize::large);
}

// The work belongs to a task of ours, so that it ends before we do.
void Upgrader::serve(io::Channel& channel) {
  io::Wakeup answered;
  tasks_.spawn(
      [&] {
        const Result<UpgradeRequest> request = receive_upgrade_request(channel);
        const Result<UpgradeAnswer> outcome = request.ok() ? answer(channel, *request) : request.status();
        channel.try_send(
            {.payload =
                 to_text(outcome.ok() ? *outcome
                                      : UpgradeAnswer{.refusal = std::string(outcome.status().message())})});
        answered.wake();
      },
      io::StackSize::large);
  answered
      .wait_ignoring_cancellation();  // Unbounded: each step has a deadline, and we stop before the server.
}

Result<UpgradeAnswer> Upgrader::answer(const io::Channel& channel, const UpgradeRequest& request) {
  if (request.node != self_.name && !is_backup_server())
    return error(Code::not_found, "{} answers at its address", self_.name);
  if (request.call != UpgradeCall::exchange) RETURN_IF_ERROR(channel.require(io::Right::give_orders));
  switch (request.call) {
    case UpgradeCall::exchange:
      hear(request.news);
      break;
    case UpgradeCall::prepare: {
      if (is_pending() && takes_part()) return error(Code::conflict, "it has yet to finish an earlier order");
      ASSIGN_OR_RETURN(prepared_, prepare(request.kind));
      prepared_for_ = request.number;
      break;
    }
    case UpgradeCall::get_ready:
      role_.get_ready_to_switch(io::after(time_to_get_ready));
      break;
    case UpgradeCall::give:
      RETURN_IF_ERROR(accept(request.news));
      break;
    case UpgradeCall::unknown:
      return error(Code::invalid_argument, "this version does not know that request");
  }
  return standing();
}

UpgradeAnswer Upgrader::standing() const {
  const bool must_switch = is_leaving_ || awaits_trial() || record_.wanted().id != running().id;
  const ClusterVersion final = environment_.versions().final;
  return {.running = running(),
          .prepared = prepared_,
          .final = final,
          .news = record_.news,
          .has_obeyed = !must_switch && !has_missed_a_switch() && final >= ordered_final_version() &&
                        (record_.is_on_trial() || saved_ == record_),  // UP3.
          .has_way_back = static_cast<bool>(record_.previous),
          .holds_clients = must_switch && role_.status().epoch != Epoch{}};
}

Status Upgrader::accept(const UpgradeNews& news) {
  RETURN_IF_ERROR(news.check(cluster_, environment_.credentials().keyring));
  const UpgradeOrder order = news.order();
  if (order.number == order_.number) return {};
  if (role_.status().epoch == Epoch{}) return error(Code::unavailable, "it is not the primary any more");
  // A second order to finalize may excuse the node for which the first is waiting.
  const bool may_replace = order.kind == Switch::finalize && order_.kind == Switch::finalize;
  if (order.follows != order_.number || (is_pending() && !may_replace))
    return error(Code::conflict, "another order came first");
  hear(news);
  return {};
}

void Upgrader::hear(const UpgradeNews& news) {
  if (is_leaving_ || !news.is_later_than(record_.news)) return;
  const std::optional<ClusterId> cluster = is_backup_server() ? std::nullopt : std::optional(cluster_);
  if (const Status sound = news.check(cluster, environment_.credentials().keyring); !sound.ok())
    return spdlog::warn("{}", sound.message());
  record_.hear(news);
  order_ = record_.news.order();
  serving_since_.reset();
  next_try_to_catch_up_ = {};
  if (news.verdict == Verdict::undone) spdlog::warn("the switch to {} is undone: {}", order_.to, news.reason);
  has_news_.wake();
}

void Upgrader::settle(Verdict verdict, const std::string& reason) {
  UpgradeNews news = record_.news;
  news.verdict = verdict;
  news.reason = reason;
  hear(news);
}

// The running program is tried too, since the way back must work with today's settings.
Result<Program> Upgrader::prepare(Switch kind) {
  const std::lock_guard turn(preparing_);
  Program program = record_.previous;
  if (kind == Switch::forward) {
    ASSIGN_OR_RETURN(program, programs_.try_installed());
  } else if (!program) {
    return running();
  } else {
    RETURN_IF_ERROR(check_can_run(program, environment_.versions().final));
    RETURN_IF_ERROR(programs_.try_out(program));
  }
  RETURN_IF_ERROR(programs_.keep(running()));
  if (program.id == running().id) return program;
  RETURN_IF_ERROR(programs_.try_out(running()).with_context("there would be no way back"));
  RETURN_IF_ERROR(programs_.keep(program));
  return program;
}

Result<Program> Upgrader::find_release(const std::string& release) {
  ASSIGN_OR_RETURN(Program program,
                   prepare(record_.previous.release == release ? Switch::back : Switch::forward));
  if (program.release == release) return program;
  return error(Code::not_found, "the program at its path is {}", program.release);
}

void Upgrader::keep_own_program() {
  const std::lock_guard turn(preparing_);
  if (const Status kept = programs_.keep(running()); !kept.ok()) {
    if (!io::is_cancelled()) spdlog::warn("a restart would run whichever version is installed: {}", kept);
  } else if (save().ok()) {
    programs_.keep_only_those_of(record_);
  }
}

Status Upgrader::save() {
  const std::lock_guard turn(saving_);
  if (saved_ == record_) return {};
  VersionRecord record = record_;
  RETURN_IF_ERROR(programs_.save(record));
  saved_ = std::move(record);
  return {};
}

void Upgrader::run() {
  while (obey()) {
    if (self_.kind == NodeKind::database && order_.number != 0) exchange();
    if (record_.is_on_trial()) {
      const bool leads = role_.status().epoch != Epoch{};
      const io::Duration limit = std::chrono::seconds(order_.time_limit_s);
      if (io::now() - started_ >
          limit + (leads ? time_to_serve_steadily : time_to_serve_steadily + deference_to_the_primary)) {
        settle(Verdict::undone, fmt::format("it did not serve within {} s{}", order_.time_limit_s,
                                            obstacle_.empty() ? "" : ", since " + obstacle_));
      }
    }
    io::Deadline next = io::after(is_pending() ? exchange_interval_in_a_trial : exchange_interval);
    if (order_.number == 0) next = io::no_deadline;  // Unbounded: it waits for the first order.
    if (role_.awaits_others()) next = io::after(exchange_interval_in_the_pause);
    if (has_news_.wait(next).is(Code::cancelled)) return;
    has_news_.reset();
  }
}

// False once another program is on its way.
bool Upgrader::obey() {
  if (order_.number == 0) return true;
  if (awaits_trial()) begin_trial();
  if (has_missed_a_switch() && io::now() >= next_try_to_catch_up_) catch_up();
  if (io::is_cancelled()) return false;
  if (is_leaving_ || record_.wanted().id != running().id) {
    leave();
    return false;
  }
  if (!record_.is_on_trial()) programs_.end_trial();
  save().ignore();  // It is tried again, and has_obeyed says so meanwhile.
  raise_final_version();
  return true;
}

void Upgrader::begin_trial() {
  const uint64_t number = order_.number;
  const Result<Program> program = prepared_for_ == number ? prepared_ : prepare(order_.kind);
  if (order_.number != number || !awaits_trial() || io::is_cancelled()) return;
  Status status = program.status();
  if (status.ok() && program->release != order_.to)
    status = error(Code::not_found, "it has {}", program->release);
  if (status.ok()) {
    record_.candidate = *program;
    is_leaving_ = true;
    status = save();  // UP3.
  }
  if (status.ok()) return;
  is_leaving_ = false;
  settle(Verdict::undone, fmt::format("{} could not switch: {}", self_.name, status.message()));
}

void Upgrader::catch_up() {
  const Result<Program> program = find_release(std::string(clusters_release()));
  next_try_to_catch_up_ = io::after(time_between_tries_to_catch_up);
  obstacle_ = program.status().message();
  if (program.ok() && has_missed_a_switch() && program->release == clusters_release())
    record_.catch_up(*program);
}

void Upgrader::raise_final_version() {
  const ClusterVersion final = ordered_final_version();
  if (final <= environment_.versions().final || final > running().version) return;
  if (!directory_.empty() && !write_final_version(environment_.disk(), directory_, final).ok()) return;
  environment_.versions().final = final;
  spdlog::info("cluster version {} is final", raw(final));
}

void Upgrader::leave() {
  is_leaving_ = true;
  save().ignore();  // If it fails, a restart leads to the same program by way of the others' news.
  spdlog::info("switching from {} to {}", running().release, record_.wanted().release);
  if (role_.step_aside()) {  // UP2.
    call_upgraders(environment_, cluster_, others(/*only_participants=*/true),
                   {.call = UpgradeCall::exchange, .news = record_.news}, io::after(time_to_spread_an_order));
  }
  programs_.switch_over(record_);
}

// A node that is away holds up each round, so one that takes no part is not called during a trial.
void Upgrader::exchange() {
  const UpgradeRequest request{.call = UpgradeCall::exchange, .news = record_.news};
  const bool is_urgent = role_.awaits_others();
  const std::vector<Participant> all = others(/*only_participants=*/is_urgent || record_.is_on_trial());
  std::string laggard;
  bool holds_clients = false;
  for (const bool are_databases : {true, false}) {  // UP2.
    std::vector<Participant> nodes = all;
    std::erase_if(
        nodes, [&](const Participant& node) { return (node.kind == NodeKind::database) != are_databases; });
    const std::vector<Result<UpgradeAnswer>> answers =
        call_upgraders(environment_, cluster_, nodes, request, io::after(time_for_an_exchange));
    for (size_t index = 0; index < nodes.size(); ++index) {
      const Result<UpgradeAnswer>& answer = answers[index];
      if (answer.ok() && nodes[index].kind != NodeKind::backup) hear(answer->news);
      holds_clients |= are_databases && answer.ok() && answer->holds_clients;
      if (order_.includes(nodes[index].name) &&
          !(answer.ok() && answer->has_obeyed && answer->news == request.news))
        laggard = nodes[index].name;
    }
    if (holds_clients || record_.news != request.news) return;
  }
  if (laggard.empty()) role_.note_others_have_switched();
  if (is_pending()) judge(laggard);
}

void Upgrader::judge(const std::string& laggard) {
  obstacle_ = laggard.empty() ? "" : laggard + " does not answer";
  if (order_.kind == Switch::finalize) {
    if (laggard.empty() && saved_ == record_) settle(Verdict::confirmed);  // UP5.
    return;
  }
  if (!record_.is_on_trial()) return;
  if (laggard.empty()) obstacle_ = obstacle_to_service();
  if (!obstacle_.empty()) return serving_since_.reset();
  if (!serving_since_) serving_since_ = io::now();
  if (io::now() - *serving_since_ < time_to_serve_steadily) return;
  spdlog::info("all nodes serve with version {}", order_.to);
  settle(Verdict::confirmed);  // UP4.
}

std::string Upgrader::obstacle_to_service() const {
  const NodeStatus status = role_.status();
  if (status.epoch == Epoch{}) return self_.name + " does not lead";
  if (2 * std::ranges::count(status.log_links, true, &LogLink::votes) <= std::ssize(status.log_links))
    return "too few keepers vote";
  for (const MemoryLink& link : status.memory_links) {
    if (!link.answers && order_.includes(link.name)) return link.name + " serves no pages";
  }
  return "";
}

bool Upgrader::awaits_trial() const {
  return is_pending() && order_.kind != Switch::finalize && takes_part() && !record_.candidate;
}

const std::string& Upgrader::clusters_release() const {
  return record_.news.verdict == Verdict::undone ? order_.from : order_.to;
}

bool Upgrader::has_missed_a_switch() const {
  return order_.number != 0 && !is_pending() && record_.current.release != clusters_release();
}

ClusterVersion Upgrader::ordered_final_version() const {
  return record_.news.verdict == Verdict::confirmed ? std::max(order_.final, order_.made_final)
                                                    : order_.final;
}

std::vector<Participant> Upgrader::others(bool only_participants) const {
  std::vector<Participant> nodes =
      is_pending() || only_participants ? order_.participants : std::vector<Participant>();
  if (!only_participants) {
    for (const io::Address& server : order_.backup_servers)
      nodes.push_back(Participant::backup_server_at(server));
    for (const NodeRecord& node : role_.known_nodes()) {
      if (takes_part_in_upgrades(node.kind) && std::ranges::count(nodes, node.name, &Participant::name) == 0)
        nodes.push_back({node.name, node.kind, node.address});
    }
  }
  std::erase_if(nodes, [this](const Participant& node) { return node.name == self_.name; });
  return nodes;
}

std::string Upgrader::trouble() const {
  if (has_missed_a_switch()) {
    return fmt::format("runs {} and the cluster {}, to which it switches once that is installed{}",
                       running().release, clusters_release(), obstacle_.empty() ? "" : ": " + obstacle_);
  }
  if (!is_pending() || !takes_part()) return "";
  if (order_.kind != Switch::finalize) return fmt::format("is trying version {}", order_.to);
  return fmt::format("waits to finalize {}{}", order_.to, obstacle_.empty() ? "" : ", since " + obstacle_);
}

}  // namespace spillway::cluster
