#include "memory/protocol.h"

#include <array>

namespace spillway::memory {
namespace {

struct OperationHeader {
  PageId page;
  Lsn version;
  uint32_t body_size;
  Action action;
  uint8_t is_for_scan;
  std::array<uint8_t, 2> reserved;
};

static_assert(sizeof(OperationHeader) == 24);

}  // namespace

size_t Operation::encoded_size() const { return sizeof(OperationHeader) + body.size(); }

void write_operation(std::string& request, const Operation& operation) {
  const OperationHeader header{.page = operation.page,
                               .version = operation.version,
                               .body_size = static_cast<uint32_t>(operation.body.size()),
                               .action = operation.action,
                               .is_for_scan = operation.is_for_scan};
  Encoder(request).put(header).put_raw(operation.body);
}

std::optional<Operation> read_operation(Decoder& request) {
  if (request.at_end()) return std::nullopt;
  const auto header = request.get<OperationHeader>();
  const Bytes body = request.get_raw(header.body_size);
  if (header.action < Action::fetch || header.action > Action::list) request.fail();
  if (!request.ok()) return std::nullopt;
  return Operation{header.action, header.page, header.version, body, /*tag=*/0, header.is_for_scan != 0};
}

Result<Occupancy> read_reply(Bytes request, const io::Message& reply, AnswerVisitor visit) {
  Decoder operations(request);
  Decoder answers(reply.payload);
  Decoder copies(reply.attachment);
  const auto occupancy = answers.get<Occupancy>();
  while (const std::optional<Operation> operation = read_operation(operations)) {
    const auto answer = answers.get<Answer>();
    const Bytes copy = copies.get_raw(answer.copy_size);
    if (!answers.ok() || !copies.ok()) break;
    visit(*operation, answer.outcome, copy);
  }
  RETURN_IF_ERROR(answers.finish("reply from a memory node"));
  RETURN_IF_ERROR(copies.finish("pages from a memory node"));
  return occupancy;
}

KeysBody write_keys(page::KeySpan keys, bool includes_upper) {
  // The key that follows `upper` is `upper` and a zero.
  KeysBody body(sizeof(uint32_t) + keys.lower.size() + keys.upper.size() + (includes_upper ? 1 : 0));
  store(body.data(), static_cast<uint32_t>(keys.lower.size()));
  copy_bytes(copy_bytes(body.data() + sizeof(uint32_t), keys.lower), keys.upper);
  return body;
}

std::optional<page::KeySpan> read_keys(Bytes body) {
  Decoder in(body);
  const Bytes lower = in.get_sized();
  return in.ok() ? std::optional(page::KeySpan{lower, in.rest()}) : std::nullopt;
}

bool read_copy(const Operation& fetch, Bytes copy, page::Page& out) {
  if (copy.size() != page::page_bytes) return !fetch.body.empty() && out.read_image(copy).ok();
  copy_bytes(out.data(), copy);
  return out.verify().ok() && !out.is_slice();
}

}  // namespace spillway::memory
