// The messages. Sizes in brackets are in bytes, and numbers are little-endian.
//
//   Type           From     Payload                                  Attachment
//   1 hello        primary  protocol version (8 bytes, now 5),       the lineage of its log. The node gives
//                           epoch (8)                                up all its pages unless that includes
//                                                                    them
//   2 welcome      node     incarnation (8), the one whose pages
//                           it has kept (8), pages held (8),
//                           capacity in pages (8), slots touched
//                           (8), whether it is leaving (8)
//   3 refusal      node     the reason, as text; then it hangs up
//   4 request      primary  operations; none makes it a ping
//   5 reply        node     pages held (8), capacity (8), slots      the copies, end to end
//                           touched (8), whether it is leaving (8),
//                           an answer for each operation
//   6 guest hello  standby  as for hello                             as for hello. A guest may only fetch,
//                                                                    gets a copy of any version, and changes
//                                                                    nothing on the node
//
// Requests are pipelined. Each gets one reply, in order, and its operations are done in order. A request has
// at most 64 fetches and lists, and the primary ends it once it reaches 256 KiB.
//
// An operation is a page id (8), a version (8), the size of its body (4), an action (1), whether it is a
// scan's fetch and so no use of the page (1), two zeros and the body. An answer is an outcome (1), a zero,
// and the size of its copy (2).
//
//   Action   Body                                            The node
//   1 fetch  nothing, or the keys of a slice: size of the    gives its copy, unless that is older than
//            lower key (4), lower key, upper key             version, in which case it gives it up
//   2 probe  nothing                                         answers as for a fetch, without the copy, and
//                                                            awaits the page no longer
//   3 park   a sealed page                                   keeps it
//   4 apply  a redo record, whose LSN is version             applies it. A format needs no earlier copy. For
//                                                            a page that it awaits, it keeps the record
//   5 drop   nothing                                         gives up its copy
//   6 await  a ticket (8), the old holder (2), six zeros     will take the page from another node, unless it
//                                                            has version already
//   7 list   nothing; the page id is the number of a slot    gives the id (8) and version (8) of the page in
//                                                            each of the next 512 slots that is in use
//
// The outcomes are 1 done, 2 absent, 3 another version, 4 damaged, and 5 awaited, whose copy is the old
// holder. A copy that fails its checksums, or that has missed a record, is answered as damaged and given up.
//
// A copy of 16,384 bytes is a sealed page. A shorter one is the image of a slice. The node gives the whole
// page when a slice was not asked for, when the page is not a leaf, when none of the keys lies inside its
// fences, or when the slice would be no smaller.
//
// A message of another type, size or version, or a request that does not parse, gets a refusal. None of that
// request is done, and other connections go on. A reply that does not match its request makes the primary
// hang up and connect again; its open fetches go to storage.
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
