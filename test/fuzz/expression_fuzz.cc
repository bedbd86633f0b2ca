// The input is SQL text that follows SELECT. It is parsed, bound and evaluated, and must give the
// same value after normalising and after deparsing.
#include "fuzz.h"
#include "sql/expression/testing/evaluate.h"
#include "sql/parser/deparse.h"
#include "sql/parser/normalizer.h"
#include "sql/types/error.h"

namespace spillway {
namespace {

using namespace sql;

constexpr Bytes select_keyword = "SELECT ";

bool is_value(const std::string& outcome) { return outcome.find("::") != std::string::npos; }

void check_normalized(const std::string& select, const std::string& expected) {
  Normalizer normalizer;
  if (!normalizer.normalize(select)) return;
  const std::string outcome =
      evaluate_sql(normalizer.text().substr(select_keyword.size()),
                   {.parameter_types = normalizer.types(), .parameters = normalizer.literals()});
  CHECK(!is_value(outcome) ||
        (is_value(expected) ? outcome == expected : expected != sqlstate::syntax_error.code));
}

void check_deparsed(const std::string& select, const std::string& expected) try {
  const ParseTree tree(select);
  CHECK(evaluate_sql(deparse_expression(*first_output(tree))) == expected);
} catch (const SqlError& error) {
  CHECK(error.state == sqlstate::feature_not_supported || error.state == sqlstate::statement_too_complex);
}

}  // namespace

void fuzz(Bytes input) {
  const std::string select = std::string(select_keyword).append(input);
  const std::string outcome = evaluate_sql(input);
  check_normalized(select, outcome);
  if (is_value(outcome)) check_deparsed(select, outcome);
}

}  // namespace spillway
