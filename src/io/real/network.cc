#include "io/real/network.h"

#include <linux/filter.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sanitizer/tsan_interface.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstring>
#include <thread>

#include "io/real/delay_line.h"
#include "io/real/descriptor.h"
#include "io/real/late_close.h"
#include "io/real/multishot.h"
#include "io/real/resolver.h"
#include "io/real/ring.h"
#include "io/real/segment_counter.h"
#include "io/tasks/priority.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

// A peer that has lost its power says nothing. After this long its connection ends, which frees its locks.
constexpr auto silence_limit = std::chrono::seconds(25);
constexpr auto silence_check_interval = std::chrono::seconds(2);
constexpr Duration patience_with_one_address = std::chrono::seconds(2);

// TCP_RTO_MAX_MS of Linux 6.15, with its least value and its default.
constexpr int longest_backoff_option = 44;
constexpr int short_backoff_ms = 1000;
constexpr int usual_backoff_ms = 120'000;
constexpr int most_keepalive_probes = 127;
// TCP_RTO_MIN_US, of Linux 6.15 too. The kernel keeps its delay of acknowledgements below that.
constexpr int least_resend_time_option = 45;

Status socket_error(int code, std::string_view action, const Address& address) {
  if (code == ECANCELED) {
    // Formatting would take 3 KiB of stack, and so a further page of each idle connection's (io/tasks/stack_pool.h).
    return is_cancelled()
               ? Status(Code::cancelled, "cancelled")
               : Status(Code::timed_out, std::string(action) + " " + address.to_string() + " timed out");
  }
  return error(Code::unavailable, "{} {}: {}", action, address, std::strerror(code));
}

void set_option(const Descriptor& socket, int level, int option, int value) {
  setsockopt(socket.number(), level, option, &value, sizeof value);
}

// It refuses less than two of its ticks, which may take 10 ms each.
bool set_early_resends(const Descriptor& socket) {
  return std::ranges::any_of(std::array{5'000, 20'000}, [&](int microseconds) {
    return setsockopt(socket.number(), IPPROTO_TCP, least_resend_time_option, &microseconds,
                      sizeof microseconds) == 0;
  });
}

// These add up to silence_limit. The kernel probes only while nothing that we sent is outstanding.
void set_usual_keepalive(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 3);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 5);
}

void set_connection_options(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_usual_keepalive(socket);
}

// All zeros for a socket that is not TCP's.
tcp_info state_of(const Descriptor& socket) {
  tcp_info state{};
  socklen_t size = sizeof state;
  getsockopt(socket.number(), IPPROTO_TCP, TCP_INFO, &state, &size);
  return state;
}

// The peer has stopped reading, and the kernel asks it now and then whether there is room again.
bool is_window_closed(const tcp_info& state) { return state.tcpi_backoff > 0 && state.tcpi_unacked == 0; }

// ThreadSanitizer cannot see through io_uring that a message is received after it was sent.
[[maybe_unused]] char ordered_by_sockets;
void note_sending() {
  if constexpr (__has_feature(thread_sanitizer)) __tsan_release(&ordered_by_sockets);
}
void note_received() {
  if constexpr (__has_feature(thread_sanitizer)) __tsan_acquire(&ordered_by_sockets);
}

class TcpSocket final : public Socket {
 public:
  TcpSocket(Descriptor socket, Address peer, std::shared_ptr<SegmentCounter> counter = nullptr)
      : socket_(std::move(socket)), peer_(std::move(peer)), counter_(std::move(counter)) {
    set_connection_options(socket_);
    if (counter_) counter_->add(socket_, peer_);
  }
  ~TcpSocket() override {
    if (counter_) counter_->remove(socket_);
    leave_unsent_bytes_to_kernel();
    if (multishot_ != nullptr) multishot_->abandon(std::move(socket_));
  }

  Result<size_t> read_some(std::span<char> buffer, Deadline deadline) override {
    if (is_cancelled()) return socket_error(ECANCELED, "reading from", peer_);
    const int result = try_while_peer_lives(deadline, [&](Deadline until) { return receive(buffer, until); });
    note_received();
    if (result < 0) return socket_error(-result, "reading from", peer_);
    if (result == 0 || shut_down_.load(std::memory_order_relaxed)) {
      return error(Code::unavailable, "the connection with {} was closed", peer_);
    }
    probably_empty_ = static_cast<size_t>(result) < buffer.size();
    return static_cast<size_t>(result);
  }

  Status write(Bytes bytes, Deadline deadline) override {
    if (is_hurried() && try_write(bytes)) return {};  // TP4.
    note_sending();
    while (!bytes.empty()) {
      const int result = try_while_peer_lives(deadline, [&](Deadline until) {
        return Ring::of_this_task().perform(socket_, operation::Send{bytes}, until);
      });
      if (result < 0) return socket_error(-result, "writing to", peer_);
      bytes.remove_prefix(result);
    }
    return {};
  }

  bool try_write(Bytes& bytes) override {
    note_sending();
    const ssize_t sent = ::send(socket_.number(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent > 0) bytes.remove_prefix(sent);
    return bytes.empty();
  }

  void shutdown() override {
    if (!shut_down_.exchange(true)) ::shutdown(socket_.number(), SHUT_RDWR);
  }

  void stop_reading() override { ::shutdown(socket_.number(), SHUT_RD); }

  bool has_peer_closed() const override {
    pollfd question{.fd = socket_.number(), .events = POLLRDHUP};
    return poll(&question, 1, 0) > 0 || is_peer_silent();
  }

  // The kernel asks in one of three ways: by keepalives if all that we sent is acknowledged, by sending the
  // rest again if not, and by window probes if the peer has no room for it.
  Silence probe_peer() override {
    const tcp_info state = state_of(socket_);
    follow_window(state);
    const std::chrono::milliseconds length(std::min(state.tcpi_last_ack_recv, state.tcpi_last_data_recv));
    if ((length >= silence_before_probes || state.tcpi_unacked > 0) && !is_probing_.exchange(true)) {
      set_option(socket_, IPPROTO_TCP, TCP_KEEPCNT, most_keepalive_probes);  // The caller decides.
      set_option(socket_, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);  // It sends again without backing off.
    }
    // Each time that this is set on a connection that has been idle for so long, a keepalive goes out at once.
    static_assert(silence_before_probes == std::chrono::seconds(1));
    if (length >= silence_before_probes) set_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 1);
    const int enough_probes = is_window_closed(state) ? 2 : 10;
    return {length, state.tcpi_probes >= enough_probes || state.tcpi_retransmits >= 2};
  }

  void stop_probing() override {
    if (!is_probing_.exchange(false)) return;
    set_usual_keepalive(socket_);
    set_option(socket_, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 0);
  }

  void resend_early() override { set_early_resends(socket_); }

  Address peer() const override { return peer_; }

 private:
  // A short connection would not earn what a multishot receive costs, and large messages are better off
  // without its extra copy.
  static constexpr uint8_t small_messages_before_multishot = 16;

  int receive(std::span<char> buffer, Deadline deadline) {
    if (small_messages_ == small_messages_before_multishot) {
      small_messages_ = 0;
      multishot_ = Ring::of_this_task().start_multishot_receive(socket_);
    }
    if (multishot_ != nullptr) {
      if (const std::optional<int> result = multishot_->read(buffer, deadline)) return *result;
      multishot_ = nullptr;
    }
    const int result =
        Ring::of_this_task().perform(socket_, operation::Receive{buffer, probably_empty_}, deadline);
    if (result > 0) {
      const bool is_small = std::cmp_less(result, std::min(buffer.size(), ProvidedBuffers::buffer_bytes));
      small_messages_ = is_small ? small_messages_ + 1 : 0;
    }
    return result;
  }

  // With a reply in flight, the kernel would go on resending it for a quarter of an hour. TCP_USER_TIMEOUT
  // bounds that, but it also cuts off a peer that is alive and has only stopped reading for a while.
  template <typename Attempt>
  int try_while_peer_lives(Deadline deadline, Attempt attempt) {
    while (true) {
      const Deadline next_check = std::min(deadline, recent_time() + silence_check_interval);
      const int result = attempt(next_check);
      if (result != -ECANCELED || next_check == deadline || is_cancelled()) [[likely]] {
        return result;
      }
      if (is_peer_silent()) return -ETIMEDOUT;
    }
  }

  // A live peer whose buffer is full is asked only now and then, but it answers each time.
  bool is_peer_silent() const {
    const tcp_info state = state_of(socket_);
    follow_window(state);
    const bool was_asked_again = state.tcpi_retransmits > 0 || state.tcpi_probes > 1;
    return was_asked_again && std::chrono::milliseconds(state.tcpi_last_ack_recv) >= silence_limit;
  }

  // The pauses between window probes would double up to two minutes, and nothing can cut one short. So they
  // must be short already when somebody wants to know whether the peer lives.
  void follow_window(const tcp_info& state) const {
    const bool is_closed = is_window_closed(state);
    if (has_short_backoff_.exchange(is_closed) == is_closed) return;
    set_option(socket_, IPPROTO_TCP, longest_backoff_option, is_closed ? short_backoff_ms : usual_backoff_ms);
  }

  // The kernel goes on sending for a socket that is closed, with two exceptions. It resets one that has unread
  // bytes. And it gives up at the first window probe that comes after the longest pause, so one more probe must go
  // out, and set a long pause, while the socket is open.
  void leave_unsent_bytes_to_kernel() {
    int unsent_bytes = 0;
    if (ioctl(socket_.number(), SIOCOUTQNSD, &unsent_bytes) != 0 || unsent_bytes == 0) return;
    shutdown();
    recv(socket_.number(), nullptr, INT_MAX, MSG_DONTWAIT | MSG_TRUNC);
    if (!has_short_backoff_) return;
    set_option(socket_, IPPROTO_TCP, longest_backoff_option, usual_backoff_ms);
    close_late(socket_, std::chrono::milliseconds(short_backoff_ms * 5 / 4));
  }

  Descriptor socket_;
  uint8_t small_messages_ = 0;  // In a row.
  bool probably_empty_ = false;
  std::atomic<bool> shut_down_ = false;
  std::atomic<bool> is_probing_ = false;
  mutable std::atomic<bool> has_short_backoff_ = false;
  std::shared_ptr<MultishotReceive> multishot_;
  const Address peer_;
  const std::shared_ptr<SegmentCounter> counter_;  // Null unless this end has made the connection.
};

class TcpListener : public Listener {
 public:
  TcpListener(Descriptor socket, Address address)
      : socket_(std::move(socket)), address_(std::move(address)) {}
  // The kernel may hold the socket a little longer for a finished request. This frees the port now.
  ~TcpListener() override { ::shutdown(socket_.number(), SHUT_RDWR); }

  Result<std::unique_ptr<Socket>> accept(Deadline deadline) override {
    if (is_cancelled()) return socket_error(ECANCELED, "accepting on", address_);
    SocketAddress peer;
    const int result = Ring::of_this_task().perform(socket_, operation::Accept{&peer}, deadline);
    if (result < 0) return socket_error(-result, "accepting on", address_);
    return std::make_unique<TcpSocket>(
        Descriptor(result), peer.family() == AF_UNIX ? Address{"127.0.0.1", 0} : peer.to_address());
  }

  Address address() const override { return address_; }

 private:
  const Descriptor socket_;
  const Address address_;
};

constexpr int backlog = 8192;  // Every client reconnects at once after a failover.

class PathListener final : public TcpListener {
 public:
  // It listens under another name first, so that a caller always finds either it or its predecessor.
  static Result<std::unique_ptr<Listener>> open(const std::string& path) {
    const auto failure = [&](std::string_view reason) {
      return error(Code::unavailable, "listening at {}: {}", path, reason);
    };
    const std::string draft = fmt::format("{}.{:x}", path, getpid());
    sockaddr_un local{.sun_family = AF_UNIX};
    if (draft.size() >= sizeof local.sun_path) return failure("the path is too long for a Unix socket");
    std::ranges::copy(draft, local.sun_path);
    struct stat file{};
    if (lstat(path.c_str(), &file) == 0 && !S_ISSOCK(file.st_mode)) return failure("another file is there");
    if (lstat(draft.c_str(), &file) == 0 && S_ISSOCK(file.st_mode)) unlink(draft.c_str());

    Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!socket.is_valid() || bind(socket.number(), reinterpret_cast<sockaddr*>(&local), sizeof local) != 0)
      return failure(std::strerror(errno));
    // As with PostgreSQL, the directory's permissions say who may call.
    if (chmod(draft.c_str(), ACCESSPERMS) != 0 || ::listen(socket.number(), backlog) != 0 ||
        lstat(draft.c_str(), &file) != 0 || rename(draft.c_str(), path.c_str()) != 0) {
      const Status failed = failure(std::strerror(errno));
      unlink(draft.c_str());
      return failed;
    }
    return std::make_unique<PathListener>(std::move(socket), path, file.st_ino);
  }

  PathListener(Descriptor socket, const std::string& path, ino_t inode)
      : TcpListener(std::move(socket), {path, 0}), path_(path), inode_(inode) {}
  ~PathListener() override {
    struct stat file{};
    if (lstat(path_.c_str(), &file) == 0 && file.st_ino == inode_) unlink(path_.c_str());
  }

 private:
  const std::string path_;
  const ino_t inode_;
};

// The kernel would share the callers among all that listen at the port, and reset those that still queue for
// one when it closes. This gives them all to the second, if there is one.
void prefer_successor(const Descriptor& listening) {
  sock_filter choose_second = BPF_STMT(BPF_RET | BPF_K, 1);
  const sock_fprog program{.len = 1, .filter = &choose_second};
  setsockopt(listening.number(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

Result<Descriptor> connect_to(SocketAddress remote, const Address& address, Deadline deadline) {
  if (is_cancelled()) return socket_error(ECANCELED, "connecting to", address);
  Descriptor socket(::socket(remote.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket.is_valid()) return socket_error(errno, "connecting to", address);
  const int result = Ring::of_this_task().perform(socket, operation::Connect{&remote}, deadline);
  if (result < 0) return socket_error(-result, "connecting to", address);
  return socket;
}

class TcpNetwork final : public Network {
 public:
  TcpNetwork(WorkerSet& workers, ZoneDistance distance)
      : workers_(workers), distance_(std::move(distance)), delay_lines_(workers) {}
  // The delay lines end with the process, and its last words may still be in them.
  ~TcpNetwork() override { std::this_thread::sleep_for(distance_.round_trip); }

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    return open_port(address, /*is_shared=*/false);
  }
  Result<std::unique_ptr<Listener>> listen_shared(const Address& address) override {
    return open_port(address, /*is_shared=*/true);
  }
  Result<std::unique_ptr<Listener>> listen_at_path(const std::string& path) override {
    return PathListener::open(path);
  }

  Result<std::unique_ptr<Socket>> connect(const Address& address, Deadline deadline) override {
    if (distance_.round_trip != Duration::zero() && address.host != distance_.own_host) {
      return connect_to_another_zone(address, deadline);
    }
    ASSIGN_OR_RETURN(Descriptor socket, open_connection(address, deadline));
    return std::make_unique<TcpSocket>(std::move(socket), address, segments_);
  }

  Result<Address> look_up(const Address& address, Deadline deadline) override {
    ASSIGN_OR_RETURN(const std::vector<SocketAddress> found, resolver_.resolve(address, deadline));
    // The order of the addresses changes with their failures.
    const auto rank = [](const SocketAddress& one) { return std::pair(one.family(), one.to_address()); };
    return std::ranges::min(found, {}, rank).to_address();
  }

  std::string trouble_with_names() const override { return resolver_.trouble(); }
  std::map<Address, SegmentCounts> take_segment_counts() override { return segments_->take(); }
  bool can_resend_early() const override { return can_resend_early_; }

 private:
  Result<std::unique_ptr<Listener>> open_port(const Address& address, bool is_shared) {
    // Unbounded: the resolver has time limits of its own.
    ASSIGN_OR_RETURN(const std::vector<SocketAddress> found, resolver_.resolve(address, no_deadline));
    SocketAddress local = found.front();
    Descriptor socket(::socket(local.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!socket.is_valid()) return socket_error(errno, "listening on", address);
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (is_shared) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
    if (bind(socket.number(), local.raw(), local.size) != 0 || ::listen(socket.number(), backlog) != 0 ||
        getsockname(socket.number(), local.raw(), &local.size) != 0) {
      return socket_error(errno, "listening on", address);
    }
    if (is_shared) prefer_successor(socket);
    return std::make_unique<TcpListener>(std::move(socket), Address{address.host, local.to_address().port});
  }

  // Each address of a name gets its part of the time, since a dead machine does not even refuse.
  Result<Descriptor> open_connection(const Address& address, Deadline deadline) {
    ASSIGN_OR_RETURN(const std::vector<SocketAddress> remotes, resolver_.resolve(address, deadline));
    for (auto left = std::ssize(remotes);; --left) {
      const SocketAddress& remote = remotes.end()[-left];
      const Deadline limit =
          left == 1 ? deadline : after(std::min((deadline - now()) / left, patience_with_one_address));
      Result<Descriptor> socket = connect_to(remote, address, limit);
      if (socket.ok() || is_cancelled()) return socket;
      resolver_.note_failure(address.host, remote);
      if (left == 1) return socket;
    }
  }

  Result<std::unique_ptr<Socket>> connect_to_another_zone(const Address& address, Deadline deadline) {
    // TCP's handshake takes a round trip, and so does a refusal.
    RETURN_IF_ERROR(sleep_until(std::min(deadline, after(distance_.round_trip))));
    if (now() >= deadline) return socket_error(ECANCELED, "connecting to", address);
    ASSIGN_OR_RETURN(Descriptor far_end, open_connection(address, deadline));
    std::array<int, 2> pair{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data()) != 0)
      return socket_error(errno, "connecting to", address);
    delay_lines_.spawn(
        [this, address, near_end = Descriptor(pair[0]), far_end = std::move(far_end)]() mutable {
          TcpSocket near(std::move(near_end), address);
          TcpSocket far(std::move(far_end), address, segments_);
          far.resend_early();  // It stands for the caller's own socket.
          run_delay_line(workers_, near, far, distance_.round_trip / 2);
        });
    return std::make_unique<TcpSocket>(Descriptor(pair[1]), address);
  }

  WorkerSet& workers_;
  const ZoneDistance distance_;
  Resolver resolver_;
  const std::shared_ptr<SegmentCounter> segments_ = std::make_shared<SegmentCounter>();
  const bool can_resend_early_ =
      set_early_resends(Descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)));
  TaskGroup delay_lines_;
};

}  // namespace

std::unique_ptr<Network> make_tcp_network(WorkerSet& workers, const ZoneDistance& distance) {
  return std::make_unique<TcpNetwork>(workers, distance);
}

std::unique_ptr<Socket> adopt_socket(Descriptor socket, Address peer) {
  return std::make_unique<TcpSocket>(std::move(socket), std::move(peer));
}

}  // namespace spillway::io
