#include "cashiers.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/readings.h"
#include "sql_clients.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t cashier_count = 4;
constexpr io::Duration for_ever = 1h;
constexpr const char* broken_check = "E(ERROR 23514)";

// The parameters are the till, the payment's number and its amount.
constexpr std::array<std::string_view, 3> statements_of_a_payment = {
    "INSERT INTO slips VALUES ($1::int, $2::int, $3::int)",
    "UPDATE takings SET total = total + $3::int WHERE $1::int + $2::int >= 0",
    "UPDATE tills SET balance = balance + $3::int, payments = payments + 1 WHERE id = $1::int "
    "RETURNING balance, payments, $2::int, current_setting('application_name')"};

std::string without_bookkeeping(const std::string& replies) {
  std::vector<std::string> kept = absl::StrSplit(replies, ' ');
  std::erase_if(kept, [](const std::string& reply) { return reply.starts_with("S("); });
  return fmt::to_string(fmt::join(kept, " "));
}

double lost_links_of(NodeMachine& gateway) {
  return gateway.role() == nullptr ? 0 : metric_of(*gateway.role(), "gateway_lost_links_total");
}

std::string call_of(std::string_view statement, const std::vector<std::string>& parameters = {}) {
  return pgwire::bind_message("", statement, parameters) + pgwire::execute_message();
}

}  // namespace

Cashiers::Cashiers(io::Simulation& simulation, Gateways& gateways, Bank& bank, Tally& tally)
    : gateways_(gateways), bank_(bank), tally_(tally), machine_(simulation.add_machine("cashiers")) {}

Status Cashiers::open() {
  if (!gateways_.exist()) return {};
  RETURN_IF_ERROR(machine_.run([&]() -> Status {
    ASSIGN_OR_RETURN(pgwire::TestClient client, connect(gateways_.mortal()));
    client.send(pgwire::query_message(
        "CREATE TABLE tills (id int PRIMARY KEY, balance int CHECK (balance >= 0), payments int); "
        "CREATE TABLE slips (till int, number int, amount int); "
        "CREATE TABLE takings (total int); INSERT INTO takings VALUES (0)"));
    const std::string replies = client.replies(for_ever);
    return replies.ends_with("C(INSERT 0 1) Z(I)") ? Status() : Status(Code::unavailable, replies);
  }));
  for (size_t count = 0; count < cashier_count; ++count) machine_.start([this] { work(); });
  machine_.start([this] { supervise(); });
  return {};
}

Result<pgwire::TestClient> Cashiers::connect(const NodeMachine& gateway) {
  ASSIGN_OR_RETURN(std::unique_ptr<io::Socket> socket,
                   machine_.network().connect({gateway.name(), Cluster::client_port}, io::after(300ms)));
  pgwire::TestClient client(std::move(socket));
  const std::string replies = client.log_in_with(Cluster::password, pgwire::startup_packet(), 10s);
  if (replies != "ready") return Status(Code::unavailable, replies);
  return client;
}

void Cashiers::work() {
  io::Random random(machine_.random());
  std::optional<Till> till;
  ++at_work_;
  while (bank_.pause(random, 2 * cashier_count).ok() && !is_closed_) {
    if (!till) {
      if (Result<Till> opened = open_till(random); opened.ok()) till.emplace(*std::move(opened));
    } else if (!post_payments(*till, random).ok() || random.chance(0.01)) {
      till.reset();  // Its successor may get the same stream, and must not get its outcomes.
    }
  }
  --at_work_;
}

void Cashiers::supervise() {
  io::Random random(machine_.random());
  std::optional<pgwire::TestClient> client;
  ++at_work_;
  while (bank_.pause(random, 4 * cashier_count).ok() && !is_closed_) {
    if (!client) {
      if (auto opened = connect(gateways_.any(random)); opened.ok()) client.emplace(*std::move(opened));
      continue;
    }
    std::erase_if(targets_, [](const auto& target) { return target.expired(); });
    if (targets_.empty()) continue;
    const std::shared_ptr<Target> target = targets_[random.below(targets_.size())].lock();
    const bool terminates = random.chance(0.2);
    (terminates ? target->may_be_terminated : target->may_be_cancelled) = true;
    if (!terminates && random.chance(0.5)) {
      send_cancel_request(*target, random);
      continue;
    }
    client->send(pgwire::query_message(
        fmt::format("SELECT pg_{}_backend({})", terminates ? "terminate" : "cancel", target->backend_id)));
    const std::string replies = client->replies(for_ever);
    spdlog::debug("signal to session {}: {}", target->backend_id, replies);
    if (terminates && absl::StrContains(replies, "D(t)")) {
      ++tally_["tills that were terminated"];
      target->first_payment_after_end = std::min<uint64_t>(target->first_payment_after_end, fates_.size());
    }
    if (!absl::StrContains(replies, "Z(")) client.reset();
  }
  --at_work_;
}

void Cashiers::send_cancel_request(const Target& target, io::Random& random) {
  const io::Address address{gateways_.any(random).name(), Cluster::client_port};
  Result<std::unique_ptr<io::Socket>> socket = machine_.network().connect(address, io::after(300ms));
  if (!socket.ok()) return;
  pgwire::TestClient caller(*std::move(socket));
  caller.send(target.cancel_packet);
  caller.drain();
}

Result<Cashiers::Till> Cashiers::open_till(io::Random& random) {
  NodeMachine& gateway = gateways_.any(random);
  const double links_lost_before = lost_links_of(gateway);
  ASSIGN_OR_RETURN(pgwire::TestClient connection, connect(gateway));
  Till till{std::move(connection), ++tills_, &gateway == &gateways_.mortal()};
  till.gateway = &gateway;
  till.links_lost_before = links_lost_before;
  std::string preparations =
      pgwire::parse_message("begin", "BEGIN") + pgwire::parse_message("commit", "COMMIT");
  for (size_t step = 0; step < statements_of_a_payment.size(); ++step)
    preparations += pgwire::parse_message(fmt::to_string(step), statements_of_a_payment[step]);
  const std::array holdings{fmt::format("SELECT pg_advisory_lock({})", till.id),
                            std::string("CREATE TEMP TABLE drawer ()"), std::string("LISTEN news")};
  till.is_pinned = random.chance(0.3);
  const std::string holding = till.is_pinned ? holdings.at(random.below(holdings.size())) : "";
  std::string replies;
  for (const std::string& request :
       {pgwire::query_message(fmt::format("SET application_name = 'till{}'", till.id)),
        preparations + pgwire::frame('S'), pgwire::query_message(holding),
        pgwire::query_message(
            fmt::format("INSERT INTO tills VALUES ({}, 0, 0) RETURNING pg_backend_pid()", till.id))}) {
    till.connection.send(request);
    ASSIGN_OR_RETURN(replies, await_replies(till));
    if (is_wrong_error(replies, "none")) bank_.model().violate("CA1: a till was opened with " + replies);
    if (absl::StrContains(replies, "E(")) return Status(Code::unavailable, replies);
  }
  const size_t begin = replies.find("D(") + 2;
  *till.target = {replies.substr(begin, replies.find(')', begin) - begin), till.connection.cancel_packet()};
  targets_.push_back(till.target);
  return till;
}

Cashiers::Payment Cashiers::make_payment(const Till& till, io::Random& random) {
  Payment payment{.form = static_cast<Form>(random.below(raw(Form::count))),
                  .number = fates_.size(),
                  .amount = static_cast<int64_t>(random.below(7)) - 4};
  fates_.push_back(Fate::unknown);
  const std::vector values{fmt::to_string(till.id), fmt::to_string(payment.number),
                           fmt::to_string(payment.amount)};
  std::vector<std::string> texts;
  std::string calls;
  for (size_t step = 0; step < statements_of_a_payment.size(); ++step) {
    const std::string statement(statements_of_a_payment[step]);
    texts.push_back(absl::StrReplaceAll(
        statement, {{"$1", values[0]}, {"$2", values[1]}, {"$3", "(" + values[2] + ")"}}));
    calls += payment.form == Form::unnamed ? pgwire::parse_message("", statement) + call_of("", values)
                                           : call_of(fmt::to_string(step), values);
  }
  using pgwire::query_message;
  const std::string all = fmt::to_string(fmt::join(texts, "; "));
  const std::string sync = pgwire::frame('S');
  const std::string leave_failed_block = query_message("ROLLBACK");
  switch (payment.form) {
    case Form::query:
      payment.requests = {query_message(all)};
      break;
    case Form::block_in_a_query:
      payment.requests = {query_message("BEGIN; " + all + "; COMMIT"), leave_failed_block};
      break;
    case Form::prepared:
    case Form::unnamed:
      payment.requests = {calls + sync};
      break;
    case Form::prepared_block:
      payment.requests = {call_of("begin") + calls + call_of("commit") + sync, leave_failed_block};
      break;
    case Form::block_in_steps:
      payment.requests = {query_message("BEGIN"), query_message(all), query_message("COMMIT")};
      break;
    case Form::look_up:
      fates_.back() = Fate::refused;
      payment.requests = {
          query_message(fmt::format("SELECT balance, payments FROM tills WHERE id = {}", till.id))};
      break;
    case Form::count:
      UNREACHABLE();
  }
  return payment;
}

// Half of the time it waits for each answer, and otherwise sends all at once.
Status Cashiers::post_payments(Till& till, io::Random& random) {
  const bool waits = random.chance(0.5);
  std::vector<Payment> payments;
  for (uint64_t count = waits ? 1 : 1 + random.below(5); count > 0; --count)
    payments.push_back(make_payment(till, random));
  for (const Payment& payment : payments) {
    if (!waits) till.connection.send(fmt::to_string(fmt::join(payment.requests, "")));
  }
  const uint64_t terms = tally_["terms of a primary"];
  for (auto payment = payments.begin(); payment != payments.end(); ++payment) {
    const Status answered = await_payment(till, *payment, /*sends=*/waits);
    const bool spans_failover = tally_["terms of a primary"] != terms;
    if (answered.ok()) {
      if (spans_failover) ++tally_["payments in flight at a failover"];
      continue;
    }
    if (answered.is(Code::outcome_unknown)) return answered;
    for (; payment != payments.end(); ++payment) {
      if (fates_[payment->number] == Fate::unknown) fates_[payment->number] = Fate::refused;
    }
    if (spans_failover && fates_[payments.front().number] == Fate::acknowledged)
      ++tally_["farewells behind a payment that was answered at a failover"];
    return answered;
  }
  return {};
}

Status Cashiers::await_payment(Till& till, const Payment& payment, bool sends) {
  const bool ends_with_rollback =
      payment.form == Form::block_in_a_query || payment.form == Form::prepared_block;
  std::vector<std::string> replies;
  for (const std::string& request : payment.requests) {
    if (sends) till.connection.send(request);
    ASSIGN_OR_RETURN(replies.emplace_back(), await_replies(till));
    if (replies.size() == payment.requests.size() - (ends_with_rollback ? 1 : 0))
      judge(till, payment, fmt::to_string(fmt::join(replies, " ")));
  }
  return {};
}

Result<std::string> Cashiers::await_replies(Till& till) {
  const io::Instant began = io::now();
  std::string replies = without_bookkeeping(till.connection.replies(for_ever));
  till.has_waited_long |= io::now() - began >= 250ms;
  spdlog::debug("till {}: {}", till.id, replies);
  if (absl::StrContains(replies, "Z(")) return replies;
  const auto has_farewell = [&](std::string_view state) {
    return absl::StrContains(replies, fmt::format("E(FATAL {}", state));
  };
  // As directly, a client that keeps others waiting for too long is thrown out. It may be cut off.
  const bool is_fair = till.may_be_closed || till.target->may_be_terminated || has_farewell("25P03") ||
                       (till.is_pinned && has_farewell("57P01") &&
                        (till.has_waited_long || lost_links_of(*till.gateway) > till.links_lost_before));
  if (!is_fair && !io::is_cancelled())
    bank_.model().violate(fmt::format("CA4: till {} has lost its connection: {}", till.id, replies));
  ++tally_["connections lost through a gateway"];
  return Status(has_farewell("") && !has_farewell("08007") ? Code::unavailable : Code::outcome_unknown,
                replies);
}

void Cashiers::judge(Till& till, const Payment& payment, const std::string& replies) {
  const auto violate = [&](std::string_view rule) {
    bank_.model().violate(fmt::format(
        "{}: payment {} of {} in form {}, to till {} with {} after {} payments, got {}", rule, payment.number,
        payment.amount, raw(payment.form), till.id, till.balance, till.payments, replies));
  };
  if (absl::StrContains(replies, "E(ERROR 57014)")) {
    ++tally_["payments that were cancelled"];
    if (!till.target->may_be_cancelled) violate("CA1");
  }
  const bool overdraws = till.balance + payment.amount < 0;
  if (absl::StrContains(replies, "E(")) {
    fates_[payment.number] = Fate::refused;
    if (absl::StrContains(replies, broken_check) ? !overdraws : is_wrong_error(replies, "25P02"))
      violate("CA1");
    if (absl::StrContains(replies, "E(ERROR 40001)")) {
      ++tally_["open transactions lost at a failover"];
      if (payment.form != Form::block_in_steps) violate("CA3");
    }
    return;
  }
  const std::string row = fmt::format("D({},{},{},till{}) C(UPDATE 1)", till.balance + payment.amount,
                                      till.payments + 1, payment.number, till.id);
  const std::string simple = "C(INSERT 0 1) C(UPDATE 1) T " + row;
  const std::string extended = "2 C(INSERT 0 1) 2 C(UPDATE 1) 2 " + row;
  const std::map<Form, std::string> expected{
      {Form::query, simple},
      {Form::block_in_a_query, "C(BEGIN) " + simple + " C(COMMIT)"},
      {Form::prepared, extended},
      {Form::prepared_block, "2 C(BEGIN) " + extended + " 2 C(COMMIT)"},
      {Form::unnamed, "1 2 C(INSERT 0 1) 1 2 C(UPDATE 1) 1 2 " + row},
      {Form::block_in_steps, "C(BEGIN) Z(T) " + simple + " Z(T) C(COMMIT)"},
      {Form::look_up, fmt::format("T D({},{}) C(SELECT 1)", till.balance, till.payments)}};
  if (replies != expected.at(payment.form) + " Z(I)") violate("CA1");
  if (payment.number >= till.target->first_payment_after_end) violate("CA5");
  if (payment.form == Form::look_up) return;
  ++tally_["payments through a gateway"];
  fates_[payment.number] = Fate::acknowledged;
  till.balance += payment.amount;
  ++till.payments;
}

Status Cashiers::close_and_audit() {
  if (!gateways_.exist()) return {};
  is_closed_ = true;
  if (at_work_ > 0) return error(Code::timed_out, "{} cashiers still wait for an answer", at_work_);
  return machine_.run([this] { return audit(); });
}

Status Cashiers::audit() {
  ASSIGN_OR_RETURN(pgwire::TestClient client, connect(gateways_.mortal()));
  client.send(
      pgwire::query_message("SELECT number FROM slips UNION ALL SELECT -1 FROM takings WHERE total <> "
                            "(SELECT sum(balance) FROM tills)"));
  const std::string replies = client.replies(10s);
  if (!absl::StrContains(replies, "C(SELECT")) return {Code::unavailable, replies};
  if (absl::StrContains(replies, "D(-1)")) bank_.model().violate("CA2: the takings differ from the tills");
  std::map<std::string, int> slips;
  for (const absl::string_view reply : absl::StrSplit(replies, ' ')) ++slips[std::string(reply)];
  for (size_t number = 0; number < fates_.size(); ++number) {
    const int found = slips[fmt::format("D({})", number)];
    const int least = fates_[number] == Fate::acknowledged ? 1 : 0;
    const int most = fates_[number] == Fate::refused ? 0 : 1;
    if (found < least || found > most)
      bank_.model().violate(
          fmt::format("CA2: payment {} has left {} slips, and not {}", number, found, most));
  }
  return {};
}

}  // namespace spillway::simulation
