#include "storage/files/block_file.h"

#include <algorithm>
#include <mutex>

#include "base/units.h"

namespace spillway::storage {
namespace {

// Growing changes the file system's metadata, so it is done in steps of a fraction of the file.
constexpr uint32_t growth_divisor = 64;
constexpr uint32_t min_growth_blocks = 2;
constexpr uint32_t max_growth_blocks = 256;
constexpr uint64_t blocks_left_to_the_log = 16;

}  // namespace

BlockFile::Lease::~Lease() {
  const std::lock_guard lock(file_.latch_);
  file_.free_.insert(blocks_.begin(), blocks_.end());
}

Result<BlockId> BlockFile::Lease::extend() {
  const std::lock_guard growing(file_.growing_);
  std::optional<BlockId> block;
  while (!(block = file_.take_free_block())) {
    const Status grown = file_.grow();
    file_.is_full_ = grown.is(Code::disk_full);
    RETURN_IF_ERROR(grown);
  }
  blocks_.push_back(*block);
  return *block;
}

Status BlockFile::Lease::claim(const std::vector<BlockId>& blocks) {
  const std::lock_guard lock(file_.latch_);
  for (const BlockId block : blocks) {
    if (file_.free_.erase(block) == 0) return error(Code::corrupt, "block {} is not in the file", raw(block));
    blocks_.push_back(block);
  }
  return {};
}

Result<std::unique_ptr<BlockFile>> BlockFile::open(io::Environment& environment, const std::string& directory,
                                                   size_t block_bytes) {
  ASSIGN_OR_RETURN(auto file,
                   environment.disk().open(directory + "/blocks", {.create = true, .direct = true}));
  ASSIGN_OR_RETURN(const uint64_t size, file->size());
  std::unique_ptr<BlockFile> opened(new BlockFile(environment, directory, std::move(file), block_bytes));
  opened->add_blocks_up_to(static_cast<uint32_t>(size / block_bytes));
  return opened;
}

BlockFile::BlockFile(io::Environment& environment, std::string directory, std::unique_ptr<io::File> file,
                     size_t block_bytes)
    : environment_(environment),
      directory_(std::move(directory)),
      file_(std::move(file)),
      block_bytes_(block_bytes) {}

Status BlockFile::read(std::span<const io::ReadRequest> requests) {
  reads_.add(requests.size());
  for (const io::ReadRequest& request : requests) read_bytes_.add(request.buffer.size());
  return file_->read_many(requests);
}

Status BlockFile::write(BlockId block, Bytes bytes) {
  CHECK(bytes.size() <= block_bytes_);
  written_bytes_.add(bytes.size());
  return file_->write(offset_of(block), bytes);
}

Status BlockFile::sync() { return environment_.halt_unless_synced("the pages", file_->sync()); }

std::optional<BlockId> BlockFile::take_free_block() {
  const std::lock_guard lock(latch_);
  if (free_.empty()) return std::nullopt;
  return free_.extract(free_.begin()).value();
}

Status BlockFile::grow() {
  ASSIGN_OR_RETURN(const uint64_t free_bytes, environment_.disk().free_bytes(directory_));
  const uint64_t free_blocks = free_bytes / block_bytes_;
  if (free_blocks <= blocks_left_to_the_log) {
    return error(Code::disk_full, "only {} is free in {}", format_size(free_bytes), directory_);
  }
  const uint64_t step = std::clamp(block_count_ / growth_divisor, min_growth_blocks, max_growth_blocks);
  const uint64_t added = std::min(step, free_blocks - blocks_left_to_the_log);
  RETURN_IF_ERROR(file_->allocate(size_bytes(), added * block_bytes_));
  add_blocks_up_to(static_cast<uint32_t>(block_count_ + added));
  return {};
}

void BlockFile::add_blocks_up_to(uint32_t count) {
  const std::lock_guard lock(latch_);
  for (uint32_t block = block_count_; block < count; ++block) free_.insert(free_.end(), BlockId{block});
  block_count_ = count;
}

void BlockFile::report(MetricsVisitor& visitor) const {
  visitor.gauge("store_file_bytes", "Size of the file that holds the pages.",
                static_cast<double>(size_bytes()));
  visitor.counter("store_disk_reads_total", "Reads from the file of pages.", reads_.value());
  visitor.counter("store_disk_read_bytes_total", "Bytes read from the file of pages.", read_bytes_.value());
  visitor.counter("store_disk_written_bytes_total", "Bytes written to the file of pages.",
                  written_bytes_.value());
}

}  // namespace spillway::storage
