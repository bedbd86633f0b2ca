// KnownStatements remembers what the primary has lately answered to Parses that many clients send, so that a
// pool which starts need not wait for it thousands of times (pgwire/trunk/known_statement.h). Any thread may call it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "io/tasks/clock.h"

namespace spillway::gateway {

// A whole request that only prepares: a Parse with a name, perhaps a Describe of that, and a Sync.
struct Preparation {
  static std::optional<Preparation> of(Bytes request);

  Bytes name;
  Bytes text_and_types;
  bool is_described = false;
};

class KnownStatements {
 public:
  struct Answer {
    std::string replies;
    std::string token;
  };
  struct Advice {
    std::shared_ptr<const Answer> answer;  // Otherwise the request goes to the primary,
    bool inquires = false;                 // and with this its answer should be learned.
  };

  static std::string key_of(Bytes scope, const Preparation& request);

  Advice look_up(const std::string& key);
  void learn(const std::string& key, Answer answer, io::Instant inquired_at);

 private:
  struct Entry {
    std::shared_ptr<const Answer> answer;
    io::Instant expires_at{};
    io::Instant last_seen{};
    size_t sightings = 0;  // In quick succession.
    bool is_being_renewed = false;
  };

  std::mutex mutex_;
  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace spillway::gateway
