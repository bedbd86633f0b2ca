// The breadth of operators and functions is checked against PostgreSQL itself, in test/differential.
// These are the rules that it cannot see from outside.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/expression/testing/evaluate.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using enum TypeId;
using testing::ElementsAre;

class CountingSubquery : public Subquery {
 public:
  void run(EvaluationContext& context, absl::FunctionRef<bool(const Value*)> consume) const override {
    ++runs;
    for (const Value row : rows) {
      context.arena->reset();
      if (!consume(&row)) return;
    }
  }

  std::vector<Value> rows;
  mutable int runs = 0;
};

// Has an int column i and a varchar column v, and one subquery with an int column.
class BindingTest : public testing::Test, public EmptyScope {
 protected:
  const Expression* column(std::string_view, std::string_view name) override {
    return name == "i" ? make_column(0, int4, name, arena_) : make_column(1, varchar, name, arena_);
  }
  PlannedSubquery subquery(const ast::SubqueryExpr&) override { return {&subquery_, {int4}}; }

  const Expression& bind(std::string_view text) {
    const ParseTree tree(fmt::format("SELECT {}", text));
    return *fold_constants(*Binder(arena_, parameters_).bind(*first_output(tree), *this), arena_);
  }

  Value evaluate(const Expression& expression, int64_t column_i) {
    const Value row = Value::of_integer(column_i);
    EvaluationContext context{.row = &row, .arena = &arena_, .time = &time_, .cache = &cache_};
    return expression.evaluate(context);
  }

  Arena arena_;
  ParameterTypes parameters_;
  CountingSubquery subquery_;
  TimeContext time_;
  StatementCache cache_;
};

TEST_F(BindingTest, ParametersTakeTheTypeOfTheirFirstUse) {
  bind("i + $1 = $1 AND v = $2 AND i = ANY($3) AND $4 AND now() - $5 * interval '1 day' < $6");
  EXPECT_THAT(parameters_.types,
              ElementsAre(int4, TypeId::text, Type(int4).array(), boolean, float8, timestamp_tz));
}

TEST_F(BindingTest, ParameterWithoutContextIsAnError) {
  bind("$1 IS NULL");
  EXPECT_THAT([&] { parameters_.check_all_known(); },
              testing::Throws<SqlError>(testing::Field(&SqlError::state, sqlstate::indeterminate_datatype)));
}

TEST_F(BindingTest, ColumnsStayBareWhereAnIndexCouldServe) {
  EXPECT_EQ(to_string(bind("i BETWEEN 1 + 1 AND 5000000000 AND v = 'x' AND i IN (3, 1)")),
            "((i >= 2) AND (i <= 5000000000) AND (v = 'x') AND (i = ANY ('{1,3}')))");
  EXPECT_EQ(to_string(bind("i = 1.5")), "(i::numeric = 1.5)");
}

TEST_F(BindingTest, EquivalenceSeesThroughSpellingButNotScale) {
  EXPECT_TRUE(equivalent(bind("(i)+1"), bind("i + '1'")));
  EXPECT_FALSE(equivalent(bind("i + 1.0"), bind("i + 1.00")));
  EXPECT_FALSE(equivalent(bind("i < 1"), bind("i > 1")));
}

TEST_F(BindingTest, SubqueryRunsOncePerStatementAndKeepsItsNulls) {
  subquery_.rows = {Value::of_integer(7), Value::null(), Value::of_integer(3)};
  const Expression& absent = bind("i + 0.0 NOT IN (SELECT 1)");
  EXPECT_FALSE(evaluate(absent, 3).is_null() || evaluate(absent, 3).boolean());
  EXPECT_TRUE(evaluate(absent, 4).is_null());
  EXPECT_EQ(subquery_.runs, 1);

  subquery_.rows.clear();
  cache_.clear();
  EXPECT_TRUE(evaluate(absent, 3).is_true());
}

TEST_F(BindingTest, SharedPlanReadsATimeInEachSessionsZone) {
  const Expression& midnight = bind("timestamptz '2000-01-01'");
  EXPECT_EQ(evaluate(midnight, 0).integer(), 0);
  time_.zone = TimeZone::fixed(-3600);
  cache_.clear();
  EXPECT_EQ(evaluate(midnight, 0).integer(), micros_per_hour);
}

TEST(Expression, DoublingAtEachLevelIsRefused) {
  std::string text = "random() > 2";
  for (int level = 0; level < 40; ++level) text = fmt::format("({}) BETWEEN false AND true", text);
  EXPECT_EQ(evaluate_sql(text), "54001");
}

TEST(Expression, HugeValuesAreRefused) {
  EXPECT_EQ(evaluate_sql("repeat('ab', 2000000000)"), "54000");
  EXPECT_EQ(evaluate_sql("replace(repeat('a', 100000), 'a', repeat('b', 100000))"), "54000");
}

TEST(Expression, WhatPostgresHasAndWeLackIsNotTheCallersMistake) {
  for (const std::string_view text : {"sind(8)", "substring('abc', 'b', '#')", "'a' ~ '(?=b)'", "'1'::xml",
                                      "'NaN'::numeric", "date 'J2451187'"}) {
    EXPECT_EQ(evaluate_sql(text), "0A000") << text;
  }
  EXPECT_EQ(evaluate_sql("sqirt(4)"), "42883");
  EXPECT_EQ(evaluate_sql("'1'::jason"), "42704");
}

}  // namespace
}  // namespace spillway::sql
