#include "io/real/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/codec.h"
#include "io/real/descriptor.h"

namespace spillway::io {
namespace {

// Whatever the child waits for is waited for. The caller is cancelled when it has to go.
constexpr Duration patience_with_child = std::chrono::hours(24);

bool send_all(int socket, Bytes rest) {
  while (!rest.empty()) {
    // Unbounded: no worker calls it, and it keeps no process from exiting.
    const ssize_t sent = TEMP_FAILURE_RETRY(send(socket, rest.data(), rest.size(), MSG_NOSIGNAL));
    if (sent <= 0) return false;
    rest.remove_prefix(sent);
  }
  return true;
}

bool send_framed(int socket, Bytes message) {
  std::string size;
  Encoder(size).put(uint64_t{message.size()});
  return send_all(socket, size) && send_all(socket, message);
}

// Nothing if the other side has ended.
std::optional<std::string> receive_all(int socket, size_t size) {
  std::string bytes(size, '\0');
  for (size_t done = 0; done < size;) {
    // Unbounded: no worker calls it, and it keeps no process from exiting.
    const ssize_t received = TEMP_FAILURE_RETRY(recv(socket, bytes.data() + done, size - done, 0));
    if (received <= 0) return std::nullopt;
    done += received;
  }
  return bytes;
}

std::optional<std::string> receive_framed(int socket) {
  const std::optional<std::string> size = receive_all(socket, sizeof(uint64_t));
  return size ? receive_all(socket, load<uint64_t>(size->data())) : std::nullopt;
}

// Nobody can wait for a child that may hang. So those that have ended are reaped when another starts.
void reap_children_before(pid_t newest) {
  static std::mutex mutex;
  static std::vector<pid_t> children;
  const std::lock_guard lock(mutex);
  std::erase_if(children, [](pid_t child) { return waitpid(child, nullptr, WNOHANG) != 0; });
  children.push_back(newest);
}

Result<Descriptor> spawn_child(std::string name) {
  const auto cannot_start = [](int cause) {
    return error(Code::overloaded, "cannot start a process: {}", std::strerror(cause));
  };
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return cannot_start(errno);
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.number(), STDIN_FILENO);
  const std::array<char*, 2> arguments{name.data(), nullptr};
  pid_t child = 0;
  const int failure = posix_spawn(&child, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (failure != 0) return cannot_start(failure);
  reap_children_before(child);
  return ours;
}

}  // namespace

class ChildProcess::Link {
 public:
  explicit Link(std::string name) : name_(std::move(name)) {}

  Result<std::string> exchange(Bytes request) {
    ASSIGN_OR_RETURN(const int socket, connect());
    const std::optional<std::string> reply =
        send_framed(socket, request) ? receive_framed(socket) : std::nullopt;
    if (!reply) {
      const std::lock_guard lock(mutex_);
      socket_.reset();  // CP2.
      return error(Code::unavailable, "the process {} has ended", name_);
    }
    Decoder in(*reply);
    if (const auto code = in.get<Code>(); code != Code::ok) return Status(code, std::string(in.rest()));
    return std::string(in.rest());
  }

  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    if (socket_) shutdown(socket_->number(), SHUT_RDWR);
  }

 private:
  Result<int> connect() {
    if (socket_) return socket_->number();
    ASSIGN_OR_RETURN(Descriptor socket, spawn_child(name_));
    const std::lock_guard lock(mutex_);
    if (is_closed_) return error(Code::cancelled, "the call was given up");
    return socket_.emplace(std::move(socket)).number();
  }

  const std::string name_;
  std::mutex mutex_;
  std::optional<Descriptor> socket_;  // Only exchange() changes it.
  bool is_closed_ = false;
};

ChildProcess::ChildProcess(std::string name) : link_(std::make_shared<Link>(std::move(name))) {}
ChildProcess::~ChildProcess() { link_->close(); }

Result<std::string> ChildProcess::call(std::string request) {
  const auto reply = std::make_shared<Result<std::string>>(std::string());
  RETURN_IF_ERROR(calls_.run_or_give_up(patience_with_child, [link = link_, request = std::move(request),
                                                              reply] { *reply = link->exchange(request); }));
  return std::move(*reply);
}

// CP1.
void ChildProcess::detach_from_parent(const char* name) {
  prctl(PR_SET_NAME, name);
  // Whoever reads the parent's output waits until nobody has it open.
  const int nowhere = open("/dev/null", O_WRONLY | O_CLOEXEC);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere, stream);
  closefrom(STDERR_FILENO + 1);
  std::thread([] {
    pollfd parent{.fd = STDIN_FILENO, .events = POLLRDHUP};
    // Unbounded: the child lives as long as its parent wants it.
    TEMP_FAILURE_RETRY(poll(&parent, 1, -1));
    std::_Exit(EXIT_SUCCESS);
  }).detach();
}

void ChildProcess::serve(absl::FunctionRef<Result<std::string>(Bytes request)> answer) {
  while (const std::optional<std::string> request = receive_framed(STDIN_FILENO)) {
    const Result<std::string> result = answer(*request);
    std::string reply;
    Encoder(reply)
        .put(result.status().code())
        .put_raw(result.ok() ? Bytes(*result) : result.status().message());
    if (!send_framed(STDIN_FILENO, reply)) break;
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace spillway::io
