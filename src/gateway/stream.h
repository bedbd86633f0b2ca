// Stream is one client: its socket, and all that it takes to carry its session to another primary. It belongs
// to its trunk's worker.
//   ST1. The client's bytes reach a primary a second time only from where that primary has said, in Resumed. So
//        the primary alone decides whether a request runs.
//   ST2. A login is begun again only if the client has had no reply. Until then, only its startup packet is sent.
//   ST3. If the gateway ends a connection while a primary may have an unanswered request, or a commit lacks its
//        ReadyForQuery, it says 08007. That includes a request that was sent right behind the login.
//   ST4. It holds at most reply_window_bytes of replies.
#pragma once

#include <optional>
#include <string>

#include "gateway/farewell.h"
#include "gateway/primary_link.h"
#include "gateway/reply_buffer.h"
#include "gateway/request_buffer.h"
#include "io/lobby.h"
#include "pgwire/trunk/saved_session.h"

namespace spillway::gateway {

struct Client {
  io::Socket& socket;
  bool is_encrypted = false;
  std::string startup_packet;
  std::optional<io::Lobby::Stay>& stay;  // The stream ends it once the client has logged in.
};

class Stream {
 public:
  static constexpr uint64_t reply_window_bytes = 128 * KiB;

  Stream(Shared& shared, PrimaryLink& link, StreamPlace place, const Client& client);
  ~Stream();

  // Returns when the stream has ended. The client may have replies left to take.
  void read_requests();
  void finish_replies() { replies_.finish(); }

  // The rest never suspends.

  // It waits for attach().
  bool is_held() const { return phase_ == Phase::held; }
  bool is_resuming() const { return phase_ == Phase::resuming; }
  bool has_ended() const { return phase_ == Phase::ended; }
  bool awaits_answer() const { return requests_.end() > answered_; }
  // The present connection's primary knows its id, and has not sent Closed.
  bool is_known_to_primary() const { return is_known_to_primary_; }
  bool has_key(CancelKey key) const { return key_ == key; }

  // Opens or resumes it on the link's connection.
  void attach();
  // The primary has lost the session.
  void detach();
  // While it gets no service. It ends the stream once that has lasted for hold_timeout.
  void note_outage(io::Instant now);
  void note_end_of_outage() { waits_since_.reset(); }
  void note_cancel_request() { cancelled_ = requests_.end(); }
  void end_between_transactions();
  void end(Farewell farewell);

  void take(const frames::Admitted& frame);
  void take(const frames::Resumed& frame);
  void take(const frames::Reply& frame);
  void take(const frames::Mark& frame);
  void take(const frames::Closed& frame);
  void take(const frames::Probe& frame);
  void take(const frames::Credit& frame);
  // After a batch of frames.
  void settle();

 private:
  enum class Phase : uint8_t { held, resuming, flowing, ended };

  // The last Mark.
  struct Bookmark {
    std::string note;
    uint64_t reply_offset = 0;
    bool has_committed = false;
  };

  void open();
  void resume();
  void await_credit();
  void send_requests();
  uint64_t end_of_login_messages() const;
  void acknowledge_replies();
  bool is_in_doubt() const;
  ClientState client_state() const;
  void note_client_has_left();
  void note_progress_of_replies();
  void end_with(Bytes last_message);
  void set_phase(Phase phase);
  void set_in_flight(bool is_in_flight);

  Shared& shared_;
  PrimaryLink& link_;
  const StreamPlace place_;
  const Client& client_;
  Phase phase_ = Phase::ended;
  bool is_known_to_primary_ = false;
  bool is_in_flight_ = false;  // As the link has counted it.
  bool has_client_left_ = false;
  bool has_sent_close_ = false;
  bool is_copying_ = false;
  bool is_in_transaction_ = false;
  bool owes_ready_ = false;  // Replies have come since the last ReadyForQuery, as after a Flush.
  bool is_draining_ = false;

  RequestBuffer requests_;
  uint64_t request_limit_ = 0;
  uint64_t answered_ = 0;
  uint64_t cancelled_ = 0;
  uint64_t reply_limit_ = 0;
  uint64_t acknowledged_ = 0;
  size_t challenges_ = 0;
  std::optional<Bookmark> bookmark_;
  frames::SavedSession saved_;
  std::optional<CancelKey> key_;
  std::optional<io::Instant> waits_since_;
  io::Signal changed_;
  ReplyBuffer replies_;  // Last, since its task calls back.
};

}  // namespace spillway::gateway
