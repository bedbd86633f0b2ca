#include "io/channel/offloaded_socket.h"

#include "base/units.h"
#include "io/layered_socket.h"
#include "io/tasks/run_task.h"

namespace spillway::io {
namespace {

// Less is written about as soon as another thread wakes.
constexpr size_t least_offloaded_bytes = 64 * KiB;

class OffloadedSocket final : public LayeredSocket {
 public:
  OffloadedSocket(std::unique_ptr<Socket> socket, WorkerSet& workers, size_t worker)
      : LayeredSocket(std::move(socket)), workers_(workers), worker_(worker) {}

  Result<size_t> read_some(std::span<char> buffer, Deadline deadline) override {
    return plain().read_some(buffer, deadline);
  }

  Status write(Bytes bytes, Deadline deadline) override {
    const auto write_all = [&] { return plain().write(bytes, deadline); };
    return bytes.size() < least_offloaded_bytes ? write_all() : run_task(workers_, worker_, write_all);
  }

 private:
  WorkerSet& workers_;
  const size_t worker_;
};

}  // namespace

std::unique_ptr<Socket> offload_large_writes(std::unique_ptr<Socket> socket, WorkerSet& workers,
                                             size_t worker) {
  return std::make_unique<OffloadedSocket>(std::move(socket), workers, worker);
}

}  // namespace spillway::io
