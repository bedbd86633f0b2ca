// An object storage service for simulations, with one bucket that keeps versions. Each machine calls it
// through a client of its own, which has that machine's rights and faults.
#pragma once

#include <functional>
#include <map>

#include "backup/blobs/object_storage.h"
#include "io/random.h"
#include "io/sim/simulation.h"

namespace spillway::backup {

class SimulatedObjects {
 public:
  static constexpr const char* bucket = "ledger";

  struct Conditions {
    bool may_delete = false;
    // Whether it may put that key.
    std::function<bool(const std::string&)> may_put = [](const std::string&) { return true; };
    bool is_down = false;
    // Of each hundred calls, so many fail. Half of those that change something take effect all the same.
    uint64_t failure_percent = 0;
    io::Duration delay = std::chrono::milliseconds(5);
    uint64_t sent_bytes = 0;
    uint64_t fetched_bytes = 0;
  };

  explicit SimulatedObjects(uint64_t seed) : random_(seed) {}
  ~SimulatedObjects();

  // The result lasts as long as this does.
  Conditions& connect(io::Machine& machine);

  // Of the objects whose keys contain `text`.
  std::vector<std::string> keys(std::string_view text = "") const;
  std::string& first_version(const std::string& key) { return versions_.at(key).front(); }
  void lose(const std::string& key) { versions_.erase(key); }
  // Those that have been put more than once.
  std::vector<std::string> overwritten_keys() const;

 private:
  class Client;

  io::Random random_;
  std::map<std::string, std::vector<std::string>> versions_;  // The oldest first.
  std::map<std::string, std::map<size_t, std::string>> uploads_;
  std::map<const io::Environment*, Conditions> conditions_;
};

}  // namespace spillway::backup
