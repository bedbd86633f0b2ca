#include "backup/server/archive_process.h"

#include <fcntl.h>

#include <cerrno>

#include "backup/format/fields.h"
#include "io/real/child_process.h"
#include "io/real/descriptor.h"
#include "io/real/disk_call.h"
#include "io/real/environment.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

constexpr const char* archive_process_name = "spillway-archive";

constinit bool are_archive_processes_enabled = false;

// LA1.
Status create_exclusively(io::Disk& disk, const std::string& path) {
  RETURN_IF_ERROR(disk.create_directories(storage::parent_of_path(path)));
  const io::Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.is_valid()) return {};
  if (errno == EEXIST) return error(Code::already_exists, "{} exists", path);
  return io::check_disk_call(-errno, "opening", path);
}

template <typename Reply>
Result<std::string> encode_reply(const Result<Reply>& reply) {
  RETURN_IF_ERROR(reply.status());
  return encode_fields(*reply);
}

struct ArchiveCall {
  enum class Kind : uint8_t { make_directory, list, read, read_whole, append, sync, last = sync };

  Kind kind{};
  std::string path;
  ArchiveQuery query;
  uint64_t offset = 0;
  std::string chunks;

  static auto fields(auto& c) { return std::tie(c.kind, c.path, c.query, c.offset, c.chunks); }
};

Result<std::string> answer_keeper(io::Environment& environment, Bytes request) {
  ASSIGN_OR_RETURN(const auto call, decode_fields<ArchiveCall>(request, "call to the archive"));
  LocalRepository repository(environment);
  switch (call.kind) {
    case ArchiveCall::Kind::list:
      return encode_reply(repository.list(call.path));
    case ArchiveCall::Kind::read:
      return encode_reply(repository.read_archive(call.path, call.query));
    case ArchiveCall::Kind::read_whole:
      return repository.read(call.path);
    case ArchiveCall::Kind::make_directory:
      RETURN_IF_ERROR(repository.make_directory(call.path));
      break;
    case ArchiveCall::Kind::append:
      if (call.offset == 0 && ArchiveFileName::parse(storage::last_name_of_path(call.path)))
        RETURN_IF_ERROR(create_exclusively(environment.disk(), call.path));
      RETURN_IF_ERROR(repository.append_to_archive(call.path, call.offset, call.chunks));
      break;
    case ArchiveCall::Kind::sync:
      RETURN_IF_ERROR(repository.sync_archive(call.path));
      break;
  }
  return std::string();
}

class ArchiveProcess final : public LocalRepository {
 public:
  using LocalRepository::LocalRepository;

  Status make_directory(const std::string& directory) override {
    return child_.call(encode_fields(ArchiveCall{ArchiveCall::Kind::make_directory, directory})).status();
  }
  Result<std::vector<std::string>> list(const std::string& directory) override {
    return ask<std::vector<std::string>>({ArchiveCall::Kind::list, directory});
  }
  Result<std::string> read(const std::string& path) override {
    return child_.call(encode_fields(ArchiveCall{ArchiveCall::Kind::read_whole, path}));
  }
  Result<ArchiveExcerpt> read_archive(const std::string& path, const ArchiveQuery& query) override {
    return ask<ArchiveExcerpt>({ArchiveCall::Kind::read, path, query});
  }
  Status append_to_archive(const std::string& path, uint64_t offset, const std::string& chunks) override {
    return child_.call(encode_fields(ArchiveCall::Kind::append, path, ArchiveQuery(), offset, chunks))
        .status();
  }
  Status sync_archive(const std::string& path) override {
    return child_.call(encode_fields(ArchiveCall{ArchiveCall::Kind::sync, path})).status();
  }

 private:
  template <typename Reply>
  Result<Reply> ask(const ArchiveCall& call) {
    ASSIGN_OR_RETURN(const std::string reply, child_.call(encode_fields(call)));
    return decode_fields<Reply>(reply, "reply from the archive's process");
  }

  io::ChildProcess child_{archive_process_name};
};

}  // namespace

void enable_archive_processes(int argc, char** argv) {
  are_archive_processes_enabled = true;
  if (argc != 1 || std::string_view(argv[0]) != archive_process_name) return;
  io::ChildProcess::detach_from_parent(archive_process_name);
  io::RealEnvironment environment({.thread_name = "archive"});
  io::ChildProcess::serve(
      [&](Bytes request) { return environment.run([&] { return answer_keeper(environment, request); }); });
}

std::unique_ptr<LocalRepository> make_local_archive(io::Environment& environment) {
  if (are_archive_processes_enabled) return std::make_unique<ArchiveProcess>(environment);
  return std::make_unique<LocalRepository>(environment);
}

}  // namespace spillway::backup
