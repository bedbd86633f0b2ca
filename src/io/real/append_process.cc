#include "io/real/append_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>

#include "base/codec.h"
#include "io/real/environment.h"

namespace spillway::io {
namespace {

// A slow disk is waited for. The caller is cancelled when it has to go.
constexpr Duration patience_with_append = std::chrono::hours(24);

bool send_message(int socket, Bytes message) {
  std::string framed;
  Encoder(framed).put_sized(message);
  for (Bytes rest = framed; !rest.empty();) {
    // Unbounded: the other side reads, or has ended.
    const ssize_t sent = TEMP_FAILURE_RETRY(send(socket, rest.data(), rest.size(), MSG_NOSIGNAL));
    if (sent <= 0) return false;
    rest.remove_prefix(sent);
  }
  return true;
}

// Nothing if the other side has ended.
std::optional<std::string> receive_bytes(int socket, size_t size) {
  std::string bytes(size, '\0');
  for (size_t done = 0; done < size;) {
    // Unbounded: no worker calls it, and it keeps no process from exiting.
    const ssize_t received = TEMP_FAILURE_RETRY(recv(socket, bytes.data() + done, size - done, 0));
    if (received <= 0) return std::nullopt;
    done += received;
  }
  return bytes;
}

std::optional<std::string> receive_message(int socket) {
  const std::optional<std::string> size = receive_bytes(socket, sizeof(uint32_t));
  return size ? receive_bytes(socket, load<uint32_t>(size->data())) : std::nullopt;
}

// AP1. Returns the new number of the socket.
int keep_only(int socket) {
  constexpr int kept = STDERR_FILENO + 1;
  dup2(socket, kept);
  // Whoever reads the parent's output waits until nobody has it open.
  const int nowhere = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere, stream);
  closefrom(kept + 1);
  return kept;
}

[[noreturn]] void serve_appends(int socket) {
  RealEnvironment environment({.thread_name = "append"});
  while (const std::optional<std::string> request = receive_message(socket)) {
    Decoder in(*request);
    const std::string path(in.get_sized());
    const auto offset = in.get<uint64_t>();
    const Bytes bytes = in.get_sized();
    const Status status = environment.run([&] { return environment.disk().append(path, offset, bytes); });
    std::string reply;
    Encoder out(reply);
    out.put(status.code());
    out.put_sized(status.message());
    if (!send_message(socket, reply)) break;
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace

Result<std::shared_ptr<AppendProcess>> AppendProcess::start(const Cores& cores) {
  const auto cannot_start = [] {
    return error(Code::overloaded, "cannot start a process: {}", std::strerror(errno));
  };
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return cannot_start();
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return cannot_start();
  if (child > 0) return std::make_shared<AppendProcess>(std::move(ours));

  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) std::_Exit(EXIT_FAILURE);  // AP2.
  prctl(PR_SET_NAME, "spillway-append");
  // A terminal and systemd signal us too, and the parent has more to write while it stops.
  for (const int signal : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  if (!cores.empty()) confine_this_thread(cores).ignore();  // The parent says so, and ends.
  serve_appends(keep_only(theirs.number()));
}

std::optional<Status> AppendProcess::append(const std::string& path, uint64_t offset, Bytes bytes) {
  std::string request;
  Encoder out(request);
  out.put_sized(path);
  out.put(offset);
  out.put_sized(bytes);
  const auto reply = std::make_shared<std::optional<std::string>>();
  const Status waited =
      calls_.run_or_give_up(patience_with_append, [socket = socket_, request = std::move(request), reply] {
        if (send_message(socket->number(), request)) *reply = receive_message(socket->number());
      });
  if (!waited.ok()) return waited;
  const std::optional<std::string>& message = *reply;
  if (!message) return std::nullopt;
  Decoder in(*message);
  const auto code = in.get<Code>();
  return code == Code::ok ? Status() : Status(code, std::string(in.get_sized()));
}

}  // namespace spillway::io
