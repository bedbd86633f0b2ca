// The messages. Sizes in brackets are in bytes, and numbers are little-endian.
//
//   Type           From     Payload                                  Attachment
//   1 hello        primary  protocol version (8 bytes, now 7),       the lineage of its log. The node gives
//                           epoch (8)                                up all its pages unless that includes
//                                                                    them
//   2 welcome      node     incarnation (8), the one whose pages
//                           it has kept (8), pages held (8),
//                           capacity in pages (8), slots touched
//                           (8), whether it is leaving (8),
//                           whether it keeps its pages (8)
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
// An operation is an action (1), then as varints a page id, a version and the size of its body, and then the
// body. The action's top bit is set in a scan's fetch, which is no use of the page. An answer is an outcome
// (1), a zero, and the size of its copy (2).
//
//   Action   Body                                            The node
//   1 fetch  nothing, or the keys of a slice                 gives its copy, unless that is older than
//                                                            version, in which case it gives it up
//   2 probe  nothing                                         answers as for a fetch, without the copy, and
//                                                            awaits the page no longer
//   3 park   a sealed page                                   keeps it
//   4 apply  a redo record, whose LSN is version             applies it. A format needs no earlier copy. For
//                                                            a page that it awaits, it keeps the record
//   5 drop   nothing                                         gives up its copy
//   6 await  a ticket (8), the old holder (2), six zeros     will take the page from another node, unless it
//                                                            has version already
//   7 list   nothing; the page id is the number of a slot    gives the id (8) and version (8) of each page
//                                                            in the next 128 slots
//
// The outcomes are 1 done, 2 absent, 3 another version, 4 damaged, and 5 awaited, whose copy is the old
// holder. A copy that fails its checksums, or that has missed a record, is answered as damaged and given up.
//
// The keys of a slice begin with a varint, which is twice the size of the lower key, and one more if the
// upper key begins with the lower. Then come the lower key, unless that is so, and the upper.
//
// A copy of 16,384 bytes is a sealed page. A shorter one is the image of a slice. The node gives the whole
// page when a slice was not asked for, when the page is not a leaf, when none of the keys lies inside its
// fences, or when the slice would be no smaller. If that is since the keys take in all entries of a leaf, which is
// not nearly full, it comes as an image too. A slice of just the version and the keys that were asked for
// is abridged: the checksum of its whole image (4), a two, its absent bytes (2), its root (4) and its entries.
//
// A message of another type, size or version, or a request that does not parse, gets a refusal. None of that
// request is done, and other connections go on. A reply that does not match its request makes the primary
// hang up and connect again; its open fetches go to storage.
#include "memory/protocol.h"

#include <array>

#include "base/varint.h"
#include "page/page_editor.h"

namespace spillway::memory {
namespace {

struct OperationHead {
  Action action : 7;
  bool is_for_scan : 1;
};

using OperationHeader = std::array<char, sizeof(OperationHead) + 3 * max_varint_bytes>;

Bytes encode_header(const Operation& operation, OperationHeader& room) {
  char* end = copy_bytes(room.data(), bytes_of(OperationHead{operation.action, operation.is_for_scan}));
  for (const uint64_t number : {raw(operation.page), raw(operation.version), operation.body.size()})
    end = put_varint(end, number);
  return {room.data(), end};
}

struct [[gnu::packed]] AbridgedHeader {
  static constexpr uint8_t mark_of_abridgement = 2;

  uint32_t checksum;
  uint8_t mark = mark_of_abridgement;  // Where an image says whether it is a slice.
  uint16_t absent_bytes;
  RootId root;
};

// What precedes the entries in the image of a slice that is just what was asked for.
void write_expected_start(const Operation& fetch, page::KeySpan keys, AbridgedHeader header, Encoder out) {
  out.put(page::ImageHeader{.checksum = header.checksum,
                            .is_slice = 1,
                            .is_quarantined = 0,
                            .absent_bytes = header.absent_bytes,
                            .id = fetch.page,
                            .lsn = fetch.version});
  page::write_shape(out, {.root = header.root, .fences = keys});
}

}  // namespace

size_t Operation::encoded_size() const {
  OperationHeader room;
  return encode_header(*this, room).size() + body.size();
}

void write_operation(std::string& request, const Operation& operation) {
  OperationHeader room;
  Encoder(request).put_raw(encode_header(operation, room)).put_raw(operation.body);
}

std::optional<Operation> read_operation(Decoder& request) {
  if (request.at_end()) return std::nullopt;
  const auto head = request.get<OperationHead>();
  const PageId page{get_varint(request)};
  const Lsn version{get_varint(request)};
  const Bytes body = request.get_raw(get_varint(request));
  if (head.action < Action::fetch || head.action > Action::list) request.fail();
  if (!request.ok()) return std::nullopt;
  return Operation{head.action, page, version, body, /*tag=*/0, head.is_for_scan};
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
  const bool shares_bytes = keys.upper.starts_with(keys.lower);
  KeysBody body(max_varint_bytes + keys.lower.size() + keys.upper.size() + 1);
  char* end = put_varint(body.data(), 2 * keys.lower.size() + (shares_bytes ? 1 : 0));
  end = copy_bytes(shares_bytes ? end : copy_bytes(end, keys.lower), keys.upper);
  // The key that follows `upper` is `upper` and a zero.
  body.resize(end - body.data() + (includes_upper ? 1 : 0));
  return body;
}

std::optional<page::KeySpan> read_keys(Bytes body) {
  Decoder in(body);
  const uint64_t code = get_varint(in);
  const Bytes both = in.rest();
  const Bytes lower = in.get_raw(code / 2);
  return in.ok() ? std::optional(page::KeySpan{lower, code % 2 == 1 ? both : in.rest()}) : std::nullopt;
}

void abridge_slice(const Operation& fetch, std::string& copies, size_t start) {
  const size_t size = copies.size() - start;
  const std::optional<page::KeySpan> keys = read_keys(fetch.body);
  if (size == page::page_bytes || !keys) return;
  Decoder image(Bytes(copies).substr(start));
  const auto header = image.get<page::ImageHeader>();
  const AbridgedHeader abridged{
      .checksum = header.checksum, .absent_bytes = header.absent_bytes, .root = image.get<RootId>()};
  write_expected_start(fetch, *keys, abridged, Encoder(copies));  // For a moment, in place of a buffer.
  const Bytes expected = Bytes(copies).substr(start + size);
  const size_t known_bytes = Bytes(copies).substr(start, size).starts_with(expected) ? expected.size() : 0;
  copies.resize(start + size);
  if (known_bytes > 0) copies.replace(start, known_bytes, bytes_of(abridged));
}

Bytes unabridged(const Operation& fetch, Bytes copy, std::string& room) {
  Decoder in(copy);
  const auto header = in.get<AbridgedHeader>();
  const std::optional<page::KeySpan> keys = read_keys(fetch.body);
  if (copy.size() == page::page_bytes || header.mark != AbridgedHeader::mark_of_abridgement || !keys)
    return copy;
  room.clear();
  room.reserve(2 * sizeof(page::ImageHeader) + 2 * fetch.body.size() + copy.size());
  write_expected_start(fetch, *keys, header, Encoder(room));
  return room.append(in.rest());
}

bool read_copy(const Operation& fetch, Bytes copy, page::Page& out) {
  if (std::string room; copy.size() != page::page_bytes)
    return !fetch.body.empty() && out.read_image(unabridged(fetch, copy, room)).ok();
  copy_bytes(out.data(), copy);
  return out.verify().ok() && !out.is_slice();
}

}  // namespace spillway::memory
