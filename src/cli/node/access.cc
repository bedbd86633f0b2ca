#include "cli/node/access.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <filesystem>
#include <fstream>

#include "io/master_key.h"

namespace spillway::cli {
namespace {

constexpr size_t shortest_master_secret = 16;
constexpr const char* byte_order_mark = "\xEF\xBB\xBF";

// Not for the master secret: a cluster's keys may have been derived with it.
std::string without_carriage_return(std::string line) {
  if (line.ends_with('\r')) line.pop_back();
  return line;
}

Result<io::Keyring> derive_keyring(const std::string& path, const std::string& secret,
                                   io::Principal principal) {
  if (secret.size() >= shortest_master_secret) return io::Keyring::derive(secret, principal);
  return error(Code::invalid_argument,
               "{}: expected a file from `spillway credentials`, or at least {} characters", path,
               shortest_master_secret);
}

Result<io::Keyring> load_keyring(const std::string& path, io::Principal if_master) {
  ASSIGN_OR_RETURN(const std::string secret, read_secret(path));
  if (io::Keyring::is_meant_by(secret)) {
    Result<io::Keyring> keyring = io::Keyring::parse(without_carriage_return(secret));
    return keyring.ok() ? keyring : keyring.status().with_context(path);
  }
  ASSIGN_OR_RETURN(io::Keyring keyring, derive_keyring(path, secret, if_master));
  if (if_master != io::Principal::administrator) {
    spdlog::warn(
        "{} is the cluster's master secret, so whoever takes over this machine has every role. Give the node "
        "only {}.key, from `spillway credentials`",
        path, io::name_of(if_master));
  }
  return keyring;
}

Result<io::Credentials> load(const Access& access, io::Principal if_master) {
  io::Credentials credentials{.encrypts_on_loopback = access.encrypts_on_loopback,
                              .encrypts_temporary_files = access.master_key.is_given()};
  if (!access.secret_file.empty()) {
    ASSIGN_OR_RETURN(credentials.keyring, load_keyring(access.secret_file, if_master));
  }
  if (!access.tls.certificate.empty()) {
    ASSIGN_OR_RETURN(credentials.tls, io::TlsContext::load(access.tls));
  }
  return credentials;
}

}  // namespace

Result<io::Credentials> load_credentials(const Access& access) {
  return load(access, io::Principal::administrator);
}

Result<io::Credentials> load_credentials_with_master_key(const Access& access) {
  ASSIGN_OR_RETURN(io::Credentials credentials, load_credentials(access));
  ASSIGN_OR_RETURN(credentials.master_key, load_master_key(access.master_key));
  return credentials;
}

Result<io::Credentials> load_node_credentials(const Access& access, io::Principal principal) {
  ASSIGN_OR_RETURN(io::Credentials credentials, load(access, principal));
  if (principal == io::Principal::storage || principal == io::Principal::backup) {
    ASSIGN_OR_RETURN(credentials.master_key, load_master_key(access.master_key));
  }
  if (!credentials.master_key &&
      (principal == io::Principal::storage || principal == io::Principal::database))
    credentials.master_key =
        std::make_shared<io::MasterKeySource>(io::MasterKeys(), [] { return io::MasterKeys(); });
  if (!credentials.keyring || credentials.keyring->principal() == principal) return credentials;
  return error(Code::not_permitted, "{0} holds {1} credentials, but a {2} node needs {2}.key",
               access.secret_file, io::name_of(credentials.keyring->principal()), io::name_of(principal));
}

Status write_role_files(io::Disk& disk, const std::string& master_secret_file, const std::string& directory) {
  ASSIGN_OR_RETURN(const std::string secret, read_secret(master_secret_file));
  if (io::Keyring::is_meant_by(secret)) {
    return error(Code::invalid_argument, "{} is a role's file; expected the master secret",
                 master_secret_file);
  }
  RETURN_IF_ERROR(disk.create_directories(directory));
  for (const io::Principal principal : io::all_principals) {
    ASSIGN_OR_RETURN(const io::Keyring keyring, derive_keyring(master_secret_file, secret, principal));
    const std::string path = role_file(directory, principal);
    const std::string text = keyring.to_text() + "\n";
    const Result<std::string> present = disk.read_file(path);
    if (!present.ok() || *present != text) RETURN_IF_ERROR(disk.replace_file(path, text));
  }
  return {};
}

std::string role_file(const std::string& directory, io::Principal principal) {
  return fmt::format("{}/{}.key", directory, io::name_of(principal));
}

Status check_is_private(const std::string& path) {
  namespace fs = std::filesystem;
  std::error_code unknown;
  if ((fs::status(path, unknown).permissions() & fs::perms::others_read) == fs::perms::none) return {};
  return error(Code::invalid_argument, "everyone may read {0}; run `chmod o-r {0}`", path);
}

Result<std::string> read_secret(const std::string& path) {
  std::ifstream file(path);
  if (!file) return error(Code::invalid_argument, "cannot read {}: {}", path, std::strerror(errno));
  RETURN_IF_ERROR(check_is_private(path));
  std::string secret;
  if (!std::getline(file, secret) || secret.empty()) {
    return error(Code::invalid_argument, "{} is empty", path);
  }
  return secret;
}

Result<std::string> read_password(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string saved, read_secret(path));
  const std::string line = without_carriage_return(std::string(absl::StripPrefix(saved, byte_order_mark)));
  if (line.empty()) return error(Code::invalid_argument, "{} is empty", path);
  if (line.find('\0') != std::string::npos)
    return error(Code::invalid_argument, "{} has a zero byte; save it as UTF-8, not UTF-16", path);
  if (absl::StripAsciiWhitespace(line) != line) {
    return error(Code::invalid_argument, "the line in {} begins or ends with a space or a tab; remove that",
                 path);
  }
  return line;
}

}  // namespace spillway::cli
