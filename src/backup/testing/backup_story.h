// A fleet under load, a machine for the operator's commands, and some backup servers, in a simulation. It
// remembers all that it writes, so it can say what any backup must hold.
#pragma once

#include "backup/backup.h"
#include "backup/restore.h"
#include "backup/testing/simulated_objects.h"
#include "storage/testing/store_story.h"

namespace spillway::backup {

inline const ShowProgress quietly = [](const std::string&) {};

storage::NodeOptions with_hooks(storage::NodeOptions options);

class BackupStory {
 public:
  static constexpr size_t server_count = 3;

  // The same name on all servers.
  static std::string on_servers(const std::string& path);
  static storage::NodeOptions archiving_to(const std::string& archive);
  static void tell(absl::FunctionRef<void(BackupStory&)> story,
                   const storage::NodeOptions& options = storage::SimulatedFleet::small_options(),
                   uint64_t seed = 1);
  ~BackupStory();

  // Each waits until its redo is durable. Now and then the first frees a page too.
  void write(size_t groups);
  void change(PageId id);
  void free(PageId id);
  void write_redo_that_does_not_apply(PageId id);
  // Writes a little at a time. False if the condition does not hold within two minutes.
  bool write_until(absl::FunctionRef<bool()> condition);
  // Until no keeper has the log that is there now.
  void write_until_log_is_freed(absl::FunctionRef<void()> write_some);

  // Runs the command on the tool's machine, which is restarted if need be.
  void begin_backup(BackupOptions options);
  const std::optional<Result<BackupSummary>>& outcome() const { return outcome_; }
  Result<BackupSummary> back_up_under_load(const BackupOptions& options);
  Result<BackupSummary> back_up_at_rest(const BackupOptions& options);

  // Leaves a finished backup as if its command had died before that machine wrote its label.
  void undo_end(io::Machine& unlabelled, const std::string& directory);

  // Builds all pages, and compares them with what had been written up to the position that it reaches.
  Result<RestorePoint> rebuild(const RestoreSource& source);
  storage::PageModel model_at(Lsn position) const;

  // Of the files whose paths contain `text`.
  static std::vector<std::string> paths_on(io::Machine& machine, std::string_view text);
  static uint64_t bytes_on(io::Machine& machine, std::string_view text);

  io::Simulation& simulation() { return simulation_; }
  // The tool and the first keepers can call it.
  SimulatedObjects& objects() { return objects_; }
  storage::SimulatedFleet& fleet() { return fleet_; }
  io::Machine& tool() { return tool_; }
  io::Machine& server(size_t index) { return *servers_[index]; }
  void start_server(size_t index);
  // It comes back with an empty disk.
  void wipe_server(size_t index);

 private:
  BackupStory(io::Simulation& simulation, const storage::NodeOptions& options, uint64_t seed);
  storage::SimulatedFleet::Prepare connect_first_if_needed(const storage::NodeOptions& options);
  void append(absl::FunctionRef<std::string(storage::PageModel&)> make_group);
  void wait_until_durable();

  io::Simulation& simulation_;
  SimulatedObjects objects_;
  storage::SimulatedFleet fleet_;
  io::Machine& tool_;
  std::vector<io::Machine*> servers_;
  std::map<Lsn, std::string> groups_;
  std::optional<Result<BackupSummary>> outcome_;
};

}  // namespace spillway::backup
