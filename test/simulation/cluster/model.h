// Model holds what clients were shown against what they asked for. It knows nothing of logs, pages or nodes.
//
// Every value names the transaction that wrote it, and a writer first reads the row that it replaces. A
// transaction is *shown* once it has been acknowledged, or once a client has been told of a value that it
// wrote, or of one that a later transaction made from such a value.
//   Z1. The shown versions of a row form one chain. A fork means that one of them was lost (P1).
//   Z2. A transaction that was refused, or is still open, is never shown (P2).
//   Z3. A read finds no version whose successor had been shown before the read began (P2, R5, R6).
//   Z4. A snapshot that has any part of a transaction has all of it, all that it read, and all that had been
//       shown before it began. So a commit of unknown outcome is all or nothing, and real time orders them.
//   Z5. Nothing that a shown serializable transaction read had been replaced when it asked to commit.
//   Z6. The change feed shows whole transactions, each of which replaces just the versions that the consumer
//       has. So it has no gap, and keeps their order (N7).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace spillway::simulation {

enum class Table : uint8_t { accounts, receipts, archive_heads, archives, wallets };

struct Row {
  Table table{};
  uint32_t number = 0;

  auto operator<=>(const Row&) const = default;
};

std::string to_string(const Row& row);

// Counted in the order in which they began. A row that is absent has been written by `nobody`.
using TransactionNumber = uint32_t;
inline constexpr TransactionNumber nobody = 0;

// Orders events. Unlike the time, it is never the same for two of them.
using Moment = uint64_t;

struct RowRead {
  Row row;
  TransactionNumber writer = nobody;
  Moment asked_at = 0;
};

class Model {
 public:
  Moment now() { return ++clock_; }

  // ---- What a transaction does, whether or not its client ever hears of it.

  TransactionNumber begin(bool is_serializable);
  void note_read(TransactionNumber reader, const RowRead& read);
  // The transaction has read the row before.
  void note_write(TransactionNumber writer, Row row, int64_t amount);
  void note_commit_request(TransactionNumber number);
  // It has its place by now, and may have had it for a while.
  void note_place_in_log(TransactionNumber number);
  std::optional<int64_t> amount_written(TransactionNumber writer, Row row) const;

  // ---- What a client is told.

  void acknowledge(TransactionNumber number);
  void refuse(TransactionNumber number);
  void show_read(const RowRead& read);
  // An insert was told that the key is taken. Such rows are never erased.
  void show_duplicate(Row row);
  // Each of the reads has been shown.
  void check_snapshot(std::span<const RowRead> reads);
  // `copy` has the writer of each row as the feed's consumer knows it, and is brought up to date.
  void show_fed(TransactionNumber number, const std::map<Row, int64_t>& amounts,
                std::map<Row, TransactionNumber>& copy);
  // Call it after every row has been read once more.
  void check_serializability();

  // One of the rows that the latest transaction to ask for its commit has written in this table.
  std::optional<Row> newest_row_in(Table table) const;
  // When the latest of the acknowledged transactions began.
  Moment latest_acknowledged_begin() const { return latest_acknowledged_begin_; }

  // Only the first violation is kept: the others follow from it.
  void violate(std::string what);
  const std::string& violation() const { return violation_; }

 private:
  static constexpr Moment never = ~Moment{0};

  struct Write {
    TransactionNumber replaced = nobody;
    int64_t amount = 0;
  };

  struct Record {
    bool is_serializable = false;
    bool is_refused = false;
    Moment begun_at = 0;
    Moment commit_requested_at = never;
    Moment placed_at = never;
    Moment shown_at = never;
    std::map<Row, TransactionNumber> reads;  // The latest of each row.
    std::map<Row, Write> writes;
  };

  void show(TransactionNumber number);
  // The shown transaction that replaced this version, or nobody.
  TransactionNumber successor_of(Row row, TransactionNumber writer) const;

  Moment clock_ = 0;
  std::vector<Record> transactions_{Record{.shown_at = 0}};
  std::map<std::pair<Row, TransactionNumber>, TransactionNumber> successors_;
  std::map<Row, Moment> duplicates_shown_at_;
  TransactionNumber latest_to_commit_ = nobody;
  Moment latest_acknowledged_begin_ = 0;
  std::string violation_;
};

}  // namespace spillway::simulation
