#include "backup/compare_logs.h"

#include <algorithm>
#include <map>
#include <memory>

#include "backup/common/duties.h"
#include "log/vacancy.h"
#include "log/wire.h"
#include "storage/files/pacer.h"

namespace spillway::backup {
namespace {

constexpr io::Duration patience_with_keeper = std::chrono::seconds(10);
// A keeper reads a piece on the thread that also syncs commits, so the pieces are small, and paced. Several
// are under way at once, or the round trips between machines would set the rate.
constexpr uint64_t compared_piece_bytes = 256 * KiB;
constexpr size_t pieces_compared_at_once = 8;
constexpr double compared_bytes_per_second = 160 * MiB;
constexpr size_t most_tries_for_piece = 5;
// Of log that only one keeper has, at either end. It has only that keeper's word that there is an end.
constexpr uint64_t most_lone_bytes = 4 * GiB;

// The first problem with each keeper, which is then asked no more.
using LogProblems = std::map<io::Address, Status>;

// One keeper's log, a piece at a time.
struct LogCopy {
  io::Address keeper;
  std::unique_ptr<io::Channel> channel;
  Lsn start{};
  Lsn durable{};
  log::Lineage lineage;
  Epoch adopted{};

  Lsn piece_start{};
  std::string piece;
};

// It has no channel yet.
Result<LogCopy> survey_copy(io::Environment& environment, ClusterId cluster, const io::Address& keeper) {
  ASSIGN_OR_RETURN(const log::Ballot ballot,
                   log::survey(environment, cluster, keeper, io::after(patience_with_keeper)));
  return LogCopy{keeper,
                 nullptr,
                 ballot.report.start,
                 std::min(ballot.report.durable, ballot.report.synced),
                 ballot.lineage,
                 ballot.report.adopted};
}

// From the lowest start to the highest end.
std::pair<Lsn, Lsn> stretch_to_read(const std::vector<LogCopy>& copies) {
  if (copies.empty()) return {};
  std::vector<Lsn> starts;
  std::vector<Lsn> ends;
  for (const LogCopy& copy : copies) {
    starts.push_back(copy.start);
    ends.push_back(copy.durable);
  }
  std::ranges::sort(starts);
  std::ranges::sort(ends, std::greater());
  if (copies.size() == 1) return {starts[0], std::min(ends[0], starts[0] + most_lone_bytes)};
  return {std::max(starts[0], back_from(starts[1], most_lone_bytes)),
          std::min(ends[0], ends[1] + most_lone_bytes)};
}

// Of these bytes, those that it has.
Status read_piece(LogCopy& copy, Lsn from, Lsn until) {
  copy.piece_start = std::max(from, copy.start);
  until = std::min(until, copy.durable);
  for (Lsn next = copy.piece_start; next < until; next = copy.piece_start + copy.piece.size()) {
    const io::Deadline deadline = io::after(patience_with_keeper);
    RETURN_IF_ERROR(log::send(
        *copy.channel, log::Fetch{.durable = until, .from = next, .until = until, .lineage = copy.lineage},
        deadline));
    ASSIGN_OR_RETURN(const log::Fetched fetched, log::receive<log::Fetched>(*copy.channel, deadline));
    if (fetched.outcome == log::FetchOutcome::freed) break;
    if (fetched.bytes.empty()) return error(Code::corrupt, "it is damaged at position {}", next);
    copy.piece += fetched.bytes;
  }
  return {};
}

// A keeper also sends nothing if it has adopted a new writer during its read, or freed that log.
Status read_piece_across_epochs(io::Environment& environment, ClusterId cluster, LogCopy& copy, Lsn from) {
  for (size_t tries = 0; tries < most_tries_for_piece; ++tries) {
    copy.piece.clear();
    Status read = read_piece(copy, from, from + compared_piece_bytes);
    if (!read.is(Code::corrupt)) return read;
    ASSIGN_OR_RETURN(const LogCopy now, survey_copy(environment, cluster, copy.keeper));
    if (now.start > copy.piece_start + copy.piece.size()) return {};
    if (std::exchange(copy.adopted, now.adopted) == now.adopted) return read;
  }
  return error(Code::unavailable, "it could not be read, since the primary keeps changing");
}

bool pieces_agree(const LogCopy& one, const LogCopy& other) {
  const Lsn from = std::max(one.piece_start, other.piece_start);
  const Lsn until = std::min(one.piece_start + one.piece.size(), other.piece_start + other.piece.size());
  const auto overlap = [&](const LogCopy& copy) {
    return Bytes(copy.piece).substr(from - copy.piece_start, until - from);
  };
  return until <= from || overlap(one) == overlap(other);
}

void compare_pieces(io::Environment& environment, ClusterId cluster, std::vector<LogCopy>& copies, Lsn from,
                    LogProblems& problems) {
  for (auto copy = copies.begin(); copy != copies.end(); ++copy) {
    copy->piece.clear();
    if (problems.contains(copy->keeper)) continue;
    Status status = read_piece_across_epochs(environment, cluster, *copy, from);
    const auto differing =
        std::find_if(copies.begin(), copy, [&](const LogCopy& other) { return !pieces_agree(*copy, other); });
    if (differing != copy) {
      status = error(Code::corrupt, "it differs from that of {} after position {}", differing->keeper, from);
    }
    if (!status.ok()) problems.try_emplace(copy->keeper, status);
  }
}

}  // namespace

uint64_t compare_logs(io::Environment& environment, ClusterId cluster,
                      const std::vector<io::Address>& keepers, std::vector<std::string>& problems,
                      const ShowProgress& show) {
  std::vector<LogCopy> copies;
  for (const io::Address& keeper : keepers) {
    Result<LogCopy> copy = survey_copy(environment, cluster, keeper);
    if (copy.ok()) copies.push_back(*std::move(copy));
  }
  const auto [start, end] = stretch_to_read(copies);
  ProgressMeter meter(show, "comparing logs", std::max(start, end) - start);
  storage::Pacer pacer(compared_bytes_per_second);
  LogProblems found;
  Lsn next = start;
  const auto compare_next_pieces = [&] {
    std::vector<LogCopy> own;
    for (const LogCopy& copy : copies) {
      auto channel = io::Channel::connect(environment, copy.keeper, cluster, io::Service::log_peer,
                                          io::after(patience_with_keeper), log::channel_limits);
      if (channel.ok()) {
        own.push_back(
            {copy.keeper, *std::move(channel), copy.start, copy.durable, copy.lineage, copy.adopted});
      } else {
        found.try_emplace(copy.keeper, channel.status());
      }
    }
    while (pacer.pace(compared_piece_bytes).ok() && next < end) {
      compare_pieces(environment, cluster, own, std::exchange(next, next + compared_piece_bytes), found);
      meter.add(compared_piece_bytes, compared_piece_bytes);
    }
  };
  io::TaskGroup readers(environment);
  for (size_t reader = 0; reader < pieces_compared_at_once && start + reader * compared_piece_bytes < end;
       ++reader)
    readers.spawn(compare_next_pieces);
  readers.join();
  Duties duties(environment, cluster, keepers);
  for (const auto& [keeper, problem] : found) {
    if (!duties.keeper_has_left(keeper, problem))
      problems.push_back(fmt::format("the log of {}: {}", keeper, problem.message()));
  }
  return start < end ? end - start : 0;
}

}  // namespace spillway::backup
