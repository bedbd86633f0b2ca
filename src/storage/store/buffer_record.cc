// `buffer-size` has the largest `--buffer` under which the store has promised log that it may still have to
// replay (8), and its complement (8). It is only a hint.
#include "storage/store/buffer_record.h"

#include <utility>

#include "base/codec.h"

namespace spillway::storage {
namespace {

constexpr std::string_view file_name = "/buffer-size";

struct Stored {
  uint64_t bytes;
  uint64_t complement;  // To show damage.
};

}  // namespace

BufferRecord::BufferRecord(io::Disk& disk, const StoreOptions& options)
    : disk_(disk),
      directory_(options.directory),
      present_bytes_(options.buffer_bytes),
      largest_bytes_(options.buffer_bytes) {}

BufferRecord BufferRecord::open(io::Disk& disk, const StoreOptions& options) {
  BufferRecord record(disk, options);
  if (const Result<uint64_t> earlier = record.read(); earlier.ok() && *earlier >= options.buffer_bytes) {
    record.largest_bytes_ = *earlier;
  } else {
    record.write(options.buffer_bytes).ignore();
  }
  return record;
}

void BufferRecord::forget_earlier_lives() {
  if (std::exchange(largest_bytes_, present_bytes_) != present_bytes_) write(present_bytes_).ignore();
}

Result<uint64_t> BufferRecord::read() const {
  ASSIGN_OR_RETURN(const auto file, disk_.open(directory_ + std::string(file_name), {}));
  Stored stored{};
  RETURN_IF_ERROR(file->read(0, {reinterpret_cast<char*>(&stored), sizeof stored}));
  if (stored.complement != ~stored.bytes || stored.bytes > StoreOptions::max_buffer_bytes) {
    return error(Code::corrupt, "the record of the buffer's size is damaged");
  }
  return stored.bytes;
}

// In place, so that it works on a full disk. Opening the store syncs the directory.
Status BufferRecord::write(uint64_t bytes) const {
  ASSIGN_OR_RETURN(const auto file, disk_.open(directory_ + std::string(file_name), {.create = true}));
  return file->write_durably(0, bytes_of(Stored{bytes, ~bytes}));
}

}  // namespace spillway::storage
