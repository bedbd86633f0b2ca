#include "sql/ddl/dependents.h"

#include <algorithm>
#include <map>
#include <set>

#include "io/tasks/clock.h"
#include "io/tasks/task.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/subscription.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/table_draft.h"
#include "sql/planner/view_columns.h"

namespace spillway::sql {

namespace {

constexpr size_t most_listed_dependents = 100;
// A client that closes one connection and then drops a schema on another may be ahead of the first session's end.
constexpr io::Duration patience_with_temporaries = std::chrono::seconds(1);

// With its parent counted as one.
std::vector<ObjectDependency> dependencies_on(ObjectAddress target, const Object& dependent) {
  std::vector<ObjectDependency> found;
  if (target == ObjectAddress{dependent.parent}) found.push_back({{dependent.id}, target});
  std::ranges::copy_if(dependent.dependencies, std::back_inserter(found),
                       [&](const ObjectDependency& dependency) {
                         return dependency.on == target || ObjectAddress{dependency.on.id} == target;
                       });
  return found;
}

bool has_type_among(const Column& column, const std::set<ObjectId>& types) {
  return types.contains(column.domain) || types.contains(DeclaredType{column.type}.definition());
}

std::string describe(const Object& holder, ObjectAddress address, const std::set<ObjectId>& dropped) {
  std::string whole =
      fmt::format("{} {}",
                  holder.kind() == ObjectKind::table && view_in(holder) != nullptr ? "materialized view"
                                                                                   : name_of(holder.kind()),
                  holder.name);
  const auto* table = holder.as<Table>();
  if (table == nullptr) return whole;
  if (const std::optional<size_t> position = table->position_of_column(address.column)) {
    const Column& column = table->columns[*position];
    return fmt::format("{}column {} of {}", has_type_among(column, dropped) ? "" : "default value for ",
                       column.name, whole);
  }
  const auto index = std::ranges::find(table->indexes, address.id, &Index::id);
  if (index != table->indexes.end()) return "index " + index->name;
  const auto key = std::ranges::find(table->foreign_keys, address.id, &ForeignKey::id);
  if (key != table->foreign_keys.end()) return fmt::format("constraint {} on {}", key->name, whole);
  const auto trigger = std::ranges::find(table->triggers, address.id, &Trigger::id);
  if (trigger != table->triggers.end()) return fmt::format("trigger {} on {}", trigger->name, whole);
  const auto check = std::ranges::find(table->checks, address.id, &Check::id);
  return check == table->checks.end() ? whole : fmt::format("constraint {} on {}", check->name, whole);
}

// A part is a check, a foreign key, an index, a trigger, or a column that stands for its default.
Table without_parts(Table table, const std::set<ObjectAddress>& parts) {
  for (const ObjectAddress part : parts) {
    if (const auto position = table.position_of_column(part.column))
      table.columns[*position].default_text.clear();
  }
  std::erase_if(table.checks, [&](const Check& check) { return parts.contains({check.id}); });
  std::erase_if(table.indexes, [&](const Index& index) { return parts.contains({index.id}); });
  std::erase_if(table.foreign_keys, [&](const ForeignKey& key) { return parts.contains({key.id}); });
  std::erase_if(table.triggers, [&](const Trigger& trigger) { return parts.contains({trigger.id}); });
  std::erase_if(table.comments, [&](const Comment& comment) { return parts.contains({comment.on.id}); });
  std::erase_if(table.dependencies, [&](const ObjectDependency& each) { return parts.contains(each.from); });
  return table;
}

class Dropper {
 public:
  Dropper(SessionState& session, std::span<const ObjectAddress> targets, bool cascade,
          std::shared_ptr<const Schema> with_column)
      : session_(session),
        cascade_(cascade),
        with_column_(std::move(with_column)),
        unvisited_(targets.begin(), targets.end()) {
    for (const ObjectAddress target : targets) {
      if (target.column == 0 && schema().object(target.id)) objects_.insert(target.id);
    }
    expected_ = objects_;
  }

  void run(std::string_view what) {
    while (!unvisited_.empty()) {
      const ObjectAddress target = unvisited_.back();
      unvisited_.pop_back();
      session_.catalog.refresh();
      if (target.column != 0) unpublish_with_column(session_, target, cascade_, what);
      const std::shared_ptr<const Schema> seen = session_.catalog.schema();
      const std::shared_ptr<const Object> whole = target.column == 0 ? seen->object(target.id) : nullptr;
      for (const ObjectId id : whole ? whole->ids() : std::vector{target.id}) {
        for (const Object* dependent : seen->dependents_of(id)) visit({id, target.column}, *dependent);
        require_unused_by_other_sessions({id, target.column}, what);
      }
    }
    report(what);
    drop();
  }

 private:
  const Schema& schema() const { return *session_.catalog.schema(); }
  bool takes(const ObjectDependency& dependency) const {
    return cascade_ || dependency.kind != DependencyKind::normal;
  }

  // A view's dependencies list every column of a whole row that it reads, since none of them may be retyped.
  bool outlives(const Object& dependent, ObjectAddress target) const {
    const StoredView* view = view_in(dependent);
    if (view == nullptr || target.column == 0) return false;
    CHECK(with_column_ != nullptr);
    Plan scratch;
    session_.set_context_of(scratch);
    scratch.schema = with_column_;
    const ColumnNeed need = need_of_column(*view, target, scratch);
    if (need != ColumnNeed::by_place || !cascade_) return need == ColumnNeed::none;
    SqlError error(
        sqlstate::feature_not_supported,
        fmt::format(
            R"(dropping a column while view "{}" uses the fields of its table's row type is not supported)",
            dependent.name));
    error.hint = "Drop the view first, and create it again afterwards.";
    throw error;
  }

  void visit(ObjectAddress target, const Object& dependent) {
    check_for_interrupts();
    std::vector<ObjectDependency> dependencies = dependencies_on(target, dependent);
    if (!dependencies.empty() && outlives(dependent, target)) return;
    if (std::ranges::any_of(dependencies, [this](const ObjectDependency& each) { return takes(each); })) {
      // While we wait, it may be dropped, or cease to depend on the target.
      const auto locked = session_.catalog.lock(dependent.id, LockMode::exclusive, Sequences::lock);
      dependencies = locked ? dependencies_on(target, *locked) : std::vector<ObjectDependency>();
    }
    for (const ObjectDependency& dependency : dependencies) {
      if (dependency.kind == DependencyKind::normal) {
        others_[dependency.from] = dependent.id;
      } else {
        expected_.insert(dependent.id);
      }
      const bool is_whole = dependency.from == ObjectAddress{dependent.id};
      if (takes(dependency) && is_whole && objects_.insert(dependent.id).second)
        unvisited_.push_back(dependency.from);
    }
  }

  std::optional<TemporaryRegistry::Dependent> user_in_other_session(ObjectAddress target) const {
    for (const auto& user : session_.catalog.dependents_in_other_sessions(target.id)) {
      if (!dependencies_on(target, *user.object).empty()) return user;
    }
    return std::nullopt;
  }

  // TE1 in catalog/temporaries.h.
  void require_unused_by_other_sessions(ObjectAddress target, std::string_view what) const {
    const io::Deadline deadline = io::after(patience_with_temporaries);
    while (const auto user = user_in_other_session(target)) {
      if (!cascade_ || io::now() >= deadline) throw refusal_for(*user, what);
      or_fail(io::sleep_for(std::chrono::milliseconds(10)));
      or_fail(session_.transaction.check_interrupt());
    }
  }

  SqlError refusal_for(const TemporaryRegistry::Dependent& user, std::string_view what) const {
    const std::string title = fmt::format("temporary {} {} of the session with process ID {}",
                                          name_of(user.object->kind()), user.object->name, user.backend_id);
    SqlError error = cascade_ ? SqlError(sqlstate::feature_not_supported, "cannot cascade to " + title)
                              : refusal_to_drop(what);
    if (!cascade_) error.detail = fmt::format("{} depends on {}", title, what);
    error.hint = "Drop it in that session, or end that session.";
    return error;
  }

  void report(std::string_view what) {
    std::erase_if(others_, [&](const auto& other) {
      const auto& [address, holder] = other;
      return expected_.contains(holder) || !schema().object(holder) ||
             (address != ObjectAddress{holder} && objects_.contains(holder));
    });
    if (others_.empty() || (cascade_ && what.empty())) return;

    std::vector<std::string> lines;
    for (const auto& [address, holder] : others_) {
      const std::string other = describe(*schema().object(holder), address, objects_);
      lines.push_back(cascade_ ? "drop cascades to " + other : fmt::format("{} depends on {}", other, what));
      if (lines.size() == most_listed_dependents) break;
    }
    if (cascade_ && lines.size() == 1)
      return session_.notice(NoticeLevel::notice, sqlstate::successful_completion, lines.front());
    SqlError report = cascade_ ? SqlError(sqlstate::successful_completion,
                                          fmt::format("drop cascades to {} other objects", others_.size()))
                               : refusal_to_drop(what);
    report.detail = fmt::format("{}", fmt::join(lines, "\n"));
    if (cascade_) return session_.client.notice(NoticeLevel::notice, report);
    report.hint = hint_to_cascade;
    throw report;
  }

  void drop_columns_of_dropped_types(ObjectId id) {
    const std::shared_ptr<const Table> table = schema().table(id);
    const auto goes = [&](const Column& column) {
      return has_type_among(column, objects_) || (column.is_generated && column.default_text.empty());
    };
    if (std::ranges::none_of(table->columns, goes)) return;
    require_no_open_query(session_, *table);
    const Plan plan;
    Execution execution(session_);
    execution.start(plan, {}, std::nullopt);
    TableDraft draft(execution, table);
    for (const Column& column : table->columns) {
      if (goes(column) && draft.table().find_column(column.name))
        draft.drop_column({.column = column.name, .cascade = true});
    }
    draft.alter("DROP TYPE", LockMode::exclusive);
  }

  void drop() {
    std::map<ObjectId, std::set<ObjectAddress>> parts;
    for (const auto& [part, holder] : others_) {
      if (!objects_.contains(holder)) parts[holder].insert(part);
    }
    for (const auto& [holder, of_table] : parts) {
      const auto* table = schema().find<Table>(holder);
      if (table == nullptr) continue;
      for (const Index& index : table->indexes) {
        if (!of_table.contains({index.id})) continue;
        require_no_open_query(session_, *table);
        or_fail(session_.transaction.drop_tree(index.tree));
      }
      require_no_pending_checks(session_, *table);
      session_.catalog.store(without_parts(*table, of_table));
      drop_columns_of_dropped_types(holder);
    }
    for (const ObjectId id : objects_) {
      if (const auto* publication = schema().find<Publication>(id);
          publication != nullptr && publication->parent == session_.database())
        session_.block.captured_changes(session_).gaps().note_own_drop(*publication);
      // Only DROP SUBSCRIPTION drops its slot, which would otherwise fill the publisher's disk.
      if (const auto* subscription = schema().find<Subscription>(id))
        fail(sqlstate::object_in_use, R"(subscription "{}" must be dropped first)", subscription->name);
      const auto* table = schema().find<Table>(id);
      if (table == nullptr) continue;
      require_no_open_query(session_, *table);
      for (const TreeId tree : table->trees()) or_fail(session_.transaction.drop_tree(tree));
      if (!objects_.contains(table->partition_of.table)) outdate_snapshots_of_whole(*table, session_);
    }
    if (!objects_.empty()) session_.catalog.remove(std::vector(objects_.begin(), objects_.end()));
  }

  SessionState& session_;
  const bool cascade_;
  const std::shared_ptr<const Schema> with_column_;
  std::vector<ObjectAddress> unvisited_;
  std::set<ObjectId> objects_;                // All that go as a whole. They are locked.
  std::set<ObjectId> expected_;               // Those of them that need no CASCADE.
  std::map<ObjectAddress, ObjectId> others_;  // The objects and parts that do, with their holders.
};

}  // namespace

SqlError refusal_to_drop(std::string_view what) {
  return {sqlstate::dependent_objects_still_exist,
          fmt::format("cannot drop {} because other objects depend on it", what)};
}

void drop_with_dependents(SessionState& session, std::span<const ObjectAddress> targets, bool cascade,
                          std::string_view what, std::shared_ptr<const Schema> with_column) {
  Dropper(session, targets, cascade, std::move(with_column)).run(what);
}

void require_changeable_type(const Schema& schema, ObjectAddress column) {
  if (const auto* space = schema.find<Namespace>(schema.table(column.id)->parent))
    require_no_publication_of(schema, space->parent, column);
  for (const Object* dependent : schema.dependents_of(column.id)) {
    reject(dependent->id == column.id && !dependencies_on(column, *dependent).empty(),
           "changing the type of a column that a trigger's definition names");
    if (view_in(*dependent) == nullptr || dependencies_on(column, *dependent).empty()) continue;
    SqlError error(sqlstate::feature_not_supported, "cannot alter type of a column used by a view or rule");
    error.detail = fmt::format("view {} depends on the column", dependent->name);
    throw error;
  }
}

}  // namespace spillway::sql
