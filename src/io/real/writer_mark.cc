#include "io/real/writer_mark.h"

#include <fcntl.h>

#include <cerrno>
#include <initializer_list>

namespace spillway::io {
namespace {

using Lock = struct flock;

constexpr off_t to_the_end = 0;

}  // namespace

WriterMark::WriterMark(uint64_t random) : byte_(static_cast<off_t>(random >> 2) + 1) {}

int WriterMark::put_on(const Descriptor& file) const {
  const Lock own{.l_type = F_RDLCK, .l_start = byte_, .l_len = 1};
  return fcntl(file.number(), F_OFD_SETLK, &own) == 0 ? 0 : -errno;
}

int WriterMark::find_other_on(const Descriptor& file) const {
  for (Lock others : {Lock{.l_type = F_WRLCK, .l_start = 0, .l_len = byte_},
                      Lock{.l_type = F_WRLCK, .l_start = byte_ + 1, .l_len = to_the_end}}) {
    // On a file system without locks, put_on() has failed for everybody.
    if (fcntl(file.number(), F_OFD_GETLK, &others) != 0) return errno == ENOLCK ? 0 : -errno;
    if (others.l_type != F_UNLCK) return 1;
  }
  return 0;
}

void WriterMark::take_off(const Descriptor& file) const {
  const Lock own{.l_type = F_UNLCK, .l_start = byte_, .l_len = 1};
  fcntl(file.number(), F_OFD_SETLK, &own);
}

}  // namespace spillway::io
