#include "log/keeper/keeper.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "io/epoch_ceiling.h"
#include "log/groups.h"
#include "log/protocol/keeper_id.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

// No commit counts on such a keeper's syncs, so it leaves its disk to the copying.
constexpr io::Duration gathering_while_rebuilt = std::chrono::milliseconds(4);

template <typename T>
Result<T> decode_message(const io::Message& message) {
  return decode<T>(message.payload, "log message");
}

}  // namespace

Status Keeper::check(const KeeperOptions& options) {
  if (options.limit_bytes >= KeeperOptions::min_limit_bytes) return {};
  return error(Code::invalid_argument, "the log limit must be at least {}",
               format_size(KeeperOptions::min_limit_bytes));
}

bool Keeper::is_unused(io::Disk& disk, const std::string& directory) {
  const Result<std::vector<std::string>> names = disk.list(directory);
  return names.ok() &&
         std::ranges::all_of(*names, [](const std::string& name) { return name == "lost+found"; });
}

Status Keeper::create(io::Environment& environment, const KeeperOptions& options, const Members& members,
                      Lsn start, TimelineId origin) {
  RETURN_IF_ERROR(check(options));
  if (members.empty() || !Membership{.voters = members}.is_valid()) {
    return error(Code::invalid_argument, "a cluster needs 1 to {} storage nodes, each at its own address",
                 max_voters);
  }
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  if (!is_unused(environment.disk(), options.directory))
    return error(Code::already_exists, "{} is not empty", options.directory);
  ControlState state = Replica::empty_state(options, members);
  state.start = state.durable = state.base = start;
  state.acceptor.lineage = Lineage::from_origin(origin);
  state.acceptor.id = id_at_creation(environment.random());
  return ControlFile(environment, options.cluster, options.directory).save(state);
}

Result<std::unique_ptr<Keeper>> Keeper::open(io::Environment& environment, const KeeperOptions& options) {
  RETURN_IF_ERROR(check(options));
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ControlFile control(environment, options.cluster, options.directory);
  ASSIGN_OR_RETURN(std::optional<ControlState> state, control.load());
  SeatFile seat(environment, options.cluster, options.directory);
  ASSIGN_OR_RETURN(const std::optional<AcceptorState> seated, seat.load(state));
  if (!state) {
    spdlog::warn("{} holds no readable log, so this node will copy everything from its peers",
                 options.directory);
    state = Replica::empty_state(options, {});
    if (seated) state->acceptor = *seated;
  }
  // recover() saves the id.
  AcceptorState& own = state->acceptor;
  if (own.id == no_node && !own.incomplete && own.history.entries.empty()) own.id = unknown_creation;
  if (!is_whole(own.id)) own.id = id_at_first_start(own.id, environment.random());
  auto replica =
      std::make_unique<Replica>(environment, options, std::move(control), std::move(seat), *std::move(state));
  RETURN_IF_ERROR(replica->recover());
  spdlog::info("the log reaches from {} to {}, in epoch {}", replica->start(), replica->synced(),
               replica->acceptor().adopted());
  return std::unique_ptr<Keeper>(new Keeper(environment, options, std::move(replica)));
}

Keeper::Keeper(io::Environment& environment, const KeeperOptions& options, std::unique_ptr<Replica> replica)
    : timing_(options.timing),
      worker_(io::worker_index()),
      replica_(std::move(replica)),
      feed_(environment, *replica_),
      housekeeper_(environment.disk(), options, *replica_, feed_),
      mender_(environment, options, *replica_, housekeeper_),
      epoch_(replica_->acceptor().adopted()),
      synced_(replica_->synced()),
      tasks_(environment) {
  replica_->on_step([this] {
    feed_.publish();
    send_reports();
  });
  tasks_.spawn([this] { sync_continually(); });
  tasks_.spawn([this] { housekeeper_.run(); });
  tasks_.spawn([this] { mender_.run(); });
}

void Keeper::serve(io::ChannelServer& server) {
  server.serve_on(
      worker_, io::Service::log, [this](io::Channel& channel) { serve_writer(channel); }, channel_limits);
  server.serve_on(
      worker_, io::Service::log_peer, [this](io::Channel& channel) { serve_peer(channel); }, channel_limits);
}

void Keeper::serve_writer(io::Channel& channel) {
  Session session{channel};
  sessions_.push_back(&session);
  Status status;
  while (status.ok()) {
    const Result<io::Message> message = channel.receive(io::after(2 * timing_.silence));
    if (!message.ok()) {
      replica_->on_hang_up(session.epoch);
      break;
    }
    status = dispatch(session, *message);
  }
  std::erase(sessions_, &session);
  if (status.is(Code::fenced)) {
    try_send(channel, make_report(session.round));
  } else {
    refuse(channel, status);
  }
}

Status Keeper::dispatch(Session& session, const io::Message& message) {
  // Whether a vote is only a question depends on its epoch.
  if (message.type != io::type_of(MessageKind::vote))
    RETURN_IF_ERROR(session.channel.require(io::Right::write_log));
  switch (static_cast<MessageKind>(message.type)) {
    case MessageKind::vote: {
      ASSIGN_OR_RETURN(const Vote vote, decode_message<Vote>(message));
      return on_vote(session, vote);
    }
    case MessageKind::elected: {
      ASSIGN_OR_RETURN(const Elected elected, decode_message<Elected>(message));
      return on_elected(session, elected);
    }
    case MessageKind::append: {
      ASSIGN_OR_RETURN(const Append append, decode_message<Append>(message));
      return on_append(session, append, message.attachment);
    }
    case MessageKind::echo:
      return send(session.channel, Echo(), io::after(timing_.silence));
    case MessageKind::skip: {
      ASSIGN_OR_RETURN(const Skip skip, decode_message<Skip>(message));
      return replica_->skip(skip);
    }
    case MessageKind::admit: {
      ASSIGN_OR_RETURN(const Admit admit, decode_message<Admit>(message));
      return replica_->admit(admit);
    }
    case MessageKind::resign: {
      ASSIGN_OR_RETURN(const Resign resign, decode_message<Resign>(message));
      replica_->on_resign(resign);
      return {};
    }
    default:
      return error(Code::invalid_argument, "unexpected log message of type {}", message.type);
  }
}

Status Keeper::on_vote(Session& session, const Vote& vote) {
  if (vote.epoch != Epoch{}) RETURN_IF_ERROR(session.channel.require(io::Right::write_log));
  RETURN_IF_ERROR(io::check_epoch_ceiling(vote.epoch));
  // A mere question must not wait behind a save of the control file, since the disk may hang.
  if (vote.epoch != Epoch{}) RETURN_IF_ERROR(replica_->promise(vote));
  if (!replica_->acceptor().follows(replica_->acceptor().adopted())) feed_.note_writer({});
  Ballot ballot = make_ballot(vote.round);
  ballot.hearsay = hearsay_.beyond(ballot);
  return send(session.channel, ballot, io::after(timing_.silence));
}

Status Keeper::on_elected(Session& session, const Elected& elected) {
  RETURN_IF_ERROR(io::check_epoch_ceiling(std::max(elected.epoch(), elected.membership.epoch)));
  RETURN_IF_ERROR(replica_->adopt(elected));
  session.epoch = elected.epoch();
  if (session.incarnation == Incarnation{}) session.incarnation = replica_->acceptor().incarnation();
  try_send(session.channel, make_report(session.round));
  return {};
}

Status Keeper::on_append(Session& session, const Append& append, Bytes attachment) {
  std::string large_group;
  Bytes groups = attachment;
  if (append.is_unfinished || (!attachment.empty() && !session.pieces.empty())) {
    if (session.pieces.size() + attachment.size() > page::max_group_bytes) {
      return error(Code::invalid_argument, "these pieces make more than any group");
    }
    session.pieces += attachment;
    if (!append.is_unfinished) large_group.swap(session.pieces);
    groups = large_group;
  }
  ASSIGN_OR_RETURN(const size_t whole, checked_groups_size(groups));
  if (whole != groups.size()) return error(Code::invalid_argument, "an append ends inside a group");
  if (session.incarnation == Incarnation{}) {
    return error(Code::invalid_argument, "an append from an unknown writer");
  }
  RETURN_IF_ERROR(replica_->heed(append));
  if (!groups.empty()) {
    RETURN_IF_ERROR(replica_->append(append.epoch, append.start, groups, io::after(timing_.silence / 2)));
  }
  if (std::exchange(session.round, append.round) != append.round || append.is_unfinished) {
    feed_.note_writer(io::after(timing_.absence));
    try_send(session.channel, make_report(session.round));
  }
  return {};
}

void Keeper::serve_peer(io::Channel& channel) {
  Status status;
  while (status.ok()) status = answer_peer(channel);
  if (status.is(Code::invalid_argument)) refuse(channel, status);
}

Status Keeper::on_testimony(io::Channel& channel, const io::Message& message) {
  if (!channel.require(io::Right::write_log).ok())
    RETURN_IF_ERROR(channel.require(io::Right::report_as_store));
  if (message.payload.size() > Hearsay::max_testimony_bytes)
    return error(Code::invalid_argument, "a testimony cannot have {} bytes", message.payload.size());
  ASSIGN_OR_RETURN(Testimony testimony, decode_message<Testimony>(message));
  RETURN_IF_ERROR(io::check_epoch_ceiling(testimony.known.keepers.epoch));
  const Ballot own = make_ballot(Round{});
  hearsay_.note(std::move(testimony), own);
  Testimony answer{own.recollection()};
  answer.known.has_committed = own.history.tip_at(own.report.durable).epoch == own.membership.epoch &&
                               answer.known.durable.timeline == own.lineage.current();
  return send(channel, answer, io::after(timing_.silence));
}

Status Keeper::answer_peer(io::Channel& channel) {
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(io::after(8 * timing_.silence)));
  if (message.type == io::type_of(Testimony::kind)) return on_testimony(channel, message);
  ASSIGN_OR_RETURN(const Fetch request, expect<Fetch>(message));
  if (request.from >= request.until) return error(Code::invalid_argument, "a fetch of no log");
  const bool was_admitted = replica_->acceptor().standing() == Standing::admitted;
  Fetched fetched = answer_fetch(*replica_, request);
  fetched.is_admitted = was_admitted;
  return send(channel, fetched, io::after(timing_.silence));
}

void Keeper::refuse(io::Channel& channel, const Status& reason) {
  if (reason.ok() || reason.is(Code::cancelled)) return;
  // A writer of another history tries again at every heartbeat.
  if (!reason.is(Code::conflict) || complaints_.allows())
    spdlog::warn("refused a request from {}: {}", channel.peer(), reason);
  refusals_.add();
  try_send(channel, Refusal{std::string(reason.message()), reason.is(Code::conflict)});
}

void Keeper::sync_continually() {
  while (replica_->wait_for_unsynced().ok()) {
    if (replica_->is_being_rebuilt() && !io::sleep_for(gathering_while_rebuilt).ok()) return;
    const io::Instant began = io::now();
    if (!replica_->sync().ok()) return;
    send_reports();
    sync_time_.record(io::now() - began);
  }
}

Report Keeper::make_report(Round round) const {
  const Acceptor& acceptor = replica_->acceptor();
  Report report{
      .incarnation = acceptor.incarnation(),
      .standing = acceptor.standing(),
      .id = acceptor.state().id,
      .promised = acceptor.state().promised,
      .adopted = acceptor.adopted(),
      .membership_version = acceptor.state().membership.version,
      .round = round,
      .lease = timing_.lease,
      .clock = io::wall_time(),
      .start = replica_->start(),
      .checkpoint = feed_.progress().checkpoint,
      .durable = replica_->durable(),
      .synced = replica_->synced(),
      .received = replica_->received(),
  };
  CHECK(report.durable <= report.synced && report.synced <= report.received);  // D1.
  housekeeper_.describe_room(report);
  return report;
}

Ballot Keeper::make_ballot(Round round) const {
  const Acceptor& acceptor = replica_->acceptor();
  const AcceptorState& state = acceptor.state();
  return {make_report(round),
          state.promised_to,
          acceptor.lease_remaining(io::now()),
          acceptor.has_writer(io::now()),
          state.history,
          state.membership,
          state.lineage,
          acceptor.vouches(),
          replica_->time(),
          acceptor.is_trusted(),
          replica_->told_durable()};
}

void Keeper::send_reports() {
  epoch_.store(replica_->acceptor().adopted(), std::memory_order_relaxed);
  synced_.store(replica_->synced(), std::memory_order_relaxed);
  for (Session* session : sessions_) {
    if (session->incarnation == replica_->acceptor().incarnation()) {
      try_send(session->channel, make_report(session->round));
    } else if (session->incarnation != Incarnation{}) {
      session->channel.close();  // Its writer must find out afresh where the log ends.
    }
  }
}

void Keeper::report(MetricsVisitor& visitor) const {
  const Lsn start = feed_.oldest();
  const Lsn checkpoint = feed_.progress().checkpoint;
  const Lsn synced = std::max({synced_.load(), start, checkpoint});
  const auto gauge = [&](std::string_view name, std::string_view help, uint64_t value) {
    visitor.gauge(name, help, static_cast<double>(value));
  };
  gauge("log_admitted", "One if this node has caught up and may vote", feed_.admitted());
  gauge("log_epoch", "The epoch of the writer that this node follows", raw(epoch_.load()));
  gauge("log_end_bytes", "The position up to which this node has synced the log", raw(synced));
  gauge("log_bytes", "Log that this node keeps", synced - start);
  gauge("checkpoint_lag_bytes", "Log after this node's checkpoint", synced - checkpoint);
  visitor.counter("log_refusals_total", "Log requests that were malformed or found no room",
                  refusals_.value());
  visitor.histogram("log_sync_seconds", "Time to write and sync a batch of log", sync_time_);
  mender_.report(visitor);
}

}  // namespace spillway::log
