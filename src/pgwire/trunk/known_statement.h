// What the two ends of a trunk share so that a gateway can answer the Parse of a statement that it knows
// (docs/internals/gateway.md#known-statements).
//   KS1. A session's *scope* stands for all of it that may bear on a Parse. A gateway answers a session only with
//        what the primary has said to another of the same scope, and only under a lease (sql/catalog/schema_lease.h).
//   KS2. In place of the client's request the primary gets an *adoption*. That is a message of the stream like any
//        other, so it keeps its order and is sent again after a failover. It has no reply, and cannot fail.
//   KS3. Its token is signed, and no client sees one. So a client that sends such a message gets what it would get
//        for any message of an unknown type.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace spillway::pgwire::trunk {

// The only entries of a saved session that a gateway reads.
inline constexpr Bytes scope_entry = "k";    // Absent while the session may adopt nothing.
inline constexpr Bytes offer_entry = "o";    // A token, in answer to Inquire. The gateway takes it out.
inline constexpr Bytes parsed_prefix = "p";  // Before the name of a statement that Parse has made.

inline constexpr size_t max_token_bytes = 1024;

struct Adoption {
  static constexpr char message_type = 'K';

  std::string encode() const;  // The whole message.
  static std::optional<Adoption> decode(Bytes body);

  Bytes name;
  Bytes token;
};

}  // namespace spillway::pgwire::trunk
