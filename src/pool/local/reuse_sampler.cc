#include "pool/local/reuse_sampler.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"

namespace spillway::pool {
namespace {

constexpr size_t most_followed_pages = 1024;
constexpr size_t kept_distances = 4096;

}  // namespace

ReuseSampler::ReuseSampler() : distances_(kept_distances) { followed_.reserve(most_followed_pages); }

void ReuseSampler::record(PageId id) {
  const std::lock_guard held(latch_);
  uint64_t& distance = distances_[recorded_++ % kept_distances];
  if (const auto found = std::ranges::find(followed_, id); found != followed_.end()) {
    distance = static_cast<uint64_t>(followed_.end() - found) << rarity_bits_;
    std::rotate(found, found + 1, followed_.end());
    return;
  }
  distance = never_before;
  followed_.push_back(id);
  while (followed_.size() == most_followed_pages) {  // RU1.
    CHECK(rarity_bits_ < 64);
    ++rarity_bits_;
    std::erase_if(followed_, [this](PageId other) { return !is_followed(other); });
  }
}

std::vector<uint64_t> ReuseSampler::sorted_distances() const {
  std::vector<uint64_t> distances(kept_distances);
  {
    const std::lock_guard held(latch_);
    distances = distances_;
    distances.resize(std::min<uint64_t>(recorded_, kept_distances));
  }
  std::ranges::sort(distances);
  return distances;
}

uint64_t ReuseSampler::hot_pages() const {
  std::vector<uint64_t> distances = sorted_distances();
  std::erase(distances, never_before);
  return distances.empty() ? 0 : distances[distances.size() * 99 / 100];
}

double ReuseSampler::share_saved(uint64_t pages, uint64_t more) const {
  const std::vector<uint64_t> distances = sorted_distances();
  const auto beyond = [&](uint64_t size) {
    return static_cast<double>(distances.end() - std::ranges::upper_bound(distances, size));
  };
  return beyond(pages) == 0 ? 0 : 1 - beyond(pages + more) / beyond(pages);
}

}  // namespace spillway::pool
