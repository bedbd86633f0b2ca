// ReplicaSession is a session in which the primary itself writes for a subscription. So its rows go through the same
// executor as a client's (R18). One task uses it, and its methods throw SqlError.
//   RS1. It is that of the subscription's owner, who must be a superuser, and its role is `replica`.
//   RS2. What a table's checks and triggers run has only the rights of that table's owner, and is confined.
//   RS3. It commits only while the subscription has the revision for which it was made (SB3).
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "sql/catalog/subscription.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/session_state.h"
#include "sql/session/session.h"
#include "sql/state/silent_client.h"

namespace spillway::sql {

void throw_if(const Failure& failure);

class ReplicaSession {
 public:
  ReplicaSession(Engine& engine, const Subscription& subscription);

  Session& session() { return session_; }
  SessionState& state() { return session_.state(); }
  const Schema& schema() { return *state().catalog.schema(); }
  bool is_open() const { return session_.is_in_transaction(); }

  // Gives the number of rows that the last statement has changed or returned.
  uint64_t run(std::string_view text);
  // A COPY FROM STDIN, whose data comes as from Client::read_copy_data().
  uint64_t copy(std::string_view text, std::function<std::optional<Bytes>()> data);

  void begin() { run("BEGIN"); }
  // RS2, until the next call or the commit.
  void act_as(const std::string& owner);
  void act_as_self() { scope_.reset(); }
  void commit() {
    commit_after([] {});
  }
  // These also store how far the subscription has come, or what it knows of its tables.
  void commit(SourcePosition applied);
  void commit(absl::FunctionRef<void(Subscription&)> change);
  void confirm() { throw_if(session_.confirm()); }

  // Between transactions. It fails if the session has been terminated, or if a statement is changing the
  // subscription. DROP SUBSCRIPTION waits for the stream to let go of the slot.
  void require_undisturbed();

 private:
  struct OwnClient final : SilentClient {
    void complete(const Completion& completion) override { rows = completion.rows.value_or(0); }
    std::optional<Bytes> read_copy_data() override { return data(); }

    uint64_t rows = 0;
    std::function<std::optional<Bytes>()> data;
  };

  void commit_after(absl::FunctionRef<void()> last_step);
  void lock_subscription();

  const Subscription& subscription_;
  OwnClient client_;
  Settings settings_;
  Session session_;
  std::optional<OwnerScope> scope_;
};

}  // namespace spillway::sql
