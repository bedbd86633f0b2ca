// Each target defines fuzz(), and includes this header once. A target reports a bug by crashing.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/check.h"

namespace spillway {
void fuzz(Bytes input);
}

// NOLINTNEXTLINE(misc-definitions-in-headers): there is one target in each program.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spillway::fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
