#include "sql/procedural/runner.h"

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/executor/owner_scope.h"
#include "sql/parser/parser.h"
#include "sql/procedural/interpreter.h"
#include "sql/types/interrupts.h"

namespace spillway::sql::procedural {
namespace {

constexpr size_t most_recent = 128;
constexpr size_t longest_constant_bytes = 256;

// The SET clauses of a function. After an error it is the rollback that takes them back.
class SettingScope {
 public:
  SettingScope(const StoredFunction& function, SessionState& session)
      : settings_(session.settings), before_(settings_.mark()) {
    for (const auto& [name, value] : function.settings) {
      old_.push_back({name, settings_.find(name) == nullptr ? "" : settings_.show(name)});
      session.rights.change_setting(name, value, /*local=*/true);
    }
    after_ = settings_.mark();
  }

  // What the body has set besides them stays.
  void end() {
    if (old_.empty()) return;
    if (settings_.mark() == after_) return settings_.rollback_to(before_);
    for (const auto& [name, value] : old_) settings_.set(name, value, /*local=*/true);
  }

 private:
  Settings& settings_;
  Settings::Mark before_;
  Settings::Mark after_{};
  std::vector<FunctionSetting> old_;
};

}  // namespace

Value Runner::call(const Invocation& invocation, Arena& arena) {
  if (invocation.constant_call == 0) return run(invocation, arena);
  const auto known = constants_.find(invocation.constant_call);
  if (known != constants_.end() && known->second.version == version()) {
    const Value value = known->second.value;
    return value.has_bytes() ? value.relocated(arena.copy(known->second.bytes).data()) : value;
  }
  const Value value = run(invocation, arena);
  const std::string_view bytes = value.has_bytes() ? value.bytes() : "";
  if (bytes.size() > longest_constant_bytes) return value;
  if (constants_.size() >= most_recent) constants_.clear();
  constants_[invocation.constant_call] = {version(), value, std::string(bytes)};
  return value;
}

bool Runner::add_keys_on_entry(const StoredFunction& function, SchemaVersion version,
                               std::span<const std::optional<Value>> arguments, KeyBatch& keys) const {
  const auto known = recent_.find(FunctionCache::Key(function.id, {}));
  if (known == recent_.end() || !known->second->has_keys_on_entry()) return false;
  const ParsedFunction& parsed = *known->second->parsed();
  if (parsed.blank.schema->version() != version) return false;
  absl::InlinedVector<Value, 16> variables(parsed.program.variables.size());
  absl::InlinedVector<VariableId, 4> unknown;
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (arguments[i]) {
      variables[parsed.program.inputs[i]] = *arguments[i];
    } else {
      unknown.push_back(parsed.program.inputs[i]);
    }
  }
  return known->second->add_keys_on_entry(keys, variables, unknown);
}

Value Runner::run(const Invocation& invocation, Arena& arena) {
  check_stack_depth();
  Callee callee = admit(invocation);
  const StoredFunction& function = callee.function;
  if (function.returns_trigger != (invocation.firing != nullptr))
    fail(sqlstate::feature_not_supported, "trigger functions can only be called as triggers");
  const absl::Cleanup leave = [this, outer = trigger_depth_] { trigger_depth_ = outer; };
  if (function.returns_trigger) ++trigger_depth_;
  // Only the block that fills a materialized view may write it, and no function that its query calls.
  const absl::Cleanup go_on_filling = [this, view = session_.refreshed_view] {
    session_.refreshed_view = view;
  };
  if (function.id != ObjectId{}) session_.refreshed_view = {};
  Execution* const caller = invocation.caller;
  const TransactionBlock::Nesting nesting(session_.block, caller == nullptr ? nullptr : &caller->plan());
  using enum SessionRights::RunsAs;
  const SessionRights::RunsAs role = callee.role;
  std::optional<Settings::ActingAs> definer;
  if (role == owner) definer.emplace(session_.settings, callee.owner);
  std::unique_ptr<OwnerScope> confined;  // Not on the stack, which bounds how deep calls nest.
  if (role == confined_owner)
    confined =
        std::make_unique<OwnerScope>(session_, nullptr, std::move(callee.owner), OwnerScope::Confined::yes);
  SettingScope settings(function, session_);
  Frame frame(plans_of(function, invocation), invocation, session_, labels_);
  const bool may_end_transaction = innermost_.may_end_transaction &&
                                   frame.parsed().program.may_end_transaction &&
                                   (function.is_procedure || function.id == ObjectId{}) && role == invoker &&
                                   function.settings.empty() && session_.block.belongs_to_statement();
  const StoredFunction* stored = function.id == ObjectId{} ? innermost_.stored : &function;
  const absl::Cleanup back = [this, outer = std::exchange(innermost_, {invocation.firing, may_end_transaction,
                                                                       stored})] { innermost_ = outer; };
  const Value result = Interpreter(frame, invocation, arena, may_end_transaction).run();
  settings.end();
  return result;
}

// SR5 in session_rights.h. A call locks nothing, so its function may be replaced and get another owner at any
// time.
Runner::Callee Runner::admit(const Invocation& invocation) const {
  SessionRights& rights = session_.rights;
  while (true) {
    const StoredFunction& function = current_version_of(invocation.function);
    if (function.id != ObjectId{} && !function.returns_trigger) rights.require(function, Privileges::execute);
    const SessionRights::RunsAs role = rights.role_for(function, invocation);
    const bool is_invoker = role == SessionRights::RunsAs::invoker;
    std::string owner = is_invoker ? std::string() : rights.owner_of(function);
    const bool needs_no_right = is_invoker && rights.authority().is_superuser && !session_.settings.definer();
    if (needs_no_right || !rights.is_older_than_rights(function)) return {function, role, std::move(owner)};
    if (session_.standby) fail_older_than_rights(function);
    check_for_interrupts();
    session_.transaction.depend_on(session_.catalog.catalog().latest().position);
    session_.catalog.refresh();
  }
}

// An earlier call in the same statement may have taken in a change of the schema.
const StoredFunction& Runner::current_version_of(const StoredFunction& function) const {
  if (function.id == ObjectId{}) return function;
  if (const auto* current = session_.catalog.schema()->find<StoredFunction>(function.id)) return *current;
  fail(sqlstate::undefined_function, "function {} has been dropped", function.name);
}

std::shared_ptr<FunctionPlans> Runner::plans_of(const StoredFunction& function,
                                                const Invocation& invocation) {
  const TriggerFiring* const firing = invocation.firing;
  const Table* const table = firing == nullptr ? nullptr : &firing->table;
  const std::optional<DeclaredType>& element = invocation.function.element;
  const auto parse = [&] {
    return std::make_shared<FunctionPlans>(
        std::make_shared<ParsedFunction>(function, table, session_, element), session_);
  };
  if (function.id == ObjectId{}) return parse();
  const FunctionCache::Key key = FunctionCache::key_of(invocation);
  if (const auto own = recent_.find(key); own != recent_.end() && own->second->is_current(session_))
    return own->second;
  const bool has_own_labels = labels_.has_renamed(key);
  std::shared_ptr<FunctionPlans> plans = has_own_labels ? nullptr : shared_.find(key, session_.search_path());
  if (!plans || !plans->is_current(session_)) {
    plans = parse();
    if (!session_.catalog.is_private() && !has_own_labels) shared_.add(key, plans);  // FP3.
  }
  // Each would keep another version of the schema.
  absl::erase_if(recent_, [&](const auto& entry) {
    return entry.second->parsed()->blank.schema != plans->parsed()->blank.schema;
  });
  if (recent_.size() >= most_recent) recent_.clear();
  return recent_[key] = {std::make_shared<std::shared_ptr<FunctionPlans>>(plans), plans.get()};
}

void Runner::validate(const StoredFunction& function) try {
  SettingScope settings(function, session_);
  const ParsedFunction parsed(function, nullptr, session_);
  const std::vector<Value> variables(parsed.program.variables.size());
  for (const Fragment& fragment : parsed.program.fragments) {
    if (function.language == Language::sql && !function.is_polymorphic()) {
      plan_fragment(function, parsed.program, fragment, variables, nullptr, {}, session_);
    } else {
      const ParseTree checked(fragment.text);
    }
  }
  settings.end();
} catch (SqlError& error) {
  error.position = 0;
  throw;
}

}  // namespace spillway::sql::procedural
