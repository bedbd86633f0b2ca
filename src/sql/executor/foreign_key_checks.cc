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
      .put(has_only_moved);
}

ForeignKeyChecks::Item ForeignKeyChecks::Item::unpack(Decoder& in) {
  return {unpack_pointer<Reference>(in), in.get<Kind>(),   in.get<bool>(), std::string(in.get_sized()),
          std::string(in.get_sized()),   in.get<size_t>(), in.get<bool>()};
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
    if (has_many && !is_deferred(item) && !plan.calls_functions &&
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
  for (size_t next = 0; next < waiting_.size(); ++next) {
    check_for_interrupts();
    Item item = waiting_.take(next);
    triggers.fire_first(item.earlier_triggers, execution);  // FK6.
    if (item.is_action()) {
      act(item, execution);
      triggers.end_writes();
      // The default may be the very key that has gone, and a trigger may have kept a child as it was.
      if (item.rule() == ReferentialRule::set_default || execution.plan().calls_functions) require(item);
    } else if (!is_deferred(item) && (!item.has_only_moved || set_aside_ == 0)) {
      require(item);
    } else if (!passes(item)) {
      has_moved_orphans_ |= !is_deferred(item);
      deferred_.add(std::move(item), execution.plan().shared_from_this(), place_);
    }
  }
  forget_statement();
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

void ForeignKeyChecks::check_before_commit() {
  CHECK(waiting_.empty());  // Every statement that writes has called finish_statement().
  settle_deferred(/*all=*/true);
}

void ForeignKeyChecks::settle_deferred(bool all) {
  deferred_.run_due([&](const Item& item) { return all || !is_deferred(item); },
                    [&](const Item& item) { require(item); });
}

bool ForeignKeyChecks::involves(const Table& table) const {
  return deferred_.any_pending([&](const Item& item) {
    return item.reference->child.id == table.id || item.reference->parent.id == table.id;
  });
}

void ForeignKeyChecks::roll_back_to(const Mark& mark) {
  deferred_.roll_back_to(mark.deferred);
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
    while (RowShares::Holder holder = shares_.try_acquire(reference.parent, key, RowLockMode::key_share)) {
      if (!before_wait) before_wait = latest();
      shares_.await(std::move(holder));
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
