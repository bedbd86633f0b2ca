// The layout of redo, beside the headers of groups and records in redo.h.
//
// In a group of any kind but 0, a preamble comes before the records: a size (2), and so many bytes that
// change no page. Kind 1 is a tick.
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
// An edit begins with `kind (1), key_size (2), key`:
//
//   Kind                                 Goes on with
//   1, insert                            size (2), value
//   2, erase                             size (2), old value
//   3, patch                             offset (2), size (2), old bytes, size (2), new bytes
//   4, ensure present; 5, ensure absent  As 1 and 2, but they apply whatever the leaf holds for the key
//
// A patch of no bytes at offset 0 may come before a key's other patches. It changes nothing, and tells the
// primary that the transaction had erased that key before it wrote it (transactions.md).
#include "page/redo.h"

#include "base/checksum.h"

namespace spillway::page {

void write_record(Encoder out, const Record& record) {
  const auto payload_size = static_cast<uint16_t>(record.payload.size());
  out.put(RecordHeader{record.page, record.previous, record.root, payload_size, record.kind, 0});
  out.put_raw(record.payload);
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
