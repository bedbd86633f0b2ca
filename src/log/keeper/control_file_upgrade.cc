// Reads the control files of 0.1.0 to 0.4.0. The keeper draws an id if it has none, and saves the file anew
// before it answers anybody, and a crash on the way leaves the old or the new state (C1).
#include "log/keeper/control_file.h"
#include "log/protocol/encoding.h"

namespace spillway::log {
namespace {

// In the size of a membership's second list, it says that the list is `proposed` and not `incoming`.
constexpr uint8_t proposed_flag = 0x80;
constexpr uint32_t first_version_with_ids = 3;
// Its release could not read the redo that the log may hold since.
constexpr uint32_t first_version_with_this_layout = 5;

Members read_addresses(Decoder& in, size_t count) {
  Members members(count);
  for (io::Address& member : members) read_field(in, member);
  return members;
}

// It has neither ids nor a signature. The first writer adds both.
Membership read_older_membership(Decoder& in) {
  Membership membership;
  read_field(in, membership.epoch);
  membership.version = in.get<uint32_t>();
  if (in.get<uint32_t>() != 0) in.fail();
  membership.voters = read_addresses(in, in.get<uint8_t>());
  const auto size = in.get<uint8_t>();
  ((size & proposed_flag) != 0 ? membership.proposed : membership.incoming) =
      read_addresses(in, size & ~proposed_flag);
  if (!membership.is_valid()) in.fail();
  return membership;
}

}  // namespace

Result<ControlState> decode_older_state(Bytes bytes, uint32_t version, std::string_view what) {
  if (version >= first_version_with_this_layout) return decode_fields<ControlState>(bytes, what);
  if (version >= first_version_with_ids)  // It lacks only the last field.
    return decode_fields<ControlState>(std::string(bytes) + std::string(sizeof(Lsn), '\0'), what);
  Decoder in(bytes);
  const auto read = [&](auto&... fields) { (read_field(in, fields), ...); };
  ControlState state;
  AcceptorState& acceptor = state.acceptor;
  read(state.segment_bytes, acceptor.promised, acceptor.promised_to, acceptor.history);
  acceptor.membership = read_older_membership(in);
  read(acceptor.self, acceptor.incomplete, state.start, state.durable, state.base);
  if (version > 1) read(acceptor.lineage, state.cuts);
  RETURN_IF_ERROR(in.finish(what));
  if (version == 1) state.cuts = Cuts::implied_by(acceptor.history, state.start);
  return state;
}

}  // namespace spillway::log
