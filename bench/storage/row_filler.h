// The rows of the stores' benchmarks are noise, since a store would compress anything else.
#pragma once

#include <string>

#include "base/bytes.h"
#include "io/random.h"

namespace spillway::bench {

// `value` keeps its size, which is a multiple of eight. It begins with the balance, and the rest follows from `row`.
inline void write_row(uint64_t row, uint64_t balance, std::string& value) {
  store(value.data(), balance);
  io::Random noise(row);
  for (size_t at = sizeof balance; at < value.size(); at += sizeof(uint64_t)) store(&value[at], noise.next());
}

}  // namespace spillway::bench
