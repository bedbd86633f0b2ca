#include "sql/catalog/catalog_view.h"

#include <algorithm>

#include "base/check.h"
#include "base/memory_account.h"
#include "sql/catalog/catalog_follower.h"
#include "sql/catalog/counter.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/records.h"
#include "sql/catalog/same_meaning.h"
#include "sql/catalog/temporaries.h"
#include "sql/catalog/user_type.h"
#include "txn/api/read_replica.h"
#include "txn/history/snapshots.h"

namespace spillway::sql {
namespace {

// A sharer's plan may still know a foreign key that goes, and count on its parent's writers to leave holds
// (LR7 in executor/operators/row_lock.h).
void keep_parents_shared(const Schema& schema, const Object* old, const Object* now) {
  const auto* child = old == nullptr ? nullptr : old->as<Table>();
  if (child == nullptr) return;
  const auto* kept = now == nullptr ? nullptr : now->as<Table>();
  for (const ForeignKey& key : child->foreign_keys) {
    if (kept != nullptr && std::ranges::count(kept->foreign_keys, key.parent, &ForeignKey::parent) > 0)
      continue;
    if (const auto* parent = schema.find<Table>(key.parent)) *parent->has_shared_rows = true;
  }
}

// All that has to be locked for one object.
struct LockSet {
  LockSet(const Schema& schema, const Object* found, LockMode mode, CatalogView::Sequences with_sequences) {
    if (found == nullptr) return;
    object = schema.object(found->id);
    const auto* sequence = found->as<Sequence>();
    table = schema.table(sequence != nullptr && mode == LockMode::exclusive ? sequence->owning_column().id
                                                                            : found->id);
    if (table != object) others.push_back(object);
    if (with_sequences == CatalogView::Sequences::leave || table != object) return;
    for (const Sequence* owned : schema.sequences_of(found->id)) others.push_back(schema.object(owned->id));
  }

  bool operator==(const LockSet&) const = default;

  Status acquire(Transaction& transaction, LockMode mode) const {
    std::vector<ExternalLock> locks;
    locks.reserve(others.size());
    for (const auto& other : others) locks.push_back(static_cast<const TreelessObject&>(*other).lock);
    if (!table) return transaction.lock(locks.front(), mode);
    if (mode != LockMode::exclusive) return transaction.lock_tree(table->lock_tree(), mode);
    return transaction.lock_tree_before_dropping(
        table->lock_tree(), mode, table == object ? table->trees() : std::vector<TreeId>(), locks);
  }

  std::shared_ptr<const Object> object;
  std::shared_ptr<const Table> table;
  std::vector<std::shared_ptr<const Object>> others;
};

}  // namespace

CatalogView::Description::Description(CatalogView* view) {
  if (view == nullptr || view->described_ || !txn::ReadReplica::has_snapshot(view->transaction_)) return;
  view->knows_old_names_ = true;
  if (!view->is_past_snapshot()) return;
  const std::shared_ptr<const Schema>& committed = view->schema_of_snapshot();
  view->described_ =
      view->temporaries_.empty() ? committed : view->catalog_.overlay(committed, view->temporaries_);
  view_ = view;
}

CatalogView::Description::~Description() {
  if (view_ != nullptr) view_->described_.reset();
}

CatalogView::CatalogView(Catalog& catalog, Transaction& transaction, int32_t backend_id)
    : catalog_(catalog), transaction_(transaction), backend_id_(backend_id), room_(catalog.room(), 1) {
  if (catalog.follower() != nullptr) on_standby_ = catalog.latest();
  rebuild();
}

CatalogView::~CatalogView() { catalog_.temporaries().forget(this); }

EnumCatalog::Definition CatalogView::enum_of(Type type) const { return enum_in(*schema(), type); }

std::vector<CompositeField> CatalogView::row_fields(Type type) const {
  return row_fields_in(*schema(), type);
}

void CatalogView::begin_ddl() {
  if (!first_ddl_) first_ddl_ = {draw_stamp().session, catalog_.begin_ddl()};
  refresh();
}

const Object* CatalogView::lock_name(ObjectId parent, std::string_view name) {
  // Each session has its own temporary namespace, though all have the same id.
  if (!is_temporary(parent)) or_fail(transaction_.lock_key(first_tree, name_key(parent, name)));
  refresh();
  return schema_->holder_of(parent, name);
}

std::shared_ptr<const Object> CatalogView::lock(Finder find, LockMode mode, Sequences sequences) {
  const auto needed = [&] {
    refresh();
    const Object* found = find();
    return LockSet(*schema_, found, mode, sequences);
  };
  const Savepoint before = or_fail(transaction_.savepoint());
  LockSet wanted = needed();
  while (wanted.object) {
    const Status locked = wanted.acquire(transaction_, mode);
    if (!locked.is(Code::not_found)) or_fail(locked);
    transaction_.depend_on(catalog_.latest().position);  // It must see every dependent, durable or not.
    LockSet latest = needed();
    if (latest == wanted) {
      or_fail(locked);
      break;
    }
    // A client may draw a number and then insert it. So we must not wait for a sequence while we hold its
    // table.
    if (latest.table && !latest.others.empty()) or_fail(transaction_.rollback_to(before));
    wanted = std::move(latest);
  }
  or_fail(transaction_.release(before));
  return wanted.object;
}

std::shared_ptr<const Object> CatalogView::lock(ObjectId id, LockMode mode, Sequences sequences) {
  return lock([&] { return schema_->holder_of(id); }, mode, sequences);
}

bool CatalogView::has_locked_table_of(const Sequence& sequence) const {
  const auto* table = schema_->find<Table>(sequence.owning_column().id);
  return table != nullptr && transaction_.has_locked_tree(table->lock_tree());
}

// The statement's schema may be older than the object's lock.
const Object* CatalogView::latest_version_of(ObjectId id) {
  const Object* known = schema_->holder_of(id);
  if (catalog_.version() == committed_version_ || changes_.contains(id) || on_standby_ || is_temporary(id))
    return known;
  const auto [committed, position] = catalog_.latest();
  if (committed->holder_of(id) == known) return known;
  transaction_.depend_on(position);
  newer_version_ = committed->object(id);
  return newer_version_.get();
}

Status CatalogView::use_view(const StoredView& view) {
  RETURN_IF_ERROR(transaction_.lock(view.lock, LockMode::shared));
  latest_version_of(view.id);
  return {};
}

const Sequence* CatalogView::use_sequence(ObjectId id) {
  const auto latest = [&] {
    const Object* object = latest_version_of(id);
    return object != nullptr ? object->as<Sequence>() : nullptr;
  };
  const auto* sequence = schema_->find<Sequence>(id);
  if (sequence != nullptr && has_locked_table_of(*sequence)) return sequence;
  if (sequence == nullptr) sequence = latest();
  if (sequence == nullptr) return nullptr;
  or_fail(transaction_.lock(sequence->lock, LockMode::shared));
  return latest();
}

void CatalogView::keep_past_savepoints(const Sequence& sequence) {
  const Status locked = transaction_.lock(sequence.lock, LockMode::shared, LockWait::no_wait);
  if (!locked.is(Code::lock_unavailable)) return or_fail(locked);

  // DDL has the sequence and is waiting for our table, so we may not wait for it in turn.
  if (const auto table = catalog_.current()->table(sequence.owning_column().id))
    transaction_.keep_tree_locked(table->lock_tree());
}

ObjectId CatalogView::new_id(ObjectId parent) {
  if (!is_temporary(parent)) return catalog_.new_id();
  if (last_temporary_id_ + 1 == row_array_oid_bit)
    fail(sqlstate::program_limit_exceeded, "the session has run out of object ids");
  return ObjectId{++last_temporary_id_};
}

void CatalogView::drop_temporaries() {
  catalog_.temporaries().forget(this);
  drop_temporary_trees(catalog_.database(), std::exchange(temporaries_, {}));
  rebuild();
}

Status CatalogView::write_record(ObjectId id, const Object* old, const Object* now) {
  if (is_temporary(id)) return record_temporary_trees(transaction_, old, now);
  keep_parents_shared(*schema_, old, now);
  const std::string key = record_key(RecordKind::object, id);
  return now != nullptr ? transaction_.put(first_tree, key, encode_object(*now))
                        : transaction_.erase(first_tree, key);
}

void CatalogView::store(std::shared_ptr<const Object> object) {
  const ObjectId id = object->id;
  check_temporary_or_not(*object);
  claim_room_for(*object);
  if (!first_ddl_) begin_ddl();  // SC2 in stored_catalog.h.
  const std::shared_ptr<const Object> old = schema_->object(id);
  if (observer_ != nullptr) old ? observer_->on_changed(*old, *object) : observer_->on_created(*object);
  or_fail(write_record(id, old.get(), object.get()));
  const auto refusal = MemoryRefusal::forbidden();  // V5.
  const bool has_overlay = !changes_.empty();
  changes_[id] = object;
  if (!has_overlay || hides_indexes_ || !indexes_newer_than_snapshot(*object).empty()) return rebuild();
  // Otherwise a migration of thousands of objects would take quadratic time.
  schema_ = catalog_.extend(*schema_, {{id, std::move(object)}});
  version_ = schema_->version();
}

void CatalogView::remove(std::span<const ObjectId> objects) {
  for (const ObjectId id : objects) {
    const std::shared_ptr<const Object> object = schema_->object(id);
    if (observer_ != nullptr && object) observer_->on_dropped(*object);
    or_fail(write_record(id, object.get(), nullptr));
  }
  const auto refusal = MemoryRefusal::forbidden();  // V5.
  for (const ObjectId id : objects) changes_[id] = nullptr;
  rebuild();
}

bool CatalogView::hide_indexes_newer_than(const View& view, std::span<const TreeId> tables) {
  if (view.shows(position_)) return false;
  const size_t known = newer_than_views_.size();
  const auto hide_in = [&](const Table* table) {
    for (const Index& index : table->indexes) {
      if (view.is_older_than(index.tree) && !view.is_older_than(table->tree) &&
          std::ranges::count(newer_than_views_, index.id) == 0)
        newer_than_views_.push_back(index.id);
    }
  };
  for (const TreeId tree : tables) {
    const Table* const table = schema_->owner_of(tree);
    if (table == nullptr) continue;
    hide_in(table);
    std::ranges::for_each(partitions_of(*schema_, *table), hide_in);
  }
  if (newer_than_views_.size() == known) return false;
  rebuild();
  return true;
}

bool CatalogView::keep_partitions_for(const View* view) {
  std::vector<ObjectId> kept;
  for (const auto& [partition, since] : leaving_since_) {
    if (view != nullptr && !view->shows(since) && !txn::ReadReplica::has_snapshot(transaction_))
      kept.push_back(partition);
  }
  if (kept == kept_for_view_) return false;
  kept_for_view_ = std::move(kept);
  rebuild();
  return true;
}

void CatalogView::note_rewrite(TreeId from, TreeId to) {
  const auto earlier = rewritten_from_.find(from);
  rewritten_from_.emplace(to, earlier == rewritten_from_.end() ? from : earlier->second);
}

const std::shared_ptr<const Schema>& CatalogView::schema_of_snapshot() const {
  if (!*of_snapshot_) fail(Status(Code::conflict, "the schema has changed since the snapshot was taken"));
  return *of_snapshot_;
}

void CatalogView::require_same_meaning(std::span<const TreeId> tables) const {
  for (const TreeId tree : tables) {
    const Table* table = committed_->owner_of(tree);
    if (table == nullptr || has_kept_meaning(*table, *schema_of_snapshot(), *committed_)) continue;
    fail(error(Code::conflict, R"(the definition of "{}" has changed since the snapshot was taken)",
               table->name));
  }
}

void CatalogView::require_kept_name(const Object& sequence) const {
  if (!knows_old_names_ || !is_past_snapshot() || is_temporary(sequence.id)) return;
  const Schema& then = *schema_of_snapshot();
  const Object* const namesake = then.holder_of(sequence.parent, sequence.name);
  if (namesake == nullptr || namesake->id != sequence.id)
    fail(error(Code::conflict, R"(the name "{}" has changed its meaning since the snapshot was taken)",
               sequence.name));
}

std::optional<Acl> CatalogView::last_acl_if_dropped(const Object& object) const {
  if (!knows_old_names_ || is_temporary(object.id) || changes_.contains(object.id) ||
      catalog_.latest().schema->object(object.id))
    return std::nullopt;
  if (std::optional<Acl> last = catalog_.dropped_acls().find(object.id)) return last;
  fail(error(Code::conflict, R"("{}" has been dropped since the snapshot was taken)", object.name));
}

// Not at the rewrite: one that is simply committed should succeed beside any traffic.
void CatalogView::require_snapshot_of(std::span<const TreeId> tables) {
  CHECK(!described_);  // A statement would run by an outdated schema.
  if (knows_old_names_ && is_past_snapshot()) [[unlikely]] {
    require_same_meaning(tables);
  }
  for (const TreeId table : tables) {
    if (transaction_.was_truncated_since_snapshot(table)) {
      fail(Status(Code::conflict,
                  "the table was truncated after the snapshot was taken, or a partition came or went"));
    }
    std::erase_if(rewritten_from_, [&](const std::pair<const TreeId, TreeId>& rewrite) {
      const Table* rewritten = schema_->owner_of(rewrite.first);
      if (rewritten == nullptr || rewritten->lock_tree() != table) return false;
      if (or_fail(transaction_.has_changed_since_snapshot(rewrite.second))) {
        fail(Status(Code::conflict, "the rewritten table holds changes that are newer than the snapshot"));
      }
      return true;
    });
  }
}

void CatalogView::roll_back_to(ObjectChanges changes) {
  if (changes.empty()) room_.resize(0);
  if (changes_.empty()) return;
  changes_ = std::move(changes);
  rebuild();
}

Status CatalogView::commit(const std::function<void(LogPosition)>& on_placed) {
  if (changes_.empty()) return on_placed ? transaction_.commit_version(on_placed) : transaction_.commit();
  const auto first_temporary = changes_.lower_bound(temporary_namespace_id);
  const ObjectChanges shared(changes_.begin(), first_temporary);
  Status committed = transaction_.commit_version([&](LogPosition end) {
    if (!shared.empty()) catalog_.publish(shared, end);
    for (auto own = first_temporary; own != changes_.end(); ++own) {
      catalog_.temporaries().apply(this, *own);
      temporaries_.erase(own->first);
      if (own->second) temporaries_.insert(*own);
    }
    if (on_placed) on_placed(end);
  });
  roll_back_to({});
  return committed;
}

CommittedSchema CatalogView::committed_schema() const {
  return on_standby_ ? *on_standby_ : catalog_.as_of(transaction_.visible_position());
}

void CatalogView::advance_on_standby() {
  std::optional<CommittedSchema> newer = catalog_.follower()->advance(transaction_, committed_version_);
  if (newer && !txn::ReadReplica::has_snapshot(transaction_)) adopt_on_standby(std::move(newer->schema));
}

void CatalogView::adopt_on_standby(std::shared_ptr<const Schema> schema) {
  on_standby_ = {std::move(schema), LogPosition{}};  // It is durable, so nothing need wait for it.
  rebuild();
}

CatalogView::SnapshotSchemas CatalogView::schemas_of(const Snapshot& snapshot,
                                                     std::shared_ptr<const Schema> exporters) const {
  return {std::move(exporters), catalog_.exactly_as_of(LogPosition{raw(snapshot->position)})};
}

void CatalogView::import(const SnapshotSchemas& schemas) {
  // A standby goes by it altogether. A later one could lack a partition whose rows the snapshot has.
  if (on_standby_) return adopt_on_standby(schemas.exporters);
  of_snapshot_ = schemas.committed;
  knows_old_names_ = true;
  if (schemas.exporters) rebuild(schemas.exporters);
}

void CatalogView::follow_transaction() {
  if (committed_schema().schema->version() != committed_version_) rebuild();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): it may be the schema that is being replaced.
void CatalogView::rebuild(std::shared_ptr<const Schema> of_snapshot) {
  // V5. Were it broken off, plans that lack a new index would count as current, and write rows past it.
  const auto refusal = MemoryRefusal::forbidden();
  const auto [committed, position] = committed_schema();
  transaction_.depend_on(position);
  // V11. Now, while committed_ still keeps the old one.
  if (const std::optional<Lsn> snapshot = txn::ReadReplica::snapshot_of(transaction_);
      snapshot && !of_snapshot_ && raw(position) > raw(*snapshot))
    of_snapshot_ = catalog_.exactly_as_of(LogPosition{raw(*snapshot)});
  position_ = position;
  committed_version_ = committed->version();
  committed_bytes_ = committed->bytes();
  ObjectChanges own = changes_;
  own.insert(temporaries_.begin(), temporaries_.end());
  schema_ = own.empty() ? committed : catalog_.overlay(committed, own);
  std::vector<ObjectId> hidden = newer_than_views_;
  std::ranges::copy(kept_for_view_, std::back_inserter(hidden));
  const auto noticed = std::exchange(leaving_since_, {});
  for (const Object* object : schema_->objects()) {
    std::ranges::copy(indexes_newer_than_snapshot(*object), std::back_inserter(hidden));
    const auto* table = object->as<Table>();
    if (table == nullptr || !table->partition_of.is_leaving) continue;
    leaving_since_[table->id] = noticed.contains(table->id) ? noticed.at(table->id) : position;
    if (!of_snapshot || !txn::ReadReplica::has_snapshot(transaction_)) continue;
    if (const auto* then = of_snapshot->find<Table>(table->id); then != nullptr && !of_snapshot->omits(*then))
      hidden.push_back(table->id);  // V10.
  }
  hides_indexes_ = !hidden.empty();
  if (hides_indexes_) schema_ = catalog_.overlay(committed, own, std::move(hidden));
  version_ = schema_->version();
  if (const auto old = std::exchange(committed_, committed); on_follow_ && old != committed)
    on_follow_(*old, *committed);
}

// A snapshot that is taken later includes all that is in the schema now, so this need not be asked again
// then.
std::vector<ObjectId> CatalogView::indexes_newer_than_snapshot(const Object& object) const {
  std::vector<ObjectId> newer;
  if (const auto* table = object.as<Table>()) {
    for (const Index& index : table->indexes) {
      // If the table itself is too new, then it is either the transaction's own or cannot be read at all.
      if (!index.is_primary() && transaction_.is_newer_than_snapshot(index.tree) &&
          !transaction_.is_newer_than_snapshot(table->tree)) {
        newer.push_back(index.id);
      }
    }
  }
  return newer;
}

// G3 in catalog.h.
void CatalogView::claim_room_for(const Object& object) {
  const std::shared_ptr<const Object> old = schema_->object(object.id);
  const size_t bytes = schema_->bytes() + object.bytes() - (old ? old->bytes() : 0);
  const size_t claimed_bytes = room_.bytes();
  if (bytes <= committed_bytes_ + claimed_bytes) return;
  room_.resize(bytes - committed_bytes_);
  if (catalog_.room().used_bytes() <= max_schema_bytes) return;
  room_.resize(claimed_bytes);
  SqlError error(
      sqlstate::program_limit_exceeded,
      fmt::format("the definitions of all objects may take at most {}", format_size(max_schema_bytes)));
  error.hint = "Drop some tables, views, columns or indexes.";
  throw error;
}

}  // namespace spillway::sql
