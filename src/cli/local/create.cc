#include "cli/local/create.h"

#include "cli/local/process.h"
#include "cli/node/unfinished_restore.h"
#include "storage/node.h"

namespace spillway::cli {
namespace {

Status write_random_secret(io::Environment& environment, const std::string& path) {
  return environment.disk().replace_file(
      path, fmt::format("{:016x}{:016x}\n", environment.random(), environment.random()));
}

// One certificate serves all nodes, and etcd.
Status make_certificates(io::Disk& disk, const Manifest& manifest) {
  RETURN_IF_ERROR(disk.create_directories(manifest.path("tls")));
  const auto make = [&](const std::string& certificate, const std::string& key,
                        std::vector<std::string> command) {
    command.insert(command.begin(),
                   {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                    "-noenc", "-days", "3650", "-out", certificate, "-keyout", key});
    return run_program(command, manifest.path("logs/openssl.log"));
  };
  const io::TlsFiles files = manifest.access().tls;
  const std::string authority_key = manifest.path("tls/authority.key");
  RETURN_IF_ERROR(make(files.authority, authority_key, {"-subj", "/CN=Spillway local authority"}));
  return make(files.certificate, files.key,
              {"-subj", "/CN=Spillway node", "-CA", files.authority, "-CAkey", authority_key, "-addext",
               fmt::format("subjectAltName=IP:{}", fmt::join(manifest.hosts(), ",IP:")), "-addext",
               "basicConstraints=CA:FALSE"});
}

}  // namespace

Status check_room_for_cluster(io::Environment& environment, const Manifest& manifest) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, environment.disk().list(manifest.directory()));
  std::erase(names, "lost+found");
  std::erase(names, unfinished_restore_mark);
  if (!names.empty()) {
    return error(Code::already_exists, "{} is neither a cluster nor empty (it holds {}), so it is left alone",
                 manifest.directory(), names.front());
  }
  for (const cluster::NodeRecord& node : manifest.nodes()) {
    for (const io::Address& address : {node.clients, node.readers, node.address, node.monitor}) {
      const Status free = address.port == 0 ? Status() : environment.network().listen(address).status();
      if (!free.ok()) return error(Code::unavailable, "{}; choose another --port", free.message());
    }
  }
  return {};
}

Status create_cluster(io::Environment& environment, const Manifest& manifest, Lsn start) {
  io::Disk& disk = environment.disk();
  RETURN_IF_ERROR(disk.create_directories(manifest.path("logs")));
  RETURN_IF_ERROR(write_random_secret(environment, manifest.path("password")));
  RETURN_IF_ERROR(write_random_secret(environment, manifest.access().secret_file));
  if (manifest.settings().tls) RETURN_IF_ERROR(make_certificates(disk, manifest));
  for (const cluster::NodeRecord& node : manifest.keepers()) {
    const storage::NodeOptions options{.cluster = manifest.access().cluster,
                                       .listen = node.address,
                                       .directory = manifest.path(node.name),
                                       .log_limit_bytes = manifest.settings().log_limit_bytes};
    RETURN_IF_ERROR(storage::Node::create(environment, options, manifest.keeper_addresses(), start));
  }
  return manifest.save(disk);
}

}  // namespace spillway::cli
