// TLS 1.2 and later for client connections. OpenSSL sees only memory, so that all waiting is done
// by the task on its own socket.
#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "io/network.h"

struct ssl_ctx_st;

namespace spillway::pgwire {

// Any thread may call it.
class TlsAcceptor {
 public:
  static Result<TlsAcceptor> load(const std::string& certificate_file, const std::string& key_file);

  // Shakes hands over `plain`, which must outlive the result. Unlike other sockets, that one
  // serves only one task.
  Result<std::unique_ptr<io::Socket>> accept(io::Socket& plain, io::Deadline deadline) const;

  // RFC 5929's tls-server-end-point. Empty if the certificate's signature names no hash.
  const std::string& certificate_hash() const { return certificate_hash_; }

 private:
  TlsAcceptor() = default;

  std::shared_ptr<ssl_ctx_st> context_;
  std::string certificate_hash_;
};

}  // namespace spillway::pgwire
