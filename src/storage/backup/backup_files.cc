#include "storage/backup/backup_files.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace spillway::storage {
namespace {

constexpr Bytes magic = "SPILLBAK";
constexpr uint32_t format_version = 1;
constexpr const char* label_name = "/label";
constexpr std::array store_files = {"/blocks", "/manifest-0", "/manifest-1"};
constexpr size_t piece_bytes = 4 * MiB;
constexpr uint64_t progress_step_bytes = 512 * MiB;

// Without a `to`, it only reads.
Result<FileSum> read_through(io::Disk& disk, const std::string& from, const std::optional<std::string>& to,
                             const ShowProgress& show) {
  ASSIGN_OR_RETURN(std::unique_ptr<io::File> source, disk.open(from, {}));
  ASSIGN_OR_RETURN(const uint64_t size, source->size());
  const bool direct = size % io::block_size == 0;  // Gigabytes should not go through the kernel's cache.
  ASSIGN_OR_RETURN(source, disk.open(from, {.direct = direct}));
  std::unique_ptr<io::File> copy;
  if (to) {
    ASSIGN_OR_RETURN(copy, disk.open(*to, {.create = true, .direct = direct}));
  }

  io::AlignedBuffer buffer(std::min<uint64_t>(piece_bytes, size + 1));
  uint32_t checksum = 0;
  for (uint64_t offset = 0; offset < size; offset += piece_bytes) {
    const std::span<char> piece = buffer.span().first(std::min<uint64_t>(piece_bytes, size - offset));
    RETURN_IF_ERROR(source->read(offset, piece));
    checksum = crc32c({piece.data(), piece.size()}, checksum);
    if (copy) RETURN_IF_ERROR(copy->write(offset, {piece.data(), piece.size()}));
    if (size > piece_bytes && offset % progress_step_bytes == 0) {
      show(fmt::format("{} {}: {} of {}", to ? "writing" : "checking", to.value_or(from), format_size(offset),
                       format_size(size)));
    }
  }
  if (copy) RETURN_IF_ERROR(copy->sync());
  return FileSum{size, checksum};
}

}  // namespace

uint64_t BackupLabel::size_bytes() const {
  uint64_t bytes = 0;
  for (const FileSum& sum : sums) bytes += sum.size;
  return bytes;
}

std::string BackupLabel::encode() const {
  std::string bytes;
  Encoder out(bytes);
  out.put_raw(magic).put(format_version).put(cluster).put(layout).put(position);
  out.put(taken_at.time_since_epoch().count()).put(sums);
  out.put(crc32c(bytes));
  return bytes;
}

Result<BackupLabel> BackupLabel::decode(Bytes bytes) {
  Decoder in(bytes);
  if (in.get_raw(magic.size()) != magic) {
    return error(Code::invalid_argument, "it is not the label of a backup");
  }
  if (const auto version = in.get<uint32_t>(); version != format_version) {
    return error(Code::invalid_argument, "it has format version {}; expected {}", version, format_version);
  }
  const BackupLabel label{in.get<ClusterId>(), in.get<Layout>(), in.get<Lsn>(),
                          io::WallTime(io::Duration(in.get<int64_t>())), in.get<StoreSums>()};
  if (label.encode() != bytes) return error(Code::corrupt, "it fails its checksum");
  return label;
}

Status BackupLabel::save(io::Disk& disk, const std::string& directory) const {
  return disk.replace_file(directory + label_name, encode());
}

Result<BackupLabel> BackupLabel::load(io::Disk& disk, const std::string& directory) {
  const Result<std::string> bytes = disk.read_file(directory + label_name);
  if (bytes.status().is(Code::not_found)) {
    return error(Code::not_found, "{} holds no complete backup", directory);
  }
  RETURN_IF_ERROR(bytes.status());
  Result<BackupLabel> label = decode(*bytes);
  RETURN_IF_ERROR(label.status().with_context(directory + label_name));
  return label;
}

Result<StoreSums> sum_store(io::Disk& disk, const std::string& directory, const ShowProgress& show) {
  StoreSums sums;
  for (size_t i = 0; i < sums.size(); ++i) {
    ASSIGN_OR_RETURN(sums[i], read_through(disk, directory + store_files[i], std::nullopt, show));
  }
  return sums;
}

Result<StoreSums> copy_store(io::Disk& disk, const std::string& from, const std::string& to,
                             const ShowProgress& show) {
  RETURN_IF_ERROR(disk.create_directories(to));
  StoreSums sums;
  for (size_t i = 0; i < sums.size(); ++i) {
    ASSIGN_OR_RETURN(sums[i], read_through(disk, from + store_files[i], to + store_files[i], show));
  }
  RETURN_IF_ERROR(disk.sync_directory(to));
  return sums;
}

}  // namespace spillway::storage
