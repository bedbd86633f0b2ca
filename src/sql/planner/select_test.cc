#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

void with_shop(const std::function<void(TestSession&)>& story) {
  with_engine([&](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(R"(
        CREATE TABLE customer (id int PRIMARY KEY, name text);
        CREATE TABLE sale (customer int, amount int);
        INSERT INTO customer VALUES (1, 'ann'), (2, 'bob'), (3, 'cy');
        INSERT INTO sale VALUES (1, 10), (1, 30), (2, 10), (NULL, 5))");
    story(sql);
  });
}

TEST(Select, ALeftJoinKeepsUnmatchedRowsAndTreatsOnAndWhereDifferently) {
  with_shop([](TestSession& sql) {
    EXPECT_EQ(sql("SELECT name, amount FROM customer c LEFT JOIN sale s ON s.customer = c.id AND amount > 10 "
                  "ORDER BY 1"),
              "ann|30;bob|NULL;cy|NULL");
    EXPECT_EQ(sql("SELECT name FROM customer c LEFT JOIN sale s ON s.customer = c.id WHERE amount IS NULL"),
              "cy");
    EXPECT_EQ(
        sql("SELECT id, one FROM customer LEFT JOIN (SELECT 2 AS id, 1 AS one) d USING (id) ORDER BY id"),
        "1|NULL;2|1;3|NULL");
    EXPECT_EQ(sql("SELECT count(*), count(amount) FROM customer LEFT JOIN sale ON false"), "3|0");
  });
}

TEST(Select, GroupsAggregatesAndDistinct) {
  with_shop([](TestSession& sql) {
    EXPECT_EQ(sql("SELECT customer, sum(amount) FROM sale GROUP BY 1 ORDER BY 1"), "1|40;2|10;NULL|5");
    EXPECT_EQ(sql("SELECT name FROM customer c JOIN sale ON customer = id GROUP BY c.id HAVING count(*) > 1"),
              "ann");
    EXPECT_EQ(sql("SELECT amount / 10, count(*) FROM sale GROUP BY amount / 10 ORDER BY count(*) DESC, 1"),
              "1|2;0|1;3|1");
    EXPECT_EQ(sql("SELECT count(DISTINCT amount), sum(amount) FILTER (WHERE customer = 1) FROM sale"),
              "3|40");
    EXPECT_EQ(sql("SELECT count(*), sum(amount) FROM sale WHERE amount > 99"), "0|NULL");
    EXPECT_EQ(sql("SELECT count(*) FROM sale WHERE amount > 99 GROUP BY customer"), "");
    EXPECT_EQ(sql("SELECT DISTINCT amount FROM sale ORDER BY amount DESC LIMIT 2 OFFSET 1"), "10;5");
  });
}

TEST(Select, SubqueriesValuesAndFunctionsAreSourcesOfRows) {
  with_shop([](TestSession& sql) {
    EXPECT_EQ(sql("SELECT name, (SELECT max(amount) FROM sale) FROM customer "
                  "WHERE id IN (SELECT customer FROM sale)"),
              "ann|30;bob|30");
    EXPECT_EQ(sql("SELECT name FROM customer WHERE id NOT IN (SELECT customer FROM sale)"), "");
    EXPECT_EQ(sql("VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC"), "2.5|NULL;1|a");
    EXPECT_EQ(sql("SELECT sum(n) FROM generate_series(10, 1, -3) n"), "22");
    EXPECT_EQ(sql("SELECT name FROM unnest(ARRAY[3, 1]) u (id) JOIN customer USING (id) ORDER BY 1"),
              "ann;cy");
  });
}

TEST(Select, NoDepthOfUnionsSubqueriesOrWithOverflowsTheStack) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    const auto is_fine = testing::AnyOf("1", "54001");
    std::string chain = "SELECT 1";
    std::string nest = "n";
    for (int depth = 1; depth < 400; ++depth) {
      chain += " UNION SELECT 1";
      nest = fmt::format("(SELECT {})", nest);
      if (depth % 20 != 0) continue;
      EXPECT_THAT(sql(chain), is_fine);
      std::string with = "WITH w0 (n) AS (SELECT 1)";
      for (int i = 1; i < 32; ++i) {
        std::string reader = nest;
        with += fmt::format(", w{} (n) AS (SELECT {})", i,
                            reader.replace(reader.find('n'), 1, fmt::format("n FROM w{}", i - 1)));
      }
      EXPECT_THAT(sql(with + fmt::format(" SELECT {} FROM w31", nest)), is_fine);
    }
  });
}

TEST(Select, NoDepthOfWindowsLateralsOrInnerWithOverflowsTheStack) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    std::string windows = "n";
    std::string laterals;
    for (int i = 1; i < 32; ++i) {
      windows += fmt::format(" * rank() OVER (ORDER BY n + {})", i);
      laterals += fmt::format(", abs(n) l{}", i);
    }
    const std::pair<std::string, std::string> levels[] = {
        {"SELECT " + windows + " AS n FROM (", ") s"},
        {"SELECT n FROM LATERAL (", ") s" + laterals},
        {"WITH RECURSIVE w AS ((", ") UNION TABLE w) TABLE w"}};
    for (const auto& [before, after] : levels) {
      std::string query = "SELECT 1 AS n";
      std::string answer;
      do {
        for (int level = 0; level < 4; ++level) query = before + query + after;
        answer = sql(query);
      } while (answer == "1");
      EXPECT_EQ(answer, "54001") << before;
    }
  });
}

TEST(Select, MistakesGetPostgresCodesAndMissingFeaturesGet0A000) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"SELECT * FROM nobody", "42P01"},
      {"SELECT x.id FROM customer", "42P01"},
      {"SELECT nothing FROM customer", "42703"},
      {"SELECT id FROM customer a, customer b", "42702"},
      {"SELECT 1 FROM customer, customer", "42712"},
      {"SELECT amount FROM sale GROUP BY customer", "42803"},
      {"SELECT 1 FROM sale WHERE sum(amount) > 0", "42803"},
      {"SELECT id FROM customer ORDER BY 2", "42P10"},
      {"SELECT DISTINCT id FROM customer ORDER BY name", "42P10"},
      {"SELECT 1 LIMIT -1", "2201W"},
      {"SELECT (SELECT id FROM customer)", "21000"},
      {"SELECT (SELECT max(id) FROM sale) FROM customer", "21000"},
      {"SELECT sum((SELECT max(id))) FROM customer", "0A000"},
      {"SELECT count(*) FILTER (WHERE id < (SELECT max(id))) FROM customer", "0A000"},
      {"SELECT 1 EXCEPT SELECT 2 ORDER BY 1 + 1", "0A000"},
      {"SELECT DISTINCT ON (id) id FROM customer FOR UPDATE", "0A000"},
      {"SELECT * FROM customer FULL JOIN sale ON customer = id FOR UPDATE", "0A000"},

      {"SELECT sum(DISTINCT id) OVER () FROM customer", "0A000"},
  };
  with_shop([&](TestSession& sql) {
    for (const auto& [query, code] : cases) EXPECT_EQ(sql(query), code) << query;
  });
}

}  // namespace
}  // namespace spillway::sql
