#include "pool/eviction/probation_sizer.h"

namespace spillway::pool {
namespace {

constexpr io::Duration sizing_period = std::chrono::milliseconds(250);
// A task fetches a few pages at once, needs them for a few waits, and then they wait for their redo.
constexpr size_t frames_per_waiter = 8;

}  // namespace

ProbationSizer::ProbationSizer(io::Environment& environment, Frames& frames, const Histogram& miss_waits)
    : frames_(frames), miss_waits_(miss_waits), tasks_(environment) {
  tasks_.spawn([this] { keep_sizing(); });
}

void ProbationSizer::keep_sizing() {
  io::Duration waited_before{0};
  while (io::sleep_for(sizing_period).ok()) {
    const io::Duration waited = miss_waits_.totals().sum;
    const auto waiters = static_cast<size_t>((waited - waited_before) / sizing_period);
    frames_.set_probation(waiters * frames_per_waiter);
    waited_before = waited;
  }
}

}  // namespace spillway::pool
