#include "storage/files/fragment.h"

namespace spillway::storage {
namespace {

// Each item is two numbers, in groups of seven bits. For a record they are its payload's size with
// its kind, and its distance from the page's previous version. An anchor says what that version is.
constexpr uint64_t anchor = 0;
constexpr unsigned kind_bits = 3;
constexpr unsigned group_bits = 7;
constexpr uint8_t more_groups = 1U << group_bits;

}  // namespace

RecordPrefix::RecordPrefix(const page::Record& record, std::optional<Lsn> version) {
  CHECK(raw(record.kind) < 1U << kind_bits);
  if (version != record.previous) {
    put(anchor);
    put(raw(record.previous));
  }
  put(record.payload.size() << kind_bits | raw(record.kind));
  put(record.lsn - record.previous);
}

void RecordPrefix::put(uint64_t number) {
  for (; number >= more_groups; number >>= group_bits) {
    bytes_[size_++] = static_cast<char>(number | more_groups);
  }
  bytes_[size_++] = static_cast<char>(number);
}

std::optional<page::Record> FragmentReader::next() {
  while (!in_.at_end()) {
    const uint64_t tag = get();
    const uint64_t number = get();
    if (tag == anchor) {
      version_ = Lsn{number};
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

uint64_t FragmentReader::get() {
  uint64_t number = 0;
  for (unsigned shift = 0; shift < 64; shift += group_bits) {
    const auto group = in_.get<uint8_t>();
    number |= static_cast<uint64_t>(group % more_groups) << shift;
    if (group < more_groups) return number;
  }
  in_.fail();
  return 0;
}

}  // namespace spillway::storage
