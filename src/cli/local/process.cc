#include "cli/local/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "io/real/descriptor.h"

namespace spillway::cli {
namespace {

constexpr int inherited_descriptor = 3;

// In a session of its own, with none of our descriptors but `inherited`, if that is valid.
Result<pid_t> spawn(const std::vector<std::string>& command, const std::string& log_path,
                    const io::Descriptor& inherited) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, inherited.is_valid() ? inherited.number() : STDIN_FILENO,
                                   inherited_descriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, inherited_descriptor + 1);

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
    : pid_path_(fmt::format("{}/run/{}.pid", cluster_directory, name)),
      log_path_(fmt::format("{}/logs/{}.log", cluster_directory, name)) {}

std::optional<pid_t> Process::pid() const {
  const io::Descriptor file(open(pid_path_.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_WRLCK};
  if (!file.is_valid() || fcntl(file.number(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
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
  ASSIGN_OR_RETURN(const pid_t pid, spawn(command, log_path_, file));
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

Status run_program(const std::vector<std::string>& command, const std::string& log_path) {
  ASSIGN_OR_RETURN(const pid_t pid, spawn(command, log_path, io::Descriptor(-1)));
  int status = 0;
  if (waitpid(pid, &status, 0) == pid && status == 0) return {};
  return error(Code::io_error, "{} failed; see {}", command.front(), log_path);
}

}  // namespace spillway::cli
