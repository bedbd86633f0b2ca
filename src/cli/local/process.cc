#include "cli/local/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "io/real/descriptor.h"

namespace spillway::cli {
namespace {

bool is_locked(const std::string& path) {
  const io::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_WRLCK};
  return file.is_valid() && fcntl(file.number(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

std::string first_line_of(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

// The first namespace has the same name on all machines, and they may share the directory.
std::string this_pid_namespace() {
  std::error_code unknown;
  return fmt::format("{} {}", std::filesystem::read_symlink("/proc/self/ns/pid", unknown).string(),
                     first_line_of("/proc/sys/kernel/random/boot_id"));
}

// In a session of its own, with none of our descriptors but those `inherited`.
Result<pid_t> spawn(const std::vector<std::string>& command, const std::string& log_path,
                    std::vector<int> inherited) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  std::ranges::sort(inherited);  // So that none is overwritten before it has been moved.
  int next_descriptor = STDERR_FILENO + 1;
  for (const int descriptor : inherited)
    posix_spawn_file_actions_adddup2(&actions, descriptor, next_descriptor++);
  posix_spawn_file_actions_addclosefrom_np(&actions, next_descriptor);

  // A shell's background job ignores SIGINT, and so would the node.
  sigset_t all_signals;
  sigfillset(&all_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> words;
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  pid_t pid = 0;
  const int failure = posix_spawnp(&pid, words.front(), &actions, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (failure != 0) {
    return error(Code::io_error, "cannot run {}: {}", command.front(), std::strerror(failure));
  }
  return pid;
}

}  // namespace

Process::Process(const std::string& cluster_directory, const std::string& name)
    : cluster_directory_(cluster_directory),
      pid_path_(fmt::format("{}/run/{}.pid", cluster_directory, name)),
      namespace_path_(fmt::format("{}/run/{}.namespace", cluster_directory, name)),
      log_path_(fmt::format("{}/logs/{}.log", cluster_directory, name)) {}

bool Process::is_in_this_namespace() const {
  const std::string recorded = first_line_of(namespace_path_);
  return recorded.empty() || recorded == this_pid_namespace();  // Earlier versions recorded none.
}

std::optional<pid_t> Process::pid() const {
  const std::optional<pid_t> recorded = recorded_pid();
  return recorded && is_in_this_namespace() ? recorded : std::nullopt;  // P1.
}

std::optional<pid_t> Process::recorded_pid() const {
  if (!is_locked(pid_path_)) return std::nullopt;
  pid_t pid = 0;
  std::ifstream(pid_path_) >> pid;
  return pid > 0 ? std::optional(pid) : std::nullopt;
}

Result<bool> Process::start(const std::vector<std::string>& command) const {
  const auto cannot_write = [&] {
    return error(Code::io_error, "cannot write {}: {}", pid_path_, std::strerror(errno));
  };
  const io::Descriptor file(open(pid_path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!file.is_valid()) return cannot_write();
  if (struct flock lock{.l_type = F_WRLCK}; fcntl(file.number(), F_OFD_SETLK, &lock) != 0) return false;
  if (ftruncate(file.number(), 0) != 0) return cannot_write();
  if (!(std::ofstream(namespace_path_) << this_pid_namespace() << '\n' << std::flush)) return cannot_write();
  const io::Descriptor directory(open(cluster_directory_.c_str(), O_RDONLY | O_CLOEXEC));
  if (struct flock lock{.l_type = F_RDLCK}; fcntl(directory.number(), F_OFD_SETLK, &lock) != 0)
    return error(Code::io_error, "cannot lock {}: {}", cluster_directory_, std::strerror(errno));
  ASSIGN_OR_RETURN(const pid_t pid, spawn(command, log_path_, {file.number(), directory.number()}));
  if (dprintf(file.number(), "%d\n", pid) > 0) return true;
  Status failure = cannot_write();
  kill(pid, SIGKILL);  // Nobody could find it to stop it.
  return failure;
}

void Process::send(int signal) const {
  const std::optional<pid_t> running = pid();
  if (running && kill(*running, signal) == 0) kill(*running, SIGCONT);
}

std::string Process::last_log_line() const {
  std::ifstream log(log_path_);
  std::string last;
  for (std::string line; std::getline(log, line);) last = line;
  return last;
}

bool has_running_process(const std::string& cluster_directory) { return is_locked(cluster_directory); }

Status run_program(const std::vector<std::string>& command, const std::string& log_path) {
  ASSIGN_OR_RETURN(const pid_t pid, spawn(command, log_path, {}));
  int status = 0;
  // The programs that are run so read no input and call nobody.
  if (waitpid(pid, &status, 0) == pid && status == 0) return {};
  return error(Code::io_error, "{} failed; see {}", command.front(), log_path);
}

}  // namespace spillway::cli
