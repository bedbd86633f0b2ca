// Trunk is the primary's end of one connection from a gateway. It hands each frame to its stream. It belongs to
// one worker, but for the methods that say otherwise.
//   TR1. It takes no frame before every session of the gateway's earlier connections with that index has ended.
//        So no request can commit after a successor has looked for its outcome.
//   TR2. It never waits for a stream, so no client delays another, or a cancel request.
//   TR3. A frame that breaks the protocol ends the connection. What a client sends can end only its own stream.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <unordered_map>

#include "io/tasks/signal.h"
#include "io/tasks/sync.h"
#include "pgwire/trunk/outbox.h"
#include "pgwire/trunk/stream.h"
#include "pgwire/trunk/term.h"

namespace spillway::pgwire::trunk {

// A connection is dropped on which nothing has been heard for so long. Locks are freed much sooner (N13).
inline constexpr io::Duration longest_silence = std::chrono::seconds(60);

class Trunk : public std::enable_shared_from_this<Trunk> {
 public:
  Trunk(Term& term, io::Channel& channel, const Hello& hello, size_t worker)
      : term_(term),
        gateway_(hello.gateway),
        index_(hello.index),
        gateway_address_(channel.peer()),
        worker_(worker),
        channel_(&channel) {}

  // Returns when all its sessions have ended. It calls `release` once it no longer uses the channel.
  Status run(io::WorkerSet& workers, std::shared_ptr<Trunk> predecessor, absl::FunctionRef<void()> release);
  // The two stages of a switchover. The first returns when no transaction that is sent in steps is open. Whole ones
  // go on meanwhile, since the client of such a transaction may be waiting for its second connection.
  void finish_open_transactions(io::Deadline deadline);
  // Returns when no stream is busy and all replies have left. It waits beyond the deadline for as long as requests
  // were let pass, since one of those may have opened a transaction after all.
  void drain(io::Deadline deadline);

  // These are for any thread.
  void close();
  bool is_open() const { return is_open_; }
  size_t worker() const { return worker_; }
  size_t stream_count() const { return stream_count_; }

  // ---- For its streams. The first two only while that is not detached.

  Term& term() const { return term_; }
  const txn::Outcomes::Hold& outcomes() const { return outcomes_; }
  GatewayId gateway() const { return gateway_; }
  uint16_t index() const { return index_; }
  txn::TrunkName name() const { return {raw(gateway_), index_}; }
  // For how long a session that has left it is listed as absent.
  io::Instant end_of_absence() const;
  Outbox& outbox() { return outbox_; }
  bool is_draining() const { return is_draining_; }
  bool lets_whole_transaction_pass();  // While it drains.
  void count_session(bool begins);
  void forget(StreamId id);

 private:
  Status serve(io::WorkerSet& workers, const Trunk* predecessor);
  Status take_batch(Bytes batch);
  // These give false for a breach of the protocol.
  bool take(const Hello& /*hello*/) { return false; }
  bool take(const Open& open);
  bool take(const Resume& resume);
  bool take(const Data& data);
  bool take(const Cancel& cancel);
  template <typename Frame>
  bool take(const Frame& frame);
  bool is_free(StreamId id) const { return raw(id) < max_streams && !streams_.contains(id); }
  std::unique_ptr<Stream> add_stream(StreamId id, uint64_t replied, uint64_t reply_limit);

  Term& term_;
  const GatewayId gateway_;
  const uint16_t index_;
  const io::Address gateway_address_;
  const size_t worker_;
  Outbox outbox_;
  txn::Outcomes::Hold outcomes_;
  std::unordered_map<StreamId, Stream*> streams_;
  std::atomic<size_t> stream_count_ = 0;
  size_t sessions_ = 0;
  io::Signal session_ended_;
  bool is_draining_ = false;
  bool holds_all_ = false;
  io::Instant drain_began_;
  io::Duration time_of_passing_{};
  std::atomic<bool> is_open_ = true;
  Latch latch_;  // For the next one, against other threads.
  io::Channel* channel_;
  mutable io::Event has_ended_;
};

}  // namespace spillway::pgwire::trunk
