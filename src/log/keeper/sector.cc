// A segment is an array of sectors of 512 bytes. Position `p` lies in sector `p / 496` of the log, at `p %
// 496` of its payload.
//
//   Offset  Bytes  Field
//   0       4      Checksum of the other 508 bytes, seeded with the cluster id and the sector's number
//   4       2      first: the payload is valid from here. Not zero only after a skip or next to damage
//   6       2      end: to here
//   8       4      stamp: the low bits of the epoch that the keeper had adopted
//   12      4      The log had been synced up to this many bytes before the end of this sector. All ones:
//                  not said
//   16      496    Payload
#include "log/keeper/sector.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"

namespace spillway::log {
namespace {

constexpr uint32_t says_nothing = UINT32_MAX;

}  // namespace

uint32_t Sector::checksum() const {
  const uint64_t identity = raw(cluster_) ^ number_;
  const auto seed = static_cast<uint32_t>(identity ^ (identity >> 32));
  return crc32c({bytes_ + sizeof(uint32_t), sector_bytes - sizeof(uint32_t)}, seed);
}

std::optional<Sector::Content> Sector::content() const {
  const auto header = load<SectorHeader>(bytes_);
  if (header.first >= header.end || header.end > sector_payload || header.checksum != checksum()) {
    return std::nullopt;
  }
  const uint64_t limit = raw(start()) + sector_payload;
  const bool says = header.unsynced_bytes != says_nothing && header.unsynced_bytes <= limit;
  return Content{start() + header.first, start() + header.end, header.stamp,
                 says ? Lsn{limit - header.unsynced_bytes} : Lsn{}};
}

void Sector::store(Content added, LogSource source, absl::FunctionRef<Lsn(const Content&)> keep_until) {
  const Lsn limit = start() + sector_payload;
  CHECK(start() <= added.first && added.first < added.end && added.end <= limit);
  Content kept = added;
  if (added.first > start() || added.end < limit) {
    if (const std::optional<Content> old = content()) {
      const Lsn old_end = keep_until(*old);
      if (old->first < old_end && old->first <= added.end && old_end >= added.first) {
        kept.first = std::min(added.first, old->first);
        kept.end = std::max(added.end, old_end);
      }
    }
  }
  source(added.first, {place_of(added.first), added.end - added.first});
  std::fill(place_of(kept.end), place_of(limit), 0);

  const bool says = added.synced != Lsn{} && limit - added.synced < says_nothing;
  spillway::store(bytes_,
                  SectorHeader{
                      .first = static_cast<uint16_t>(kept.first - start()),
                      .end = static_cast<uint16_t>(kept.end - start()),
                      .stamp = added.stamp,
                      .unsynced_bytes = says ? static_cast<uint32_t>(limit - added.synced) : says_nothing,
                  });
  spillway::store(bytes_, checksum());
}

}  // namespace spillway::log
