#include "log/writer/link.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "io/channel/handshake.h"
#include "io/channel/offloaded_socket.h"
#include "io/epoch_ceiling.h"
#include "log/groups.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

constexpr uint64_t max_unacknowledged_bytes = 8 * MiB;
constexpr size_t group_piece_bytes = 256 * KiB;

}  // namespace

Link::Link(const Context& context, io::Address keeper, size_t sending_worker)
    : context_(context),
      keeper_(std::move(keeper)),
      sending_worker_(sending_worker),
      tasks_(context.environment) {
  tasks_.spawn([this] { run(); });
  tasks_.spawn([this] { relay_while_needed(); });
}

void Link::run() {
  bool is_barred = false;
  do {
    const Status ended = converse();
    // Destroying a channel suspends, and nobody may send on it meanwhile.
    std::exchange(connection_, {});
    if (ended.is(Code::cancelled) || ended.is(Code::fenced)) return;
    const bool is_newly_barred = !std::exchange(is_barred, ended.is(Code::not_permitted)) && is_barred;
    if (!std::exchange(is_lost_, true) || is_newly_barred) {
      spdlog::warn("storage node {} is not taking the log: {}", keeper_, ended);
    }
    context_.on_disconnect(keeper_);
    if (ended.is(Code::conflict)) context_.on_other_history(keeper_);
  } while (io::sleep_for(context_.options.timing.heartbeat).ok());
}

Status Link::converse() {
  const WriterOptions& options = context_.options;
  io::Environment& environment = context_.environment;
  ASSIGN_OR_RETURN(std::unique_ptr<io::Socket> socket,
                   io::call_service(environment, keeper_, options.cluster, io::Service::log,
                                    io::after(options.timing.silence)));
  socket = io::offload_large_writes(std::move(socket), environment, sending_worker_);  // L7.
  connection_.channel = std::make_unique<io::Channel>(environment, std::move(socket), channel_limits);
  send_elected();
  for (;;) {
    ASSIGN_OR_RETURN(const io::Message message,
                     connection_.channel->receive(io::after(options.timing.silence)));
    if (message.type == io::type_of(Echo::kind)) {
      connection_.window.on_echo(io::now());
      ship();
      continue;
    }
    ASSIGN_OR_RETURN(const Report report, expect<Report>(message));
    RETURN_IF_ERROR(io::check_epoch_ceiling(report.promised));
    connection_.has_reported = true;
    // Nobody checks the report of a keeper that has left the membership, and it may be of a successor's log.
    connection_.next = std::max(connection_.next, std::min(report.received, context_.tracker.released()));
    RETURN_IF_ERROR(context_.on_report(keeper_, report));
    if (std::exchange(is_lost_, false)) {
      spdlog::info("storage node {} is back, at position {}", keeper_, report.synced);
    }
  }
}

void Link::send_elected() {
  const Mandate& mandate = context_.mandate;
  Membership membership = context_.tracker.membership();
  sign(membership, context_.options.cluster, context_.environment.credentials().keyring);  // MB6.
  const bool has_majority =
      membership.majority([&](const io::Address& node) { return context_.tracker.is_connected(node); });
  if (try_send(*connection_.channel, Elected{mandate.writer, mandate.history, membership, keeper_,
                                             mandate.lineage, has_majority, context_.tracker.durable()})) {
    connection_.membership_version = membership.version;
  }
}

void Link::ship() {
  if (!connection_.has_reported) return;
  const CommitTracker& tracker = context_.tracker;
  if (connection_.membership_version != tracker.membership().version) send_elected();
  if (const auto due = tracker.admission_due(keeper_); due && *due != connection_.admitted) {
    if (try_send(*connection_.channel, Admit{context_.mandate.epoch(), *due})) connection_.admitted = *due;
  }
  if (!send_log()) return;
  if (connection_.round != tracker.round() || connection_.wanted_end != context_.tail.wanted_end())
    send_heartbeat();
}

// False if the channel has no room.
bool Link::send_log() {
  const io::Instant now = io::now();
  const Lsn durable = context_.tracker.durable();
  backlog_pace_.on_durable(durable, now);
  for (;;) {
    if (!send_pieces() || !send_echo_if_needed()) return false;
    const size_t room = connection_.window.room(now);
    // The window may just have shrunk below what has been sent since the last Echo.
    if (room == 0 || !connection_.large_group.empty()) return send_echo_if_needed();
    const bool is_backlog = connection_.next < durable;
    if (is_backlog && !backlog_pace_.allows_piece(now)) return true;
    const Bytes groups = next_groups(std::min(room, is_backlog ? BacklogPace::piece_bytes : batch_bytes));
    if (groups.empty()) return true;
    if (!send_groups(groups)) return false;
    if (is_backlog) backlog_pace_.count(groups.size());
  }
}

void Link::announce_durable() {
  if (connection_.has_reported && connection_.durable != context_.tracker.durable()) send_heartbeat();
}

bool Link::send_groups(Bytes groups) {
  CHECK(connection_.large_group.empty());
  if (groups.size() > std::min(batch_bytes, connection_.window.room(io::now()))) {
    connection_.large_group = groups;  // L4.
    connection_.large_group_start = connection_.next;
  } else if (!send_append(connection_.next, groups)) {
    return false;
  }
  connection_.next += groups.size();
  return true;
}

// As many of the large group as the window allows. False if the channel has no room.
bool Link::send_pieces() {
  while (!connection_.large_group.empty()) {
    if (!send_echo_if_needed()) return false;
    const size_t room = connection_.window.room(io::now());
    if (room == 0) return true;
    const Bytes rest = Bytes(connection_.large_group).substr(connection_.large_group_sent);
    const Bytes piece = rest.substr(0, std::min(room, group_piece_bytes));
    if (!send_append(connection_.large_group_start, piece, piece.size() < rest.size())) return false;
    connection_.large_group_sent += piece.size();
    if (piece.size() < rest.size()) continue;
    std::string().swap(connection_.large_group);
    connection_.large_group_sent = 0;
  }
  return true;
}

bool Link::send_echo_if_needed() {
  if (!connection_.window.needs_echo()) return true;
  if (!try_send(*connection_.channel, Echo())) return false;
  connection_.window.on_echo_sent(io::now());
  return true;
}

bool Link::send_append(Lsn start, Bytes bytes, bool is_unfinished) {
  const CommitTracker& tracker = context_.tracker;
  CHECK(connection_.has_reported);
  CHECK(start + bytes.size() <= tracker.released());  // CT3 counts on knowing all that was sent.
  // A keeper that lacks room must learn how much it needs (H5 in housekeeper.h).
  const bool lacks_room = tracker.released() + room_kept_for_markers > tracker.report_of(keeper_).room;
  const Lsn wanted_end = context_.tail.wanted_end();
  const Append append{.epoch = context_.mandate.epoch(),
                      .round = tracker.round(),
                      .start = start,
                      .durable = tracker.durable(),
                      .checkpoint = tracker.checkpoint(),
                      .slowest = tracker.slowest(),
                      .fetch_until = fetch_until(),
                      .wanted_end = lacks_room ? std::max(wanted_end, tracker.released()) : wanted_end,
                      .is_cut_off = io::now() > tracker.proof_heard_at() + context_.options.timing.silence,
                      .is_unfinished = is_unfinished};
  if (!try_send(*connection_.channel, append, bytes)) return false;
  connection_.window.on_sent(bytes.size());
  connection_.round = append.round;
  connection_.durable = append.durable;
  connection_.wanted_end = wanted_end;
  return true;
}

// L5. Example: C is dead, B lacks the last commit, and the link between A and B is cut. We reach both.
void Link::relay_while_needed() {
  const WriterOptions& options = context_.options;
  for (Lsn seen = max_lsn; io::sleep_for(options.timing.silence / 4).ok(); seen = connection_.next) {
    if (connection_.next != seen || !holds_up_commits()) continue;
    PeerClient peers(context_.environment, {.cluster = options.cluster, .timing = options.timing});
    while (holds_up_commits() && relay(peers)) {
      while (!connection_.large_group.empty()) {  // It is sent, or else it ends with the connection.
        if (!io::sleep_for(options.timing.heartbeat / 10).ok()) return;
      }
    }
  }
}

bool Link::holds_up_commits() const {
  const CommitTracker& tracker = context_.tracker;
  if (!connection_.has_reported || fetch_until() <= connection_.next) return false;
  if (!tracker.membership().has_vote(keeper_)) return false;
  // There may be no commit to wait: a keeper that is far behind has no room, so they are refused at once.
  const bool is_needed = !tracker.membership().majority([&](const io::Address& node) {
    return tracker.is_voting(node) && tracker.report_of(node).synced >= tracker.durable();
  });
  const io::Instant now = io::now();
  return is_needed || now - tracker.waiting_since().value_or(now) > context_.options.timing.silence / 4;
}

// False if the peers have nothing to give, or the keeper cannot take it now.
bool Link::relay(PeerClient& peers) {
  const CommitTracker& tracker = context_.tracker;
  const Lsn from = connection_.next;
  const Lsn until = fetch_until();
  Members others = tracker.membership().voting_members();
  std::erase_if(others,
                [&](const io::Address& node) { return node == keeper_ || !tracker.is_connected(node); });
  std::string groups;
  while (whole_groups_size(groups) == 0) {
    const size_t wanted = std::min<size_t>(until - from, std::max(batch_bytes, first_group_size(groups)));
    if (groups.size() >= wanted) return false;
    const Fetch request{context_.mandate.epoch(), tracker.durable(), from + groups.size(), from + wanted,
                        context_.mandate.lineage.recent()};
    const Lsn checkpoint = tracker.checkpoint();
    const PeerClient::Answer answer = peers.fetch(others, request);
    if (answer.some_freed && answer.furthest >= checkpoint) send_skip(checkpoint);
    if (answer.bytes.empty()) return false;
    groups += answer.bytes;
  }
  groups.resize(whole_groups_size(groups));
  const Report& report = tracker.report_of(keeper_);
  const bool can_take_it = connection_.has_reported && connection_.next == from &&
                           from + groups.size() <= report.room &&
                           from < report.synced + max_unacknowledged_bytes;
  if (!can_take_it || !connection_.large_group.empty() || !send_groups(groups)) return false;
  ship();
  return true;
}

void Link::send_skip(Lsn checkpoint) {
  if (!connection_.has_reported || connection_.next >= checkpoint) return;
  // The heartbeat tells it of that checkpoint.
  if (send_heartbeat()) try_send(*connection_.channel, Skip{context_.mandate.epoch(), checkpoint});
}

// It has nothing left to checkpoint, and the others have gone on. Only the keeper knows its limit, so it is
// left to fetch the next group, or to skip it (M5 in mender.h).
bool Link::may_never_have_room() const {
  const Lsn next = connection_.next;
  if (next != connection_.lacks_room_at || next >= context_.tracker.checkpoint()) return false;
  const Report& report = context_.tracker.report_of(keeper_);
  return report.shortage == Shortage::log_limit && report.checkpoint >= next;
}

Lsn Link::fetch_until() const {
  const Lsn next = connection_.next;
  const Lsn inherited_end = context_.mandate.inherited_end();
  if (next == inherited_end || (next >= context_.tail.oldest() && !may_never_have_room())) return {};
  return std::max(inherited_end, context_.tracker.durable());
}

Bytes Link::next_groups(size_t most_bytes) {
  const Lsn from = connection_.next;
  const Lsn released = context_.tracker.released();
  if (from == released) return {};
  const Report& report = context_.tracker.report_of(keeper_);
  if (from == context_.mandate.inherited_end()) {
    return from + epoch_marker().size() <= report.room ? epoch_marker() : Bytes();
  }
  if (from + room_kept_for_markers >= report.room || from - report.synced >= max_unacknowledged_bytes) {
    return {};
  }
  if (connection_.channel->queued_bytes() >= channel_limits.send_queue_bytes) return {};

  const size_t allowed = std::min(released - from, report.room - from - room_kept_for_markers);
  std::string& buffer = context_.scratch;
  const auto read = [&](size_t size) {
    if (buffer.size() < size) buffer.resize(size);
    return context_.tail.read(from, std::span(buffer).first(size)) ? Bytes(buffer).substr(0, size) : Bytes();
  };
  const Bytes bytes = read(std::min(allowed, most_bytes));
  if (from + bytes.size() == released) return bytes;
  if (const size_t whole = whole_groups_size(bytes); whole > 0) return bytes.substr(0, whole);
  const size_t large_group = first_group_size(bytes);
  if (large_group > allowed) connection_.lacks_room_at = from;
  return large_group > 0 && large_group <= allowed ? read(large_group) : Bytes();
}

void Link::resign() {
  announce_durable();
  if (connection_.has_reported) try_send(*connection_.channel, Resign{context_.mandate.epoch()});
}

}  // namespace spillway::log
