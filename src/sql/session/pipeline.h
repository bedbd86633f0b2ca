// Pipeline is a list of prepared statements with their parameters, which a client has sent together and wants
// run to their ends. It lives on its task's stack, and points into the client's messages.
//   PL1. The keys of all its statements are found and fetched together, before the first of them locks a row.
//   PL2. Working out those keys changes nothing, and ignores bad input. Each statement raises its own errors
//        when its turn comes.
//   PL3. A parameter is read once, unless the statements before it could change its meaning, as SET TIME ZONE
//        does, or it takes memory.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "sql/executor/key_batch.h"
#include "sql/executor/portals.h"
#include "sql/session/parameters.h"
#include "sql/session/statement.h"

namespace spillway::sql {

class Pipeline {
 public:
  size_t size() const { return calls_.size(); }
  bool has_room_for(size_t parameters) const {
    return calls_.size() < statements_ahead && raw_.size() + parameters <= max_parameters;
  }
  // There are as many parameters as the statement has. It and their bytes must outlive the pipeline.
  void add(Statement& statement, std::span<const RawParameter> parameters);
  void clear();
  // Whether the statement that ran last would have left a live portal. See Session::leave_portal().
  bool has_live_portal() const { return running_ && running_->is_live(); }

 private:
  friend class Session;

  static constexpr size_t max_parameters = 512;
  static constexpr size_t usual_parameters = 12;

  struct Call {
    Statement* statement;
    size_t first_parameter;
  };

  bool is_batch_of_writes() const;
  void gather_keys(KeyBatch& keys, const TimeContext& time);
  void add_keys_of(const Call& call, KeyBatch& keys, const TimeContext& time);
  std::span<const Value> read_parameters(const Call& call, const TimeContext& time, Arena& arena);

  absl::InlinedVector<Call, 6> calls_;
  absl::InlinedVector<RawParameter, usual_parameters> raw_;
  absl::InlinedVector<Value, usual_parameters> values_;  // NULL until it has been read for good.
  bool has_hints_ = false;
  std::optional<Portals::Member> running_;  // In place of a portal, which would have gone cold.
};

}  // namespace spillway::sql
