// Clients that read from the standbys. The Model judges them as it does those of the primary (N3). A standby
// may refuse a read during any fault, but in the end each must serve.
#include "sql_clients.h"

namespace spillway::simulation {

void SqlClients::read_from_standbys() {
  if (setup_.database_nodes < 2) return;
  Session session{.random = io::Random(machine_.random()), .is_on_standby = true};
  session.node = session.random.below(setup_.database_nodes);
  while (bank_.pause(session.random, 2).ok() && !is_closed_) {
    const uint64_t choice = session.random.below(100);
    const Status outcome = choice < 80   ? look_up(session)
                           : choice < 88 ? audit(session)
                           : choice < 92 ? audit_entries(session)
                           : choice < 96 ? audit_families(session)
                                         : read_twice(session);
    ++tally_[outcome.ok() ? "reads on standbys" : "errors on standbys"];
    if (!outcome.ok() && session.connection) run(session, "ROLLBACK").status().ignore();
  }
}

// In between, the table may be altered, lose its index, or have a large commit folded into it.
Status SqlClients::read_twice(Session& session) {
  const std::string query = "SELECT * FROM wallets WHERE writer > 0 ORDER BY writer, id";
  RETURN_IF_ERROR(run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ").status());
  ASSIGN_OR_RETURN(const std::string first, run(session, query));
  RETURN_IF_ERROR(io::sleep_for(std::chrono::milliseconds(session.random.below(1000))));
  ASSIGN_OR_RETURN(const std::string second, run(session, query));
  if (first != second) model_.violate("N3: two reads in one snapshot of a standby disagree");
  return run(session, "COMMIT").status();
}

Status SqlClients::audit_standbys() {
  const Cluster::Nodes nodes = cluster_.nodes(cluster::NodeKind::database);
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node] == cluster_.primary()) continue;
    Session session{.random = io::Random(machine_.random()), .node = node, .is_on_standby = true};
    RETURN_IF_ERROR(audit(session).with_context(nodes[node]->name()));
    if (session.node != node + 1)
      return error(Code::unavailable, "{} lets no reader in", nodes[node]->name());
  }
  return {};
}

}  // namespace spillway::simulation
