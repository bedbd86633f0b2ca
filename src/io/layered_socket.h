// The base of a socket that changes the bytes of another, and leaves the connection itself to that.
#pragma once

#include <memory>

#include "io/network.h"

namespace spillway::io {

class LayeredSocket : public Socket {
 public:
  void shutdown() final { plain_->shutdown(); }
  void stop_reading() final { plain_->stop_reading(); }
  bool has_peer_closed() const final { return plain_->has_peer_closed(); }
  Silence probe_peer() final { return plain_->probe_peer(); }
  void stop_probing() final { plain_->stop_probing(); }
  void resend_early() final { plain_->resend_early(); }
  Address peer() const final { return plain_->peer(); }

 protected:
  explicit LayeredSocket(std::unique_ptr<Socket> plain) : plain_(std::move(plain)) {}

  Socket& plain() const { return *plain_; }
  std::unique_ptr<Socket> take_plain() { return std::move(plain_); }

 private:
  std::unique_ptr<Socket> plain_;
};

}  // namespace spillway::io
