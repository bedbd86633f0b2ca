// Requests to a database node, from an operator or another database node. They travel over a Channel, so
// whoever makes one has proved who they are. A request is abandoned when its maker hangs up; an order that
// it has given is not.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/election/handover_policy.h"
#include "cluster/monitor/node_status.h"
#include "cluster/orders/order.h"
#include "io/channel/channel.h"
#include "sql/repair/consent.h"

namespace spillway::cluster {

enum class ControlKind : uint8_t {
  unknown,
  hand_over,      // To the primary: let `successor` lead.
  probe,          // To a standby, from a primary that is about to hand over: could you lead?
  trial,          // To a standby, from a primary whose `condition` is impaired. The answer is its own.
  take_over,      // To a standby, from a primary that has just stopped leading, or that it outdoes.
  verify,         // To the primary: check every page and tree.
  give_order,     // To the primary, as are the next two. All three are answered with the order, in JSON.
  show_order,     // Only the id of `order` counts,
  abort_order,    // and here too.
  forget,         // To any database node: note on its disk that `removed` has left the cluster.
  let_lapse,      // To any database node, too: do not put the record of `removed` back into etcd.
  verify_rows,    // To the primary: compare the tables with their indexes.
  release_page,   // To the primary. The answer is empty if the page can only be mended without one.
  repair_table,   // To the primary.
  brief,          // To the primary, from a standby. The answer is a txn::Briefing.
  configure,      // To the primary: change the cluster's settings, if any are given, and show them.
  trust_indexes,  // To the primary.
  find_verifier,  // To the primary, from a standby: of `user`'s password.
};

NLOHMANN_JSON_SERIALIZE_ENUM(ControlKind, {{ControlKind::unknown, "unknown"},
                                           {ControlKind::hand_over, "hand-over"},
                                           {ControlKind::probe, "probe"},
                                           {ControlKind::trial, "trial"},
                                           {ControlKind::take_over, "take-over"},
                                           {ControlKind::verify, "verify"},
                                           {ControlKind::give_order, "give-order"},
                                           {ControlKind::show_order, "show-order"},
                                           {ControlKind::abort_order, "abort-order"},
                                           {ControlKind::forget, "forget"},
                                           {ControlKind::let_lapse, "let-lapse"},
                                           {ControlKind::verify_rows, "verify-rows"},
                                           {ControlKind::release_page, "release-page"},
                                           {ControlKind::repair_table, "repair-table"},
                                           {ControlKind::brief, "brief"},
                                           {ControlKind::configure, "configure"},
                                           {ControlKind::trust_indexes, "trust-indexes"},
                                           {ControlKind::find_verifier, "find-verifier"}})

// What a standby says when it asks for a briefing.
struct StandbyReport {
  std::string name;
  std::string zone;
  bool is_warm = false;
  bool turns_callers_away = false;
  bool wants_opening = false;
  bool wants_heat = false;
  uint64_t heat_from = 0;
  std::vector<MemoryLink> memory_links;
  Statistics pool;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StandbyReport, name, zone, is_warm, turns_callers_away,
                                                wants_opening, wants_heat, heat_from, memory_links, pool)

struct ControlRequest {
  ControlKind kind = ControlKind::unknown;
  std::string successor;  // If empty, any standby. In a probe, the node that is meant.
  Order order;
  std::string removed;
  uint64_t page = 0;
  std::string table;
  sql::Consent consent = sql::Consent::none;
  bool waives_proof = false;
  uint64_t log_limit_bytes = 0;
  std::string archive;
  bool stops_archive = false;
  StandbyReport standby;
  Condition condition;
  std::string reason;    // For which the primary hands over by itself,
  unsigned penalty = 0;  // and what its HandoverPolicy passes on.
  std::string user;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ControlRequest, kind, successor, order, removed, page, table,
                                                consent, waives_proof, log_limit_bytes, archive,
                                                stops_archive, standby, condition, reason, penalty, user)

// Succeeds only if the node is running, not merely listening.
Result<std::unique_ptr<io::Channel>> open_control(io::Environment& environment, ClusterId cluster,
                                                  const io::Address& node);

// Returns when the request has been carried out, with a sentence about the outcome. Fails as
// invalid_argument if the node has refused it, and would do so again.
Result<std::string> send_request(io::Channel& channel, const ControlRequest& request, io::Deadline deadline);

// What a standby answers to a request for the primary. It has done nothing about it.
Status not_the_primary(const std::string& name);

void serve_request(io::Environment& environment, io::Channel& channel,
                   const std::function<Result<std::string>(const ControlRequest&)>& carry_out);

}  // namespace spillway::cluster
