#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "gateway/trunk_group.h"
#include "io/tasks/priority.h"
#include "io/tasks/run_task.h"
#include "io/tasks/stack.h"
#include "io/tls.h"
#include "pgwire/login/greeting.h"

namespace spillway::gateway {
namespace {

using namespace std::chrono_literals;

// Clients that have not logged in yet, or only want to cancel, get this much room beyond the limit.
constexpr size_t spare_sockets = 1000;
// Each gets one caller in a turn of its worker.
constexpr size_t accepting_tasks = 8;
constexpr io::Duration accept_retry_delay = 100ms;
constexpr io::Duration database_interval = 100ms;
constexpr io::Duration time_for_last_transactions = 5s;

size_t most_sockets(const io::Environment& environment) {
  constexpr uint64_t descriptors_for_links = 512;
  const uint64_t limit = environment.process().descriptor_limit;
  return std::min<uint64_t>(limit - std::min(limit / 4, descriptors_for_links),
                            io::most_clients_with_stacks());
}

Result<std::optional<io::TlsContext>> tls_for(const Options& options) {
  if (options.certificate_file.empty() != options.key_file.empty())
    return error(Code::invalid_argument, "TLS needs both a certificate and a key");
  std::optional<io::TlsContext> tls;
  if (!options.certificate_file.empty()) {
    ASSIGN_OR_RETURN(tls, io::TlsContext::load({options.certificate_file, options.key_file}));
  } else if (!options.listen.is_loopback()) {
    ASSIGN_OR_RETURN(tls, io::TlsContext::self_signed());
  }
  return tls;
}

}  // namespace

struct Gateway::Parts {
  Parts(io::Environment& environment, Options options, std::optional<io::TlsContext> tls)
      : shared(environment, std::move(options)),
        max_sockets(std::min(shared.options.max_connections + spare_sockets, most_sockets(environment))),
        tls(std::move(tls)),
        groups(environment.worker_count()),
        sockets_of_worker(environment.worker_count()),
        upkeep(environment),
        clients(environment),
        acceptors(environment) {
    shared.databases.set(shared.options.databases());
    on_each_worker(
        [this](std::unique_ptr<TrunkGroup>& group) { group = std::make_unique<TrunkGroup>(shared); });
    upkeep.spawn([this] {
      while (io::sleep_for(database_interval).ok()) shared.databases.set(shared.options.databases());
    });
  }

  ~Parts() {
    acceptors.cancel_and_join();
    clients.cancel_and_join();
    on_each_worker([](std::unique_ptr<TrunkGroup>& group) { group.reset(); });
  }

  void on_each_worker(absl::FunctionRef<void(std::unique_ptr<TrunkGroup>&)> function) {
    for (size_t worker = 0; worker < groups.size(); ++worker)
      io::run_task(shared.environment, worker, [&] { function(groups[worker]); });
  }

  void accept_on(std::unique_ptr<io::Listener> opened) {
    io::Listener& listener = *listeners.emplace_back(std::move(opened));
    for (size_t count = 0; count < accepting_tasks; ++count) {
      acceptors.spawn([this, &listener] {
        while (!io::is_cancelled()) {
          // Unbounded: it waits for callers, until it is cancelled.
          const Status accepted = accept_client(listener, io::no_deadline);
          if (!accepted.ok() && io::sleep_for(accept_retry_delay).ok() && shared.warnings.allows())
            spdlog::warn("cannot accept a client: {}", accepted);
        }
      });
    }
  }

  Status accept_client(io::Listener& listener, io::Deadline deadline) {
    ASSIGN_OR_RETURN(std::unique_ptr<io::Socket> socket, listener.accept(deadline));
    // Turning the newcomer away instead would let strangers keep everybody out.
    if (all_sockets() >= max_sockets && !lobby.evict_oldest())
      return error(Code::overloaded, "too many sockets");
    const size_t worker = least_loaded_worker();
    ++sockets_of_worker[worker];
    clients.spawn_on(worker, [this, worker, socket = std::move(socket)]() mutable {
      receive(std::move(socket));
      --sockets_of_worker[worker];
    });
    return {};
  }

  // By its clients for each trunk, since it is the primary's workers that must be loaded evenly.
  size_t least_loaded_worker() const {
    const auto load = [this](size_t worker) {
      return static_cast<double>(sockets_of_worker[worker]) /
             static_cast<double>(groups[worker]->trunk_count());
    };
    size_t least = 0;
    for (size_t worker = 1; worker < groups.size(); ++worker)
      least = load(worker) < load(least) ? worker : least;
    return least;
  }

  size_t all_sockets() const {
    return std::accumulate(sockets_of_worker.begin(), sockets_of_worker.end(), size_t{0});
  }

  void receive(std::unique_ptr<io::Socket> socket) {
    const io::Socket* const plain = socket.get();
    std::optional<io::Lobby::Stay> stay(std::in_place, lobby, *socket);
    Result<pgwire::Greeting> greeting = greet(socket);
    if (greeting.status().is(Code::invalid_argument))
      return turn_away(shared, *socket, spell_protocol_violation(greeting.status().message()));
    if (!greeting.ok()) return;
    if (const auto* key = std::get_if<pgwire::CancelKey>(&*greeting)) {
      cancel({key->backend_id, key->secret});
    } else if (!shared.has_room_for_a_client()) {
      turn_away(shared, *socket, spell(Farewell::too_many_clients));
    } else {
      groups[io::worker_index()]->serve({.socket = *socket,
                                         .is_encrypted = socket.get() != plain,
                                         .startup_packet = std::get<std::string>(*std::move(greeting)),
                                         .stay = stay});
    }
    io::end_tls(*socket, io::after(1s)).ignore();  // Otherwise libpq takes a cancel request to have failed.
  }

  Result<pgwire::Greeting> greet(std::unique_ptr<io::Socket>& socket) const {
    const io::BackgroundScope background;  // Anyone can ask for handshakes, and those of TLS are dear.
    const io::Deadline deadline = io::after(shared.options.login_timeout);
    const auto encrypt = [&]() -> Result<io::Socket*> {
      RETURN_IF_ERROR(tls->accept(socket, deadline, io::TlsBuffers::transient));
      return socket.get();
    };
    return pgwire::read_greeting(*socket, tls ? pgwire::Encryption(encrypt) : std::nullopt, deadline);
  }

  void cancel(CancelKey key) {
    const auto place = shared.cancel_routes.with([&](const auto& routes) {
      const auto found = routes.find(key);
      return found == routes.end() ? std::nullopt : std::optional(found->second);
    });
    const size_t worker = place ? TrunkGroup::worker_of(shared, place->trunk) : io::worker_index();
    io::run_task(shared.environment, worker, [&] { groups[worker]->cancel(key, place); });
  }

  // Closing a listener resets the callers in its queue. A successor gets all new ones, so the queue soon runs dry.
  void stop_listening() {
    acceptors.cancel_and_join();
    const io::Deadline limit = io::after(200ms);
    for (const std::unique_ptr<io::Listener>& listener : listeners) {
      while (io::now() < limit && accept_client(*listener, io::after(2ms)).ok()) {
      }
    }
    listeners.clear();
  }

  bool await_last_client(io::Deadline deadline) const {
    while (all_sockets() > 0) {
      if (io::now() >= deadline || !io::sleep_for(10ms).ok()) return false;
    }
    return true;
  }

  Shared shared;
  const size_t max_sockets;
  const std::optional<io::TlsContext> tls;
  io::Address address;
  io::Lobby lobby;
  std::vector<std::unique_ptr<TrunkGroup>> groups;
  std::vector<std::atomic<size_t>> sockets_of_worker;
  std::vector<std::unique_ptr<io::Listener>> listeners;
  std::atomic<bool> is_draining = false;
  io::TaskGroup upkeep;
  io::TaskGroup clients;
  io::TaskGroup acceptors;
};

Result<std::unique_ptr<Gateway>> Gateway::start(io::Environment& environment, Options options) {
  const size_t sockets = most_sockets(environment);
  if (const size_t most = sockets - std::min(spare_sockets, sockets / 8); options.max_connections > most) {
    spdlog::warn(
        "taking only {} clients, not {}: raise the limit on descriptors (ulimit -n) or on mappings "
        "(vm.max_map_count)",
        most, options.max_connections);
    options.max_connections = most;
  }
  if (options.links_per_worker > frames::max_trunks / environment.worker_count())
    return error(Code::invalid_argument, "a gateway can have at most {} links in all", frames::max_trunks);
  ASSIGN_OR_RETURN(std::optional<io::TlsContext> tls, tls_for(options));
  ASSIGN_OR_RETURN(std::unique_ptr<io::Listener> port, environment.network().listen_shared(options.listen));
  std::unique_ptr<io::Listener> path;
  if (!options.socket_directory.empty()) {
    ASSIGN_OR_RETURN(path, environment.network().listen_at_path(fmt::format(
                               "{}/.s.PGSQL.{}", options.socket_directory, port->address().port)));
  }
  auto parts = std::make_unique<Parts>(environment, std::move(options), std::move(tls));
  parts->address = port->address();
  parts->accept_on(std::move(port));
  if (path) parts->accept_on(std::move(path));
  return std::unique_ptr<Gateway>(new Gateway(std::move(parts)));
}

Gateway::Gateway(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Gateway::~Gateway() = default;

void Gateway::drain() {
  parts_->is_draining = true;
  parts_->stop_listening();
  if (const size_t clients = parts_->all_sockets(); clients > 0)
    spdlog::info("waiting for {} clients to leave", clients);
  if (parts_->await_last_client(io::after(parts_->shared.options.drain_timeout))) return;
  parts_->on_each_worker(
      [](std::unique_ptr<TrunkGroup>& group) { group->end_streams_between_transactions(); });
  if (!parts_->await_last_client(io::after(time_for_last_transactions))) parts_->clients.cancel_and_join();
}

io::Address Gateway::address() const { return parts_->address; }

bool Gateway::has_primary() const { return parts_->shared.live_trunks > 0; }

std::string Gateway::trouble() const {
  const Shared& shared = parts_->shared;
  if (!has_primary()) {
    const std::string refusal = shared.last_refusal.get();
    return refusal.empty() ? "finds no primary" : refusal;
  }
  if (parts_->is_draining) return "is draining";
  return shared.has_room_for_a_client() ? "" : "has as many clients as it may take";
}

void Gateway::report(MetricsVisitor& visitor) const {
  const Shared& shared = parts_->shared;
  const auto gauge = [&](std::string_view name, std::string_view help, size_t value) {
    visitor.gauge(name, help, static_cast<double>(value));
  };
  gauge("gateway_clients", "Clients that are logged in through this gateway.", shared.admitted_clients);
  gauge("gateway_held_clients", "Clients that wait for a primary to take their sessions.",
        shared.held_clients);
  gauge("gateway_links", "Links that the gateway wants to have to the primary.", shared.trunks);
  gauge("gateway_live_links", "Links on which it hears the primary.", shared.live_trunks);
  gauge("gateway_kept_request_bytes", "Memory for large requests that are not answered yet.",
        shared.large_requests.used_bytes());
  visitor.counter("gateway_logins_total", "Clients that the primary has let in.", shared.logins.value());
  visitor.counter("gateway_refusals_total", "Callers that the gateway itself turned away.",
                  shared.refusals.value());
  visitor.counter("gateway_lost_links_total", "Links to a primary that have ended.",
                  shared.lost_links.value());
  visitor.counter("gateway_resumptions_total", "Sessions that went on over a new link.",
                  shared.resumptions.value());
  visitor.counter("gateway_batches_total", "Messages with frames that were sent to database nodes.",
                  shared.batches.value());
  constexpr std::string_view closed = "Clients that the gateway itself has closed.";
  visitor.counter("gateway_closed_clients_total", closed, shared.lost_clients.value(), {{"request", "none"}});
  visitor.counter("gateway_closed_clients_total", closed, shared.clients_in_doubt.value(),
                  {{"request", "in_doubt"}});
  constexpr std::string_view carried = "Bytes that the gateway has carried for clients.";
  visitor.counter("gateway_bytes_total", carried, shared.request_bytes.value(), {{"kind", "requests"}});
  visitor.counter("gateway_bytes_total", carried, shared.reply_bytes.value(), {{"kind", "replies"}});
}

}  // namespace spillway::gateway
