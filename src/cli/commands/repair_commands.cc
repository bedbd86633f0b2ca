#include "cli/commands/repair_commands.h"

#include "cli/admin/release_page.h"

namespace spillway::cli {
namespace {

void add_consent_flags(CLI::App& command, RepairRequest& request) {
  CLI::Option* const accept = command.add_flag_callback(
      "--accept-loss", [&request] { request.consent = sql::Consent::accept_loss; },
      "After a refusal: keep what was saved of the rows that it names");
  command
      .add_flag_callback(
          "--discard-rows", [&request] { request.consent = sql::Consent::discard_rows; },
          "After a refusal: delete the rows that it names")
      ->excludes(accept);
}

}  // namespace

void add_repair_commands(Commands& commands, const char* group) {
  const auto request = std::make_shared<RepairRequest>();
  CLI::App& release =
      commands.add_for_target({group,
                               "release-page",
                               "End the quarantine of a page, by building its table or index anew",
                               {"spillway release-page --dir /var/tmp/ledger --page 4711"}},
                              [request](Target& target) { return release_page(target, *request); });
  release.add_option("--page", request->page, "As `spillway status` names it")
      ->transform(as_decimal())
      ->required()
      ->type_name("N");
  add_consent_flags(release, *request);
  release.add_flag("--without-proof", request->is_proof_waived,
                   "After a refusal: take a page of the catalog as it is, at the risk that it names");

  CLI::App& repair =
      commands.add_for_target({group,
                               "repair-table",
                               "Build anew what `verify-rows` finds damaged in a table",
                               {"spillway repair-table --dir /var/tmp/ledger --table payments"}},
                              [request](Target& target) { return repair_table(target, *request); });
  repair.add_option("--table", request->table, "As `spillway verify-rows` names it")
      ->required()
      ->type_name("NAME");
  add_consent_flags(repair, *request);

  commands.add_for_target({group,
                           "trust-indexes",
                           "Use the indexes before their check: `verify-rows` passed just before the upgrade",
                           {"spillway trust-indexes --dir /var/tmp/ledger"}},
                          trust_indexes);
}

}  // namespace spillway::cli
