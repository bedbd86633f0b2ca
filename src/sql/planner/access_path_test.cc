#include "io/random.h"
#include "sql/testing/test_engine.h"

namespace spillway::sql {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view ledger = R"(
    CREATE TABLE wallet (id bigint PRIMARY KEY, owner text UNIQUE, balance bigint);
    CREATE TABLE payment (wallet bigint, id bigint, merchant int, memo text, PRIMARY KEY (wallet, id));
    CREATE INDEX by_merchant ON payment (merchant DESC);
    CREATE TABLE note (wallet bigint, body text))";

TEST(AccessPath, KeysServeEqualityPrefixesRangesListsAndPatterns) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(ledger);
    const auto by = [](std::string_view index) {
      return AllOf(HasSubstr(fmt::format("using {} ", index)), Not(HasSubstr("Filter")));
    };
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE id = 2 AND 1 = wallet"), by("payment_pkey"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE wallet = 1 AND id BETWEEN 2 AND 5"),
                by("payment_pkey"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE wallet IN (1, 2)"), by("payment_pkey"));
    EXPECT_THAT(sql("EXPLAIN DELETE FROM payment WHERE merchant > 3"), by("by_merchant"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM wallet WHERE owner LIKE 'al%'"),
                HasSubstr("using wallet_owner_key"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE id = 2"), HasSubstr("Seq Scan on payment"));
  });
}

TEST(AccessPath, KeysServeAnOrAndIsNull) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(ledger);
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE wallet = 1 OR merchant = 1"),
                testing::ContainsRegex("Append.*payment_pkey.*by_merchant"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE (wallet, id) IN ((1, 2), (3, 4))"),
                Not(HasSubstr("Seq")));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE wallet = 1 OR memo = ''"), HasSubstr("Seq Scan"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM wallet WHERE owner IS NULL ORDER BY id"),
                AllOf(HasSubstr("wallet_owner_key"), Not(HasSubstr("Sort"))));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE merchant IS NULL AND wallet = 1"),
                HasSubstr("Index Cond: ((merchant IS NULL) AND (wallet = 1))"));
    EXPECT_THAT(sql("EXPLAIN UPDATE wallet SET balance = b "
                    "FROM unnest('{1}'::int[], '{2}'::int[]) AS u (w, b) WHERE id = w"),
                testing::ContainsRegex("unnest.*wallet_pkey"));
    EXPECT_THAT(sql("EXPLAIN SELECT (SELECT count(*) FROM payment WHERE wallet = w.id) FROM wallet w"),
                HasSubstr("payment_pkey"));
  });
}

TEST(AccessPath, KeysGiveOrderInBothDirectionsAndExtremes) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(ledger);
    const auto unsorted = [](std::string_view scan) {
      return AllOf(HasSubstr(std::string(scan)), Not(HasSubstr("Sort")));
    };
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment WHERE wallet = 1 ORDER BY id DESC"),
                unsorted("Backward using payment_pkey"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment ORDER BY merchant DESC, wallet"),
                unsorted("Scan using by_merchant"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment ORDER BY merchant NULLS FIRST"), HasSubstr("Sort"));
    EXPECT_THAT(sql("EXPLAIN SELECT min(id), max(id) FROM payment WHERE wallet = 1"),
                AllOf(HasSubstr("Limit"), HasSubstr("Backward")));
  });
}

TEST(AccessPath, AJoinLooksRowsUpInAnIndexIfThereIsOneAndOtherwiseInAHashTable) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(ledger);
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM wallet w JOIN note n ON n.wallet = w.id"),
                testing::ContainsRegex("Seq Scan on note n.*Index Scan using wallet_pkey"));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM payment p, wallet w "
                    "WHERE p.wallet = w.id AND w.owner = 'a' ORDER BY p.id"),
                AllOf(testing::ContainsRegex("wallet_owner_key.*payment_pkey"), Not(HasSubstr("Sort"))));
    EXPECT_THAT(sql("EXPLAIN SELECT * FROM wallet w LEFT JOIN note n ON n.wallet = w.id"),
                HasSubstr("Hash Lookup"));
  });
}

class RandomQueries {
 public:
  std::string row(int id) { return fmt::format("({}, {}, {}, {})", id, number(), number(), word()); }

  // `@` stands for the table.
  std::string query() {
    const std::string where =
        fmt::format("{} AND {} AND {}", condition("x"), condition("x"), maybe(condition("x")));
    switch (random_.below(6)) {
      case 0:
        return fmt::format("SELECT min(x.{}), max(x.{}) FROM @ x WHERE {}", column(), column(),
                           maybe(condition("x")));
      case 1:
        return fmt::format(
            "SELECT x.id, y.id FROM @ x {} JOIN @ y ON y.{} {} x.{} AND {} WHERE {} AND {} ORDER BY 1, 2",
            pick({"", "LEFT", "RIGHT"}), column(), pick({"=", "=", "<"}), column(), maybe(condition("y")),
            maybe(condition("x")), maybe(condition("y")));
      case 2:
        return fmt::format(
            "SELECT x.c, y.c, z.c FROM @ x {} JOIN @ y ON y.a = x.{} {} JOIN @ z ON z.{} = {}.b WHERE {} "
            "ORDER BY 1, 2, 3",
            pick({"", "LEFT", "RIGHT"}), column(), pick({"", "LEFT", "RIGHT"}), column(), pick({"x", "y"}),
            maybe(condition(pick({"x", "y", "z"}))));
      default:
        return fmt::format("SELECT * FROM @ x WHERE {} ORDER BY {}, {}, id {}",
                           random_.chance(0.5) ? where : condition("x"), order(), order(),
                           pick({"", "DESC"}));
    }
  }

 private:
  std::string pick(std::initializer_list<std::string_view> choices) {
    return std::string(choices.begin()[random_.below(choices.size())]);
  }
  std::string maybe(const std::string& condition) { return random_.chance(0.5) ? condition : "true"; }
  std::string column() { return pick({"id", "a", "b"}); }
  std::string number() { return pick({"-300", "-1", "0", "1", "2", "3", "255", "256", "NULL"}); }
  std::string word() { return pick({"''", "'a'", "'ab'", "'a%'", "'b'", "NULL"}); }
  std::string order() {
    return fmt::format("{} {}", pick({"a", "b", "c", "id"}),
                       pick({"", "", "DESC", "NULLS FIRST", "DESC NULLS LAST"}));
  }

  std::string condition(std::string_view table) {
    const std::string comparison = pick({"=", "=", "<", "<=", ">", ">="});
    switch (random_.below(8)) {
      case 0:
        return fmt::format("{}.{} IN ({}, {}, {})", table, column(), number(), number(), number());
      case 1:
        return fmt::format("{}.c {} {}", table, random_.chance(0.5) ? "LIKE" : comparison, word());
      case 2:
        return fmt::format("{}.{} IS {} NULL", table, column(), pick({"", "NOT"}));
      case 3:
        return fmt::format("{} {} {}.{}", pick({"1", "5000000000", "1.5"}), comparison, table, column());
      default:
        return fmt::format("{}.{} {} {}", table, column(), comparison, number());
    }
  }

  io::Random random_{1};
};

std::string over(std::string_view table, std::string query) {
  for (size_t at = 0; (at = query.find('@')) != std::string::npos;) query.replace(at, 1, table);
  return query;
}

TEST(AccessPath, NoIndexEverChangesAnAnswer) {
  with_engine([](TestEngine& engine) {
    TestSession sql(engine);
    sql.must(R"(
        CREATE TABLE bare (id int, a int, b smallint, c text);
        CREATE TABLE keyed (id int PRIMARY KEY, a int, b smallint, c text);
        CREATE INDEX ON keyed (a, b DESC);
        CREATE INDEX ON keyed (b NULLS FIRST, c);
        CREATE UNIQUE INDEX ON keyed (c DESC NULLS LAST, id))");
    RandomQueries generator;
    for (int id = -10; id < 50; ++id) {
      const std::string insert = "INSERT INTO @ VALUES " + generator.row(id);
      sql.must(over("bare", insert) + ";" + over("keyed", insert));
    }
    for (int i = 0; i < 3000; ++i) {
      const std::string query = generator.query();
      sql.must(over("bare", query));
      ASSERT_EQ(sql(over("keyed", query)), sql(over("bare", query))) << query;
    }
  });
}

}  // namespace
}  // namespace spillway::sql
