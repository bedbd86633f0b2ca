// PublishedTable packs the changes of one table, to be sent as messages of PostgreSQL's plugin pgoutput. It
// is part of a plan, and immutable.
//   PT1. Whoever sends those messages needs no schema of their time. All else that it must know is in the
//        table's description, which is stored beside them.
//   PT2. Changes that no publication has leave an Omission, since a later publication may ask for them.
//   PT3. A change holds only the columns that some publication has.
//   PT4. An update or a deletion fails if a publication of it lists columns that do not identify the row.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/appender.h"
#include "base/bytes.h"
#include "sql/catalog/publication.h"
#include "sql/catalog/schema.h"
#include "sql/types/value.h"

namespace spillway::sql {

// A hash of the description. A change with the id `gap` is none, but names a publication for which its
// transaction is not whole (GA3 in sql/executor/publication_gaps.h). One with the id `message` is from
// pg_logical_emit_message(): its prefix, a zero byte, and its content.
enum class DescriptionId : uint64_t { gap = 0, message = 1 };

// PT2. It is stored as a change that has nothing after its action.
struct Omission {
  DescriptionId table;
  char action;

  auto operator<=>(const Omission&) const = default;
};

struct TableDescription {
  struct Relation {
    // For each column. None if its text cannot be read without the schema of its time.
    std::vector<std::optional<Type>> built_in_types() const;

    ObjectId id{};
    std::vector<std::string> messages;  // Those that must be sent before its first change.
  };
  struct Listing {
    std::string publication;
    std::string actions;
    bool is_as_whole = false;
    // If it has only some of the stored columns: a letter for each of those, as UnpackOptions takes them, and
    // the messages that replace the relation's.
    std::string choice_of_columns = {};
    std::vector<std::string> messages = {};
  };

  // The actions that the publication would have had, if it is younger than the description.
  std::string actions_missed_by(const Publication& publication) const;
  std::string encode() const;
  static TableDescription decode(Bytes bytes);
  static DescriptionId id_of(Bytes encoded);

  Relation own;    // Neither has messages if no publication has the table.
  Relation whole;  // The partitioned table, for a partition.
  // One for each publication of its time, without actions if that left the table out.
  std::vector<Listing> listings;
  bool is_unlogged = false;
};

struct PublishedColumn {
  Type type;
  uint16_t position;
  bool is_identity;
};

class PublishedTable {
 public:
  // Null if no publication can have the table.
  static std::shared_ptr<const PublishedTable> of(const Schema& schema, const Table& table);
  // What the changes of a table in a publication are made of.
  struct Layout {
    std::vector<PublishedColumn> columns;
    bool is_known_by_whole_row = false;
    std::string refused_actions;  // PT4.
    std::string table_name;
  };
  PublishedTable(const TableDescription& description, Layout layout);

  DescriptionId id() const { return id_; }
  const std::string& description() const { return description_; }
  bool is_in_a_publication() const { return is_in_a_publication_; }
  bool publishes(char action) const { return std::ranges::count(actions_, action) > 0; }

  // An insert has no old row, and a deletion no new one.
  static char action_of(const Value* old_row, const Value* new_row) {
    return old_row == nullptr ? 'I' : new_row == nullptr ? 'D' : 'U';
  }
  // As in packed_change.h.
  void append_change(const Value* old_row, const Value* new_row, std::span<const uint16_t> assigned_columns,
                     Appender& out) const;

 private:
  const std::string description_;
  const DescriptionId id_;
  const bool is_in_a_publication_;
  const Layout layout_;
  std::string actions_;
};

// XX001.
[[noreturn]] void fail_damaged_feed();

}  // namespace spillway::sql
