#include "btree/structure/suggestions.h"

#include <mutex>

namespace spillway::btree {
namespace {

constexpr io::Duration time_for_one_suggestion = std::chrono::seconds(10);

size_t bytes_in_queue(const Suggestion& suggestion) { return sizeof suggestion + suggestion.key.size(); }

}  // namespace

Suggestions::Suggestions(io::Environment& environment, Terms terms)
    : terms_(std::move(terms)), tasks_(environment) {
  tasks_.spawn_on(terms_.worker, [this] { run(); });
}

bool Suggestions::add(Suggestion suggestion) {
  const std::lock_guard guard(latch_);
  if (waiting_bytes_ > terms_.most_bytes) return false;
  waiting_bytes_ += bytes_in_queue(suggestion);
  waiting_.push_back(std::move(suggestion));
  has_some_.set();
  return true;
}

Status Suggestions::forget(RootId root, io::Deadline deadline) {
  RETURN_IF_ERROR(working_.lock_until(deadline));
  const std::lock_guard idle(working_, std::adopt_lock);
  const std::lock_guard guard(latch_);
  std::erase_if(waiting_, [&](const Suggestion& suggestion) {
    if (suggestion.root == root) waiting_bytes_ -= bytes_in_queue(suggestion);
    return suggestion.root == root;
  });
  return {};
}

std::optional<Suggestion> Suggestions::take_next() {
  const std::lock_guard guard(latch_);
  if (waiting_.empty()) {
    has_some_.reset();
    return std::nullopt;
  }
  Suggestion suggestion = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= bytes_in_queue(suggestion);
  return suggestion;
}

void Suggestions::run() {
  // Unbounded: it waits for work.
  while (has_some_.wait(io::no_deadline).ok() && !io::is_cancelled()) {
    io::yield();
    follow_next();
    if (terms_.rest) terms_.rest();
  }
}

void Suggestions::follow_next() {
  const std::lock_guard guard(working_);
  if (const std::optional<Suggestion> suggestion = take_next())
    terms_.follow(*suggestion, io::after(time_for_one_suggestion));
}

}  // namespace spillway::btree
