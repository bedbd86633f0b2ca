// RowConversion is the Derivation of every schema change. It turns a row of the old table into one of the
// new, checks that against the new constraints, and encodes it for the trees that the new table still lacks.
//   RC1. A value that differs each time it is computed, such as a serial number or a row id, is remembered in
//        a tree of its own, under the old row's key. So all versions of a row get the same one (DV1).
//   RC2. If such a value is computed from columns, as in USING balance + random(), it is remembered under
//        their values too. So a version in which they have changed gets a new one, and no update is lost.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "io/tasks/sync.h"
#include "sql/ddl/online/derivation.h"
#include "sql/planner/planner.h"
#include "sql/rows/index_format.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {

// What a column of the new table holds in the rows that are already there.
struct ColumnOrigin {
  std::optional<uint16_t> column;     // In the old table. Nothing if the column is new.
  const Expression* value = nullptr;  // Over the old row. Null if the column's value is kept.
};

class RowConversion final : public Derivation {
 public:
  // The targets are the table's own tree, if it has none, and then its secondary indexes that have none.
  RowConversion(Execution& execution, const Table& old, const Table& table,
                std::span<const ColumnOrigin> origins, Planner& planner);

  // False if there is nothing to build and nothing to check.
  bool has_work() const { return !targets_.empty() || !required_columns_.empty() || !checks_.empty(); }
  bool has_volatile_check() const { return has_volatile_check_; }

  std::span<const Target> targets() const override { return targets_; }
  bool wants_key_order() const override { return drawn_.has_value(); }
  std::vector<ChangeFeed::ByteSpan> unused_bytes() const override;
  std::unique_ptr<Mapper> new_mapper() override;
  [[noreturn]] void fail_duplicate(size_t target) const override;

 private:
  class RowMapper;

  struct NewCheck {
    const Check* check;  // Null for the rules of a domain, which raise their own errors.
    const Expression* condition;
  };

  bool rewrites() const { return table_.tree == TreeId{}; }
  bool changes_primary_key() const;
  void find_drawn_columns();
  void add_inputs_of(const Expression& drawn);
  void find_new_constraints(Planner& planner);
  std::vector<bool> needed_old_columns(Planner& planner) const;
  bool recall_recent(Bytes key, std::string& drawn) const;
  void flush_recently_drawn();
  void recall_or_draw(Bytes key, absl::FunctionRef<void(std::string&)> draw, std::string& drawn);

  Execution& execution_;
  const Table& old_;
  const Table& table_;
  const std::span<const ColumnOrigin> origins_;

  std::vector<Target> targets_;
  std::vector<const Index*> indexes_;  // For each target. Null for a table without a primary key.
  std::vector<IndexFormat> formats_;   // Of the secondary ones among them.
  std::vector<uint16_t> required_columns_;
  std::vector<NewCheck> checks_;
  std::vector<bool> needed_;  // For each column of the old table.
  Table drawn_layout_;        // Of what RC1 remembers. The row id counts as one more column.
  Table inputs_layout_;       // RC2: the old columns that those values are computed from.
  bool has_volatile_check_ = false;

  std::optional<TreeLoader> drawn_;

  // Volatile functions use the session, so one task at a time calls them. It guards the rest too.
  io::Mutex mutex_;
  std::map<std::string, std::string, std::less<>> recently_drawn_;  // Not in the tree yet.
  size_t recently_drawn_bytes_ = 0;
  uint64_t flushes_ = 0;
};

}  // namespace spillway::sql
