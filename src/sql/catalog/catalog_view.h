// CatalogView is the schema as one session sees it: the committed one, and over it its temporary objects and
// the DDL of the session's open transaction.
//   V1. It changes only when the session calls it, so a statement sees one schema.
//   V2. DDL is an ordinary write of the transaction, so it is atomic and durable with the rest.
//   V3. An index that is newer than the transaction's snapshot is hidden from the planner. So a report that
//       began before CREATE INDEX goes on as if that had not happened.
//   V4. A rewrite copies the latest rows. If those are not the snapshot's, the transaction cannot use the
//       table afterwards: it would see others' changes, and overwrite them without a conflict.
//   V5. Taking in a change cannot fail. If that overdraws the connection's memory, its next check notices.
//   V6. A sequence is not dropped, restarted or altered while a transaction uses it. Otherwise a number
//       of the old counter could be inserted after TRUNCATE RESTART IDENTITY, and then come again from the
//       new one. So could one that is drawn between an ALTER SEQUENCE and its setval to max(id). A user holds
//       the lock of its table or that of the sequence, and whoever makes such a change needs both.
//   V7. A transaction cannot use a table that another has truncated since its snapshot.
//   V8. The committed schema is that of a new snapshot: the last durable one, unless the transaction has
//       locked or seen something later. The session's replies depend on it.
//   V9. A setval that goes back gets 40001 if others have drawn from the sequence since the transaction's
//       first DDL began. PostgreSQL would have made them wait, so a migration may not reckon with them.
//   V10. A transaction that has its snapshot keeps the partitions that begin to leave. So does a function
//        that reads through an older view.
//   V11. The catalog describes the schema of the transaction's snapshot, until the transaction has DDL of its
//        own. Whoever has read such a description, or has imported a snapshot, gets 40001 for a table or a sequence whose
//        names have changed since. Otherwise a dump beside a migration could have the new columns with the
//        old rows, or one column's values under the name of another.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string_view>

#include "spillway/transaction.h"
#include "sql/catalog/catalog.h"
#include "sql/types/enumeration.h"

namespace spillway::sql {

// Is told of each object before a session's DDL adds, changes or removes it, and may refuse that.
class ObjectObserver {
 public:
  virtual ~ObjectObserver() = default;

  virtual void on_created(const Object& object) = 0;
  virtual void on_changed(const Object& old, const Object& now) = 0;
  virtual void on_dropped(const Object& object) = 0;
};

class CatalogView final : public EnumCatalog {
 public:
  // While it lives, schema() is the one that V11 describes. No statement may run meanwhile. It fails with
  // 40001 in the rare case that nobody has kept that schema.
  class Description {
   public:
    explicit Description(CatalogView* view);  // Null does nothing.
    Description(const Description&) = delete;
    Description& operator=(const Description&) = delete;
    ~Description();

   private:
    CatalogView* view_ = nullptr;  // Null unless it has changed schema().
  };

  CatalogView(Catalog& catalog, Transaction& transaction, int32_t backend_id);
  CatalogView(const CatalogView&) = delete;
  CatalogView& operator=(const CatalogView&) = delete;
  ~CatalogView() override;

  Definition enum_of(Type type) const override;
  std::vector<CompositeField> row_fields(Type type) const override;

  void set_observer(ObjectObserver& observer) { observer_ = &observer; }
  // It is called whenever schema() has come to lie over another committed one, and must not fail (V5).
  using OnFollow = std::function<void(const Schema& old, const Schema& now)>;
  void set_on_follow(OnFollow on_follow) { on_follow_ = std::move(on_follow); }
  Catalog& catalog() const { return catalog_; }
  int32_t backend_id() const { return backend_id_; }
  const std::shared_ptr<const Schema>& schema() const { return described_ ? described_ : schema_; }
  bool describes_the_past() const { return described_ != nullptr; }
  SchemaVersion version() const { return version_; }
  // Whether it differs from the committed schema, by V2, V3 or a temporary object.
  bool is_private() const { return version_ != committed_version_; }

  LogPosition position() const { return position_; }  // V8.
  const Schema& committed() const { return *committed_; }
  bool is_behind() const { return catalog_.version() != committed_version_; }

  // Takes in the DDL that others have committed.
  void refresh() {
    if (is_behind()) [[unlikely]] {
      follow_transaction();
    }
  }
  // The same, but it also goes back, as it must when the transaction has disowned what it had seen.
  void follow_transaction();

  // On a standby, where refresh() takes in nothing: moves the transaction to the end of the applied log
  // (CF1). One that has its snapshot keeps the schema of that.
  void advance_on_standby();
  void adopt_on_standby(std::shared_ptr<const Schema> schema);
  // For a snapshot that the transaction exports, and for whoever imports that (V10, V11).
  struct SnapshotSchemas {
    std::shared_ptr<const Schema> exporters;
    std::shared_ptr<const Schema> committed;  // Null if nobody has kept it.
  };
  SnapshotSchemas schemas_of(const Snapshot& snapshot, std::shared_ptr<const Schema> exporters) const;
  void import(const SnapshotSchemas& schemas);
  // Before any DDL statement.
  void begin_ddl();

  // These lock an object until the transaction ends, and give it as it is then, or null if there is none.
  // Mode `shared` keeps it from being dropped, `alter` allows store(), and `exclusive` keeps its users out.
  // `find` is asked again after each wait, since a name may have come to mean another object.
  enum class Sequences : uint8_t { leave, lock };  // Those of a table, in mode `exclusive` (V6).
  using Finder = absl::FunctionRef<const Object*()>;
  std::shared_ptr<const Object> lock(Finder find, LockMode mode, Sequences sequences = Sequences::leave);
  std::shared_ptr<const Object> lock(ObjectId id, LockMode mode, Sequences sequences = Sequences::leave);
  // Keeps others from taking the name, and gives the object that holds it.
  const Object* lock_name(ObjectId parent, std::string_view name);

  // For a statement that reads it. The next refresh() takes in any change that it has waited for.
  Status use_view(const StoredView& view);
  // For a user of a sequence (V6), who may have to wait for DDL in the middle of a statement. It gives the
  // sequence as it is by then, without taking that in (V1). The result lasts until the next call.
  const Sequence* use_sequence(ObjectId id);
  // A user's numbers outlast ROLLBACK TO, so one of its two locks must as well.
  void keep_past_savepoints(const Sequence& sequence);
  // V9. The second is nothing before the transaction's first DDL.
  DrawStamp draw_stamp() const { return {reinterpret_cast<uintptr_t>(this), catalog_.ddl_clock()}; }
  const std::optional<DrawStamp>& first_ddl() const { return first_ddl_; }

  // For an object, or a part of one, that lies in `parent`.
  ObjectId new_id(ObjectId parent);
  bool has_temporaries() const { return !temporaries_.empty(); }
  std::vector<TemporaryRegistry::Dependent> dependents_in_other_sessions(ObjectId id) const {
    return catalog_.temporaries().dependents_outside(this, id);
  }
  // At the end of the session, outside a transaction.
  void drop_temporaries();

  // The caller has locked the object and any new names. A schema that grows too large fails with 54000.
  void store(std::shared_ptr<const Object> object);
  template <std::derived_from<Object> Kind>
  void store(Kind object) {
    store(std::make_shared<Kind>(std::move(object)));
  }
  void remove(std::span<const ObjectId> objects);

  // V3 for a function that reads through its caller's view. True if that has changed schema().
  bool hide_indexes_newer_than(const View& view, std::span<const TreeId> tables);
  // V10 likewise. Null stands for a view that is yet to be taken.
  bool keep_partitions_for(const View* view);
  // Before each of the client's statements.
  void forget_views() {
    if (!newer_than_views_.empty() || !kept_for_view_.empty()) [[unlikely]] {
      kept_for_view_.clear();
      newer_than_views_.clear();
      rebuild();
    }
  }

  void note_rewrite(TreeId from, TreeId to);  // V4.
  // V4, V7 and V11: it fails with 40001. The caller has locked the tables.
  void require_snapshot_of(std::span<const TreeId> tables);
  void require_kept_name(const Object& sequence) const;  // V11.
  // For an object that the snapshot's schema describes. Its list has gone with it, and an object without one would
  // pass for the administrator's. Fails with 40001 if nobody has kept the list.
  std::optional<Acl> last_acl_if_dropped(const Object& object) const;

  const ObjectChanges& changes() const { return changes_; }
  void roll_back_to(ObjectChanges changes);
  // Commits the transaction, and with it the changes.
  Status commit(const std::function<void(LogPosition)>& on_placed = {});
  // Once the transaction has ended, either way.
  void forget_snapshot() {
    first_ddl_.reset();
    knows_old_names_ = false;
    of_snapshot_.reset();
    if (!rewritten_from_.empty()) [[unlikely]] {
      rewritten_from_.clear();
    }
    if (hides_indexes_) [[unlikely]] {
      rebuild();
    }
  }

 private:
  CommittedSchema committed_schema() const;
  const std::shared_ptr<const Schema>& schema_of_snapshot() const;
  bool is_past_snapshot() const { return of_snapshot_ && *of_snapshot_ != committed_ && changes_.empty(); }
  void require_same_meaning(std::span<const TreeId> tables) const;
  void rebuild() { rebuild(schema_); }
  void rebuild(std::shared_ptr<const Schema> of_snapshot);
  Status write_record(ObjectId id, const Object* old, const Object* now);
  void claim_room_for(const Object& object);
  std::vector<ObjectId> indexes_newer_than_snapshot(const Object& object) const;
  const Object* latest_version_of(ObjectId id);
  bool has_locked_table_of(const Sequence& sequence) const;

  Catalog& catalog_;
  Transaction& transaction_;
  const int32_t backend_id_;
  SchemaVersion committed_version_{};
  LogPosition position_{};
  size_t committed_bytes_ = 0;
  SchemaVersion version_{};
  bool hides_indexes_ = false;
  std::vector<ObjectId> newer_than_views_;
  std::map<ObjectId, LogPosition> leaving_since_;  // As far as this session has noticed.
  std::vector<ObjectId> kept_for_view_;
  ObjectChanges changes_;
  MemoryShare room_;  // The most that they have added to the schema, since ROLLBACK TO may bring that back.
  std::optional<DrawStamp> first_ddl_;
  ObjectObserver* observer_ = nullptr;
  std::shared_ptr<const Object> newer_version_;  // What latest_version_of() gave, if schema_ lacks it.
  std::map<TreeId, TreeId> rewritten_from_;  // For each tree that is still to be checked, the committed one.
  std::shared_ptr<const Schema> schema_;
  // V11. The committed one of the snapshot, once that may differ from committed_. Null if nobody had kept it.
  std::optional<std::shared_ptr<const Schema>> of_snapshot_;
  std::shared_ptr<const Schema> described_;
  bool knows_old_names_ = false;
  std::optional<CommittedSchema> on_standby_;
  std::shared_ptr<const Schema> committed_;
  OnFollow on_follow_;
  ObjectChanges temporaries_;  // The committed ones.
  uint32_t last_temporary_id_ = static_cast<uint32_t>(temporary_namespace_id);
};

}  // namespace spillway::sql
