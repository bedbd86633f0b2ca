// Usage: long_body DIRECTORY. One thread runs read-only transactions whose bodies compute for five seconds.
// Eight others commit one small row after another, and print each failure.
#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

#include "spillway/embedded.h"

int main(int, char** arguments) {
  using Clock = std::chrono::steady_clock;
  using spillway::Status;
  using spillway::Transaction;

  const auto database = spillway::EmbeddedDatabase::open(arguments[1]);
  if (!database.ok()) return 2;
  std::atomic<bool> stop = false;
  std::vector<std::jthread> writers(8);
  for (size_t i = 0; i < writers.size(); ++i) {
    writers[i] = std::jthread([&, i] {
      while (!stop) {
        const Status outcome = (*database)->transact([&](Transaction& transaction) {
          return transaction.put(spillway::first_tree, std::to_string(i), "v");
        });
        if (outcome.ok()) continue;
        std::puts(outcome.to_string().c_str());
        stop = true;
      }
    });
  }
  const auto compute = [](Transaction&) {
    const auto end = Clock::now() + std::chrono::seconds(5);
    while (Clock::now() < end) {
    }
    return Status();
  };
  // It takes a few calls to meet each worker.
  for (int i = 0; i < 12 && !stop; ++i) (*database)->transact(compute, {.read_only = true}).ignore();
  stop = true;
}
