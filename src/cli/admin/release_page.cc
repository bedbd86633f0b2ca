#include "cli/admin/release_page.h"

#include "log/vacancy.h"
#include "txn/api/database_parts.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_of_a_failover = 3s;
constexpr io::Duration patience = 30s;

bool await_primary(Target& target, io::Duration limit) {
  const io::Deadline deadline = io::after(limit);
  do {
    const Result<cluster::Survey> survey = target.survey({});
    if (survey.ok() && survey->primary() != nullptr) return true;
  } while (io::now() < deadline && io::sleep_for(100ms).ok());
  return false;
}

// Taking the log deposes the primary, whose cache may have the only sound copy of a page. So that we cannot
// find one proves nothing: etcd may be away, or the primary paused. The keepers must say that they hear no
// writer, and a database node must be there that would take the log anyway.
Status check_log_is_abandoned(Target& target, const cluster::Survey& survey, const DatabaseOptions& options) {
  const auto could_lead = [&](const cluster::Finding& node) {
    if (node.record.kind != cluster::NodeKind::database || node.status.state == cluster::NodeState::down)
      return false;
    const auto channel = cluster::open_control(target.environment(), options.cluster, node.record.address);
    return channel.ok() && cluster::send_request(**channel, {.kind = cluster::ControlKind::probe},
                                                 io::after(time_of_a_failover))
                               .ok();
  };
  if (std::ranges::none_of(survey.nodes, could_lead))
    return {Code::unavailable, "no database node answers that could lead"};
  ASSIGN_OR_RETURN(const log::Poll poll,
                   log::poll_keepers(target.environment(), options.cluster, options.storage_nodes,
                                     io::after(time_of_a_failover), options.known_keepers));
  if (poll.tenancy == log::Tenancy::vacant) return {};
  return {Code::unavailable, "the keepers hear a primary that does not answer here"};
}

// False if a primary turns up instead.
Result<bool> await_abandoned_log(Target& target, const DatabaseOptions& options, io::Deadline deadline) {
  while (true) {
    ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
    if (survey.primary() != nullptr) return false;
    const Status abandoned = check_log_is_abandoned(target, survey, options);
    if (abandoned.ok()) return true;
    if (io::now() >= deadline) {
      return error(Code::unavailable, "{}, so the page was not released; see `spillway status`",
                   abandoned.message());
    }
    RETURN_IF_ERROR(io::sleep_for(100ms));
  }
}

// The two ways to release a page. Each gives an empty report if the page needs the other.
Result<std::string> release_by_primary(Target& target, const RepairRequest& request) {
  const cluster::ControlRequest order{.kind = cluster::ControlKind::release_page,
                                      .page = request.page,
                                      .consent = request.consent,
                                      .waives_proof = request.is_proof_waived};
  // Unbounded: it takes as long as the table is large. A primary that falls silent is given up.
  ASSIGN_OR_RETURN(std::string report, target.ask_primary(order, io::no_deadline));
  if (!report.empty() || request.is_proof_waived) return report;
  // A refusal after taking the log would leave the cluster without the only primary that does without the
  // page.
  return error(
      Code::invalid_argument,
      "page {} belongs to the catalog or the list of trees, and may have missed DDL or a change of rights. "
      "Nothing was changed. Restore the database, or take the page as it is with --without-proof, which "
      "restarts the primary, and audit the data. Release any other quarantined page first",
      request.page);
}

Result<std::string> release_without_primary(Target& target, const RepairRequest& request, bool may_depose) {
  DatabaseOptions options{.cluster = target.cluster_id(),
                          .guards_first_tree = false};  // It uses no memory node.
  ASSIGN_OR_RETURN(options.storage_nodes, target.keepers());
  options.known_keepers = target.known_keepers(options.storage_nodes.size());
  const io::Deadline deadline = io::after(patience);
  // Database nodes keep trying to start meanwhile, and one of them may take the log from us.
  for (bool is_first = true;; is_first = false) {
    if (!may_depose) {
      ASSIGN_OR_RETURN(const bool is_abandoned, await_abandoned_log(target, options, deadline));
      if (!is_abandoned) return std::string();
    }
    const Result<txn::Release> release = txn::DatabaseParts::release_page(
        target.environment(), options, PageId{request.page}, request.is_proof_waived, deadline);
    if (release.ok() && release->outcome == txn::Release::Outcome::needs_the_engine) return std::string();
    if (release.ok() || (!is_first && release.status().is(Code::not_found)))
      return fmt::format("Page {} is quarantined no more. Run `spillway verify`.", request.page);
    const bool has_lost_log = release.status().is(Code::fenced) || release.status().is(Code::outcome_unknown);
    if (!has_lost_log || io::now() >= deadline) return release.status();
    RETURN_IF_ERROR(io::sleep_for(1s));
  }
}

}  // namespace

Status release_page(Target& target, const RepairRequest& request) {
  Result<std::string> report = std::string();
  const auto is_left_to_do = [&report] { return report.ok() && report->empty(); };
  if (!await_primary(target, time_of_a_failover))
    report = release_without_primary(target, request, /*may_depose=*/false);
  if (is_left_to_do() && await_primary(target, patience)) {
    report = release_by_primary(target, request);
    // The primary has no sound copy, and the operator has agreed to its restart.
    if (is_left_to_do()) report = release_without_primary(target, request, /*may_depose=*/true);
  }
  RETURN_IF_ERROR(report.status());
  if (report->empty()) {
    return error(
        Code::unavailable,
        "only a primary can release page {}, and none starts. The logs of the database nodes say why, "
        "and may name a page to release first",
        request.page);
  }
  fmt::print("{}\n", *report);
  return {};
}

Status repair_table(Target& target, const RepairRequest& request) {
  const cluster::ControlRequest order{
      .kind = cluster::ControlKind::repair_table, .table = request.table, .consent = request.consent};
  await_primary(target, patience);
  // Unbounded: it takes as long as the table is large. A primary that falls silent is given up.
  ASSIGN_OR_RETURN(const std::string report, target.ask_primary(order, io::no_deadline));
  fmt::print("{}\n", report);
  return {};
}

Status trust_indexes(Target& target) {
  await_primary(target, patience);
  // Unbounded: it waits for the lock of each table. A primary that falls silent is given up.
  ASSIGN_OR_RETURN(const std::string report,
                   target.ask_primary({.kind = cluster::ControlKind::trust_indexes}, io::no_deadline));
  fmt::print("{}\n", report);
  return {};
}

}  // namespace spillway::cli
