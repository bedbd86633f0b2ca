// N7. A consumer copies the wallets in a slot's snapshot, and then follows the slot from one primary to the
// next. The Model judges each transaction that it gets (Z6). One that it gets again must be at the same
// position, and in the end it must have them all.
#include <absl/strings/numbers.h>

#include "base/codec.h"
#include "sql/types/codecs/big_endian.h"
#include "sql_clients.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;
using sql::get_big_endian;

constexpr io::Duration patience_with_the_feed = 2s;
constexpr size_t bytes_before_a_change = 26;  // CopyData's letter, XLogData's, two positions and a time.
constexpr std::string_view lost_slot = "55000";

// The id, the writer and the balance in pgoutput's Update. What is no number becomes one that nobody wrote.
std::array<int64_t, 3> wallet_in(Bytes update) {
  constexpr size_t bytes_before_columns = 8;
  Decoder in(update.substr(bytes_before_columns));
  std::array<int64_t, 3> numbers{};
  for (int64_t& number : numbers) {
    const bool is_text = in.get<char>() == 't';
    const std::string text(in.get_raw(get_big_endian<uint32_t>(in)));
    if (!is_text || !absl::SimpleAtoi(text, &number)) number = INT32_MAX;
  }
  return numbers;
}

std::string confirmation_of(uint64_t position) {
  std::string body = "r";
  for (const uint64_t field : {position, position, position, uint64_t{0}})
    sql::append_big_endian<uint64_t>(body, field);
  return pgwire::frame('d', body + '\0');
}

}  // namespace

void SqlClients::consume_the_feed() {
  Session session{.random = io::Random(machine_.random()), .replicates = true};
  while (io::sleep_for(session.random.between(10ms, 500ms)).ok()) {
    // Making a slot holds up writers, who are then owed an answer in time.
    const bool copies =
        (!replica_ || (!is_closed_ && session.random.chance(0.03))) && !bank_.must_keep_serving();
    if (copies && copy_wallets(session).ok()) ++tally_["first copies from a slot"];
    if (replica_ && follow_slot(session).is(Code::not_found)) check_slot_is_lost(session).ignore();
    session.connection.reset();
    session.was_answered = false;
  }
}

Status SqlClients::copy_wallets(Session& session) {
  replica_.reset();
  Replica replica{.asked_at = model_.now()};
  for (const char* statement : {"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots",
                                "BEGIN ISOLATION LEVEL REPEATABLE READ"})
    RETURN_IF_ERROR(run(session, statement).status());
  RETURN_IF_ERROR(
      remake(session, "books", "CREATE_REPLICATION_SLOT books LOGICAL pgoutput USE_SNAPSHOT", "42710"));
  RETURN_IF_ERROR(
      read(session, nobody, "SELECT id, writer, balance FROM wallets; COMMIT", setup_.wallets, &replica)
          .status());
  replica_ = std::move(replica);
  return {};
}

// It always fails in the end: as not_found if the server refuses to go on from where the replica is.
Status SqlClients::follow_slot(Session& session) {
  if (!session.connection) RETURN_IF_ERROR(connect(session));
  const uint64_t start = session.random.chance(0.5) ? replica_->position : 0;  // Zero leaves it to the slot.
  session.connection->send(pgwire::query_message(fmt::format(
      "START_REPLICATION SLOT books LOGICAL {:X}/{:X} (proto_version '1', publication_names 'books')",
      start >> 32, static_cast<uint32_t>(start))));
  std::vector<std::string> updates;
  while (true) {
    ASSIGN_OR_RETURN(const std::string message, session.connection->next_message(patience_with_the_feed));
    if (message.starts_with('E')) {
      const std::string summary = session.connection->summarise('E', Bytes(message).substr(1));
      if (is_wrong_error(summary, "none")) model_.violate("P5: the feed has ended with " + summary);
      return {summary.find(lost_slot) != std::string::npos ? Code::not_found : Code::unavailable, summary};
    }
    Decoder in(message);
    if (message.starts_with("dk") && updates.empty()) {  // A keepalive: nothing more ends up to there.
      in.get_raw(2);
      replica_->position = std::max(replica_->position, get_big_endian<uint64_t>(in));
      if (session.random.chance(0.7)) session.connection->send(confirmation_of(replica_->position));
    }
    if (!message.starts_with("dw")) continue;
    in.get_raw(bytes_before_a_change);
    if (in.rest().starts_with('U')) updates.emplace_back(in.rest());
    if (!in.rest().starts_with('C')) continue;
    in.get_raw(2 + sizeof(uint64_t));
    take_fed_transaction(get_big_endian<uint64_t>(in), std::exchange(updates, {}));
  }
}

void SqlClients::take_fed_transaction(uint64_t end, const std::vector<std::string>& updates) {
  TransactionNumber number = nobody;
  std::map<Row, int64_t> balances;
  for (const std::string& update : updates) {
    const auto [id, writer, balance] = wallet_in(update);
    const bool is_new_row = balances.emplace(Row{Table::wallets, static_cast<uint32_t>(id)}, balance).second;
    if (!is_new_row || (number != nobody && number != writer))
      model_.violate("Z6: the feed has mixed two transactions");
    number = static_cast<TransactionNumber>(writer);
  }
  if (end <= replica_->position) {
    ++tally_["transactions fed again"];
    if (replica_->fed[end] != number)
      model_.violate(fmt::format("RP3: transaction {} has a position that the feed had passed", number));
    return;
  }
  ++tally_["transactions fed"];
  model_.show_fed(number, balances, replica_->writers);
  replica_->fed[end] = number;
  replica_->position = end;
}

// RP4.
Status SqlClients::check_slot_is_lost(Session& session) {
  session.connection.reset();
  session.was_answered = false;
  ASSIGN_OR_RETURN(
      const std::string replies,
      run(session,
          "SELECT wal_status, pg_wal_lsn_diff(pg_current_wal_lsn(), confirmed_flush_lsn) > 1048576 "
          "FROM pg_replication_slots"));
  if (replies.find(",t)") == std::string::npos)
    model_.violate(fmt::format("N7: a consumer that is not far behind was refused: {:.200}", replies));
  ++tally_["slots lost"];
  replica_.reset();
  return {};
}

// Every row has just been shown, so all that has lasted comes before one more transfer.
Status SqlClients::audit_replica(Session& session) {
  const Moment asked_at = model_.now();
  const TransactionNumber earlier = model_.begin(/*is_serializable=*/false);
  RETURN_IF_ERROR(transfer(session));
  const auto is_later = [earlier](const auto& row) { return row.second > earlier; };
  const io::Deadline deadline = io::after(patience_with_the_feed);
  while (!replica_ || std::ranges::none_of(replica_->writers, is_later)) {
    if (io::now() > deadline) return error(Code::timed_out, "the feed does not come to its end");
    RETURN_IF_ERROR(io::sleep_for(20ms));
  }
  for (const auto& [row, writer] : replica_->writers) model_.show_read({row, writer, asked_at});
  return {};
}

}  // namespace spillway::simulation
