#include "world.h"

#include <spdlog/spdlog.h>

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster{42};
constexpr log::Timing timing{.lease = 200ms, .absence = 200ms, .heartbeat = 25ms, .silence = 500ms};
constexpr size_t faults_per_run = 30;
constexpr size_t max_page_stores = 4;
constexpr io::Duration time_to_heal = 60s;

}  // namespace

Outcome run_seed(uint64_t seed, Pages pages) {
  io::Simulation simulation(seed);
  Outcome outcome;
  simulation.run([&] { outcome = World(simulation, pages).run(); });
  return outcome;
}

World::World(io::Simulation& simulation, Pages pages)
    : simulation_(simulation),
      network_(simulation.network()),
      random_(simulation.random().next()),
      pages_(pages),
      member_count_(random_.chance(0.2) ? 5 : 3),
      node_options_{.cluster = cluster,
                    .directory = "/data",
                    .log_limit_bytes = 64 * KiB << random_.below(3),
                    .timing = timing,
                    .log_cache_bytes = random_.below(8 * KiB),
                    .store_buffer_bytes = 32 * KiB << random_.below(3),
                    .layout = storage::Layout::tiny()} {
  log::WriterOptions writer_options{
      .cluster = cluster, .tail_bytes = 16 * KiB << random_.below(2), .timing = timing};
  if (pages == Pages::spread) {
    // The placement is a large record, and the few pages should fall into many shards.
    writer_options.tail_bytes *= 2;
    node_options_.log_limit_bytes *= 2;
    node_options_.layout.extent_pages = 2;
  }
  while (nodes_.size() < member_count_) writer_options.nodes.push_back(add_node().address());
  for (StorageMachine& node : nodes_) node.create(writer_options.nodes);
  record_.entry.membership.voters = writer_options.nodes;
  writer_options.known_keepers.record = &record_;
  for (const char* name : {"primary-0", "primary-1"}) {
    primaries_.emplace_back(simulation.add_machine(name), writer_options, history_).start();
  }
  if (pages == Pages::spread) {
    for (Primary& primary : primaries_) primary.balance_pages();
    add_page_store();
  }
}

World::~World() {
  for (Primary& primary : primaries_) crash_primary(primary);
  for (StorageMachine& node : nodes_) node.crash();
}

StorageMachine& World::add_node() {
  io::Machine& machine =
      simulation_.add_machine(fmt::format("storage-{}", nodes_.size()), 1 + random_.below(3));
  node_options_.listen = {machine.name(), 7000};
  return nodes_.emplace_back(machine, node_options_);
}

void World::add_page_store() {
  if (nodes_.size() >= member_count_ + max_page_stores) return;
  for (size_t member = 0; member < member_count_; ++member) {
    node_options_.keepers.push_back(nodes_[member].address());
  }
  add_node().start_if_down();
  node_options_.keepers.clear();
}

void World::crash_primary(Primary& primary) {
  primary.machine().resume();
  primary.machine().crash();
}

Outcome World::run() {
  choose_faults();
  heal();
  for (size_t count = 0; count < faults_per_run && history_.violation().empty(); ++count) {
    // Faults come both in the middle of a recovery and after it.
    io::sleep_for(random_.between(0ms, random_.chance(0.4) ? 3ms : 350ms)).ignore();
    inflict_a_fault();
    for (StorageMachine& node : nodes_) {
      if (node.log_bytes_on_disk() > node_options_.log_limit_bytes) {
        history_.violate("the log is over its limit");
      }
    }
  }
  Outcome outcome;
  if (history_.violation().empty()) {
    if (const Status healed = check_that_it_has_healed(outcome); !healed.ok()) {
      history_.violate(healed.to_string());
    }
  }
  outcome.violation = history_.violation();
  outcome.commits = history_.next_id() - 1;
  outcome.fingerprint = simulation_.random().next() ^ io::now().time_since_epoch().count();
  return outcome;
}

void World::heal() {
  record_.is_down = false;
  network_.heal();
  for (StorageMachine& node : nodes_) {
    io::Machine& machine = node.machine();
    network_.slow_down(machine.name(), {});
    machine.resume();
    machine.disk().set_delay({20us, 300us});
    machine.disk().set_capacity(TiB);
    node.lose_writes_to_log(0);
    node.set_flusher_paused(false);
    node.start_if_down();
  }
  for (Primary& primary : primaries_) {
    network_.slow_down(primary.machine().name(), {});
    primary.machine().resume();
    if (!primary.machine().is_up()) primary.start();
  }
}

// The one case in which the log need not go on by itself (promise H3): no majority of the keepers has stayed
// up, and one has lost its disk, or the record has been down ever since the log was made.
void World::give_operators_word_if_needed() {
  const log::Membership& members = record_.entry.membership;
  const auto is_member = [&](const StorageMachine& node) {
    return node.keeps_log() && (members.voters.empty() || members.contains(node.address()));
  };
  const bool has_record = record_.entry.revision > 0;
  if (has_record && std::ranges::none_of(nodes_, [&](StorageMachine& node) {
        return is_member(node) && node.may_lack_its_seat();
      }))
    return;
  const auto votes = [&](const io::Address& seat) {
    StorageMachine& node = *std::ranges::find(nodes_, seat, &StorageMachine::address);
    return node.is_admitted() || node.has_stayed_up();
  };
  if (!members.voters.empty() && members.majority(votes)) return;
  for (StorageMachine& node : nodes_) {
    if (is_member(node) && !node.is_faulty() && !node.is_admitted()) node.restart_on_trust();
  }
}

Status World::check_that_it_has_healed(Outcome& outcome) {
  const io::Deadline deadline = io::after(time_to_heal);
  const CommitId first_after_healing = history_.next_id();
  io::Instant operator_looks_at = io::after(time_to_heal / 6);
  const auto calmly = [&](auto check) {
    for (;; io::sleep_for(20ms).ignore()) {
      heal();  // A sync that was made to fail may come only now.
      if (io::now() >= operator_looks_at) {
        give_operators_word_if_needed();
        operator_looks_at = io::after(time_to_heal / 6);
      }
      if (Status status = check(); status.ok() || io::now() >= deadline) return status;
    }
  };
  RETURN_IF_ERROR(calmly([&] {
    for (StorageMachine& node : nodes_) RETURN_IF_ERROR(node.failure_to_start());
    return history_.latest_shown() >= first_after_healing ? Status()
                                                          : error(Code::timed_out, "nothing commits");
  }));
  for (Primary& primary : primaries_) primary.stop_writing();
  return calmly([&] { return check_every_member(outcome); });
}

// The members are listed afresh on each attempt, since a replacement may finish only now.
Status World::check_every_member(Outcome& outcome) {
  const auto leader =
      std::ranges::find_if(primaries_, [](Primary& primary) { return primary.writer() != nullptr; });
  if (leader == primaries_.end()) return error(Code::unavailable, "nobody leads");
  outcome.epochs = raw(leader->writer()->epoch());
  const log::Members members = leader->writer()->nodes();
  for (const StorageMachine& node : nodes_) {
    if (!log::includes(members, node.address())) continue;
    if (!node.is_admitted()) return error(Code::timed_out, "{} has not rejoined", node.address());
    if (pages_ == Pages::spread) continue;
    RETURN_IF_ERROR(leader->check_node(node.address(), io::after(1s)).with_context(node.address().host));
  }
  return pages_ == Pages::spread ? check_every_copy(*leader) : Status();
}

Status World::check_every_copy(Primary& leader) {
  const storage::SharedPlacement placement = leader.placement();
  if (!placement || !placement->is_spread()) return error(Code::timed_out, "the pages are not spread");
  std::map<io::Address, std::vector<PageId>> pages_of;
  for (PageId page{}; raw(page) < page_count; page = page + 1) {
    const storage::Placement::Holders& holders = placement->shards[placement->shard_of_page(page)];
    if (holders.is_moving() || holders.current.size() != storage::copies_per_shard) {
      return error(Code::timed_out, "page {} has not come to rest on three nodes", page);
    }
    for (const io::Address& holder : placement->addresses(holders.current)) pages_of[holder].push_back(page);
  }
  for (const auto& [holder, pages] : pages_of) {
    RETURN_IF_ERROR(leader.check_pages(holder, pages, io::after(1s)).with_context(holder.host));
  }
  return {};
}

}  // namespace spillway::simulation
