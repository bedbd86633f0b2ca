// This is a stored format. The log takes only the bytes of a row that change, so the two offsets lie together and
// have a fixed width.
//
//   Bytes  Field
//   8      The session
//   1      Flags
//   1      The standing
//          The summary and the changes, each after its length
//   8      Answered
//   8      Replied
#include "pgwire/trunk/outcome.h"

#include "pgwire/trunk/fields.h"

namespace spillway::pgwire::trunk {
namespace {

constexpr uint8_t answer_flag = 1;
constexpr uint8_t unnamed_flag = 2;

}  // namespace

void Outcome::encode(std::string& row) const {
  const auto flags =
      static_cast<uint8_t>((has_answer ? answer_flag : 0) | (has_lost_unnamed ? unnamed_flag : 0));
  Encoder(row).put(session).put(flags).put(standing.to_byte());
  put_field(row, summary);
  put_field(row, changes);
  Encoder(row).put(answered).put(replied);
}

std::optional<Outcome> Outcome::decode(Bytes row) {
  Decoder in(row);
  Outcome outcome{.session = in.get<SessionId>()};
  const auto flags = in.get<uint8_t>();
  outcome.has_answer = (flags & answer_flag) != 0;
  outcome.has_lost_unnamed = (flags & unnamed_flag) != 0;
  outcome.standing = Standing::from_byte(in.get<uint8_t>());
  get_field(in, outcome.summary);
  get_field(in, outcome.changes);
  outcome.answered = in.get<uint64_t>();
  outcome.replied = in.get<uint64_t>();
  return in.finish("outcome").ok() ? std::optional(outcome) : std::nullopt;
}

}  // namespace spillway::pgwire::trunk
