// What anyone needs to be let into a cluster, be it a node or an operator's command.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "cli/node/master_key.h"
#include "io/credentials.h"
#include "io/disk.h"
#include "io/network.h"

namespace spillway::cli {

struct Access {
  ClusterId cluster{};
  std::vector<io::Address> etcd;
  // Gains keys for each role, and encryption beyond loopback, for about 5% of the nodes' CPU. It is off until
  // there is a file to give; a node then listens only on loopback. Turn it on for separate machines, or if
  // the machine has other users (journal/roles-and-encryption.md).
  std::string secret_file;
  // Gains mutual TLS between nodes and to etcd. It is off because it needs certificates, the secret already
  // encrypts between nodes, and TLS on every connection cost the main job 10 to 25%. Turn it on if etcd or
  // your rules demand certificates (journal/cost-of-monitoring-and-tls.md).
  io::TlsFiles tls;
  // See io::Credentials, and journal/roles-and-encryption.md.
  bool encrypts_on_loopback = false;
  MasterKeyFlags master_key;  // Only those read it that store or read rows.
};

// For an operator's command. It acts in the role of its file, and the nodes decide what that may do.
Result<io::Credentials> load_credentials(const Access& access);
// The same with the master key, for a command that reads or writes stored data itself.
Result<io::Credentials> load_credentials_with_master_key(const Access& access);
// For a node, which refuses the file of another role. Given the master secret, it keeps only its own keys.
Result<io::Credentials> load_node_credentials(const Access& access, io::Principal principal);

// Derives every role's file from the master secret. Files that are right already are not touched.
Status write_role_files(io::Disk& disk, const std::string& master_secret_file, const std::string& directory);
std::string role_file(const std::string& directory, io::Principal principal);

// Fails if everyone may read the file.
Status check_is_private(const std::string& path);
// The file's first line. It refuses a file that everyone may read.
Result<std::string> read_secret(const std::string& path);
// The same, but the line may end in CRLF, and follow a byte order mark. It refuses one that begins or ends
// with white space, which nobody would see in the file.
Result<std::string> read_password(const std::string& path);

}  // namespace spillway::cli
