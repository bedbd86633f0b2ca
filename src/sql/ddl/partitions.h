// The statements that give a partitioned table a partition, or take one from it (docs/guide/partitions.md).
//   PD1. They hold the table exclusively in the end, so that no statement runs with an outdated list of
//        partitions. Whatever reads rows comes before that, unless a foreign key has to be checked.
//   PD2. A snapshot from before rows came or went with their partition would see a part of the table as it is
//        now. So the table's own, empty tree is truncated then, and V7 in catalog_view.h refuses that
//        snapshot.
//   PD3. A DETACH CONCURRENTLY that has to wait first commits that the partition is leaving. Statements on
//        the table then omit it, unless their transaction's snapshot is older. DDL and cascades still reach
//        it.
#pragma once

#include <memory>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast/definitions.h"

namespace spillway::sql {

// CREATE TABLE ... PARTITION OF. The caller has claimed the name.
void create_partition(const ast::CreateTableStmt& statement, ObjectId name_space, Execution& execution);

// ATTACH PARTITION, of a table or an index, and DETACH PARTITION. The caller has locked the table in mode
// `alter`.
void attach_or_detach(const ast::AlterTableStmt& statement, const std::shared_ptr<const Table>& table,
                      Execution& execution);

// PD2. It does nothing for a table that is no partition.
void outdate_snapshots_of_whole(const Table& partition, SessionState& session);

}  // namespace spillway::sql
