// Service `backup`, with all ones for the cluster's id. A connection carries one call of `Repository`
// (`src/backup/repository/repository.h`), with its arguments in order. The server sends an empty
// message every second until it has the reply, so that a slow call can be told from a dead server. A call
// that is overdue, as when the disk hangs, is refused as timed out: an append after 10 s and one more for
// each 256 KiB, bulk reads, listing whole files, sealing and removing after 10 minutes, the check of a shard
// after an hour, and all else after 30 s. So is any call after 30 s, once one request to the disk has taken
// that long.
//
//   Calls                                                                     Who may
//   List a directory, or the whole files of a part; say whether a name is a   storage, backup, administrator
//   link; read a file, the pages of an extent, some shards of a segment, or
//   some shards of a file of the archive; resolve the links in a path;
//   give the birth of a directory, or the id of the master key
//   Append to a file of the archive; sync one                                 storage
//   Advance, seal or commit a part; check a shard; mark or remove a part;     backup, administrator
//   remove a file of the archive; add or remove a record or a tombstone
#include "backup/server/backup_server.h"

#include <absl/cleanup/cleanup.h>

#include "io/real/disk_call.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

// Dozens of stores may be restored at once, and each of their requests holds a file in memory three times.
constexpr size_t bulk_reads_at_once = 12;
// With three servers, the stores of a restore may be some seconds apart and still share what has been read.
constexpr uint64_t archive_cache_bytes = 768 * MiB;
constexpr io::Duration longest_transfer = 60s;
constexpr io::Duration longest_wait_for_disk = 30s;
constexpr size_t slowest_bytes_per_second = 256 * KiB;

std::optional<io::Right> right_for(RepositoryMessage kind) {
  switch (kind) {
    case RepositoryMessage::read:
    case RepositoryMessage::read_pages:
    case RepositoryMessage::read_redo:
    case RepositoryMessage::read_archive:
    case RepositoryMessage::list:
    case RepositoryMessage::list_whole_files:
    case RepositoryMessage::is_link:
    case RepositoryMessage::resolve_links:
    case RepositoryMessage::birth_of:
    case RepositoryMessage::master_key_id:
      return io::Right::read_backups;
    case RepositoryMessage::append_to_archive:
    case RepositoryMessage::sync_archive:
      return io::Right::archive_log;
    case RepositoryMessage::advance_part:
    case RepositoryMessage::seal_part:
    case RepositoryMessage::commit_part:
    case RepositoryMessage::check_shard:
    case RepositoryMessage::set_expiry_mark:
    case RepositoryMessage::remove_part:
    case RepositoryMessage::remove_from_archive:
    case RepositoryMessage::add_record:
      return io::Right::manage_backups;
    case RepositoryMessage::result:
    case RepositoryMessage::refusal:
    case RepositoryMessage::working:
      break;
  }
  return std::nullopt;
}

// BS3. An append holds up a keeper's checkpoint, and another server can take it. The other limits only end a
// hang.
io::Duration time_limit_of(RepositoryMessage kind, size_t request_bytes) {
  if (right_for(kind) == io::Right::archive_log) return 10s + 1s * (request_bytes / slowest_bytes_per_second);
  if (kind == RepositoryMessage::check_shard) return 1h;
  const bool is_long = is_bulk_read(kind) || kind == RepositoryMessage::seal_part ||
                       kind == RepositoryMessage::remove_part || kind == RepositoryMessage::list_whole_files;
  return is_long ? 10min : 30s;
}

Status refuse(io::Channel& channel, const Status& reason) {
  const std::string refusal = encode_fields(reason.code(), std::string(reason.message()));
  return channel.send({io::type_of(RepositoryMessage::refusal), refusal}, io::after(longest_transfer));
}

// BS1.
bool stays_inside(const std::string& path) {
  return path.starts_with('/') && (path + '/').find("/../") == std::string::npos &&
         path.find('\0') == std::string::npos;
}

// BS1.
Result<std::string> resolve_links_within(Repository& repository, const std::string& directory,
                                         Bytes request) {
  ASSIGN_OR_RETURN(const std::string path, decode_fields<std::string>(request, "request to a backup server"));
  if (!stays_inside(path))
    return error(Code::invalid_argument, "{} leads out of the server's directory", path);
  ASSIGN_OR_RETURN(const std::string root, repository.resolve_links(directory));
  ASSIGN_OR_RETURN(const std::string place, repository.resolve_links(directory + path));
  if (place.starts_with(root + '/')) return encode_fields(place.substr(root.size()));
  return error(Code::invalid_argument,
               "the link {} leads out of the server's directory, so no base can be found beside its target",
               path);
}

}  // namespace

Result<std::unique_ptr<BackupServer>> BackupServer::start(io::Environment& environment,
                                                          const io::Address& listen,
                                                          const std::string& directory) {
  RETURN_IF_ERROR(environment.disk().create_directories(directory));
  std::unique_ptr<BackupServer> server(new BackupServer(environment, directory));
  ASSIGN_OR_RETURN(server->server_, io::ChannelServer::listen(environment, listen, any_cluster));
  // The caller has been told of any failure, or has gone away.
  const auto handler = [&server = *server](io::Channel& channel) { server.serve(channel).ignore(); };
  server->server_->serve(io::Service::backup, handler, repository_channel_limits);
  return server;
}

BackupServer::BackupServer(io::Environment& environment, std::string directory)
    : environment_(environment),
      directory_(std::move(directory)),
      archive_cache_(environment, archive_cache_bytes),
      repository_(environment, &archive_cache_),
      room_for_bulk_reads_(bulk_reads_at_once) {}

Status BackupServer::serve(io::Channel& channel) {
  ASSIGN_OR_RETURN(const io::Message request, channel.receive(io::after(longest_transfer)));
  const auto kind = static_cast<RepositoryMessage>(request.type);
  const std::optional<io::Right> right = right_for(kind);
  const Status permitted =
      right ? channel.require(*right) : error(Code::invalid_argument, "unknown request {}", request.type);

  const size_t appends = right == io::Right::archive_log ? 1 : 0;
  // Each would wait with its chunks in memory, for as long as the keepers go on trying.
  if (appends != 0 && overdue_appends_ != 0) return refuse(channel, error(Code::timed_out, "its disk hangs"));

  const io::Duration limit = time_limit_of(kind, request.payload.size());
  bool is_overdue = false;
  io::TaskGroup heartbeat(environment_);
  heartbeat.spawn([&] {
    const io::Instant began = io::now();
    while (io::now() - began < limit &&
           std::min<io::Duration>(io::now() - began, io::DiskCall::longest_wait()) < longest_wait_for_disk) {
      if (!io::sleep_for(1s).ok()) return;
      channel.try_send({io::type_of(RepositoryMessage::working)});
    }
    is_overdue = true;
    overdue_appends_ += appends;
    refuse(channel, error(Code::timed_out, "its disk has not answered for {:.0f} s",
                          io::to_seconds(std::min(limit, io::now() - began))))
        .ignore();
  });
  const size_t room = is_bulk_read(kind) ? 1 : 0;
  // By then it has been refused. Behind reads that hang, those who have left would pile up.
  if (room != 0) RETURN_IF_ERROR(room_for_bulk_reads_.acquire(io::after(limit + longest_transfer)));
  const absl::Cleanup give_room_back = [&] { room_for_bulk_reads_.release(room); };
  const Result<std::string> reply = permitted.ok() ? answer(kind, request.payload) : permitted;
  heartbeat.cancel_and_join();

  if (is_overdue) {
    overdue_appends_ -= appends;
  } else if (reply.ok()) {
    RETURN_IF_ERROR(
        channel.send({io::type_of(RepositoryMessage::result), *reply}, io::after(longest_transfer)));
  } else {
    RETURN_IF_ERROR(refuse(channel, reply.status()));
  }
  return channel.flush(io::after(longest_transfer));
}

// Every call begins with a path, which is taken to be within the server's directory.
template <typename Reply, typename... Arguments>
Result<std::string> BackupServer::call(Reply (Repository::*method)(const std::string&, Arguments...),
                                       Bytes request) {
  Decoder in(request);
  std::string path;
  std::tuple<std::remove_cvref_t<Arguments>...> arguments;
  read_field(in, path);
  std::apply([&](auto&... argument) { (read_field(in, argument), ...); }, arguments);
  RETURN_IF_ERROR(in.finish("request to a backup server"));
  if (!stays_inside(path))
    return error(Code::invalid_argument, "{} leads out of the server's directory", path);

  const Reply reply = std::apply(
      [&](const auto&... argument) { return (repository_.*method)(directory_ + path, argument...); },
      arguments);
  if constexpr (std::is_same_v<Reply, Status>) {
    RETURN_IF_ERROR(reply);
    return std::string();
  } else {
    RETURN_IF_ERROR(reply.status());
    return encode_fields(*reply);
  }
}

Result<std::string> BackupServer::answer(RepositoryMessage kind, Bytes request) {
  switch (kind) {
    case RepositoryMessage::list:
      return call(&Repository::list, request);
    case RepositoryMessage::list_whole_files:
      return call(&Repository::list_whole_files, request);
    case RepositoryMessage::is_link:
      return call(&Repository::is_link, request);
    case RepositoryMessage::resolve_links:
      return resolve_links_within(repository_, directory_, request);
    case RepositoryMessage::birth_of:
      return call(&Repository::birth_of, request);
    case RepositoryMessage::master_key_id: {
      ASSIGN_OR_RETURN(const std::string id, repository_.master_key_id());
      return encode_fields(id);
    }
    case RepositoryMessage::read:
      return call(&Repository::read, request);
    case RepositoryMessage::read_pages:
      return call(&Repository::read_pages, request);
    case RepositoryMessage::read_redo:
      return call(&Repository::read_redo, request);
    case RepositoryMessage::read_archive:
      return call(&Repository::read_archive, request);
    case RepositoryMessage::append_to_archive:
      return call(&Repository::append_to_archive, request);
    case RepositoryMessage::sync_archive:
      return call(&Repository::sync_archive, request);
    case RepositoryMessage::advance_part:
      return call(&Repository::advance_part, request);
    case RepositoryMessage::seal_part:
      return call(&Repository::seal_part, request);
    case RepositoryMessage::commit_part:
      return call(&Repository::commit_part, request);
    case RepositoryMessage::check_shard:
      return call(&Repository::check_shard, request);
    case RepositoryMessage::set_expiry_mark:
      return call(&Repository::set_expiry_mark, request);
    case RepositoryMessage::remove_part:
      return call(&Repository::remove_part, request);
    case RepositoryMessage::remove_from_archive:
      return call(&Repository::remove_from_archive, request);
    case RepositoryMessage::add_record:
      return call(&Repository::add_record, request);
    case RepositoryMessage::result:
    case RepositoryMessage::refusal:
    case RepositoryMessage::working:
      break;
  }
  UNREACHABLE();  // No right covers these.
}

}  // namespace spillway::backup
