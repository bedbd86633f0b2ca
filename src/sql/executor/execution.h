// Execution is the state of one running statement. It is reused, and then allocates nothing.
//   E1. Every column, aggregate and output of the statement has a slot in one frame. Operators
//       pass a row on by leaving it there, so joins and subqueries copy nothing.
//   E2. All the statement's plain reads go through one view, taken before its first write.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "spillway/transaction.h"
#include "sql/executor/scratch.h"
#include "sql/expression/context.h"
#include "sql/state/client.h"

namespace spillway::sql {

class Profile;
class ScanConsumer;
class Schema;
class SessionState;
class Settings;
class Workspace;
struct Plan;
struct ScanShare;

using Slot = uint32_t;

class Execution {
 public:
  explicit Execution(SessionState& session);
  ~Execution();
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;

  // Fixes what the statement will see. start() does it, unless it has been done.
  void take_view(const Plan& plan);
  // Before start(), for a statement of a STABLE function: it sees what its caller sees.
  void share_view(const View* view) { shared_view_ = view; }
  // The same for a cursor, which may outlive that caller.
  void keep_view(const View& view) { share_view(&view_.emplace(view.share())); }
  void swap_view(std::optional<View>& other) { view_.swap(other); }
  // Before start(), if finish() will come before the client is next waited for.
  void borrow_scratch(const Plan& plan);
  // The plan and the parameters must last until finish().
  void start(const Plan& plan, std::span<const Value> parameters,
             const std::optional<LiteralTime>& literal_time);
  // In place of start(), to finish the work of an earlier statement, which has passed all checks. It has no view.
  void resume(const Plan& plan, std::span<const Value> parameters);
  // In place of start(), for a helper of a parallel scan. It has a copy of the owner's frame, and no view.
  void start_helping(const Execution& owner, ScanShare& share);
  // For a cursor or a portal that goes on after SET TIME ZONE.
  void follow_time_zone();
  void finish();

  SessionState& session() const { return session_; }
  Transaction& transaction() const { return transaction_; }
  Client& client() const;
  Settings& settings() const;
  const Schema& schema() const;
  Workspace& workspace() const;
  const TimeContext& time() const { return time_; }

  const Plan& plan() const { return *plan_; }
  std::span<const Value> parameters() const { return parameters_; }
  bool has_view() const { return view_.has_value() || shared_view_ != nullptr; }
  // Whether it must not touch a row that its view does not show. A view that only fixes the transaction's
  // snapshot asks for no care, since a locked read then heeds that snapshot by itself.
  bool is_bound_to_view() const { return has_view() && !only_fixes_snapshot(); }
  const View& view() const { return view_ ? *view_ : *shared_view_; }
  // Whether another statement has started meanwhile that may have changed rows.
  bool has_nested_writes() const;
  Value* frame() { return scratch_->frame.data(); }
  RowBuffers& buffers() { return scratch_->buffers; }
  StatementCache& cache() { return cache_; }
  // While other tasks evaluate its expressions, as in an online build.
  bool has_helpers() const { return has_helpers_; }
  void set_has_helpers(bool has_helpers) { has_helpers_ = has_helpers; }
  // See operators/scan_helpers.h. The first is null except in a helper.
  ScanShare* scan_share() const { return scan_share_; }
  ScanConsumer* scan_consumer() const { return scan_consumer_; }
  void set_scan_consumer(ScanConsumer* consumer) { scan_consumer_ = consumer; }
  // Null except under EXPLAIN ANALYZE.
  Profile* profile() const { return profile_; }
  void set_profile(Profile* profile) { profile_ = profile; }

  // For evaluating expressions over the frame, with their results in `arena`.
  EvaluationContext context(Arena& arena) {
    return {frame(), parameters_.data(), &arena, &time_, &cache_, host_, this};
  }
  static Execution& of(EvaluationContext& context) { return *static_cast<Execution*>(context.execution); }

 private:
  bool only_fixes_snapshot() const;

  SessionState& session_;
  Transaction& transaction_;
  FunctionHost* host_;
  const Plan* plan_ = nullptr;
  Profile* profile_ = nullptr;
  ScanShare* scan_share_ = nullptr;
  ScanConsumer* scan_consumer_ = nullptr;
  std::span<const Value> parameters_;
  std::optional<View> view_;
  const View* shared_view_ = nullptr;
  std::unique_ptr<Scratch> borrowed_;
  std::unique_ptr<Scratch> own_;
  Scratch* scratch_ = nullptr;  // One of those, from start() on.
  TimeContext time_;
  StatementCache cache_;
  uint64_t writing_statements_at_start_ = 0;
  bool needs_own_scratch_ = false;
  bool has_helpers_ = false;
};

}  // namespace spillway::sql
