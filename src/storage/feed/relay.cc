#include "storage/feed/relay.h"

#include <spdlog/spdlog.h>

#include "io/tasks/run_task.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_between_checks = 1s;  // Of the history, while no redo comes.
constexpr size_t longest_backup_record_bytes = 16 * KiB;

}  // namespace

Relay::Relay(io::Environment& environment, StoreOptions options, log::RedoFeed& feed)
    : environment_(environment),
      options_(std::move(options)),
      feed_(feed),
      streamer_(environment, feed, options_,
                [this](Lsn position) {
                  io::run_task(environment_, options_.first_worker,
                               [&] { tracker_.on_read_by_standby(position, io::now()); });
                }),
      reporter_(environment, options_) {}

void Relay::serve(io::ChannelServer& server, SettingsHandler answer_about_settings,
                  std::function<void(const std::string&, Lsn)> add_backup) {
  add_backup_ = std::move(add_backup);
  answer_about_settings_ = std::move(answer_about_settings);
  const auto handler = [this](io::Channel& channel) {
    LogStreamer::Session session{channel};
    Status status;
    while (status.ok()) status = answer_next(session);
    if (status.is(Code::invalid_argument)) {
      spdlog::warn("closing the connection from {}: {}", channel.peer(), status);
    }
  };
  server.serve_on(options_.first_worker + 2, io::Service::fleet, handler, fleet_channel_limits);
}

Status Relay::read(Lsn from, const ShardSet&, RedoBatch& batch, io::Deadline deadline) {
  RETURN_IF_ERROR(follow_keeper());
  const Status read = feed_.read(from, batch.bytes, std::min(deadline, io::after(time_between_checks)));
  const Lsn oldest = feed_.oldest();
  RETURN_IF_ERROR(follow_keeper());  // A new writer may have come meanwhile.
  if (read.is(Code::not_found)) provenance().advance_to(oldest);
  RETURN_IF_ERROR(read);
  batch.start = from;
  batch.end = from + batch.bytes.size();
  batch.is_excerpt = false;
  provenance().advance_to(batch.end);
  tracker_.on_log(from, batch.bytes, options_.layout, log_limit_bytes_);
  return {};
}

Result<Lsn> Relay::find_end() {
  if (!feed_.admitted()) return error(Code::unavailable, "the keeper is still catching up");
  return feed_.durable();
}

Status Relay::follow_keeper() {
  const bool is_led = feed_.is_led();  // First, so that it speaks of no later lineage.
  log::Lineage lineage = feed_.lineage();
  Status status = provenance().check(lineage, is_led);
  if (status.ok()) {
    provenance().follow(std::move(lineage));
  } else if (complaints_.allows()) {
    spdlog::warn("{}; if that stays so, see docs/guide/operating.md#two-logs", status.message());
  }
  return status;
}

void Relay::report(const StoreReport& report, const SharedPlacement& placement) {
  if (!feed_.lineage().includes(report.point)) return;
  applied_ = report.applied;
  tracker_.on_own_report(report, placement);
  tell_keeper();
  if (placement && placement->is_spread()) {
    reporter_.set_report(report);
    reporter_.set_seeds(feed_.peers());
  }
}

void Relay::tell_keeper() {
  tracker_.keep_only_history(feed_.lineage());
  tracker_.forget_strangers(io::now());
  feed_.report(tracker_.progress(feed_.oldest()));
  streamer_.set_checkpoint(tracker_.checkpoint());
}

Status Relay::answer_next(LogStreamer::Session& session) {
  // Unbounded: an idle caller holds only its connection, and a dead one is noticed by the socket.
  ASSIGN_OR_RETURN(const io::Message request, session.channel.receive(io::no_deadline));
  if (request.type == io::type_of(FleetMessage::fetch_redo)) {
    ASSIGN_OR_RETURN(const auto wanted, log::decode<RedoRequest>(request.payload, "request for redo"));
    return streamer_.stream_redo(session, wanted);
  }
  if (request.type == io::type_of(FleetMessage::fetch_log)) {
    ASSIGN_OR_RETURN(const auto wanted, log::decode<LogRequest>(request.payload, "request for the log"));
    return streamer_.stream_log(session, wanted);
  }
  ASSIGN_OR_RETURN(const std::string reply, io::run_task(environment_, options_.first_worker,
                                                         [&] { return answer(session.channel, request); }));
  return session.channel.send({request.type, reply}, io::after(longest_fleet_send));
}

Result<std::string> Relay::answer(const io::Channel& channel, const io::Message& request) {
  switch (static_cast<FleetMessage>(request.type)) {
    case FleetMessage::fetch_redo:
    case FleetMessage::fetch_log:
      break;
    case FleetMessage::report: {
      ASSIGN_OR_RETURN(const auto report,
                       log::decode<StoreReport>(request.payload, "report of a page store"));
      if (report.store.zone.size() > Placement::max_name_bytes)
        return error(Code::invalid_argument, "the name of a zone cannot have {} bytes",
                     report.store.zone.size());
      if (report.name.size() > StoreReport::max_name_bytes)
        return error(Code::invalid_argument, "the name of a node cannot have {} bytes", report.name.size());
      // A store's report lets log be freed. That of a backup only has it kept.
      if (report.store.role != StoreRole::backup)
        RETURN_IF_ERROR(channel.require(io::Right::report_as_store));
      tracker_.on_report(report, io::now());
      tell_keeper();
      return KeeperList{log_limit_bytes_, options_.self.zone, applied_, feed_.peers()}.encode();
    }
    case FleetMessage::describe: {
      FleetView view = tracker_.view(io::now());
      view.extent_pages = options_.layout.extent_pages;
      return view.encode();
    }
    case FleetMessage::settings:
      if (!request.payload.empty()) RETURN_IF_ERROR(channel.require(io::Right::write_log));
      return answer_about_settings_(request.payload);
    case FleetMessage::backup_record: {
      RETURN_IF_ERROR(channel.require(io::Right::manage_backups));
      Decoder in(request.payload);
      const auto end = in.get<Lsn>();
      if (!in.ok() || in.at_end() || request.payload.size() > longest_backup_record_bytes)
        return error(Code::invalid_argument, "a backup's record cannot have {} bytes",
                     request.payload.size());
      add_backup_(std::string(in.rest()), end);
      return std::string();
    }
  }
  return error(Code::invalid_argument, "unknown request {} to a keeper's node", request.type);
}

}  // namespace spillway::storage
