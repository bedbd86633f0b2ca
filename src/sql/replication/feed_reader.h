// FeedReader reads the FeedLog for one consumer, and makes the messages of pgoutput from it. One task uses
// it.
//   FR1. It gives only durable transactions, whole and in the order of the log, and passes over none that has
//        a change for one of the publications.
//   FR2. It holds no lock and no snapshot between its calls, so a slow consumer holds up nothing.
//   FR3. It fails at a change that it does not give only because a publication did not exist yet.
//   FR4. It fails only once it has given all transactions before the one that it fails at. A consumer that
//        then starts beyond that one would otherwise lose them.
#pragma once

#include <forward_list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/appender.h"
#include "spillway/transaction.h"
#include "sql/feed/packed_change.h"
#include "sql/feed/replication_slots.h"
#include "sql/types/error.h"

namespace spillway::sql {

// The options of pgoutput that change what is sent.
struct OutputOptions {
  bool in_binary = false;
  bool has_messages = false;  // Those of pg_logical_emit_message().
};

class FeedReader {
 public:
  struct Batch {
    std::string messages;  // For each, its size and then its XLogData. Both leave out the long values.
    std::vector<LongValue> long_values;
    std::forward_list<std::string> long_changes;  // Into which those point.
    // The relations that they are about, each with its partitioned table or zero. For each, the offset in
    // `messages` of the first transaction that concerns it.
    std::map<std::pair<ObjectId, ObjectId>, size_t> tables;
    size_t committed_bytes = 0;               // Of `messages`, up to the last commit.
    std::optional<FeedPosition> last_commit;  // The end of that transaction.
  };

  // As they are at the reader's start.
  using Publications = std::map<std::string, Publication, std::less<>>;

  // It begins with the first transaction that ends after `start`.
  FeedReader(Database& database, ReplicationSlots& slots, const ReplicationSlot& slot,
             Publications publications, FeedPosition start, OutputOptions options);

  // Null if it has caught up. The batch lasts until the next call. Fails with 55000 if the slot is lost,
  // and is of no use after any failure. The messages say that they were sent `now`.
  const Batch* read(int64_t now);
  // All transactions that end here or before have been given (RP3).
  FeedPosition reached() const { return reached_; }

 private:
  struct KnownTable {
    TableDescription::Relation relation;
    ObjectId whole{};
    std::string actions;
    std::map<char, std::string_view> missed_actions;  // FR3. Each with a publication that asks for it.
    std::string choice_of_columns;
    std::vector<std::optional<Type>> binary_types;
    uint64_t announced_in_round = 0;
  };

  void read_ahead(TreeId tree);
  void read_segments(std::span<const FeedLog::Segment> segments, FeedPosition until);
  void defer_failure(const SqlError& failure);  // FR4.
  // It stops early if the batch is full.
  void follow_pointer(FeedPosition end, Bytes value);
  void take_piece(FeedPosition end, Bytes value);
  void make_room_for_next_change();
  void take_change(Bytes change);
  void take_emitted_message(Bytes stored);
  void announce(KnownTable& table);
  KnownTable& table_described_by(DescriptionId id);
  template <typename Append>
  void write_message(FeedPosition position, Append append);
  void add_message(FeedPosition position, Bytes message);
  void add_truncation();
  void add_begin();
  void add_commit();

  ReplicationSlots& slots_;
  const std::string slot_;
  const ObjectId database_;
  const Publications publications_;
  const OutputOptions options_;
  Transaction transaction_;
  std::optional<View> view_;  // These three, while a segment is read.
  TreeId tree_{};             // That of the piece in hand.
  size_t read_bytes_ = 0;
  FeedPosition scanned_;
  FeedPosition reached_;
  std::map<DescriptionId, KnownTable> tables_;
  std::map<ObjectId, std::string> announced_;  // The last message that described each relation.
  uint64_t announcement_round_ = 0;            // Within one, a table need not be looked up there again.
  Batch batch_;
  Appender out_{batch_.messages};
  uint64_t sent_at_ = 0;
  std::optional<SqlError> failure_;  // For the next read().

  // Of the transaction in hand.
  FeedHeader header_{};
  FeedPosition end_{};
  FeedPosition position_{};  // Of its next change.
  std::string unread_;       // From there on, as far as its pieces have come.
  bool has_begun_ = false;
  std::vector<ObjectId> truncated_;
  char truncation_flags_ = 0;
};

}  // namespace spillway::sql
