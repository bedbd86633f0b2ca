#include "page/doubt.h"

namespace spillway::page {

std::optional<Doubt> Doubt::of(const Page& page) {
  if (!page.is_quarantined() || !page.is_leaf()) return std::nullopt;
  const auto [lower, upper] = page.fences();
  return Doubt{page.id(), page.lsn(), page.root(), page.generation(), std::string(lower), std::string(upper)};
}

void write_doubt(Encoder out, const Doubt& doubt) {
  out.put(doubt.page).put(doubt.version).put(doubt.root).put(doubt.generation);
  out.put_sized(doubt.lower).put_sized(doubt.upper);
}

Doubt read_doubt(Decoder& in) {
  Doubt doubt{in.get<PageId>(),
              in.get<Lsn>(),
              in.get<RootId>(),
              in.get<Generation>(),
              std::string(in.get_sized()),
              std::string(in.get_sized())};
  if (KeySpan{doubt.lower, doubt.upper}.is_empty()) in.fail();
  return doubt;
}

size_t count_recorded_doubts(const Page& page) {
  if (!page.is_leaf() || page.root() != root_of_recorded_doubts) return 0;
  const size_t first = page.search(prefix_of_recorded_doubts).index;
  size_t end = first;
  while (end < page.size() && page.key(end).starts_with(prefix_of_recorded_doubts)) ++end;
  return end - first;
}

}  // namespace spillway::page
