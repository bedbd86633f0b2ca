// The layout of redo, beside the header of a group in redo.h.
//
// In a group of any kind but 0, a preamble comes before the records: a size (2), and so many bytes that
// change no page. Kind 1 is a tick.
//
// A record is a header and a payload. The header is short if it can be:
//
//   Field         Bytes   Meaning
//   page          4
//   size          2       Of the whole record
//   root          1       Its lowest byte
//   sizes, kind   1       From the lowest bit: the size of the rest of the root in 2, that of `previous` in 3,
//                         and the kind in 3
//   previous      0 to 7  Twice the version. If it is odd, half of it is the distance back from this record
//   root          0 to 3  The rest of it
//
// Otherwise it is `page (8), previous (8), root (4), payload_size (2), kind (1), zero (1)`. That is known by
// its eighth byte, which names no kind.
//
// `previous` is the version that the page must have, so a gap or a repeat is detected. A format has none, so
// there it is zero. In a change record, `root` names the tree if the edits are to the rows of a leaf, and is
// zero for inner nodes and the allocator's pages. So whoever scans the log can tell which rows it changes.
//
//   Kind         Payload                                       Effect
//   1, format    below (8), above (8), boundary_size (2),      Replaces the whole page. Needs no earlier
//                boundary, then content                        version
//   2, change    Edits, in the order of their keys. A key may
//                have several patches if they keep its size
//                and do not overlap
//   3, truncate  A key                                         It becomes the upper fence, and the entries
//                                                              from it on are dropped
//   4, free      Nothing                                       The page becomes an empty one of the kind
//                                                              *free*, and every tier may forget it. Needs
//                                                              no earlier version
//
// edit.cc has the layout of an edit.
#include "page/redo.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>

#include "base/checksum.h"

namespace spillway::page {
namespace {

// It leaves room for any distance that set_previous() may put there.
constexpr size_t least_previous_bytes = 4;
constexpr uint64_t versions_of_a_short_header = uint64_t{1} << 55;

size_t bytes_for(uint64_t number) { return (std::bit_width(number) + 7) / 8; }

}  // namespace

std::optional<RecordHeader> read_record_header(Bytes bytes, Lsn lsn) {
  if (bytes.size() < RecordHeader::least_bytes || bytes.size() < size_of_header(bytes)) return std::nullopt;
  if (!load<ShortHeader>(bytes.data()).is_really_long()) return decode_short_header(bytes.data(), lsn);
  const auto all = load<LongHeader>(bytes.data());
  if (!is_known(all.kind)) return std::nullopt;
  return RecordHeader{all.page, all.previous, all.root, all.kind, sizeof all, all.payload_size};
}

void write_record_header(Encoder out, const RecordHeader& header) {
  if (raw(header.page) > UINT32_MAX || raw(header.previous) >= versions_of_a_short_header ||
      header.payload_size > UINT16_MAX - RecordHeader::most_bytes) [[unlikely]] {
    const LongHeader all{header.page, header.previous, header.root, header.payload_size, header.kind, 0};
    CHECK(load<ShortHeader>(bytes_of(all).data()).is_really_long());  // E6.
    out.put(all);
    return;
  }
  const uint64_t previous = 2 * raw(header.previous);
  const size_t previous_bytes =
      std::max(bytes_for(previous), replaces_page(header.kind) ? 0 : least_previous_bytes);
  const uint32_t more_of_root = raw(header.root) >> 8;
  ShortHeader start{.page = static_cast<uint32_t>(header.page),
                    .lowest_of_root = static_cast<uint8_t>(header.root),
                    .more_root_bytes = static_cast<uint8_t>(bytes_for(more_of_root)),
                    .previous_bytes = static_cast<uint8_t>(previous_bytes),
                    .kind = raw(header.kind)};
  start.record_size = static_cast<uint16_t>(start.size() + header.payload_size);
  std::array<char, RecordHeader::most_bytes> bytes;
  store(bytes.data(), start);
  store(bytes.data() + sizeof start, previous);
  store(bytes.data() + sizeof start + previous_bytes, more_of_root);
  out.put_raw({bytes.data(), start.size()});
}

void write_record(Encoder out, const Record& record) {
  write_record_header(out, {.page = record.page,
                            .previous = record.previous,
                            .root = record.root,
                            .kind = record.kind,
                            .payload_size = static_cast<uint16_t>(record.payload.size())});
  out.put_raw(record.payload);
}

void set_record_size(char* header, size_t size) {
  CHECK(size < max_record_bytes);
  if (load<ShortHeader>(header).is_really_long())
    return store(header + offsetof(LongHeader, payload_size),
                 static_cast<uint16_t>(size - sizeof(LongHeader)));
  store(header + offsetof(ShortHeader, record_size), static_cast<uint16_t>(size));
}

// The new version may need more bytes than the old one, but its distance does not.
void set_previous(char* header, Lsn lsn, Lsn previous) {
  const auto start = load<ShortHeader>(header);
  if (start.is_really_long()) return store(header + offsetof(LongHeader, previous), previous);
  const uint64_t distance = 2 * (lsn - previous) + 1;
  CHECK(previous < lsn && bytes_for(distance) <= start.previous_bytes);
  std::memcpy(header + sizeof start, &distance, start.previous_bytes);
}

void write_group_header(GroupKind kind, std::string& group) {
  CHECK(group.size() <= max_group_bytes);
  store(group.data(), GroupHeader{0, static_cast<uint32_t>(group.size()), kind});
  store(group.data(), crc32c(Bytes(group).substr(sizeof(GroupHeader::checksum))));
}

Result<size_t> check_group(Bytes bytes) {
  if (bytes.size() < sizeof(GroupHeader)) return size_t{0};
  const auto header = load<GroupHeader>(bytes.data());
  if (header.size < sizeof header || header.size > max_group_bytes) {
    return error(Code::corrupt, "a redo group claims {} bytes", size_t{header.size});
  }
  if (bytes.size() < header.size) return size_t{0};
  if (header.checksum != crc32c(bytes.substr(0, header.size).substr(sizeof header.checksum))) {
    return error(Code::corrupt, "a redo group fails its checksum");
  }
  if (header.kind > GroupKind::last) {
    return error(Code::corrupt, "a redo group was written by a later version of Spillway");
  }
  return size_t{header.size};
}

Status RecordReader::status() const {
  if (groups_.ok() && records_.ok()) return {};
  return error(Code::corrupt, "malformed redo in the group that ends at {}", end_of_group_);
}

}  // namespace spillway::page
