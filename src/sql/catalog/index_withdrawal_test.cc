#include "sql/catalog/index_withdrawal.h"

#include <gtest/gtest.h>

namespace spillway::sql {
namespace {

TEST(IndexWithdrawal, EveryFunctionThatReadsATemplateIsInDoubt) {
  for (const char* text : {"to_char(at, 'D')", "to_number(code, '99')", "to_date(code, 'YYYY')",
                           "pg_catalog.to_timestamp(code, 'YYYY')"})
    EXPECT_TRUE(may_have_other_value(text)) << text;
  EXPECT_FALSE(may_have_other_value("lower(up_to_date)"));
}

}  // namespace
}  // namespace spillway::sql
