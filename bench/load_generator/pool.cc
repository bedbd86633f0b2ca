#include "load_generator/pool.h"

#include <random>

#include "io/tasks/priority.h"

namespace spillway::bench {
namespace {

using namespace std::chrono_literals;

constexpr Bytes unique_violation = "23505";
constexpr Bytes in_failed_block = "25P02";
constexpr Bytes outcome_unknown = "08007";

// A lost connection or primary, a conflict, a lack of resources, or a statement that was cancelled.
bool is_passing(Bytes sqlstate) {
  const Bytes family = sqlstate.substr(0, 2);
  return family == "08" || family == "40" || family == "53" || family == "55" || family == "57";
}

}  // namespace

Pool::Pool(io::WorkerSet& workers, Connector& connector, const Mix& mix, const PoolSettings& settings,
           uint64_t seed)
    : connector_(connector),
      mix_(mix),
      settings_(settings),
      random_(seed),
      logins_(settings.logins_at_once),
      clients_(workers) {
  for (size_t i = 0; i < settings.connections; ++i) clients_.spawn([this] { serve(); });
}

Status Pool::fill(io::Deadline deadline) {
  while (connected_ < settings_.connections) {
    if (is_lasting(last_login_failure_) || io::now() >= deadline) {
      return error(Code::unavailable, "only {} of a thread's {} clients could connect. {}", connected_,
                   settings_.connections, last_login_failure_.message());
    }
    RETURN_IF_ERROR(io::sleep_for(10ms));
  }
  return {};
}

void Pool::start(io::Instant start, io::Instant end) {
  start_ = next_due_ = start;
  end_ = end;
  if (settings_.storms) logins_.release(settings_.connections);
  tally_ = {};
  has_started_.set();
}

Pool::Outcome Pool::finish(io::Deadline deadline) {
  // LG1: those that are still queueing have waited at least this long.
  while (settings_.rate != 0 && next_due_ < end_) {
    const io::Duration waited = end_ - take_next_due();
    if (mix_.draw({}, random_).kind == Transaction::Kind::pay) tally_.latencies.record(waited);
    ++outcome_.unsent;
  }
  clients_.join_until(deadline).ignore();
  clients_.cancel_and_join();
  outcome_.unresolved = std::ssize(retries_);
  return outcome_;
}

void Pool::serve() {
  Client client;
  // Unbounded: fill() has a deadline, after which the pool is started or destroyed.
  if (!ensure_connected(client).ok() || !has_started_.wait(io::no_deadline).ok()) return;
  while (add_requests(client)) {
    if (!client.in_flight.empty() && take_replies(client)) continue;
    if (client.next) retries_.push_back(*std::exchange(client.next, std::nullopt));
    if (!back_off().ok() || !ensure_connected(client).ok()) return;
  }
  io::sleep_until(end_).ignore();  // A crowd that is leaving would disturb the last transactions.
}

io::Instant Pool::take_next_due() {
  if (settings_.rate == 0) return io::now();
  const bool is_burst = next_due_ >= start_ + settings_.burst_from && next_due_ < start_ + settings_.burst_to;
  const double rate = settings_.rate * (is_burst ? settings_.burst : 1);
  const std::chrono::duration<double> gap(std::exponential_distribution(rate)(random_));
  return std::exchange(next_due_, next_due_ + std::chrono::round<io::Duration>(gap));
}

bool Pool::is_too_late(io::Instant due) const {
  return settings_.give_up_after != io::Duration() && io::now() - due > settings_.give_up_after;
}

std::optional<Pool::Job> Pool::take_job(const Client& client) {
  for (; !retries_.empty() && is_too_late(retries_.front().due); retries_.pop_front()) {
    ++tally_.errors["given up"];
    if (retries_.front().is_in_doubt) ++outcome_.given_up_in_doubt;
  }
  if (!retries_.empty()) {
    const Job job = retries_.front();
    retries_.pop_front();
    return job;
  }
  io::Instant due = take_next_due();
  for (; due < end_ && is_too_late(due); due = take_next_due()) ++tally_.errors["given up"];
  if (due >= end_) return std::nullopt;
  return Job{.transaction = mix_.draw(client.last_payment, random_), .due = due};
}

bool Pool::add_requests(Client& client) {
  while (client.in_flight.size() < settings_.depth) {
    if (!client.next) client.next = take_job(client);
    if (!client.next) return !client.in_flight.empty();
    if (settings_.rate != 0 && client.next->due > io::now()) {
      if (!client.in_flight.empty()) break;
      if (!io::sleep_until(client.next->due).ok()) return false;
    }
    if (connector_.is_outdated(*client.link)) break;
    if (client.in_flight.empty()) client.reply_due = io::after(settings_.timeout);
    mix_.add_request(client.next->transaction, client.link->connection);
    client.in_flight.push_back(*std::exchange(client.next, std::nullopt));
  }
  return true;
}

bool Pool::take_replies(Client& client) {
  Connection& connection = client.link->connection;
  if (client.next && client.next->due < client.reply_due && !connector_.is_outdated(*client.link) &&
      connection.send_and_await_input(client.reply_due, client.next->due).is(Code::timed_out))
    return true;

  bool is_all_done = true;
  bool is_block_failed = false;  // Whatever was sent behind a payment that failed then fails too.
  do {
    is_all_done &= take_reply(client, is_block_failed);
    if (!client.link) return false;
    is_block_failed = connection.reply().has_failed() && connection.reply().is_in_transaction;
  } while (!client.in_flight.empty() && (connection.has_input() || is_block_failed));
  // A payment that was posted already is done, even if the ROLLBACK after it costs the connection.
  if (is_block_failed) roll_back(client);
  return is_all_done && client.link;
}

bool Pool::take_reply(Client& client, bool is_block_failed) {
  Connection& connection = client.link->connection;
  const Status status = connection.exchange(client.reply_due);
  client.reply_due = io::recent_time() + settings_.timeout;
  const Reply& reply = connection.reply();
  const bool is_done =
      settle_oldest(client, judge(client.in_flight.front().transaction, status, reply, is_block_failed));
  if (status.ok()) [[likely]] {
    return is_done;
  }
  const bool is_rest_refused = reply.is_fatal && reply.sqlstate != outcome_unknown;
  while (!client.in_flight.empty())
    settle_oldest(client, is_rest_refused ? Attempt::refused : Attempt::unknown);
  disconnect(client);
  return false;
}

bool Pool::settle_oldest(Client& client, Attempt result) {
  Job job = client.in_flight.front();
  client.in_flight.pop_front();
  const bool is_payment = job.transaction.kind == Transaction::Kind::pay;
  if (result == Attempt::unknown && is_payment && !std::exchange(job.is_in_doubt, true)) ++tally_.in_doubt;
  if (result == Attempt::unknown || result == Attempt::refused) {
    retries_.push_back(job);
    return false;
  }
  if (result == Attempt::duplicate) {
    ++(job.is_in_doubt ? tally_.already_posted : tally_.wrong["refused payment was posted"]);  // LG3.
  }
  ++tally_.transactions;
  if (!is_payment) return true;
  tally_.latencies.record(io::now() - job.due);
  outcome_.acknowledged.add(job.transaction.payment);
  client.last_payment = job.transaction.payment;
  return true;
}

Pool::Attempt Pool::judge(const Transaction& transaction, const Status& status, const Reply& reply,
                          bool is_block_failed) {
  if (status.ok() && !reply.has_failed()) [[likely]] {
    if (const Bytes fault = transaction.fault_in(reply); !fault.empty()) ++tally_.wrong[std::string(fault)];
    return Attempt::answered;
  }

  if (is_block_failed && reply.sqlstate == in_failed_block) return Attempt::refused;

  // A FATAL may follow a COMMIT that has succeeded.
  const bool is_unknown =
      !reply.has_failed() || reply.sqlstate == outcome_unknown || reply.tags.ends_with("COMMIT;");
  const bool is_duplicate = reply.sqlstate == unique_violation && transaction.kind == Transaction::Kind::pay;
  if (!reply.has_failed()) {
    ++tally_.errors[status.is(Code::timed_out) ? "timed out" : "connection lost"];
  } else if (is_passing(reply.sqlstate)) {
    ++tally_.errors[reply.sqlstate];
  } else if (!is_duplicate) {
    ++tally_.wrong["unexpected error " + reply.sqlstate];
  }
  if (is_duplicate) return Attempt::duplicate;
  return is_unknown ? Attempt::unknown : Attempt::refused;
}

void Pool::roll_back(Client& client) {
  Connection& connection = client.link->connection;
  connection.add_query("ROLLBACK");
  if (!connection.exchange(io::after(settings_.timeout)).ok() || connection.reply().is_in_transaction)
    disconnect(client);
}

Status Pool::ensure_connected(Client& client) {
  // Requests that are still in flight get their answers first, or fail with the link.
  if (client.link && client.in_flight.empty() && connector_.is_outdated(*client.link)) disconnect(client);
  while (!client.link) {
    // Unbounded: every login has a deadline.
    RETURN_IF_ERROR(logins_.acquire(io::no_deadline));
    const Status status = try_to_connect(client);
    if (!status.ok()) {
      last_login_failure_ = status;
      ++tally_.errors["login failed"];
      back_off().ignore();  // With the permit, so that thousands of clients do not hammer a standby.
    }
    logins_.release();
    if (io::is_cancelled()) return {Code::cancelled, "the pool has given up"};
  }
  return {};
}

Status Pool::try_to_connect(Client& client) {
  // A handshake can take a millisecond. Real clients have a processor each, so it must not delay the others' replies.
  const io::BackgroundScope gives_way;
  const io::Duration timeout = std::max(settings_.timeout, shortest_login_timeout);
  ASSIGN_OR_RETURN(Connector::Link link, connector_.connect(timeout, client.failed_host));
  Mix::add_preparations(link.connection);
  RETURN_IF_ERROR(link.connection.exchange(io::after(timeout)));
  RETURN_IF_ERROR(link.connection.reply().failure());
  client.link = std::make_unique<Connector::Link>(std::move(link));
  ++connected_;
  ++tally_.logins;
  return {};
}

void Pool::disconnect(Client& client) {
  CHECK(client.in_flight.empty());  // Or they would be given the answers to the next connection's requests.
  client.failed_host = client.link->host;
  client.link.reset();
  --connected_;
}

Status Pool::back_off() { return io::sleep_for(random_.between(5ms, 50ms)); }

}  // namespace spillway::bench
