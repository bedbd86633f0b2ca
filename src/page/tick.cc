// A tick is a group of 27 bytes that changes no page. Its preamble holds:
//
//   Field         Bytes  Meaning
//   Running time  8      Microseconds for which the cluster has had a primary, by the primaries' monotonic
//                        clocks
//   Wall time     8      Microseconds since 1970, UTC
//   Flags         1      1: a majority of the clocks agreed. 2: the clocks were set forward since the tick
//                        before
#include "page/tick.h"

namespace spillway::page {
namespace {

constexpr uint8_t agreed_flag = 1;
constexpr uint8_t step_flag = 2;

}  // namespace

std::string Tick::to_group() const {
  const uint8_t flags = (is_agreed ? agreed_flag : 0) | (follows_step ? step_flag : 0);
  std::string group(sizeof(GroupHeader), '\0');
  Encoder(group).put(uint16_t{sizeof time + sizeof flags}).put(time).put(flags);
  write_group_header(GroupKind::tick, group);
  CHECK(group.size() == group_bytes);
  return group;
}

std::optional<Tick> Tick::from_group(Bytes group) {
  Decoder in(group);
  if (in.get<GroupHeader>().kind != GroupKind::tick) return std::nullopt;
  Decoder preamble(read_preamble(in));
  const auto time = preamble.get<ClusterTime>();
  const auto flags = preamble.get<uint8_t>();
  if (!preamble.ok()) return std::nullopt;
  return Tick{time, (flags & agreed_flag) != 0, (flags & step_flag) != 0};
}

}  // namespace spillway::page
