#include "sql/repair/rebuild.h"

#include <fmt/ranges.h>

#include "sql/catalog/engine_errors.h"
#include "sql/repair/orphans.h"
#include "sql/repair/repair_session.h"
#include "sql/repair/row_check.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t most_named_losses = 1000;

// A fence is cut as short as it can be. With zeros after it, it is the first key that it lets in.
std::string describe_fence(const Table& table, std::string fence) {
  constexpr size_t most_missing_bytes = 64;
  const std::string as_bytes = fmt::format("the stored key {}", to_hex(fence));
  for (size_t added = 0; added <= most_missing_bytes; ++added, fence.push_back('\0')) {
    if (std::string key = describe_key(table, fence); !key.empty()) return key;
  }
  return as_bytes;
}

// A line for each. Empty if there are none.
std::string describe_losses(const Table& table, const Salvage& salvage) {
  std::string lines;
  size_t count = 0;
  for (const auto& [begin, end] : salvage.doubtful_ranges) {
    if (++count > most_named_losses) continue;
    lines +=
        fmt::format("\n  the rows from {} {}", begin.empty() ? "the first" : describe_fence(table, begin),
                    end ? "to before " + describe_fence(table, *end) : "to the last");
  }
  for (const std::string& key : salvage.unreadable_rows) {
    if (++count <= most_named_losses)
      lines += fmt::format("\n  the row with {}, which cannot be read", describe_fence(table, key));
  }
  if (count > most_named_losses) lines += fmt::format("\n  and {} more", count - most_named_losses);
  return lines;
}

// RB3.
void require_consent(const Catalog& catalog, const Table& table, const Salvage& salvage, Consent consent) {
  if (consent != Consent::none) return;
  const std::string losses = describe_losses(table, salvage);
  if (losses.empty()) return;
  fail(sqlstate::object_not_in_prerequisite_state,
       "table \"{}\" may have lost committed changes in:{}\nNothing was changed. Restore a backup, or repeat "
       "the "
       "command with --accept-loss to keep what was saved of these rows, or with --discard-rows to delete "
       "them",
       full_name(catalog, table), losses);
}

}  // namespace

Status run_guarded(absl::FunctionRef<void()> work) {
  try {
    work();
    return {};
  } catch (const SqlError& failure) {
    if (failure.state == sqlstate::unique_violation) {
      return error(Code::invalid_argument,
                   "{}, since two rows have the same key. Nothing was changed. Delete one of them, or use "
                   "--discard-rows if one lies in a quarantined page",
                   failure.message);
    }
    if (failure.state == sqlstate::object_not_in_prerequisite_state)
      return {Code::invalid_argument, failure.message};
    return {failure.state == sqlstate::data_corrupted ? Code::corrupt : Code::unavailable, failure.message};
  } catch (const Interrupted& interrupt) {
    return interrupt.reason;
  } catch (const std::bad_alloc&) {
    return {Code::overloaded, "out of memory"};
  }
}

Status invalidate_indexes(const RebuildTools& tools, ObjectId table, const std::set<ObjectId>& indexes) {
  return run_guarded([&] {
    RepairSession session(tools, table);
    Table changed = session.table();
    bool has_changed = false;
    for (Index& index : changed.indexes) {
      if (indexes.contains(index.id)) has_changed |= std::exchange(index.is_sound, false);
    }
    if (!has_changed) return;
    session.exclude_others();
    session.store(std::move(changed));
    session.commit();
  });
}

Result<std::string> rebuild_indexes(const RebuildTools& tools, ObjectId table,
                                    const std::set<ObjectId>& indexes) {
  std::vector<std::string> lines;
  RETURN_IF_ERROR(run_guarded([&] {
    RepairSession session(tools, table);
    Table repaired = session.table();
    for (Index& index : repaired.indexes) {
      if (!indexes.contains(index.id)) continue;
      index.tree = {};
      lines.push_back(fmt::format(R"(Index "{}" of table "{}" has been built anew.)", index.name,
                                  full_name(tools.catalog, repaired)));
    }
    if (lines.empty()) fail(sqlstate::undefined_object, "the index has been dropped meanwhile");
    session.build(std::move(repaired), nullptr);
    session.commit();
  }));
  return fmt::format("{}", fmt::join(lines, "\n"));
}

Result<std::string> rebuild_table(const RebuildTools& tools, ObjectId table, Consent consent) {
  std::string report;
  std::vector<DoubtedKey> doubted_keys;
  RETURN_IF_ERROR(run_guarded([&] {
    RepairSession session(tools, table);
    const Table& old = session.table();
    Salvage salvage{.keeps_doubtful_rows = consent != Consent::discard_rows};
    ChangeFeed rows = or_fail(session.transaction().salvage_tree(old.tree, salvage));
    // Only the scan finds the long rows, and a refusal has to name those too.
    if (!salvage.may_have_unreadable_rows) require_consent(tools.catalog, old, salvage, consent);
    try {
      session.build(old, &rows);
    } catch (const SqlError& failure) {
      if (failure.state == sqlstate::unique_violation) require_consent(tools.catalog, old, salvage, consent);
      throw;
    }
    require_consent(tools.catalog, old, salvage, consent);
    const std::string losses = describe_losses(old, salvage);
    report = fmt::format(
        R"(Table "{}" has been rewritten, with all its indexes. {}{})", full_name(tools.catalog, old),
        losses.empty() ? "No row was lost." : "Audit it, since committed changes may be lost in:", losses);
    if (losses.empty()) return session.commit();

    doubted_keys = invalidate_foreign_keys(tools, session);  // RB4.
    const Schema& schema = *session.catalog().schema();
    if (!PublishedTable::of(schema, old)) return session.commit();
    report += "\nThe table is published, so the replication slots of its database are lost.";
    tools.workspace.replication_slots().lose_by_repair(schema.find<Namespace>(old.parent)->parent,
                                                       [&] { session.commit(); });
  }));
  return report + validate_again(tools, doubted_keys);
}

}  // namespace spillway::sql
