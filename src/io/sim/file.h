// An open file on a simulated disk. It stops working when its machine crashes.
#pragma once

#include <memory>
#include <string>

#include "io/sim/disk.h"

namespace spillway::io {

class SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<Inode> inode, std::string path, bool direct)
      : disk_(disk), boot_(disk.boot_), inode_(std::move(inode)), path_(std::move(path)), direct_(direct) {}

  Status read(uint64_t offset, std::span<char> buffer) override;
  Status read_many(std::span<const ReadRequest> requests) override;
  Status write(uint64_t offset, Bytes bytes) override;
  Status write_durably(uint64_t offset, Bytes bytes) override;
  Status sync() override;
  Status allocate(uint64_t offset, uint64_t bytes) override;
  Status punch_hole(uint64_t offset, uint64_t bytes) override;
  Status truncate(uint64_t size) override;
  Result<uint64_t> size() override;
  Result<bool> has_its_name() override;
  Result<bool> has_other_writer() override;

 private:
  Result<std::shared_ptr<Inode::Change>> change(uint64_t offset, Bytes bytes);
  Status make_durable(std::span<const std::shared_ptr<Inode::Change>> changes);
  Status check_alignment(uint64_t offset, Bytes bytes) const;

  SimulatedDisk& disk_;
  const uint64_t boot_;
  const std::shared_ptr<Inode> inode_;
  const std::string path_;
  const bool direct_;
};

}  // namespace spillway::io
