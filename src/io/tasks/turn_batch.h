// TurnBatch takes the tasks of one worker through a stage together, so that their cache misses overlap and
// shared state is touched once for all of them. Each task hands in a request and sleeps. One of them then
// runs the stage for all, and all go on in the same turn. Any task may call it.
//   TB1. A batch runs when its worker has no other task ready, when it is full, or at the end of the turn.
//        So a task that is alone does not wait, and none waits for I/O or for a timer.
//   TB2. A batch holds the requests of one worker, in their order of arrival.
//   TB3. The wait cannot be cancelled, so a request may live on its task's stack.
//   TB4. The stage runs in any one of the tasks, and what it allocates is charged to none of them. It should
//        not suspend: a request that has to wait is marked so, and its own task then does the waiting.
//   TB5. Long work (io/tasks/priority.h), and an ordinary thread, run the stage for themselves at once.
//   TB6. The tasks of a prompt batch hold something that others may want, such as row locks. So it gathers
//        only while the next ready task is expected to join it, and runs before any other task does.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace spillway::io {

// Beyond this the tasks would push each other's state out of the processor's cache.
inline constexpr size_t max_turn_batch = 32;

struct BatchTerms {
  enum class Pace : uint8_t { patient, prompt };
  Pace pace = Pace::patient;
  size_t most_requests = max_turn_batch;  // With 1, the batch runs now, with all who have joined so far.
};

namespace turn_batch_internal {
void join(const void* batch, void* request, BatchTerms terms,
          absl::FunctionRef<void(std::span<void* const>)> stage);
}

// For a wait after which the task will most likely join a prompt batch, or wait again, within microseconds
// (TB6). If it does neither, that batch is late by one time slice at most.
class ExpectedInBatch {
 public:
  explicit ExpectedInBatch(bool is_expected = true);
  ExpectedInBatch(const ExpectedInBatch&) = delete;
  ExpectedInBatch& operator=(const ExpectedInBatch&) = delete;
  ~ExpectedInBatch();
};

// Both are for a task that wants what a prompt batch holds. They return false, and do not suspend, if there
// is no such batch on this worker, or no expected task is next.
bool let_prompt_batch_run();
bool let_expected_task_pass();

// It holds nothing: its address tells the worker which tasks belong together.
template <typename Request>
class TurnBatch {
 public:
  TurnBatch() = default;
  TurnBatch(const TurnBatch&) = delete;
  TurnBatch& operator=(const TurnBatch&) = delete;

  // Returns once `stage` has been called with a std::span<Request* const> that holds this request. All who
  // join must pass the same stage. It may suspend, so hold no latch.
  template <typename Stage>
  void join(Request& request, Stage stage, BatchTerms terms = {}) {
    turn_batch_internal::join(this, &request, terms, [&stage](std::span<void* const> joined) {
      std::array<Request*, max_turn_batch> requests;
      for (size_t i = 0; i < joined.size(); ++i) requests[i] = static_cast<Request*>(joined[i]);
      stage(std::span<Request* const>(requests.data(), joined.size()));
    });
  }
};

}  // namespace spillway::io
