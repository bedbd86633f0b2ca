#include "history.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "io/random.h"

namespace spillway::simulation {

std::string value_of(CommitId commit, PageId page) {
  io::Random random(commit * page_count + raw(page));
  const size_t longest = random.chance(0.1) ? 500 : 80;
  return fmt::format("{} {}", commit,
                     std::string(random.below(longest), static_cast<char>('a' + commit % 26)));
}

bool History::descends_from(CommitId later, CommitId earlier) const {
  while (later > earlier) later = at(later).parent;
  return later == earlier;
}

void History::show(CommitId id) {
  const auto [earlier, later] = std::minmax(id, latest_shown_);
  if (!descends_from(later, earlier)) {
    violate(fmt::format("commit {} was shown, and is lost after {}", earlier, later));
  }
  latest_shown_ = later;
}

void History::check_read(CommitId read, CommitId shown_before) {
  if (!descends_from(read, shown_before)) {
    violate(fmt::format("a read saw commit {}, after {} had been shown", read, shown_before));
  }
  show(read);
}

void History::violate(std::string what) {
  spdlog::critical("{}", what);
  if (violation_.empty()) violation_ = std::move(what);
}

}  // namespace spillway::simulation
