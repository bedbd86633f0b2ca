#include "sql/executor/foreign_key_checks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/check.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/execution.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/expression/arrays.h"
#include "sql/settings/settings.h"

namespace spillway::sql {
namespace {

// Beyond so many failures, a statement that cannot make up for them need not go on.
constexpr size_t most_hopeless_checks = 1024;

struct MereExistence final : ValueProjection {
  bool is_same_for(Bytes /*one*/, Bytes /*other*/) const override { return true; }
};
constexpr MereExistence mere_existence;

}  // namespace

ReferentialRule ForeignKeyChecks::Item::rule() const {
  if (kind == Kind::child) return ReferentialRule::no_action;
  return kind == Kind::deleted_parent ? reference->key.on_delete : reference->key.on_update;
}

std::vector<Value> ForeignKeyChecks::Item::old_values() const {
  std::vector<Value> values = elements_of(Array(Value::of_bytes(row)));
  values.resize(reference->parent_columns.size());
  return values;
}

std::vector<Value> ForeignKeyChecks::Item::new_values() const {
  const std::vector<Value> values = elements_of(Array(Value::of_bytes(row)));
  return {values.begin() + std::ssize(reference->parent_columns), values.end()};
}

void ForeignKeyChecks::Item::pack(Encoder& out) const {
  out.put(packed_pointer(reference))
      .put(kind)
      .put(follows_confined_action)
      .put_sized(parent_key)
      .put_sized(row)
      .put(earlier_triggers)
      .put(has_only_moved)
      .put(child_digest);
}

ForeignKeyChecks::Item ForeignKeyChecks::Item::unpack(Decoder& in) {
  return {unpack_pointer<Reference>(in), in.get<Kind>(),   in.get<bool>(), std::string(in.get_sized()),
          std::string(in.get_sized()),   in.get<size_t>(), in.get<bool>(), in.get<size_t>()};
}

void ForeignKeyChecks::add(Item item) {
  item.follows_confined_action = is_in_confined_action_;
  waiting_.push_back(std::move(item), place_);
}

// A function in a trigger's WHEN may give the row another key, and must then know that a check is to come.
void ForeignKeyChecks::begin_row(absl::FunctionRef<size_t()> queue_triggers) {
  ++set_aside_;
  const absl::Cleanup afterwards = [this] { --set_aside_; };
  queued_triggers_ = queue_triggers();
}

void ForeignKeyChecks::note_child(const Reference& reference, Bytes key, const Value* row,
                                  bool has_only_moved) {
  Item item{.reference = &reference,
            .kind = Item::Kind::child,
            .row = std::string(key),
            .earlier_triggers = queued_triggers_,
            .has_only_moved = has_only_moved};
  if (reference.encode_parent_key(row, item.parent_key) && item.parent_key.empty()) return;
  // Those of the first row are about to be read, or were known to the plan.
  if (waiting_.size() >= batch_size || (!waiting_.empty() && waiting_.at(0).row != key))
    transaction_.prefetch(reference.parent_index.tree, item.parent_key);
  add(std::move(item));
}

void ForeignKeyChecks::note_removed_parent(const Reference& reference, const Value* old_row,
                                           const Value* new_row) {
  Item item{&reference, new_row == nullptr ? Item::Kind::deleted_parent : Item::Kind::updated_parent};
  reference.encode_own_key(old_row, item.parent_key);
  if (item.parent_key.empty()) return;
  std::vector<Value> values;
  for (const Value* row : {old_row, new_row}) {
    for (size_t i = 0; row != nullptr && i < reference.parent_columns.size(); ++i)
      values.push_back(row[reference.parent_columns[i]]);
  }
  Arena arena;
  item.earlier_triggers = queued_triggers_;
  item.row = Array::pack(values, arena).bytes();
  add(std::move(item));
}

void ForeignKeyChecks::try_batch(const Plan& plan) {
  const bool has_many = tried_ >= most_hopeless_checks;
  const auto is_done = [&](const Item& item) {
    // An action fires triggers even without a child, and may meet one that the statement has yet to change.
    if (item.is_action()) return false;
    // Without an index, a search that finds a child would be a second scan of the table.
    if (item.kind != Item::Kind::child)
      return (item.reference->child_index != nullptr || has_many) && !first_child(item);
    if (passes(item)) return true;
    if (has_many && !is_deferred(item) && !awaits_callers(item) && !plan.calls_functions &&
        std::ranges::count(plan.written_tables, item.reference->parent.lock_tree()) == 0)
      require(item);
    return false;
  };
  std::vector<Item> failed;
  for (size_t next = tried_; next < waiting_.size(); ++next) {
    if (Item item = waiting_.take(next); !is_done(item)) failed.push_back(std::move(item));
  }
  waiting_.truncate(tried_);
  for (Item& item : failed) add(std::move(item));
  tried_ = waiting_.size();
}

// An action adds further items, so a long chain of cascades needs no stack.
void ForeignKeyChecks::work_off(Execution& execution) {
  is_finishing_ = true;
  TriggerQueue& triggers = execution.session().block.triggers();
  // A round is what the statement has queued, or else what the actions of the round before have.
  size_t round_begin = 0;
  size_t round_end = 0;
  size_t triggers_of_round = 0;
  std::vector<bool> is_set_aside;
  for (size_t next = 0; next < waiting_.size(); ++next) {
    check_for_interrupts();
    if (next == round_end && execution.plan().calls_functions) {
      triggers.fire_first(triggers_of_round, execution);
      round_begin = std::exchange(round_end, waiting_.size());
      triggers_of_round = triggers.queued();
      is_set_aside = set_deferred_aside(next, execution);
    }
    if (next - round_begin < is_set_aside.size() && is_set_aside[next - round_begin]) continue;
    Item item = waiting_.take(next);
    triggers.fire_first(item.earlier_triggers, execution);  // FK6.
    if (item.is_action()) {
      act(item, execution);
      triggers.end_writes();
      // The default may be the very key that has gone, and a trigger may have kept a child as it was.
      if (item.rule() == ReferentialRule::set_default || execution.plan().calls_functions) require(item);
    } else if (is_deferred(item) || awaits_callers(item)) {
      defer_unless_passed(std::move(item), execution);
    } else {
      require(item);
    }
  }
  forget_statement();
}

// They come before whatever the statements of an immediate trigger defer. The result begins at `first`, and
// ends with the last that was deferred.
std::vector<bool> ForeignKeyChecks::set_deferred_aside(size_t first, const Execution& execution) {
  TriggerQueue& triggers = execution.session().block.triggers();
  std::vector<bool> is_set_aside;
  for (size_t next = first; next < waiting_.size(); ++next) {
    check_for_interrupts();
    if (!is_deferred(waiting_.at(next))) continue;
    is_set_aside.resize(next - first);
    is_set_aside.push_back(true);
    Item item = waiting_.take(next);
    triggers.set_deferred_aside(item.earlier_triggers, execution);
    defer_unless_passed(std::move(item), execution);
  }
  triggers.set_deferred_aside(triggers.queued(), execution);
  return is_set_aside;
}

void ForeignKeyChecks::defer_unless_passed(Item item, const Execution& execution) {
  if (passes(item)) return;
  if (awaits_callers(item) && !first_moved_orphan_) first_moved_orphan_ = deferred_.size();
  item.earlier_triggers = execution.session().block.triggers().deferred().size();
  item.child_digest = digest_of_child(item);
  deferred_.add(std::move(item), execution.plan().shared_from_this(), place_);
}

size_t ForeignKeyChecks::digest_of_child(const Item& item) const {
  std::string stored;
  if (item.kind == Item::Kind::child) or_fail(latest().get(item.reference->child.tree, item.row, stored));
  return std::hash<std::string>()(stored);
}

void ForeignKeyChecks::forget_statement() {
  waiting_.truncate(0);
  if (found_.capacity() > KiB) found_ = {};
  tried_ = queued_triggers_ = 0;
  is_finishing_ = is_in_confined_action_ = false;
}

void ForeignKeyChecks::act(const Item& item, Execution& execution) {
  const Reference& reference = *item.reference;
  const ReferentialAction& action =
      item.kind == Item::Kind::deleted_parent ? *reference.on_delete : *reference.on_update;
  const std::vector<Value> new_values = item.new_values();
  const OwnerScope::Confined confined = OwnerScope::for_cascade(
      execution.session(), item.follows_confined_action ? nullptr : &reference.parent, reference.child);
  const OwnerScope as_owner(execution, reference.child, confined);
  is_in_confined_action_ = confined == OwnerScope::Confined::yes;
  // An action is a query of its own, whose STABLE functions see what the statement has done.
  std::optional<View> other_view;
  if (execution.plan().calls_functions && execution.has_view())
    other_view = or_fail(transaction_.view(ViewPurpose::locking));
  const auto swap_views = [&, has_own = other_view.has_value()] {
    if (has_own) execution.swap_view(other_view);
  };
  swap_views();
  const absl::Cleanup swap_back = swap_views;
  action.begin(execution);
  // A child that was gone when we had its lock may only have got another primary key.
  for (bool has_missed = true; std::exchange(has_missed, false);) {
    reference.for_each_child(latest(), item.old_values(), [&](Bytes key) {
      has_missed |=
          action.apply(execution, key, item.parent_key, new_values) == ReferentialAction::Outcome::gone;
      return true;
    });
  }
  is_in_confined_action_ = false;
}

bool ForeignKeyChecks::is_deferred(const Item& item) const {
  const ForeignKey& key = item.reference->key;
  if (!key.is_deferrable || item.rule() != ReferentialRule::no_action) return false;
  return modes_.defers(key.id, key.is_initially_deferred);
}

void ForeignKeyChecks::swap_statement(OfStatement& other) {
  other.is_set_aside = !other.is_set_aside;
  set_aside_ = other.is_set_aside ? set_aside_ + waiting_.size() : set_aside_ - other.waiting.size();
  std::swap(waiting_, other.waiting);
  std::swap(is_in_confined_action_, other.is_in_confined_action);
  std::swap(tried_, other.tried);
  std::swap(queued_triggers_, other.queued_triggers);
  std::swap(is_finishing_, other.is_finishing);
}

void ForeignKeyChecks::set_deferred(std::span<const ObjectId> keys, bool is_deferred) {
  rights_.require_unconfined("SET CONSTRAINTS");
  if (keys.empty()) modes_ = {.all = is_deferred};
  for (const ObjectId key : keys) modes_.by_key[key] = is_deferred;
}

void ForeignKeyChecks::settle_deferred(TriggerQueue& triggers, bool commits) {
  CHECK(!commits || waiting_.empty());  // Every statement that writes has called finish_statement().
  const auto is_due = [&](size_t index) {
    const Item& item = deferred_.at(index);
    return commits ||
           !(is_deferred(item) || (awaits_callers(item) && index >= first_moved_orphan_.value_or(SIZE_MAX)));
  };
  const auto check = [&](const Item& item) { require(item); };
  size_t next = 0;
  for (size_t trigger = 0;
       (trigger = triggers.deferred().next_pending(trigger)) < triggers.deferred().size();) {
    check_for_interrupts();
    next = deferred_.next_pending(next);
    if (next == deferred_.size() || deferred_.at(next).earlier_triggers > trigger) {
      triggers.fire_deferred(trigger++, commits);
      continue;
    }
    // PostgreSQL checks a changed child at its UPDATE's place, so a trigger in between may supply the parent.
    if (is_due(next) && digest_of_child(deferred_.at(next)) == deferred_.at(next).child_digest)
      deferred_.run(next, check);
    ++next;
  }
  for (next = 0; (next = deferred_.next_pending(next)) < deferred_.size(); ++next) {
    check_for_interrupts();
    if (is_due(next)) deferred_.run(next, check);
  }
}

void ForeignKeyChecks::check_moved_orphans() {
  for (size_t next = std::exchange(first_moved_orphan_, std::nullopt).value();
       (next = deferred_.next_pending(next)) < deferred_.size(); ++next) {
    check_for_interrupts();
    if (!is_deferred(deferred_.at(next))) deferred_.run(next, [&](const Item& item) { require(item); });
  }
}

bool ForeignKeyChecks::involves(const Table& table) const {
  return deferred_.any_pending([&](const Item& item) {
    return item.reference->child.id == table.id || item.reference->parent.id == table.id;
  });
}

void ForeignKeyChecks::roll_back_to(const Mark& mark) {
  deferred_.roll_back_to(mark.deferred);
  if (first_moved_orphan_ >= deferred_.size()) first_moved_orphan_.reset();
  forget_statement();
  modes_ = mark.modes;
}

bool ForeignKeyChecks::passes(const Item& item) {
  if (item.kind == Item::Kind::child) return has_parent(item);
  // Another row may have taken the key, which only RESTRICT does not accept.
  const bool is_replaced = item.rule() != ReferentialRule::restrict &&
                           or_fail(latest().get(item.reference->parent_index.tree, item.parent_key, found_));
  return is_replaced || !first_child(item);
}

std::optional<std::string> ForeignKeyChecks::first_child(const Item& item) {
  std::optional<std::string> first;
  item.reference->for_each_child(latest(), item.old_values(), [&](Bytes key) { return !(first = key); });
  return first;
}

// As in PostgreSQL, REPEATABLE READ takes no parent that it cannot see. SERIALIZABLE may, since the
// transaction's place in the serial order is that of its commit.
bool ForeignKeyChecks::has_parent(const Item& item) {
  std::optional<View> meant;
  if (item.parent_key.empty() || !lock_parent(*item.reference, item.parent_key, meant)) return false;
  if (options_.isolation == Isolation::snapshot) {
    if (!is_in_snapshot(item)) return false;
    meant = or_fail(transaction_.view());
  }
  if (meant && or_fail(meant->was_erased_since(item.reference->parent_index.tree, item.parent_key)))  // FK5.
    fail(Status(Code::conflict, "another row has taken the key that a foreign key refers to"));
  return true;
}

// FK1. The hold is on the row's own key, which is what a writer of the row knows.
bool ForeignKeyChecks::lock_parent(const Reference& reference, Bytes parent_key,
                                   std::optional<View>& before_wait) {
  if (!transaction_.lock(reference.parent.new_children, LockMode::write, LockWait::skip).ok()) [[unlikely]] {
    before_wait = latest();
    or_fail(transaction_.lock(reference.parent.new_children, LockMode::write));
  }
  const auto await_removers = [&](Bytes key) {
    while (RowShares::Conflict conflict =
               shares_.try_acquire(reference.parent, key, RowLockMode::key_share)) {
      if (!before_wait) before_wait = latest();
      shares_.await(std::move(conflict.holder));
    }
  };
  const auto find = [&] { return or_fail(latest().get(reference.parent_index.tree, parent_key, found_)); };
  if (reference.parent_index.is_primary()) {
    await_removers(parent_key);
    std::string unused;  // A new block is in the processor's cache, and the session's own is not.
    return or_fail(latest().get(reference.parent_index.tree, parent_key, unused, 0, &mere_existence));
  }
  for (std::string held; find(); held = found_) {
    if (found_ == held) return true;
    check_for_interrupts();
    await_removers(found_);
  }
  return false;
}

bool ForeignKeyChecks::is_in_snapshot(const Item& item) {
  return or_fail(transaction_.get(item.reference->parent_index.tree, item.parent_key, found_));
}

void ForeignKeyChecks::require(const Item& item) {
  if (passes(item)) return;
  const Reference& reference = *item.reference;
  if (item.kind != Item::Kind::child) {
    // A child may be about to be deleted.
    for (std::optional<std::string> awaited, child; (child = first_child(item)); awaited = child) {
      if (child == awaited)
        reference.fail_with_children(item.old_values(), place_.settings.time_zone(), rights_);
      or_fail(transaction_.await_writer(reference.child.tree, *child));
    }
    return;
  }
  std::string stored;
  if (!or_fail(latest().get(reference.child.tree, item.row, stored))) return;
  std::vector<Value> row(reference.child.columns.size());
  reference.child_reader.read(item.row, stored, row.data());
  std::string parent_key;
  const bool is_allowed = reference.encode_parent_key(row.data(), parent_key);
  if (is_allowed && (parent_key.empty() || parent_key != item.parent_key)) return;
  if (is_allowed && options_.isolation != Isolation::read_committed && is_in_snapshot(item)) {
    fail(Status(Code::conflict, "a concurrent transaction has removed the row that a foreign key refers to"));
  }
  reference.fail_without_parent(row.data(), place_.settings.time_zone(), rights_);
}

View ForeignKeyChecks::latest() const { return or_fail(transaction_.view(ViewPurpose::constraint)); }

// One view shows both tables at one moment. Every later write is checked by its writer.
void validate_reference(const Reference& reference, Execution& execution) {
  constexpr size_t rows_in_a_batch = 256;
  Transaction& transaction = execution.transaction();
  const View view = or_fail(transaction.view(ViewPurpose::constraint));
  std::vector<Value> row(reference.child.columns.size());
  std::vector<std::pair<std::string, std::string>> batch;  // The keys of a parent and of its child.
  std::string stored;
  const auto check_batch = [&] {
    for (const auto& [parent_key, key] : batch) {
      if (!parent_key.empty() && or_fail(view.get(reference.parent_index.tree, parent_key, stored))) continue;
      or_fail(view.get(reference.child.tree, key, stored));
      reference.child_reader.read(key, stored, row.data());
      reference.fail_without_parent(row.data(), execution.time().zone, execution.session().rights);
    }
    batch.clear();
  };
  std::string parent_key;
  for (Cursor cursor = or_fail(view.scan(reference.child.tree)); or_fail(cursor.next());) {
    check_for_interrupts();
    reference.child_reader.read(cursor.key(), cursor.value(), row.data());
    if (reference.encode_parent_key(row.data(), parent_key) && parent_key.empty()) continue;
    if (!batch.empty() && batch.back().first == parent_key) continue;
    transaction.prefetch(reference.parent_index.tree, parent_key);
    batch.emplace_back(parent_key, cursor.key());
    if (batch.size() == rows_in_a_batch) check_batch();
  }
  check_batch();
}

}  // namespace spillway::sql
