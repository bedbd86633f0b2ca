#include "io/inherited_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/tasks/task.h"

namespace spillway::io {
namespace {

Status write_again(File& file) {
  ASSIGN_OR_RETURN(const uint64_t size, file.size());
  AlignedBuffer buffer(1 * MiB);
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    const std::span<char> piece = buffer.span().first(std::min<uint64_t>(buffer.size(), size - offset));
    RETURN_IF_ERROR(file.read(offset, piece));
    RETURN_IF_ERROR(file.write(offset, {piece.data(), piece.size()}));
  }
  return file.sync();
}

}  // namespace

Status sync_inherited_file(File& file) {
  Status synced = file.sync();
  if (synced.is(Code::disk_full)) spdlog::error("cannot start until there is room on the disk: {}", synced);
  while (synced.is(Code::disk_full) && sleep_for(std::chrono::seconds(1)).ok()) synced = write_again(file);
  return synced;
}

}  // namespace spillway::io
