#include "log/protocol/encoding.h"

#include "base/varint.h"

namespace spillway {
namespace {

using log::EpochHistory;
using log::Lineage;
using log::Members;
using log::Membership;

constexpr size_t longest_host_name = 255;
constexpr size_t longest_signature = 64;

// In the size of a history, it says that each entry is two differences from the one before, as varints.
// Control files of version 1 have plain entries, and may be full of them.
constexpr uint32_t packed_flag = uint32_t{1} << 31;

std::vector<EpochHistory::Entry> read_entries(Decoder& in) {
  if (Decoder ahead = in; (ahead.get<uint32_t>() & packed_flag) == 0)
    return in.get_vector<EpochHistory::Entry>();
  std::vector<EpochHistory::Entry> entries;
  EpochHistory::Entry entry{};
  for (uint32_t left = in.get<uint32_t>() & ~packed_flag; left > 0 && in.ok(); --left) {
    entry.epoch = Epoch{raw(entry.epoch) + get_varint(in)};
    entry.start = Lsn{raw(entry.start) + get_varint(in)};
    entries.push_back(entry);
  }
  return entries;
}

void write_members(Encoder& out, const Members& members) {
  out.put(static_cast<uint8_t>(members.size()));
  for (const io::Address& member : members) write_field(out, member);
}

void read_members(Decoder& in, Members& members) {
  members.resize(in.get<uint8_t>());
  for (io::Address& member : members) read_field(in, member);
}

}  // namespace

void write_field(Encoder& out, const io::Address& value) { out.put_sized(value.host).put(value.port); }
void write_field(Encoder& out, const Lineage& value) { out.put(value.history).put_vector(value.timelines); }

void write_field(Encoder& out, const EpochHistory& value) {
  std::string packed;
  EpochHistory::Entry before{};
  for (const EpochHistory::Entry& entry : value.entries) {
    put_varint(packed, raw(entry.epoch) - raw(before.epoch));
    put_varint(packed, raw(entry.start) - raw(before.start));
    before = entry;
  }
  out.put(static_cast<uint32_t>(value.entries.size()) | packed_flag).put_raw(packed);
}

void write_field(Encoder& out, const Membership& value) {
  out.put(value.epoch).put(value.version);
  for (const Members* members : {&value.voters, &value.proposed, &value.incoming})
    write_members(out, *members);
  for (const io::Address& seat : value.everyone()) out.put(value.id_at(seat));
  out.put_vector(value.retired).put_sized(value.signature);
}

void read_field(Decoder& in, io::Address& value) {
  value.host = in.get_sized();
  value.port = in.get<uint16_t>();
  if (value.host.size() > longest_host_name) in.fail();
}

void read_field(Decoder& in, EpochHistory& value) {
  value.entries = read_entries(in);
  if (!value.is_valid()) in.fail();
  if (value.entries.empty()) return;
  if (raw(value.last_epoch()) > greatest_field_number ||
      raw(value.entries.back().start) > greatest_field_number) {
    in.fail();
  }
}

void read_field(Decoder& in, Lineage& value) {
  value = {in.get<log::TimelineId>(), in.get_vector<Lineage::Timeline>()};
  if (value.is_valid() && raw(value.timelines.back().start) <= greatest_field_number) return;
  value = {};
  in.fail();
}

void read_field(Decoder& in, Membership& value) {
  read_field(in, value.epoch);
  value.version = in.get<uint64_t>();
  for (Members* members : {&value.voters, &value.proposed, &value.incoming}) read_members(in, *members);
  if (!value.is_valid() || value.version > greatest_field_number) return in.fail();
  for (const io::Address& seat : value.everyone()) {
    if (const auto id = in.get<NodeId>(); id != no_node) value.ids[seat] = id;
  }
  value.retired = in.get_vector<NodeId>();
  value.signature = in.get_sized();
  if (value.signature.size() > longest_signature) in.fail();
}

}  // namespace spillway
