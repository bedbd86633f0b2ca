// Any ballots and reports leave a candidate and a writer with conclusions that are in order. The input
// is a series of a node, a size and a message.
#include "fuzz.h"
#include "log/protocol/commit_tracker.h"
#include "log/protocol/election.h"
#include "log/protocol/encoding.h"

namespace spillway {
namespace {

const log::Members nodes{{"a", 1}, {"b", 1}, {"c", 1}, {"d", 1}};

void hold_election(Decoder& in, log::Election& election) {
  while (!in.at_end() && !election.mandate()) {
    const io::Address& node = nodes[in.get<uint8_t>() % nodes.size()];
    Result<log::Ballot> ballot = decode_fields<log::Ballot>(in.get_raw(in.get<uint16_t>()), "ballot");
    if (!ballot.ok()) {
      election.on_disconnect(node);
      continue;
    }
    // Each is sent often enough for the survey, the vote and their second rounds.
    ballot->report.promised = std::max(ballot->report.promised, election.request().epoch);
    ballot->report.round = std::max(ballot->report.round, election.request().round);
    election.on_ballot(node, *ballot, {});
    CHECK(!election.obstacle().empty());
  }
}

void replicate(Decoder& in, const log::Mandate& mandate) {
  log::CommitTracker tracker(mandate, mandate.inherited_end() + 8, {});
  while (!in.at_end()) {
    const auto choice = in.get<uint8_t>();
    const io::Address& node = nodes[choice % nodes.size()];
    const Lsn durable_before = tracker.durable();
    if (const auto report = decode_fields<log::Report>(in.get_raw(in.get<uint16_t>()), "report");
        report.ok()) {
      tracker.on_report(node, *report, {}).ignore();
    } else if (choice < 64) {
      tracker.begin_replacement(node, nodes[choice / nodes.size() % nodes.size()]).ignore();
    } else {
      tracker.on_release(tracker.released() + choice, {});
      tracker.begin_round({});
    }
    CHECK(durable_before <= tracker.durable() && tracker.durable() <= tracker.released());
    CHECK(tracker.checkpoint() <= tracker.durable() && tracker.membership().is_valid());
    CHECK(!tracker.obstacle().empty());
  }
}

}  // namespace

void fuzz(Bytes input) {
  Decoder in(input);
  log::Election election(log::WriterId{1}, nodes);
  hold_election(in, election);
  if (!election.mandate()) return;
  CHECK(election.mandate()->history.is_valid());
  replicate(in, *election.mandate());
}

}  // namespace spillway
