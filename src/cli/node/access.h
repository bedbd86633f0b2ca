// What anyone needs to be let into a cluster, be it a node or an operator's command.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "io/credentials.h"
#include "io/network.h"

namespace spillway::cli {

struct Access {
  ClusterId cluster{};
  std::vector<io::Address> etcd;
  std::string secret_file;
  io::TlsFiles tls;
};

Result<io::Credentials> load_credentials(const Access& access);

// The file's first line. It refuses a file that everyone may read.
Result<std::string> read_secret(const std::string& path);

}  // namespace spillway::cli
