#include "pgwire/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <numeric>

#include "io/tasks/signal.h"
#include "pgwire/reception.h"

namespace spillway::pgwire {
namespace {

// Clients that have not logged in yet, or only want to cancel, get this much room beyond the limit.
constexpr size_t spare_sockets = 1000;
constexpr auto accept_retry_delay = std::chrono::milliseconds(100);

// Clients must not take the descriptors with which the node reaches its keepers, or the administrator's. The
// rest is for those, for its other ports and for temporary files.
size_t most_sockets(const io::Environment& environment) {
  const uint64_t limit = environment.process().descriptor_limit;
  return limit - std::min(limit / 2, limit / 4 + 256);
}

size_t most_clients(const io::Environment& environment) {
  const size_t sockets = most_sockets(environment);
  return sockets - std::min(spare_sockets, sockets / 8);
}

constexpr auto patience_for_an_engine = std::chrono::seconds(1);

struct Caller {
  std::unique_ptr<io::Socket> socket;
  io::Instant accepted_at;
};

// The time for which this node leads.
struct Term {
  sql::Engine& engine;
  io::TaskGroup clients;
};

}  // namespace

struct Server::Parts {
  Parts(io::Environment& environment, const ServerOptions& options, std::optional<io::TlsContext> tls,
        std::unique_ptr<io::Listener> listener)
      : environment(environment),
        max_sockets(std::min(options.max_connections + spare_sockets, most_sockets(environment))),
        listener(std::move(listener)),
        reception(options, std::move(tls), environment),
        sockets_of_worker(environment.worker_count()),
        tasks(environment) {}

  void accept_clients() {
    const auto has_room = [this] { return waiting.empty() || open_sockets() + waiting.size() < max_sockets; };
    // Unbounded: the pacer keeps the line moving (LP2).
    while (line_has_changed.wait_until(io::no_deadline, has_room).ok() && !io::is_cancelled()) {
      // Unbounded: it waits for callers, until it is cancelled.
      Result<std::unique_ptr<io::Socket>> socket = listener->accept(io::no_deadline);
      if (socket.ok()) {
        waiting.push_back({*std::move(socket), io::now()});
        line_has_changed.notify();
      } else if (io::sleep_for(accept_retry_delay).ok()) {
        spdlog::warn("cannot accept a client: {}", socket.status());
      }
    }
  }

  void let_clients_in() {
    // Unbounded: it waits for callers, until it is cancelled.
    while (line_has_changed.wait_until(io::no_deadline, [this] { return !waiting.empty(); }).ok() &&
           !io::is_cancelled()) {
      await_engine(waiting.front().accepted_at + patience_for_an_engine);
      const bool has_place = reception.wait_for_place([this] { return open_sockets() >= max_sockets; });
      if (has_place) hand_over(std::move(waiting.front().socket));
      waiting.pop_front();
      line_has_changed.notify();
    }
  }

  void await_engine(io::Deadline deadline) {
    const auto has_engine = [this] {
      const std::scoped_lock lock(term_mutex);
      return term != nullptr;
    };
    while (expects_engine && !has_engine() && io::now() < deadline) {
      if (!io::sleep_for(std::chrono::milliseconds(10)).ok()) return;
    }
  }

  size_t open_sockets() const {
    return std::accumulate(sockets_of_worker.begin(), sockets_of_worker.end(), size_t{0});
  }

  // To the worker with the fewest: taking turns would go wrong once some clients leave.
  void hand_over(std::unique_ptr<io::Socket> socket) {
    const size_t worker =
        std::min_element(sockets_of_worker.begin(), sockets_of_worker.end()) - sockets_of_worker.begin();
    ++sockets_of_worker[worker];

    const std::scoped_lock lock(term_mutex);
    auto serve = [this, worker, socket = std::move(socket),
                  engine = term ? &term->engine : nullptr]() mutable {
      reception.receive(std::move(socket), engine);
      --sockets_of_worker[worker];
    };
    (term ? term->clients : tasks).spawn_on(worker, std::move(serve), io::StackSize::large);
  }

  std::unique_ptr<Term> replace_term(std::unique_ptr<Term> next) {
    const std::scoped_lock lock(term_mutex);
    return std::exchange(term, std::move(next));
  }

  io::Environment& environment;
  const size_t max_sockets;
  const std::unique_ptr<io::Listener> listener;
  Reception reception;
  std::vector<std::atomic<size_t>> sockets_of_worker;
  // Accepted, and without a task yet. The kernel's own queue is too short for a storm, and what it drops
  // comes again only after a second.
  std::deque<Caller> waiting;
  std::atomic<bool> expects_engine = false;
  io::Signal line_has_changed;
  std::mutex term_mutex;
  std::unique_ptr<Term> term;
  io::TaskGroup tasks;
};

Result<std::unique_ptr<Server>> Server::start(io::Environment& environment, ServerOptions options) {
  if (options.password.empty() && !options.listen.is_loopback()) {
    return error(Code::invalid_argument, "refusing to let clients in at {} without a password",
                 options.listen);
  }
  if (options.certificate_file.empty() != options.key_file.empty()) {
    return error(Code::invalid_argument, "TLS needs both a certificate and a key");
  }
  if (const size_t most = most_clients(environment); options.max_connections > most) {
    spdlog::warn("taking only {} clients, not {}: raise the limit on descriptors (ulimit -n)", most,
                 options.max_connections);
    options.max_connections = most;
  }
  std::optional<io::TlsContext> tls;
  if (!options.certificate_file.empty()) {
    ASSIGN_OR_RETURN(tls, io::TlsContext::load({options.certificate_file, options.key_file}));
  } else if (!options.listen.is_loopback()) {
    ASSIGN_OR_RETURN(tls, io::TlsContext::self_signed());
  }
  ASSIGN_OR_RETURN(auto listener, environment.network().listen(options.listen));
  auto parts = std::make_unique<Parts>(environment, options, std::move(tls), std::move(listener));
  parts->tasks.spawn([&server = *parts] { server.accept_clients(); });
  parts->tasks.spawn([&server = *parts] { server.let_clients_in(); });
  return std::unique_ptr<Server>(new Server(std::move(parts)));
}

Server::Server(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Server::~Server() { stand_by(); }

void Server::lead(sql::Engine& engine) {
  std::unique_ptr<Term> term(new Term{engine, io::TaskGroup(parts_->environment)});
  for (size_t worker = 0; worker < parts_->environment.worker_count(); ++worker)
    term->clients.spawn_on(worker, [this, &engine] { parts_->reception.acknowledge_commits(engine); });
  CHECK(parts_->replace_term(std::move(term)) == nullptr);
}

void Server::stand_by(const std::function<void()>& before_waiting) {
  const std::unique_ptr<Term> ended = parts_->replace_term(nullptr);
  if (ended) ended->clients.cancel();
  if (before_waiting) before_waiting();
  if (ended) ended->clients.join();
}

void Server::expect_engine(bool is_expected) { parts_->expects_engine = is_expected; }

io::Address Server::address() const { return parts_->listener->address(); }

void Server::report(MetricsVisitor& visitor) const { parts_->reception.report(visitor); }

}  // namespace spillway::pgwire
