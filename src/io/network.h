// Stream sockets. Only tasks may call them.
//   N1. A socket belongs to no worker: hand it to a task anywhere. One task may read while another
//       writes, and anyone may call shutdown(), stop_reading() and has_peer_closed(), and probe the peer.
//   N2. A read that timed out or was cancelled consumed nothing, and may be repeated. After a
//       failed write an unknown part was sent, so the socket is of no further use.
//   N3. A closed or broken connection is reported as unavailable, never as a read of zero bytes.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "io/tasks/clock.h"

namespace spillway::io {

struct Address {
  std::string host;  // A name or an IP address. In a simulation, the name of a machine.
  uint16_t port = 0;

  static Result<Address> parse(std::string_view text);  // "host:port" or "[::1]:port"
  std::string to_string() const;
  bool is_loopback() const;
  bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }

  auto operator<=>(const Address&) const = default;
};

// What probes have found out about a peer's machine. They are answered whatever its program does.
struct Silence {
  Duration length{};               // Since anything was heard from it.
  bool is_despite_probes = false;  // It was asked in that time, and often enough to rule out a lost packet.
};

struct SegmentCounts {
  uint64_t sent = 0;  // With data, resends included.
  uint64_t lost = 0;

  void operator+=(const SegmentCounts& more) {
    sent += more.sent;
    lost += more.lost;
  }
};

class Socket {
 public:
  virtual ~Socket() = default;

  // Waits for at least one byte.
  virtual Result<size_t> read_some(std::span<char> buffer, Deadline deadline) = 0;
  Status read_exactly(std::span<char> buffer, Deadline deadline);

  // Sends everything, without delay (TCP_NODELAY).
  virtual Status write(Bytes bytes, Deadline deadline) = 0;
  // Sends what it can without waiting, and removes that from `bytes`. If it returns false, then write() must
  // be called with the rest, even if that is empty. That also reports any failure.
  virtual bool try_write(Bytes& /*bytes*/) { return false; }

  // Fails the current and all later reads and writes. What was already written is still delivered.
  virtual void shutdown() = 0;

  // Ends a read that waits, and keeps later ones from waiting. Writes go on.
  virtual void stop_reading() = 0;
  // Whether the peer has closed its end, or is known to be dead, even if some of its bytes are still unread.
  virtual bool has_peer_closed() const = 0;

  // Asks the peer's machine for a sign of life, if it has given none for `silence_before_probes`. It does not
  // wait: a later call shows the answer. Call it 20 times a second at most, and stop_probing() in the end.
  static constexpr Duration silence_before_probes = std::chrono::seconds(1);
  virtual Silence probe_peer() { return {}; }
  virtual void stop_probing() {}

  // Sends a lost packet again after some milliseconds, not 200, where the kernel allows. Both ends must do this,
  // since it also makes them acknowledge that soon. Otherwise packets that have arrived would be sent again.
  virtual void resend_early() {}

  virtual Address peer() const = 0;

  // Frees the buffers that it has grown. No write may be under way.
  virtual void release_buffers() {}
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual Result<std::unique_ptr<Socket>> accept(Deadline deadline) = 0;
  // With the port that was chosen, if port 0 was asked for.
  virtual Address address() const = 0;
};

class Detour;

class Network {
 public:
  Network();
  virtual ~Network();

  // Does not suspend, so an ordinary thread may call it too.
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;
  // For a server that is replaced while it runs. Its successor may listen at the same address meanwhile.
  virtual Result<std::unique_ptr<Listener>> listen_shared(const Address& address) { return listen(address); }
  // On a Unix socket, which it takes over from any predecessor. Callers have a loopback address and no port.
  virtual Result<std::unique_ptr<Listener>> listen_at_path(const std::string& path) {
    return error(Code::invalid_argument, "cannot listen at {}: this machine has no Unix sockets", path);
  }
  virtual Result<std::unique_ptr<Socket>> connect(const Address& address, Deadline deadline) = 0;
  // With a number for its host. Where machines have only names, the address itself.
  virtual Result<Address> look_up(const Address& address, Deadline /*deadline*/) { return address; }
  // What is wrong with looking names up, as the rest of a sentence about this node. Usually empty.
  virtual std::string trouble_with_names() const { return ""; }

  // Of the connections that it has made, by their peers, since the last call.
  virtual std::map<Address, SegmentCounts> take_segment_counts() { return {}; }
  virtual bool can_resend_early() const { return false; }

  Detour& detour() { return *detour_; }

 private:
  const std::unique_ptr<Detour> detour_;
};

}  // namespace spillway::io

template <>
struct fmt::formatter<spillway::io::Address> : fmt::formatter<std::string> {
  template <typename Context>
  auto format(const spillway::io::Address& address, Context& context) const {
    return fmt::formatter<std::string>::format(address.to_string(), context);
  }
};
