// WriterMark shows other processes that this one may write directly to a file (D7 of io/disk.h).
//
// A process that dies does not wait for its direct writes in io_uring, so neither its end nor a lock on its
// directory proves that they are over. Example: a keeper is killed during a slow write, its successor writes
// the same block and confirms it, and then the old write lands.
//
// The mark is a lock on one byte, which belongs to the open file and not to the process. A request in the
// ring keeps its file open, so the lock lasts until the last write has ended. Each mark has a byte of its
// own, so that a process can open a file twice. Any thread may call it.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "io/real/descriptor.h"

namespace spillway::io {

class WriterMark {
 public:
  explicit WriterMark(uint64_t random);

  // These two return an errno negated if they fail.
  int put_on(const Descriptor& file) const;
  // One if the file bears another's mark, and otherwise zero.
  int find_other_on(const Descriptor& file) const;
  // Once no write is under way.
  void take_off(const Descriptor& file) const;

 private:
  const off_t byte_;
};

}  // namespace spillway::io
