#include "memory/segment.h"

#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/units.h"

namespace spillway::memory {
namespace {

constexpr int owner_only = 0600;

Status segment_error(SegmentKey key, std::string_view problem) {
  return error(Code::unavailable, "the shared memory with the key {:#010x} {}", static_cast<uint32_t>(key),
               problem);
}

Status failed_call(SegmentKey key, std::string_view verb) {
  return segment_error(key, fmt::format("cannot be {}: {}", verb, std::generic_category().message(errno)));
}

Status cannot_share() {
  return error(Code::unavailable, "cannot use shared memory: {}", std::generic_category().message(errno));
}

struct FoundSegment {
  int id;
  size_t bytes;
  size_t attachments;
};

// SG1. Keys are no secret, so another user may have made it, to read our pages or to feed us others.
Result<std::optional<FoundSegment>> find_own_segment(SegmentKey key) {
  const int id = shmget(raw(key), 0, 0);
  if (id < 0 && errno == ENOENT) return std::optional<FoundSegment>();
  shmid_ds facts{};
  if (id < 0 || shmctl(id, IPC_STAT, &facts) != 0) return failed_call(key, "examined");
  const ipc_perm& rights = facts.shm_perm;
  if (rights.cuid != geteuid() || rights.uid != geteuid() || (rights.mode & 0777) != owner_only)
    return segment_error(key, "is not this user's alone; remove it with `ipcrm -M`");
  return std::optional(FoundSegment{id, facts.shm_segsz, facts.shm_nattch});
}

}  // namespace

// This must stay as it is, or the next release would not find the pages, and nothing would free them.
SegmentKey segment_key(ClusterId cluster, std::string_view node_name) {
  const uint32_t hash = crc32c(node_name, crc32c(bytes_of(cluster)));
  return SegmentKey{static_cast<int32_t>(std::max(hash, 1U))};  // Zero is IPC_PRIVATE.
}

Segment::Segment(size_t bytes)
    : private_memory_(std::in_place, bytes, Growth::gradual), data_(private_memory_->data()), bytes_(bytes) {}

Result<std::shared_ptr<Segment>> Segment::make_inheritable(size_t bytes) {
  io::Descriptor file(memfd_create("spillway-pages", MFD_CLOEXEC));
  if (!file.is_valid() || ftruncate(file.number(), static_cast<off_t>(bytes)) != 0) return cannot_share();
  return inherit(std::move(file));
}

Result<std::shared_ptr<Segment>> Segment::inherit(io::Descriptor file) {
  struct stat facts{};
  if (fstat(file.number(), &facts) != 0) return cannot_share();
  const auto bytes = static_cast<size_t>(facts.st_size);
  void* const mapped = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  if (mapped == MAP_FAILED) return cannot_share();
  madvise(mapped, bytes, MADV_NOHUGEPAGE);  // See Growth::gradual.
  return std::shared_ptr<Segment>(new Segment(static_cast<char*>(mapped), bytes, std::move(file)));
}

Result<std::shared_ptr<Segment>> Segment::attach_kept(SegmentKey key, size_t bytes, bool is_heir) {
  ASSIGN_OR_RETURN(const std::optional<FoundSegment> old, find_own_segment(key));
  const bool fits = old && old->bytes == bytes;
  if (old && !fits && (old->attachments == 0 || is_heir)) RETURN_IF_ERROR(remove_kept(key));
  const int id = fits ? old->id : shmget(raw(key), bytes, IPC_CREAT | IPC_EXCL | SHM_NORESERVE | owner_only);
  if (id < 0) return failed_call(key, "made");
  void* const attached = shmat(id, nullptr, 0);
  if (reinterpret_cast<intptr_t>(attached) == -1) return failed_call(key, "attached");
  std::shared_ptr<Segment> segment(new Segment(static_cast<char*>(attached), bytes));
  // SG2. Only now, or two that start together would each find it unused.
  ASSIGN_OR_RETURN(const std::optional<FoundSegment> ours, find_own_segment(key));
  if (!ours || ours->id != id || (ours->attachments != 1 && !is_heir))
    return segment_error(key, "is in use by another process");
  madvise(attached, bytes, MADV_NOHUGEPAGE);  // See Growth::gradual.
  return segment;
}

Status Segment::remove_kept(SegmentKey key) {
  ASSIGN_OR_RETURN(const std::optional<FoundSegment> found, find_own_segment(key));
  return !found || shmctl(found->id, IPC_RMID, nullptr) == 0 ? Status() : failed_call(key, "removed");
}

Segment::~Segment() {
  if (file_.is_valid()) {
    munmap(data_, bytes_);
  } else if (!private_memory_) {
    shmdt(data_);
  }
}

void Segment::release(size_t offset, size_t end) {
  if (private_memory_) return private_memory_->release(offset, end);
  offset = round_up(offset, LazyMemory::system_page_bytes());
  end = round_down(std::min(end, bytes_), LazyMemory::system_page_bytes());
  if (offset < end) madvise(data_ + offset, end - offset, MADV_REMOVE);
}

}  // namespace spillway::memory
