#include "backup/repository/remote_repository.h"

#include <absl/functional/function_ref.h>

#include "backup/repository/repository_protocol.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_to_reach_server = 2s;
// A whole message must arrive within this, and dozens of large ones may share the server's link.
constexpr io::Duration longest_silence_in_bulk = 60s;
constexpr io::Duration longest_silence = 5s;

class RemoteRepository final : public Repository {
 public:
  RemoteRepository(io::Environment& environment, io::Address server, io::Duration patience)
      : environment_(environment), server_(std::move(server)), patience_(patience) {}

  std::string describe(const std::string& path) const override {
    return fmt::format("spillway://{}{}", server_, path);
  }

  Result<std::vector<std::string>> list(const std::string& directory) override {
    return ask_for_names(RepositoryMessage::list, directory);
  }
  Result<std::vector<std::string>> list_whole_files(const std::string& directory) override {
    return ask_for_names(RepositoryMessage::list_whole_files, directory);
  }
  Result<bool> is_link(const std::string& path) override {
    return ask<bool>(RepositoryMessage::is_link, path);
  }
  Result<std::string> resolve_links(const std::string& path) override {
    return ask<std::string>(RepositoryMessage::resolve_links, path);
  }
  Result<uint32_t> birth_of(const std::string& directory) override {
    return ask<uint32_t>(RepositoryMessage::birth_of, directory);
  }
  Result<std::string> master_key_id() override { return ask<std::string>(RepositoryMessage::master_key_id); }
  Result<std::string> read(const std::string& path) override {
    return ask<std::string>(RepositoryMessage::read, path);
  }
  Result<std::vector<std::string>> read_pages(const std::string& directory,
                                              const PieceChain& chain) override {
    return ask<std::vector<std::string>>(RepositoryMessage::read_pages, directory, chain);
  }
  Result<ExcerptsByShard> read_redo(const std::string& directory, BackupId backup, const SegmentName& segment,
                                    const storage::ShardSet& wanted) override {
    return ask<ExcerptsByShard>(RepositoryMessage::read_redo, directory, backup, segment, wanted);
  }
  Result<ArchiveExcerpt> read_archive(const std::string& path, const ArchiveQuery& query) override {
    ASSIGN_OR_RETURN(ArchiveExcerpt excerpt,
                     ask<ArchiveExcerpt>(RepositoryMessage::read_archive, path, query));
    excerpt.stamp = within_reason(excerpt.stamp);
    excerpt.next_stamp = within_reason(excerpt.next_stamp);
    return excerpt;
  }
  Status append_to_archive(const std::string& path, uint64_t offset, const std::string& chunks) override {
    return tell(RepositoryMessage::append_to_archive, path, offset, chunks);
  }
  Status sync_archive(const std::string& path) override {
    return tell(RepositoryMessage::sync_archive, path);
  }
  Result<PartState> advance_part(const std::string& directory, const PartOrder& order) override {
    return ask<PartState>(RepositoryMessage::advance_part, directory, order);
  }
  Status seal_part(const std::string& directory, const PartEnd& end) override {
    return tell(RepositoryMessage::seal_part, directory, end);
  }
  Status commit_part(const std::string& directory) override {
    return tell(RepositoryMessage::commit_part, directory);
  }
  Result<ShardCheck> check_shard(const std::string& directory, storage::Shard shard) override {
    return ask<ShardCheck>(RepositoryMessage::check_shard, directory, shard);
  }
  Status set_expiry_mark(const std::string& directory, bool is_marked) override {
    return tell(RepositoryMessage::set_expiry_mark, directory, is_marked);
  }
  Status remove_part(const std::string& directory) override {
    return tell(RepositoryMessage::remove_part, directory);
  }
  Status remove_from_archive(const std::string& path) override {
    return tell(RepositoryMessage::remove_from_archive, path);
  }
  Status add_record(const std::string& path, const std::string& content) override {
    return tell(RepositoryMessage::add_record, path, content);
  }

 private:
  using TakeReply = absl::FunctionRef<Status(Bytes)>;

  template <typename Reply, typename... Arguments>
  Result<Reply> ask(RepositoryMessage kind, const Arguments&... arguments) {
    Reply reply{};
    RETURN_IF_ERROR(call(kind, encode_fields(arguments...), [&](Bytes bytes) -> Status {
      ASSIGN_OR_RETURN(reply, decode_fields<Reply>(bytes, "reply from a backup server"));
      return {};
    }));
    return reply;
  }

  // Paths are made of them, for the other servers too.
  Result<std::vector<std::string>> ask_for_names(RepositoryMessage kind, const std::string& directory) {
    ASSIGN_OR_RETURN(std::vector<std::string> names, ask<std::vector<std::string>>(kind, directory));
    if (std::ranges::all_of(names, is_plain_name)) return names;
    return error(Code::corrupt, "the listing of {} has a name that leads out of it", describe(directory));
  }

  template <typename... Arguments>
  Status tell(RepositoryMessage kind, const Arguments&... arguments) {
    return call(kind, encode_fields(arguments...), [](Bytes) { return Status(); });
  }

  Status call(RepositoryMessage kind, Bytes request, TakeReply take) {
    Status status = call_once(kind, request, take);
    for (const io::Deadline deadline = io::after(patience_); may_pass(status) && io::now() < deadline;) {
      RETURN_IF_ERROR(io::sleep_for(200ms));
      status = call_once(kind, request, take);
    }
    return status.with_context(fmt::format("the backup server at {}", server_));
  }

  // Calls are large or rare, so a connection for each costs little, and there is none to keep alive.
  Status call_once(RepositoryMessage kind, Bytes request, TakeReply take) {
    const io::Duration silence = is_bulk_read(kind) ? longest_silence_in_bulk : longest_silence;
    ASSIGN_OR_RETURN(const auto channel,
                     io::Channel::connect(environment_, server_, any_cluster, io::Service::backup,
                                          io::after(time_to_reach_server), repository_channel_limits));
    RETURN_IF_ERROR(channel->send({io::type_of(kind), request}, io::after(silence)));
    io::Message reply;
    // A server says that it is working only up to the time limit of the call (BS3).
    do {
      ASSIGN_OR_RETURN(reply, channel->receive(io::after(silence)));
    } while (reply.type == io::type_of(RepositoryMessage::working));
    if (reply.type == io::type_of(RepositoryMessage::result)) return take(reply.payload);

    Decoder in(reply.payload);
    const auto code = in.get<Code>();
    // A server that is stopping cancels its calls. To the caller that is no different from its death.
    const bool is_usable = code != Code::ok && code != Code::cancelled && code <= Code::too_large;
    return {is_usable ? code : Code::unavailable, std::string(in.get_sized())};
  }

  io::Environment& environment_;
  const io::Address server_;
  const io::Duration patience_;
};

}  // namespace

std::unique_ptr<Repository> make_remote_repository(io::Environment& environment, const io::Address& server,
                                                   io::Duration patience) {
  return std::make_unique<RemoteRepository>(environment, server, patience);
}

}  // namespace spillway::backup
