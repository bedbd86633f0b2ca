#include "pool/local/leeways.h"

namespace spillway::pool {

uint8_t* Leeways::add_chunk(PageId id) {
  const std::lock_guard lock(growth_mutex_);
  if (find(id) == nullptr) {
    mappings_.push_back(std::make_unique<LazyMemory>(pages_per_chunk, Growth::gradual));
    chunks_[raw(id) / pages_per_chunk] = reinterpret_cast<uint8_t*>(mappings_.back()->data());
  }
  return find(id);
}

}  // namespace spillway::pool
