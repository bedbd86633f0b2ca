// Any records, applied one after another to one page, leave it valid or blank (A2), and a store's copy valid
// in any case (A3). The input is a series of a kind, a size and a payload; it is also read as a log, just as it
// is (E4).
#include <memory>

#include "fuzz.h"
#include "page/apply.h"

namespace spillway {
namespace {

struct Copies {
  page::Page cached;
  page::Page stored;
};

void check_page(page::Page& page) {
  page.seal();
  CHECK_OK(page.verify());
  for (size_t i = 0; i < page.size(); ++i) CHECK(page.find(page.key(i)) == page.value(i));
}

page::Record next_for(const page::Page& page, page::Record record) {
  record.page = PageId{1};
  record.previous = page::replaces_page(record.kind) ? no_lsn : page.lsn();
  record.lsn = Lsn{raw(page.lsn()) + 1};
  return record;
}

void apply_and_check(const page::Record& record, Copies& copies) {
  auto& [cached, stored] = copies;
  if (page::apply_to_cache(next_for(cached, record), cached).ok() || cached.kind() != page::Kind::blank)
    check_page(cached);
  CHECK(page::apply_or_quarantine(next_for(stored, record), stored).ok() || stored.is_quarantined());
  check_page(stored);
}

// Excerpts of the log are written anew, and histories are read in steps.
void check_header(const page::Record& record) {
  CHECK(page::least_size_of_record(record.encoded()) == record.encoded_size());
  std::string bytes;
  page::write_record(Encoder(bytes), record);
  const page::RecordHeader header = page::read_record_header(bytes, record.lsn).value();
  CHECK(header.page == record.page && header.previous == record.previous && header.root == record.root);
  CHECK(raw(header.kind) == raw(record.kind) && Bytes(bytes).substr(header.size) == record.payload);
  CHECK(header.payload_size == record.payload.size());
}

}  // namespace

void fuzz(Bytes input) {
  const auto copies = std::make_unique<Copies>();
  for (Decoder in(input); !in.at_end();) {
    const auto kind = static_cast<page::RecordKind>(in.get<uint8_t>() % 4 + 1);
    apply_and_check({.kind = kind, .payload = in.get_raw(in.get<uint16_t>())}, *copies);
  }

  page::check_group(input).status().ignore();
  page::RecordReader reader(input, Lsn{0});
  while (const std::optional<page::Record> record = reader.next()) {
    check_header(*record);
    apply_and_check(*record, *copies);
  }
  reader.status().ignore();
}

}  // namespace spillway
