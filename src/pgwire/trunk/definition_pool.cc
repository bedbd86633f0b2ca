#include "pgwire/trunk/definition_pool.h"

#include <mutex>

namespace spillway::pgwire::trunk {

Definition DefinitionPool::find_or_add(Bytes encoded, absl::FunctionRef<Definition(Bytes)> decode) {
  const io::Digest digest = io::sha256(encoded);
  std::unique_lock lock(latch_);
  if (const auto found = definitions_.find(digest); found != definitions_.end()) {
    if (Definition known = found->second.lock()) return known;
  }
  lock.unlock();
  Definition definition = decode(encoded);
  lock.lock();
  if (definitions_.size() > 2 * size_after_sweep_) {
    std::erase_if(definitions_, [](const auto& entry) { return entry.second.expired(); });
    size_after_sweep_ = definitions_.size();
  }
  definitions_.insert_or_assign(digest, definition);
  return definition;
}

}  // namespace spillway::pgwire::trunk
