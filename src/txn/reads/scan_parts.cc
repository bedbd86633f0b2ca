#include "txn/reads/scan_parts.h"

#include <algorithm>
#include <iterator>
#include <mutex>

namespace spillway::txn {
namespace {

constexpr size_t most_leaves_of_a_part = 16;
constexpr size_t most_leaves_ahead_of_parts = 512;
constexpr io::Duration pause_for_the_convoy = std::chrono::microseconds(300);

}  // namespace

ScanParts::ScanParts(pool::BufferPool& pool, const Stack& stack, Convoy& convoy, const KeyRange& range,
                     size_t readers)
    : pool_(pool),
      stack_(stack),
      readers_(readers),
      is_all_cut_(make_row_span(range, lower_, upper_).is_empty()) {
  uncut_.assign(lower_);
  in_convoy_.emplace(convoy, upper_);
}

Result<size_t> ScanParts::count(size_t most, io::Deadline deadline) {
  const std::lock_guard cutting(cutting_);
  while (true) {
    if (const std::lock_guard held(latch_); is_all_cut_ || stock_.size() >= most)
      return std::min(stock_.size(), most);
    RETURN_IF_ERROR(cut_more(deadline));
  }
}

Result<std::optional<ScanParts::Part>> ScanParts::take(io::Deadline deadline) {
  while (is_fetching_ && in_convoy_->should_wait()) RETURN_IF_ERROR(io::sleep_for(pause_for_the_convoy));
  std::unique_lock held(latch_);
  const auto runs_low = [this] { return !is_all_cut_ && stock_.size() <= 2 * parts_ahead_; };
  while (runs_low()) {
    const bool must_wait = stock_.empty();  // SP2.
    held.unlock();
    const auto cutting =
        must_wait ? std::unique_lock(cutting_) : std::unique_lock(cutting_, std::try_to_lock);
    held.lock();
    RETURN_IF_ERROR(failure_);
    if (cutting && runs_low()) {
      held.unlock();
      Status cut = cut_more(deadline);
      held.lock();
      failure_ = std::move(cut);
    }
    if (!stock_.empty()) break;
  }
  if (stock_.empty()) return std::optional<Part>();

  // Topping up only when half is used gives each memory node many pages to send in one message.
  std::vector<PageId> wanted;
  const size_t goal = leaves_ahead_ <= window_leaves_ / 2 ? window_leaves_ : 0;
  while (parts_ahead_ < stock_.size() && leaves_ahead_ < goal) {
    const std::vector<PageId>& leaves = stock_[parts_ahead_++].leaves;
    wanted.insert(wanted.end(), leaves.begin(), leaves.end());
    leaves_ahead_ += leaves.size();
  }
  std::optional part(std::move(stock_.front()));
  stock_.pop_front();
  --parts_ahead_;
  leaves_ahead_ -= part->leaves.size();
  const size_t lead_parts = 2 * window_leaves_ / most_leaves_of_a_part + readers_;
  held.unlock();
  in_convoy_->advance(part->lower, lead_parts);
  if (!wanted.empty()) is_fetching_ = pool_.prefetch(std::span<const PageId>(wanted)) > 0;
  return part;
}

// As far as the nearest end of a parent of leaves, in any of the stack's trees.
Status ScanParts::cut_more(io::Deadline deadline) {
  std::vector<std::pair<std::string, PageId>> leaves;
  std::string end = upper_;
  for (const Stack::Part& tree : stack_.parts()) {
    const auto note = [&](Bytes lower, PageId leaf) { leaves.emplace_back(lower, leaf); };
    ASSIGN_OR_RETURN(end, stack_.forest().for_each_sibling_leaf(tree.root, {uncut_, end}, deadline, note));
  }
  CHECK(end > uncut_);
  if (stack_.parts().size() > 1) std::ranges::sort(leaves);

  const size_t window = std::min(pool_.read_ahead_budget().pages_for(ticket_), most_leaves_ahead_of_parts);
  const size_t leaves_of_a_part = std::clamp<size_t>(window / readers_, 1, most_leaves_of_a_part);
  std::vector<Part> parts{{uncut_, end, {}}};
  for (const auto& [lower, leaf] : leaves) {
    if (lower >= end) break;
    if (parts.back().leaves.size() >= leaves_of_a_part && lower > parts.back().lower) {
      parts.back().upper = lower;  // SP1.
      parts.push_back({lower, end, {}});
    }
    parts.back().leaves.push_back(leaf);
  }
  uncut_ = end;

  const std::lock_guard held(latch_);
  std::ranges::move(parts, std::back_inserter(stock_));
  is_all_cut_ = end == upper_;
  window_leaves_ = window;
  return {};
}

}  // namespace spillway::txn
