#include "sql/parser/parser.h"

#include <future>
#include <system_error>
#include <thread>

#include "base/units.h"
#include "io/tasks/task.h"
#include "sql/parser/lexer.h"
#include "sql/parser/library.h"
#include "sql/parser/nesting.h"
#include "sql/parser/transformer/transformer.h"
#include "sql/parser/value_rows.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/memory_charge.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

// In units of nesting_bound: what the libraries can do on a task's stack, and on a thread's.
constexpr size_t nesting_for_task = 48;
constexpr size_t nesting_for_thread = max_set_operations;

constexpr size_t max_statement_bytes = 16 * MiB;
constexpr size_t short_text_bytes = 1 * KiB;

// What the library takes besides its trees.
constexpr size_t copies_of_text = 4;
constexpr size_t thread_bytes = 1 * MiB;

// The libraries can neither yield nor stop. A parse that is expected to take longer than the first of these
// lets short work go first, and one that takes longer than the second gets a thread.
constexpr io::Duration longest_short_parse = std::chrono::milliseconds(2);
constexpr io::Duration longest_parse_on_task = std::chrono::milliseconds(40);

// PostgreSQL's scanner reads a run of operator characters to its end, again for each operator or comment
// that begins in it. For a million times "/*" that takes an hour.
class ScannerEffort {
 public:
  // For text that is not in quotes.
  void add(std::string_view unquoted) {
    constexpr std::string_view operator_characters = "~!@#^&|`?+-*/%<>=";
    constexpr uint64_t most_steps = 100'000'000;
    for (const char character : unquoted) {
      check_for_interrupts();
      run_ = operator_characters.find(character) == std::string_view::npos ? 0 : run_ + 1;
      steps_ += run_;
    }
    if (steps_ > most_steps) fail(sqlstate::statement_too_complex, "too many operator characters in a row");
  }

  void end_run() { run_ = 0; }
  uint64_t steps() const { return steps_; }

 private:
  uint64_t run_ = 0;
  uint64_t steps_ = 0;
};

struct ParseCost {
  size_t tokens = 0;
  io::Duration time{};
};

// Zero for a text that is too short to matter. Fails for one that the library's scanner is too slow on.
ParseCost estimate_cost(std::string_view text) {
  constexpr size_t token_ns = 2000;
  constexpr size_t byte_ns = 40;
  constexpr size_t scanner_step_ns = 5;
  if (text.size() <= short_text_bytes) return {};
  ScannerEffort effort;
  Lexer lexer(text);
  const char* counted_to = text.data();
  for (size_t tokens = 0;; ++tokens) {
    const Token token = lexer.next();
    effort.add({counted_to, token.text.data()});
    if (token.kind == TokenKind::end) {
      return {tokens, std::chrono::nanoseconds(tokens * token_ns + text.size() * byte_ns +
                                               effort.steps() * scanner_step_ns)};
    }
    if (token.kind == TokenKind::symbol) {
      effort.add(token.text);
    } else {
      effort.end_run();
    }
    counted_to = token.text.data() + token.text.size();
  }
}

// libpg_query builds two trees of its own. This is what they usually take.
MemoryReservation charge_for_library(std::string_view text, const ParseCost& cost, bool is_long) {
  constexpr size_t uncharged_text_bytes = 4 * KiB;
  constexpr size_t bytes_per_token = 128;
  if (text.size() <= uncharged_text_bytes && !is_long) return {};
  return reserve_memory(cost.tokens * bytes_per_token + copies_of_text * text.size() +
                        (is_long ? thread_bytes : 0));
}

// All that a parse touches. An interrupted statement leaves it to its thread, which runs to the end. It
// keeps its memory until then, so the budget also bounds the number of such threads.
struct ParseJob {
  struct IsLongAfterAll {};

  // A short parse keeps its worker to itself, so few can hold uncharged memory at once.
  void on_growth(size_t bytes) {
    if (!is_long) {
      if (bytes > most_bytes_if_short) throw IsLongAfterAll();
    } else if (const size_t needed = bytes + thread_bytes; needed > library_memory.bytes()) {
      constexpr size_t step_bytes = 256 * KiB;
      if (!library_memory.try_resize(needed + step_bytes, MemoryNeed::refusable)) throw out_of_memory_error();
    }
  }

  // It leaves no tree if a short parse has proved to be long.
  void run(ParsingThread thread) {
    try {
      const PackedTree packed(text, thread, [this](size_t bytes) { on_growth(bytes); });
      // The library has freed its trees by now, and holds only what it has packed.
      library_memory.resize(std::min(library_memory.bytes(), packed.bytes().size()));
      tree = reinterpret_cast<const PgQuery__ParseResult*>(
          unpack(pg_query__parse_result__descriptor, packed.bytes(), arena));
    } catch (const IsLongAfterAll&) {
      tree = nullptr;
    }
  }

  Arena arena;  // Of the library's tree, which is needed only until ours is made.
  MemoryReservation library_memory;
  const char* text = nullptr;
  bool is_long = false;
  size_t most_bytes_if_short = 0;
  const PgQuery__ParseResult* tree = nullptr;
  // Not in the future, which would share it between two threads by a count that ThreadSanitizer cannot see.
  std::exception_ptr failure;
};

std::future<void> start_thread(std::shared_ptr<ParseJob> job) {
  // The job's own memory keeps the account in use, should its connection end first (MA1).
  std::packaged_task parsing([&job = *job, account = MemoryContext::current().account] {
    const ChargedTo connection(account);
    try {
      const auto refusal = MemoryRefusal::allowed();
      job.run(ParsingThread::own);
    } catch (...) {
      job.failure = std::current_exception();
    }
  });
  auto parsed = parsing.get_future();
  try {
    std::thread([job = std::move(job), parsing = std::move(parsing)]() mutable { parsing(); }).detach();
  } catch (const std::system_error& refusal) {
    fail(sqlstate::insufficient_resources, "no thread could be started to parse a deep or long statement: {}",
         refusal.what());
  }
  return parsed;
}

void let_others_run_until_ready(const std::future<void>& parsed) {
  do {
    if (!io::sleep_for(std::chrono::milliseconds(1)).ok()) io::yield();
    check_for_interrupts();
  } while (parsed.wait_for(std::chrono::seconds(0)) != std::future_status::ready);
}

void parse_on_thread(ParseJob& job) {
  const auto shared = std::make_shared<ParseJob>(std::move(job));
  const std::future<void> parsed = start_thread(shared);
  if (shared->is_long && io::in_task()) let_others_run_until_ready(parsed);
  // It holds up the worker only for a parse that is short, and the thread does nothing but compute.
  parsed.wait();
  // The thread may hold the shared job a moment longer, and the next statement may need the memory.
  job = std::move(*shared);
  if (job.failure) std::rethrow_exception(std::exchange(job.failure, nullptr));
}

ParseJob parse(std::string_view text, size_t nesting, const ParseCost& cost, bool is_long) {
  constexpr size_t most_bytes_per_token = 512;
  ParseJob job{.library_memory = charge_for_library(text, cost, is_long),
               .is_long = is_long,
               .most_bytes_if_short = std::max(cost.tokens, short_text_bytes) * most_bytes_per_token +
                                      (copies_of_text + 1) * text.size()};
  char* terminated = job.arena.allocate(text.size() + 1);
  *std::ranges::copy(text, terminated).out = '\0';
  job.text = terminated;
  if (nesting <= nesting_for_task && !is_long) {
    job.run(ParsingThread::shared);
  } else {
    parse_on_thread(job);
  }
  return job;
}

bool has_only_data_clause_left(Lexer lexer) {
  const Token first = lexer.next();
  return (first.is("no") ? lexer.next() : first).is("data") && lexer.next().kind == TokenKind::end;
}

// The library's tree does not say where the query of CREATE VIEW begins. AS is reserved, so before the query
// it can only be the part of a name that follows a dot.
std::string_view query_of_view(std::string_view statement) {
  Lexer lexer(statement);
  Token previous;
  for (Token token = lexer.next(); token.kind != TokenKind::end && (!token.is("as") || previous.is('.'));
       token = lexer.next()) {
    reject(token.is("view") && previous.is("recursive"), "CREATE RECURSIVE VIEW");
    previous = token;
  }
  const Token first = lexer.next();
  Token last = first;
  for (Token token = first;
       token.kind != TokenKind::end && !(token.is("with") && has_only_data_clause_left(lexer));
       token = lexer.next())
    last = token;
  return {first.text.begin(), last.text.end()};
}

}  // namespace

ParseTree::ParseTree(std::string_view text, Origin origin) {
  if (text.size() > max_statement_bytes) {
    fail(sqlstate::program_limit_exceeded, "statement is longer than {} bytes", max_statement_bytes);
  }
  check_utf8(text);
  if (text.size() <= short_text_bytes || !try_value_rows(text, origin)) run_grammar(text, origin);
}

bool ParseTree::try_value_rows(std::string_view text, Origin origin) try {
  const std::optional<ValueRows> rows = ValueRows::in(text);
  if (!rows) return false;
  run_grammar(rows->text_with_first_row(), origin);
  return rows->add_later_rows(statements_.front(), arena_);
} catch (const SqlError& error) {
  if (error.state != sqlstate::syntax_error) throw;
  return false;  // An earlier mistake may lie in the rows that were left out.
}

void ParseTree::run_grammar(std::string_view text, Origin origin) {
  statements_.clear();
  arena_.reset();
  const size_t nesting = nesting_bound(text, nesting_for_thread);
  if (nesting >= nesting_for_thread) fail_too_deep();

  const ParseCost cost = estimate_cost(text);
  const bool is_long = cost.time > longest_parse_on_task;
  if (cost.time > longest_short_parse && !is_long) give_way_before_long_step();
  ParseJob job = parse(text, nesting, cost, is_long);
  if (job.tree == nullptr) {
    job = ParseJob();
    job = parse(text, nesting, cost, /*is_long=*/true);
  }
  for (const PgQuery__RawStmt* statement : std::span(job.tree->stmts, job.tree->n_stmts)) {
    const size_t bytes = statement->stmt_len == 0 ? std::string_view::npos : statement->stmt_len;
    const auto view_query = [&] { return query_of_view(text.substr(statement->stmt_location, bytes)); };
    statements_.push_back(
        Transformer(arena_, view_query, origin == Origin::catalog).statement_or_refusal(*statement->stmt));
  }
}

}  // namespace spillway::sql
