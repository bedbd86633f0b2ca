#include "cluster/election/fitness.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "io/channel/channel.h"
#include "io/tasks/signal.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration time_between_tests = std::chrono::seconds(1);
constexpr io::Duration time_between_tests_while_unfit = std::chrono::milliseconds(200);

bool hold_every_page(const std::set<io::Address>& stores, const storage::SharedPlacement& placement) {
  storage::StoreSet places;
  for (const io::Address& store : stores) {
    if (const std::optional<size_t> place = placement->index_of(store)) places.insert(*place);
  }
  return std::ranges::none_of(placement->shards, [&](const storage::Placement::Holders& holders) {
    return (holders.current & places).empty();
  });
}

}  // namespace

// A successor that is slower would be outrun by its rivals.
Status Fitness::check() { return check_within(Election::short_question_limit); }

Status Fitness::check_within(io::Duration limit) {
  RETURN_IF_ERROR(log::check_could_win(environment_, cluster_, election_.storage_nodes(), io::after(limit),
                                       election_.known_keepers()));
  return check_reaches_pages(storage::SharedPlacement(placement_), io::after(limit));
}

Status Fitness::check_reaches_pages(const storage::SharedPlacement& placement, io::Deadline deadline) const {
  if (!placement) return {};
  std::set<io::Address> reached;
  std::set<io::Address> silent;
  io::Signal answered;
  io::TaskGroup calls(environment_);
  for (const storage::Placement::Store& store : placement->stores) {
    if (store.is_vacant()) continue;
    silent.insert(store.identity.address);
    calls.spawn([&, address = store.identity.address] {
      if (!io::Channel::connect(environment_, address, cluster_, io::Service::pages, deadline).ok()) return;
      reached.insert(silent.extract(address));
      answered.notify();
    });
  }
  if (answered.wait_until(deadline, [&] { return hold_every_page(reached, placement); }).ok()) return {};
  return error(Code::unavailable, "some pages are only on storage nodes that it cannot reach, among {}",
               fmt::join(silent, ", "));
}

void Fitness::watch() {
  do {
    last_outcome_ = check_within(Election::long_question_limit);
    failures_in_a_row_ = last_outcome_.ok() ? 0 : failures_in_a_row_ + 1;
  } while (io::sleep_for(last_outcome_.ok() ? time_between_tests : time_between_tests_while_unfit).ok());
  failures_in_a_row_ = 0;
}

std::string Fitness::trouble() const {
  return failures_in_a_row_ < 2 ? "" : fmt::format("could not lead: {}", last_outcome_.message());
}

}  // namespace spillway::cluster
