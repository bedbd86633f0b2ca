// Schema changes beside writes. The table of entries is judged by itself, not by the Model: whatever became
// of the statements, each index must hold exactly the table's rows.

#include <absl/cleanup/cleanup.h>

#include "sql_clients.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t entry_ids = 240;
// A change may meet a row that breaks its constraint, and a write may meet the constraint.
constexpr std::string_view broken_constraint = "23";

// Each can be repeated, since a client often does not learn whether it has happened.
constexpr std::string_view changes[] = {
    "DROP INDEX IF EXISTS by_tag; COMMIT; BEGIN; CREATE INDEX by_tag ON entries (tag)",
    "DROP INDEX IF EXISTS by_tag; COMMIT; BEGIN; UPDATE entries SET tag = tag + 1 WHERE id = 0; "
    "CREATE INDEX by_tag ON entries (tag); UPDATE entries SET tag = tag + 1 WHERE id < 2",
    "DROP INDEX IF EXISTS by_code; COMMIT; BEGIN; CREATE UNIQUE INDEX by_code ON entries (code)",
    "DROP INDEX IF EXISTS by_code; COMMIT; BEGIN; SAVEPOINT s; CREATE INDEX by_code ON entries (tag); "
    "ROLLBACK TO s; CREATE UNIQUE INDEX by_code ON entries (code)",
    "DROP INDEX IF EXISTS by_sum; COMMIT; BEGIN; CREATE INDEX by_sum ON entries ((code + id)) WHERE tag + 0 "
    "> 24",
    "ALTER TABLE entries DROP COLUMN IF EXISTS number, ADD number bigserial UNIQUE",
    "ALTER TABLE entries ALTER tag TYPE numeric; COMMIT; BEGIN; ALTER TABLE entries ALTER tag TYPE int",
    "ALTER TABLE entries DROP CONSTRAINT IF EXISTS positive; COMMIT; BEGIN; UPDATE entries SET tag = 0 "
    "WHERE tag < 0; COMMIT; BEGIN; ALTER TABLE entries ADD CONSTRAINT positive CHECK (tag >= 0)",
};

// Those that one transaction drops and the next makes.
constexpr std::pair<std::string_view, std::string_view> remade_objects[] = {
    {"by_tag", "42P07"}, {"by_code", "42P07"}, {"by_sum", "42P07"}, {"positive", "42710"}};

std::string any_write(io::Random& random) {
  const uint64_t id = 2 + random.below(entry_ids - 2);
  const uint64_t tag = random.below(50);
  const size_t memo_bytes = random.chance(0.03) ? 6000 : random.below(600);
  switch (random.below(20)) {
    case 0:  // Too large for a small write set.
      return fmt::format("UPDATE entries SET tag = {}, memo = repeat('w', 500) WHERE id BETWEEN {} AND {}",
                         tag, id, id + 80);
    case 1:  // For a moment two rows have the same code, unless an index forbids that.
      return fmt::format(
          "UPDATE entries SET code = {0} - 1 WHERE id = {0}; COMMIT; BEGIN; "
          "UPDATE entries SET code = id WHERE code <> id",
          id);
    case 2:
      return fmt::format(
          "UPDATE entries SET tag = -1 WHERE id = {0}; COMMIT; BEGIN; "
          "UPDATE entries SET tag = 0 WHERE id = {0}",
          id);
    case 3:
    case 4:
    case 5:
      return fmt::format("DELETE FROM entries WHERE id = {}", id);
    default:
      return fmt::format(
          "INSERT INTO entries (id, tag, code, memo) VALUES ({0}, {1}, {0}, CASE WHEN {0} % 2 = 0 THEN "
          "repeat('m', {2}) "
          "ELSE (SELECT left(string_agg(md5(g::text), ''), {2}) FROM generate_series(0, {2} / 32) g) END) "
          "ON CONFLICT (id) DO UPDATE SET tag = {1}, code = {0}",
          id, tag, memo_bytes);
  }
}

std::string_view any_level(io::Random& random) {
  return std::array{"READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[random.below(4)];
}

}  // namespace

Status SqlClients::create_entries(Session& session) {
  return run(session,
             fmt::format(
                 "CREATE TABLE entries (id int PRIMARY KEY, tag int, code int, memo text); INSERT INTO "
                 "entries SELECT id, id % 50, id, repeat('m', 500) FROM generate_series(0, {}) id",
                 entry_ids - 1))
      .status();
}

void SqlClients::migrate_now_and_then() {
  Session session{io::Random(machine_.random())};
  while (io::sleep_for(session.random.between(500ms, 4s)).ok() && !is_closed_) {
    Status outcome = migrate(session);
    ++tally_[outcome.ok() ? "schema changes" : "errors in schema changes"];
    if (!outcome.ok() && session.connection) run(session, "ROLLBACK").status().ignore();
    audit_entries(session).ignore();
  }
}

Status SqlClients::migrate(Session& session) {
  io::Random& random = session.random;
  is_migrating_.set();
  const absl::Cleanup end = [this] { is_migrating_.reset(); };
  session.is_bulk = true;
  const std::string statements =
      fmt::format("SET default_transaction_isolation = '{}'; BEGIN; {}; {}", any_level(random),
                  changes[random.below(std::size(changes))], random.chance(0.1) ? "ROLLBACK" : "COMMIT");
  for (const auto& [object, code_if_it_exists] : remade_objects) {
    if (statements.find(object) != std::string::npos)
      return remake(session, object, statements, code_if_it_exists, broken_constraint);
  }
  return run(session, statements, /*only_reads=*/false, broken_constraint).status();
}

void SqlClients::write_during_migrations() {
  Session session{io::Random(machine_.random())};
  io::Duration pause{};
  while (io::sleep_for(pause).ok() && is_migrating_.wait(io::no_deadline).ok() && !is_closed_) {
    const Status outcome = write_entries(session);
    if (outcome.ok()) ++tally_["writes beside schema changes"];
    if (!outcome.ok() && session.connection) run(session, "ROLLBACK").status().ignore();
    pause = session.random.between(0ms, outcome.ok() ? 2ms : 50ms);
  }
}

Status SqlClients::write_entries(Session& session) {
  io::Random& random = session.random;
  const std::string begun = fmt::format("BEGIN ISOLATION LEVEL {}; {}", any_level(random), any_write(random));
  session.is_bulk = begun.find(" BETWEEN ") != std::string::npos;
  RETURN_IF_ERROR(run(session, begun, /*only_reads=*/false, broken_constraint).status());
  if (random.chance(0.05)) RETURN_IF_ERROR(io::sleep_for(random.between(0ms, 150ms)));
  return run(session, "COMMIT").status();
}

Status SqlClients::audit_entries(Session& session) {
  // The sums are taken by the table, and then by an index if there is one.
  const auto differs = [](std::string_view column) {
    const std::string sums = fmt::format("SELECT count(*) || '/' || sum((id + 1) * {}) FROM entries", column);
    return fmt::format("({0}) IS DISTINCT FROM ({0} WHERE {1} >= -1)", sums, column);
  };
  // No index serves the first ending, and only by_sum the second.
  const std::string partial =
      "SELECT count(*) || '/' || sum(code) FROM entries WHERE code + id >= -1 AND tag";
  const std::string query = fmt::format(
      "SET LOCAL enable_seqscan = off; SELECT {0}, {1} OR ({2} + 1 > 25) IS DISTINCT FROM ({2} + 0 > 24)",
      differs("tag"), differs("code"), partial);
  ASSIGN_OR_RETURN(const std::string replies, run(session, query, /*only_reads=*/true));
  if (replies.find("D(f,f)") == std::string::npos) {
    model_.violate(fmt::format("an index disagrees with its table: {:.200}", replies));
  }
  return {};
}

}  // namespace spillway::simulation
