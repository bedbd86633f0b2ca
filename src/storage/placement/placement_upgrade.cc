// Reads the placements of 0.1.0 and 0.2.0, which are in logs, manifests and archives. They have no ids. The
// primary records each when its store next reports.
#include "log/protocol/encoding.h"
#include "storage/placement/placement.h"

namespace spillway::storage {

Placement read_unversioned_placement(Decoder& in) {
  Placement placement{
      .version = in.get<Lsn>(), .restored_at = in.get<Lsn>(), .extent_pages = in.get<uint32_t>()};
  placement.shards = in.get_vector<Placement::Holders>();
  while (!in.at_end() && placement.stores.size() < max_stores) {
    Placement::Store& store = placement.stores.emplace_back();
    read_field(in, store.identity);
    read_field(in, store.is_draining);
    read_field(in, store.is_awaited);
    // In 0.2.0 a zero byte and a position could follow the zone, which told directories apart by their age.
    std::string& zone = store.identity.zone;
    zone.resize(std::min(zone.size(), zone.find('\0')));
  }
  return placement;
}

}  // namespace spillway::storage
