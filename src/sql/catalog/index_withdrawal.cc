#include "sql/catalog/index_withdrawal.h"

#include <algorithm>

#include "sql/parser/identifiers.h"
#include "sql/types/error.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

// The note of a check that this version has begun is the first, followed by any of the others.
constexpr Bytes check_begun = "0.5.0 begun";
constexpr Bytes old_expressions = " old";
constexpr Bytes columns_marked = " columns";
constexpr Bytes harm_found = "harm";  // 0.4.0 wrote this alone.
constexpr Bytes checked_by_0_4_0 = "0.4.0";

}  // namespace

UpgradeStage UpgradeStage::decode(Bytes note) {
  if (note == txn::indexes_current)
    return {.is_done = true, .is_withdrawal_stored = true, .are_columns_marked = true};
  const bool has_begun = note.starts_with(check_begun);
  return {
      .is_withdrawal_stored = has_begun,
      .are_columns_marked = note.find(columns_marked) != Bytes::npos,
      .has_old_expressions = has_begun ? note.find(old_expressions) != Bytes::npos : note != checked_by_0_4_0,
      .has_found_harm = note.ends_with(harm_found)};
}

std::string UpgradeStage::encode() const {
  if (is_done) return std::string(txn::indexes_current);
  CHECK(is_withdrawal_stored);
  std::string note(check_begun);
  if (has_old_expressions) note += old_expressions;
  if (are_columns_marked) note += columns_marked;
  if (has_found_harm) note.append(" ").append(harm_found);
  return note;
}

Result<UpgradeStage> read_upgrade_stage(Database& database, Lsn position) {
  constexpr io::Duration patience = std::chrono::seconds(5);
  txn::Catalog& notes = txn::DatabaseParts::engine_of(database).catalog();
  ASSIGN_OR_RETURN(const std::string note,
                   notes.read_note(txn::Note::rows_compared, io::after(patience), position));
  return UpgradeStage::decode(note);
}

std::shared_ptr<const Object> with_indexes_withdrawn(std::shared_ptr<const Object> object,
                                                     const UpgradeStage& stage) {
  const Table* const table = object->as<Table>();
  if (table == nullptr || table->is_partitioned()) return object;
  const auto is_in_doubt = [&](const Index& index) {
    return !stage.is_withdrawal_stored && !index.is_primary() && index.is_built();
  };
  const auto may_be_outdated = [&](const Column& column) {
    return !stage.are_columns_marked && column.is_generated;
  };
  if (std::ranges::none_of(table->indexes, is_in_doubt) &&
      std::ranges::none_of(table->columns, may_be_outdated))
    return object;
  auto changed = std::make_shared<Table>(*table);
  for (Index& index : changed->indexes) index.is_sound &= !is_in_doubt(index);
  for (Column& column : changed->columns) column.is_outdated |= may_be_outdated(column);
  return changed;
}

void fail_outdated_column(const Table& table, const Column& column) {
  SqlError error(
      sqlstate::object_not_in_prerequisite_state,
      fmt::format(
          R"(generated column "{}" of table "{}" may have values that an earlier version computed otherwise)",
          column.name, table.name));
  error.hint = fmt::format(
      "Wait for the check after the upgrade. If `spillway status` names a row, set {} = DEFAULT in it, or in "
      "all.",
      quote_identifier(column.name));
  throw SqlError(std::move(error));
}

}  // namespace spillway::sql
