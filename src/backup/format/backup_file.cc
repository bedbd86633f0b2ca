// Sizes in brackets are in bytes. Numbers are little-endian, and checksums are CRC-32C.
//
// Every file has the same frame: `SPILLBAK`, the format version (4), which is 5, the body, zeros up to a
// multiple of 4 KiB, the body's size (8), and a checksum of all the rest (4). Version 2, of 0.1.0 and 0.2.0,
// is read too. Its label ends with the lineage, or before it. Version 3, of 0.3.0, differs only in that
// nothing marks its unfinished parts. Its label, and that of version 4, of 0.4.0, lack the last two fields.
#include "backup/format/backup_file.h"

#include <algorithm>
#include <charconv>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/formats.h"

namespace spillway::backup {
namespace {

constexpr Bytes backup_magic = "SPILLBAK";
constexpr uint32_t backup_format_version = formats::backup.version;
constexpr uint32_t oldest_backup_format_version = 2;  // Only its label differs.
constexpr size_t trailer_bytes = sizeof(uint64_t) + sizeof(uint32_t);
// A commit's sync may queue behind one write, if the backup goes to a disk of the cluster.
constexpr size_t write_bytes = 256 * KiB;

static_assert(backup_file_header_bytes == backup_magic.size() + sizeof backup_format_version);

}  // namespace

Result<BackupFileWriter> BackupFileWriter::create(BlobStore& blobs, const std::string& path, bool is_new) {
  ASSIGN_OR_RETURN(std::unique_ptr<BlobWriter> blob, blobs.create(path, is_new));
  BackupFileWriter writer(std::move(blob));
  RETURN_IF_ERROR(writer.append(backup_magic));
  RETURN_IF_ERROR(writer.append(bytes_of(backup_format_version)));
  return writer;
}

BackupFileWriter::BackupFileWriter(std::unique_ptr<BlobWriter> blob)
    : blob_(std::move(blob)), buffer_(write_bytes) {}

Status BackupFileWriter::append(Bytes bytes) {
  checksum_ = crc32c(bytes, checksum_);
  while (!bytes.empty()) {
    if (buffered_ == buffer_.size()) RETURN_IF_ERROR(write_buffer());
    const Bytes part = bytes.substr(0, buffer_.size() - buffered_);
    copy_bytes(buffer_.data() + buffered_, part);
    buffered_ += part.size();
    bytes.remove_prefix(part.size());
  }
  return {};
}

Result<uint64_t> BackupFileWriter::finish() {
  const uint64_t end_of_body = written_ + buffered_;
  const uint64_t unpadded_bytes = end_of_body + trailer_bytes;
  RETURN_IF_ERROR(append(std::string(io::align_up(unpadded_bytes) - unpadded_bytes, 0)));
  RETURN_IF_ERROR(append(bytes_of(end_of_body - backup_file_header_bytes)));
  RETURN_IF_ERROR(append(bytes_of(uint32_t{checksum_})));
  RETURN_IF_ERROR(write_buffer());
  RETURN_IF_ERROR(blob_->finish());
  return written_;
}

Status BackupFileWriter::write_buffer() {
  RETURN_IF_ERROR(blob_->append(buffer_.bytes().substr(0, buffered_)));
  written_ += std::exchange(buffered_, 0);
  return {};
}

Status save_backup_file(BlobStore& blobs, const std::string& directory, std::string_view name, Bytes body) {
  ASSIGN_OR_RETURN(BackupFileWriter file, BackupFileWriter::create(blobs, path_in(directory, name)));
  RETURN_IF_ERROR(file.append(body));
  RETURN_IF_ERROR(file.finish().status());
  return blobs.sync_directory(directory);
}

Result<Bytes> body_of_backup_file(Bytes file) {
  Decoder header(file);
  const bool has_magic = header.get_raw(backup_magic.size()) == backup_magic;
  const auto version = header.get<uint32_t>();
  // Every format so far has ended with a checksum of all the rest, so damage is not taken for a version.
  if (!has_magic || file.size() < backup_file_header_bytes + trailer_bytes ||
      !file.ends_with(bytes_of(crc32c(file.substr(0, file.size() - sizeof(uint32_t)))))) {
    return error(Code::corrupt, "it is damaged: it fails its checksum");
  }
  if (version < oldest_backup_format_version || version > backup_format_version) {
    return error(
        Code::invalid_argument,
        "it has format version {}, and this program reads only {} to {}; use the program that wrote it",
        version, oldest_backup_format_version, backup_format_version);
  }
  const Bytes body = header.get_raw(load<uint64_t>(file.data() + file.size() - trailer_bytes));
  if (!header.ok()) return error(Code::corrupt, "it is damaged: it is shorter than it says");
  return body;
}

uint32_t version_of_backup_file(Bytes file) {
  Decoder header(file);
  header.get_raw(backup_magic.size());
  return header.get<uint32_t>();
}

Status check_end_of_backup_file(BlobReader& file) {
  const uint64_t size = file.size();
  if (size >= backup_file_header_bytes + trailer_bytes) {
    std::string trailer(trailer_bytes, '\0');
    RETURN_IF_ERROR(file.read(size - trailer_bytes, trailer));
    const auto body_bytes = load<uint64_t>(trailer.data());
    const uint64_t framed_bytes = backup_file_header_bytes + body_bytes + trailer_bytes;
    if (body_bytes != 0 && body_bytes < size && io::align_up(framed_bytes) == size) return {};
  }
  return error(Code::corrupt, "it is damaged: it has been cut short");
}

std::string numbered_name(std::string_view word, uint64_t first, uint64_t second) {
  return fmt::format("{}-{:016x}-{:016x}", word, first, second);
}

std::optional<std::pair<uint64_t, uint64_t>> numbers_in_name(std::string_view word, std::string_view name) {
  constexpr size_t digits = 16;
  if (name.size() != word.size() + 2 * (1 + digits)) return std::nullopt;
  const auto number_at = [&](size_t offset) {
    uint64_t number = 0;
    std::from_chars(name.data() + offset, name.data() + offset + digits, number, 16);
    return number;
  };
  const std::pair numbers(number_at(word.size() + 1), number_at(word.size() + 2 + digits));
  return numbered_name(word, numbers.first, numbers.second) == name ? std::optional(numbers) : std::nullopt;
}

bool is_plain_name(std::string_view name) {
  return name != ".." && name.find_first_of(Bytes("/\0", 2)) == Bytes::npos;
}

std::string path_in(std::string_view directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

}  // namespace spillway::backup
