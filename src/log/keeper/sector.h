// The log lies on disk in sectors of 512 bytes, each with its own checksum.
// sector.cc has their layout.
//   S1. A position always maps to the same place, so nothing is padded and nothing needs an index.
//   S2. The last sector is written again as it fills. A crash leaves its old or its new content, and
//       both hold the bytes that were acknowledged.
//   S3. The checksum covers the cluster and the sector's number, so whatever a recycled file held
//       before is invalid.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/ids.h"
#include "io/aligned_buffer.h"

namespace spillway::log {

struct SectorHeader {
  uint32_t checksum;
  uint16_t first;           // The payload is valid from here,
  uint16_t end;             // to here.
  uint32_t stamp;           // The low bits of the epoch that the keeper had adopted.
  uint32_t unsynced_bytes;  // The log had been synced up to this far before the end of the sector.
};

inline constexpr size_t sector_bytes = 512;
inline constexpr size_t sector_payload = sector_bytes - sizeof(SectorHeader);
inline constexpr size_t sectors_per_block = io::block_size / sector_bytes;
inline constexpr size_t block_payload = sectors_per_block * sector_payload;
static_assert(sizeof(SectorHeader) == 16 && Plain<SectorHeader>);

constexpr uint64_t sector_of(Lsn position) { return raw(position) / sector_payload; }
constexpr Lsn start_of_sector(uint64_t sector) { return Lsn{sector * sector_payload}; }
constexpr uint32_t stamp_of(Epoch epoch) { return static_cast<uint32_t>(raw(epoch)); }

// Copies the log from a position into a buffer.
using LogSource = absl::FunctionRef<void(Lsn, std::span<char>)>;

// A view of one sector in a buffer.
class Sector {
 public:
  struct Content {
    Lsn first{};
    Lsn end{};
    uint32_t stamp = 0;
    Lsn synced{};  // Zero if it does not say.
  };

  Sector(char* bytes, ClusterId cluster, uint64_t number)
      : bytes_(bytes), cluster_(cluster), number_(number) {}

  // Nothing if it is damaged, stale or was never written.
  std::optional<Content> content() const;
  Bytes payload(Lsn from, Lsn until) const { return {place_of(from), until - from}; }

  // Writes [added.first, added.end). What it held stays as far as `keep_until` says, if it joins up.
  void store(Content added, LogSource source, absl::FunctionRef<Lsn(const Content&)> keep_until);

 private:
  Lsn start() const { return start_of_sector(number_); }
  char* place_of(Lsn position) const { return bytes_ + sizeof(SectorHeader) + (position - start()); }
  uint32_t checksum() const;

  char* bytes_;
  ClusterId cluster_;
  uint64_t number_;
};

}  // namespace spillway::log
