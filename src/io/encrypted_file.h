// A File whose content is encrypted on the disk, at the same offsets.
//   EF1. It keeps every guarantee of io/disk.h, since it makes just the calls that it gets (SC1).
//   EF2. Holes, and sectors that were never written, read as zeros.
#pragma once

#include <memory>

#include "io/crypto.h"
#include "io/disk.h"

namespace spillway::io {

// For direct I/O: all offsets and lengths are multiples of block_size.
// Each file under one key has its own `number`. What was written under another number reads as noise.
std::unique_ptr<File> encrypt_file(std::unique_ptr<File> file, const Digest& key, uint64_t number);
// Under a random key that is never stored. All offsets and lengths are multiples of 512.
std::unique_ptr<File> encrypt_temporary_file(std::unique_ptr<File> file);

}  // namespace spillway::io
