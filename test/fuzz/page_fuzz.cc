// A page that passes verify() or read_image() must be safe to read (G4). The input is a count of
// corruptions, the corruptions, and an image. Both checksums are repaired.
#include <memory>

#include "base/checksum.h"
#include "base/codec.h"
#include "fuzz.h"
#include "page/page.h"

namespace spillway {
namespace {

void read_all_of(const page::Page& page) {
  std::string image;
  page.write_image(image);
  for (size_t i = 0; i < page.size(); ++i) {
    const std::string key(page.key(i));
    CHECK(page.search(key).index <= page.size());
    page.write_slice_image({key, page.key((i + 2) % page.size())}, image);
  }
}

}  // namespace

void fuzz(Bytes input) {
  Decoder in(input);
  Decoder corruptions(in.get_raw(in.get<uint8_t>() % 8 * 3));
  std::string image;
  Encoder(image).put(crc32c(in.rest())).put_raw(in.rest());

  const auto page = std::make_unique<page::Page>();
  if (!page->read_image(image).ok()) return;
  read_all_of(*page);
  page->seal();
  CHECK_OK(page->verify());

  while (!corruptions.at_end()) {
    const size_t offset = corruptions.get<uint16_t>() % page::page_bytes;
    page->data()[offset] = corruptions.get<char>();
  }
  page->seal();
  if (page->verify().ok()) read_all_of(*page);
}

}  // namespace spillway
