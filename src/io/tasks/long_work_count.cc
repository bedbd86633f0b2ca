#include "io/tasks/long_work_count.h"

#include "io/tasks/worker.h"

namespace spillway::io {

LongWorkCount count_ready_long_work(const TaskGroup& group) {
  LongWorkCount count;
  Worker::current()->very_long_work().for_each([&](const Task& task) {
    ++(task.is_in_background && &task.group == &group ? count.of_group : count.others);
  });
  return count;
}

}  // namespace spillway::io
