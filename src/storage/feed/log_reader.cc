#include "storage/feed/log_reader.h"

#include <algorithm>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_to_answer_alone = 300ms;  // An idle writer ticks sooner.
constexpr io::Duration time_away_from_the_nearest = 10s;
constexpr io::Duration longest_gap_in_a_stream = 50ms;
constexpr io::Duration pause_after_trouble = 50ms;
// It doubles after each timeout, in case the link is narrow and the group huge.
constexpr io::Duration shortest_search = 1s;
constexpr int most_doublings = 4;

}  // namespace

void LogReader::stay_with(const io::Address& keeper) {
  if (std::exchange(present_, keeper) != keeper) return_at_ = io::after(time_away_from_the_nearest);
}

void LogReader::try_another_keeper() {
  if (keepers_.empty()) return;
  const size_t index = std::ranges::find(keepers_, present_) - keepers_.begin();
  stay_with(keepers_[(index + 1) % keepers_.size()]);
}

void LogReader::hurry() {
  is_hurried_ = true;
  changed_.notify();
}

Result<LogReader::Batch> LogReader::read(Lsn from) {
  const std::vector<io::Address> keepers = keepers_;
  if (keepers.empty()) return error(Code::unavailable, "no keeper is known");
  std::erase_if(links_, [&](const auto& link) { return std::ranges::count(keepers, link.first) == 0; });
  if (io::now() >= return_at_ || std::ranges::count(keepers, present_) == 0) present_ = keepers.front();

  Search search{from, io::after(shortest_search * (1 << timeouts_in_a_row_))};
  const io::Address first = present_;
  io::TaskGroup questions(environment_);
  questions.spawn([&] { keep_asking(first, search); });
  const auto has_groups = [&] { return !search.found.groups.empty(); };
  // To ask all for each batch of a stream would only open streams that nobody reads.
  if (links_.contains(first) && links_.at(first).is_streaming())
    changed_
        .wait_until(io::after(longest_gap_in_a_stream),
                    [&] { return has_groups() || search.has_met_trouble; })
        .ignore();
  const auto is_in_doubt = [&] { return has_groups() || search.has_met_trouble || is_hurried_; };
  changed_.wait_until(io::after(time_to_answer_alone), is_in_doubt).ignore();
  for (const io::Address& keeper : keepers) {
    if (!has_groups() && keeper != first) questions.spawn([&] { keep_asking(keeper, search); });
  }
  const Status waited = changed_.wait_until(search.deadline, has_groups);
  questions.cancel_and_join();
  for (auto& [keeper, link] : links_) {
    if (keeper != present_) link.end_stream();
  }

  timeouts_in_a_row_ = waited.ok() ? 0 : std::min(timeouts_in_a_row_ + 1, most_doublings);
  if (waited.ok()) return std::move(search.found);
  if (search.is_gone && !io::is_cancelled()) return error(Code::not_found, "the log at {} is freed", from);
  return waited;
}

void LogReader::keep_asking(const io::Address& keeper, Search& search) {
  KeeperLink& link = links_.try_emplace(keeper, environment_, cluster_, keeper).first->second;
  while (search.found.groups.empty() && io::now() < search.deadline) {
    Result<LogReply> reply = link.fetch_log({search.from}, search.deadline);
    const bool is_of_our_log = reply.ok() && reply->timeline == timeline_;  // LR1.
    if (is_of_our_log && !reply->is_gone) {
      if (reply->groups.empty() || !search.found.groups.empty()) continue;
      search.found = {std::move(reply->groups), reply->has_more};
      stay_with(keeper);
      return changed_.notify();
    }
    search.is_gone |= is_of_our_log;
    search.has_met_trouble = true;
    changed_.notify();
    if (!io::sleep_for(pause_after_trouble).ok()) return;
  }
}

}  // namespace spillway::storage
