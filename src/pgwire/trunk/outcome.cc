// This is a stored format. The log takes only the bytes of a row that change. So a summary that has grown leaves
// its beginning in place, and the numbers have a fixed width.
//
//   Bytes  Field
//   8      The session
//          The summary, then the changes
//   2      The size of the summary
//   1      Flags
//   1      The standing
//   8      Answered
//   8      Replied
#include "pgwire/trunk/outcome.h"

#include "base/codec.h"

namespace spillway::pgwire::trunk {
namespace {

constexpr size_t fixed_bytes = 28;
constexpr uint8_t answer_flag = 1;
constexpr uint8_t unnamed_flag = 2;

}  // namespace

void Outcome::encode(std::string& row) const {
  const auto flags =
      static_cast<uint8_t>((has_answer ? answer_flag : 0) | (has_lost_unnamed ? unnamed_flag : 0));
  Encoder(row).put(session).put_raw(summary).put_raw(changes).put(static_cast<uint16_t>(summary.size()));
  Encoder(row).put(flags).put(standing.to_byte()).put(answered).put(replied);
}

std::optional<Outcome> Outcome::decode(Bytes row) {
  if (row.size() < fixed_bytes) return std::nullopt;
  Decoder in(row);
  Outcome outcome{.session = in.get<SessionId>()};
  const Bytes both = in.get_raw(row.size() - fixed_bytes);
  const size_t summary_bytes = in.get<uint16_t>();
  if (summary_bytes > both.size()) return std::nullopt;
  outcome.summary = both.substr(0, summary_bytes);
  outcome.changes = both.substr(summary_bytes);
  const auto flags = in.get<uint8_t>();
  outcome.has_answer = (flags & answer_flag) != 0;
  outcome.has_lost_unnamed = (flags & unnamed_flag) != 0;
  outcome.standing = Standing::from_byte(in.get<uint8_t>());
  outcome.answered = in.get<uint64_t>();
  outcome.replied = in.get<uint64_t>();
  return outcome;
}

}  // namespace spillway::pgwire::trunk
