#include "storage/feed/log_streamer.h"

#include "io/tasks/run_task.h"
#include "log/wire.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// Short, so that a store soon turns to another keeper if this one is cut off from the writer.
constexpr io::Duration longest_wait_for_redo = 50ms;
constexpr io::Duration longest_wait_for_log = 250ms;  // An idle writer ticks sooner.
constexpr io::Duration time_between_notices = 250ms;
constexpr uint64_t excerpt_cache_bytes = 128 * MiB;

Status push(io::Channel& channel, FleetMessage kind, Bytes reply, Bytes attachment = {}) {
  RETURN_IF_ERROR(
      channel.send({io::type_of(kind), reply, attachment}, io::after(longest_fleet_send)));  // LS3.
  io::yield();
  return {};
}

}  // namespace

LogStreamer::LogStreamer(io::WorkerSet& workers, log::RedoFeed& feed, const StoreOptions& options,
                         std::function<void(Lsn)> on_read_by_standby)
    : workers_(workers),
      reading_worker_(options.first_worker + (options.first_worker + 3 < workers.worker_count() ? 3 : 2)),
      feed_(feed),
      on_read_by_standby_(std::move(on_read_by_standby)),
      excerpts_(workers, reading_worker_, feed, options.layout,
                std::min(excerpt_cache_bytes, options.log_limit_bytes / 8)) {}

Status LogStreamer::stream_redo(Session& session, RedoRequest request) {
  for (bool has_more = true; has_more;) {
    RedoReply reply = excerpts_.fetch(request, io::after(longest_wait_for_redo));
    reply.checkpoint = checkpoint_;
    reply.oldest = feed_.oldest();
    reply.is_led = feed_.is_led();
    reply.is_admitted = feed_.admitted();
    reply.lineage = feed_.lineage();  // Last, so that it covers all the rest.
    if (std::exchange(session.told_of, reply.lineage.current()) == reply.lineage.current())
      reply.lineage = reply.lineage.recent();
    RETURN_IF_ERROR(push(session.channel, FleetMessage::fetch_redo, encode_fields(reply)));
    request.from = reply.end;
    has_more = reply.has_more;
  }
  return {};
}

Status LogStreamer::stream_log(Session& session, LogRequest request) {
  LogReply reply;
  Lsn durable{};
  do {
    const auto read_next = [&] {
      return feed_.read(request.from, reply.groups, io::after(longest_wait_for_log));
    };
    const Status read = reply.has_more ? io::run_task(workers_, reading_worker_, read_next) : read_next();
    if (!read.ok()) reply.groups.clear();
    if (read.ok() && io::now() >= session.next_notice) {
      on_read_by_standby_(request.from);
      session.next_notice = io::after(time_between_notices);
    }
    request.from += reply.groups.size();
    // To ask wakes the keeper's thread, which a standby that keeps up is spared.
    if (request.from >= durable && reply.groups.size() >= log::batch_bytes / 2) durable = feed_.durable();
    reply.has_more = read.ok() && request.from < durable;
    reply.is_gone = read.is(Code::not_found) || read.is(Code::corrupt);
    reply.timeline = feed_.lineage().current();  // Last, so that it covers the groups.
    RETURN_IF_ERROR(push(session.channel, FleetMessage::fetch_log, encode_fields(reply), reply.groups));
  } while (reply.has_more);
  return {};
}

}  // namespace spillway::storage
