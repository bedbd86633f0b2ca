// Pipeline is a list of prepared statements with their parameters, which a client has sent together and wants
// run to their ends. They may be those of several requests. It points into the client's messages.
//   PL1. The keys of all its statements are found and fetched together, before the first of them locks a row.
//   PL2. Working out those keys changes nothing, and ignores bad input. Each statement raises its own errors
//        when its turn comes.
//   PL3. A parameter is read once, unless the statements before it could change its meaning, as SET TIME ZONE
//        does, or it takes memory.
//   PL4. A batch that may have to wait for its admission fetches only after that. Its rows would go stale, and a
//        thousand such batches would fill the memory.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "sql/executor/key_batch.h"
#include "sql/session/parameters.h"
#include "sql/session/statement.h"

namespace spillway::sql {

class SessionState;

class Pipeline {
 public:
  static constexpr size_t most_keys = 2 * lookahead;  // That are fetched at once.

  // One that serves only to fetch, for statements that are then run in another way.
  static Pipeline of_hints() {
    Pipeline pipeline;
    pipeline.will_be_run_ = false;
    return pipeline;
  }

  size_t size() const { return calls_.size(); }
  // In the request that is being added.
  bool has_room_for(size_t parameters) const {
    return calls_.size() - ended_calls_ < statements_ahead &&
           raw_.size() - ended_parameters_ + parameters <= max_parameters;
  }
  // Whether it should take no further request, if it may look so many statements with keys ahead.
  bool is_full(size_t lookahead) const { return weight() >= lookahead; }
  // There are as many parameters as the statement has. It and their bytes must outlive the pipeline.
  void add(Statement& statement, std::span<const RawParameter> parameters);
  // A Sync follows the statement that was added last.
  void end_request();
  void drop_unended_request();
  // What the statements from that position on will need first (base/preload.h).
  void preload_from(size_t position) const;
  bool ends_request(size_t position) const { return calls_[position].ends_request; }
  // Makes room for so many times what it has, unless it would be full before. Gives the number of statements.
  size_t reserve_for(size_t times, size_t lookahead);
  void clear();

 private:
  friend class Session;

  static constexpr size_t max_parameters = 512;
  static constexpr size_t usual_parameters = 12;

  struct Call {
    Statement* statement;
    uint32_t first_parameter;
    bool ends_request = false;
    bool has_fetched_function = false;  // That of the plan's CallHint.
  };

  // In statements with keys. Other statements and parameters count less, since they only take memory.
  size_t weight() const {
    return std::max({size_t{hinted_calls_}, (calls_.size() + 1) / 2, raw_.size() / 4});
  }
  bool is_batch_of_writes(bool is_in_block) const;
  const Plan* first_locking_plan() const;  // Null if there is none.
  void gather_keys(size_t position, KeyBatch& keys, const SessionState& session);
  void add_keys_of(Call& call, KeyBatch& keys, const TimeContext& time, const SessionState& session);
  std::span<const Value> read_parameters(const Call& call, const TimeContext& time, Arena& arena);

  absl::InlinedVector<Call, 6> calls_;
  absl::InlinedVector<RawParameter, usual_parameters> raw_;
  absl::InlinedVector<Value, usual_parameters> values_;  // NULL until it has been read for good.
  uint32_t hinted_calls_ = 0;
  uint32_t ended_calls_ = 0;  // These two are of the requests that have ended.
  uint32_t ended_parameters_ = 0;
  bool has_run_record_ = false;
  bool will_be_run_ = true;
  bool awaits_admission_ = false;  // PL4.
};

}  // namespace spillway::sql
