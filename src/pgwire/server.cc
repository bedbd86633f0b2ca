#include "pgwire/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <numeric>

#include "io/tasks/long_work_count.h"
#include "io/tasks/stack.h"
#include "pgwire/login/login_queue.h"
#include "pgwire/reception.h"
#include "pgwire/trunk/trunks.h"

namespace spillway::pgwire {
namespace {

// Clients that have not logged in yet, or only want to cancel, get this much room beyond the limit.
constexpr size_t spare_sockets = 1000;
constexpr auto accept_retry_delay = std::chrono::milliseconds(100);

// Clients must not take the descriptors with which the node reaches its keepers, or the administrator's. The
// rest is for those, for its other ports and for temporary files.
size_t most_sockets(const io::Environment& environment) {
  const uint64_t limit = environment.process().descriptor_limit;
  return std::min<uint64_t>(limit - std::min(limit / 2, limit / 4 + 256), io::most_clients_with_stacks());
}

size_t most_clients(const io::Environment& environment) {
  const size_t sockets = most_sockets(environment);
  return sockets - std::min(spare_sockets, sockets / 8);
}

constexpr auto patience_for_an_engine = std::chrono::seconds(1);

// Each gets one caller in a turn of its worker, and a busy worker's turns take a millisecond. The kernel's own queue is
// too short for a storm, and what it drops comes again only after a second.
constexpr size_t accepting_tasks = 8;
constexpr auto time_between_looks_for_room = std::chrono::milliseconds(2);

// A few clients hang up at any time, and a health check always does.
constexpr uint64_t worrying_hangups_a_second = 10;
constexpr auto memory_of_overload = std::chrono::seconds(3);

constexpr auto time_to_drain = std::chrono::seconds(1);

// The time for which this node leads.
struct Term {
  sql::Engine& engine;
  std::optional<trunk::Term> of_gateways;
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
        signer(environment.credentials(), options.password),
        trunks(environment, !options.password.empty(), options.stranded_callers),
        sockets_of_worker(environment.worker_count()),
        tasks(environment) {
    while (queues.size() < environment.worker_count())
      queues.emplace_back([this](std::unique_ptr<io::Socket> socket) { see_off(std::move(socket)); });
  }

  void accept_clients() {
    while (!io::is_cancelled()) {
      if (queued > 0 && all_sockets() >= max_sockets) {  // The pacer keeps the queues moving (LP2).
        io::sleep_for(time_between_looks_for_room).ignore();
        continue;
      }
      // Unbounded: it waits for callers, until it is cancelled.
      Result<std::unique_ptr<io::Socket>> socket = listener->accept(io::no_deadline);
      if (socket.ok()) {
        enqueue(*std::move(socket), worker_with_fewest_sockets());
      } else if (io::sleep_for(accept_retry_delay).ok() && accept_warnings.allows()) {
        spdlog::warn("cannot accept a client: {}", socket.status());
      }
    }
  }

  // Taking turns would go wrong once some clients leave.
  size_t worker_with_fewest_sockets() const {
    return std::min_element(sockets_of_worker.begin(), sockets_of_worker.end()) - sockets_of_worker.begin();
  }

  // Sessions that are resumed pass the queue by, since they shake no hands and their clients are waiting.
  trunk::Handlers handlers_of_streams(Term& of) {
    return {
        .log_in =
            [this](std::unique_ptr<trunk::Stream> stream) { enqueue(std::move(stream), io::worker_index()); },
        .resume =
            [this, &of](std::unique_ptr<trunk::Stream> stream, trunk::ResumeRequest request) {
              if (all_sockets() >= max_sockets) return stream->detach();  // Its gateway tries again.
              ++sockets_of_worker[io::worker_index()];
              auto serve = [this, &of, stream = std::move(stream), request = std::move(request)]() mutable {
                reception.resume(std::move(stream), std::move(request), of.engine);
                --sockets_of_worker[io::worker_index()];
              };
              of.clients.spawn(std::move(serve), io::StackSize::large);
            },
        .cancel = [this](CancelKey key) { reception.cancel(key); }};
  }

  void enqueue(std::unique_ptr<io::Socket> socket, size_t worker) {
    ++queued;
    ++sockets_of_worker[worker];
    queues[worker].add(std::move(socket));
  }

  // A task of each worker runs this.
  void let_clients_in() {
    LoginQueue& queue = queues[io::worker_index()];
    while (queue.await_turn([this] { return load_of_this_worker(); }).ok()) {
      const bool is_engine_late = !await_engine(queue.oldest_arrival() + patience_for_an_engine);
      const bool has_place =
          reception.wait_for_place([this] { return all_sockets() >= max_sockets + queued; });
      // The others have some of their patience for an engine left.
      LoginQueue::Admission caller = is_engine_late ? queue.take_oldest() : queue.take_next();
      if (has_place) {
        begin_login(std::move(caller));
      } else {
        queue.end_turn(caller.turn);
        --sockets_of_worker[io::worker_index()];
      }
      --queued;
    }
  }

  LoginQueue::WorkerLoad load_of_this_worker() {
    const std::scoped_lock lock(term_mutex);
    const io::LongWorkCount ready = io::count_ready_long_work(term ? term->clients : tasks);
    return {.ready_logins = ready.of_group,
            .other_long_work = ready.others,
            .is_overloaded = reception.is_worker_overloaded()};
  }

  // False if one is still expected.
  bool await_engine(io::Deadline deadline) {
    const auto has_engine = [this] {
      const std::scoped_lock lock(term_mutex);
      return term != nullptr;
    };
    while (expects_engine && !has_engine()) {
      if (io::now() >= deadline || !io::sleep_for(std::chrono::milliseconds(10)).ok()) return false;
    }
    return true;
  }

  size_t all_sockets() const {
    return std::accumulate(sockets_of_worker.begin(), sockets_of_worker.end(), size_t{0});
  }

  void begin_login(LoginQueue::Admission caller) {
    const std::scoped_lock lock(term_mutex);
    auto serve = [this, caller = std::move(caller), engine = term ? &term->engine : nullptr]() mutable {
      reception.receive(std::move(caller.socket), engine,
                        [&] { queues[io::worker_index()].end_turn(caller.turn); });
      --sockets_of_worker[io::worker_index()];
    };
    (term ? term->clients : tasks).spawn_on(io::worker_index(), std::move(serve), io::StackSize::large);
  }

  // It counts as queued until it is closed, so that no stranger is evicted to make room for it.
  void see_off(std::unique_ptr<io::Socket> socket) {
    abandoned_logins.add();
    tasks.spawn_on(io::worker_index(), [this, socket = std::move(socket)]() mutable {
      reception.see_off(*socket);
      socket.reset();
      --sockets_of_worker[io::worker_index()];
      --queued;
    });
  }

  void watch_for_overload() {
    uint64_t refusals = 0;
    uint64_t hangups = 0;
    uint64_t lost_logins = 0;
    const auto growth = [](uint64_t& earlier, uint64_t latest) {
      return latest - std::exchange(earlier, latest);
    };
    while (io::sleep_for(std::chrono::seconds(1)).ok()) {
      if (growth(refusals, reception.refused_transactions()) > 0)
        refuses_until = io::after(memory_of_overload);
      if (growth(hangups, reception.abandoned_transactions()) >= worrying_hangups_a_second)
        loses_clients_until = io::after(memory_of_overload);
      if (growth(lost_logins, abandoned_logins.value()) >= worrying_hangups_a_second)
        loses_callers_until = io::after(memory_of_overload);
    }
  }

  std::unique_ptr<Term> replace_term(std::unique_ptr<Term> next) {
    const std::scoped_lock lock(term_mutex);
    return std::exchange(term, std::move(next));
  }

  io::Environment& environment;
  const size_t max_sockets;
  const std::unique_ptr<io::Listener> listener;
  Reception reception;
  const trunk::Signer signer;
  trunk::Trunks trunks;
  std::vector<std::atomic<size_t>> sockets_of_worker;  // With those in its queue.
  std::deque<LoginQueue> queues;
  Counter abandoned_logins;
  std::atomic<size_t> queued = 0;
  std::atomic<bool> expects_engine = false;
  std::atomic<io::Instant> refuses_until{};
  std::atomic<io::Instant> loses_clients_until{};
  std::atomic<io::Instant> loses_callers_until{};
  io::LogThrottle accept_warnings{accept_retry_delay};
  mutable std::mutex term_mutex;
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
    spdlog::warn(
        "taking only {} clients, not {}: raise the limit on descriptors (ulimit -n) or on mappings "
        "(vm.max_map_count)",
        most, options.max_connections);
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
  for (size_t count = 0; count < accepting_tasks; ++count)
    parts->tasks.spawn([&server = *parts] { server.accept_clients(); });
  for (size_t worker = 0; worker < environment.worker_count(); ++worker)
    parts->tasks.spawn_on(worker, [&server = *parts] { server.let_clients_in(); });
  parts->tasks.spawn([&server = *parts] { server.watch_for_overload(); });
  return std::unique_ptr<Server>(new Server(std::move(parts)));
}

Server::Server(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Server::~Server() { stand_by(); }

void Server::serve_gateways(io::ChannelServer& channels) { parts_->trunks.listen(channels); }

void Server::lead(sql::Engine& engine) {
  std::unique_ptr<Term> term(new Term{engine, std::nullopt, io::TaskGroup(parts_->environment)});
  Term& begun = *term;
  if (parts_->trunks.is_listening())
    begun.of_gateways.emplace(parts_->environment, engine, parts_->signer,
                              parts_->handlers_of_streams(begun));
  for (size_t worker = 0; worker < parts_->environment.worker_count(); ++worker) {
    term->clients.spawn_on(worker, [this, &engine] { parts_->reception.acknowledge_commits(engine); });
    term->clients.spawn_on(worker, [this, &engine] { parts_->reception.fetch_pages(engine); });
    term->clients.spawn_on(worker, [this] { parts_->reception.give_back_spare_memory(); });
  }
  CHECK(parts_->replace_term(std::move(term)) == nullptr);
  if (begun.of_gateways) parts_->trunks.open(*begun.of_gateways, begun.clients);
}

void Server::drain_gateways() { parts_->trunks.drain(io::after(time_to_drain)); }

void Server::stand_by(const std::function<void()>& before_waiting) {
  parts_->trunks.close();
  const std::unique_ptr<Term> ended = parts_->replace_term(nullptr);
  if (ended) ended->clients.cancel();
  if (before_waiting) before_waiting();
  if (ended) ended->clients.join();
}

void Server::expect_engine(bool is_expected) { parts_->expects_engine = is_expected; }

io::Address Server::address() const { return parts_->listener->address(); }

void Server::report(MetricsVisitor& visitor) const {
  parts_->reception.report(visitor);
  visitor.gauge("login_queue_length", "Callers whose logins have not begun.",
                static_cast<double>(parts_->queued));
  visitor.counter("login_queue_hangups_total", "Callers that hung up before their logins began.",
                  parts_->abandoned_logins.value());
  if (parts_->trunks.is_listening()) parts_->trunks.report(visitor);
  const std::scoped_lock lock(parts_->term_mutex);
  if (parts_->term && parts_->term->of_gateways) parts_->term->of_gateways->outcomes.report(visitor);
}

std::string Server::trouble() const {
  const io::Instant now = io::now();
  if (now < parts_->refuses_until.load())
    return "is overloaded: it refuses transactions that get no turn within queue_timeout";
  if (now < parts_->loses_clients_until.load())
    return "is overloaded: clients hang up while they wait for a turn";
  if (now < parts_->loses_callers_until.load())
    return "has a storm of logins: callers hang up while they wait for their turn";
  return "";
}

}  // namespace spillway::pgwire
