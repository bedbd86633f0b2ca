#include "txn/api/briefing.h"

#include "log/protocol/encoding.h"

namespace spillway::txn {
namespace {

template <typename... Fields>
void write_fields(Encoder& out, const Fields&... fields) {
  (write_field(out, fields), ...);
}

template <typename... Fields>
void read_fields(Decoder& in, Fields&... fields) {
  (read_field(in, fields), ...);
}

void write_members(Encoder& out, const std::vector<memory::Member>& nodes) {
  write_fields(out, nodes.size());
  for (const memory::Member& node : nodes)
    write_fields(out, node.name, node.address, node.capacity_bytes, node.draining);
}

std::vector<memory::Member> read_members(Decoder& in) {
  std::vector<memory::Member> nodes;
  for (auto count = in.get<size_t>(); count > 0 && in.ok(); --count) {
    memory::Member& node = nodes.emplace_back();
    read_fields(in, node.name, node.address, node.capacity_bytes, node.draining);
  }
  return nodes;
}

}  // namespace

std::string Briefing::encode() const {
  std::string bytes;
  Encoder out(bytes);
  write_fields(out, epoch, timeline, durable, has_warm_rival, placement ? placement->encode() : std::string(),
               keepers.size(), opening.has_value(), heat.has_value());
  for (const io::Address& keeper : keepers) write_fields(out, keeper);
  write_members(out, memory_nodes);
  write_members(out, primarys_nodes);
  if (opening) {
    write_fields(out, opening->lineage);
    out.put_vector(opening->withheld);
  }
  if (heat) {
    write_fields(out, heat->part, heat->is_last, heat->as_of);
    out.put_vector(heat->blocks)
        .put_vector(heat->pages)
        .put_vector(heat->digests)
        .put_vector(heat->guarded_trees);
  }
  return bytes;
}

Result<Briefing> Briefing::decode(Bytes bytes) {
  Briefing briefing;
  Decoder in(bytes);
  std::string placement;
  size_t keepers = 0;
  bool has_opening = false;
  bool has_heat = false;
  read_fields(in, briefing.epoch, briefing.timeline, briefing.durable, briefing.has_warm_rival, placement,
              keepers, has_opening, has_heat);
  for (; keepers > 0 && in.ok(); --keepers) read_fields(in, briefing.keepers.emplace_back());
  briefing.memory_nodes = read_members(in);
  briefing.primarys_nodes = read_members(in);
  if (has_opening) {
    Opening opening;
    read_fields(in, opening.lineage);
    opening.withheld = in.get_vector<pool::WithheldPages::Span>();
    briefing.opening = std::move(opening);
  }
  if (has_heat) {
    pool::HeatMap heat;
    read_fields(in, heat.part, heat.is_last, heat.as_of);
    heat.blocks = in.get_vector<PageId>();
    heat.pages = in.get_vector<pool::PageHeat>();
    heat.digests = in.get_vector<pool::PageDigest>();
    heat.guarded_trees = in.get_vector<RootId>();
    briefing.heat = std::move(heat);
  }
  RETURN_IF_ERROR(in.finish("briefing of a standby"));
  if (placement.empty()) return briefing;
  ASSIGN_OR_RETURN(storage::Placement decoded, storage::Placement::decode(placement));
  briefing.placement = std::make_shared<const storage::Placement>(std::move(decoded));
  return briefing;
}

}  // namespace spillway::txn
