#include <gmock/gmock.h>

#include "base/testing/status_matchers.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

// The planner computes it. Simulated time passes whenever it yields.
std::string dear_constant(int size) {
  return fmt::format("(repeat('a', {0} * 2) LIKE '%a' || repeat('_', {0}) || 'b')", size);
}

TEST(StatementTimeout, IsSharedByParseBindAndExecuteButNotByTheWaitsBetweenThem) {
  with_engine([](TestEngine& engine) {
    TestSession session(engine);
    const io::Instant start = io::now();
    session.prepare("SELECT " + dear_constant(5000));
    const auto planning_ms = std::chrono::floor<std::chrono::milliseconds>(io::now() - start).count();
    ASSERT_GT(planning_ms, 20);

    session.must(fmt::format("SET statement_timeout = {}", planning_ms + 200));
    const auto sleeps_for = [&](std::string_view seconds) {
      const auto statement = session.prepare(
          fmt::format("SELECT {} FROM (SELECT pg_sleep({})) t", dear_constant(5000), seconds));
      EXPECT_OK(io::sleep_for(10s));
      const io::Instant bound_at = io::now();
      const std::string answer = session.call(statement);
      return std::pair(answer, io::now() - bound_at);
    };
    EXPECT_EQ(sleeps_for("0.1").first, "f");
    const auto [answer, time] = sleeps_for("60");
    EXPECT_EQ(answer, "57014");
    EXPECT_LT(time, 220ms);
  });
}

TEST(StatementTimeout, EndsAStatementThatIsStillBeingPlanned) {
  with_engine([](TestEngine& engine) {
    TestSession session(engine);
    session.must("SET statement_timeout = 5");
    EXPECT_EQ(session("SELECT " + dear_constant(1'000'000)), "57014");
    EXPECT_EQ(session("SELECT 1"), "1");
  });
}

}  // namespace
}  // namespace spillway::sql
