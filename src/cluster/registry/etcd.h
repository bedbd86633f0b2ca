// A client of etcd's JSON gateway, with TLS if the node has it. The tasks of one worker may call it.
// A call tries one endpoint; after a failure the next call tries the next. But a read goes on until
// each has been tried once, since a command may make no second call.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "cluster/json.h"
#include "io/environment.h"

namespace spillway::cluster {

// Of a key's last change. Zero is that of a key which does not exist.
enum class Revision : int64_t {};

// Whether this failure of a call is etcd's refusal to serve the caller, which no wait will mend.
bool is_refusal_by_etcd(const Status& failure);

class Etcd {
 public:
  struct Entry {
    std::string key;
    std::string value;
    Revision revision{};
  };

  Etcd(io::Environment& environment, std::vector<io::Address> endpoints)
      : environment_(environment), endpoints_(std::move(endpoints)) {}

  Result<std::optional<Entry>> get(const std::string& key);
  Result<std::vector<Entry>> list(const std::string& prefix);
  Status put(const std::string& key, const std::string& value);
  // Etcd removes it after that time, unless it is put again.
  Status put_for(std::chrono::seconds lifetime, const std::string& key, const std::string& value);
  // False if the key has changed since `expected`.
  Result<bool> put_if_unchanged(const std::string& key, const std::string& value, Revision expected);
  // It then answers reads, and refuses all writes.
  Result<bool> is_full();

 private:
  Result<std::vector<Entry>> read_range(const Json& range);
  Result<std::string> call(const std::string& method, const Json& request);

  io::Environment& environment_;
  const std::vector<io::Address> endpoints_;
  size_t failures_ = 0;
};

}  // namespace spillway::cluster
