#include "sql/executor/temporary_space.h"

#include <algorithm>

#include "base/memory_account.h"
#include "base/units.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

uint64_t left(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }
bool is_reader(const User& user) { return user.access == Access::read_only; }

}  // namespace

TemporarySpace::Place::Place(TemporarySpace& space, const User& user) : space_(space), user_(user) {
  const std::lock_guard held(space_.mutex_);
  const auto known = space_.files_of_user_.find(user.name);
  const uint64_t of_user = known == space_.files_of_user_.end() ? 0 : known->second;
  const uint64_t for_all = left(space_.most_files_, space_.files_ - of_user);
  const uint64_t eighths_left = is_reader(user) ? 4 : user.is_administrator() ? 0 : 1;
  if (of_user >= for_all - for_all / 8 * eighths_left) {
    SqlError error(sqlstate::configuration_limit_exceeded,
                   fmt::format("this user has its share of temporary files open, which is {} now", of_user));
    error.hint = "Close some cursors, or raise the server's limit on descriptors.";
    throw error;
  }
  ++space_.files_of_user_[user.name];
  ++space_.files_;
}

TemporarySpace::Place::~Place() {
  const std::lock_guard held(space_.mutex_);
  --space_.files_;
  if (--space_.files_of_user_.at(user_.name) == 0) space_.files_of_user_.erase(user_.name);
}

uint64_t TemporarySpace::share_of_file(const User& user, uint64_t of_user, uint64_t file_bytes,
                                       uint64_t free_bytes) const {
  const uint64_t half_of_disk = used_bytes_ / 2 + free_bytes / 2;
  const uint64_t of_others = used_bytes_ - of_user;
  const uint64_t of_other_files = of_user - file_bytes;
  if (is_reader(user)) {
    const uint64_t for_user = std::min(left(std::min(limit_bytes_, half_of_disk), of_others) / 2,
                                       left(half_of_disk / 3 * 2, left(bytes_of_readers_, of_user)) / 4 * 3);
    return left(for_user, of_other_files) / 4 * 3;
  }
  const uint64_t for_all =
      std::min(left(limit_bytes_, of_others), left(half_of_disk, left(of_others, bytes_of_readers_)));
  const uint64_t for_user = user.access == Access::administrator ? for_all : for_all / 8 * 7;
  return left(for_user, of_other_files) / 8 * 7;
}

void TemporarySpace::take(const User& user, uint64_t file_bytes, uint64_t more_bytes) {
  const uint64_t free_bytes = or_fail(disk_.free_bytes(directory_));
  const std::lock_guard held(mutex_);
  uint64_t& of_user = bytes_of_user_[user.name];
  const uint64_t for_file = share_of_file(user, of_user, file_bytes, free_bytes);
  if (file_bytes + more_bytes > for_file) {
    if (of_user == 0) bytes_of_user_.erase(user.name);
    SqlError error(sqlstate::configuration_limit_exceeded,
                   fmt::format("a temporary file would exceed its share of the disk, which is {} now",
                               format_size(for_file)));
    error.hint = "Sort fewer rows, or give the server more room: see its temporary-file-limit.";
    throw error;
  }
  of_user += more_bytes;
  used_bytes_ += more_bytes;
  if (is_reader(user)) bytes_of_readers_ += more_bytes;
}

void TemporarySpace::give_back(const User& user, uint64_t bytes) {
  const std::lock_guard held(mutex_);
  used_bytes_ -= bytes;
  if (is_reader(user)) bytes_of_readers_ -= bytes;
  if ((bytes_of_user_.at(user.name) -= bytes) == 0) bytes_of_user_.erase(user.name);
}

TemporaryFile::TemporaryFile(TemporarySpace& space, User user)
    : space_(space),
      user_(std::move(user)),
      place_(space, user_),
      file_(std::in_place, or_fail(space.disk_.open_temporary(space.directory_))) {}

TemporaryFile::~TemporaryFile() {
  file_.reset();
  if (taken_bytes_ > 0) space_.give_back(user_, taken_bytes_);
}

uint64_t TemporaryFile::bytes_to_take(uint64_t more_bytes) const {
  constexpr uint64_t step_bytes = 1 * MiB;
  return round_up(io::ScratchFile::disk_bytes_for(file_->size() - discarded_bytes_ + more_bytes), step_bytes);
}

uint64_t TemporaryFile::append(Bytes bytes) {
  const ChargedTo nobody(nullptr);  // A simulated disk keeps the file on the heap.
  if (const uint64_t end = bytes_to_take(bytes.size()); end > taken_bytes_) {
    space_.take(user_, taken_bytes_, end - taken_bytes_);
    taken_bytes_ = end;
  }
  const uint64_t offset = file_->size();
  or_fail(file_->append(bytes));
  return offset;
}

void TemporaryFile::discard(uint64_t from, uint64_t to, uint64_t new_bytes) {
  const ChargedTo nobody(nullptr);
  if (!file_->discard(from, to).ok()) return;  // Then they still count.
  discarded_bytes_ += new_bytes;
  if (const uint64_t end = bytes_to_take(0); end < taken_bytes_) {
    space_.give_back(user_, taken_bytes_ - end);
    taken_bytes_ = end;
  }
}

void TemporaryFile::read(uint64_t offset, std::span<char> buffer) const {
  or_fail(file_->read(offset, buffer));
}

}  // namespace spillway::sql
