#include "pool/local/directory.h"

namespace spillway::pool {

Entry* Directory::add_chunk(size_t index) {
  const std::lock_guard lock(growth_mutex_);
  if (chunks_[index] == nullptr) {
    mappings_.push_back(std::make_unique<LazyMemory>(chunk_bytes));
    chunks_[index] = reinterpret_cast<Entry*>(mappings_.back()->data());
  }
  return chunks_[index];
}

size_t Directory::memory_bytes() const {
  const std::lock_guard lock(growth_mutex_);
  return mappings_.size() * chunk_bytes + chunks_.size() * sizeof(chunks_[0]);
}

}  // namespace spillway::pool
