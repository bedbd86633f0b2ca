// The life of a node's process, from its settings to its signal.
//   SIGTERM stops it cleanly; a primary first hands over to a standby, and a gateway drains. SIGINT skips both.
//   A memory node that keeps its pages does not hand them over at SIGTERM. At SIGQUIT it does, and frees them.
//   `spillway upgrade` has it run another program in the same process (program_files.h).
//   For drills, SIGUSR1 pauses a storage node's flusher and SIGUSR2 lets it go on.
#pragma once

#include <functional>
#include <memory>

#include "cli/node/access.h"
#include "cluster/node/role.h"
#include "io/real/cores.h"

namespace spillway::cli {

struct NodeProcess {
  Access access;
  cluster::NodeRecord self;
  // Gains a login at the monitoring port, and no speed. It is off because that port shows no rows, names or
  // secrets, and every scraper would need the token. Turn it on if strangers can reach the port
  // (journal/bugs/security-status-believed-http.md).
  std::string monitor_token_file;
  size_t workers = 1;
  io::Duration zone_round_trip{};  // For benchmarks only. See io::ZoneDistance.
  // None: any. If there are as many as workers, each worker keeps to one, which gained about 5% on an idle
  // machine and a quarter on a busy one. It is off because a node cannot know which cores others use. Turn it
  // on when these cores are the node's alone, as `spillway up` does (journal/cores.md).
  io::Cores cores;
  // Where a database node runs until it leads. None: on `cores`. It gained 4 to 23% where the standby's
  // replay took the core of one of the primary's workers. So turn it on only if they share a machine
  // (journal/cores.md).
  io::Cores standby_cores;
  io::Duration drain_time{};  // Of a gateway.
  std::string directory;      // If there is one, no other process may use it meanwhile.
  // Of a memory node. It gains a restart without a refill. It is off because the memory then stays taken after
  // a kill, until somebody frees it. Turn it on where that is seen to, as the systemd unit and `spillway down`
  // do (journal/kept-pages.md).
  bool keeps_memory = false;
  std::string program_directory;  // See ProgramDirectory. By default it is in `directory`.
  std::string pid_file;
  bool only_checks = false;

  bool is_backup_server() const { return self.kind == cluster::NodeKind::backup; }
  // Storage nodes may add files to a backup server's directory, so no program or record of a version lies there.
  std::string private_directory() const { return is_backup_server() ? "" : directory; }
};

using StartRole =
    std::function<Result<std::unique_ptr<cluster::Role>>(io::Environment&, const cluster::NodeSettings&)>;

// It must change nothing, since another process may be running the node.
using CheckDirectory = std::function<Status(io::Environment&)>;

Status run_node(const NodeProcess& process, const StartRole& start_role,
                const CheckDirectory& check_directory = {});

// It is no member of the cluster: it needs no etcd, and `status` does not list it.
Status run_backup_server(NodeProcess process);

// What a memory node of that name has kept on this machine, if anything.
Status free_kept_memory(ClusterId cluster, std::string_view node_name);

// Memory is taken as it is used, so a size beyond the machine's would show only hours later, as a kill.
Status check_fits_in_memory(std::string_view what, uint64_t bytes);

}  // namespace spillway::cli
