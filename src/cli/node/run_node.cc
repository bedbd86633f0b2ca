#include "cli/node/run_node.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "backup/server/backup_server.h"
#include "cli/node/allocator.h"
#include "cli/node/message_sink.h"
#include "cli/node/systemd.h"
#include "cli/node/wrong_setting.h"
#include "cluster/node/presence.h"
#include "cluster/node/version.h"
#include "io/real/directory_lock.h"
#include "io/real/environment.h"
#include "io/real/machine_limits.h"
#include "memory/segment.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;

// A process that was just killed keeps its ports and its directory for a moment.
constexpr io::Duration predecessor_time_limit = 3s;
// Dying is always safe, so a clean stop that drags on is cut short.
constexpr unsigned stop_time_limit_s = 15;
// A memory node of 128 GB takes some 200 s to hand its pages over.
constexpr unsigned hand_over_time_limit_s = 900;
// Far more than any work takes between two yields. Under a sanitizer all work takes up to 20 times as long.
constexpr bool is_sanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
constexpr io::Duration watchdog_limit = is_sanitized ? 200s : 10s;

Status check_settings(const NodeProcess& process) {
  const io::Address& address = process.self.address;
  if (address.is_wildcard()) {
    return error(Code::invalid_argument, "--listen {}: expected an address that other nodes can call",
                 address);
  }
  if (!address.is_loopback() && process.access.secret_file.empty()) {
    return error(Code::invalid_argument, "--listen {} is beyond loopback, which needs --secret-file",
                 address);
  }
  return {};
}

Status wait_until_free(io::Network& network, const io::Address& address) {
  const io::Deadline deadline = io::after(predecessor_time_limit);
  while (true) {
    Status status = network.listen(address).status();
    if (status.ok() || io::now() > deadline) return status;
    RETURN_IF_ERROR(io::sleep_for(10ms));
  }
}

// Signals are obeyed only after the start, which may wait for a disk that hangs. So one that is pending
// starts the time limit for the stop.
Status start_on(io::Environment& environment, size_t worker, absl::FunctionRef<Status()> start) {
  Status status;
  io::TaskGroup starting(environment);
  starting.spawn_on(worker, [&] { status = start(); }, io::StackSize::large);
  for (bool is_told_to_stop = false; !starting.join_until(io::after(100ms)).ok();) {
    sigset_t pending;
    if (is_told_to_stop || sigpending(&pending) != 0) continue;
    is_told_to_stop = sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1;
    if (is_told_to_stop) alarm(stop_time_limit_s);
  }
  return status;
}

// The role is started and destroyed by tasks of the last worker. Worker 0 of a storage node carries the
// log, so it is spared the housekeeping.
class RunningNode {
 public:
  explicit RunningNode(io::Environment& environment) : environment_(environment) {}
  ~RunningNode() {
    on_its_worker([this] {
      presence_.reset();
      role_.reset();
    });
  }

  Status start(const NodeProcess& process, const cluster::NodeSettings& settings,
               const StartRole& start_role) {
    return start_on(environment_, environment_.worker_count() - 1, [&]() -> Status {
      io::Network& network = environment_.network();
      is_gateway_ = settings.self.kind == cluster::NodeKind::gateway;
      for (const io::Address& address :
           {settings.self.address, settings.self.monitor, settings.self.clients, settings.self.readers}) {
        if (address.port != 0 && !is_gateway_) RETURN_IF_ERROR(wait_until_free(network, address));
      }
      if (!process.directory.empty()) RETURN_IF_ERROR(lock_directory(process.directory));
      ASSIGN_OR_RETURN(role_, start_role(environment_, settings));
      ASSIGN_OR_RETURN(auto listener, is_gateway_ ? network.listen_shared(settings.self.monitor)
                                                  : network.listen(settings.self.monitor));
      presence_.emplace(environment_, settings, *role_, std::move(listener));
      return {};
    });
  }

  void retire() {
    on_its_worker([this] {
      if (is_gateway_) {  // Its successor may be answering at the same ports.
        presence_->withdraw();
        presence_.reset();
      }
      role_->retire();
    });
  }
  void set_flusher_paused(bool paused) {
    on_its_worker([&] { role_->set_flusher_paused(paused); });
  }

 private:
  template <typename Function>
  std::invoke_result_t<Function> on_its_worker(Function function) {
    return io::run_task(environment_, environment_.worker_count() - 1, function);
  }

  Status lock_directory(const std::string& directory) {
    RETURN_IF_ERROR(environment_.disk().create_directories(directory));
    ASSIGN_OR_RETURN(io::DirectoryLock lock,
                     io::DirectoryLock::take(directory, io::after(predecessor_time_limit)));
    lock_.emplace(std::move(lock));
    return {};
  }

  io::Environment& environment_;
  bool is_gateway_ = false;
  std::optional<io::DirectoryLock> lock_;
  std::unique_ptr<cluster::Role> role_;
  std::optional<cluster::Presence> presence_;
};

void log_to_standard_error(const std::string& name) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(name, std::make_shared<MessageSink>(STDERR_FILENO)));
  spdlog::flush_on(spdlog::level::critical);  // The process is about to end.
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
}

io::RealOptions options_for(const NodeProcess& process, const io::Credentials& credentials) {
  io::RealOptions options{
      .workers = process.workers, .thread_name = to_string(process.self.kind), .credentials = credentials};
  options.zone_distance = {.own_host = process.self.address.host, .round_trip = process.zone_round_trip};
  const bool is_database = process.self.kind == cluster::NodeKind::database;
  if (is_database) {
    options.has_reserved_worker = true;  // For the log's writer.
    options.has_offload_workers = true;
    options.watchdog_limit = watchdog_limit;
    options.standby_cores = process.standby_cores;
  }
  const size_t threads = process.workers + (options.has_reserved_worker ? 1 : 0);
  if (process.cores.size() < process.workers || process.cores.size() > threads) return options;
  options.worker_cores = process.cores;
  // Other nodes need far less than a core, so several of them may have been given the same one.
  if (is_database) options.longest_spin = std::chrono::microseconds(300);
  return options;
}

sigset_t set_of(std::initializer_list<int> members) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : members) sigaddset(&signals, signal);
  return signals;
}

// Before any thread starts, so that all inherit it and only sigwait() hears them.
sigset_t block_signals(bool obeys_quit = false) {
  sigset_t signals = set_of({SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2});
  if (obeys_quit) sigaddset(&signals, SIGQUIT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void reload_certificates() {
  const Status status = io::TlsContext::reload_all();
  if (status.ok()) spdlog::info("the certificates were read again");
  if (!status.ok()) spdlog::error("{}. The old one stays in use", status.message());
}

unsigned time_to_retire_s(const NodeProcess& process) {
  if (process.self.kind == cluster::NodeKind::memory) return hand_over_time_limit_s;
  return stop_time_limit_s + static_cast<unsigned>(io::to_seconds(process.drain_time));
}

void obey_signals(const sigset_t& signals, RunningNode& node, const NodeProcess& process) {
  int signal = 0;
  while (sigwait(&signals, &signal) == 0 && signal != SIGTERM && signal != SIGINT && signal != SIGQUIT) {
    if (signal == SIGHUP) {
      reload_certificates();
    } else {
      node.set_flusher_paused(signal == SIGUSR1);
    }
  }
  spdlog::info("stopping");
  const bool hands_over = signal == SIGQUIT || (signal == SIGTERM && !process.keeps_memory);
  alarm(hands_over ? time_to_retire_s(process) : stop_time_limit_s);
  // First, so that the memory goes however the process ends.
  if (signal == SIGQUIT) free_kept_memory(process.access.cluster, process.self.name).ignore();
  if (hands_over) node.retire();
}

Status run_until_stopped(io::Environment& environment, const NodeProcess& process,
                         const cluster::NodeSettings& settings, const StartRole& start_role,
                         const sigset_t& signals) {
  RunningNode node(environment);
  RETURN_IF_ERROR(node.start(process, settings, start_role));
  spdlog::info("version {} is listening on {} with {} workers; metrics are at http://{}/metrics",
               cluster::version, process.self.address, process.workers, process.self.monitor);
  tell_systemd_of_start();
  obey_signals(signals, node, process);
  return {};
}

bool is_told_to_stop_within_a_second() {
  const sigset_t signals = set_of({SIGTERM, SIGINT, SIGHUP});
  const timespec patience{.tv_sec = 1, .tv_nsec = 0};
  const int signal = sigtimedwait(&signals, nullptr, &patience);
  if (signal == SIGHUP) reload_certificates();
  return signal == SIGTERM || signal == SIGINT;
}

}  // namespace

Status run_node(const NodeProcess& process, const StartRole& start_role) {
  or_wrong_setting(check_settings(process));
  cluster::NodeSettings settings{process.access.cluster, process.access.etcd, process.self};
  if (!process.monitor_token_file.empty())
    settings.monitor_token = or_wrong_setting(read_password(process.monitor_token_file));
  log_to_standard_error(process.self.name);
  io::Credentials credentials =
      or_wrong_setting(load_node_credentials(process.access, principal_of(process.self.kind)));
  // On such a node's machine, a port on loopback may well be the mouth of a tunnel.
  if (!process.self.address.is_loopback()) credentials.encrypts_on_loopback = true;
  const sigset_t signals = block_signals(/*obeys_quit=*/process.self.kind == cluster::NodeKind::memory);
  if (!process.cores.empty()) RETURN_IF_ERROR(io::confine_this_thread(process.cores));
  if (process.self.kind == cluster::NodeKind::database) start_trimming_thread();
  io::RealEnvironment environment(options_for(process, credentials));
  // A full disk passes, and a running node outlasts it. So must one that is starting (P5).
  for (bool has_complained = false;; has_complained = true) {
    const Status status = run_until_stopped(environment, process, settings, start_role, signals);
    if (status.ok()) break;
    if (!status.is(Code::disk_full)) return status;
    if (!has_complained) spdlog::error("cannot start until there is room on the disk: {}", status);
    if (is_told_to_stop_within_a_second()) break;
  }
  spdlog::info("stopped");
  return {};
}

Status run_backup_server(const NodeProcess& process) {
  or_wrong_setting(check_settings(process));
  log_to_standard_error("backup-server");
  io::Credentials credentials =
      or_wrong_setting(load_node_credentials(process.access, io::Principal::backup));
  if (!process.self.address.is_loopback()) credentials.encrypts_on_loopback = true;
  keep_freed_memory_for_reuse();
  block_signals();
  io::RealEnvironment environment(
      {.workers = process.workers, .thread_name = "backup", .credentials = credentials});

  std::optional<io::DirectoryLock> lock;
  std::unique_ptr<backup::BackupServer> server;
  RETURN_IF_ERROR(start_on(environment, 0, [&]() -> Status {
    RETURN_IF_ERROR(wait_until_free(environment.network(), process.self.address));
    RETURN_IF_ERROR(environment.disk().create_directories(process.directory));
    ASSIGN_OR_RETURN(io::DirectoryLock taken,
                     io::DirectoryLock::take(process.directory, io::after(predecessor_time_limit)));
    lock.emplace(std::move(taken));
    ASSIGN_OR_RETURN(server,
                     backup::BackupServer::start(environment, process.self.address, process.directory));
    return {};
  }));
  spdlog::info("version {} is listening on {} for {}", cluster::version, process.self.address,
               process.directory);
  tell_systemd_of_start();
  while (!is_told_to_stop_within_a_second()) {
  }
  alarm(stop_time_limit_s);
  environment.run([&] { server.reset(); });
  spdlog::info("stopped");
  return {};
}

Status free_kept_memory(ClusterId cluster, std::string_view node_name) {
  return memory::Segment::remove_kept(memory::segment_key(cluster, node_name));
}

Status check_fits_in_memory(std::string_view what, uint64_t bytes) {
  const uint64_t installed = io::MachineLimits::read().memory_bytes;
  if (bytes < installed) return {};
  return error(Code::invalid_argument,
               "{} is {}; expected less than this machine's or container's {} of memory", what,
               format_size(bytes), format_size(installed));
}

}  // namespace spillway::cli
