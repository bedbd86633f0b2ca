// count, sum, avg, min, max, bool_and, bool_or, bit_and and bit_or.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/expression.h"

namespace spillway::sql {

class Binder;

// The running state of one aggregate over one group. A new one stands for no rows.
struct Accumulator {
  Int128 sum = 0;
  int64_t count = 0;
  int scale = 0;
  Value value;
  std::string value_bytes;  // Keeps what `value` points at; the accumulator may be moved.
  // A sum of numerics keeps its long digits here.
};

// For a spill. The bytes never leave the process.
void write_accumulator(const Accumulator& accumulator, std::string& out);
Accumulator read_accumulator(Decoder& in);

struct AggregateCall {
  // Takes the value of `argument` for one row. NULL is ignored, and nothing is borrowed.
  void add(Accumulator& accumulator, Value input) const {
    if (input.is_null()) return;
    step(*this, accumulator, input);
    ++accumulator.count;
  }

  // Takes all the rows that another accumulator has seen, which came after those of this one.
  void merge(Accumulator& accumulator, Accumulator later) const;

  // The result points into the arena, if anywhere.
  Value result(const Accumulator& accumulator, Arena& arena) const {
    return finish(*this, accumulator, arena);
  }

  std::string_view name;
  Type type;
  const Expression* argument = nullptr;  // For count(*), a constant.
  const Expression* filter = nullptr;    // The executor applies FILTER, if any, and DISTINCT.
  bool distinct = false;
  bool depends_on_order = true;  // Of its inputs. So does a sum of floating-point numbers, by its rounding.
  void (*step)(const AggregateCall&, Accumulator&, Value) = nullptr;
  void (*combine)(const AggregateCall&, Accumulator&, const Accumulator&) = nullptr;  // Neither is empty.
  Value (*finish)(const AggregateCall&, const Accumulator&, Arena&) = nullptr;
};

bool is_aggregate_name(std::string_view name);
// Those whose parameters have fixed types.
Routines overloads_of_aggregate(std::string_view name);
// Chooses the overload and converts the argument. `arguments` is empty for count(*).
AggregateCall resolve_aggregate(std::string_view name, Expressions arguments, Binder& binder);
bool equivalent(const AggregateCall& left, const AggregateCall& right);

}  // namespace spillway::sql
