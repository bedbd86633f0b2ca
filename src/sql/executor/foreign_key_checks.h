// ForeignKeyChecks is what one session's transaction still has to check or do for foreign keys
// (journal/foreign-keys.md).
//   FK1. A child holds its parent's key, in mode key_share, from before it finds the parent until it ends.
//   FK2. Whoever removes a parent's key holds it in mode `update` from before it looks for children until it
//        ends.
//   FK3. Both look at the latest rows, whatever their isolation level. So the later of the two sees the
//        other's work.
//   FK4. A check that passes stays true but for the transaction's own later writes, which have checks of
//        their own. So every check is tried early, and only those that fail are kept until they are due.
//   FK5. A child never goes to a row that has taken its parent's key during its wait, or since its snapshot.
//   FK6. Each check and action has its place in the queue of AFTER triggers, as in PostgreSQL. A trigger that
//        comes earlier may supply the parent, or save the children from a cascade.
//        That holds for deferred ones too, but the check of a child that has changed since comes last.
//   FK7. A child that a function has only given another primary key needs its parent once the calling
//        statements have done their checks and actions.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/deferred_work.h"
#include "sql/executor/reference.h"
#include "sql/executor/row_shares.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

class Execution;
struct Plan;

class SessionRights;
class TriggerQueue;

class ForeignKeyChecks {
 public:
  // What SET CONSTRAINTS has said. True is DEFERRED.
  struct Modes {
    bool defers(ObjectId constraint, bool initially) const {
      const auto named = by_key.find(constraint);
      return named != by_key.end() ? named->second : all.value_or(initially);
    }

    std::optional<bool> all;
    std::map<ObjectId, bool> by_key;
  };

  struct OfStatement;

  struct Mark {
    DeferredMark deferred;
    Modes modes;
  };

  ForeignKeyChecks(Transaction& transaction, RowShares& shares, const TransactionOptions& options,
                   SpillPlace place, SessionRights& rights)
      : transaction_(transaction), shares_(shares), options_(options), place_(place), rights_(rights) {}

  // ---- While a statement writes. `new_row` is null for a row that is deleted.
  // `queue_triggers` returns how many of the statement's triggers come before the row's work (FK6).
  void begin_row(absl::FunctionRef<size_t()> queue_triggers);
  void note_child(const Reference& reference, Bytes key, const Value* row, bool has_only_moved = false);
  void note_removed_parent(const Reference& reference, const Value* old_row, const Value* new_row);
  bool is_empty() const { return waiting_.empty() && set_aside_ == 0 && deferred_.is_all_done(); }
  // Then the statement should write all its index entries, and call try_batch().
  bool has_batch() const { return waiting_.size() >= tried_ + batch_size && !is_finishing_; }
  void try_batch(const Plan& plan);
  void finish_statement(Execution& execution) {
    if (!waiting_.empty()) work_off(execution);
    if (set_aside_ == 0 && first_moved_orphan_) check_moved_orphans();
    queued_triggers_ = 0;
  }

  // Before a function runs statements of its own, and again afterwards.
  void swap_statement(OfStatement& other);

  // ---- Between statements
  const Modes& modes() const { return modes_; }
  // No keys stand for all.
  void set_deferred(std::span<const ObjectId> keys, bool is_deferred);
  // The checks and triggers that SET CONSTRAINTS has made immediate, or all if the transaction commits.
  void settle_deferred(TriggerQueue& triggers, bool commits);
  bool involves(const Table& table) const;
  Mark mark() const { return {deferred_.mark(), modes_}; }
  void roll_back_to(const Mark& mark);
  void end(TransactionEnd /*how*/) { roll_back_to({}); }

 private:
  static constexpr size_t batch_size = 64;

  struct Item {
    enum class Kind : uint8_t { child, deleted_parent, updated_parent };

    ReferentialRule rule() const;
    bool is_action() const {
      return rule() != ReferentialRule::no_action && rule() != ReferentialRule::restrict;
    }
    std::vector<Value> old_values() const;
    std::vector<Value> new_values() const;
    size_t heap_bytes() const { return parent_key.size() + row.size(); }
    void pack(Encoder& out) const;
    static Item unpack(Decoder& in);

    const Reference* reference;
    Kind kind;
    bool follows_confined_action = false;  // OS2 in owner_scope.h.
    std::string parent_key = {};
    std::string row = {};  // The key of a child. For a parent, an Array of its old values and any new ones.
    size_t earlier_triggers = 0;  // FK6. Once it is deferred, among the deferred triggers.
    bool has_only_moved = false;  // FK7.
    size_t child_digest = 0;      // When it was deferred (FK6).
  };

  void add(Item item);
  void forget_statement();
  void work_off(Execution& execution);
  void act(const Item& item, Execution& execution);
  bool is_deferred(const Item& item) const;
  bool awaits_callers(const Item& item) const { return item.has_only_moved && set_aside_ > 0; }  // FK7.
  std::vector<bool> set_deferred_aside(size_t first, const Execution& execution);
  void defer_unless_passed(Item item, const Execution& execution);
  void check_moved_orphans();
  size_t digest_of_child(const Item& item) const;

  // These two never wait for a child.
  bool passes(const Item& item);
  std::optional<std::string> first_child(const Item& item);
  bool has_parent(const Item& item);
  bool lock_parent(const Reference& reference, Bytes parent_key, std::optional<View>& before_wait);
  bool is_in_snapshot(const Item& item);
  // Fails unless it passes, or its child has gone or changed.
  void require(const Item& item);
  View latest() const;

  Transaction& transaction_;
  RowShares& shares_;
  const TransactionOptions& options_;
  const SpillPlace place_;
  SessionRights& rights_;
  SpillingList<Item> waiting_;  // Of the running statement.
  size_t tried_ = 0;            // So many of those have failed once.
  size_t queued_triggers_ = 0;
  bool is_finishing_ = false;
  bool is_in_confined_action_ = false;
  size_t set_aside_ = 0;  // The items of the statements that have called the running one.
  DeferredWork<Item> deferred_;
  std::optional<size_t> first_moved_orphan_;  // In deferred_, of those that await running callers (FK7).
  Modes modes_;
  std::string found_;
};

struct ForeignKeyChecks::OfStatement {
  SpillingList<Item> waiting;
  size_t tried = 0;
  size_t queued_triggers = 0;
  bool is_finishing = false;
  bool is_in_confined_action = false;
  bool is_set_aside = false;
};

// For ADD FOREIGN KEY and VALIDATE CONSTRAINT: it fails unless every child has its parent.
void validate_reference(const Reference& reference, Execution& execution);

}  // namespace spillway::sql
