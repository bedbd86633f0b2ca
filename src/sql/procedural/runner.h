// Runner calls functions for one session. A function that it has called before is found without a lock, and
// without touching a count of references that other workers share.
#pragma once

#include <memory>
#include <string>

#include "sql/executor/function_runner.h"
#include "sql/procedural/function_plans.h"
#include "sql/procedural/kept_labels.h"
#include "sql/types/hash_table.h"

namespace spillway::sql::procedural {

class Runner final : public FunctionRunner {
 public:
  Runner(SessionState& session, FunctionCache& shared) : session_(session), shared_(shared) {}

  Value call(const Invocation& invocation, Arena& arena) override;
  bool add_keys_on_entry(const StoredFunction& function, SchemaVersion version,
                         std::span<const std::optional<Value>> arguments, KeyBatch& keys) const override;
  int trigger_depth() const override { return trigger_depth_; }
  const TriggerFiring* firing() const override { return innermost_.firing; }
  const StoredFunction* running() const override { return innermost_.stored; }
  void validate(const StoredFunction& function) override;

 private:
  struct Callee {
    const StoredFunction& function;
    SessionRights::RunsAs role;
    std::string owner;  // Empty if it runs as its invoker.
  };

  Callee admit(const Invocation& invocation) const;
  struct ConstantResult {
    uint64_t version;  // Of the session's settings and rights.
    Value value;
    std::string bytes;
  };

  struct RunningCall {
    const TriggerFiring* firing = nullptr;
    bool may_end_transaction = true;  // It is a procedure or a DO, and so are all its callers.
    const StoredFunction* stored = nullptr;
  };

  uint64_t version() const { return session_.settings.version() + session_.rights.version(); }
  Value run(const Invocation& invocation, Arena& arena);
  const StoredFunction& current_version_of(const StoredFunction& function) const;
  std::shared_ptr<FunctionPlans> plans_of(const StoredFunction& function, const Invocation& invocation);

  SessionState& session_;
  FunctionCache& shared_;
  HashMap<FunctionCache::Key, std::shared_ptr<FunctionPlans>> recent_;
  KeptLabels labels_{session_};
  HashMap<uint64_t, ConstantResult> constants_;
  int trigger_depth_ = 0;
  RunningCall innermost_;
};

}  // namespace spillway::sql::procedural
