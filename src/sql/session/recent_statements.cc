#include "sql/session/recent_statements.h"

#include <algorithm>

#include "base/codec.h"
#include "base/memory_account.h"
#include "sql/catalog/renamed_labels.h"
#include "sql/executor/workspace.h"
#include "sql/session/plan_cache.h"
#include "sql/statements/statements.h"

namespace spillway::sql {
namespace {

constexpr size_t max_recent = 64;

size_t bytes_of_connection() {
  const MemoryAccount* account = MemoryContext::current().account;
  return account == nullptr ? 0 : account->used_bytes();
}

// The text says little about the size of a plan, since a star or a view stands for much more. So it is
// measured. The floor is for its entry in the cache, and for a session that has no account.
size_t plan_bytes(size_t bytes_before) {
  constexpr size_t least_bytes = 4 * KiB;
  return std::max(bytes_of_connection(), bytes_before + least_bytes) - bytes_before;
}

void require_columns(const Statement& fresh, const ResultColumns& promised) {
  if (same_columns(fresh.columns(), promised)) return;
  SqlError error(sqlstate::feature_not_supported, "cached plan must not change result type");
  error.routine = "RevalidateCachedQuery";  // On which JDBC and asyncpg prepare the statement again.
  throw error;
}

bool is_same_statement(const StatementDefinition& one, const StatementDefinition& other) {
  const auto time_of = [](const StatementDefinition& definition) {
    const std::optional<LiteralTime>& time = definition.literal_time;
    return time ? std::pair(time->transaction_start, time->zone.spelling())
                : std::pair<int64_t, std::string>();
  };
  const auto rank_of = [](const EnumLiteral& literal) { return std::pair(literal.type, literal.label.rank); };
  return one.text == other.text && one.parameter_types == other.parameter_types &&
         time_of(one) == time_of(other) &&
         std::ranges::equal(one.enum_literals, other.enum_literals, {}, rank_of, rank_of);
}

}  // namespace

void RecentStatements::make_key(std::string_view text, std::span<const Type> parameter_types) {
  // A text that is cut here makes a key too long to be cached.
  // The zero byte keeps it apart from every simple query, and the next one from every normalized one.
  key_.assign(text.substr(0, PlanCache::max_text_bytes)).append({0, '\xff'});
  for (const Type type : parameter_types) {
    Encoder(key_).put(type.id).put<uint8_t>(type.is_array).put(type.modifier);
  }
}

Statement* RecentStatements::find_prepared(std::string_view text, std::span<const Type> parameter_types) {
  make_key(text, parameter_types);
  const auto* statement = find_own(key_);
  return statement == nullptr ? nullptr : statement->get();
}

std::shared_ptr<Statement> RecentStatements::prepare(std::string_view text,
                                                     std::span<const Type> parameter_types) {
  make_key(text, parameter_types);
  const auto* const known = find(key_);
  std::shared_ptr<Statement> statement =
      known != nullptr ? *known : add(key_, text, {{parameter_types.begin(), parameter_types.end()}});
  if (known == nullptr) forget_newest();
  if (statement->plan().has_time_literals) [[unlikely]] {  // N4.
    statement = std::make_shared<Statement>(*statement);
    statement->literal_time_ = session_.time().for_literals();
  }
  return statement;
}

std::shared_ptr<Statement> RecentStatements::prepare(const StatementDefinition& definition) {
  std::shared_ptr<Statement> statement =
      prepare_with_labels(definition.text, definition.parameter_types, definition.enum_literals);
  require_columns(*statement, definition.columns);
  if (statement->literal_time_ && definition.literal_time) statement->literal_time_ = definition.literal_time;
  return statement;
}

const Plan* RecentStatements::find_recent(std::string_view text) const {
  const auto* statement = find_own(text);
  return statement == nullptr ? nullptr : &(*statement)->plan();
}

const Plan* RecentStatements::find_cached(std::string_view key) {
  const auto* statement = find(key);
  return statement == nullptr ? nullptr : &(*statement)->plan();
}

const Plan* RecentStatements::try_plan(const Normalizer& normalized) {
  const std::span<const Type> types = normalized.types();
  try {
    return &add(normalized.cache_key(), normalized.text(),
                {.types = {types.begin(), types.end()}, .may_grow = false, .stand_for_literals = true})
                ->plan();
  } catch (const SqlError&) {
    return nullptr;
  }
}

const Plan& RecentStatements::plan(std::string_view text) {
  return add(text, text, {.may_grow = false})->plan();
}

std::shared_ptr<Statement> RecentStatements::prepare_again(const Statement& statement) {
  const Plan& old = statement.plan();
  if (old.enum_literals.empty() || !old.keeps_literals(*session_.catalog.schema(), session_.search_path()))
    return prepare(statement.text(), old.declared_parameter_types());
  return prepare_with_labels(statement.text(), old.declared_parameter_types(), old.enum_literals);
}

// N6.
std::shared_ptr<Statement> RecentStatements::prepare_with_labels(std::string_view text,
                                                                 const std::vector<Type>& parameter_types,
                                                                 const std::vector<EnumLiteral>& labels) {
  if (!is_any_renamed(labels, *session_.catalog.schema())) return prepare(text, parameter_types);
  const auto own = plan_text(text, {.types = parameter_types, .enum_literals = labels});
  auto fresh = std::make_shared<Statement>(own, session_.catalog.position(), session_.activity);
  if (fresh->plan().has_time_literals) fresh->literal_time_ = session_.time().for_literals();
  return fresh;
}

const Plan& RecentStatements::current_plan(Statement& statement) {
  if (session_.is_current(statement.plan())) [[likely]] {
    return statement.plan();
  }
  session_.transaction.depend_on(statement.schema_position());
  const std::shared_ptr<const Statement> fresh = prepare_again(statement);
  require_columns(*fresh, statement.columns());
  const bool has_literals = statement.literal_time_ || fresh->literal_time_ ||
                            !statement.plan().enum_literals.empty() || !fresh->plan().enum_literals.empty();
  const auto definition = has_literals ? statement.definition() : nullptr;
  if (!statement.literal_time_ ||
      !statement.plan().keeps_literals(*fresh->plan().schema, fresh->plan().search_path)) {  // N4.
    statement.literal_time_ = fresh->literal_time_;
  }
  absl::erase_if(recent_, [&](const auto& entry) { return entry.second.get() == &statement; });  // N5.
  session_.activity.take_back_query(statement.text());
  statement.plan_ = fresh->plan_;
  if (definition) redefine(*definition, statement);
  return statement.plan();
}

// A statement does not know its names. Another that is defined alike would be read anew in the same way.
void RecentStatements::redefine(const StatementDefinition& old, const Statement& statement) {
  const std::shared_ptr<const StatementDefinition> definition = statement.definition();
  if (is_same_statement(old, *definition)) return;
  const SessionProfile::Statements parsed = session_.profiles.present().parsed;
  parsed.for_each_difference({}, [&](const SharedName& name, const auto* /*absent*/, const auto* present) {
    if (present != nullptr && is_same_statement(old, **present))
      session_.profiles.change([&](SessionProfile& next) { next.parsed.set(name, definition); });
  });
}

const std::shared_ptr<Statement>* RecentStatements::find_own(std::string_view key) const {
  const auto found = recent_.find(absl::string_view(key.data(), key.size()));
  return found != recent_.end() && session_.is_current(found->second->plan()) ? &found->second : nullptr;
}

// Only a statement that comes a second time is kept here, so sessions do not pin throwaway plans.
const std::shared_ptr<Statement>* RecentStatements::find(std::string_view key) {
  if (const auto* own = find_own(key)) return own;
  std::shared_ptr<const Plan> plan =
      key.size() > PlanCache::max_text_bytes ? nullptr : shared_.find(session_.search_path(), key);
  if (!plan || !session_.is_current(*plan)) return nullptr;
  return &remember(key, std::make_shared<Statement>(plan, session_.catalog.position(), session_.activity));
}

std::shared_ptr<Plan> RecentStatements::plan_text(std::string_view text, ParameterTypes parameters) {
  const size_t bytes_before = bytes_of_connection();
  const auto tree = std::make_shared<const ParseTree>(text);
  const std::span<const ast::Stmt> parsed = tree->statements();
  if (parsed.size() > 1) {
    fail(sqlstate::syntax_error, "cannot insert multiple commands into a prepared statement");
  }
  const bool is_of_parse = parameters.may_grow;
  std::shared_ptr<Plan> plan =
      make_plan(session_, tree, parsed.empty() ? nullptr : &parsed.front(), std::move(parameters));
  plan->text = text;
  plan->fingerprint = Fingerprint::of(text);
  if (is_of_parse && text.size() <= PlanCache::max_text_bytes)
    plan->definition = std::make_shared<const StatementDefinition>(plan->define());
  plan->bytes = plan_bytes(bytes_before);
  return plan;
}

const std::shared_ptr<Statement>& RecentStatements::add(std::string_view key, std::string_view text,
                                                        ParameterTypes parameters) {
  std::optional<PlanCache::Planning> planning;
  if (key.size() <= PlanCache::max_text_bytes && !session_.catalog.is_private()) {
    planning.emplace(shared_, session_.catalog.version(), session_.search_path(), key);
    if (const std::shared_ptr<const Plan> plan = planning->await_other())
      return newest_ = std::make_shared<Statement>(plan, session_.catalog.position(), session_.activity);
  }
  const std::shared_ptr<Plan> plan = plan_text(text, std::move(parameters));
  newest_ = std::make_shared<Statement>(plan, session_.catalog.position(), session_.activity);
  if (!plan->is_reusable || key.size() > PlanCache::max_text_bytes) return newest_;
  if (!planning) return remember(key, newest_);
  // If it is declined, that may be for the plans that we still hold although the cache has dropped them.
  if (!planning->share(plan, session_.workspace.variant_budget()->used_bytes())) recent_.clear();
  return newest_;
}

const std::shared_ptr<Statement>& RecentStatements::remember(std::string_view key,
                                                             std::shared_ptr<Statement> statement) {
  if (recent_.size() == max_recent) recent_.clear();
  return recent_[std::string(key)] = std::move(statement);
}

}  // namespace spillway::sql
