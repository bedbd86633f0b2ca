#include "sql/repair/row_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "spillway/transaction.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/search_path.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/indexes.h"
#include "sql/repair/index_sums.h"
#include "sql/rows/index_format.h"
#include "sql/rows/row_format.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/interrupts.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {
namespace {

constexpr size_t batch_lookups = 256;
constexpr size_t batch_bytes = 4 * MiB;
constexpr size_t most_named_problems = 50;
constexpr int attempts_by_sums = 3;

constexpr std::string_view unreadable = "cannot be read";
constexpr std::string_view lacking = "lacks a row";
constexpr std::string_view stray = "has an entry without its row";

void note_problem(std::string problem, Findings& findings) {
  std::vector<std::string>& problems = findings.problems;
  if (problems.size() > most_named_problems || std::ranges::count(problems, problem) > 0) return;
  problems.push_back(problems.size() < most_named_problems ? std::move(problem)
                                                           : "There are more. Mend these, and check again");
}

void note_bad_index(const Catalog& catalog, const Table& table, const Index& index, std::string_view fault,
                    Findings& findings) {
  findings.bad_indexes.insert(index.id);
  note_problem(fmt::format(R"(index "{}" of table "{}" {})", index.name, full_name(catalog, table), fault),
               findings);
}

void note_comparison(const Catalog& catalog, const TableComparison& compared, Findings& findings) {
  findings.rows += compared.rows;
  for (const IndexComparison& each : compared.indexes) {
    if (each.is_unreadable) note_bad_index(catalog, *compared.table, *each.index, unreadable, findings);
    if (each.lacks_a_row) note_bad_index(catalog, *compared.table, *each.index, lacking, findings);
    if (each.has_stray_entry) note_bad_index(catalog, *compared.table, *each.index, stray, findings);
  }
}

class RowCheck {
 public:
  RowCheck(Catalog& catalog, Bytes from, Findings& findings)
      : catalog_(catalog), transaction_(catalog.database()), from_(from), findings_(findings) {}

  void run(const Table& table, TreeId tree, absl::FunctionRef<void(Bytes)> after_batch) {
    try {
      check_batches(table.id, table.tree, tree, after_batch);
    } catch (const SqlError& failure) {
      if (failure.state != sqlstate::data_corrupted) throw;
      if (tree != table.tree)
        return note_index(table, *std::ranges::find(table.indexes, tree, &Index::tree), unreadable);
      findings_.has_bad_rows = true;
      note(fmt::format(R"(table "{}" cannot be read to its end: {})", full_name(catalog_, table),
                       failure.message));
    }
  }

 private:
  struct Lookup {
    const Index* index;
    std::string entry_key;
    std::string row_key;
  };

  // A tree that is made meanwhile is derived from the table, and needs no check.
  void check_batches(ObjectId id, TreeId rows, TreeId tree, absl::FunctionRef<void(Bytes)> after_batch) {
    for (bool has_more = true; has_more;) {
      transaction_.rollback();
      after_batch(from_);
      or_fail(transaction_.begin({.isolation = Isolation::read_committed, .read_only = true}));
      const Status locked = transaction_.lock_tree(rows, LockMode::shared);
      if (!locked.is(Code::not_found)) or_fail(locked);
      const std::shared_ptr<const Schema> schema = catalog_.current();
      const std::shared_ptr<const Table> table = schema->table(id);  // G1 in catalog.h.
      if (!table || table->tree != rows) return;
      or_fail(locked);
      const auto index = std::ranges::find(table->indexes, tree, &Index::tree);
      if (tree != rows && index == table->indexes.end()) return;
      if (!plan_ || plan_->schema != schema) plan_formats(schema, *table);
      const View view = or_fail(transaction_.view());
      has_more = tree == rows ? check_next_rows(*table, view) : check_next_entries(*table, *index, view);
    }
  }

  void plan_formats(const std::shared_ptr<const Schema>& schema, const Table& table) {
    plan_.emplace().schema = schema;
    plan_->search_path = search_path_of(*schema, table);
    for (const Index& index : table.indexes) use_index_format(table, index, *plan_);
  }

  // This and the next give false at the end of the tree.
  bool check_next_rows(const Table& table, const View& view) {
    const RowReader reader(table);
    std::vector<Value> row(table.columns.size());
    std::vector<Lookup> lookups;
    Cursor cursor = or_fail(view.scan(table.tree, {.begin = from_}));
    bool has_more = true;
    for (size_t rows = 0, bytes = 0; rows + lookups.size() < batch_lookups && bytes < batch_bytes; ++rows) {
      check_for_interrupts();
      Result<bool> found = cursor.next();
      if (found.status().is(Code::corrupt) && !cursor.torn_key().empty()) {
        const std::string key = describe_key(table, cursor.torn_key());
        findings_.has_bad_rows = true;
        note(fmt::format(R"(table "{}" has a row{}{} that cannot be read: {})", full_name(catalog_, table),
                         key.empty() ? "" : " where ", key, found.status().message()));
        go_past(cursor.torn_key());
        break;
      }
      has_more = or_fail(std::move(found));
      if (!has_more) break;
      reader.read(cursor.key(), cursor.value(), row.data());
      for (const Index& index : table.indexes) {
        if (index.is_primary()) continue;
        plan_->format_of(table, index).for_each_key(row.data(), cursor.key(), expected_, [&] {
          lookups.emplace_back(&index, expected_, std::string(cursor.key()));
          if (lookups.size() <= batch_lookups) transaction_.prefetch(index.tree, expected_);
        });
      }
      go_past(cursor.key());
      bytes += cursor.value().size();
      ++findings_.rows;
    }
    for (const auto& [index, entry_key, row_key] : lookups) {
      Result<bool> found = view.get(index->tree, entry_key, value_);
      if (found.status().is(Code::corrupt)) {
        note_index(table, *index, unreadable);  // The other indexes are still checked.
      } else if (!or_fail(std::move(found)) || value_ != index_value(*index, row_key)) {
        note_index(table, *index, lacking);
      }
    }
    return has_more;
  }

  bool check_next_entries(const Table& table, const Index& index, const View& view) {
    std::vector<Lookup> lookups;
    Cursor cursor = or_fail(view.scan(index.tree, {.begin = from_}));
    while (lookups.size() < batch_lookups && or_fail(cursor.next())) {
      const Bytes row_key = row_key_in(table, index, cursor.key(), cursor.value());
      lookups.emplace_back(&index, std::string(cursor.key()), std::string(row_key));
      transaction_.prefetch(table.tree, row_key);
      go_past(cursor.key());
    }
    const RowReader reader(table);
    std::vector<Value> row(table.columns.size());
    for (const Lookup& lookup : lookups) {
      check_for_interrupts();
      Result<bool> found = view.get(table.tree, lookup.row_key, value_);
      if (found.status().is(Code::corrupt)) continue;  // The check of the table's own tree names that row.
      bool is_expected = false;
      if (or_fail(std::move(found))) {
        reader.read(lookup.row_key, value_, row.data());
        plan_->format_of(table, index).for_each_key(row.data(), lookup.row_key, expected_, [&] {
          is_expected |= expected_ == lookup.entry_key;
        });
      }
      if (!is_expected) note_index(table, index, stray);
    }
    return lookups.size() == batch_lookups;
  }

  void go_past(Bytes key) { from_.assign(key).push_back('\0'); }

  void note_index(const Table& table, const Index& index, std::string_view fault) {
    note_bad_index(catalog_, table, index, fault, findings_);
  }
  void note(std::string problem) { note_problem(std::move(problem), findings_); }

  Catalog& catalog_;
  Transaction transaction_;
  std::string from_;          // Where the next batch begins.
  std::optional<Plan> plan_;  // For the expressions of indexes.
  std::string value_;
  std::string expected_;
  Findings& findings_;
};

}  // namespace

std::string full_name(const Catalog& catalog, const Table& table) {
  const std::shared_ptr<const Schema> schema = catalog.current();
  const auto* const name_space = schema->find<Namespace>(table.parent);
  if (name_space == nullptr || (name_space->parent == main_database_id && name_space->name == "public"))
    return quote_identifier(table.name);
  return quote_identifier(schema->find<DatabaseEntry>(name_space->parent)->name) + "." +
         qualified_name(*schema, table.parent, table.name);
}

std::string describe_key(const Table& table, Bytes key, Bytes value) {
  if (table.primary_key() == nullptr) return {};
  std::vector<bool> wanted(table.columns.size());
  for (const IndexColumn& part : table.primary_key()->columns) wanted[part.column] = true;
  std::vector<Value> row(table.columns.size());
  std::vector<std::string> parts;
  try {
    RowReader(table, wanted).read(key, value, row.data());
    for (const IndexColumn& part : table.primary_key()->columns) {
      const Column& column = table.columns[part.column];
      std::string text;
      append_text(column.type, row[part.column], TimeZone(), text);
      parts.push_back(fmt::format("{} = '{}'", column.name, text));
    }
  } catch (const SqlError&) {
    return {};
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

void check_tree(Catalog& catalog, TreeId tree, Bytes from, Findings& findings,
                absl::FunctionRef<void(Bytes next)> after_batch) {
  const std::shared_ptr<const Schema> schema = catalog.current();
  if (const Table* table = schema->owner_of(tree))
    RowCheck(catalog, from, findings).run(*table, tree, after_batch);
}

void check_table(Catalog& catalog, io::WorkerSet& workers, const Table& table, Findings& findings) {
  for (int attempt = 0; attempt < attempts_by_sums; ++attempt) {
    const Result<TableComparison> compared = compare_by_sums(catalog, workers, table.id);
    if (compared.ok()) return note_comparison(catalog, *compared, findings);
    if (compared.status().is(Code::corrupt) || compared.status().is(Code::snapshot_too_old)) break;
    if (!compared.status().is(Code::conflict)) fail(compared.status());
  }
  for (const TreeId tree : table.trees()) check_tree(catalog, tree, {}, findings, [](Bytes) {});
}

Result<std::string> check_rows(Catalog& catalog, io::WorkerSet& workers) {
  try {
    Findings findings;
    for (const auto schema = catalog.current(); const Table* listed : schema->tables()) {
      if (const auto table = catalog.current()->table(listed->id))
        check_table(catalog, workers, *table, findings);
    }
    if (findings.problems.empty())
      return fmt::format("{} rows are whole, and agree with their indexes", findings.rows);
    return error(Code::corrupt, "rows or indexes must be mended with `spillway repair-table`:\n{}",
                 fmt::join(findings.problems, "\n"));
  } catch (const SqlError& failure) {
    return error(Code::unavailable, "the check of the rows was broken off, so run it again: {}",
                 failure.message);
  } catch (const Interrupted& interrupt) {
    return interrupt.reason;
  }
}

}  // namespace spillway::sql
