// LyingProxy stands between a primary and an honest memory node, and falsifies the node's replies.
#pragma once

#include <atomic>
#include <map>
#include <string>

#include "io/channel/channel_server.h"
#include "io/random.h"
#include "memory/service.h"
#include "page/testing/forgery.h"

namespace spillway::memory {

enum class Lie : uint8_t {
  old_version,   // The first copy of this page that it ever saw, intact.
  other_page,    // The previous copy of any page, intact.
  half_written,  // Half of the first copy, and half of the right one.
  flipped_bit,
  cut_short,
  silence,  // From then on, until the primary gives up on the connection.
  nonsense,
  forgery,  // Whatever the forger makes of each copy, with a checksum that fits.
};

class LyingProxy {
 public:
  struct Options {
    io::Address listen;
    io::Address node;
    ClusterId cluster{};
    Lie lie{};
    page::Forger forger;
  };

  LyingProxy(io::Environment& environment, const Options& options);

  io::Address address() const { return server_->address(); }
  uint64_t lies_told() const { return lies_told_; }

 private:
  static constexpr double share_of_lies = 0.3;

  Status relay(io::Channel& primary);
  Status relay_transfers(io::Channel& caller, io::Service service);
  Status falsify(Bytes request, const io::Message& honest, Reply& reply);
  std::string falsify(PageId id, Bytes copy);
  std::string forge(const Operation& fetch, Bytes copy) const;

  io::Environment& environment_;
  const Options options_;
  io::Random random_;
  std::map<PageId, std::string> first_copies_;
  std::string previous_copy_;
  std::atomic<uint64_t> lies_told_ = 0;
  std::unique_ptr<io::ChannelServer> server_;
};

}  // namespace spillway::memory
