// The packets with which a client begins: whether it wants TLS, and then either who it is or whom to cancel.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <variant>

#include "io/network.h"
#include "pgwire/wire/replies.h"

namespace spillway::pgwire {

// A startup packet, whole and unchecked, or the key of a cancel request.
using Greeting = std::variant<std::string, CancelKey>;

// `encrypt` is given if TLS is on offer. It shakes hands, and returns the socket on which to go on. Nothing beyond
// the greeting is read, so bytes that came in plain text can never pass for encrypted ones.
using Encryption = std::optional<absl::FunctionRef<Result<io::Socket*>()>>;
Result<Greeting> read_greeting(io::Socket& plain, Encryption encrypt, io::Deadline deadline);

// For a client that has hung up: the only thing that it can still want.
std::optional<CancelKey> read_cancel_request(io::Socket& socket, io::Deadline deadline);

}  // namespace spillway::pgwire
