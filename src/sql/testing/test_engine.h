// SQL over a real engine whose storage lies in the test's process, on a simulated machine, so that
// stories with several sessions run the same way every time.
#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/tasks/task.h"
#include "sql/session/session.h"
#include "sql/settings/settings.h"
#include "sql/state/silent_client.h"
#include "txn/testing/test_database.h"

namespace spillway::sql {

class TestEngine {
 public:
  TestEngine(io::Environment& environment, EngineOptions options, txn::TestOptions database_options = {});

  io::Environment& environment() { return environment_; }
  Engine& operator*() { return *engine_; }
  txn::TestDatabase& database() { return database_; }

  int32_t new_backend_id() { return ++last_backend_id_; }

  // Crashes and recovers. All sessions must be gone.
  void restart() { CHECK_OK(try_to_restart()); }
  Status try_to_restart();
  // Only the SQL layer, so the storage stays as the test has set it.
  void reopen() {
    engine_.reset();
    CHECK_OK(open());
  }

 private:
  Status open();

  io::Environment& environment_;
  EngineOptions options_;
  txn::TestDatabase database_;
  std::unique_ptr<Engine> engine_;
  std::atomic<int32_t> last_backend_id_ = 0;
};

void with_engine(const std::function<void(TestEngine&)>& story, const EngineOptions& options = {},
                 const txn::TestOptions& database_options = {});

// Answers are text: rows as "1|a;2|b" with NULL for null, otherwise the command tag, or the SQLSTATE.
class TestSession final : private SilentClient {
 public:
  explicit TestSession(TestEngine& engine, std::string database = "spillway");

  Session* operator->() { return &session_; }

  // A simple query. The answer is that of its last statement.
  std::string operator()(std::string_view text);
  // Fails the test on an error.
  void must(std::string_view text);

  // Runs a query in another task, and checks that it has to wait.
  void start_blocked(std::string_view text);
  std::string finish();

  // If that begins a transaction which locks tables, it also ends it.
  std::shared_ptr<Statement> prepare(std::string_view text);
  std::string bind(const std::shared_ptr<Statement>& statement, const std::vector<std::string>& parameters,
                   Portal& portal);
  // The answer of a suspended portal ends in "...".
  std::string execute(Portal& portal, uint64_t max_rows = 0);
  // Bind, execute and sync.
  std::string call(const std::shared_ptr<Statement>& statement,
                   const std::vector<std::string>& parameters = {});

  const SqlError& last_error() const { return *last_error_; }

 private:
  void describe(std::span<const ResultColumn> columns) override;
  void row(std::span<const Value> values) override;
  void complete(const Completion& completion) override;

  std::string answer(Failure failure);

  Settings settings_;
  Session session_;
  ResultColumns columns_;
  std::vector<std::string> rows_;
  std::string answer_;
  Failure last_error_;
  std::optional<std::string> background_answer_;
  io::TaskGroup background_;
};

}  // namespace spillway::sql
