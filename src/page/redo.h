// The format of redo, and how to read it. docs/internals/page-and-redo-format.md draws it.
//   E1. The log is a sequence of groups. A group takes effect whole or not at all, and may be empty.
//   E2. A record changes one page, and a group has at most one record for a page.
//   E3. A change names keys, not slots, and holds what it overwrote. So it applies to a slice, and
//       it can be undone wherever its keys have moved since.
//   E4. Readers accept any bytes: what is malformed ends the reading and is reported.
//   E5. A group of any kind but `plain` begins with a preamble, which changes no page and says its own size.
//       So a new kind, such as one that marks a commit, concerns only those who look for it.
//   E6. Each record and each edit says which form it has. So one that an earlier release wrote can be read
//       wherever it lies, and nobody needs to know which part of the log it came from.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"
#include "page/edit.h"
#include "page/record_kind.h"

namespace spillway::page {

inline constexpr size_t max_group_bytes = 16 * MiB;
inline constexpr size_t max_record_bytes = 64 * KiB;

enum class GroupKind : uint32_t { plain, tick, last = tick };

struct GroupHeader {
  uint32_t checksum;   // Of the rest of the group.
  uint32_t size : 28;  // Of the whole group.
  GroupKind kind : 4;
};

static_assert(sizeof(GroupHeader) == 8);

struct RecordHeader {
  // So many bytes say how long the header is, and every record has them.
  static constexpr size_t least_bytes = 8;
  static constexpr size_t most_bytes = 24;

  PageId page{};
  Lsn previous{};  // The page's version before this record; no_lsn for a format.
  RootId root{};
  RecordKind kind{};
  uint8_t size = 0;  // Of the header, as it was read.
  uint16_t payload_size = 0;
};

// For a page or a version that the short header has no room for. Up to 0.4.0, every record had this one.
struct LongHeader {
  PageId page;
  Lsn previous;
  RootId root;
  uint16_t payload_size;
  RecordKind kind;
  uint8_t reserved;
};

// What every other record begins with. Then come `previous` and the higher bytes of the root.
struct ShortHeader {
  uint32_t page;
  uint16_t
      record_size;  // With the header, so that a scan finds the next record before it has decoded this one.
  uint8_t lowest_of_root;
  // These share their byte with the highest of a long header's page, which is all zeros or all ones.
  uint8_t more_root_bytes : 2;
  uint8_t previous_bytes : 3;
  uint8_t kind : 3;

  bool is_really_long() const { return kind == 0 || kind == 7; }
  size_t size() const { return sizeof(ShortHeader) + previous_bytes + more_root_bytes; }
};

static_assert(sizeof(LongHeader) == RecordHeader::most_bytes && Plain<LongHeader>);
static_assert(sizeof(ShortHeader) == RecordHeader::least_bytes && Plain<ShortHeader>);

struct Record {
  PageId page{};
  Lsn lsn{};
  Lsn previous{};
  RootId root{};  // For those who scan the log. apply() does not need it.
  RecordKind kind{};
  uint8_t header_size = 0;  // If it comes from read_record(). The header then lies just before the payload.
  Bytes payload;

  size_t encoded_size() const { return header_size + payload.size(); }
  Bytes encoded() const { return {payload.data() - header_size, encoded_size()}; }
};

// For those who fetch a record in steps. `start` has at least RecordHeader::least_bytes. Neither result is
// beyond the record's end. The second is final once `start` is that long.
inline size_t size_of_header(Bytes start) {
  const auto header = load<ShortHeader>(start.data());
  return header.is_really_long() ? sizeof(LongHeader) : header.size();
}
inline size_t least_size_of_record(Bytes start) {
  const auto header = load<ShortHeader>(start.data());
  if (!header.is_really_long()) return header.record_size;
  if (start.size() < sizeof(LongHeader)) return sizeof(LongHeader);
  return sizeof(LongHeader) + load<LongHeader>(start.data()).payload_size;
}

// The number in the `size` bytes before `end`. It is at most 7, and the 8 bytes before `end` can be read.
inline uint64_t number_before(const char* end, size_t size) {
  return load<uint64_t>(end - sizeof(uint64_t)) >> 8 >> (56 - 8 * size);
}

// Of a record that lies at `lsn` in the log. Nothing if it is malformed. It reads no further than the header
// says that the record goes.
[[gnu::always_inline]] inline std::optional<RecordHeader> decode_short_header(const char* bytes, Lsn lsn) {
  const auto start = load<ShortHeader>(bytes);
  const auto kind = static_cast<RecordKind>(start.kind);
  if (!is_known(kind) || start.record_size < start.size()) [[unlikely]]
    return std::nullopt;
  const char* const end = bytes + start.size();
  const uint64_t previous = number_before(end - start.more_root_bytes, start.previous_bytes);
  const uint64_t root = number_before(end, start.more_root_bytes) << 8 | start.lowest_of_root;
  return RecordHeader{.page = PageId{start.page},
                      .previous = Lsn{previous % 2 == 0 ? previous / 2 : raw(lsn) - previous / 2},
                      .root = static_cast<RootId>(root),
                      .kind = kind,
                      .size = static_cast<uint8_t>(start.size()),
                      .payload_size = static_cast<uint16_t>(start.record_size - start.size())};
}

// Reads the header that `bytes` begins with, of a record that lies at `lsn` in the log.
std::optional<RecordHeader> read_record_header(Bytes bytes, Lsn lsn);

// Reads the record that `in` begins with, and that lies at `lsn` in the log.
[[gnu::always_inline]] inline std::optional<Record> read_record(Decoder& in, Lsn lsn) {
  const Bytes rest = in.rest();
  if (rest.size() >= RecordHeader::least_bytes) [[likely]] {
    const auto start = load<ShortHeader>(rest.data());
    if (start.is_really_long()) [[unlikely]] {
      if (const auto all = in.get<LongHeader>(); in.ok() && is_known(all.kind)) {
        const Bytes payload = in.get_raw(all.payload_size);
        if (in.ok()) return Record{all.page, lsn, all.previous, all.root, all.kind, sizeof all, payload};
      }
    } else if (start.record_size <= rest.size()) [[likely]] {
      if (const std::optional<RecordHeader> header = decode_short_header(rest.data(), lsn)) [[likely]] {
        const Bytes payload(in.get_raw(start.record_size).data() + header->size, header->payload_size);
        return Record{header->page, lsn, header->previous, header->root, header->kind, header->size, payload};
      }
    }
  }
  in.fail();
  return std::nullopt;
}

// Both choose the shortest header.
void write_record_header(Encoder out, const RecordHeader& header);
void write_record(Encoder out, const Record& record);

// These change a header where it lies, and keep its size. The record is at `lsn`, and `previous` is within
// 2 GiB of that.
void set_record_size(char* header, size_t size);
void set_previous(char* header, Lsn lsn, Lsn previous);

// `group` begins with room for its header.
void write_group_header(GroupKind kind, std::string& group);

// E5. `in` is just past the header of a group that has one.
inline Bytes read_preamble(Decoder& in) { return in.get_raw(in.get<uint16_t>()); }

// The size of the group that `bytes` begins with, after checking its checksum; zero if `bytes` ends
// before the group does.
Result<size_t> check_group(Bytes bytes);

// Yields the records of a run of whole groups. It does not check their checksums.
class RecordReader {
 public:
  RecordReader(Bytes groups, Lsn start) : groups_(groups), end_of_group_(start) {}

  [[gnu::always_inline]] std::optional<Record> next() {
    while (records_.at_end()) {
      if (groups_.at_end() || !records_.ok()) return std::nullopt;
      const auto header = groups_.get<GroupHeader>();
      records_ = Decoder(groups_.get_raw(size_t{header.size} - sizeof header));
      end_of_group_ += header.size;
      if (header.kind != GroupKind::plain) read_preamble(records_);
      if (header.kind > GroupKind::last) records_.fail();
    }
    return read_record(records_, Lsn{raw(end_of_group_) - records_.rest().size()});
  }

  // Once next() has returned nothing: whether that was the end, or malformed input.
  Status status() const;

 private:
  Decoder groups_;
  Decoder records_{Bytes()};
  Lsn end_of_group_;
};

// Where the history of a formatted leaf's keys goes on: at the record `below` for keys less than
// `boundary`, and at `above` for the others. Only a merge has both.
struct Ancestry {
  Lsn below = no_lsn;
  Lsn above = no_lsn;
  Bytes boundary;

  static Ancestry of(Lsn only_ancestor) { return {.above = only_ancestor}; }
};

// Reads what a format record's payload begins with.
inline Ancestry read_ancestry(Decoder& in) {
  return {in.get<Lsn>(), in.get<Lsn>(), in.get_raw(in.get<uint16_t>())};
}

}  // namespace spillway::page
