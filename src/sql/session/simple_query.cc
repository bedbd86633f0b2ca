#include "sql/session/simple_query.h"

#include "base/memory_account.h"
#include "sql/executor/session_state.h"
#include "sql/parser/lexer.h"
#include "sql/session/memory_waiver.h"
#include "sql/session/plan_cache.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/interrupts.h"
#include "sql/types/memory_charge.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

// An idle session may keep a buffer of this size.
constexpr size_t max_normalized_bytes = 32 * KiB;

}  // namespace

void SimpleQuery::run(std::string_view text) {
  session_.start_timer();
  split_and_check(text);
  if (pieces_.size() <= 1) return run_statement(text, 0);

  session_.pause_timer();
  for (size_t i = 0; i < pieces_.size(); ++i) {
    const std::string_view piece = pieces_[i];
    if (i > 0 && i % statements_ahead == 0) {
      prefetch_if_cached(std::span(pieces_).subspan(i, std::min(statements_ahead, pieces_.size() - i)));
    }
    try {
      run_statement(piece, i);
    } catch (SqlError& error) {
      if (error.position > 0) {
        error.position += static_cast<int>(character_count({text.data(), piece.data()}));
      }
      throw;
    }
  }
}

void SimpleQuery::split_and_check(std::string_view text) {
  session_.catalog.refresh();
  // For "ROLLBACK TO s; RELEASE s". Prefetching computes what the later statements say, so it gets no waiver.
  constexpr size_t room_to_prefetch_bytes = 64 * KiB;
  const bool is_waived =
      MemoryWaiver::is_for(session_, text) &&
      (is_out_of_memory(0) || !has_memory_for(room_to_prefetch_bytes, MemoryNeed::refusable));
  const MemoryWaiver waiver(session_, is_waived);
  split(text);
  if (pieces_.size() <= 1 || (!is_waived && prefetch_if_cached(pieces_))) return;
  const ParseTree checked(text);  // Q1.
  // Only CREATE RULE and CREATE FUNCTION hold semicolons of their own.
  if (checked.statements().size() != pieces_.size()) unsupported("a statement that contains statements");
}

// Leaves no pieces for a text that plainly holds one statement at most.
void SimpleQuery::split(std::string_view text) {
  pieces_.clear();
  if (text.find(';') >= text.find_last_not_of(" \t\r\n")) return;
  Lexer lexer(text);
  const char* start = nullptr;
  for (Token token = lexer.next(); token.kind != TokenKind::end; token = lexer.next()) {
    if (!token.is(';')) {
      if (start == nullptr) start = token.text.data();
    } else if (start != nullptr) {
      pieces_.emplace_back(std::exchange(start, nullptr), token.text.data());
    }
  }
  if (start != nullptr) pieces_.emplace_back(start, 0);
  // The last piece takes all the rest, which could hold a comment that never ends.
  if (!pieces_.empty()) pieces_.back() = {pieces_.back().data(), text.data() + text.size()};
}

// The first is about to fetch its pages itself.
bool SimpleQuery::prefetch_if_cached(std::span<const std::string_view> pieces) {
  session_.catalog.refresh();
  KeyBatch keys(session_.transaction);
  for (size_t i = 0; i < pieces.size(); ++i) {
    check_for_interrupts();
    const Plan* plan = find_plan(pieces[i], IfMissing::give_up);
    if (plan == nullptr) return false;
    if (i == 0 || i >= statements_ahead || plan->hints.empty()) continue;
    try {
      bind_literals(*plan);
      plan->add_hints_to(keys, run_.parameters());
    } catch (const SqlError&) {
      // The statement raises it again when its turn comes.
    }
  }
  keys.start_fetches();
  return true;
}

void SimpleQuery::run_statement(std::string_view text, size_t index) {
  const MemoryWaiver waiver(session_, MemoryWaiver::is_for(session_, text));
  session_.activity.set_statement(text);
  session_.begin_statement(text, index == 0 ? SessionState::Message::next : SessionState::Message::same);
  const bool is_last = index + 1 >= pieces_.size();
  session_.place_in_message = is_last ? SessionState::Place::last_of_query : SessionState::Place::amid_query;
  if (pieces_.size() > 1) session_.block.make_implicit_block();
  const Plan& plan = session_.plan_and_lock([&]() -> const Plan& { return plan_with_literals(text); });

  Client& client = session_.client;
  if (const ResultColumns& columns = plan.command->columns()) client.describe(*columns);
  const Completion completion = run_.run(plan, client);
  // Were the room for its completion refused, the client would take a commit for a failure.
  const auto refusal = MemoryRefusal::forbidden();
  // An error in the commit takes the place of the last statement's completion.
  if (is_last && session_.block.is_open() && !session_.block.is_explicit())
    session_.block.commit({completion, /*ends_request=*/true});
  session_.activity.end_statement(plan.fingerprint, completion.rows.value_or(0));
  client.complete(completion);
}

const Plan& SimpleQuery::plan_with_literals(std::string_view text) {
  const Plan& plan = *find_plan(text, IfMissing::plan);
  session_.activity.show_query_id(plan.fingerprint.id);
  session_.require_runnable(plan);
  session_.note_query_in(plan);
  bind_literals(plan);
  // PostgreSQL computes constants while planning, so 1 / 0 fails even if no row reaches it.
  return literals_.empty() || plan.folds_cleanly(run_.parameters()) ? plan : statements_.plan(text);
}

const Plan* SimpleQuery::find_plan(std::string_view text, IfMissing if_missing) {
  const bool may_plan = if_missing == IfMissing::plan;
  literals_ = {};
  const bool is_short = text.size() <= PlanCache::max_text_bytes;
  if (const Plan* plan = is_short ? statements_.find_recent(text) : nullptr) return plan;
  // A batch or a wide row is long in its literals, and what is left may be short.
  if (text.size() <= max_normalized_bytes && normalizer_.normalize(text) &&
      (is_short || normalizer_.cache_key().size() <= PlanCache::max_text_bytes)) {
    const Plan* plan = statements_.find_cached(normalizer_.cache_key());
    if (plan == nullptr && may_plan) plan = statements_.try_plan(normalizer_);
    if (plan != nullptr) {
      literals_ = normalizer_.literals();
      return plan;
    }
  }
  if (const Plan* plan = is_short ? statements_.find_cached(text) : nullptr) return plan;
  return may_plan ? &statements_.plan(text) : nullptr;
}

void SimpleQuery::bind_literals(const Plan& plan) {
  run_.reset();
  const TimeContext time = session_.time();
  for (size_t i = 0; i < literals_.size(); ++i) {
    run_.add_parameter(parse_text(plan.parameter_types[i], literals_[i], time, run_.parameter_arena()));
  }
}

}  // namespace spillway::sql
