// Trunk carries many clients' streams over one link. It belongs to one worker.
//   TK1. A frame reaches only the stream that has its id. An id is not given again while the primary may still
//        send frames for it (N10).
//   TK2. A cancel request's connection stays open until the request can do no more, so that it never hits a
//        statement which its client sends afterwards.
//   TK3. A new primary gets the sessions of clients that wait at once, and the idle ones bit by bit. So thousands
//        of those delay no payment.
//   TK4. It writes to a few clients in each turn of the worker, and first to those for whom others wait. So the next
//        requests of the first are on their way while the last of a large commit group get their replies.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <queue>
#include <set>
#include <vector>

#include "gateway/stream.h"

namespace spillway::gateway {

class Trunk final : private PrimaryLink::Listener {
 public:
  Trunk(Shared& shared, uint16_t index, std::function<void(const frames::Welcome&)> on_welcome);
  // Its clients' tasks must have ended.
  ~Trunk() override;

  uint16_t index() const { return index_; }
  size_t stream_count() const { return stream_count_; }

  // Returns when the client has gone, or has been given its last reply.
  void serve(const Client& client);
  // `stream` is given if the key belongs to one of this trunk.
  void cancel(CancelKey key, std::optional<frames::StreamId> stream);
  void end_streams_between_transactions();

 private:
  struct Slot {
    Stream* stream = nullptr;
    bool awaits_closed = false;  // TK1.
    bool is_unsettled = false;
  };

  void on_connected(const frames::Welcome& welcome) override;
  void on_frames(std::span<const frames::PrimaryFrame> batch) override;
  void on_disconnected() override;

  void route(const frames::Cancelled& frame) { cancels_.erase(frame.tag); }
  void route(const frames::Welcome& /*frame*/) {}
  void route(const frames::Refusal& /*frame*/) {}
  void route(const frames::Summary& /*frame*/) {}  // The link has made a Reply of it.
  void route(const auto& frame);

  void settle(uint32_t id);
  void settle_some();
  void settle_the_rest();
  void cancel_for_another_gateway(CancelKey key, io::Deadline deadline);
  bool send_cancel(CancelKey key, io::Deadline deadline);
  void keep_watch();
  void attach_held_streams();
  void note_liveness();
  void for_each_stream(auto&& visit);
  Stream* find(frames::StreamId id) const;
  std::optional<uint32_t> take_free_id();

  Shared& shared_;
  const uint16_t index_;
  const std::function<void(const frames::Welcome&)> on_welcome_;
  std::vector<Slot> slots_;
  std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> free_ids_;
  std::deque<uint32_t> unsettled_;
  io::Wakeup has_unsettled_;
  size_t stream_count_ = 0;
  bool is_live_ = false;
  bool has_held_streams_ = false;  // Although it is connected.
  std::set<uint64_t> cancels_;     // The tags of those that the primary has yet to answer.
  uint64_t last_cancel_tag_ = 0;
  uint64_t lost_connections_ = 0;
  io::Instant others_have_resumed_at_{};
  io::Signal changed_;
  PrimaryLink link_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::gateway
