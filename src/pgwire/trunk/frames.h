// The frames on a trunk: one channel from a gateway to a database node, which carries many clients' streams
// (docs/internals/gateway.md). Each message of the channel is a batch of frames, and an empty one is a heartbeat.
//   TF1. A place in a stream is an offset: the number of bytes before it in that direction, counted from the
//        client's startup packet on. Offsets go on across failovers, and the gateway never looks for requests.
//   TF2. A receiver takes in a whole batch or nothing of it. So replies and their Mark arrive together.
//   TF3. A gateway opens with Hello, and sends no other frame before Welcome.
//   TF4. Frames point into the bytes that they were read from.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <variant>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/units.h"
#include "io/channel/channel.h"

namespace spillway::pgwire::trunk {

// The type of a message of the channel. The batch is its payload.
inline constexpr io::MessageType batch_message = 1;
// Or it is this empty one: the heartbeat, before any Welcome, of a gateway that has clients and reaches no primary.
inline constexpr io::MessageType stranded_message = 2;
inline constexpr size_t max_data_bytes = 64 * KiB;  // In one frame.
inline constexpr size_t max_state_bytes = 4 * MiB;  // Of one session. One that has more cannot be resumed.
inline constexpr io::ChannelLimits channel_limits{.message_bytes = 16 * MiB, .send_queue_bytes = 4 * MiB};
// Each end sends a heartbeat once it has sent nothing for so long.
inline constexpr io::Duration heartbeat_interval = std::chrono::milliseconds(200);
// What a gateway may send on a new stream before any Credit.
inline constexpr uint64_t first_request_limit = 16 * KiB;

// Drawn at random by each start of a gateway.
enum class GatewayId : uint64_t {};
// A stream keeps its trunk's index and its id for life. The gateway uses an id again only after Closed, or on a
// later connection of the trunk, and should prefer low ones: each has a row among the outcomes.
enum class StreamId : uint32_t {};
inline constexpr uint32_t max_streams = 1 << 17;  // Ids are below it.
inline constexpr uint16_t max_trunks = 1024;      // Of one gateway. Indexes are below it.

// ---- From the gateway

// It ends any earlier connection of the same trunk, with all its sessions. So close that one first.
struct Hello {
  GatewayId gateway{};
  uint16_t index = 0;
  Bytes name{};  // For the log.

  static auto fields(auto& f) { return std::tie(f.gateway, f.index, f.name); }
};

// A new client. Its Data begins with its startup packet, after any request for encryption.
struct Open {
  StreamId stream{};
  Bytes host{};  // The client's. It is a loopback address for a client on a Unix socket.
  uint16_t port = 0;
  bool is_encrypted = false;
  Bytes certificate_hash{};  // For channel binding. Empty if there is none.
  uint64_t reply_limit = 0;  // As in Credit.

  static auto fields(auto& f) {
    return std::tie(f.stream, f.host, f.port, f.is_encrypted, f.certificate_hash, f.reply_limit);
  }
};

// A client that has had a Mark on an earlier connection. The gateway sends no Data before Resumed. The primary
// decides what becomes of the session, and tells the client itself if that ends.
struct Resume {
  StreamId stream{};
  Bytes state{};            // SavedSession::state().
  Bytes mark{};             // Mark::note of the last one,
  uint64_t answered = 0;    // and its Mark::answered.
  uint64_t marked = 0;      // The offset in the replies at which that came.
  uint64_t received = 0;    // The offset in the replies now. The last message must be whole.
  uint64_t kept_from = 0;   // The requests before it cannot be sent again. Usually it is `answered`.
  uint64_t cancelled = 0;   // The client has asked to cancel what it had sent before this offset.
  bool is_copying = false;  // A CopyInResponse, CopyOutResponse or CopyBothResponse has come since that Mark.
  uint64_t reply_limit = 0;    // As in Credit.
  bool is_idle = false;        // No byte from `answered` on has been sent to any primary.
  bool has_committed = false;  // As in that Mark.

  static auto fields(auto& f) {
    return std::tie(f.stream, f.state, f.mark, f.answered, f.marked, f.received, f.kept_from, f.cancelled,
                    f.is_copying, f.reply_limit, f.is_idle, f.has_committed);
  }
};

// The next bytes of the client. Without any, it only acknowledges replies.
struct Data {
  StreamId stream{};
  uint64_t received = 0;  // As in Resume. No commit needs to record the replies before it any more.
  Bytes bytes{};

  static auto fields(auto& f) { return std::tie(f.stream, f.received, f.bytes); }
};

// The client will send no more. The answer is Closed, once its session has ended.
struct Close {
  StreamId stream{};
  bool is_reading = false;  // Otherwise it takes no more replies either.

  static auto fields(auto& f) { return std::tie(f.stream, f.is_reading); }
};

// A CancelRequest, for any session of the primary. Keep the client's connection open until Cancelled, or a late
// request could hit its next statement. For a stream of one's own, use its trunk, so that the order is kept.
struct Cancel {
  uint64_t tag = 0;
  uint32_t backend_id = 0;
  uint32_t secret = 0;

  static auto fields(auto& f) { return std::tie(f.tag, f.backend_id, f.secret); }
};

// The answer to a Probe: io::Socket::probe_peer() of the client.
struct Silence {
  StreamId stream{};
  uint32_t length_ms = 0;
  bool is_despite_probes = false;

  static auto fields(auto& f) { return std::tie(f.stream, f.length_ms, f.is_despite_probes); }
};

// ---- From either end

// The other end may send the stream's bytes up to this offset. A gateway's never falls. A primary's that does not
// rise takes unused credit back, and the gateway answers it with a Data without bytes.
struct Credit {
  StreamId stream{};
  uint64_t limit = 0;

  static auto fields(auto& f) { return std::tie(f.stream, f.limit); }
};

// ---- From the database node

// A standby only sends heartbeats, until it leads. A primary that stands down closes its trunks without a word to
// any client. Of two that have sent Welcome, the one with the higher epoch leads.
struct Welcome {
  Epoch epoch{};
  uint16_t workers = 0;  // That serve clients. A trunk keeps one of them busy at most.

  static auto fields(auto& f) { return std::tie(f.epoch, f.workers); }
};

// In place of Welcome.
struct Refusal {
  Bytes reason{};

  static auto fields(auto& f) { return std::tie(f.reason); }
};

// The login has succeeded. These are in the client's BackendKeyData, and stay the same for good.
struct Admitted {
  StreamId stream{};
  uint32_t backend_id = 0;
  uint32_t secret = 0;

  static auto fields(auto& f) { return std::tie(f.stream, f.backend_id, f.secret); }
};

// The gateway goes on with the client's bytes from `from`, which may be past the last Mark.
struct Resumed {
  StreamId stream{};
  uint64_t from = 0;
  uint64_t limit = 0;  // As in Credit.

  static auto fields(auto& f) { return std::tie(f.stream, f.from, f.limit); }
};

// The next bytes for the client.
struct Reply {
  StreamId stream{};
  Bytes bytes{};

  static auto fields(auto& f) { return std::tie(f.stream, f.bytes); }
};

// The replies so far are all that there is to say to the client's bytes before `answered`, which the gateway may
// forget. The session can go on from here.
struct Mark {
  StreamId stream{};
  uint64_t answered = 0;
  Bytes note{};     // For Resume. It says how the transaction stands, and how far the log had come.
  Bytes changes{};  // For SavedSession::apply(). Usually empty.
  // The request that is under way has committed a transaction (FW1 in farewell.h).
  bool has_committed = false;

  static auto fields(auto& f) { return std::tie(f.stream, f.answered, f.note, f.changes, f.has_committed); }
};

// The stream's last frame. Frames for it that are still on their way are ignored.
struct Closed {
  StreamId stream{};
  // This primary cannot say what has become of a commit, and has told the client nothing. Resume the stream as
  // after a failover. Otherwise close the client, once it has its replies.
  bool may_resume = false;

  static auto fields(auto& f) { return std::tie(f.stream, f.may_resume); }
};

struct Cancelled {
  uint64_t tag = 0;

  static auto fields(auto& f) { return std::tie(f.tag); }
};

// The session is in the way of others. Call probe_peer() on its client and answer with Silence, or stop_probing().
struct Probe {
  StreamId stream{};
  bool stops = false;

  static auto fields(auto& f) { return std::tie(f.stream, f.stops); }
};

// A frame's kind is its place here, so new ones go at the end.
using GatewayFrame = std::variant<Hello, Open, Resume, Data, Close, Cancel, Silence, Credit>;
using PrimaryFrame =
    std::variant<Welcome, Refusal, Admitted, Resumed, Reply, Mark, Closed, Cancelled, Probe, Credit>;

// These append to a batch.
void put_gateway_frame(std::string& batch, const GatewayFrame& frame);
void put_primary_frame(std::string& batch, const PrimaryFrame& frame);

// These take the next frame of a batch that is not at its end. Nothing if that is malformed.
std::optional<GatewayFrame> take_gateway_frame(Decoder& batch);
std::optional<PrimaryFrame> take_primary_frame(Decoder& batch);

}  // namespace spillway::pgwire::trunk
