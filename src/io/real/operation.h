// What a Ring can be asked to do. Each has the result of the system call that it is named after, with errors
// negated. Whatever one points to must live until it is complete.
#pragma once

#include <cstdint>
#include <span>
#include <variant>

#include "base/bytes.h"
#include "io/real/descriptor.h"
#include "io/real/socket_address.h"

namespace spillway::io {
namespace operation {

struct Receive {
  std::span<char> buffer;
  bool is_probably_empty = false;
};
struct Send {
  Bytes bytes;
};
struct Accept {
  SocketAddress* peer;
};
struct Connect {
  SocketAddress* remote;
};

struct Open {
  const char* path;
  int flags;
  mode_t mode;
};
struct Close {
  int file;
};
struct Read {
  int file;
  uint64_t offset;
  std::span<char> buffer;
};
struct Write {
  int file;
  uint64_t offset;
  Bytes bytes;
  int flags;  // As for pwritev2.
};
struct Sync {
  int file;
  bool is_only_data;
};
struct Allocate {
  int file;
  int mode;
  uint64_t offset;
  uint64_t bytes;
};
struct Rename {
  const char* from;
  const char* to;
};
struct Unlink {
  const char* path;
  int flags;
};
struct Populate {
  std::span<char> memory;
};

}  // namespace operation

using SocketOperation =
    std::variant<operation::Receive, operation::Send, operation::Accept, operation::Connect>;
// These cannot be taken back.
using BlockingOperation =
    std::variant<operation::Open, operation::Close, operation::Read, operation::Write, operation::Sync,
                 operation::Allocate, operation::Rename, operation::Unlink, operation::Populate>;

}  // namespace spillway::io
