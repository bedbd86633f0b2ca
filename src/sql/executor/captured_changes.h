// CapturedChanges gathers what one session's transaction does to published tables, and stores that in the
// FeedLog with its commit. Beyond a few pieces they wait in a temporary file.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "spillway/transaction.h"
#include "sql/executor/publication_gaps.h"
#include "sql/executor/temporary_space.h"
#include "sql/feed/feed_log.h"
#include "sql/feed/published_table.h"
#include "sql/types/transaction_end.h"
#include "txn/api/outbox.h"

namespace spillway::sql {

class SessionState;

class CapturedChanges {
 public:
  explicit CapturedChanges(SessionState& session) : session_(session), gaps_(session) {}

  PublicationGaps& gaps() { return gaps_; }
  // The session has gone from one committed schema to the other.
  void follow(const Schema& old, const Schema& now);

  void note_new(const Publication& publication);

  // As in PublishedTable::action_of().
  void add_row(const PublishedTable& table, const Value* old_row, const Value* new_row,
               std::span<const uint16_t> assigned_columns);
  void add_truncation(const PublishedTable& table, bool cascades, bool restarts_identity);
  // It belongs to no table and no publication.
  void add_message(std::string_view prefix, Bytes content);

  // For savepoints.
  struct Mark {
    uint64_t bytes = 0;
    size_t omissions = 0;
  };
  Mark mark() const { return {bytes(), omissions_.size()}; }
  void roll_back_to(Mark mark);

  // The last thing before the commit. The next must be end(), since consumers wait for it (FL2).
  void store();
  void end(TransactionEnd how);

 private:
  uint64_t bytes() const { return kept_bytes_.value_or(spilled_.size() * feed_piece_bytes + tail_.size()); }
  void keep_description(DescriptionId id, Bytes description);
  template <typename AppendMessage>
  void add(const PublishedTable& table, char action, AppendMessage append_message);
  template <typename AppendMessage>
  void append(DescriptionId id, AppendMessage append_message);
  void apply_rollback();
  Bytes store_pieces(const FeedHeader& header);
  std::string& read_piece(size_t number);
  Bytes description_of(DescriptionId id) const;

  SessionState& session_;
  PublicationGaps gaps_;
  std::string tail_;               // What follows the spilled pieces.
  std::vector<uint64_t> spilled_;  // The offset of each in the file.
  // A rollback must not fail, so it only notes this. The next call reads the piece back that was cut.
  std::optional<uint64_t> kept_bytes_;
  std::optional<TemporaryFile> file_;
  absl::InlinedVector<DescriptionId, 4> description_ids_;  // Of the tables that it has changed.
  absl::InlinedVector<Omission, 4> omissions_;
  bool has_added_message_ = false;  // Even if that was rolled back to a savepoint.
  // Their plans may be gone by the commit. The copies are kept for the next transaction, if they are few.
  absl::InlinedVector<DescriptionId, 4> copied_ids_;
  std::string copied_descriptions_;  // One for each of those, with its size.
  std::string piece_;
  std::optional<FeedLog::Reservation> reservation_;
  std::optional<FeedLog::StrictOmissions> strict_omissions_;  // Once it has made a publication.
  txn::NumberedRow row_;                                      // The one under its position.
};

}  // namespace spillway::sql
