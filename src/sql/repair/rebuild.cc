#include "sql/repair/rebuild.h"

#include <fmt/ranges.h>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/partition_map.h"
#include "sql/repair/orphans.h"
#include "sql/repair/pending_reports.h"
#include "sql/repair/repair_session.h"
#include "sql/repair/row_check.h"
#include "sql/repair/violations.h"
#include "sql/rows/row_format.h"
#include "sql/types/interrupts.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

constexpr size_t most_named_losses = 1000;

// A fence is cut as short as it can be. With zeros after it, it is the first key that it lets in.
std::string decode_fence(const Table& table, std::string fence) {
  constexpr size_t most_missing_bytes = 64;
  for (size_t added = 0; added <= most_missing_bytes; ++added, fence.push_back('\0')) {
    if (std::string key = describe_key(table, fence); !key.empty()) return key;
  }
  return {};
}

std::string describe_fence(const Table& table, const std::string& fence) {
  const std::string key = decode_fence(table, fence);
  return key.empty() ? fmt::format("the stored key {}", to_hex(fence)) : key;
}

// A bound that cannot be decoded is named by the nearest sound row outside it.
std::string describe_bound(Database& database, const Table& table, const std::string& fence,
                           Direction outward) {
  if (std::string key = decode_fence(table, fence); !key.empty()) return key;
  const bool is_lower = outward == Direction::backward;
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  Result<Cursor> cursor =
      transaction.scan(table.tree, is_lower ? KeyRange{.end = fence} : KeyRange{.begin = fence}, outward);
  const Result<bool> found = cursor.ok() ? cursor->next() : cursor.status();
  const std::string key = found.ok() && *found ? describe_key(table, cursor->key(), cursor->value()) : "";
  if (key.empty()) return describe_fence(table, fence);
  return is_lower ? "after " + key : key;
}

// This and the next give a line for each, and nothing if there are none. This one reads the damaged tree.
std::string describe_ranges(Database& database, const Table& table, std::span<const Salvage::Range> ranges) {
  std::string lines;
  for (const auto& [begin, end] : ranges.first(std::min(ranges.size(), most_named_losses))) {
    lines += fmt::format(
        "\n  the rows from {} {}",
        begin.empty() ? "the first" : describe_bound(database, table, begin, Direction::backward),
        end ? "to before " + describe_bound(database, table, *end, Direction::forward) : "to the last");
  }
  return lines;
}

std::string describe_other_losses(const Table& table, const Salvage& salvage) {
  std::string lines;
  size_t count = salvage.doubtful_ranges.size();
  for (const std::string& key : salvage.unreadable_rows) {
    if (++count <= most_named_losses)
      lines += fmt::format("\n  the row with {}, which cannot be read", describe_fence(table, key));
  }
  if (count > most_named_losses) lines += fmt::format("\n  and {} more", count - most_named_losses);
  return lines;
}

// RB3.
void require_consent(const RebuildTools& tools, const Table& table, const Salvage& salvage,
                     const std::string& losses, const RepairCommand& command, txn::Refusals& refusals) {
  if (losses.empty()) return;
  const bool has_consent = command.consent != Consent::none;
  if (has_consent &&
      or_fail(txn::Refusals::is_covered_by_consent(tools.engine(), table.tree, salvage, command.page)))
    return;
  or_fail(refusals.record(tools.engine(), table.tree, salvage));
  fail(sqlstate::object_not_in_prerequisite_state,
       "table \"{}\" may have lost committed changes in:{}\n{}Nothing was changed. Restore a backup, or "
       "repeat the command with --accept-loss to keep what was saved of these rows, or with --discard-rows "
       "to delete them",
       full_name(tools.catalog, table), losses,
       has_consent ? "Your consent was not for these rows, so look at them first. " : "");
}

void read_to_end(ChangeFeed::Scan scan) {
  while (!or_fail(scan.next_batch()).empty()) check_for_interrupts();
}

// RB3. Example: the leaf misses the UPDATE that changes the year, and ATTACH PARTITION then reads the cache.
void check_bounds_of_partition(RepairSession& session, ChangeFeed::Scan rows) {
  const Table& table = session.table();
  const Schema& schema = *session.catalog().schema();
  const PartitionMap map(schema, partitioned_table_of(schema, table));
  const RowReader reader(table);
  std::vector<Value> row(table.columns.size());
  for (auto batch = or_fail(rows.next_batch()); !batch.empty(); batch = or_fail(rows.next_batch())) {
    check_for_interrupts();
    for (const Cursor::Row& stored : batch) {
      reader.read(stored.key, stored.value, row.data());
      if (map.find(row.data()) == map.place_of(table)) continue;
      fail(sqlstate::object_not_in_prerequisite_state,
           "what was saved of the row with {} lies outside the bounds of its partition. Nothing was changed. "
           "Detach the partition first, or use --discard-rows",
           describe_fence(table, std::string(stored.key)));
    }
  }
}

// RB3. Example: the leaf misses the UPDATE that fills a column, and SET NOT NULL then reads the cache.
void check_doubtful_rows(RepairSession& session, ChangeFeed& rows, const Salvage& salvage) {
  for (const auto& [begin, end] : salvage.doubtful_ranges) {
    if (session.table().is_partition()) check_bounds_of_partition(session, rows.scan({begin, end}));
    const std::vector<Violation> found =
        find_violations(session, RuleChoice::constraints_of(session.table()), rows.scan({begin, end}));
    if (found.empty()) continue;
    if (!found.front().obstacle.empty()) {
      fail(sqlstate::object_not_in_prerequisite_state, "cannot check {}: {}. Nothing was changed",
           found.front().constraint, found.front().obstacle);
    }
    fail(sqlstate::object_not_in_prerequisite_state,
         "what was saved of the row with {} breaks {}. Nothing was changed. Drop that constraint first, or "
         "use "
         "--discard-rows",
         describe_fence(session.table(), found.front().key), found.front().constraint);
  }
}

}  // namespace

txn::Engine& RebuildTools::engine() const { return txn::DatabaseParts::engine_of(catalog.database()); }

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

Status mark_indexes(const RebuildTools& tools, ObjectId table, const std::set<ObjectId>& indexes,
                    bool are_sound) {
  if (indexes.empty()) return {};
  return run_guarded([&] {
    RepairSession session(tools, table);
    Table changed = session.table();
    bool has_changed = false;
    for (Index& index : changed.indexes) {
      if (indexes.contains(index.id)) has_changed |= std::exchange(index.is_sound, are_sound) != are_sound;
    }
    if (!has_changed) return;
    // A plan that does without an index stays right when that comes back, so no report need be waited for.
    if (!are_sound) session.exclude_others();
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

Result<std::string> rebuild_table(const RebuildTools& tools, ObjectId table, const RepairCommand& command,
                                  txn::Refusals& refusals) {
  std::string report;
  std::vector<DoubtedKey> doubted_keys;
  RETURN_IF_ERROR(run_guarded([&] {
    RepairSession session(tools, table);
    const Table& old = session.table();
    Salvage salvage{.keeps_doubtful_rows = command.consent != Consent::discard_rows,
                    .keeps_rows_without_checksums = !command.may_have_old_redo};
    ChangeFeed rows = or_fail(session.transaction().salvage_tree(old.tree, salvage));
    const std::string ranges = describe_ranges(tools.catalog.database(), old, salvage.doubtful_ranges);
    const auto ask_for_consent = [&] {
      std::string named = ranges + describe_other_losses(old, salvage);
      require_consent(tools, old, salvage, named, command, refusals);
      return named;
    };
    if (command.consent == Consent::none && !salvage.doubtful_ranges.empty()) {
      // Only a scan finds the long rows, and a refusal has to name those too.
      if (salvage.may_have_unreadable_rows) read_to_end(rows.scan({}));
      for (const auto& [begin, end] : salvage.doubtful_ranges) read_to_end(rows.scan({begin, end}));
      ask_for_consent();
    }
    session.with_functions(tools, [&] { check_doubtful_rows(session, rows, salvage); });
    session.build(old, &rows);
    const std::string losses = ask_for_consent();
    report = fmt::format(
        R"(Table "{}" has been rewritten, with all its indexes. {}{})", full_name(tools.catalog, old),
        losses.empty() ? "No row was lost." : "Audit it, since committed changes may be lost in:", losses);
    if (losses.empty()) return session.commit();

    doubted_keys = invalidate_foreign_keys(tools, session);  // RB4.
    const Schema& schema = *session.catalog().schema();
    const auto published = PublishedTable::of(schema, old);
    const bool is_published = published && published->is_in_a_publication();
    if (is_published)
      report += "\nThe table is published, so the replication slots of its database are lost.";
    PendingReport{old.tree, command.page, full_name(tools.catalog, old), report, doubted_keys}.store(
        session.transaction());
    if (!is_published) return session.commit();
    tools.workspace.replication_slots().lose_by_repair(schema.find<Namespace>(old.parent)->parent,
                                                       [&] { session.commit(); });
  }));
  return report + validate_again(tools, doubted_keys);
}

}  // namespace spillway::sql
