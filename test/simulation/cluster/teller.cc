#include "teller.h"

#include <spdlog/spdlog.h>

namespace spillway::simulation {

using namespace std::chrono_literals;

Teller::Teller(Books& books, io::Machine& machine, Database& database)
    : books_(books),
      model_(books.model),
      machine_(machine),
      random_(machine.random()),
      confirmation_(random_.chance(0.5) ? Confirmation::deferred : Confirmation::automatic),
      transaction_(database, confirmation_) {}

Status Teller::begin(TransactionOptions options, bool may_time_out) {
  options_ = options;
  number_ = model_.begin(options.isolation == Isolation::serializable);
  begun_at_ = oldest_snapshot_.value_or(model_.now());
  // Only faults that last can leave a deposed primary with tellers.
  must_be_served_ =
      books_.must_keep_serving && (!books_.setup.has_lasting_faults || books_.server == &machine_);
  has_time_limit_ = may_time_out && random_.chance(0.1);
  StatementLimits limits;
  if (has_time_limit_) {
    (random_.chance(0.5) ? limits.timeout : limits.lock_timeout) = 1ms * (1 << random_.below(8));
  }
  transaction_.begin_statement(limits);
  return transaction_.begin(options);
}

Result<Teller::Version> Teller::interpret(Row row, std::optional<Bytes> value, Moment asked_at) {
  Version version;
  if (value) {
    version.writer = Books::writer_in(*value);
    const std::optional<int64_t> amount = model_.amount_written(version.writer, row);
    if (!amount || *value != books_.value_of(row, version.writer, *amount)) {
      return complain(fmt::format("P2: {} has a value that nobody wrote", to_string(row)));
    }
    version.amount = *amount;
  }
  if (version.writer == number_) return version;
  reads_.push_back({row, version.writer, has_one_snapshot() ? begun_at_ : asked_at});
  if (!options_.read_only) model_.note_read(number_, reads_.back());
  if (confirmation_ == Confirmation::automatic) answer_client();
  return version;
}

Result<Teller::Version> Teller::finish_read(Row row, const Result<bool>& found, Moment asked_at) {
  RETURN_IF_ERROR(found.status());
  ASSIGN_OR_RETURN(const Version version,
                   interpret(row, *found ? std::optional<Bytes>(value_) : std::nullopt, asked_at));
  if (confirmation_ == Confirmation::deferred && random_.chance(0.05)) RETURN_IF_ERROR(confirm());
  return version;
}

Result<Teller::Version> Teller::get(Row row) {
  const Moment asked_at = model_.now();
  const auto read = [&] {
    return transaction_.get(books_.trees[row.table], books_.key_of(row.number), value_);
  };
  return finish_read(row, call("a read", read), asked_at);
}

Result<Teller::Version> Teller::get_for_update(Row row) {
  const Moment asked_at = model_.now();
  const auto read = [&] {
    return transaction_.get_for_update(books_.trees[row.table], books_.key_of(row.number), value_);
  };
  return finish_read(row, call("a locking read", read), asked_at);
}

Status Teller::put(Row row, int64_t amount) {
  const std::string value = books_.value_of(row, number_, amount);
  RETURN_IF_ERROR(call("a write", [&] {
    return transaction_.put(books_.trees[row.table], books_.key_of(row.number), value);
  }));
  model_.note_write(number_, row, amount);
  return {};
}

Result<bool> Teller::insert(Row row, int64_t amount) {
  const Moment asked_at = model_.now();
  const std::string value = books_.value_of(row, number_, amount);
  const auto write = [&] {
    return transaction_.insert(books_.trees[row.table], books_.key_of(row.number), value);
  };
  ASSIGN_OR_RETURN(const InsertOutcome outcome, call("an insert", write));
  if (outcome != InsertOutcome::inserted) {
    unanswered_duplicates_.push_back(row);
    if (confirmation_ == Confirmation::automatic) answer_client();
    return false;
  }
  RETURN_IF_ERROR(interpret(row, std::nullopt, asked_at).status());
  model_.note_write(number_, row, amount);
  return true;
}

Result<int64_t> Teller::scan(Table table, uint32_t end) {
  const Moment asked_at = model_.now();
  const bool is_backward = random_.chance(0.3);
  const std::string end_key = books_.key_of(end);
  const auto open = [&] {
    return transaction_.scan(books_.trees[table], {.end = end_key},
                             is_backward ? Direction::backward : Direction::forward);
  };
  ASSIGN_OR_RETURN(Cursor cursor, call("a scan", open));
  const auto step = [&] { return call("a scan", [&] { return cursor.next(); }); };
  ASSIGN_OR_RETURN(bool has_row, step());
  int64_t sum = 0;
  for (uint32_t count = 0; count < end; ++count) {
    const Row row{table, is_backward ? end - 1 - count : count};
    const bool is_present = has_row && cursor.key() == books_.key_of(row.number);
    ASSIGN_OR_RETURN(const Version version,
                     interpret(row, is_present ? std::optional(cursor.value()) : std::nullopt, asked_at));
    sum += version.amount;
    if (is_present) {
      ASSIGN_OR_RETURN(has_row, step());
    }
  }
  if (has_row)
    return complain(
        fmt::format("P2: a scan gave {} out of turn", to_string(Row{table, Books::number_in(cursor.key())})));
  return sum;
}

Status Teller::commit() {
  model_.note_commit_request(number_);
  Status status = call("a commit", [&] {
    // Seldom, as for DDL. Every other client waits for such a commit, which would hide a breach of R5.
    Status placed = transaction_.commit(random_.chance(0.02) ? std::function<void()>([] {}) : nullptr);
    if (placed.ok()) model_.note_place_in_log(number_);
    if (!placed.ok() && !placed.is(Code::outcome_unknown) && machine_.is_up()) model_.refuse(number_);
    return placed.ok() && confirmation_ == Confirmation::deferred ? transaction_.confirm() : placed;
  });
  spdlog::debug("transaction {} commits: {}", number_, status);
  if (!status.ok() || !machine_.is_up()) return status;
  answer_client();
  model_.acknowledge(number_);
  return status;
}

Throttling::Work Teller::awaited_work() const {
  const std::string_view call = wait_->call;
  if (!is_bulk_) return Throttling::Work::other;
  if (call == "a read" || call == "a scan" || call == "a confirmation") return Throttling::Work::other;
  if (call != "a commit") return Throttling::Work::bulk;
  // The engine ends a transaction when its commit has its place, and only then waits for folds.
  return transaction_.is_open() ? Throttling::Work::other : Throttling::Work::bulk_commit;
}

Status Teller::confirm() {
  RETURN_IF_ERROR(call("a confirmation", [&] { return transaction_.confirm(); }));
  answer_client();
  return {};
}

void Teller::answer_client() {
  if (!machine_.is_up()) return;
  for (; reads_answered_ < reads_.size(); ++reads_answered_) model_.show_read(reads_[reads_answered_]);
  for (const Row row : std::exchange(unanswered_duplicates_, {})) model_.show_duplicate(row);
  if (!unanswered_complaint_.empty()) model_.violate(std::exchange(unanswered_complaint_, {}));
}

void Teller::end(const Status& outcome) {
  transaction_.rollback();
  const Status confirmed = confirmation_ == Confirmation::deferred ? confirm() : Status();
  if (has_one_snapshot()) model_.check_snapshot(std::span(reads_).first(reads_answered_));
  if (machine_.is_up()) check_error(outcome.ok() ? confirmed : outcome);
  reads_.clear();
  reads_answered_ = 0;
  unanswered_duplicates_.clear();
  unanswered_complaint_.clear();
}

void Teller::check_error(const Status& outcome) {
  if (outcome.ok()) return;
  spdlog::debug("transaction {} fails: {}", number_, outcome);
  if (outcome.is(Code::corrupt) || outcome.is(Code::invalid_argument) || outcome.is(Code::not_found)) {
    return model_.violate(fmt::format("P5: a client was told \"{}\"", outcome));
  }
  if (!must_be_served_ || !books_.must_keep_serving || has_time_limit_) return;
  const bool is_due_to_rival = outcome.is(Code::conflict) || outcome.is(Code::deadlock) ||
                               (outcome.is(Code::snapshot_too_old) && books_.setup.has_short_history());
  const bool is_for_want_of_room =
      outcome.is(Code::overloaded) || (outcome.is(Code::disk_full) && books_.has_full_disks);
  if (!is_due_to_rival && (options_.read_only || !is_for_want_of_room) &&
      !books_.is_due_to_handover({.host = &machine_})) {
    model_.violate(
        fmt::format("L2: a {} was told \"{}\"", options_.read_only ? "reader" : "writer", outcome));
  }
}

// Others may queue behind its locks, and L2 is not about such waits.
Status Teller::think(io::Duration longest) {
  const io::Instant until = io::after(random_.between(0ms, longest));
  while (io::now() < until && !books_.must_keep_serving) {
    RETURN_IF_ERROR(io::sleep_until(std::min(until, io::after(100ms))));
  }
  return {};
}

Status Teller::complain(std::string what) {
  if (unanswered_complaint_.empty()) unanswered_complaint_ = what;
  if (confirmation_ == Confirmation::automatic) answer_client();
  return {Code::conflict, std::move(what)};
}

}  // namespace spillway::simulation
