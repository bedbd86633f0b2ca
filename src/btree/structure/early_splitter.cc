#include "btree/structure/early_splitter.h"

#include <spdlog/spdlog.h>

#include "btree/structure/separator.h"

namespace spillway::btree {

EarlySplitter::EarlySplitter(io::Environment& environment, Workshop& workshop, Splitter& splitter)
    : workshop_(workshop), splitter_(splitter) {
  constexpr size_t most_queued_bytes = 2 * KiB;  // Each has a whole page on its way into the cache.
  const auto follow = [this](const Suggestion& suggestion, io::Deadline deadline) {
    const Status status = split(suggestion, deadline);
    if (status.is(Code::corrupt)) spdlog::error("cannot split in tree {}: {}", suggestion.root, status);
  };
  for (size_t worker = 0; worker < environment.worker_count(); ++worker)
    queues_.emplace_back(environment, Suggestions::Terms{worker, most_queued_bytes, follow});
}

void EarlySplitter::suggest(PageId leaf, const Mutation& last, size_t growth_bytes) {
  if (queues_[io::worker_index() % queues_.size()].add({last.root, std::string(last.key), growth_bytes}))
    workshop_.pool.prefetch(leaf, pool::Need::whole());
}

Status EarlySplitter::forget(RootId root, io::Deadline deadline) {
  for (Suggestions& queue : queues_) RETURN_IF_ERROR(queue.forget(root, deadline));
  return {};
}

Status EarlySplitter::split(const Suggestion& suggestion, io::Deadline deadline) {
  constexpr int most_steps = 4;  // Ancestors may have to be split first.
  const std::array place{Mutation{.root = suggestion.root, .key = suggestion.key}};
  for (int step = 0; step < most_steps; ++step) {
    ASSIGN_OR_RETURN(pool::SharedPage leaf,
                     workshop_.navigator.find({.root = suggestion.root, .key = suggestion.key}, deadline));
    const size_t index = leaf->search(suggestion.key).index;
    const bool may_be_stream = index > 0 && leaf->is_recent(index - 1);  // ES2.
    if (may_be_stream || has_room_for(*leaf, place, suggestion.wanted_bytes)) break;
    leaf.release();
    RETURN_IF_ERROR(splitter_.make_room(place, suggestion.wanted_bytes, deadline));
  }
  return {};
}

}  // namespace spillway::btree
