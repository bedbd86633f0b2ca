// A client of etcd's JSON gateway, with TLS if the node has it. The tasks of one worker may call it.
// A call tries one endpoint; after a failure the next call tries the next.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/json.h"
#include "io/environment.h"

namespace spillway::cluster {

// Of a key's last change. Zero is that of a key which does not exist.
enum class Revision : int64_t {};

class Etcd {
 public:
  struct Entry {
    std::string key;
    std::string value;
    Revision revision{};
  };

  struct Dated {
    std::optional<Entry> entry;
    // The entry was written no later than this index of etcd's Raft log. A restore from a snapshot keeps the
    // revisions and begins that log anew, so only a restore can make this fall.
    int64_t latest_raft_index = 0;
  };

  Etcd(io::Environment& environment, std::vector<io::Address> endpoints)
      : environment_(environment), endpoints_(std::move(endpoints)) {}

  Result<std::optional<Entry>> get(const std::string& key);
  Result<Dated> get_dated(const std::string& key);
  Result<std::vector<Entry>> list(const std::string& prefix);
  Status put(const std::string& key, const std::string& value);
  // False if the key has changed since `expected`.
  Result<bool> put_if_unchanged(const std::string& key, const std::string& value, Revision expected);
  // It then answers reads, and refuses all writes.
  Result<bool> is_full();
  Result<int64_t> raft_index();

 private:
  Result<std::vector<Entry>> read_range(const Json& range);
  Result<std::string> call(const std::string& method, const Json& request);

  io::Environment& environment_;
  const std::vector<io::Address> endpoints_;
  size_t failures_ = 0;
};

}  // namespace spillway::cluster
