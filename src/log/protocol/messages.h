// What writers and keepers say to each other. docs/internals/log-protocol.md explains the exchanges, and
// log/protocol/encoding.h turns each message's fields() into bytes, in that order.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "base/ids.h"
#include "io/tasks/clock.h"
#include "log/protocol/epoch_history.h"
#include "log/protocol/lineage.h"
#include "log/protocol/membership.h"
#include "log/protocol/recollection.h"
#include "page/tick.h"

namespace spillway::log {

// Both are random. A keeper draws a new incarnation whenever it may have forgotten something.
enum class Incarnation : uint64_t {};
enum class WriterId : uint64_t {};

// A writer numbers its requests in rounds. An answer that names a round was given after it began.
enum class Round : uint64_t {};
constexpr Round next(Round round) { return Round{raw(round) + 1}; }

enum class MessageKind : uint16_t {
  vote = 1,
  ballot,
  elected,
  append,
  admit,
  resign,
  report,
  refusal,
  fetch,
  fetched,
  echo,
  skip,
  testimony
};

// How far a keeper's word can be trusted.
enum class Standing : uint8_t {
  incomplete,  // It knows that it has lost something.
  restarted,   // Its disk looks whole, but so would an old copy.
  admitted,    // It holds all that it ever promised or acknowledged.
  last = admitted,
};

// Why a keeper wants commits refused from some position on.
// With `hung_disk` it answers, and grants leases, but no commit can count on it.
enum class Shortage : uint8_t { log_limit, page_store, disk, archive, hung_disk, last = hung_disk };

// Commits stop this far short of a keeper's room, so that a full log can still change writers (R10).
inline constexpr uint64_t room_kept_for_markers = 2048;

// Keeper to writer: after every sync, and in answer to every new round.
struct Report {
  static constexpr MessageKind kind = MessageKind::report;

  Incarnation incarnation{};
  Standing standing{};
  NodeId id{};
  Epoch promised{};
  Epoch adopted{};
  uint64_t membership_version = 0;
  Round round{};
  io::Duration lease{};  // What it grants with each round.
  io::WallTime clock;

  Lsn start{};       // Its log is freed before this.
  Lsn checkpoint{};  // Of its page store.
  Lsn durable{};     // As far as it has been told.
  Lsn synced{};
  Lsn received{};

  Lsn room{};      // It cannot store anything beyond.
  Lsn prepared{};  // Its files reach this far, so no disk that fills can take that room away.
  Lsn refuse_from{};
  Shortage shortage{};

  bool has_hung_disk() const { return shortage == Shortage::hung_disk; }

  static auto fields(auto& m) {
    return std::tie(m.incarnation, m.standing, m.id, m.promised, m.adopted, m.membership_version, m.round,
                    m.lease, m.start, m.checkpoint, m.durable, m.synced, m.received, m.room, m.prepared,
                    m.refuse_from, m.shortage, m.clock);
  }
};

// Candidate to keeper: promise to follow no lower epoch. With epoch zero it only asks for a Ballot.
struct Vote {
  static constexpr MessageKind kind = MessageKind::vote;

  Epoch epoch{};
  WriterId writer{};
  Round round{};
  // Of the membership that the candidate goes by (AC6).
  Epoch membership_epoch{};
  uint64_t membership_version = 0;

  static auto fields(auto& m) {
    return std::tie(m.epoch, m.writer, m.round, m.membership_epoch, m.membership_version);
  }
  bool operator==(const Vote&) const = default;
};

// Any node to keeper: what I remember of the log (RL7). The keeper answers with what it knows itself.
struct Testimony {
  static constexpr MessageKind kind = MessageKind::testimony;

  Recollection known;
  std::string signature;  // A database node's, of all that it knows. Empty from a storage node.

  static auto fields(auto& m) { return std::tie(m.known, m.signature); }
  bool operator==(const Testimony&) const = default;
};

// The answer to a Vote, given once the promise is on disk.
struct Ballot {
  static constexpr MessageKind kind = MessageKind::ballot;

  Report report;
  WriterId promised_to{};
  io::Duration lease_remaining{};
  bool has_writer = false;  // It has lately heard from a candidate, or a writer that has not hung up.
  EpochHistory history;
  Membership membership;
  Lineage lineage;
  bool vouches = false;            // That it has forgotten nothing of its timeline (LI1).
  page::ClusterTime time;          // Of the latest tick that it has held.
  bool is_trusted = false;         // The operator has given the word for its disk, even if that is empty.
  Lsn told_durable{};              // By the writer that it follows. Its own log may end before (RL5).
  std::vector<Testimony> hearsay;  // What witnesses have told it, as far as it lacks that (RL7).

  LogTip tip() const { return history.tip_at(report.synced); }
  TimelinePoint durable_point() const { return lineage.point_at(report.durable); }
  Recollection recollection() const {
    return {.keepers = membership, .durable = durable_point(), .overrides = lineage.overrides()};
  }
  // A point on a timeline that it has forgotten was not abandoned.
  bool holds(const TimelinePoint& point) const {
    return point.position <= report.synced &&
           (point.position <= lineage.timelines.front().start || lineage.includes(point));
  }
  static auto fields(auto& m) {
    return std::tie(m.report, m.promised_to, m.lease_remaining, m.has_writer, m.history, m.membership,
                    m.lineage, m.vouches, m.time, m.is_trusted, m.told_durable, m.hearsay);
  }
};

// Writer to keeper, first on every connection and again when the membership changes: cut your log
// where it leaves this history.
struct Elected {
  static constexpr MessageKind kind = MessageKind::elected;

  WriterId writer{};
  EpochHistory history;
  Membership membership;
  io::Address recipient;
  Lineage lineage;
  bool has_majority = false;  // A majority of the keepers follow this writer now.
  Lsn durable{};              // RL5.

  Epoch epoch() const { return history.last_epoch(); }
  static auto fields(auto& m) {
    return std::tie(m.writer, m.history, m.membership, m.recipient, m.lineage, m.has_majority, m.durable);
  }
};

// Writer to keeper, with whole groups attached, or a piece of one, or with nothing as a heartbeat.
struct Append {
  static constexpr MessageKind kind = MessageKind::append;

  Epoch epoch{};
  Round round{};
  Lsn start{};  // Of the groups.
  Lsn durable{};
  Lsn checkpoint{};            // Of a majority: the log before it may be freed (R9).
  Lsn slowest{};               // The log after it is still of use to some member.
  Lsn fetch_until{};           // If not zero, the writer no longer has what the keeper needs; its peers do.
  Lsn wanted_end{};            // A commit has waited for the keepers to be prepared this far.
  bool is_cut_off = false;     // Too few have answered the writer for a while, so it should be replaced.
  bool is_unfinished = false;  // The attachment is a piece of one large group, and more of it follows.

  static auto fields(auto& m) {
    return std::tie(m.epoch, m.round, m.start, m.durable, m.checkpoint, m.slowest, m.fetch_until,
                    m.wanted_end, m.is_cut_off, m.is_unfinished);
  }
};

// Writer to keeper, and back: all that was sent before it has arrived.
struct Echo {
  static constexpr MessageKind kind = MessageKind::echo;

  static auto fields(auto& /*m*/) { return std::tie(); }
};

// Writer to keeper: a peer has freed the log that you lack, and its own reaches this checkpoint. Go on from
// there.
struct Skip {
  static constexpr MessageKind kind = MessageKind::skip;

  Epoch epoch{};
  Lsn checkpoint{};

  static auto fields(auto& m) { return std::tie(m.epoch, m.checkpoint); }
};

// Writer to keeper: you have caught up with whatever you may have forgotten.
struct Admit {
  static constexpr MessageKind kind = MessageKind::admit;

  Epoch epoch{};
  Incarnation incarnation{};

  static auto fields(auto& m) { return std::tie(m.epoch, m.incarnation); }
};

// Writer to keeper: I answer no more reads.
struct Resign {
  static constexpr MessageKind kind = MessageKind::resign;

  Epoch epoch{};

  static auto fields(auto& m) { return std::tie(m.epoch); }
};

// A keeper's last word before it hangs up on a request that it cannot take.
struct Refusal {
  static constexpr MessageKind kind = MessageKind::refusal;

  std::string reason;
  bool is_other_history = false;  // The writer's log is not a continuation of the keeper's.

  static auto fields(auto& m) { return std::tie(m.reason, m.is_other_history); }
};

// Keeper to keeper: send these bytes of the log, or as many of the first of them as you can.
struct Fetch {
  static constexpr MessageKind kind = MessageKind::fetch;

  Epoch adopted{};
  Lsn durable{};  // As far as the asker has been told.
  Lsn from{};
  Lsn until{};
  Lineage lineage;

  static auto fields(auto& m) { return std::tie(m.adopted, m.durable, m.from, m.until, m.lineage); }
};

enum class FetchOutcome : uint8_t {
  found,
  freed,    // A majority have checkpointed beyond it.
  absent,   // The peer follows the same writer, and its log ends earlier.
  unknown,  // The peer follows another writer.
  damaged,  // The peer follows the same writer, and cannot read its copy.
  last = damaged,
};

struct Fetched {
  static constexpr MessageKind kind = MessageKind::fetched;

  FetchOutcome outcome{};
  std::string bytes;
  Lsn end{};  // How far the peer has come in the asker's history.
  bool is_admitted = false;

  static auto fields(auto& m) { return std::tie(m.outcome, m.bytes, m.end, m.is_admitted); }
};

}  // namespace spillway::log
