#include "io/lobby.h"

namespace spillway::io {

Lobby::Stay::Stay(Lobby& lobby, Socket& socket) : lobby_(lobby), socket_(socket) {
  const std::lock_guard lock(lobby_.mutex_);
  if (lobby_.stays_.size() >= lobby_.places_) lobby_.evict_front();
  position_ = lobby_.stays_.insert(lobby_.stays_.end(), this);
}

Lobby::Stay::~Stay() {
  const std::lock_guard lock(lobby_.mutex_);
  if (!is_evicted_) lobby_.stays_.erase(position_);
}

bool Lobby::evict_oldest() {
  const std::lock_guard lock(mutex_);
  if (stays_.empty()) return false;
  evict_front();
  return true;
}

void Lobby::evict_front() {
  Stay& oldest = *stays_.front();
  stays_.pop_front();
  oldest.is_evicted_ = true;
  oldest.socket_.shutdown();
}

}  // namespace spillway::io
