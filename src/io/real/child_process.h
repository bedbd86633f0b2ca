// ChildProcess is another process of this program, which answers calls that may never return. Any task may
// call it.
//   CP1. The child has none of our descriptors but a socket, and ends when our end of that is closed.
//   CP2. If the child is killed, a call fails, and the next one starts another.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>

#include "base/bytes.h"
#include "io/real/blocking_calls.h"

namespace spillway::io {

class ChildProcess {
 public:
  // The child gets `name` as its whole command line.
  explicit ChildProcess(std::string name);
  ~ChildProcess();

  // It gives up when the task is cancelled.
  Result<std::string> call(std::string request);

  // For the child. The first comes before it opens anything.
  static void detach_from_parent(const char* name);
  [[noreturn]] static void serve(absl::FunctionRef<Result<std::string>(Bytes request)> answer);

 private:
  class Link;

  const std::shared_ptr<Link> link_;
  BlockingCalls calls_{1};  // So each reply is that to the last request, even if another was given up.
};

}  // namespace spillway::io
