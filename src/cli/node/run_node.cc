#include "cli/node/run_node.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "backup/repository/repository_protocol.h"
#include "base/release.h"
#include "cli/node/allocator.h"
#include "cli/node/message_sink.h"
#include "cli/node/program_files.h"
#include "cli/node/systemd.h"
#include "cli/node/wrong_setting.h"
#include "cluster/node/presence.h"
#include "cluster/node/simple_roles.h"
#include "io/master_key.h"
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
  // Only a gateway has no programs.
  RunningNode(io::Environment& environment, ProgramFiles* programs)
      : environment_(environment), programs_(programs) {}
  ~RunningNode() {
    on_its_worker([this] {
      presence_.reset();
      upgrader_.reset();
      role_.reset();
    });
  }

  Status start(const NodeProcess& process, cluster::NodeSettings settings, const StartRole& start_role) {
    return start_on(environment_, environment_.worker_count() - 1, [&]() -> Status {
      io::Network& network = environment_.network();
      is_gateway_ = settings.self.kind == cluster::NodeKind::gateway;
      for (const io::Address& address :
           {settings.self.address, settings.self.monitor, settings.self.clients, settings.self.readers}) {
        if (address.port != 0 && !is_gateway_) RETURN_IF_ERROR(wait_until_free(network, address));
      }
      if (!process.directory.empty()) RETURN_IF_ERROR(lock_directory(process.directory));
      RETURN_IF_ERROR(
          cluster::adopt_final_version(environment_, process.private_directory(), this_program()));
      if (programs_ != nullptr) settings.bequest = programs_->take_bequest();
      ASSIGN_OR_RETURN(role_, start_role(environment_, settings));
      std::unique_ptr<io::Listener> listener;
      if (!process.is_backup_server()) {
        ASSIGN_OR_RETURN(listener, is_gateway_ ? network.listen_shared(settings.self.monitor)
                                               : network.listen(settings.self.monitor));
      }
      if (programs_ != nullptr)
        upgrader_.emplace(environment_, settings, process.private_directory(), programs_->record(), *role_,
                          *programs_);
      if (!listener) return {};
      presence_.emplace(environment_, settings, *role_, std::move(listener),
                        upgrader_ ? &*upgrader_ : nullptr);
      return {};
    });
  }

  bool is_switch_due() const { return programs_ != nullptr && programs_->is_switch_due(); }

  // It returns only if it fails. Whatever the role has not stopped ends as in a crash, which takes no time.
  Status switch_program() {
    alarm(stop_time_limit_s);
    programs_->begin_switch(on_its_worker([this] {
      presence_.reset();
      upgrader_.reset();
      return role_->memory_to_bequeath();
    }));
    const std::string state = on_its_worker([this] { return role_->bequeath(); });
    alarm(0);
    return programs_->finish_switch(state, lock_);
  }

  // A node that is told to stop in a trial stays down.
  void end_trial() {
    if (programs_ != nullptr) on_its_worker([this] { programs_->end_trial(); });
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
    if (std::optional<io::DirectoryLock> inherited = programs_->take_lock_on(directory)) {
      lock_.emplace(*std::move(inherited));
      return {};
    }
    RETURN_IF_ERROR(environment_.disk().create_directories(directory));
    ASSIGN_OR_RETURN(io::DirectoryLock lock,
                     io::DirectoryLock::take(directory, io::after(predecessor_time_limit)));
    lock_.emplace(std::move(lock));
    return {};
  }

  io::Environment& environment_;
  ProgramFiles* const programs_;
  bool is_gateway_ = false;
  std::optional<io::DirectoryLock> lock_;
  std::unique_ptr<cluster::Role> role_;
  std::optional<cluster::Upgrader> upgrader_;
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
  sigset_t signals = set_of({SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2, ProgramFiles::switch_signal()});
  if (obeys_quit) sigaddset(&signals, SIGQUIT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void reload_certificates() {
  const Status status = io::TlsContext::reload_all();
  if (status.ok()) spdlog::info("the certificates were read again");
  if (!status.ok()) spdlog::error("{}. The old one stays in use", status.message());
}

// A backup server is in no cluster's roster, so `rotate-key` does not find it.
void reload_master_key(io::Environment& environment) {
  const std::shared_ptr<io::MasterKeySource>& source = environment.credentials().master_key;
  if (!source) return;
  const Result<io::MasterKeys> keys = io::run_task(environment, 0, [&] { return source->read_again(); });
  if (!keys.ok()) return spdlog::error("{}. The old key stays in use", keys.status().message());
  source->adopt(*keys);
  spdlog::info("the master key is now {}", keys->current_id());
}

unsigned time_to_retire_s(const NodeProcess& process) {
  if (process.self.kind == cluster::NodeKind::memory) return hand_over_time_limit_s;
  return stop_time_limit_s + static_cast<unsigned>(io::to_seconds(process.drain_time));
}

Status obey_signals(io::Environment& environment, const sigset_t& signals, RunningNode& node,
                    const NodeProcess& process) {
  int signal = 0;
  while (sigwait(&signals, &signal) == 0 && signal != SIGTERM && signal != SIGINT && signal != SIGQUIT) {
    if (signal == SIGHUP) {
      reload_certificates();
      if (process.is_backup_server()) reload_master_key(environment);
    } else if (signal == ProgramFiles::switch_signal()) {
      if (node.is_switch_due()) return node.switch_program();
    } else {
      node.set_flusher_paused(signal == SIGUSR1);
    }
  }
  spdlog::info("stopping");
  const bool hands_over = signal == SIGQUIT || (signal == SIGTERM && !process.keeps_memory);
  alarm(hands_over ? time_to_retire_s(process) : stop_time_limit_s);
  node.end_trial();
  // First, so that the memory goes however the process ends.
  if (signal == SIGQUIT) free_kept_memory(process.access.cluster, process.self.name).ignore();
  if (hands_over) node.retire();
  return {};
}

Status run_until_stopped(io::Environment& environment, const NodeProcess& process,
                         const cluster::NodeSettings& settings, const StartRole& start_role,
                         ProgramFiles* programs, const sigset_t& signals) {
  RunningNode node(environment, programs);
  RETURN_IF_ERROR(node.start(process, settings, start_role));
  if (process.is_backup_server()) {
    spdlog::info("version {} is listening on {} for {}", release_name, process.self.address,
                 process.directory);
  } else {
    spdlog::info("version {} is listening on {} with {} workers; metrics are at http://{}/metrics",
                 release_name, process.self.address, process.workers, process.self.monitor);
  }
  tell_systemd_of_start();
  return obey_signals(environment, signals, node, process);
}

// The last line is for the node that has started this process, which may be of another release.
Status only_check(const NodeProcess& process, const io::Credentials& credentials,
                  const CheckDirectory& check_directory) {
  io::RealEnvironment environment({.credentials = credentials});
  RETURN_IF_ERROR(environment.run([&]() -> Status {
    RETURN_IF_ERROR(cluster::adopt_final_version(environment, process.private_directory(), this_program()));
    return check_directory ? check_directory(environment) : Status();
  }));
  fmt::print("{}\n", cluster::to_text(this_program()));
  return {};
}

Result<std::unique_ptr<ProgramFiles>> open_programs(const NodeProcess& process) {
  if (process.self.kind == cluster::NodeKind::gateway) return std::unique_ptr<ProgramFiles>();
  const bool is_usual = process.program_directory.empty() && !process.private_directory().empty();
  return ProgramFiles::open({process.access.cluster, process.self.name,
                             is_usual ? process.directory + "/programs" : process.program_directory,
                             process.pid_file});
}

bool is_within(const std::string& path, const std::string& directory) {
  std::error_code unknown;
  const std::filesystem::path way =
      std::filesystem::relative(std::filesystem::absolute(path, unknown), directory, unknown);
  return !way.empty() && *way.begin() != "..";
}

bool is_told_to_stop_within_a_second() {
  const sigset_t signals = set_of({SIGTERM, SIGINT, SIGHUP});
  const timespec patience{.tv_sec = 1, .tv_nsec = 0};
  const int signal = sigtimedwait(&signals, nullptr, &patience);
  if (signal == SIGHUP) reload_certificates();
  return signal == SIGTERM || signal == SIGINT;
}

}  // namespace

Status run_node(const NodeProcess& process, const StartRole& start_role,
                const CheckDirectory& check_directory) {
  or_wrong_setting(check_settings(process));
  cluster::NodeSettings settings{process.access.cluster, process.access.etcd, process.self};
  if (!process.monitor_token_file.empty())
    settings.monitor_token = or_wrong_setting(read_password(process.monitor_token_file));
  log_to_standard_error(process.self.name);
  ASSIGN_OR_RETURN(io::Credentials credentials, or_wrong_setting_unless_unavailable(load_node_credentials(
                                                    process.access, principal_of(process.self.kind))));
  // On such a node's machine, a port on loopback may well be the mouth of a tunnel.
  if (!process.self.address.is_loopback()) credentials.encrypts_on_loopback = true;
  if (process.only_checks) return only_check(process, credentials, check_directory);
  const sigset_t signals = block_signals(/*obeys_quit=*/process.self.kind == cluster::NodeKind::memory);
  ASSIGN_OR_RETURN(const std::unique_ptr<ProgramFiles> programs, open_programs(process));
  if (!process.cores.empty()) RETURN_IF_ERROR(io::confine_this_thread(process.cores));
  if (process.self.kind == cluster::NodeKind::database) start_trimming_thread();
  io::RealEnvironment environment(options_for(process, credentials));
  // A full disk passes, and a running node outlasts it. So must one that is starting (P5).
  for (bool has_complained = false;; has_complained = true) {
    const Status status =
        run_until_stopped(environment, process, settings, start_role, programs.get(), signals);
    if (status.ok()) break;
    if (!status.is(Code::disk_full)) return status;
    if (!has_complained) spdlog::error("cannot start until there is room on the disk: {}", status);
    if (is_told_to_stop_within_a_second()) break;
  }
  if (programs) programs->end_trial();
  spdlog::info("stopped");
  return {};
}

Status run_backup_server(NodeProcess process) {
  if (!process.program_directory.empty() && is_within(process.program_directory, process.directory))
    or_wrong_setting(error(Code::invalid_argument,
                           "--program-dir: expected a directory outside --dir, which others write to"));
  process.self.name = "backup-server";
  process.self.kind = cluster::NodeKind::backup;
  process.access.cluster = backup::any_cluster;
  keep_freed_memory_for_reuse();
  return run_node(process, [&](io::Environment& environment, const cluster::NodeSettings& settings) {
    return cluster::start_backup_role(environment, settings, process.directory);
  });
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
