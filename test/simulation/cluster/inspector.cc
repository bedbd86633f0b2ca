#include "inspector.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration look_interval = 100ms;
// A wrong Healthy is likeliest just after a change.
constexpr io::Duration shortest_pause = 2ms;
constexpr io::Duration longest_pause = 1s;

}  // namespace

Inspector::Inspector(io::Simulation& simulation, Cluster& cluster, const Truth& truth,
                     const Operator& the_operator, Bank& bank, Tally& tally)
    : cluster_(cluster),
      truth_(truth),
      operator_(the_operator),
      bank_(bank),
      tally_(tally),
      machine_(simulation.add_machine("inspector")) {
  cluster.give_credentials(machine_, io::Principal::administrator);
  machine_.start([this] { inspect(); });
  machine_.start([this] {
    while (io::sleep_for(look_interval).ok()) observe();
  });
}

void Inspector::observe() {
  Cluster::Nodes nodes = cluster_.nodes();
  std::erase_if(nodes, [&](const NodeMachine* node) {
    if (operator_.may_be_removing(*node)) known_nodes_.erase(node->name());
    return !known_nodes_.contains(node->name());
  });
  const Truth::Defects defects = truth_.defects(nodes);
  std::erase_if(to_be_noticed_at_, [&](const auto& entry) { return !defects.contains(entry.first); });
  for (const auto& [defect, patience] : defects) {
    if (to_be_noticed_at_.try_emplace(defect, bank_.time() + patience).second) found_defect_.notify();
  }
}

std::string Inspector::defect_overdue_at(io::Instant time) const {
  const auto found =
      std::ranges::find_if(to_be_noticed_at_, [&](const auto& entry) { return entry.second <= time; });
  return found == to_be_noticed_at_.end() ? "" : found->first;
}

void Inspector::inspect() {
  io::Random random(machine_.random());
  for (io::Duration pause = longest_pause;; pause = std::min(4 * pause, longest_pause)) {
    const Status woken = found_defect_.wait(io::after(random.between(0ms, pause)));
    if (woken.is(Code::cancelled)) return;
    if (woken.ok()) pause = shortest_pause;
    observe();
    const io::Instant asked_at = bank_.time();
    const auto is_known = [&](NodeMachine* node) { return known_nodes_.contains(node->name()); };
    if (defect_overdue_at(asked_at).empty() && std::ranges::all_of(cluster_.nodes(), is_known)) continue;
    // A node that starts, answers and dies between two looks is not running at either, in the same life.
    std::map<std::string, uint64_t> runs_before;
    for (const NodeMachine* node : cluster_.nodes()) runs_before[node->name()] = node->runs();
    cli::Target::run_on(machine_, cluster_.access(), [&](cli::Target& target) -> Status {
      ASSIGN_OR_RETURN(const cluster::Survey survey, target.survey());
      for (NodeMachine* node : cluster_.nodes()) {
        if (node->machine().is_up() || node->runs() == runs_before[node->name()]) continue;
        std::erase_if(to_be_noticed_at_,
                      [&](const auto& entry) { return entry.first.starts_with(node->name() + ","); });
      }
      observe();
      const std::string defect = defect_overdue_at(asked_at);
      if (!defect.empty()) ++tally_["askings of status amid a defect"];
      if (!defect.empty() && survey.health() == cluster::ClusterHealth::healthy)
        bank_.model().violate("S1: status says Healthy, but " + defect);
      for (const cluster::Finding& node : survey.nodes) {
        if (survey.is_serving() && node.is_well()) known_nodes_.insert(node.record.name);
      }
      return {};
    }).ignore();
  }
}

}  // namespace spillway::simulation
