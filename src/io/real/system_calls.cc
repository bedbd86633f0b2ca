#include "io/real/system_calls.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <cerrno>
#include <chrono>
#include <cstdio>
#include <thread>

namespace spillway::io {
namespace {

int result_of(ssize_t returned) { return returned < 0 ? -errno : static_cast<int>(returned); }

struct SocketCall {
  int operator()(const operation::Receive& call) const {
    return result_of(recv(socket, call.buffer.data(), call.buffer.size(), MSG_DONTWAIT));
  }
  int operator()(const operation::Send& call) const {
    return result_of(send(socket, call.bytes.data(), call.bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
  }
  int operator()(const operation::Accept& call) const {
    fcntl(socket, F_SETFL, O_NONBLOCK);
    return result_of(accept4(socket, call.peer->raw(), &call.peer->size, SOCK_CLOEXEC));
  }
  // A repeated call tells how the first has ended.
  int operator()(const operation::Connect& call) const {
    fcntl(socket, F_SETFL, O_NONBLOCK);
    const int result = result_of(connect(socket, call.remote->raw(), call.remote->size));
    fcntl(socket, F_SETFL, 0);
    return result == -EINPROGRESS || result == -EALREADY ? -EAGAIN : result;
  }

  int socket;
};

struct WaitingCall {
  ssize_t operator()(const operation::Open& call) const { return open(call.path, call.flags, call.mode); }
  ssize_t operator()(const operation::Close& call) const { return close(call.file); }
  ssize_t operator()(const operation::Read& call) const {
    return pread(call.file, call.buffer.data(), call.buffer.size(), static_cast<off_t>(call.offset));
  }
  ssize_t operator()(const operation::Write& call) const {
    const iovec piece{const_cast<char*>(call.bytes.data()), call.bytes.size()};
    return pwritev2(call.file, &piece, 1, static_cast<off_t>(call.offset), call.flags);
  }
  ssize_t operator()(const operation::Sync& call) const {
    return call.is_only_data ? fdatasync(call.file) : fsync(call.file);
  }
  ssize_t operator()(const operation::Allocate& call) const {
    return fallocate(call.file, call.mode, static_cast<off_t>(call.offset), static_cast<off_t>(call.bytes));
  }
  ssize_t operator()(const operation::Rename& call) const { return std::rename(call.from, call.to); }
  ssize_t operator()(const operation::Unlink& call) const {
    return unlinkat(AT_FDCWD, call.path, call.flags);
  }
  ssize_t operator()(const operation::Populate& call) const {
    return madvise(call.memory.data(), call.memory.size(), MADV_POPULATE_WRITE);
  }
};

}  // namespace

int call_without_waiting(int socket, const SocketOperation& operation) {
  return std::visit(SocketCall{socket}, operation);
}

int call_and_wait(const BlockingOperation& operation) {
  return result_of(std::visit(WaitingCall{}, operation));
}

// io_uring gives the first on XFS now and then, and the last if it cannot start a thread.
bool was_not_attempted(int64_t result) {
  return result == -EAGAIN || result == -EINTR || result == -ECANCELED;
}

int64_t retry_until_attempted(absl::FunctionRef<int64_t()> call) {
  using namespace std::chrono_literals;
  int64_t result = call();
  for (auto pause = 100us; was_not_attempted(result) && pause < 500ms; pause *= 2) {
    std::this_thread::sleep_for(pause);
    result = call();
  }
  return result;
}

}  // namespace spillway::io
