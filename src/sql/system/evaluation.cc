#include "sql/system/evaluation.h"

#include "base/units.h"
#include "sql/types/interrupts.h"

namespace spillway::sql::system {
namespace {

constexpr size_t max_bytes = 64 * MiB;

void check_size(size_t bytes) {
  if (bytes > max_bytes) fail(sqlstate::out_of_memory, "a query on the catalog needs too much memory");
}

}  // namespace

Evaluation::Evaluation(Execution& execution, size_t slots)
    : execution_(execution), frame_(slots), context_(execution.context(arena_)) {
  context_.row = frame_.data();
  context_.execution = this;
}

Row Evaluation::values_of(Expressions expressions) {
  Row row;
  row.reserve(expressions.size());
  for (const Expression* expression : expressions) row.push_back(value_of(*expression));
  return row;
}

void Evaluation::for_each_in_group(absl::FunctionRef<void()> visit) {
  // There is none for an aggregate that serves as a group key, or lies inside another.
  const Group* group = set_group(nullptr);
  if (group == nullptr) fail(sqlstate::grouping_error, "aggregate functions are not allowed here");
  (*group)(visit);
  set_group(group);
}

void Evaluation::poll() {
  check_for_interrupts();
  check_size(arena_.reserved_bytes());
}

void Evaluation::add(Rows& rows, Row row) {
  check_for_interrupts();
  check_size(rows.size() * (sizeof(Row) + row.size() * sizeof(Value)));
  rows.push_back(std::move(row));
}

}  // namespace spillway::sql::system
