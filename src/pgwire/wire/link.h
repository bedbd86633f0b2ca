// Link is the Transport of a client that has a socket of its own, in plain text or over TLS. That may be a stream
// on a gateway's trunk.
#pragma once

#include <memory>

#include "base/check.h"
#include "base/memory_account.h"
#include "io/tasks/task.h"
#include "io/tls.h"
#include "pgwire/wire/options.h"
#include "pgwire/wire/transport.h"

namespace spillway::pgwire {

// What a gateway says of its connection to a client.
struct GatewayLeg {
  std::string gateway_host;  // This alone is not the gateway's word.
  bool is_local = false;     // The client is on the gateway's machine.
  bool is_encrypted = false;
  std::string certificate_hash;
};

// The socket of such a client.
class GatewaySocket : public io::Socket {
 public:
  virtual std::optional<uint64_t> request_under_way() const = 0;  // As of sql::Peer.
};

class Link final : public Transport {
 public:
  Link(io::WorkerSet& workers, std::unique_ptr<io::Socket> socket, MemoryBudget& budget,
       const ServerOptions& options)
      : Transport(budget, options.stall_timeout),
        workers_(workers),
        socket_(std::move(socket)),
        options_(options) {}

  io::Socket& socket() { return *socket_; }

  io::Address address() const override { return socket_->peer(); }
  std::string gateway_host() const override {
    return gateway_leg_ == nullptr ? "" : gateway_leg_->gateway_host;
  }
  bool has_gone() const override { return socket_->has_peer_closed(); }
  io::Silence probe() override { return socket_->probe_peer(); }
  void stop_probing() override { socket_->stop_probing(); }
  void stop_listening() override { socket_->stop_reading(); }
  void hang_up() override { socket_->shutdown(); }
  std::optional<uint64_t> request_under_way() const override {
    if (gateway_leg_ == nullptr) return std::nullopt;
    return static_cast<const GatewaySocket&>(*socket_).request_under_way();
  }

  // Null for a client that has come directly. It must outlive the link.
  const GatewayLeg* gateway_leg() const { return gateway_leg_; }
  void set_gateway_leg(const GatewayLeg& leg) { gateway_leg_ = &leg; }

  bool is_encrypted() const { return is_encrypted_; }
  // Whether others could read what the client sends.
  bool is_exposed() const {
    return gateway_leg_ != nullptr ? !gateway_leg_->is_encrypted && !gateway_leg_->is_local
                                   : !is_encrypted_ && !address().is_loopback();
  }
  std::string certificate_hash() const {
    return gateway_leg_ != nullptr ? gateway_leg_->certificate_hash : io::certificate_hash(*socket_);
  }
  // What the heap does not see of it.
  size_t unseen_bytes() const {
    return is_encrypted_ ? tls_socket_bytes + io::bytes_kept_by_openssl(*socket_) : 0;
  }
  Status encrypt(const io::TlsContext& tls, io::Deadline deadline) {
    // Bytes that came in plain text must never pass for encrypted ones.
    CHECK(inbox().unread().empty());
    is_encrypted_ = true;
    // The new socket outlives the login and cannot be renewed. The reservation for TLS stands for it.
    const ChargedTo nobody(nullptr);
    return tls.accept(socket_, deadline, io::TlsBuffers::transient);
  }

  // Afterwards all that it holds is charged to the running task's account. Only before a session exists.
  void renew_buffers();

  Status receive(io::Deadline deadline) override {
    return inbox().receive(socket(), options_.max_message_bytes, deadline);
  }

  Status send_replies() override {
    if (write_ || backlog_) [[unlikely]] {
      send_backlog().ignore();
    }
    write(replies().bytes());
    replies().clear();
    return write_failure_;
  }
  void post(Bytes bytes) override;
  bool has_backlog() const override { return backlog_ != nullptr; }
  Bytes backlog() const override { return backlog_ ? Bytes(*backlog_) : Bytes(); }
  Status send_backlog() override;
  Status send_replies_interruptibly(Listener listen) override;
  bool is_broken() const override { return !write_failure_.ok(); }

 private:
  // With the part of the stack that decrypting takes.
  static constexpr size_t tls_socket_bytes = 1 * KiB;

  struct Write {
    explicit Write(io::WorkerSet& workers) : task(workers) {}

    Replies replies;
    Status outcome;
    bool is_done = false;
    io::TaskGroup task;
  };

  void write(Bytes bytes) {
    if (!is_broken()) write_failure_ = socket().write(bytes, io::after(options_.stall_timeout));
  }
  Status await_write(Listener listen);
  void finish_write();

  io::WorkerSet& workers_;
  std::unique_ptr<io::Socket> socket_;
  const GatewayLeg* gateway_leg_ = nullptr;
  bool is_encrypted_ = false;
  const ServerOptions& options_;
  Status write_failure_;
  std::unique_ptr<std::string> backlog_;  // It may be empty, if the rest lies in the socket's own buffer.
  std::unique_ptr<Write> write_;
};

}  // namespace spillway::pgwire
