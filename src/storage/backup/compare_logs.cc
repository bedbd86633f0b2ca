#include "storage/backup/compare_logs.h"

#include <algorithm>
#include <memory>

#include "log/vacancy.h"
#include "log/wire.h"

namespace spillway::storage {
namespace {

constexpr io::Duration patience_with_keeper = std::chrono::seconds(10);

// One keeper's log, a piece at a time.
struct LogCopy {
  io::Address keeper;
  std::unique_ptr<io::Channel> channel;  // Null once it has failed.
  Lsn start{};
  Lsn durable{};

  Lsn piece_start{};
  std::string piece;
};

Result<LogCopy> open_copy(io::Environment& environment, ClusterId cluster, const io::Address& keeper) {
  const io::Deadline deadline = io::after(patience_with_keeper);
  ASSIGN_OR_RETURN(const log::Ballot ballot, log::survey(environment, cluster, keeper, deadline));
  ASSIGN_OR_RETURN(auto channel, io::Channel::connect(environment, keeper, cluster, io::Service::log_peer,
                                                      deadline, log::channel_limits));
  return LogCopy{keeper, std::move(channel), ballot.report.start,
                 std::min(ballot.report.durable, ballot.report.synced)};
}

// Of these bytes, those that it has.
Status read_piece(LogCopy& copy, Lsn from, Lsn until) {
  copy.piece_start = std::max(from, copy.start);
  until = std::min(until, copy.durable);
  for (Lsn next = copy.piece_start; next < until; next = copy.piece_start + copy.piece.size()) {
    const io::Deadline deadline = io::after(patience_with_keeper);
    RETURN_IF_ERROR(
        log::send(*copy.channel, log::Fetch{.durable = until, .from = next, .until = until}, deadline));
    ASSIGN_OR_RETURN(const log::Fetched fetched, log::receive<log::Fetched>(*copy.channel, deadline));
    if (fetched.outcome == log::FetchOutcome::freed) break;
    if (fetched.bytes.empty()) return error(Code::corrupt, "it is damaged at position {}", next);
    copy.piece += fetched.bytes;
  }
  return {};
}

bool pieces_agree(const LogCopy& one, const LogCopy& other) {
  const Lsn from = std::max(one.piece_start, other.piece_start);
  const Lsn until = std::min(one.piece_start + one.piece.size(), other.piece_start + other.piece.size());
  const auto overlap = [&](const LogCopy& copy) {
    return Bytes(copy.piece).substr(from - copy.piece_start, until - from);
  };
  return until <= from || overlap(one) == overlap(other);
}

void compare_pieces(std::vector<LogCopy>& copies, Lsn from, std::vector<std::string>& problems) {
  for (auto copy = copies.begin(); copy != copies.end(); ++copy) {
    copy->piece.clear();
    if (copy->channel == nullptr) continue;
    Status status = read_piece(*copy, from, from + log::batch_bytes);
    const auto differing =
        std::find_if(copies.begin(), copy, [&](const LogCopy& other) { return !pieces_agree(*copy, other); });
    if (differing != copy) {
      status = error(Code::corrupt, "it differs from that of {} after position {}", differing->keeper, from);
    }
    if (status.ok()) continue;
    problems.push_back(fmt::format("the log of {}: {}", copy->keeper, status.message()));
    copy->channel.reset();
  }
}

}  // namespace

uint64_t compare_logs(io::Environment& environment, ClusterId cluster,
                      const std::vector<io::Address>& keepers, std::vector<std::string>& problems,
                      const ShowProgress& show) {
  std::vector<LogCopy> copies;
  Lsn start = max_lsn;
  Lsn end = no_lsn;
  for (const io::Address& keeper : keepers) {
    Result<LogCopy> copy = open_copy(environment, cluster, keeper);
    if (!copy.ok()) continue;
    start = std::min(start, copy->start);
    end = std::max(end, copy->durable);
    copies.push_back(*std::move(copy));
  }
  ProgressMeter meter(show, "comparing logs", std::max(start, end) - start);
  for (Lsn from = start; from < end; from = from + log::batch_bytes) {
    compare_pieces(copies, from, problems);
    meter.add(log::batch_bytes, log::batch_bytes);
  }
  return start < end ? end - start : 0;
}

}  // namespace spillway::storage
