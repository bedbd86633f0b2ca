#include "log/keeper/overwrite.h"

#include <spdlog/spdlog.h>

#include "io/tasks/task.h"

namespace spillway::log {
namespace {

constexpr io::Duration retry_interval = std::chrono::milliseconds(100);

}  // namespace

Status overwrite_or_halt(io::Environment& environment, absl::FunctionRef<Status()> write) {
  Status status = write();
  if (status.is(Code::disk_full)) [[unlikely]] {
    spdlog::error("the log waits for room on its disk: {}", status);
    while (status.is(Code::disk_full) && io::sleep_for(retry_interval).ok()) status = write();
    if (status.ok()) spdlog::info("the log has room again");
  }
  return environment.halt_unless_synced("the log", std::move(status));
}

}  // namespace spillway::log
