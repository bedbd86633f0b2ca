// Operations as plain system calls.
#pragma once

#include <absl/functional/function_ref.h>

#include "io/real/operation.h"

namespace spillway::io {

// Returns -EAGAIN instead of waiting, and may then be repeated.
int call_without_waiting(int socket, const SocketOperation& operation);
int call_and_wait(const BlockingOperation& operation);

// Whether the result of a call, with errors negated, says nothing about the disk.
bool was_not_attempted(int64_t result);
// Makes the call again while that is so, for a second at most. It blocks its thread.
int64_t retry_until_attempted(absl::FunctionRef<int64_t()> call);

}  // namespace spillway::io
