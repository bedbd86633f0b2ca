// What a primary and a memory node say to each other, over an io::Channel. protocol.cc
// has the formats. After hello and welcome, every request gets one reply, in order, with one answer
// for each of its operations. An empty request is a ping. Decoders accept any bytes.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/codec.h"
#include "base/ids.h"
#include "base/units.h"
#include "io/channel/channel.h"
#include "memory/holder.h"
#include "page/page.h"
#include "page/transfer/protocol.h"

namespace spillway::memory {

inline constexpr uint64_t protocol_version = 7;

// A request ends with the operation that reaches either bound, which bounds its reply too.
inline constexpr size_t max_request_bytes = 256 * KiB;
inline constexpr size_t max_fetches_per_request = 64;
inline constexpr io::ChannelLimits channel_limits{.message_bytes = 2 * MiB, .send_queue_bytes = 512 * KiB};

enum class MessageKind : io::MessageType {
  hello = 1,
  welcome,
  refusal,  // The reason, as text. The node then hangs up.
  request,
  reply,
  guest_hello,  // From a standby that only fetches, from a pool that is not its own.
};

// Random, and new at each start of a node (R3).
enum class Incarnation : uint64_t {};

// Its attachment is the lineage of the primary's log.
struct Hello {
  uint64_t version = protocol_version;
  Epoch epoch{};
};

struct Occupancy {
  uint64_t held_pages = 0;
  uint64_t capacity_pages = 0;  // An estimate, once it compresses.
  uint64_t touched_slots = 0;   // A list of the slots below this one names every page that stays in its slot.
  uint64_t is_leaving = 0;      // It is about to stop, and would like its pages moved to the other nodes.
};

struct Welcome {
  Incarnation incarnation{};
  Incarnation predecessor{};  // Whose pages it has kept, if any.
  Occupancy occupancy;
  uint64_t keeps_pages = 0;  // When its process ends.
};

enum class Action : uint8_t {
  fetch = 1,  // The body is empty, or names the keys of a slice. The copy may be newer than `version`.
  probe,      // A fetch that returns no bytes. It also ends the wait for a page that has not come.
  park,       // The body is the sealed page.
  apply,      // The body is a redo record, whose LSN is `version`.
  drop,       // Unless the copy is newer than `version`.
  await,      // The body is an Announcement. Another node will deliver the page, unless `version` is here.
  list,       // `page` is the number of a slot. The copy is a ListedPage for each page from there on.
};

struct Announcement {
  page::Ticket ticket{};
  // The node only repeats it to a fetch that comes too soon, so that the primary need not remember it.
  Holder old_holder;
  std::array<uint16_t, 3> reserved{};
};

inline constexpr size_t slots_per_list = 128;  // Each may have eight pages.

struct ListedPage {
  PageId id;
  Lsn version;
};

// These count toward max_fetches_per_request.
constexpr bool returns_bytes(Action action) { return action == Action::fetch || action == Action::list; }

struct Operation {
  Action action{};
  PageId page{};
  Lsn version{};
  Bytes body;
  uint64_t tag = 0;          // Of a fetch. It is not sent, but the listener gets it back.
  bool is_for_scan = false;  // Of a fetch. It then gives the node no reason to keep the page.

  size_t encoded_size() const;
};

enum class Outcome : uint8_t {
  done = 1,
  absent,
  other_version,  // For a write: the node keeps its newer copy (R3).
  damaged,        // Or it has missed a record. The node no longer holds it.
  awaited,        // For a fetch: the page is on its way. The copy is the announcement's old holder.
};

// A reply's payload is an Occupancy and the answers. Their copies follow in the attachment: a
// sealed page, or a slice, which is always shorter.
struct Answer {
  Outcome outcome{};
  uint8_t reserved = 0;
  uint16_t copy_size = 0;
};

static_assert(Plain<Hello> && Plain<Welcome> && Plain<Answer> && sizeof(Answer) == 4);

void write_operation(std::string& request, const Operation& operation);
// Nothing at the end of the request, or if `request` fails.
std::optional<Operation> read_operation(Decoder& request);

// Walks a request and its reply side by side. Answers before a flaw in the reply have been visited.
using AnswerVisitor = absl::FunctionRef<void(const Operation&, Outcome, Bytes copy)>;
Result<Occupancy> read_reply(Bytes request, const io::Message& reply, AnswerVisitor visit);

// The body of a fetch for a slice.
using KeysBody = absl::InlinedVector<char, 128>;
KeysBody write_keys(page::KeySpan keys, bool includes_upper);
std::optional<page::KeySpan> read_keys(Bytes body);

// `copies` ends with the answer to `fetch`, which begins at `start`. If that is a slice of just the version and
// the keys that were asked for, they are left out of it. Its checksum still covers them.
void abridge_slice(const Operation& fetch, std::string& copies, size_t start);
// The copy as it was before that. `room` may hold it.
Bytes unabridged(const Operation& fetch, Bytes copy, std::string& room);

// False unless `copy` passes its checksum and is of a kind that `fetch` allows. Which page and which
// version it is, the caller has yet to check.
bool read_copy(const Operation& fetch, Bytes copy, page::Page& out);

template <Plain Body>
Result<Body> read_greeting(const io::Message& message, MessageKind expected) {
  Decoder in(message.payload);
  const auto body = in.get<Body>();
  if (message.type != io::type_of(expected)) in.fail();
  RETURN_IF_ERROR(in.finish("greeting between a primary and a memory node"));
  return body;
}

}  // namespace spillway::memory
