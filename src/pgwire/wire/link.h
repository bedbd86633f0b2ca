// Link is one client's socket with its two buffers, in plain text or over TLS. One task uses it.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "base/check.h"
#include "base/memory_account.h"
#include "io/tasks/task.h"
#include "io/tls.h"
#include "pgwire/wire/inbox.h"
#include "pgwire/wire/options.h"
#include "pgwire/wire/replies.h"

namespace spillway::pgwire {

class Link {
 public:
  Link(io::WorkerSet& workers, std::unique_ptr<io::Socket> socket, MemoryBudget& budget,
       const ServerOptions& options)
      : workers_(workers),
        socket_(std::move(socket)),
        options_(options),
        inbox_(budget, options.stall_timeout) {}

  io::Socket& socket() { return *socket_; }
  Inbox& inbox() { return inbox_; }
  Replies& replies() { return replies_; }

  bool is_encrypted() const { return is_encrypted_; }
  // What the heap does not see of it.
  size_t unseen_bytes() const {
    return is_encrypted_ ? tls_socket_bytes + io::bytes_kept_by_openssl(*socket_) : 0;
  }
  Status encrypt(const io::TlsContext& tls, io::Deadline deadline) {
    // Bytes that came in plain text must never pass for encrypted ones.
    CHECK(inbox_.unread().empty());
    is_encrypted_ = true;
    // The new socket outlives the login and cannot be renewed. The reservation for TLS stands for it.
    const ChargedTo nobody(nullptr);
    return tls.accept(socket_, deadline, io::TlsBuffers::transient);
  }

  // Afterwards all that it holds is charged to the running task's account. Only before a session exists.
  void renew_buffers();

  Status receive(io::Deadline deadline) {
    return inbox_.receive(socket(), options_.max_message_bytes, deadline);
  }

  // Once a session exists, only its Responder may call this (W1).
  Status send_replies() {
    if (write_) [[unlikely]] {
      finish_write();
    }
    if (write_failure_.ok()) {
      write_failure_ = socket().write(replies_.bytes(), io::after(options_.stall_timeout));
    }
    replies_.clear();
    return write_failure_;
  }
  // The same without waiting. If it returns false, send_replies() has to do the rest.
  bool try_to_send_replies() {
    if (write_ || is_broken()) return false;
    Bytes unsent = replies_.bytes();
    const bool is_sent = socket().try_write(unsent);
    replies_.keep_last(unsent.size());
    return is_sent;
  }
  // As send_replies(), from within a statement, which must heed its timeout even if the client has stopped
  // reading. After an interrupt the link is not broken: the write goes on, and later ones wait for it.
  // While it waits, it calls `listen` every so often.
  using Listener = std::optional<absl::FunctionRef<void()>>;
  Status send_replies_interruptibly(Listener listen = {});
  bool is_broken() const { return !write_failure_.ok(); }

 private:
  // With the part of the stack that decrypting takes.
  static constexpr size_t tls_socket_bytes = 1 * KiB;

  struct Write {
    explicit Write(io::WorkerSet& workers) : task(workers) {}

    Replies replies;
    Status outcome;
    io::TaskGroup task;
  };

  Status await_write(Listener listen);
  void finish_write();

  io::WorkerSet& workers_;
  std::unique_ptr<io::Socket> socket_;
  bool is_encrypted_ = false;
  const ServerOptions& options_;
  Inbox inbox_;
  Replies replies_;
  Status write_failure_;  // Part of a message may be gone, so nothing can follow it.
  std::unique_ptr<Write> write_;
};

}  // namespace spillway::pgwire
