// OL1 and OL2: generated statements do the same with their lists as without them.
#include <gtest/gtest.h>

#include "io/random.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

constexpr std::string_view listed_tables = R"(
  CREATE TABLE t (id int PRIMARY KEY, note text, code int UNIQUE, cents bigint NOT NULL CHECK (cents >= 0),
                  tiny smallint NOT NULL DEFAULT 1, kind int NOT NULL DEFAULT 0, price numeric DEFAULT 1.5);
  CREATE INDEX ON t (kind);
  CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t))";

class StatementsByKey {
 public:
  explicit StatementsByKey(uint64_t seed) : random_(seed) {}

  io::Random& random() { return random_; }

  std::string one_of(std::initializer_list<std::string_view> choices) {
    return std::string(choices.begin()[random_.below(choices.size())]);
  }

  // Each draw is a statement of its own, so that their order is fixed.
  std::string draw() {
    std::string text = one_of({"SELECT", "INSERT", "INSERT", "UPDATE", "UPDATE", "UPDATE", "DELETE"});
    if (text == "SELECT") {
      text += one_of({" *", " code", " cents + 1, length(note)"}) + " FROM t";
      text += condition();
      return text + one_of({"", " LIMIT 21", " FOR UPDATE", " FOR KEY SHARE", " FOR UPDATE SKIP LOCKED"});
    }
    if (text == "INSERT") {
      text += one_of({" INTO t (id, code, cents) VALUES ($1, $2, 9)", " INTO child VALUES ($1, $2)",
                      " INTO t (id, cents, note) VALUES ($1, $2 - 1, repeat('long', 3000))"});
      text += one_of({"", " ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO NOTHING"});
    } else {
      text += text == "DELETE" ? " FROM t" : " t SET " + change();
      text += condition();
    }
    return text + one_of({"", "", " RETURNING *", " RETURNING 6 / id"});
  }

 private:
  std::string condition() {
    const std::string key = one_of({" WHERE id = $1", " WHERE id = $1", " WHERE code = $1"});
    return key + one_of({"", "", " AND cents >= $2", " AND cents > (SELECT count(*) FROM child)"});
  }

  std::string change() {
    return one_of({"cents = cents - $2", "cents = cents + $2", "cents = tiny, tiny = cents",
                   "tiny = tiny * 200", "cents = nullif($2::int, 3)", "kind = $2", "code = $2", "id = $2",
                   "price = price * $2", "note = repeat('x', 2000 * $2::int)",
                   "cents = coalesce(length(note), 5)"});
  }

  io::Random random_;
};

struct Transcript {
  std::vector<std::string> lines;
  size_t lists = 0;
};

// Now and then a rival holds a row, and commits once the statement waits for it.
Transcript run_statements_by_key(uint64_t seed, bool keeps_lists) {
  Transcript transcript;
  with_engine([&](TestEngine& engine) {
    TestSession sql(engine);
    TestSession rival(engine);
    sql.must(listed_tables);
    sql.must("SET enable_seqscan = off");
    StatementsByKey statements(seed);
    io::Random& random = statements.random();
    for (int round = 0; round < 500; ++round) {
      if (random.chance(0.2) || sql->status() == TransactionStatus::failed) {
        sql("COMMIT");
        if (round > 400)
          sql(statements.one_of({"ALTER TABLE t ADD extra int DEFAULT 7", "ALTER TABLE t DROP extra"}));
        sql(statements.one_of({"", "", "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE", "BEGIN READ ONLY"}));
      }
      const std::string text = statements.draw();
      const std::shared_ptr<Statement> statement = sql.prepare(text);
      auto& operations = const_cast<Plan&>(statement->plan()).operations;
      if (!keeps_lists) operations = nullptr;
      transcript.lists += operations ? 1 : 0;
      std::vector<std::string> parameters(statement->parameter_types().size());
      for (std::string& parameter : parameters) parameter = std::to_string(random.below(7));

      io::TaskGroup meanwhile(engine.environment());
      if (sql->status() == TransactionStatus::idle && random.chance(0.4)) {
        rival("BEGIN; " +
              statements.one_of(
                  {"UPDATE t SET cents = cents / 4", "UPDATE t SET code = NULL", "DELETE FROM t"}) +
              " WHERE id = " + parameters[0]);
        meanwhile.spawn([&] {
          CHECK_OK(
              io::sleep_for(std::chrono::milliseconds(50)));  // Simulated time passes only once all wait.
          rival("COMMIT");
        });
      }
      std::string answer = sql.call(statement, parameters);
      meanwhile.join();
      if (answer.size() == 5 && answer.starts_with("235"))
        answer += sql.last_error().message + sql.last_error().detail;
      transcript.lines.push_back(text + ": " + answer);
      for (const char* query :
           {"SELECT md5(t::text) FROM t ORDER BY id", "SELECT id FROM t WHERE kind = 2 ORDER BY id",
            "SELECT code FROM t WHERE code > 0 ORDER BY code"})
        transcript.lines.push_back(sql(query));
    }
  });
  return transcript;
}

TEST(OperationList, GeneratedStatementsAnswerAndWriteAsTheirCommandsDo) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const Transcript listed = run_statements_by_key(seed, true);
    const Transcript general = run_statements_by_key(seed, false);
    EXPECT_GT(listed.lists, 350);
    ASSERT_EQ(listed.lines.size(), general.lines.size());
    for (size_t line = 0; line < listed.lines.size(); ++line)
      ASSERT_EQ(listed.lines[line], general.lines[line])
          << "seed " << seed << ", after " << listed.lines[line / 4 * 4];
  }
}

TEST(OperationList, ATableWithATriggerIsLeftToTheCommand) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(listed_tables);
    constexpr std::string_view update = "UPDATE t SET cents = 1 WHERE id = 1 RETURNING cents";
    EXPECT_NE(sql.prepare(update)->plan().operations, nullptr);
    sql.must(R"(INSERT INTO t (id, cents) VALUES (1, 0);
                CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cents = 2; RETURN NEW; END';
                CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION f())");
    EXPECT_EQ(sql(update), "2");
    EXPECT_EQ(sql("SELECT length(md5(t::text)) FROM t"), "32");
  });
}

}  // namespace
}  // namespace spillway::sql
