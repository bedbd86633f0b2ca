// A witness remembers the signed head of users and orders (sql/catalog/head.h) outside the pages. Each keeper
// and each database node is one, with a file in its directory, and so is etcd. A witness judges nothing: it
// is a durable register that only database nodes may write. A backup may read that of a keeper.
//   WT1. It shows only what is on its disk.
//   WT2. A write replaces only the value that its writer has last read. So a write that was held up cannot
//        undo a later primary's.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/channel/channel_server.h"
#include "sql/catalog/head.h"

namespace spillway::cluster {

// None if what a witness holds is no head that this version can read.
std::optional<sql::Head> head_in(Bytes held);

std::string path_of_head(const std::string& node_directory);

// A primary's connection to one witness. One task calls it.
class WitnessClient {
 public:
  static std::unique_ptr<WitnessClient> of_node(io::Environment& environment, ClusterId cluster,
                                                const io::Address& node, io::Service service);
  static std::unique_ptr<WitnessClient> of_etcd(io::Environment& environment, ClusterId cluster,
                                                std::vector<io::Address> endpoints);
  virtual ~WitnessClient() = default;

  // Writes `head`, unless that is empty, and returns what the witness holds then (WT2).
  virtual Result<std::string> exchange(Bytes head) = 0;
};

// The witness in a node. Only tasks of the worker that made it may call it.
class Witness {
 public:
  // The server keeps it alive.
  static std::shared_ptr<Witness> serve(io::Environment& environment, const std::string& directory,
                                        io::ChannelServer& server, io::Service service);

  const std::string& head() const { return head_; }
  // Writes the file again if it is damaged or missing, and then fails.
  Status check_file();

 private:
  Witness(io::Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}
  Status answer(io::Channel& channel);

  io::Disk& disk_;
  const std::string path_;
  std::string head_;
  bool is_saving_ = false;
  io::LogThrottle complaints_{std::chrono::minutes(1)};
};

}  // namespace spillway::cluster
