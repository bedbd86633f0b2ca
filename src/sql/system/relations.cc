#include "sql/system/relations.h"

#include <map>
#include <mutex>

#include "base/memory_account.h"
#include "sql/planner/system_relations.h"
#include "sql/system/declarations.h"
#include "sql/system/describing.h"
#include "sql/system/row_writer.h"

namespace spillway::sql::system {
namespace {

constexpr uint32_t first_declared_view_oid = 12100;  // PostgreSQL has no fixed ones.

// The other views show sessions, settings and the like, as they are now.
bool describes_objects(const ComputedRelation& relation) {
  return relation.oid < oids::first_view || relation.space == information_schema_id ||
         relation.name == "pg_publication_tables" || relation.name == "pg_sequences";
}

SystemRelation declare(const ComputedRelation& relation) {
  const RowLayout layout(relation.layout);
  return {.space = relation.space,
          .name = relation.name,
          .oid = relation.oid,
          .columns = layout.columns,
          .fill = [layout, fill = relation.fill, is_view = relation.oid >= oids::first_view,
                   describes = describes_objects(relation)](Execution& execution, RowSink& sink) {
            // The tables follow the snapshot. A view may show how far other transactions have come.
            if (is_view) execution.transaction().observe_others();
            const auto description =
                describes ? begin_description(execution) : CatalogView::Description(nullptr);
            RowWriter writer(layout, execution, sink);
            if (fill != nullptr) fill(writer);
            writer.flush();
          }};
}

}  // namespace

std::span<const SystemRelation> all_relations() {
  static const std::vector<SystemRelation> all = [] {
    std::vector<SystemRelation> declared;
    for (const ComputedRelation& relation : filled_relations()) declared.push_back(declare(relation));
    for (const ComputedRelation& relation : empty_relations()) declared.push_back(declare(relation));
    uint32_t oid = first_declared_view_oid;
    for (const DeclaredView& view : catalog_views())
      declared.push_back({pg_catalog_id, view.name, oid++, view.text});
    for (const std::span<const DeclaredView> views : {information_schema_views(), privilege_views()}) {
      for (const DeclaredView& view : views)
        declared.push_back({information_schema_id, view.name, oid++, view.text});
    }
    return declared;
  }();
  return all;
}

const std::vector<ResultColumn>& columns_of(const SystemRelation& relation, const SessionState& session) {
  if (!relation.is_view()) return relation.columns;
  // Planning may suspend, so no lock is held meanwhile. The columns are the same for every session.
  static std::mutex mutex;
  static std::map<uint32_t, std::vector<ResultColumn>> known;
  {
    const std::lock_guard guard(mutex);
    if (const auto found = known.find(relation.oid); found != known.end()) return found->second;
  }
  const std::vector<ResultColumn> columns = describe_view(relation, session);
  const ChargedTo nobody(nullptr);  // They outlive the connection.
  const std::lock_guard guard(mutex);
  return known.emplace(relation.oid, columns).first->second;
}

}  // namespace spillway::sql::system
