#include "sql/executor/publication_gaps.h"

#include <algorithm>

#include "sql/catalog/publication.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"
#include "sql/feed/replication_slots.h"
#include "txn/api/outbox.h"

namespace spillway::sql {

// A statement that has called a function goes on by its old plan, so it counts even before its first row.
bool PublicationGaps::is_written(TreeId tree, TreeId lock_tree) const {
  return txn::Outbox::has_written(session_.transaction, tree) || session_.block.has_additions_to(tree) ||
         std::ranges::count(session_.block.tables_written_by_callers(), lock_tree) > 0;
}

void PublicationGaps::follow(const Schema& old, const Schema& now) {
  const ObjectId database = session_.database();
  const auto compare = [&](const std::string& name, const Publication* before, const Publication* after) {
    if (before == after) return;
    for (const Table* table : tables_published_differently(*session_.catalog.schema(), before, after)) {
      if (is_written(table->tree, table->lock_tree()))
        overtaken_.push_back({name, before != nullptr && after != nullptr, table->tree, table->lock_tree()});
    }
  };
  for (const Publication* before : publications_of(old, database))
    compare(before->name, before, find_publication(now, database, before->name));
  for (const Publication* after : publications_of(now, database)) {
    if (find_publication(old, database, after->name) == nullptr) compare(after->name, nullptr, after);
  }
}

void PublicationGaps::note_own_drop(const Publication& publication) {
  session_.workspace.replication_slots().note_dropped(publication);  // GA3.
  OwnDrop drop{publication.name, publication.id, {}, publication.has_all_tables};
  for (const Table* table : tables_published_differently(*session_.catalog.schema(), &publication, nullptr))
    drop.lock_trees.insert(table->lock_tree());
  dropped_.push_back(std::move(drop));
}

void PublicationGaps::note_write(TreeId lock_tree) {
  for (OwnDrop& drop : dropped_) {
    drop.has_missed_writes |=
        (drop.has_all_tables || drop.lock_trees.contains(lock_tree)) &&
        find_publication(*session_.catalog.schema(), session_.database(), drop.publication) == nullptr;
  }
}

void PublicationGaps::forget_undone_writes() {
  std::erase_if(overtaken_,
                [this](const OvertakenWrite& write) { return !is_written(write.tree, write.lock_tree); });
}

std::set<std::string> PublicationGaps::settle() const {
  std::set<std::string> marked;
  for (const OvertakenWrite& write : overtaken_) {
    if (write.is_altered) {
      fail(sqlstate::serialization_failure,
           R"(publication "{}" was changed while this transaction was writing to its tables)",
           write.publication);
    }
    marked.insert(write.publication);
  }
  for (const OwnDrop& drop : dropped_) {
    const Publication* present =
        find_publication(*session_.catalog.schema(), session_.database(), drop.publication);
    if (present == nullptr || (drop.has_missed_writes && present->id != drop.id))
      marked.insert(drop.publication);
  }
  return marked;
}

void PublicationGaps::clear() {
  overtaken_ = {};
  std::vector<OwnDrop>().swap(dropped_);
}

}  // namespace spillway::sql
