// The record layer of TLS 1.3 (RFC 8446, section 5), for TLS_AES_256_GCM_SHA384. It takes over when OpenSSL
// has finished the handshake. OpenSSL's session is 16 KiB in dozens of allocations, all of which have left
// the processor's cache by a client's next message (journal/tls-records.md). Private to io/tls.cc.
//   TR1. The cipher is OpenSSL's. No key seals two records with one number.
//   TR2. No byte is passed on before its record has been authenticated. After a bad record all reads fail.
//   TR3. It changes its key well before the 2^24.5 records that section 5.5 allows AES-GCM.
//   TR4. No data is sent after a bad record, a fatal alert or its own goodbye. The next write fails, and
//        tells the peer of a bad record by an alert.
#pragma once

#include <memory>
#include <string>

#include "io/byte_queue.h"
#include "io/crypto.h"
#include "io/layered_socket.h"
#include "io/tls.h"

namespace spillway::io {

// As PostgreSQL's own. libpq may take only 8 KiB of a record, and then waits for the socket for ever.
inline constexpr size_t max_sent_fragment_bytes = 8192;

class TlsSocket : public LayeredSocket {
 public:
  virtual std::string certificate_hash() const = 0;
  virtual Status say_goodbye(Deadline deadline) = 0;

 protected:
  using LayeredSocket::LayeredSocket;

  // What could not be sent stays in the queue.
  bool try_to_send(ByteQueue& records) {
    Bytes unsent = records.bytes();
    const bool is_sent = plain().try_write(unsent);
    records.consume(records.size() - unsent.size());
    return is_sent;
  }
};

// No record has been sealed or opened with these secrets yet.
struct FinishedHandshake {
  const LongDigest& sending_secret;
  const LongDigest& receiving_secret;
  bool is_server = false;
  std::string certificate_hash;
  Bytes received;                        // What has arrived beyond its last message.
  uint32_t records_for_a_key = 1 << 23;  // TR3.
};

std::unique_ptr<TlsSocket> make_record_socket(std::unique_ptr<Socket> plain,
                                              const FinishedHandshake& handshake, TlsBuffers buffers);

}  // namespace spillway::io
