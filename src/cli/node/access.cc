#include "cli/node/access.h"

#include <cstring>
#include <filesystem>
#include <fstream>

namespace spillway::cli {

constexpr size_t shortest_cluster_secret = 16;

Result<io::Credentials> load_credentials(const Access& access) {
  io::Credentials credentials;
  if (!access.secret_file.empty()) {
    ASSIGN_OR_RETURN(credentials.secret, read_secret(access.secret_file));
    if (credentials.secret.size() < shortest_cluster_secret) {
      return error(Code::invalid_argument,
                   "{}: expected at least {} characters, as from `openssl rand -hex 32`", access.secret_file,
                   shortest_cluster_secret);
    }
  }
  if (!access.tls.certificate.empty()) {
    ASSIGN_OR_RETURN(credentials.tls, io::TlsContext::load(access.tls));
  }
  return credentials;
}

Result<std::string> read_secret(const std::string& path) {
  namespace fs = std::filesystem;
  std::ifstream file(path);
  if (!file) return error(Code::invalid_argument, "cannot read {}: {}", path, std::strerror(errno));
  std::error_code unknown;
  if ((fs::status(path, unknown).permissions() & fs::perms::others_read) != fs::perms::none) {
    return error(Code::invalid_argument, "everyone may read {0}; run `chmod o-r {0}`", path);
  }
  std::string secret;
  if (!std::getline(file, secret) || secret.empty()) {
    return error(Code::invalid_argument, "{} is empty", path);
  }
  return secret;
}

}  // namespace spillway::cli
