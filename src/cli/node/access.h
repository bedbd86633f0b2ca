// What anyone needs to be let into a cluster, be it a node or an operator's command.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "io/credentials.h"
#include "io/disk.h"
#include "io/network.h"

namespace spillway::cli {

struct Access {
  ClusterId cluster{};
  std::vector<io::Address> etcd;
  std::string secret_file;
  io::TlsFiles tls;
  bool encrypts_on_loopback = false;
};

// For an operator's command. It acts in the role of its file, and the nodes decide what that may do.
Result<io::Credentials> load_credentials(const Access& access);
// For a node, which refuses the file of another role. Given the master secret, it keeps only its own keys.
Result<io::Credentials> load_node_credentials(const Access& access, io::Principal principal);

// Derives every role's file from the master secret. Files that are right already are not touched.
Status write_role_files(io::Disk& disk, const std::string& master_secret_file, const std::string& directory);
std::string role_file(const std::string& directory, io::Principal principal);

// The file's first line. It refuses a file that everyone may read.
Result<std::string> read_secret(const std::string& path);

}  // namespace spillway::cli
