#include "storage/files/fragment.h"

#include "base/varint.h"

namespace spillway::storage {
namespace {

// Each item is two varints. For a record they are its payload's size with
// its kind, and its distance from the page's previous version. An anchor says what that version is.
constexpr uint64_t anchor = 0;
constexpr unsigned kind_bits = 3;

}  // namespace

RecordPrefix::RecordPrefix(const page::Record& record, std::optional<Lsn> version) {
  CHECK(raw(record.kind) < 1U << kind_bits);
  char* end = bytes_.data();
  if (version != record.previous) end = put_varint(put_varint(end, anchor), raw(record.previous));
  end = put_varint(end, record.payload.size() << kind_bits | raw(record.kind));
  end = put_varint(end, record.lsn - record.previous);
  size_ = end - bytes_.data();
}

std::optional<page::Record> FragmentReader::next() {
  while (!in_.at_end()) {
    const uint64_t tag = get_varint(in_);
    const uint64_t number = get_varint(in_);
    if (tag == anchor) {
      version_ = Lsn{number};
      ++anchors_;
      continue;
    }
    const page::Record record{.page = page_,
                              .lsn = version_ + number,
                              .previous = version_,
                              .kind = static_cast<page::RecordKind>(tag % (1U << kind_bits)),
                              .payload = in_.get_raw(tag >> kind_bits)};
    version_ = record.lsn;
    if (!page::is_known(record.kind)) in_.fail();
    if (in_.ok()) return record;
  }
  return std::nullopt;
}

}  // namespace spillway::storage
