// Operations as plain system calls.
#pragma once

#include "io/real/operation.h"

namespace spillway::io {

// Returns -EAGAIN instead of waiting, and may then be repeated.
int call_without_waiting(int socket, const SocketOperation& operation);
int call_and_wait(const BlockingOperation& operation);

}  // namespace spillway::io
