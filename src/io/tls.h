// TLS 1.2 and later over any socket. OpenSSL sees only memory, so all waiting is done by tasks.
// The sockets that it makes keep the guarantees of io/network.h. Any thread may call it.
#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "io/network.h"

namespace spillway::io {

// In PEM format.
struct TlsFiles {
  std::string certificate;  // A client may have neither this nor a key.
  std::string key;
  std::string authority;  // If given, every peer must show a certificate that it has signed.
};

enum class TlsBuffers : uint8_t {
  kept,       // For a few busy connections.
  transient,  // For thousands, most of which wait. One that waits has none.
};

class TlsContext {
 public:
  static Result<TlsContext> load(const TlsFiles& files);
  // With a new key, which never leaves the process.
  static Result<TlsContext> self_signed();
  // Every context of the process reads its files again, for new connections. One that cannot stays as it is.
  static Status reload_all();

  // Both shake hands over `socket`, and then replace it with one that encrypts.
  Status accept(std::unique_ptr<Socket>& socket, Deadline deadline,
                TlsBuffers buffers = TlsBuffers::kept) const;
  // The peer's certificate must name `host`.
  Status connect(std::unique_ptr<Socket>& socket, const std::string& host, Deadline deadline) const;

 private:
  struct Shared;

  TlsContext() = default;

  std::shared_ptr<Shared> shared_;
};

// RFC 5929's tls-server-end-point. Empty without TLS, or if the certificate's signature names no hash.
std::string certificate_hash(const Socket& socket);

// What OpenSSL keeps for the socket, of which no MemoryAccount knows. With TLS 1.3 and AES-256-GCM that is
// nothing, once the handshake is over.
inline constexpr size_t openssl_session_bytes = 16384;
size_t bytes_kept_by_openssl(const Socket& socket);

// Tells the peer that nothing more will come (close_notify). It does nothing to a socket without TLS.
Status end_tls(Socket& socket, Deadline deadline);

}  // namespace spillway::io
