#include "memory/protocol.h"

#include <array>

namespace spillway::memory {
namespace {

struct OperationHeader {
  PageId page;
  Lsn version;
  uint32_t body_size;
  Action action;
  std::array<uint8_t, 3> reserved;
};

static_assert(sizeof(OperationHeader) == 24);

}  // namespace

size_t Operation::encoded_size() const { return sizeof(OperationHeader) + body.size(); }

void write_operation(std::string& request, const Operation& operation) {
  const OperationHeader header{.page = operation.page,
                               .version = operation.version,
                               .body_size = static_cast<uint32_t>(operation.body.size()),
                               .action = operation.action};
  Encoder(request).put(header).put_raw(operation.body);
}

std::optional<Operation> read_operation(Decoder& request) {
  if (request.at_end()) return std::nullopt;
  const auto header = request.get<OperationHeader>();
  const Bytes body = request.get_raw(header.body_size);
  if (header.action < Action::fetch || header.action > Action::drop) request.fail();
  if (!request.ok()) return std::nullopt;
  return Operation{header.action, header.page, header.version, body};
}

}  // namespace spillway::memory
