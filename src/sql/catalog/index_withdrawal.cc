#include "sql/catalog/index_withdrawal.h"

#include <re2/re2.h>

#include <utility>

#include "txn/api/database_parts.h"

namespace spillway::sql {

Result<std::string> read_upgrade_stage(Database& database, Lsn position) {
  constexpr io::Duration patience = std::chrono::seconds(5);
  txn::Catalog& notes = txn::DatabaseParts::engine_of(database).catalog();
  return notes.read_note(txn::Note::rows_compared, io::after(patience), position);
}

bool is_withdrawal_stored(Bytes stage) {
  return stage == txn::indexes_current || stage == stage_withdrawn || stage == stage_harm_found ||
         stage == stage_expressions_withdrawn;
}

// 0.3.0 read some patterns and templates otherwise, rounded some numbers otherwise, and did not round an
// argument to the scale of its domain, nor check the domains in a ROW that is cast. A stored function may do
// any of these. Stored text names one by its id.
bool may_have_other_value(std::string_view stored_text) {
  static const LazyRE2 changed = {
      R"((?i)~|\|/|\b(similar|regexp_\w+|substring|sqrt|to_(char|number|date|timestamp)|decode|epoch)\b|"\d+"\s*\()"
      R"(|CAST\(ROW\()"};
  return RE2::PartialMatch(stored_text, *changed);
}

bool may_have_other_keys(const Index& index) {
  return index.is_built() &&
         (may_have_other_value(index.predicate) ||
          std::ranges::any_of(index.columns, may_have_other_value, &IndexColumn::expression));
}

std::shared_ptr<const Object> with_indexes_withdrawn(std::shared_ptr<const Object> object, Bytes stage) {
  const Table* const table = object->as<Table>();
  if (is_withdrawal_stored(stage) || table == nullptr || table->is_partitioned()) return object;
  // 0.3.0 spoiled indexes if a BEFORE trigger's cursor wrote the row. A partition's record does not show the
  // triggers of its table.
  const bool may_be_spoiled =
      table->is_partition() || std::ranges::any_of(table->triggers, [](const Trigger& trigger) {
        return trigger.is_before() && trigger.is_for_rows();
      });
  const auto is_in_doubt = [&](const Index& index) {
    return !index.is_primary() &&
           (stage != txn::upgrade_done || may_have_other_keys(index) || (may_be_spoiled && index.is_built()));
  };
  if (std::ranges::none_of(table->indexes, is_in_doubt)) return object;
  auto changed = std::make_shared<Table>(*table);
  for (Index& index : changed->indexes) index.is_sound &= !is_in_doubt(index);
  return changed;
}

}  // namespace spillway::sql
