#include "sql/system/system.h"

#include "base/memory_account.h"
#include "sql/planner/id_functions.h"
#include "sql/system/acls.h"
#include "sql/system/advisory_locks.h"
#include "sql/system/builtins.h"
#include "sql/system/extensions.h"
#include "sql/system/functions.h"
#include "sql/system/monitoring_functions.h"
#include "sql/system/object_names.h"
#include "sql/system/objects.h"
#include "sql/system/partitions.h"
#include "sql/system/publications.h"
#include "sql/system/relations.h"
#include "sql/system/roles.h"
#include "sql/system/sessions.h"
#include "sql/system/sizes.h"
#include "sql/system/statement_views.h"
#include "sql/system/stored_functions.h"
#include "sql/types/hash_table.h"

namespace spillway::sql::system {
namespace {

class DeclaredCatalog final : public SystemCatalog {
 public:
  DeclaredCatalog() {
    for (const SystemRelation& relation : all_relations())
      relations_[{relation.space, relation.name}] = &relation;
    for (const ObjectId space : {pg_catalog_id, information_schema_id}) add(space, routines_of(space));
  }

  const SystemRelation* find_relation(ObjectId space, std::string_view name) const override {
    const auto found = relations_.find({space, name});
    return found == relations_.end() ? nullptr : found->second;
  }

  std::span<const Routine> routines_named(ObjectId space, std::string_view name) const override {
    const auto found = routines_.find({space, name});
    return found == routines_.end() ? std::span<const Routine>() : found->second;
  }

  uint32_t find_object(SessionState& session, TypeId kind, std::string_view name,
                       NeedsUsage usage) const override {
    return oid_of_object(session, kind, name, usage);
  }

  std::string object_name(SessionState& session, TypeId kind, uint32_t oid) const override {
    return name_of_object(session, kind, oid);
  }

 private:
  using FullName = std::pair<ObjectId, std::string_view>;

  void add(ObjectId space, const Routines& routines) {
    for (const Routine& routine : routines) routines_[{space, routine.name}].push_back(routine);
  }

  HashMap<FullName, const SystemRelation*> relations_;
  HashMap<FullName, Routines> routines_;
};

}  // namespace

Routines routines_of(ObjectId space) {
  if (space == information_schema_id) return information_schema_routines();
  Routines all;
  for (const Routines& group :
       {absent_feature_routines(), acl_routines(), advisory_lock_routines(), builtin_description_routines(),
        keyword_routines(), description_routines(), extension_routines(), object_identity_routines(),
        object_name_routines(), stored_function_routines(), object_routines(), partition_routines(),
        publication_routines(), privilege_routines(), session_control_routines(), size_routines(),
        monitoring_routines(), statement_statistics_routines(), transaction_id_routines()}) {
    all.insert(all.end(), group.begin(), group.end());
  }
  return all;
}

const SystemCatalog& catalog() {
  const ChargedTo nobody(nullptr);  // It outlives the connection that happens to need it first.
  static const DeclaredCatalog only;
  return only;
}

}  // namespace spillway::sql::system
