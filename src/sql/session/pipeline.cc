#include "sql/session/pipeline.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <new>

#include "base/preload.h"
#include "sql/executor/session_state.h"
#include "sql/types/interrupts.h"
#include "sql/types/memory_charge.h"

namespace spillway::sql {
namespace {

constexpr size_t longest_key_part_bytes = 4 * KiB;  // No key is longer.
// The statement's timeout and cancel request may not apply yet, and a key may be as dear to compute as a
// client likes.
constexpr io::Duration most_for_hints = std::chrono::milliseconds(5);

}  // namespace

void Pipeline::add(Statement& statement, std::span<const RawParameter> parameters) {
  calls_.push_back({&statement, static_cast<uint32_t>(raw_.size())});
  constexpr uint32_t statements_of_a_function = 3;
  const Plan& plan = statement.plan();
  hinted_calls_ += plan.call_hint.function != nullptr ? statements_of_a_function : plan.hints.empty() ? 0 : 1;
  for (const RawParameter& parameter : parameters) {
    raw_.push_back(parameter);
    values_.emplace_back();
  }
}

void Pipeline::end_request() {
  calls_.back().ends_request = true;
  ended_calls_ = static_cast<uint32_t>(calls_.size());
  ended_parameters_ = static_cast<uint32_t>(raw_.size());
}

void Pipeline::drop_unended_request() {
  calls_.resize(ended_calls_);
  raw_.resize(ended_parameters_);
  values_.resize(ended_parameters_);
}

void Pipeline::preload_from(size_t position) const {
  const size_t first = calls_[position].first_parameter;
  preload(&calls_[position], 12 * sizeof(Call));
  preload(raw_.data() + first, 2 * usual_parameters * sizeof(RawParameter));
  preload(values_.data() + first, 2 * usual_parameters * sizeof(Value));
}

size_t Pipeline::reserve_for(size_t times, size_t lookahead) {
  times = std::min(times, lookahead / weight() + 1);
  calls_.reserve(times * calls_.size());
  raw_.reserve(times * raw_.size());
  values_.reserve(raw_.capacity());
  return calls_.capacity();
}

void Pipeline::clear() {
  calls_.clear();
  raw_.clear();
  values_.clear();
  hinted_calls_ = ended_calls_ = ended_parameters_ = 0;
}

// In one transaction, since the rows that are fetched for that go when it ends.
bool Pipeline::is_batch_of_writes(bool is_in_block) const {
  constexpr size_t statements_of_a_batch = 16;
  if (calls_.size() < statements_of_a_batch) return false;
  bool has_ended = false;
  for (const Call& call : calls_) {
    const Plan& plan = call.statement->plan();
    const bool writes_its_keys = plan.writes_as == "INSERT" || !plan.changed_rows.empty();
    if (plan.has_hints() && (has_ended || !writes_its_keys)) return false;
    has_ended |= plan.ends_failed_block || (call.ends_request && !is_in_block);
  }
  return true;
}

const Plan* Pipeline::first_locking_plan() const {
  for (const Call& call : calls_) {
    if (const Plan& plan = call.statement->plan(); plan.may_lock_rows()) return &plan;
  }
  return nullptr;
}

void Pipeline::gather_keys(size_t position, KeyBatch& keys, const SessionState& session) {
  const TimeContext time = session.time();
  std::optional<io::Deadline> deadline;
  const auto check = [&] {
    if (!deadline) deadline = io::recent_time() + most_for_hints;
    return io::recent_time() < *deadline && !is_out_of_memory(grace_within_statement_bytes)
               ? Status()
               : Status(Code::timed_out, "the hints are not worth more");
  };
  const io::InterruptScope interruptible(check);
  const auto refusal = MemoryRefusal::allowed();
  for (Call& call : std::span(calls_).subspan(position)) {
    if (!call.statement->plan().has_hints()) continue;
    deadline.reset();
    try {
      add_keys_of(call, keys, time, session);
    } catch (const SqlError&) {
      continue;  // PL2.
    } catch (const Interrupted&) {
      return;
    } catch (const std::bad_alloc&) {
      return;
    }
  }
}

void Pipeline::add_keys_of(Call& call, KeyBatch& keys, const TimeContext& time, const SessionState& session) {
  const Plan& plan = call.statement->plan();
  const std::span<Value> values(values_.data() + call.first_parameter, plan.parameter_types.size());
  Arena arena;
  const absl::Cleanup forget = [&] {  // PL3.
    for (const uint32_t i : plan.hinted_parameters) {
      if (!is_integer(plan.parameter_types[i])) values[i] = Value::null();
    }
  };
  for (const uint32_t i : plan.hinted_parameters) {
    const RawParameter& raw = raw_[call.first_parameter + i];
    if (raw.bytes && raw.bytes->size() > longest_key_part_bytes) continue;
    values[i] = raw.read(plan.parameter_types[i], time, arena);
  }
  plan.add_hints_to(keys, values);
  if (plan.call_hint.function != nullptr)
    call.has_fetched_function = plan.add_keys_of_call_to(keys, values, session.functions());
}

std::span<const Value> Pipeline::read_parameters(const Call& call, const TimeContext& time, Arena& arena) {
  const std::span<const Type> types = call.statement->parameter_types();
  const std::span<Value> values(values_.data() + call.first_parameter, types.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i].is_null()) values[i] = raw_[call.first_parameter + i].read(types[i], time, arena);
  }
  return values;
}

}  // namespace spillway::sql
