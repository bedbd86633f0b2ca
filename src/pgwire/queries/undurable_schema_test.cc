// What clients may hear while a schema change has its place in the log, and is not durable (R5).
#include <gmock/gmock.h>

#include "pgwire/testing/test_server.h"

namespace spillway::pgwire {
namespace {

constexpr std::string_view refusal = "E(ERROR 53000) Z(I)";
constexpr std::string_view catalog =
    "SELECT relname FROM pg_class WHERE relnamespace = 2200 ORDER BY 1; SELECT count(*) FROM pg_attribute";

std::string answer(TestClient& client, const std::string& messages) {
  client.send(messages);
  return client.replies(std::chrono::seconds(5));
}

template <typename Story>
void beside(std::string_view change, Story story) {
  SCOPED_TRACE(change);
  with_server({}, [&](TestServer& server) {
    TestClient changer = server.log_in();
    TestClient reader = server.log_in();
    changer.query(
        "CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE INDEX by_n ON t (n); INSERT INTO t (n) VALUES "
        "(0);"
        "CREATE TABLE other (id serial); INSERT INTO other DEFAULT VALUES");
    const std::string durable_catalog = reader.query(catalog);
    ASSERT_THAT(changer.query(fmt::format("BEGIN; {}", change)), testing::EndsWith("Z(T)"));
    server.database.storage().pause();
    ASSERT_EQ(changer.query("COMMIT"), "silence");
    server.database.storage().tail().set_standstill(io::now());  // As the log's Writer would.
    story(server, reader, durable_catalog);
  });
}

TEST(UndurableSchema, NobodyIsShownARowOnTheStrengthOfAGrantThatMayBeLost) {
  beside("CREATE ROLE ann; COMMIT; BEGIN; GRANT SELECT ON t TO ann",
         [](TestServer& server, TestClient&, const std::string&) {
           for (int client = 0; client < 3; ++client) {
             TestClient reader = server.log_in();
             EXPECT_EQ(reader.query("SET ROLE ann"), "C(SET) S(is_superuser) Z(I)");
             for (int round = 0; round < 3; ++round)
               EXPECT_EQ(answer(reader, query_message("TABLE t")), refusal);
           }
         });
}

TEST(UndurableSchema, ItHoldsUpOnlyThoseWhoUseWhatHasChanged) {
  for (const auto& [change, use] : std::initializer_list<std::pair<std::string_view, std::string_view>>{
           {"ALTER TABLE t ADD note text", "SELECT * FROM t"},
           {"ALTER TABLE t ADD CHECK (n < 1)", "BEGIN; UPDATE t SET n = 0 WHERE id = 1; ROLLBACK"},
           {"ALTER TABLE t ALTER n TYPE text", "SELECT * FROM t"},
           {"ALTER TABLE t RENAME TO u", "SELECT * FROM t"},
           {"DROP TABLE t", "SELECT * FROM t"},
           {"DROP TABLE t", "DROP TABLE IF EXISTS t"},
           {"DROP TABLE t", "SELECT nextval('t_id_seq')"},
           {"DROP INDEX by_n", "SELECT * FROM t WHERE n = 0"},
           {"CREATE UNIQUE INDEX ON t (n)", "INSERT INTO t (n) VALUES (0)"},
           {"ALTER SEQUENCE t_id_seq AS bigint", "SELECT nextval('t_id_seq')"},
           {"TRUNCATE t RESTART IDENTITY", "SELECT nextval('t_id_seq')"},
           {"CREATE TABLE u ()", "CREATE TABLE IF NOT EXISTS u ()"}}) {
    beside(change, [use = use](TestServer& server, TestClient& reader, const std::string& durable_catalog) {
      for (int refusals = 0; refusals < 2; ++refusals) {
        EXPECT_EQ(server.log_in().query("SELECT * FROM other"), "T D(1) C(SELECT 1) Z(I)");
        EXPECT_EQ(reader.query("SELECT * FROM other"), "T D(1) C(SELECT 1) Z(I)");
        EXPECT_EQ(reader.query("SELECT nextval('other_id_seq') > 1"), "T D(t) C(SELECT 1) Z(I)");
        EXPECT_EQ(reader.query("SELECT * FROM u"), "E(ERROR 42P01) Z(I)");
        EXPECT_EQ(reader.query(catalog), durable_catalog);
        EXPECT_EQ(answer(reader, query_message(use)), refusal) << use;
      }
    });
  }
}

TEST(UndurableSchema, AStatementThatWasPreparedWithItDoesNotShowItLater) {
  beside("ALTER TABLE t ADD note text DEFAULT 'new'",
         [](TestServer& server, TestClient& reader, const std::string&) {
           const std::string run = bind_message("", "s") + execute_message() + frame('S');
           EXPECT_EQ(answer(reader, parse_message("s", "SELECT * FROM t") + frame('S')), refusal);
           EXPECT_EQ(answer(reader, frame('D', std::string("Ss") + '\0') + frame('S')), refusal);
           EXPECT_EQ(answer(reader, run), refusal);
           server.database.storage().resume();
           EXPECT_EQ(answer(reader, run), "2 D(1,0,new) C(SELECT 1) Z(I)");
         });
}

TEST(UndurableSchema, WhoeverHasSeenARowOfItsCommitSeesItToo) {
  beside("CREATE TABLE u (); UPDATE other SET id = 2",
         [](TestServer& server, TestClient& reader, const std::string&) {
           EXPECT_EQ(reader.query("SELECT * FROM other FOR UPDATE; SELECT * FROM u"), "silence");
           server.database.storage().resume();
           EXPECT_EQ(reader.replies(), "T D(2) C(SELECT 1) T C(SELECT 0) Z(I)");
         });
}

}  // namespace
}  // namespace spillway::pgwire
