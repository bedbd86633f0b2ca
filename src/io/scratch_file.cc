#include "io/scratch_file.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/memory_account.h"
#include "io/tasks/clock.h"

namespace spillway::io {
namespace {

constexpr uint64_t most_blocks_at_once = 32;

}  // namespace

ScratchFile::ScratchFile(std::unique_ptr<File> file, uint64_t ring_bytes)
    : file_(std::move(file)),
      ring_blocks_(ring_bytes / content_bytes + 2),  // SF3: both ends may lie within blocks.
      birth_(crc32c(bytes_of(now().time_since_epoch().count()))) {}

uint64_t ScratchFile::size() const {
  const std::lock_guard guard(latch_);
  return full_blocks_ * content_bytes + last_block_.size();
}

uint64_t ScratchFile::longest_run_from(uint64_t block) const {
  return std::min(most_blocks_at_once, ring_blocks_ - block % ring_blocks_);
}

uint32_t ScratchFile::checksum_of(uint64_t sector, Bytes content) const {
  return crc32c(content, static_cast<uint32_t>(birth_ + sector));
}

Status ScratchFile::append(Bytes bytes) {
  const auto refusal = MemoryRefusal::forbidden();
  std::string blocks;
  while (const uint64_t count =
             std::min((last_block_.size() + bytes.size()) / content_bytes, longest_run_from(full_blocks_))) {
    blocks.resize(count * block_bytes);
    Bytes kept = last_block_;
    for (uint64_t index = 0; index < count * sectors_in_block; ++index) {
      const Bytes older = kept.substr(0, sector_content_bytes);
      const Bytes newer = bytes.substr(0, sector_content_bytes - older.size());
      kept.remove_prefix(older.size());
      bytes.remove_prefix(newer.size());
      char* const sector = &blocks[index * sector_bytes];
      char* const end = copy_bytes(copy_bytes(sector, older), newer);
      store(end, checksum_of(full_blocks_ * sectors_in_block + index, {sector, sector_content_bytes}));
    }
    RETURN_IF_ERROR(file_->write(offset_of(full_blocks_), blocks));
    const std::lock_guard guard(latch_);
    full_blocks_ += count;
    last_block_.clear();
  }
  const std::lock_guard guard(latch_);
  last_block_.reserve(content_bytes);
  last_block_.append(bytes);
  return {};
}

Status ScratchFile::discard(uint64_t from, uint64_t to) {
  uint64_t block = (from + content_bytes - 1) / content_bytes;
  const uint64_t end = std::min(to / content_bytes, full_blocks_.load());
  CHECK(block >= end || block + ring_blocks_ >= full_blocks_);
  while (block < end) {
    const uint64_t count = std::min(end - block, ring_blocks_ - block % ring_blocks_);
    RETURN_IF_ERROR(file_->punch_hole(offset_of(block), count * block_bytes));
    block += count;
  }
  return {};
}

Status ScratchFile::read(uint64_t position, std::span<char> out) const {
  if (const uint64_t on_disk = full_blocks_ * content_bytes;
      position > on_disk || out.size() > on_disk - position) {
    const std::lock_guard guard(latch_);
    const uint64_t written = full_blocks_ * content_bytes;
    const uint64_t end = written + last_block_.size();
    if (position > end || out.size() > end - position) {
      return error(Code::corrupt, "a temporary file ends before what was to be read from it");
    }
    if (const uint64_t from = std::max(position, written); position + out.size() > from) {
      copy_bytes(&out[from - position],
                 Bytes(last_block_).substr(from - written, position + out.size() - from));
      out = out.first(from - position);
    }
  }
  return read_from_disk(position, out);
}

Status ScratchFile::read_from_disk(uint64_t position, std::span<char> out) const {
  const auto refusal = MemoryRefusal::forbidden();
  while (!out.empty()) {
    const uint64_t first = position / sector_content_bytes;
    const uint64_t last = (position + out.size() - 1) / sector_content_bytes;
    const uint64_t block = first / sectors_in_block;
    const uint64_t count = std::min(last + 1, (block + longest_run_from(block)) * sectors_in_block) - first;
    absl::FixedArray<char, 2 * block_bytes> buffer(count * sector_bytes);
    const uint64_t offset = offset_of(block) + first % sectors_in_block * sector_bytes;
    RETURN_IF_ERROR(file_->read(offset, {buffer.data(), buffer.size()}));
    Decoder sectors({buffer.data(), buffer.size()});
    for (uint64_t index = 0; index < count; ++index) {
      const Bytes content = sectors.get_raw(sector_content_bytes);
      if (sectors.get<uint32_t>() != checksum_of(first + index, content)) {
        return error(Code::corrupt,
                     "a temporary file did not read back as it was written: its disk is faulty");
      }
      const Bytes wanted = content.substr(position % sector_content_bytes, out.size());
      copy_bytes(out.data(), wanted);
      position += wanted.size();
      out = out.subspan(wanted.size());
    }
  }
  return {};
}

}  // namespace spillway::io
