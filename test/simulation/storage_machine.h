// StorageMachine runs a real storage node on a simulated machine, and remembers what has been done to
// its disk.
#pragma once

#include "io/sim/machine.h"
#include "storage/node.h"

namespace spillway::simulation {

class StorageMachine {
 public:
  StorageMachine(io::Machine& machine, storage::NodeOptions options)
      : machine_(machine), options_(std::move(options)) {}

  io::Machine& machine() { return machine_; }
  const io::Address& address() const { return options_.listen; }

  void create(const std::vector<io::Address>& members);
  void start_if_down();
  void crash();
  // With a write under way, if it soon begins one. That write lands when the next process may be running.
  void kill_in_a_write(io::Random& random);
  bool is_admitted() const { return node_ != nullptr && machine_.is_up() && node_->is_admitted(); }
  bool keeps_log() const { return options_.keepers.empty(); }
  // With all the shards that it holds.
  bool has_checkpointed(Lsn position) const;
  const Status& failure_to_start() const { return failure_to_start_; }
  void set_flusher_paused(bool paused);
  uint64_t log_bytes_on_disk();

  // Whether it may lack something that it once confirmed. The protocol allows a minority of these.
  bool is_faulty();
  // It is faulty, and has lost its id since it was last seen with its vote.
  bool may_lack_its_seat() { return is_faulty() && has_lost_its_id_; }
  // Since it was seen with its vote, whatever it says of itself by now, and on a sound disk.
  bool has_stayed_up() { return !is_faulty() && has_voted_in_this_life_ && machine_.is_up(); }
  void restart_on_trust();
  void back_up() { backup_ = {machine_.disk().snapshot(), is_damaged_}; }
  void roll_back();
  void wipe();
  void damage(io::Random& random);
  void make_log_unreadable_in_places(io::Random& random);
  // Until the disk is wiped or rolled back, or this is called with zero.
  void lose_writes_to_log(double share);

 private:
  struct Backup {
    io::SimulatedDisk::Snapshot disk;
    bool is_damaged = false;
  };

  void restore(const Backup& backup);

  io::Machine& machine_;
  const storage::NodeOptions options_;
  storage::Node* node_ = nullptr;
  bool is_running_ = false;
  Status failure_to_start_;
  Backup backup_;
  NodeId last_id_ = no_node;
  bool has_lost_its_id_ = false;
  bool has_voted_in_this_life_ = false;
  bool is_to_be_trusted_ = false;
  bool has_forgotten_ = false;
  bool is_damaged_ = false;  // Damage may lie unnoticed for as long as the disk lasts.
};

}  // namespace spillway::simulation
