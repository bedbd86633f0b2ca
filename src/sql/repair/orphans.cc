#include "sql/repair/orphans.h"

#include <algorithm>
#include <set>

#include "sql/catalog/partitions.h"
#include "sql/executor/foreign_key_checks.h"
#include "sql/repair/row_check.h"

namespace spillway::sql {
namespace {

bool has_orphans(const ForeignKey& key, RepairSession& session) {
  const Table& child = session.table();
  if (child.is_partitioned()) {
    return std::ranges::any_of(
        partitions_of(*session.catalog().schema(), child), [&](const Table* partition) {
          const ForeignKey* const copy = inherited_copy(partition->foreign_keys, key.id);
          return copy == nullptr || !copy->is_valid;
        });
  }
  const std::shared_ptr<const Object> parent = session.catalog().lock(key.parent, LockMode::shared);
  try {
    validate_reference({child, key, parent ? parent->as<Table>() : nullptr}, session.execution());
    return false;
  } catch (const SqlError& failure) {
    if (failure.state != sqlstate::foreign_key_violation) throw;
    return true;
  }
}

}  // namespace

std::vector<DoubtedKey> invalidate_foreign_keys(const RebuildTools& tools, RepairSession& session) {
  const ObjectId repaired = session.table().id;
  std::set<ObjectId> children{repaired};
  if (session.table().is_partition()) children.insert(session.table().partition_of.table);
  for (const auto& [child, key] : session.catalog().schema()->foreign_keys_to(repaired))
    children.insert(child->id);

  std::vector<DoubtedKey> doubted;
  for (const ObjectId id : children) {
    const std::shared_ptr<const Object> locked = session.catalog().lock(id, LockMode::alter);
    if (!locked) continue;
    Table child = *locked->as<Table>();
    const size_t doubted_before = doubted.size();
    for (ForeignKey& key : child.foreign_keys) {
      const bool is_touched = id == repaired || key.parent == repaired ||
                              inherited_copy(session.table().foreign_keys, key.id) != nullptr;
      if (!is_touched || !std::exchange(key.is_valid, false)) continue;
      doubted.insert(
          child.is_partitioned() ? doubted.end() : doubted.begin(),
          {id, key.id,
           fmt::format(R"(Foreign key "{}" of table "{}")", key.name, full_name(tools.catalog, child))});
    }
    if (doubted.size() > doubted_before) session.store(std::move(child));
  }
  return doubted;
}

std::string validate_again(const RebuildTools& tools, const std::vector<DoubtedKey>& keys) {
  std::string lines;
  for (const DoubtedKey& doubted : keys) {
    std::string trouble;
    const Status checked = run_guarded([&] {
      RepairSession session(tools, doubted.table);
      Table child = session.table();
      const auto key = std::ranges::find(child.foreign_keys, doubted.key, &ForeignKey::id);
      if (key == child.foreign_keys.end()) return;
      if (has_orphans(*key, session)) {
        trouble = "it has orphans, whose parent rows are gone. Mend or delete them";
        return;
      }
      key->is_valid = true;
      session.store(std::move(child));
      session.commit();
    });
    if (!checked.ok()) trouble = fmt::format("its check has failed: {}. Look for orphans", checked.message());
    if (!trouble.empty()) {
      lines += fmt::format("\n{} is NOT VALID, since {}, and run ALTER TABLE ... VALIDATE CONSTRAINT.",
                           doubted.description, trouble);
    }
  }
  return lines;
}

}  // namespace spillway::sql
