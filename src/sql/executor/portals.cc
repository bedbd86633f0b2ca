#include "sql/executor/portals.h"

#include <utility>

#include "base/check.h"

namespace spillway::sql {

void Portals::Member::end() {
  if (is_live()) std::exchange(portals_, nullptr)->live_.erase(*this);
}

void Portals::add(Member& member) {
  member.end();
  member.portals_ = this;
  member.mark_ = Mark{++added_};
  live_.push_back(member);
}

void Portals::replace_youngest(Member& youngest, Member& successor) {
  CHECK(live_.last() == &youngest);
  youngest.end();
  add(successor);
  successor.mark_ = youngest.mark_;
}

void Portals::end_after(Mark mark) {
  while (!live_.empty() && live_.last()->mark_ > mark) live_.last()->end();
}

void Portals::end_all_but(const Execution& running) {
  for (Member* next = live_.first(); next != nullptr;) {
    Member* const member = std::exchange(next, next->next);
    if (&member->run.execution() != &running) member->end();
  }
}

bool Portals::any_reads(TreeId table) const {
  for (const Member* member = live_.first(); member != nullptr; member = member->next) {
    if (member->run.reads(table)) return true;
  }
  return false;
}

}  // namespace spillway::sql
