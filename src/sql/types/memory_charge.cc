#include "sql/types/memory_charge.h"

#include <atomic>

#include "sql/types/error.h"

namespace spillway::sql {
namespace {

std::atomic<size_t> charged_bytes = 0;

}  // namespace

MemoryCharge::MemoryCharge(size_t bytes) : bytes_(bytes) {
  size_t before = charged_bytes.load();
  do {
    if (bytes > limit_bytes - before) {
      fail(sqlstate::out_of_memory, "statements may use {} bytes of memory together, and {} more do not fit",
           limit_bytes, bytes);
    }
  } while (!charged_bytes.compare_exchange_weak(before, before + bytes));
}

MemoryCharge::~MemoryCharge() {
  if (bytes_ > 0) charged_bytes -= bytes_;
}

}  // namespace spillway::sql
