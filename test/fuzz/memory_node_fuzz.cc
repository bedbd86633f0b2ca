// A memory node survives any requests, and whatever it hands out afterwards is a sound copy of some
// page. The input is a run of requests, each after its size. Each is also taken for an order to
// transfer pages, and for a page that another node delivers.
#include <memory>

#include "fuzz.h"
#include "memory/service.h"

namespace spillway {

void fuzz(Bytes input) {
  memory::Service service(memory::Incarnation{1}, 3);
  memory::Reply reply;
  const auto page = std::make_unique<page::Page>();
  const auto check_copy = [&page](const memory::Operation& operation, memory::Outcome outcome, Bytes copy) {
    if (operation.action == memory::Action::list || outcome == memory::Outcome::awaited) return;
    const bool is_found = operation.action == memory::Action::fetch && outcome == memory::Outcome::done;
    CHECK(is_found ? memory::read_copy(operation, copy, *page) && page->lsn() >= operation.version
                   : copy.empty());
  };
  for (Decoder in(input); !in.at_end();) {
    const Bytes request = in.get_raw(in.get<uint16_t>());
    page::TransferOrder::decode(request).status().ignore();
    service.take_delivery({}, request).ignore();
    if (!service.serve(Epoch{1}, request, reply).ok()) continue;
    CHECK_OK(memory::read_reply(request, {.payload = reply.payload, .attachment = reply.copies}, check_copy)
                 .status());
  }
}

}  // namespace spillway
