// This is a stored format. The log takes the bytes of a row from the first that changes to the last, both old and
// new. So a summary that has grown leaves its beginning in place, and the bytes that change with it come next.
//
//   Bytes  Field
//   8      The session
//          The changes, then the summary
//   16     Answered and replied, a byte of each in turn, from the lowest
//   2      The size of the changes
//   1      Flags
//   1      The lower bits of the standing
#include "pgwire/trunk/outcome.h"

#include <array>

#include "base/codec.h"

namespace spillway::pgwire::trunk {
namespace {

constexpr uint8_t answer_flag = 1;
constexpr uint8_t unnamed_flag = 2;

}  // namespace

void Outcome::encode(std::string& row) const {
  const auto flags =
      static_cast<uint8_t>((has_answer ? answer_flag : 0) | (has_lost_unnamed ? unnamed_flag : 0));
  std::array<uint8_t, 2 * sizeof answered> offsets{};
  for (size_t byte = 0; byte < sizeof answered; ++byte) {
    offsets[2 * byte] = static_cast<uint8_t>(answered >> 8 * byte);
    offsets[2 * byte + 1] = static_cast<uint8_t>(replied >> 8 * byte);
  }
  Encoder(row).put(session).put_raw(changes).put_raw(summary).put(offsets);
  Encoder(row)
      .put(static_cast<uint16_t>(changes.size()))
      .put(flags)
      .put(static_cast<uint8_t>(standing.to_bits()));
}

std::optional<Outcome> Outcome::decode(Bytes row) {
  if (row.size() < fixed_bytes) return std::nullopt;
  Decoder in(row);
  Outcome outcome{.session = in.get<SessionId>()};
  const Bytes both = in.get_raw(row.size() - fixed_bytes);
  for (size_t byte = 0; byte < sizeof answered; ++byte) {
    outcome.answered |= uint64_t{in.get<uint8_t>()} << 8 * byte;
    outcome.replied |= uint64_t{in.get<uint8_t>()} << 8 * byte;
  }
  const size_t change_bytes = in.get<uint16_t>();
  if (change_bytes > both.size()) return std::nullopt;
  outcome.changes = both.substr(0, change_bytes);
  outcome.summary = both.substr(change_bytes);
  const auto flags = in.get<uint8_t>();
  outcome.has_answer = (flags & answer_flag) != 0;
  outcome.has_lost_unnamed = (flags & unnamed_flag) != 0;
  outcome.standing = Standing::from_bits(in.get<uint8_t>());
  outcome.standing.is_untouched = outcome.standing.transaction == Standing::Transaction::block;  // Chained.
  return outcome;
}

}  // namespace spillway::pgwire::trunk
