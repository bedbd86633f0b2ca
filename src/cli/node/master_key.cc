#include "cli/node/master_key.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/units.h"
#include "cli/node/access.h"
#include "io/master_key.h"
#include "io/real/blocking_calls.h"
#include "io/real/descriptor.h"

namespace spillway::cli {
namespace {

constexpr size_t longest_text = 64 * KiB;
constexpr std::chrono::seconds command_time_limit{30};

Result<std::string> read_to_end(const io::Descriptor& input) {
  std::string text(longest_text + 1, '\0');
  size_t size = 0;
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(input.number(), &text[size], text.size() - size))) {
    if (count < 0) return error(Code::invalid_argument, "cannot read it: {}", std::strerror(errno));
    size += static_cast<size_t>(count);
  }
  if (size > longest_text)
    return error(Code::invalid_argument, "it gives over {}", format_size(longest_text));
  return text.substr(0, size);
}

Result<std::string> read_key_file(const std::string& path) {
  const io::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.number() < 0) return error(Code::invalid_argument, "cannot read it: {}", std::strerror(errno));
  RETURN_IF_ERROR(check_is_private(path));
  return read_to_end(file);
}

// Its standard error is ours, so that it can say what went wrong.
Result<pid_t> spawn(const std::string& command, const io::Descriptor& output) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_adddup2(&actions, output.number(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  const std::string seconds = std::to_string(command_time_limit.count());
  const std::array<const char*, 7> words = {"timeout", "--signal=KILL", seconds.c_str(), "sh",
                                            "-c",      command.c_str(), nullptr};
  pid_t child = 0;
  const int failure =
      posix_spawnp(&child, words[0], &actions, &attributes, const_cast<char* const*>(words.data()), environ);
  if (failure != 0) return error(Code::io_error, "cannot run it: {}", std::strerror(failure));
  return child;
}

Result<std::string> run_key_command(const std::string& command) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0)
    return error(Code::io_error, "cannot run it: {}", std::strerror(errno));
  const io::Descriptor output(ends[0]);
  ASSIGN_OR_RETURN(const pid_t child, spawn(command, io::Descriptor(ends[1])));
  Result<std::string> text = read_to_end(output);
  if (!text.ok()) kill(-child, SIGKILL);
  int status = 0;
  const bool has_succeeded = TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child && status == 0;
  if (has_succeeded || !text.ok()) return text;
  if (WIFEXITED(status)) return error(Code::unavailable, "it has exited with {}", WEXITSTATUS(status));
  return error(Code::unavailable, "it was killed, or took more than {} s", command_time_limit.count());
}

// The command is not named, since it may hold a token.
Result<io::MasterKeys> read_keys(const MasterKeyFlags& flags) {
  const Result<std::string> text =
      flags.file.empty() ? run_key_command(flags.command) : read_key_file(flags.file);
  const Result<io::MasterKeys> keys = text.ok() ? io::MasterKeys::parse(*text) : text.status();
  if (keys.ok()) return keys;
  return keys.status().with_context(flags.file.empty() ? "--master-key-command"
                                                       : "--master-key-file " + flags.file);
}

}  // namespace

Result<std::shared_ptr<io::MasterKeySource>> load_master_key(const MasterKeyFlags& flags) {
  if (!flags.is_given()) return std::shared_ptr<io::MasterKeySource>();
  ASSIGN_OR_RETURN(io::MasterKeys keys, read_keys(flags));
  const auto read_aside = [flags,
                           calls = std::make_shared<io::BlockingCalls>(1)]() -> Result<io::MasterKeys> {
    const auto read = std::make_shared<Result<io::MasterKeys>>(io::MasterKeys());
    RETURN_IF_ERROR(calls->run_or_give_up(2 * command_time_limit, [=] { *read = read_keys(flags); }));
    return *read;
  };
  return std::make_shared<io::MasterKeySource>(std::move(keys), read_aside);
}

}  // namespace spillway::cli
