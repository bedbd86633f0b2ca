#include "cluster/node/database_role.h"

#include <spdlog/spdlog.h>

#include "cluster/election/election.h"
#include "cluster/election/fitness.h"
#include "cluster/monitor/outlook.h"
#include "cluster/monitor/survey.h"
#include "cluster/node/control.h"
#include "cluster/node/handover_guard.h"
#include "cluster/node/primary.h"
#include "cluster/node/standby.h"
#include "cluster/reads/barrier_protocol.h"
#include "cluster/witnesses/seals_upgrade.h"
#include "io/channel/channel_server.h"
#include "io/one_time_flag.h"
#include "io/tasks/signal.h"
#include "log/testifier.h"
#include "pgwire/server.h"
#include "sql/activity/monitor.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration take_over_time_limit = 10s;
constexpr io::Duration probe_time_limit = 3s;
constexpr io::Duration check_interval = 100ms;
constexpr io::Duration return_interval = 300ms;
constexpr io::Duration disk_interval = 5s;
constexpr io::Duration reach_interval = 300ms;
constexpr io::Duration time_for_clients_to_give_up = 5s;
constexpr io::Duration time_to_answer = 1s;
constexpr size_t memory_for_strangers_bytes = 8 * MiB;

constexpr std::string_view adoption_flag = "adopt-users";
// The operator has vouched for the rows as they are now, and not as a standby may find them in a month.
constexpr io::Duration time_to_adopt_users = 10min;

class DatabaseRole final : public Role {
 public:
  DatabaseRole(io::Environment& environment, const NodeSettings& node, const DatabaseSettings& settings,
               std::unique_ptr<pgwire::Server> clients, std::unique_ptr<io::ChannelServer> control,
               std::string former_seals, std::unique_ptr<ReadPort> read_port,
               std::shared_ptr<pgwire::StrandedCallers> callers)
      : environment_(environment),
        node_(node),
        settings_(settings),
        registry_(environment, node.etcd, node.cluster),
        watcher_(environment, registry_, settings.directory + "/roster.json", node.cluster),
        election_(environment, {node.self.name, node.cluster, settings.storage_nodes, settings.keeper_count},
                  registry_, watcher_),
        callers_(std::move(callers)),
        clients_(std::move(clients)),
        control_(std::move(control)),
        witness_(
            Witness::serve(environment, settings.directory, *control_, io::Service::witness_in_database)),
        former_seals_(std::move(former_seals)),
        bookmark_(environment, settings.directory),
        standby_(environment, node_,
                 {.cluster = node.cluster,
                  .local_cache_bytes = settings.local_cache_bytes,
                  .log_tail_bytes = settings.log_tail_bytes,
                  .temporary_directory = settings.directory,
                  .limits = settings.limits},
                 watcher_, bookmark_, *callers_, std::move(read_port)),
        fitness_(environment, node.cluster, election_, standby_.placement()),
        guard_(environment, node.self, node.cluster, settings.simulated_processor_share),
        testifier_(environment, node.cluster,
                   {.keepers = [this] { return election_.storage_nodes(); },
                    .testimony =
                        [this] {
                          return log::signed_testimony(watcher_.recollection(), node_.cluster,
                                                       environment_.credentials().keyring);
                        }}),
        tasks_(environment) {
    control_->serve_on(io::worker_index(), io::Service::control, [this](io::Channel& channel) {
      serve_request(environment_, channel,
                    [this](const ControlRequest& request) { return carry_out(request); });
    });
    control_->serve_on(io::worker_index(), io::Service::read_barrier, [this](io::Channel& channel) {
      if (!primary_) return;
      sql::Engine& engine = primary_->engine();
      primary_->run_while_leading([&] { answer_barriers(channel, ++barrier_channels_, engine); });
    });
    clients_->serve_gateways(*control_);
    tasks_.spawn([this] { serve_terms(); }, io::StackSize::large);
    if (settings.adopts_users) tasks_.spawn([this] { await_word_to_adopt_users(); });
    tasks_.spawn([this] { watch_for_returns(); }, io::StackSize::large);
    tasks_.spawn([this] { watch_reach(); }, io::StackSize::large);
    tasks_.spawn([this] { watch_disks(); }, io::StackSize::large);
  }

  ~DatabaseRole() override { control_->stop(); }

  NodeStatus status() const override {
    NodeStatus status = primary_ ? primary_->status() : NodeStatus{.state = NodeState::up};
    if (!primary_) {
      status.trouble = election_.trouble();
      if (status.trouble.empty()) status.trouble = fitness_.trouble();
      standby_.describe(status);
    }
    if (primary_ && status.trouble.empty()) status.trouble = clients_->trouble();
    if (!primary_ && status.trouble.empty() && callers_->are_stranded())
      status.trouble = "turns away clients that do not reach the primary";
    // A crawl or lost packets may explain the rest, but may as well come on top of what needs the operator.
    for (const std::string& trouble : {guard_.crawl(), guard_.trouble()}) {
      if (trouble.empty()) continue;
      status.trouble =
          status.trouble.empty() ? trouble : fmt::format("{}. It also {}", status.trouble, trouble);
    }
    status.handover = guard_.last_handover();
    status.recollection = watcher_.recollection();
    status.removed_nodes = watcher_.roster().removed_names();
    for (const auto& [name, forgotten_at] : watcher_.roster().forgotten) status.forgotten_nodes.insert(name);
    status.roster_size = watcher_.roster().nodes().size();
    return status;
  }

  void report(MetricsVisitor& visitor) const override {
    visitor.gauge("leading", "1 on the primary, 0 on a standby", primary_ != nullptr);
    visitor.counter("takeovers_total", "Times that this node became the primary", takeovers_);
    clients_->report(visitor);
    guard_.report(visitor);
    if (primary_) {
      primary_->report(visitor);
    } else {
      standby_.report(visitor);
    }
  }

  io::ChannelServer& server() const override { return *control_; }
  std::vector<NodeRecord> known_nodes() const override { return watcher_.roster().nodes(); }

  void retire() override {
    if (!primary_) return;
    const Result<std::string> outcome = hand_over("");
    spdlog::info("{}", outcome.ok() ? *outcome : outcome.status().message());
  }

 private:
  void serve_terms() {
    while (follow_until_turn().ok()) {
      if (const Status status = take_over(); !status.ok()) {
        spdlog::warn("could not take over, and will try again: {}", status);
        election_.note_failed_takeover(status);
        continue;
      }
      io::TaskGroup embedded(environment_);
      io::TaskGroup term(environment_);
      term_ = &term;
      term.spawn([&] { spdlog::warn("standing by: {}", lead(embedded).message()); }, io::StackSize::large);
      term.join();
      stand_by(embedded);
    }
  }

  Status follow_until_turn() {
    environment_.set_standing_by(true);
    io::TaskGroup following(environment_);
    following.spawn([this] { standby_.follow(); }, io::StackSize::large);
    following.spawn([this] { fitness_.watch(); }, io::StackSize::large);
    return election_.wait_for_turn([this] { return rank(); });
  }

  // A node that is warm has been following the other, so two never both take themselves for the only standby.
  Candidate::Rank rank() const {
    const size_t database_nodes = watcher_.roster().nodes(NodeKind::database).size();
    if (database_nodes > 2 && !fitness_.trouble().empty()) return Candidate::Rank::unfit;
    if (standby_.is_colder_than_a_rival()) return Candidate::Rank::behind_a_rival;
    const bool is_alone = standby_.is_warm() && database_nodes == 2;
    return is_alone ? Candidate::Rank::only_standby : Candidate::Rank::equal;
  }

  void await_word_to_adopt_users() {
    if (io::wait_for_confirmation(environment_.disk(), settings_.directory, adoption_flag).ok())
      adopt_until(io::after(time_to_adopt_users));
  }

  void adopt_until(io::Instant end) {
    adopts_until_ = end;
    election_.forget_keepers_until(end);
  }

  // O6.
  void watch_for_returns() {
    while (io::sleep_for(return_interval).ok()) {
      for (const NodeRecord& node : std::vector(watcher_.doubted_records())) {
        if (is_running(environment_, node_.cluster, node, io::after(time_to_answer)))
          watcher_.note_return(node);
      }
    }
  }

  // Its links only raise the suspicion. It must fail the test that a successor passes, or the lead would
  // bounce.
  void watch_reach() {
    while (io::sleep_for(reach_interval).ok()) {
      failed_test_of_reach_ =
          primary_ && !reaches_every_store() &&
          !fitness_
               .check_reaches_pages(txn::DatabaseParts::placement_of(primary_->database()),
                                    io::after(Election::long_question_limit))
               .ok();
    }
  }

  bool reaches_every_store() const {
    return std::ranges::all_of(primary_->database().page_stores(), &storage::StoreStatus::is_reached);
  }

  Condition condition_as_primary() {
    const Database& database = primary_->database();
    Condition condition = condition_of_pool(database.memory_nodes(), database.statistics().pages_to_refill);
    condition.reaches_pages = !failed_test_of_reach_ || reaches_every_store();
    // A session may come and go between two looks of the monitor, and a client may be refused one.
    Readings clients(*clients_);
    if (const uint64_t logins = clients.level("client_authentications_total");
        std::exchange(logins_, logins) != logins)
      last_login_ = io::now();
    const io::Duration idle_time =
        io::now() - std::max(last_login_, primary_->engine().monitor().last_work());
    // Clients that are cut off time out together. If the standby has not been warned by then, they can prove
    // nothing until their next round.
    const bool has_just_fallen_silent =
        clients.level("client_connections") > 0 && idle_time < time_for_clients_to_give_up;
    if (has_just_fallen_silent || primary_->briefer().has_standby_with_callers())
      condition.idle_s = io::to_seconds(idle_time);
    return condition;
  }

  std::string stand_trial(const Condition& primary) {
    Condition own = standby_.condition();
    const auto idle_time =
        std::chrono::duration_cast<io::Duration>(std::chrono::duration<double>(primary.idle_s));
    own.has_stranded_callers =
        primary.is_deserted() && callers_->note_deserted_primary(standby_.primary_address(), idle_time);
    return guard_.stand_trial(own, primary);
  }

  // For the limit of the change feed (RP4).
  void watch_disks() {
    while (io::sleep_for(disk_interval).ok()) {
      if (!primary_ || !primary_->engine().has_replication_slots()) continue;
      const std::vector<NodeRecord> nodes = watcher_.roster().nodes(NodeKind::storage);
      const std::vector<Finding> answers =
          ask_over_channels(environment_, node_.cluster, nodes, io::after(probe_time_limit));
      if (!primary_) continue;
      if (const auto bytes = room_for_data(answers, primary_->status().store_links))
        primary_->engine().set_room_for_data(*bytes);
    }
  }

  Status take_over() {
    spdlog::info("taking over");
    environment_.set_standing_by(false);
    const io::Instant start = io::now();
    const bool adopts_users = start < adopts_until_;
    standby_.dismiss_readers();
    DatabaseOptions options{.cluster = node_.cluster,
                            .storage_nodes = election_.storage_nodes(),
                            .memory_nodes = watcher_.roster().memory_members(node_.self.zone),
                            .local_cache_bytes = settings_.local_cache_bytes,
                            .log_tail_bytes = settings_.log_tail_bytes,
                            .temporary_directory = settings_.directory,
                            .known_keepers = election_.known_keepers()};
    const std::optional<sql::Head> known = head_in(witness_->head());
    if (known && environment_.credentials().keyring && !adopts_users)
      options.known_keepers.durable_points.push_back(known->point);
    WitnessOptions witnesses{.cluster = node_.cluster,
                             .etcd = node_.etcd,
                             .self = node_.self.address,
                             .own_head = witness_->head(),
                             .database_nodes = database_nodes(),
                             .former_seals = former_seals_,
                             .trusts_all_rows = adopts_users};
    ASSIGN_OR_RETURN(primary_,
                     Primary::open(environment_, options, settings_.limits, settings_.temporary_file_bytes,
                                   std::move(witnesses), standby_.follower(), start + take_over_time_limit));
    if (adopts_users) adopt_until({});
    standby_.reset();
    election_.remember_keepers(primary_->database()).ignore();  // If it fails, so does the next in lead().
    exchange_with_orders();
    clients_->lead(primary_->engine());
    watcher_.advertise(node_.self.name, primary_->database().epoch());
    ++takeovers_;
    failed_test_of_reach_ = false;
    guard_.note_leading({}, standbys_in(watcher_.roster()));
    spdlog::info("leading in epoch {}, after {:.3f} s", primary_->database().epoch(),
                 io::to_seconds(io::now() - start));
    changed_.notify();
    return {};
  }

  // Returns why it should stop.
  Status lead(io::TaskGroup& embedded) {
    Database& database = primary_->database();
    if (settings_.embedded_client) embedded.spawn([&] { settings_.embedded_client(database); });
    const log::Lineage lineage = txn::DatabaseParts::lineage_of(database);
    io::TaskGroup looking(environment_);
    looking.spawn([&] { election_.look_for_fork(database); }, io::StackSize::large);
    while (true) {
      const Status deposed = database.wait_until_deposed(io::after(check_interval));
      if (io::is_cancelled()) return {Code::cancelled, "it was asked to hand over, or to stop"};
      if (!deposed.is(Code::timed_out)) return {Code::fenced, "another node has taken over"};
      RETURN_IF_ERROR(election_.check_still_leading(database));
      if (io::now() < adopts_until_) return {Code::cancelled, "it takes over again, to adopt the users"};
      RETURN_IF_ERROR(election_.remember_keepers(database));
      watcher_.note_durable(lineage.point_at(txn::DatabaseParts::durable_end_of(database)));
      exchange_with_orders();
      if (watcher_.roster().has_pool_in(node_.self.zone))
        bookmark_.note(lineage.current(), txn::DatabaseParts::durable_end_of(database));
      primary_->heads().set_database_nodes(database_nodes());
      guard_.note_leading(condition_as_primary(), standbys_in(watcher_.roster()));
      RETURN_IF_ERROR(primary_->heads().check());
    }
  }

  std::vector<io::Address> database_nodes() const {
    std::vector<io::Address> addresses;
    for (const NodeRecord& node : watcher_.roster().nodes(NodeKind::database))
      addresses.push_back(node.address);
    return addresses;
  }

  // The warm ones first. A former name of ours is listed at our address.
  std::vector<NodeRecord> standbys_in(const Roster& roster) const {
    std::vector<NodeRecord> nodes = roster.nodes(NodeKind::database);
    std::erase_if(nodes, [this](const NodeRecord& node) {
      return node.name == node_.self.name || node.address == node_.self.address;
    });
    std::ranges::partition(
        nodes, [this](const NodeRecord& node) { return primary_ && primary_->briefer().is_warm(node.name); });
    return nodes;
  }

  // Before anybody asks the new primary, too: as a standby it may have missed that a node has come back.
  void exchange_with_orders() {
    OrderBook& orders = primary_->orders();
    // The intents depend on where the stores are, and which keepers count depends on the intents.
    orders.set_storage_nodes(watcher_.roster().storage_nodes_for_orders(),
                             watcher_.roster().removed_keepers());
    if (!orders.are_hidden()) watcher_.follow_orders(orders.intents());
    watcher_.note_intents(watcher_.roster().returns_among(primary_->database().storage_nodes()));
    orders.set_memory_nodes(watcher_.roster().memory_members(node_.self.zone));
    primary_->briefer().set_roster(watcher_.roster(), node_.self.zone);
    orders.set_storage_nodes(watcher_.roster().storage_nodes_for_orders(),
                             watcher_.roster().removed_keepers());
  }

  // The log goes first. A session that is slow to end would otherwise leave the cluster with no primary:
  // this node takes no clients any more, and its heartbeats keep the standbys from taking over.
  void stand_by(io::TaskGroup& embedded) {
    const std::unique_ptr<Primary> closing = std::move(primary_);
    election_.note_stepping_down();
    guard_.note_standing_by();
    watcher_.advertise("", Epoch{});
    embedded.cancel();
    clients_->stand_by([&] {
      closing->database().resign();
      term_ = nullptr;
      changed_.notify();
    });
    embedded.join();
  }

  Result<std::string> carry_out(const ControlRequest& request) {
    if (request.kind == ControlKind::take_over) {
      election_.appoint();
      RETURN_IF_ERROR(wait_until([this] { return primary_ != nullptr; }));
      if (!request.reason.empty()) guard_.note_appointment(request);
      return fmt::format("{} leads now", node_.self.name);
    }
    if (request.kind == ControlKind::probe) {
      if (!request.successor.empty() && request.successor != node_.self.name)
        return error(Code::not_found, "{} answers at its address", node_.self.name);
      RETURN_IF_ERROR(fitness_.check());
      return fmt::format("{} could lead", node_.self.name);
    }
    if (request.kind == ControlKind::trial) return stand_trial(request.condition);
    if (request.kind == ControlKind::forget) {
      RETURN_IF_ERROR(watcher_.note_removal(request.removed));
      return fmt::format("{} has forgotten {}", node_.self.name, request.removed);
    }
    if (request.kind == ControlKind::let_lapse) {
      watcher_.let_lapse(request.removed);
      return fmt::format("{} will forget {}", node_.self.name, request.removed);
    }
    if (!primary_) return not_the_primary(node_.self.name);
    return request.kind == ControlKind::hand_over ? hand_over(request.successor)
                                                  : primary_->carry_out(request);
  }

  // Makes sure that the successor is alive, and fit to lead, before any client is disturbed.
  Result<std::string> hand_over(const std::string& successor) {
    if (successor == node_.self.name) return fmt::format("{} leads already", successor);
    Roster roster = watcher_.roster();  // It may not have seen a standby that has only just started.
    if (const Result<Roster> news = registry_.read_roster(); news.ok()) roster.merge(*news);
    std::string objections;
    for (const NodeRecord& node : standbys_in(roster)) {
      if (!successor.empty() && node.name != successor) continue;
      const Result<std::unique_ptr<io::Channel>> channel =
          open_control(environment_, node_.cluster, node.address);
      if (!channel.ok()) continue;
      if (const Status fit = probe(node); !fit.ok()) {
        objections += fmt::format("; {} could not lead: {}", node.name, fit.message());
        continue;
      }
      return step_down_for(node, **channel);
    }
    if (!objections.empty()) return error(Code::unavailable, "nothing was handed over{}", objections);
    return error(Code::unavailable, "no standby{} answers, so nothing was handed over",
                 successor.empty() ? "" : " named " + successor);
  }

  Result<std::string> step_down_for(const NodeRecord& successor, io::Channel& channel) {
    clients_->drain_gateways();
    io::TaskGroup standing_back(environment_);
    election_.stand_back_for(successor.name, standing_back);
    if (term_ != nullptr) term_->cancel();
    RETURN_IF_ERROR(wait_until([this] { return term_ == nullptr; }));
    return send_request(channel, {.kind = ControlKind::take_over}, io::after(take_over_time_limit));
  }

  Status probe(const NodeRecord& standby) {
    ASSIGN_OR_RETURN(const auto channel, open_control(environment_, node_.cluster, standby.address));
    return send_request(*channel, {.kind = ControlKind::probe, .successor = standby.name},
                        io::after(probe_time_limit))
        .status();
  }

  template <typename Predicate>
  Status wait_until(Predicate satisfied) {
    return changed_.wait_until(io::after(take_over_time_limit), satisfied);
  }

  io::Environment& environment_;
  const NodeSettings node_;
  const DatabaseSettings settings_;
  io::Deadline adopts_until_;
  Registry registry_;
  Watcher watcher_;
  Election election_;
  const std::shared_ptr<pgwire::StrandedCallers> callers_;
  const std::unique_ptr<pgwire::Server> clients_;
  const std::unique_ptr<io::ChannelServer> control_;
  const std::shared_ptr<const Witness> witness_;
  const std::string former_seals_;

  PoolBookmark bookmark_;
  Standby standby_;
  Fitness fitness_;
  std::unique_ptr<Primary> primary_;
  io::TaskGroup* term_ = nullptr;  // From when it leads until it has given the log back.
  uint64_t takeovers_ = 0;
  uint64_t barrier_channels_ = 0;
  io::Signal changed_;
  bool failed_test_of_reach_ = false;
  uint64_t logins_ = 0;
  io::Instant last_login_;
  HandoverGuard guard_;
  log::Testifier testifier_;
  io::TaskGroup tasks_;
};

// Strangers see what is made from it, so it must be a secret that serves nothing else.
pgwire::ServerOptions with_decoy_secret(pgwire::ServerOptions options, const io::Credentials& credentials) {
  if (!credentials.keyring) return options;
  const io::Digest derived = credentials.keyring->secret_for("decoy salts");
  options.decoy_secret.assign(derived.data(), derived.size());
  return options;
}

// Null if the node has no address for readers.
Result<std::unique_ptr<ReadPort>> open_read_port(io::Environment& environment, const NodeSettings& node,
                                                 const DatabaseSettings& settings) {
  if (node.self.readers.port == 0) return std::unique_ptr<ReadPort>();
  pgwire::ServerOptions options = with_decoy_secret(settings.clients, environment.credentials());
  options.listen = node.self.readers;
  options.reason_when_closed = "this port serves reads only while its node follows a primary";
  ASSIGN_OR_RETURN(auto server, pgwire::Server::start(environment, options));
  return std::make_unique<ReadPort>(
      environment, node.cluster, std::move(server),
      sql::EngineOptions{.temporary_directory = settings.directory,
                         .temporary_file_bytes = settings.temporary_file_bytes});
}

}  // namespace

Result<std::unique_ptr<Role>> start_database_role(io::Environment& environment, const NodeSettings& node,
                                                  const DatabaseSettings& settings) {
  RETURN_IF_ERROR(environment.disk().create_directories(settings.directory));
  RETURN_IF_ERROR(Watcher::check_format(environment.disk(), settings.directory + "/roster.json"));
  ASSIGN_OR_RETURN(auto control, io::ChannelServer::listen(environment, node.self.address, node.cluster,
                                                           memory_for_strangers_bytes));
  pgwire::ServerOptions options = with_decoy_secret(settings.clients, environment.credentials());
  options.stranded_callers = std::make_shared<pgwire::StrandedCallers>(
      [&environment, cluster = node.cluster](const io::Address& primary,
                                             const std::string& user) -> Result<std::string> {
        ASSIGN_OR_RETURN(const auto channel, open_control(environment, cluster, primary));
        return send_request(*channel, {.kind = ControlKind::find_verifier, .user = user},
                            io::after(time_to_answer));
      });
  ASSIGN_OR_RETURN(auto clients, pgwire::Server::start(environment, options));
  ASSIGN_OR_RETURN(std::string former_seals,
                   load_former_seals(environment.disk(), settings.directory, node.cluster));
  ASSIGN_OR_RETURN(auto read_port, open_read_port(environment, node, settings));
  DatabaseSettings of_this_start = settings;
  ASSIGN_OR_RETURN(
      of_this_start.adopts_users,
      io::ask_for_confirmation(environment.disk(), settings.directory, adoption_flag, settings.adopts_users));
  return std::make_unique<DatabaseRole>(environment, node, of_this_start, std::move(clients),
                                        std::move(control), std::move(former_seals), std::move(read_port),
                                        options.stranded_callers);
}

}  // namespace spillway::cluster
