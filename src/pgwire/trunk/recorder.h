// Recorder follows a session that comes through a gateway, so that another can take its place at any moment. It
// tells the gateway how the session stands after its replies, and has each commit record what the gateway may lack.
//   RC1. A checkpoint is made only between two messages, when all replies so far have a final place in the stream.
//   RC2. The outcome of a commit has all changes since the last that the gateway has acknowledged, and as many of
//        the last replies as fit, or says that it has not. So it covers the earlier requests that are in flight,
//        the failed ones too.
//   RC3. A client is never told that this node has lost the lead or the fate of a commit, since its gateway can
//        find out more. The stream is detached instead.
//   RC4. No session goes on that has been ended for good, and no request runs again that was cancelled
//        (sql/activity/stops.h).
#pragma once

#include <string>
#include <vector>

#include "pgwire/queries/connection.h"
#include "pgwire/trunk/continuation.h"
#include "pgwire/trunk/outcome.h"
#include "pgwire/trunk/stream.h"
#include "sql/session/resumption.h"
#include "txn/outcomes/outcomes.h"

namespace spillway::pgwire::trunk {

class Recorder final : private Transport::Observer, private Stream::Owner, private txn::OutcomeSource {
 public:
  // The stream is not detached, and the connection has served nothing yet. Both must outlive it.
  Recorder(Stream& stream, Transport& transport, Connection& connection, const Continuation& continuation);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder() override;

  // These two are for a session that is resumed, in this order. A failure is the client's farewell.
  [[nodiscard]] sql::Failure heed_stops(Continuation& continuation);  // RC4 and TK3.
  // Gives the connection the state of the session that it continues.
  [[nodiscard]] sql::Failure restore(const Continuation& continuation);

 private:
  // Where in the replies the last change of some kind was made.
  struct Change {
    static constexpr uint64_t never = 0;
    static constexpr uint64_t at_next_checkpoint = UINT64_MAX;

    uint64_t offset = never;
  };

  void note_arrival() override;
  void note_farewell(sql::SqlError& farewell) override;
  void note_progress() override;
  void note_failure(const sql::SqlError& failure) override;
  void release_buffers() override;

  void on_detached() override { connection_.session().terminate(); }
  std::string note_for(uint16_t standing) const override;
  void on_changes_sent(uint64_t known_from) override { changes_known_from_ = known_from; }
  bool is_between_transactions() const override;
  bool sends_whole_transactions() const override { return sends_whole_transactions_; }
  bool deserves_patience() const override;

  Bytes outcome() override;

  bool knows_offsets() const { return !transport_.has_backlog() && !stream_.is_writing(); }
  uint64_t consumed() const { return stream_.read_offset() - transport_.inbox().unread().size(); }
  void split_before_next_cancel();
  Standing standing() const;
  void gather_changes();
  bool gateway_may_lack(Change& change) const;
  void summarise_placed_replies();
  // False if the row cannot have it.
  bool write_answer(Outcome outcome);

  Stream& stream_;
  Transport& transport_;
  Connection& connection_;
  sql::Resumption session_;
  const Term& term_;
  const txn::Outcomes::Hold outcomes_;
  const SessionId id_;

  std::vector<uint64_t> cancels_;   // Where the requests begin that must not run again, in their order.
  uint64_t served_ = 0;             // The end of a message that was served in full.
  uint32_t request_of_commit_ = 0;  // How many had ended before the last commit.

  SessionValues gathered_;
  std::string next_changes_;  // They lead to `gathered_`, and go with the next checkpoint.
  int64_t state_bytes_ = 0;
  bool has_too_much_state_ = false;
  bool was_outside_transaction_ = false;  // At the last checkpoint.
  bool sends_whole_transactions_ = false;
  std::tuple<uint64_t, uint64_t, uint16_t> last_checkpoint_;

  Change of_profile_;
  Change of_unnamed_;
  Change of_sequences_;
  uint64_t changes_known_from_ = 0;
  std::string profile_changes_;  // Those that the gateway may lack, as long as they fit into an outcome.
  std::string summary_;          // Of the replies between these offsets, which have been sent or deferred.
  uint64_t summary_begin_ = 0;
  uint64_t summary_end_ = 0;
  std::string row_;
};

}  // namespace spillway::pgwire::trunk
