#include "sql/ddl/sequence_options.h"

#include "sql/executor/sequences.h"
#include "sql/expression/binding/builtin_names.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {

namespace {

int64_t largest_of(Type integer) { return INT64_MAX >> (64 - 8 * declared_size(integer)); }
int64_t smallest_of(Type integer) { return -largest_of(integer) - 1; }

void require(bool holds, std::string_view message) {
  if (!holds) fail(sqlstate::invalid_parameter_value, "{}", message);
}

}  // namespace

SequenceOptions::SequenceOptions(ast::List<ast::Option> options, std::optional<Type> column_type)
    : type_(column_type) {
  for (const ast::Option& option : options) {
    if (!given_.emplace(option.name, &option).second || (option.name == "as" && column_type)) {
      fail(sqlstate::syntax_error, "conflicting or redundant options");
    }
    if (option.name == "as") type_ = resolve_type({.name = {.name = option.value.value_or("")}});
  }
  require(!type_ || is_integer(*type_), fmt::format("{} type must be smallint, integer, or bigint",
                                                    column_type ? "identity column" : "sequence"));
}

ast::Identifiers SequenceOptions::names_in(std::string_view name) const {
  return has(name) ? given_.at(name)->names : ast::Identifiers();
}

std::optional<int64_t> SequenceOptions::number(std::string_view name) const {
  const std::optional<std::string_view> text = has(name) ? given_.at(name)->value : std::nullopt;
  if (!text) return std::nullopt;
  Arena arena;
  return parse_text(TypeId::int8, *text, {}, arena).integer();
}

// A limit that was that of the old type becomes that of the new one.
void SequenceOptions::apply_limits(Sequence& sequence) const {
  const bool is_new = !sequence.counter;
  CounterRange& range = sequence.range;
  const bool maximum_follows = !is_new && type_ && range.maximum == largest_of(sequence.type);
  const bool minimum_follows = !is_new && type_ && range.minimum == smallest_of(sequence.type);
  if (type_) sequence.type = type_->id;
  const CounterRange of_type{.minimum = smallest_of(sequence.type), .maximum = largest_of(sequence.type)};

  if (is_new || has("maxvalue") || maximum_follows) {
    range.maximum = number("maxvalue").value_or(range.rises() || maximum_follows ? of_type.maximum : -1);
  }
  if (is_new || has("minvalue") || minimum_follows) {
    range.minimum = number("minvalue").value_or(!range.rises() || minimum_follows ? of_type.minimum : 1);
  }
  require(of_type.holds(range.minimum) && of_type.holds(range.maximum),
          "MINVALUE and MAXVALUE must fit type " + to_string(Type(sequence.type)));
  require(range.minimum < range.maximum, "MINVALUE must be less than MAXVALUE");
}

CounterPosition SequenceOptions::apply(Sequence& sequence) const {
  const CounterRange old = sequence.range;
  CounterRange& range = sequence.range;
  range.step = number("increment").value_or(range.step);
  require(range.step != 0, "INCREMENT must not be zero");
  if (has("cycle")) range.cycles = given_.at("cycle")->value == "true";
  apply_limits(sequence);

  sequence.start = number("start").value_or(sequence.counter ? sequence.start : range.first());
  require(range.holds(sequence.start), "START must lie between MINVALUE and MAXVALUE");
  const CounterPosition position = sequence.counter && !has("restart")
                                       ? sequence.counter->position_within(old)
                                       : CounterPosition{number("restart").value_or(sequence.start)};
  require(
      range.holds(position.value),
      fmt::format("the value of the sequence ({}) must lie between MINVALUE and MAXVALUE", position.value));
  sequence.cache = number("cache").value_or(sequence.cache);
  require(sequence.cache > 0, "CACHE must be greater than zero");
  return position;
}

void SequenceOptions::define(Sequence& sequence, Catalog& catalog) const {
  sequence.counter = catalog.new_counter(sequence, apply(sequence).value);
}

// Where it can, the sequence keeps its counter, so that no rollback takes back a number that was drawn.
void SequenceOptions::alter(Sequence& sequence, Catalog& catalog) const {
  if (!type_ && given_.size() == given_.count("owned_by")) return;
  const CounterRange old = sequence.range;
  const CounterPosition position = apply(sequence);
  ++sequence.alterations;
  const bool may_go_back = sequence.range.rises() != old.rises() || (sequence.range.cycles && !old.cycles);
  // Left beyond the old limit, it would give none of the numbers that a wider range adds.
  const CounterPosition stored = sequence.counter->position();
  const bool is_beyond_limit = stored.is_old && !old.holds(stored.value);
  if (has("restart") || may_go_back || is_beyond_limit) replace_counter(sequence, position, catalog);
}

}  // namespace spillway::sql
