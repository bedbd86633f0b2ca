#include "io/tasks/turn_batch.h"

#include "base/memory_account.h"
#include "io/tasks/worker.h"

namespace spillway::io {

void turn_batch_internal::join(const void* batch, void* request, BatchTerms terms,
                               absl::FunctionRef<void(std::span<void* const>)> stage) {
  Task* const task = Worker::running_task();
  const auto run_stage = [stage](std::span<void* const> requests) {
    const ChargedTo nobody(nullptr);
    const MemoryRefusal never = MemoryRefusal::forbidden();
    stage(requests);
  };
  if (task == nullptr || !task->is_short_work()) return run_stage({&request, 1});

  task->batch_request = request;
  TaskQueue others;
  const Worker::Part part = task->worker.gather(batch, terms, others);
  if (part == Worker::Part::is_served) return;

  std::array<void*, max_turn_batch> requests;
  size_t count = 0;
  const bool came_last = part == Worker::Part::runs_as_last;
  if (!came_last) requests[count++] = request;
  others.for_each([&](const Task& other) { requests[count++] = other.batch_request; });
  if (came_last) requests[count++] = request;
  run_stage({requests.data(), count});
  task->worker.release(others);
}

ExpectedInBatch::ExpectedInBatch(bool is_expected) {
  if (Task* const task = Worker::running_task()) task->is_expected_in_batch = is_expected;
}

ExpectedInBatch::~ExpectedInBatch() {
  if (Task* const task = Worker::running_task()) task->is_expected_in_batch = false;
}

bool let_prompt_batch_run() {
  Task* const task = Worker::running_task();
  return task != nullptr && task->worker.let_prompt_batch_run();
}

bool let_expected_task_pass() {
  Task* const task = Worker::running_task();
  const ExpectedInBatch expected;
  return task != nullptr && task->is_short_work() && task->worker.let_expected_task_pass();
}

}  // namespace spillway::io
