// Any records, applied one after another to one page, leave it valid or blank (A2). The input is a
// series of a kind, a size and a payload; it is also read as a log, just as it is (E4).
#include <memory>

#include "fuzz.h"
#include "page/apply.h"

namespace spillway {
namespace {

void apply_and_check(page::Record record, page::Page& page) {
  record.page = PageId{1};
  record.previous = page::replaces_page(record.kind) ? no_lsn : page.lsn();
  record.lsn = Lsn{raw(page.lsn()) + 1};
  if (!page::apply(record, page).ok() && page.kind() == page::Kind::blank) return;
  page.seal();
  CHECK_OK(page.verify());
  for (size_t i = 0; i < page.size(); ++i) CHECK(page.find(page.key(i)) == page.value(i));
}

}  // namespace

void fuzz(Bytes input) {
  const auto page = std::make_unique<page::Page>();
  page->make_blank(PageId{1});
  for (Decoder in(input); !in.at_end();) {
    const auto kind = static_cast<page::RecordKind>(in.get<uint8_t>() % 4 + 1);
    apply_and_check({.kind = kind, .payload = in.get_raw(in.get<uint16_t>())}, *page);
  }

  page::check_group(input).status().ignore();
  page::RecordReader reader(input, Lsn{0});
  while (const std::optional<page::Record> record = reader.next()) apply_and_check(*record, *page);
  reader.status().ignore();
}

}  // namespace spillway
