// The key of one direction of a TLS 1.3 connection, and the number of its next record.
#pragma once

#include <fmt/format.h>
#include <openssl/crypto.h>

#include "io/byte_queue.h"
#include "io/crypto.h"

namespace spillway::io {

enum class ContentType : char { alert = 21, handshake = 22, application_data = 23 };

// Every record claims to be application data of TLS 1.2. Its true type follows its content.
inline constexpr Bytes record_prefix = "\x17\x03\x03";
inline constexpr size_t record_header_bytes = record_prefix.size() + sizeof(uint16_t);
inline constexpr size_t record_trailer_bytes = sizeof(ContentType) + AuthenticatedCipher::tag_bytes;

class TrafficKey {
 public:
  explicit TrafficKey(const LongDigest& secret) { derive_from(secret); }
  TrafficKey(const TrafficKey&) = delete;  // TR1 in io/tls_records.h.
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey() { OPENSSL_cleanse(this, sizeof *this); }

  uint64_t records() const { return next_number_; }
  void update() { derive_from(expand<LongDigest>("traffic upd")); }

  void seal(ContentType type, Bytes content, ByteQueue& records) {
    const size_t sealed_bytes = content.size() + record_trailer_bytes;
    char* const header = records.reserve(record_header_bytes + sealed_bytes).data();
    char* const body = header + record_header_bytes;
    store(copy_bytes(header, record_prefix), big_endian(static_cast<uint16_t>(sealed_bytes)));
    store(copy_bytes(body, content), type);
    cipher().seal(next_nonce(), {header, record_header_bytes}, {body, content.size() + sizeof type}, body);
    records.commit(record_header_bytes + sealed_bytes);
  }

  bool open(Bytes record, char* out) {
    return cipher().open(next_nonce(), record.substr(0, record_header_bytes),
                         record.substr(record_header_bytes), out);
  }

 private:
  void derive_from(const LongDigest& secret) {
    secret_ = secret;
    key_ = expand<Digest>("key");
    first_nonce_ = expand<AuthenticatedCipher::Nonce>("iv");
    next_number_ = 0;
  }

  // HKDF-Expand-Label with an empty context, for no more than one block.
  template <typename Output>
  Output expand(std::string_view label) const {
    const std::string full_label = fmt::format("tls13 {}", label);
    std::string input{'\0', static_cast<char>(sizeof(Output)), static_cast<char>(full_label.size())};
    return load<Output>(hmac_sha384(bytes_of(secret_), input.append(full_label).append("\0\1", 2)).data());
  }

  AuthenticatedCipher::Nonce next_nonce() {
    AuthenticatedCipher::Nonce nonce = first_nonce_;
    char* const tail = nonce.end() - sizeof next_number_;
    store(tail, load<uint64_t>(tail) ^ big_endian(next_number_++));
    return nonce;
  }

  // Expanding the key again is quicker than loading an expanded one that has gone cold.
  AuthenticatedCipher& cipher() const {
    thread_local AuthenticatedCipher shared(key_);
    shared.set_key(key_);
    return shared;
  }

  Digest key_;
  AuthenticatedCipher::Nonce first_nonce_;
  uint64_t next_number_ = 0;
  LongDigest secret_;
};

}  // namespace spillway::io
