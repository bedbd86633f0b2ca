#include "storage_machine.h"

#include "base/check.h"
#include "io/one_time_flag.h"
#include "log/keeper/replica.h"

namespace spillway::simulation {

void StorageMachine::create(const std::vector<io::Address>& members) {
  CHECK_OK(machine_.run([&] { return storage::Node::create(machine_, options_, members); }));
  back_up();
}

void StorageMachine::start_if_down() {
  if (is_running_ && machine_.is_up()) return;
  crash();
  is_running_ = true;
  machine_.start([this] {
    storage::NodeOptions options = options_;
    options.trust_disk = std::exchange(is_to_be_trusted_, false);
    const Result<std::unique_ptr<storage::Node>> node = storage::Node::start(machine_, options);
    failure_to_start_ = node.status();
    if (node.ok()) {
      node_ = node->get();
      has_lost_its_id_ |= last_id_ == no_node ? has_forgotten_ || is_damaged_ : node_->id() != last_id_;
      last_id_ = node_->id();
      if (options.trust_disk)
        machine_.disk().remove(io::confirmation_path(options.directory, storage::trust_flag)).ignore();
      io::sleep_until(io::no_deadline).ignore();
      node_ = nullptr;
    }
    is_running_ = false;
  });
}

void StorageMachine::crash() {
  has_voted_in_this_life_ = false;
  machine_.resume();
  machine_.crash();
}

void StorageMachine::restart_on_trust() {
  crash();
  is_to_be_trusted_ = true;
  start_if_down();
}

void StorageMachine::kill_in_a_write(io::Random& random) {
  using namespace std::chrono_literals;
  machine_.disk().set_hung(true);
  io::sleep_for(20ms).ignore();
  machine_.kill_process(random.between(10ms, 1500ms));
  machine_.disk().set_hung(false);
}

void StorageMachine::set_flusher_paused(bool paused) {
  if (node_ != nullptr) node_->set_flusher_paused(paused);
}

uint64_t StorageMachine::log_bytes_on_disk() {
  const auto is_segment = [](const std::string& path) {
    return path.ends_with(".log") || path.ends_with(".spare");
  };
  return std::ranges::count_if(machine_.disk().paths(), is_segment) *
         log::Replica::empty_state({.limit_bytes = options_.log_limit_bytes}, {}).segment_bytes;
}

bool StorageMachine::has_checkpointed(Lsn position) const {
  if (!is_admitted()) return false;
  const storage::StoreFigures figures = node_->store_figures();
  return figures.unsound_shards == 0 && figures.checkpoint >= position;
}

bool StorageMachine::is_faulty() {
  if (is_admitted()) {
    has_forgotten_ = false;
    has_lost_its_id_ = false;
    has_voted_in_this_life_ = true;
  }
  return has_forgotten_ || is_damaged_;
}

void StorageMachine::restore(const Backup& backup) {
  crash();
  machine_.disk().restore(backup.disk);
  lose_writes_to_log(0);
  has_forgotten_ = true;
  is_damaged_ = backup.is_damaged;
}

void StorageMachine::roll_back() { restore(backup_); }
void StorageMachine::wipe() { restore({}); }

void StorageMachine::damage(io::Random& random) {
  const std::vector<std::string> paths = machine_.disk().paths();
  for (uint64_t flips = 1 + random.below(30); flips > 0 && !paths.empty(); --flips) {
    is_damaged_ |= machine_.disk().flip_random_bit(paths[random.below(paths.size())]);
  }
}

void StorageMachine::make_log_unreadable_in_places(io::Random& random) {
  for (const auto& [path, content] : machine_.disk().snapshot().files) {
    if (!path.ends_with(".log") || content.size() == 0 || random.chance(0.5)) continue;
    machine_.disk().make_unreadable(path, random.below(content.size()));
    is_damaged_ = true;
  }
}

void StorageMachine::lose_writes_to_log(double share) {
  machine_.disk().lose_writes(".log", share);
  is_damaged_ |= share > 0;
}

}  // namespace spillway::simulation
