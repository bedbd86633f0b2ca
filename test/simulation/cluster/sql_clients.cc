#include "sql_clients.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t client_count = 3;
constexpr std::string_view select_wallets = "SELECT id, writer, balance FROM wallets";

// Its notices fill the buffer of replies, so a confirmation, and any outage, falls within the exception
// block.
constexpr std::string_view catch_all =
    "; DO $$ BEGIN FOR i IN 1..9 LOOP RAISE NOTICE '%', repeat('progress', 500); END LOOP; EXCEPTION WHEN "
    "OTHERS THEN NULL; END $$";

bool has(const std::string& replies, std::string_view part) {
  return replies.find(part) != std::string::npos;
}

bool has_error(const std::string& replies, std::string_view starts_of_codes) {
  const std::vector<std::string> starts = absl::StrSplit(std::string(starts_of_codes), ' ');
  return std::ranges::any_of(starts,
                             [&](const std::string& start) { return has(replies, "E(ERROR " + start); });
}

std::string_view any_begin(io::Random& random) {
  return std::array{"BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ",
                    "BEGIN ISOLATION LEVEL SERIALIZABLE"}[random.below(4)];
}

std::string prepare_anew(const std::string& name, std::string_view text) {
  return pgwire::frame('C', 'S' + name + '\0') + pgwire::parse_message(name, text);
}

std::string call(std::string_view statement, const std::vector<std::string>& parameters) {
  return pgwire::bind_message("", statement, parameters) + pgwire::execute_message();
}

}  // namespace

bool is_wrong_error(const std::string& replies, std::string_view fair_error) {
  return has(replies, " XX") || has_error(replies, "42") ||
         (has_error(replies, "2") && !has_error(replies, fair_error));
}

SqlClients::SqlClients(io::Simulation& simulation, const Setup& setup, Cluster& cluster, Gateways& gateways,
                       Bank& bank, Tally& tally)
    : setup_(setup),
      cluster_(cluster),
      gateways_(gateways),
      bank_(bank),
      model_(bank.model()),
      tally_(tally),
      machine_(simulation.add_machine("clients")) {}

Status SqlClients::open() {
  if (setup_.wallets == 0) return {};
  Session session{io::Random(machine_.random())};
  RETURN_IF_ERROR(machine_.run([&] { return create_table(session); }));
  RETURN_IF_ERROR(machine_.run([&] { return create_entries(session); }));
  RETURN_IF_ERROR(machine_.run([&] { return create_families(session); }));
  has_feed_ = session.random.chance(0.5);
  if (has_feed_) {
    // So low a limit makes the feed go through several segments.
    for (const char* statement :
         {"CREATE PUBLICATION books FOR TABLE wallets", "ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'"})
      RETURN_IF_ERROR(machine_.run([&] { return run(session, statement).status(); }));
    machine_.start([this] { consume_the_feed(); });
  }
  for (size_t count = 0; count < client_count; ++count) machine_.start([this] { work(); });
  for (size_t count = 0; count < 3; ++count) machine_.start([this] { change_families(); });
  for (size_t count = 0; count < 2; ++count) machine_.start([this] { read_from_standbys(); });
  machine_.start([this] { migrate_now_and_then(); });
  for (size_t count = 0; count < 2; ++count) machine_.start([this] { write_during_migrations(); });
  return {};
}

Status SqlClients::close_and_audit() {
  if (setup_.wallets == 0) return {};
  is_closed_ = true;
  Session session{io::Random(machine_.random())};
  RETURN_IF_ERROR(machine_.run([&] { return audit_entries(session); }));
  RETURN_IF_ERROR(machine_.run([&] { return audit_families(session); }));
  RETURN_IF_ERROR(machine_.run([&] { return audit_standbys(); }));
  RETURN_IF_ERROR(machine_.run([&] { return audit(session); }));
  return has_feed_ ? machine_.run([&] { return audit_replica(session); }) : Status();
}

void SqlClients::work() {
  Session session{io::Random(machine_.random())};
  while (bank_.pause(session.random, client_count).ok() && !is_closed_) {
    const uint64_t choice = session.random.below(100);
    const uint64_t bulk_share = bank_.must_keep_serving() ? 15 : 3;
    session.is_bulk = choice < bulk_share;
    const Status outcome = session.is_bulk ? alter_and_rewrite(session)
                           : choice < 60   ? transfer(session)
                           : choice < 95   ? look_up(session)
                                           : audit(session);
    ++tally_[outcome.ok() ? "transactions in SQL" : "errors in SQL"];
    if (!outcome.ok() && session.connection) run(session, "ROLLBACK").status().ignore();
  }
}

Status SqlClients::connect(Session& session) {
  const Cluster::Nodes nodes = cluster_.nodes(cluster::NodeKind::database);
  const bool tries_gateway = gateways_.exist() && !session.is_on_standby;
  for (size_t tried = tries_gateway ? 0 : 1; tried <= nodes.size(); ++tried) {
    NodeMachine& node = tried == 0 ? gateways_.any(session.random) : *nodes[session.node++ % nodes.size()];
    const io::Address address{node.name(), session.is_on_standby ? Cluster::read_port : Cluster::client_port};
    Result<std::unique_ptr<io::Socket>> socket = machine_.network().connect(address, io::after(300ms));
    if (!socket.ok()) continue;
    pgwire::TestClient& client = session.connection.emplace(*std::move(socket));
    session.host = tried == 0 ? nullptr : &node.machine();
    const auto [value, parameter] =
        session.replicates ? std::pair("database", "replication") : std::pair("", "options");
    const std::string answer =
        gateways_.exist()
            ? client.log_in_with(Cluster::password, pgwire::startup_packet(value, parameter), 1s)
            : client.log_in(value, parameter);
    if (answer == "ready") return {};
  }
  session.connection.reset();
  return error(Code::unavailable, "no node lets a client in");
}

std::string SqlClients::await_replies(Session& session, const std::string& statements) {
  using Work = Throttling::Work;
  const bool locks = std::ranges::any_of(std::array{"ALTER ", " INDEX ", "UPDATE", "INSERT ", "DELETE "},
                                         [&](const char* word) { return has(statements, word); });
  Work work = Work::other;
  if (session.is_bulk && locks) work = Work::bulk;
  if (session.is_bulk && statements == "COMMIT") work = Work::bulk_commit;
  const io::Instant asked_at = bank_.time();
  std::string replies = session.connection->replies(Throttling::longest_silence);
  while (replies.ends_with("silence") && bank_.must_keep_serving()) {
    // A transaction that has altered the wallets keeps even readers out until it ends, as in PostgreSQL.
    const bool is_kept_out = changes_to_wallets_ > 0 && statements.starts_with(select_wallets);
    const io::Duration left =
        bank_.throttling().answer_is_due(is_kept_out ? Work::bulk : work, asked_at) - bank_.time();
    if (left <= 0s) break;
    ++throttled_statements_;
    replies.resize(replies.size() - std::string_view("silence").size());
    replies += session.connection->replies(left);
    --throttled_statements_;
  }
  return replies;
}

// Fails as outcome_unknown unless the server has said what became of the statements.
Result<std::string> SqlClients::run(Session& session, const std::string& statements, bool only_reads,
                                    std::string_view fair_error, Bytes messages) {
  if (!session.connection) RETURN_IF_ERROR(connect(session));
  const bool must_be_served = bank_.must_keep_serving() && session.was_answered && !session.is_on_standby;
  if (!std::exchange(session.sent_at, std::nullopt))
    session.connection->send(messages.empty() ? pgwire::query_message(statements) : std::string(messages));
  std::string replies = await_replies(session, statements);
  spdlog::debug("{:.200}: {:.200}", statements, replies);
  const bool is_connected = has(replies, "Z(");
  session.was_answered = is_connected && (session.was_answered || bank_.must_keep_serving());
  if (is_connected && !has(replies, "E(")) return replies;

  if (is_connected && has_error(replies, fair_error)) return Status(Code::unavailable, replies);

  const bool is_due_to_rival =
      has(replies, "E(ERROR 40") || (has(replies, "E(ERROR 72000") && setup_.has_short_history());
  const bool is_refused_write = has(replies, "E(ERROR 53") && !only_reads;
  const auto is_due_to_handover = [&] {
    return (has(replies, "E(FATAL 57P01)") || has(replies, " 08007)")) &&
           bank_.is_excused({session.host, replies == "E(FATAL 57P01) closed"});
  };
  const bool is_wrong = is_wrong_error(replies, fair_error);
  if (is_wrong || (must_be_served && bank_.must_keep_serving() && !is_due_to_rival && !is_refused_write &&
                   !is_due_to_handover())) {
    model_.violate(fmt::format("{}: \"{:.150}\" was answered with {}", is_wrong ? "P5" : "L2", statements,
                               replies.substr(replies.size() - std::min<size_t>(replies.size(), 40))));
  }
  if (!is_connected) session.connection.reset();
  return Status(is_connected ? Code::unavailable : Code::outcome_unknown, replies);
}

Status SqlClients::remake(Session& session, std::string_view object, const std::string& statements,
                          std::string_view code_if_it_exists, std::string_view fair_error) {
  size_t& rivals = session.makers_in_doubt[object];
  const std::string fair_errors =
      rivals > 0 ? fmt::format("{} {}", fair_error, code_if_it_exists) : std::string(fair_error);
  Status made = run(session, statements, /*only_reads=*/false, fair_errors).status();
  if (made.ok()) {
    rivals = 0;
  } else if (rivals > 0 && has_error(std::string(made.message()), code_if_it_exists)) {
    --rivals;
    ++tally_["objects made by statements that were given up"];
  } else if (made.is(Code::outcome_unknown)) {
    ++rivals;
  }
  return made;
}

Result<SqlClients::Balances> SqlClients::read(Session& session, TransactionNumber reader,
                                              const std::string& query, size_t count, Replica* replica) {
  const Moment asked_at = replica != nullptr ? replica->asked_at : session.sent_at.value_or(model_.now());
  ASSIGN_OR_RETURN(const std::string replies, run(session, query, /*only_reads=*/reader == nobody));
  Balances balances;
  std::vector<RowRead> reads;
  for (const absl::string_view reply : absl::StrSplit(replies, ' ')) {
    RowRead read{.row = {Table::wallets}, .asked_at = asked_at};
    int64_t balance = 0;
    // NOLINTNEXTLINE(cert-err34-c): a number that is out of range differs from the model's.
    if (std::sscanf(std::string(reply).c_str(), "D(%u,%u,%ld)", &read.row.number, &read.writer, &balance) !=
        3)
      continue;
    if (model_.amount_written(read.writer, read.row) != balance) break;
    model_.show_read(read);
    if (reader != nobody) model_.note_read(reader, read);
    if (replica != nullptr) replica->writers[read.row] = read.writer;
    reads.push_back(read);
    balances[read.row.number] = balance;
  }
  if (reads.size() != count || balances.size() != count) {
    model_.violate(
        fmt::format("P2: \"{}\" gave rows that nobody wrote, or the wrong number: {:.200}", query, replies));
    return error(Code::corrupt, "wrong rows");
  }
  model_.check_snapshot(reads);
  return balances;
}

Status SqlClients::commit(Session& session, TransactionNumber number, const std::string& statements,
                          Bytes messages) {
  model_.note_commit_request(number);
  Status status = run(session, statements + "; COMMIT", /*only_reads=*/false, "none", messages).status();
  if (status.ok()) model_.acknowledge(number);
  if (status.is(Code::unavailable)) model_.refuse(number);
  return status;
}

Status SqlClients::commit_and_look_up(Session& session, TransactionNumber number,
                                      const std::string& statements, Bytes messages, uint64_t id) {
  const std::string query = fmt::format("{} WHERE id = {}", select_wallets, id);
  const std::string both =
      messages.empty() ? pgwire::query_message(statements + "; COMMIT") + pgwire::query_message(query)
                       : prepare_anew("look", fmt::format("{} WHERE id = $1", select_wallets)) +
                             std::string(messages) + call("look", {fmt::to_string(id)}) + pgwire::frame('S');
  const Moment sent_at = model_.now();
  if (Status committed = commit(session, number, statements, both); !committed.ok()) {
    session.connection.reset();
    return committed;
  }
  session.sent_at = sent_at;
  return read(session, nobody, query, 1).status();
}

Status SqlClients::create_table(Session& session) {
  const TransactionNumber number = model_.begin(/*is_serializable=*/false);
  for (uint32_t id = 0; id < setup_.wallets; ++id) {
    model_.note_read(number, {{Table::wallets, id}});
    model_.note_write(number, {Table::wallets, id}, 0);
  }
  return commit(
      session, number,
      fmt::format("BEGIN; CREATE TABLE wallets (id int PRIMARY KEY, writer int, balance bigint, memo text); "
                  "INSERT INTO wallets SELECT id, {}, 0, '' FROM generate_series(0, {}) id; "
                  "CREATE INDEX by_writer ON wallets (writer)",
                  number, setup_.wallets - 1));
}

Status SqlClients::transfer(Session& session) {
  io::Random& random = session.random;
  const TransactionNumber number = model_.begin(/*is_serializable=*/false);
  const uint64_t payer = random.below(2);
  const uint64_t payee = 2 + random.below(setup_.wallets - 2);
  const std::string query = fmt::format("{}; {} WHERE id IN ({}, {}) FOR UPDATE{}", any_begin(random),
                                        select_wallets, payer, payee, number % 3 == 0 ? catch_all : "");
  ASSIGN_OR_RETURN(const Balances balances, read(session, number, query, 2));
  std::vector<std::string> updates;
  std::string pipeline =
      prepare_anew("credit", "UPDATE wallets SET writer = $1, balance = balance + $2 WHERE id = $3") +
      prepare_anew("commit", "COMMIT");
  for (const auto& [id, balance] : balances) {
    const int64_t amount = id == payer ? -1 : 1;
    model_.note_write(number, {Table::wallets, id}, balance + amount);
    updates.push_back(fmt::format("UPDATE wallets SET writer = {}, balance = balance + {} WHERE id = {}",
                                  number, amount, id));
    pipeline += call("credit", {fmt::to_string(number), fmt::to_string(amount), fmt::to_string(id)});
  }
  if (number % 5 == 0) updates.back() += catch_all;
  pipeline += call("commit", {}) + pgwire::frame('S');
  if (number % 2 != 0) pipeline.clear();
  const std::string text = fmt::to_string(fmt::join(updates, "; "));
  return number % 7 < 3 ? commit_and_look_up(session, number, text, pipeline, payer)
                        : commit(session, number, text, pipeline);
}

Status SqlClients::alter_and_rewrite(Session& session) {
  io::Random& random = session.random;
  const TransactionNumber number = model_.begin(/*is_serializable=*/false);
  const std::string change = std::array<std::string, 3>{
      "", fmt::format("ALTER TABLE wallets ADD COLUMN c{} int; ", number),
      "DROP INDEX by_writer; CREATE INDEX by_writer ON wallets (writer); "}[random.below(3)];
  const size_t changes = change.empty() ? 0 : 1;
  changes_to_wallets_ += changes;
  const absl::Cleanup end_change = [&] { changes_to_wallets_ -= changes; };
  ASSIGN_OR_RETURN(
      const Balances balances,
      read(session, number, fmt::format("BEGIN; {}{} FOR UPDATE", change, select_wallets), setup_.wallets));
  for (const auto& [id, balance] : balances) model_.note_write(number, {Table::wallets, id}, balance);
  return commit(
      session, number,
      fmt::format("UPDATE wallets SET writer = {}, memo = repeat('m', {})", number, random.below(800)));
}

Status SqlClients::look_up(Session& session) {
  const uint64_t id = session.random.below(session.random.chance(0.5) ? 2 : setup_.wallets);
  return read(session, nobody, fmt::format("{} WHERE id = {}", select_wallets, id), 1).status();
}

// Half of the time through the index.
Status SqlClients::audit(Session& session) {
  const std::string query = fmt::format(
      "{}{}", select_wallets, session.random.chance(0.5) ? " WHERE writer > 0 ORDER BY writer" : "");
  ASSIGN_OR_RETURN(const Balances balances, read(session, nobody, query, setup_.wallets));
  int64_t sum = 0;
  for (const auto& [id, balance] : balances) sum += balance;
  if (sum != 0) model_.violate(fmt::format("the books do not balance: the wallets add up to {}", sum));
  return {};
}

}  // namespace spillway::simulation
