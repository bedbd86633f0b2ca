#include "cli/commands/commands.h"
#include "cli/node/access.h"
#include "io/crypto.h"
#include "io/real/environment.h"

namespace spillway::cli {
namespace {

constexpr size_t master_secret_bytes = 32;

struct CredentialsFlags {
  std::string directory;
  std::string master_secret_file;
};

Status create_master_secret(io::Disk& disk, const std::string& directory, const std::string& path) {
  RETURN_IF_ERROR(disk.create_directories(directory));
  // Somebody has put the master secret away, as they should. A new one would lock out the nodes.
  for (const io::Principal principal : io::all_principals) {
    if (disk.read_file(role_file(directory, principal)).status().is(Code::not_found)) continue;
    return error(Code::already_exists,
                 "{} holds role files, but not their master secret; name it with --secret-file", directory);
  }
  RETURN_IF_ERROR(disk.replace_file(path, to_hex(io::secret_random_bytes(master_secret_bytes)) + "\n"));
  fmt::print("Made the master secret {}. Keep it off the nodes.\n", path);
  return {};
}

Status make_credentials(io::Disk& disk, const CredentialsFlags& flags) {
  std::string master = flags.master_secret_file;
  if (master.empty()) {
    master = flags.directory + "/secret";
    if (disk.read_file(master).status().is(Code::not_found)) {
      RETURN_IF_ERROR(create_master_secret(disk, flags.directory, master));
    }
  }
  RETURN_IF_ERROR(write_role_files(disk, master, flags.directory));
  fmt::print("Give each machine only the file of its role, as its --secret-file:\n");
  for (const io::Principal principal : io::all_principals)
    fmt::print("  {}\n", role_file(flags.directory, principal));
  return {};
}

}  // namespace

void add_credentials_command(Commands& commands) {
  const auto flags = std::make_shared<CredentialsFlags>();
  CLI::App& command =
      commands.add({"One node, as on separate machines",
                    "credentials",
                    "Derive a file for each role from the cluster's master secret, which it makes if need be",
                    {"spillway credentials --to ledger-keys",
                     "spillway credentials --secret-file /etc/spillway/secret --to ledger-keys"}},
                   [flags] {
                     io::RealEnvironment environment;
                     return environment.run([&] { return make_credentials(environment.disk(), *flags); });
                   });
  command.add_option("--to", flags->directory, "Where the files go")->required()->type_name("DIR");
  command.add_option("--secret-file", flags->master_secret_file, "The master secret; by default DIR/secret")
      ->type_name("FILE");
}

}  // namespace spillway::cli
