#include "storage/files/block_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <mutex>

#include "io/data_key.h"

namespace spillway::storage {
namespace {

// Growing changes the file system's metadata, so it is done in steps of a fraction of the file.
constexpr uint64_t growth_divisor = 64;
constexpr uint64_t min_growth_blocks = 2;
constexpr uint64_t max_growth_blocks = 256;
constexpr uint64_t blocks_left_to_the_log = 16;

// Merges free space and take it again all the time. This much stays, so that they do not also punch holes
// and fill them all the time: a fraction of the file, but at least a few blocks.
constexpr uint64_t spare_divisor = 16;
constexpr uint64_t min_spare_blocks = 16;
// The file system keeps all reads and writes of the file waiting while it punches a hole.
constexpr uint32_t max_blocks_per_hole = 32;

constexpr io::Duration time_between_tries_to_sync = std::chrono::milliseconds(500);

std::string path_in(const std::string& directory) { return directory + "/blocks"; }

uint64_t bits(size_t first, size_t count) { return count == 0 ? 0 : ~uint64_t{0} >> (64 - count) << first; }

size_t longest_gap(uint64_t free) {
  size_t longest = 0;
  while (free != 0) {
    free >>= std::countr_zero(free);
    const int gap = std::countr_one(free);
    longest = std::max<size_t>(longest, gap);
    free = gap == 64 ? 0 : free >> gap;
  }
  return longest;
}

size_t first_gap_of(size_t count, uint64_t free) {
  for (size_t found = 1; found < count; ++found) free &= free >> 1;
  return std::countr_zero(free);
}

}  // namespace

BlockFile::Lease::~Lease() {
  const std::lock_guard lock(file_.latch_);
  for (size_t index = 0; index < allocation_.blocks.size(); ++index) {
    const uint32_t block = raw(allocation_.blocks[index]);
    const uint64_t sectors = sectors_of(allocation_, index);
    CHECK((file_.free_sectors_[block] & sectors) == 0);  // BF1.
    if (file_.unsynced_) {
      const uint64_t from = uint64_t{block} * file_.block_bytes_ + std::countr_zero(sectors) * sector_bytes;
      file_.unsynced_->forget(from, from + std::popcount(sectors) * sector_bytes);
    }
    file_.set_free(block, file_.free_sectors_[block] | sectors);
  }
}

Result<uint64_t> BlockFile::Lease::extend(size_t bytes) {
  CHECK(bytes > 0 && bytes <= file_.block_bytes_ && size_bytes() % file_.block_bytes_ == 0);
  const size_t count = io::align_up(bytes) / sector_bytes;
  std::optional<Sectors> sectors = file_.take(count);
  if (!sectors) {
    const std::lock_guard resizing(file_.resizing_);
    while (!(sectors = file_.take(count))) RETURN_IF_ERROR(file_.grow());
  }
  const uint64_t offset = size_bytes();
  allocation_.blocks.push_back(sectors->block);
  allocation_.first_sector_of_last = sectors->first;
  allocation_.sectors_of_last = static_cast<uint8_t>(count);
  return file_offset(offset);
}

Status BlockFile::Lease::claim(Allocation allocation) {
  CHECK(allocation_.blocks.empty());
  if (allocation.sectors_of_last == 0 ||
      allocation.first_sector_of_last + allocation.sectors_of_last > file_.sectors_per_block_) {
    return error(Code::corrupt, "its sectors lie outside their block");
  }
  const std::lock_guard lock(file_.latch_);
  std::vector<uint64_t>& free = file_.free_sectors_;
  for (size_t index = 0; index < allocation.blocks.size(); ++index) {
    const uint32_t block = raw(allocation.blocks[index]);
    const uint64_t sectors = sectors_of(allocation, index);
    if (block >= free.size() || (free[block] & sectors) != sectors) {
      while (index-- > 0) file_.set_free(raw(allocation.blocks[index]), sectors_of(allocation, index));
      return error(Code::corrupt, "block {} is not in the file", block);
    }
    file_.set_free(block, free[block] & ~sectors);
  }
  allocation_ = std::move(allocation);
  return {};
}

uint64_t BlockFile::Lease::size_bytes() const {
  if (allocation_.blocks.empty()) return 0;
  return (allocation_.blocks.size() - 1) * file_.block_bytes_ + allocation_.sectors_of_last * sector_bytes;
}

uint64_t BlockFile::Lease::file_offset(uint64_t offset) const {
  const size_t index = offset / file_.block_bytes_;
  const size_t first_sector = index + 1 == allocation_.blocks.size() ? allocation_.first_sector_of_last : 0;
  return uint64_t{raw(allocation_.blocks[index])} * file_.block_bytes_ + first_sector * sector_bytes +
         offset % file_.block_bytes_;
}

uint64_t BlockFile::Lease::sectors_of(const Allocation& allocation, size_t index) const {
  return index + 1 == allocation.blocks.size()
             ? bits(allocation.first_sector_of_last, allocation.sectors_of_last)
             : bits(0, file_.sectors_per_block_);
}

Result<std::unique_ptr<BlockFile>> BlockFile::open(io::Environment& environment, const std::string& directory,
                                                   size_t block_bytes) {
  CHECK(block_bytes % sector_bytes == 0 && block_bytes / sector_bytes <= max_sectors_per_block);
  ASSIGN_OR_RETURN(auto file, environment.disk().open(path_in(directory), {.create = true, .direct = true}));
  ASSIGN_OR_RETURN(const uint64_t size, file->size());
  ASSIGN_OR_RETURN(const auto key, io::DataKey::load_or_create(environment, directory, /*is_new=*/size == 0));
  return std::unique_ptr<BlockFile>(new BlockFile(environment, directory, key.apply_to(std::move(file), 0),
                                                  block_bytes, static_cast<uint32_t>(size / block_bytes)));
}

// It does not know the holes of an earlier life. They count as free blocks, until trim() punches them again.
BlockFile::BlockFile(io::Environment& environment, std::string directory, std::unique_ptr<io::File> file,
                     size_t block_bytes, uint32_t block_count)
    : environment_(environment),
      directory_(std::move(directory)),
      file_(std::move(file)),
      block_bytes_(block_bytes),
      sectors_per_block_(block_bytes / sector_bytes),
      backed_blocks_(block_count),
      free_sectors_(block_count, bits(0, sectors_per_block_)) {}

Status BlockFile::read(std::span<const io::ReadRequest> requests) {
  reads_.add(requests.size());
  for (const io::ReadRequest& request : requests) read_bytes_.add(request.buffer.size());
  return file_->read_many(requests);
}

Status BlockFile::write(uint64_t offset, Bytes bytes) {
  CHECK(offset % block_bytes_ + bytes.size() <= block_bytes_);
  // Unbounded: room comes back with each write, so it waits only for the disk, as the write itself would.
  if (room_for_writes_) RETURN_IF_ERROR(room_for_writes_->acquire(bytes.size(), io::no_deadline));
  written_bytes_.add(bytes.size());
  Status written = unsynced_ ? unsynced_->write(offset, bytes) : file_->write(offset, bytes);
  if (room_for_writes_) room_for_writes_->release(bytes.size());
  if (written.is(Code::disk_full)) ask_log_for_room();  // It has met a hole of an earlier life.
  return written;
}

void BlockFile::share_disk_with_log(std::function<void()> ask_for_room) {
  ask_for_room_ = std::move(ask_for_room);
  CHECK(block_bytes_ <= max_bytes_being_written);
  room_for_writes_.emplace(max_bytes_being_written);
}

Status BlockFile::sync() {
  if (!unsynced_) return environment_.halt_unless_synced("the pages", file_->sync());
  Status synced = unsynced_->sync();
  if (synced.is(Code::disk_full)) spdlog::error("the pages wait for room on their disk: {}", synced);
  while (synced.is(Code::disk_full) && io::sleep_for(time_between_tries_to_sync).ok()) {
    ask_log_for_room();
    synced = unsynced_->sync();
  }
  return environment_.halt_unless_synced("the pages", std::move(synced));
}

Status BlockFile::check_name() {
  ASSIGN_OR_RETURN(const bool has_its_name, file_->has_its_name());
  has_lost_its_name_ = !has_its_name;
  if (has_its_name) return {};
  return error(Code::io_error, "{} has been removed or replaced; see `spillway status`", path_in(directory_));
}

// The tightest fit leaves whole blocks for large runs, and the lowest block leaves the file's end free.
std::optional<BlockFile::Sectors> BlockFile::take(size_t count) {
  const std::lock_guard lock(latch_);
  index_free_space();
  for (size_t gap = count; gap <= sectors_per_block_; ++gap) {
    if (by_longest_gap_[gap].empty()) continue;
    const uint32_t block = *by_longest_gap_[gap].begin();
    const size_t first = first_gap_of(count, free_sectors_[block]);
    set_free(block, free_sectors_[block] & ~bits(first, count));
    return Sectors{BlockId{block}, static_cast<uint8_t>(first)};
  }
  return std::nullopt;
}

Status BlockFile::grow() {
  ask_log_for_room();
  ASSIGN_OR_RETURN(const uint64_t free_bytes, environment_.disk().free_bytes(directory_));
  const uint64_t free_blocks = free_bytes / block_bytes_;
  if (free_blocks <= blocks_left_to_the_log) {
    return error(Code::disk_full, "only {} is free in {}", format_size(free_bytes), directory_);
  }
  const uint64_t step = std::clamp(backed_blocks_ / growth_divisor, min_growth_blocks, max_growth_blocks);
  BlockRange range{static_cast<uint32_t>(backed_blocks_),
                   static_cast<uint32_t>(std::min(step, free_blocks - blocks_left_to_the_log))};
  if (!holes_.empty()) {
    const uint32_t wanted = std::exchange(range, {*holes_.begin(), 0}).count;
    while (range.count < wanted && holes_.contains(range.first + range.count)) ++range.count;
  }
  RETURN_IF_ERROR(file_->allocate(range.first * block_bytes_, range.count * block_bytes_));

  const uint32_t end = range.first + range.count;
  holes_.erase(holes_.begin(), holes_.lower_bound(end));
  backed_blocks_ += range.count;
  const std::lock_guard lock(latch_);
  if (end > free_sectors_.size()) free_sectors_.resize(end);
  for (uint32_t block = range.first; block < end; ++block) set_free(block, bits(0, sectors_per_block_));
  return {};
}

Result<bool> BlockFile::trim() {
  const std::lock_guard resizing(resizing_);
  const std::optional<BlockRange> range = take_surplus();
  if (!range) return false;
  // If this fails they still count as holes, which costs no more than allocating them twice.
  for (uint32_t block = range->first; block < range->first + range->count; ++block) holes_.insert(block);
  backed_blocks_ -= range->count;
  RETURN_IF_ERROR(file_->punch_hole(range->first * block_bytes_, range->count * block_bytes_));
  return true;
}

std::optional<BlockFile::BlockRange> BlockFile::take_surplus() {
  const std::lock_guard lock(latch_);
  index_free_space();
  const BlockSet& free = by_longest_gap_[sectors_per_block_];
  const uint64_t spare = std::max(min_spare_blocks, backed_blocks_ / spare_divisor);
  if (free.size() <= spare) return std::nullopt;
  BlockRange range{*free.rbegin() + 1, 0};
  while (range.count < max_blocks_per_hole && free.size() > spare && *free.rbegin() + 1 == range.first) {
    set_free(--range.first, 0);  // BF3: nobody can take it now.
    ++range.count;
  }
  return range;
}

void BlockFile::set_free(uint32_t block, uint64_t sectors) {
  const uint64_t before = std::exchange(free_sectors_[block], sectors);
  if (!is_indexed_) return;
  if (before != 0) by_longest_gap_[longest_gap(before)].erase(block);
  if (sectors != 0) by_longest_gap_[longest_gap(sectors)].insert(block);
}

void BlockFile::index_free_space() {
  if (std::exchange(is_indexed_, true)) return;
  for (uint32_t block = 0; block < free_sectors_.size(); ++block) {
    if (free_sectors_[block] == 0) continue;
    BlockSet& blocks = by_longest_gap_[longest_gap(free_sectors_[block])];
    blocks.insert(blocks.end(), block);
  }
}

void BlockFile::report(MetricsVisitor& visitor) const {
  visitor.gauge("store_file_bytes", "Disk space that the file of pages takes, without its holes.",
                static_cast<double>(size_bytes()));
  visitor.counter("store_disk_reads_total", "Reads from the file of pages.", reads_.value());
  visitor.counter("store_disk_read_bytes_total", "Bytes read from the file of pages.", read_bytes_.value());
  visitor.counter("store_disk_written_bytes_total", "Bytes written to the file of pages.",
                  written_bytes_.value());
}

}  // namespace spillway::storage
