#include "io/encrypted_file.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "io/master_key.h"
#include "io/sector_cipher.h"

namespace spillway::io {
namespace {

// The least that a disk writes whole.
constexpr size_t sector_bytes = 512;
constexpr std::array<char, sector_bytes> zeros{};

class EncryptedFile final : public File {
 public:
  EncryptedFile(std::unique_ptr<File> file, const Digest& key, uint64_t number, size_t unit_bytes)
      : file_(std::move(file)), cipher_(key, unit_bytes), number_(number), unit_bytes_(unit_bytes) {}

  Status read(uint64_t offset, std::span<char> buffer) override {
    RETURN_IF_ERROR(file_->read(offset, buffer));
    decrypt({offset, buffer});
    return {};
  }

  Status read_many(std::span<const ReadRequest> requests) override {
    RETURN_IF_ERROR(file_->read_many(requests));
    for (const ReadRequest& request : requests) decrypt(request);
    return {};
  }

  Status write(uint64_t offset, Bytes bytes) override { return encrypt_for(&File::write, offset, bytes); }
  Status write_durably(uint64_t offset, Bytes bytes) override {
    return encrypt_for(&File::write_durably, offset, bytes);
  }

  Status sync() override { return file_->sync(); }
  Status allocate(uint64_t offset, uint64_t bytes) override { return file_->allocate(offset, bytes); }
  Status punch_hole(uint64_t offset, uint64_t bytes) override { return file_->punch_hole(offset, bytes); }
  Status truncate(uint64_t size) override { return file_->truncate(size); }
  Result<uint64_t> size() override { return file_->size(); }
  Result<bool> has_its_name() override { return file_->has_its_name(); }
  Result<bool> has_other_writer() override { return file_->has_other_writer(); }

 private:
  SectorCipher::Place place_of(uint64_t offset) const {
    CHECK(offset % unit_bytes_ == 0);
    return {number_, offset / unit_bytes_};
  }

  Status encrypt_for(Status (File::*write)(uint64_t, Bytes), uint64_t offset, Bytes bytes) {
    AlignedBuffer buffer = AlignedBuffer::uninitialized(bytes.size());
    cipher_.encrypt(place_of(offset), bytes, buffer.data());
    return (*file_.*write)(offset, buffer.bytes().substr(0, bytes.size()));
  }

  void decrypt(const ReadRequest& read) const {
    absl::InlinedVector<char*, block_size / sector_bytes> blank_sectors;  // EF2.
    const Bytes encrypted(read.buffer.data(), read.buffer.size());
    for (size_t start = 0; start < encrypted.size(); start += sector_bytes) {
      if (encrypted.substr(start, sector_bytes) == bytes_of(zeros))
        blank_sectors.push_back(&read.buffer[start]);
    }
    cipher_.decrypt(place_of(read.offset), encrypted, read.buffer.data());
    for (char* const sector : blank_sectors) copy_bytes(sector, bytes_of(zeros));
  }

  const std::unique_ptr<File> file_;
  const SectorCipher cipher_;
  const uint64_t number_;
  const size_t unit_bytes_;
};

}  // namespace

std::unique_ptr<File> encrypt_file(std::unique_ptr<File> file, const Digest& key, uint64_t number) {
  return std::make_unique<EncryptedFile>(std::move(file), key, number, block_size);
}

std::unique_ptr<File> encrypt_temporary_file(std::unique_ptr<File> file) {
  return std::make_unique<EncryptedFile>(std::move(file), random_key(), 0, sector_bytes);
}

}  // namespace spillway::io
