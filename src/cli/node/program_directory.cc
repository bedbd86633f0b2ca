#include "cli/node/program_directory.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/units.h"

namespace spillway::cli {
namespace {

namespace fs = std::filesystem;

// The data may be on the same disk, and comes first.
constexpr uint64_t room_to_leave_bytes = 512 * MiB;

Status cannot_write(const std::string& path) {
  return error(Code::io_error, "cannot write {}: {}", path, std::strerror(errno));
}

io::Descriptor open_to_read(const fs::path& path) {
  return io::Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

Status sync_name_of(const fs::path& path) {
  return fsync(open_to_read(path.parent_path()).number()) == 0 ? Status() : cannot_write(path);
}

Status make_directory(const fs::path& path) {
  std::error_code failure;
  if (fs::exists(path, failure)) return {};
  RETURN_IF_ERROR(make_directory(path.parent_path()));
  return mkdir(path.c_str(), 0700) == 0 || errno == EEXIST ? sync_name_of(path) : cannot_write(path);
}

// Atomic and durable.
Status replace(const std::string& path, mode_t mode, absl::FunctionRef<bool(int file)> fill) {
  const std::string draft = path + ".new";
  {
    const io::Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode));
    if (!file.is_valid() || !fill(file.number()) || fsync(file.number()) != 0) {
      Status failure = cannot_write(path);
      unlink(draft.c_str());
      return failure;
    }
  }
  return rename(draft.c_str(), path.c_str()) == 0 ? sync_name_of(path) : cannot_write(path);
}

std::vector<fs::path> files_in(const fs::path& directory) {
  std::error_code failure;
  std::vector<fs::path> files;
  for (fs::directory_iterator file(directory, failure); file != fs::directory_iterator();
       file.increment(failure))
    files.push_back(file->path());
  return files;
}

}  // namespace

ProgramDirectory::ProgramDirectory(std::string path, std::string node)
    : path_(path.empty() ? std::move(path) : fs::absolute(path).string()), node_(std::move(node)) {
  std::ranges::replace(node_, '/', '_');
}

Result<cluster::VersionRecord> ProgramDirectory::load(ClusterId cluster) const {
  const cluster::VersionRecord none{.cluster = cluster};
  std::ifstream file(record_path());
  if (path_.empty() || !file) return none;
  std::ostringstream text;
  text << file.rdbuf();
  ASSIGN_OR_RETURN(const auto record,
                   cluster::parse_json<cluster::VersionRecord>(text.view(), record_path()));
  return record.cluster == cluster ? record : none;
}

Status ProgramDirectory::save(const cluster::VersionRecord& record) const {
  if (path_.empty()) return {};
  RETURN_IF_ERROR(make_directory(path_));
  const std::string text = cluster::to_text(record, 2);
  return replace(record_path(), 0600,
                 [&](int file) { return write(file, text.data(), text.size()) == std::ssize(text); });
}

io::Descriptor ProgramDirectory::open_copy(const cluster::Program& program) const {
  return path_.empty() ? io::Descriptor(-1) : open_to_read(copy_path(program));
}

// Never a link to the installed file, which `cp` would overwrite in place.
Status ProgramDirectory::keep(const cluster::Program& program, int file, const std::string& installed) const {
  if (path_.empty()) return {};
  const fs::path path = copy_path(program);
  RETURN_IF_ERROR(make_directory(path.parent_path()));
  const io::Descriptor lock = lock_copies();
  std::error_code failure;
  if (!fs::exists(claim_path(program), failure))
    RETURN_IF_ERROR(replace(claim_path(program), 0600, [](int) { return true; }));
  if (fs::exists(path, failure)) return {};

  const fs::path prefix = fs::path(installed).parent_path().parent_path();
  if (fs::exists(prefix / "lib/spillway", failure)) {
    for (const char* name : {"lib", "share"})
      fs::create_directory_symlink(prefix / name, fs::path(path_) / name, failure);
  }
  struct stat facts{};
  if (fstat(file, &facts) != 0) return cannot_write(path);
  if (fs::space(path_, failure).available < facts.st_size + room_to_leave_bytes)
    return error(Code::disk_full, "{} has too little room for a copy of the program", path_);
  return replace(path, 0700, [&](int copy) {
    off_t offset = 0;
    while (offset < facts.st_size && sendfile(copy, file, &offset, facts.st_size - offset) > 0) {
    }
    return offset == facts.st_size;
  });
}

void ProgramDirectory::keep_only_those_of(const cluster::VersionRecord& record) const {
  if (path_.empty()) return;
  const io::Descriptor lock = lock_copies();
  std::vector<fs::path> files = files_in(path_ + "/bin");
  std::erase_if(files, [&](const fs::path& file) {
    return file.filename().string().starts_with(node_ + "@") && file != claim_path(record.current) &&
           file != claim_path(record.previous) && file != claim_path(record.candidate) &&
           unlink(file.c_str()) == 0;
  });
  for (const fs::path& file : files) {
    const std::string name = file.filename();
    const auto claims_it = [&](const fs::path& other) {
      return other.string().ends_with("@" + name.substr(copy_prefix.size()));
    };
    if (name.starts_with(copy_prefix) && name.find('@') == std::string::npos &&
        std::ranges::none_of(files, claims_it))
      unlink(file.c_str());
  }
}

io::Descriptor ProgramDirectory::lock_copies() const {
  io::Descriptor directory = open_to_read(path_ + "/bin");
  flock(directory.number(), LOCK_EX);  // Unbounded: the caller gives up.
  return directory;
}

}  // namespace spillway::cli
