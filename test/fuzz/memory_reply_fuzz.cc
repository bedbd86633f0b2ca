// The primary survives any reply to two fetches, and any attempt to graft one copy onto the other.
// The input is the answers after their size, then two images after theirs. Checksums are repaired.
#include <memory>
#include <vector>

#include "base/checksum.h"
#include "fuzz.h"
#include "memory/protocol.h"

namespace spillway {

void fuzz(Bytes input) {
  Decoder in(input);
  const Bytes answers = in.get_raw(in.get<uint8_t>());
  std::string request;
  std::string copies;
  for (int fetch = 0; fetch < 2; ++fetch) {
    memory::write_operation(request, {.action = memory::Action::fetch, .body = "keys"});
    const Bytes image = in.get_raw(in.get<uint16_t>());
    Encoder(copies).put(crc32c(image)).put_raw(image);
  }

  std::vector<std::unique_ptr<page::Page>> pages;
  const auto keep_copy = [&pages](const memory::Operation& fetch, memory::Outcome, Bytes copy) {
    auto page = std::make_unique<page::Page>();
    if (memory::read_copy(fetch, copy, *page)) pages.push_back(std::move(page));
  };
  memory::read_reply(request, {.payload = answers, .attachment = copies}, keep_copy).status().ignore();

  if (pages.size() < 2 || !pages[1]->is_slice() || !pages[0]->graft(*pages[1]).ok()) return;
  pages[0]->seal();
  CHECK_OK(pages[0]->verify());
  CHECK(pages[0]->id() == pages[1]->id() && pages[0]->lsn() == pages[1]->lsn());
}

}  // namespace spillway
