#include "sql/system/system.h"

#include "base/memory_account.h"
#include "sql/system/functions.h"
#include "sql/system/object_names.h"
#include "sql/system/relations.h"
#include "sql/system/sessions.h"
#include "sql/system/sizes.h"
#include "sql/system/statement_views.h"
#include "sql/types/hash_table.h"

namespace spillway::sql::system {
namespace {

class DeclaredCatalog final : public SystemCatalog {
 public:
  DeclaredCatalog() {
    for (const SystemRelation& relation : all_relations())
      relations_[{relation.space, relation.name}] = &relation;
    add(Namespace::pg_catalog, description_routines());
    add(Namespace::pg_catalog, session_control_routines());
    add(Namespace::pg_catalog, size_routines());
    add(Namespace::pg_catalog, statement_statistics_routines());
    add(Namespace::information_schema, information_schema_routines());
  }

  const SystemRelation* find_relation(Namespace space, std::string_view name) const override {
    const auto found = relations_.find({space, name});
    return found == relations_.end() ? nullptr : found->second;
  }

  std::span<const Routine> routines_named(Namespace space, std::string_view name) const override {
    const auto found = routines_.find({space, name});
    return found == routines_.end() ? std::span<const Routine>() : found->second;
  }

  uint32_t find_object(const SessionState& session, TypeId kind, std::string_view name) const override {
    return oid_of_object(session, kind, name);
  }

  std::string object_name(const SessionState& session, TypeId kind, uint32_t oid) const override {
    return name_of_object(session, kind, oid);
  }

 private:
  using FullName = std::pair<Namespace, std::string_view>;

  void add(Namespace space, const Routines& routines) {
    for (const Routine& routine : routines) routines_[{space, routine.name}].push_back(routine);
  }

  HashMap<FullName, const SystemRelation*> relations_;
  HashMap<FullName, Routines> routines_;
};

}  // namespace

const SystemCatalog& catalog() {
  const ChargedTo nobody(nullptr);  // It outlives the connection that happens to need it first.
  static const DeclaredCatalog only;
  return only;
}

}  // namespace spillway::sql::system
