#include "storage/backup/backup.h"

#include "storage/testing/store_story.h"

namespace spillway::storage {
namespace {

const ShowProgress quietly = [](const std::string&) {};
constexpr ClusterId old_cluster{7};
constexpr ClusterId new_cluster{8};

NodeOptions archiving() {
  NodeOptions options = SimulatedFleet::small_options();
  options.archive = "/archive";
  return options;
}

// The backup goes to the disk of the story's machine. Returns the model as it was at each position.
BackupLabel back_up_under_load(io::Simulation& simulation, SimulatedFleet& fleet,
                               std::map<Lsn, PageModel>* past = nullptr) {
  std::optional<BackupLabel> label;
  io::TaskGroup backup(simulation.environment());
  backup.spawn(
      [&] {
        label = must(take_backup(simulation.environment(),
                                 {old_cluster, fleet.keepers(), "/backup", Layout::tiny()}, quietly));
      },
      io::StackSize::large);
  while (!label) {
    if (past != nullptr) past->insert_or_assign(fleet.model().end(), fleet.model());
    CHECK_OK(fleet.write(1));
    pass(10ms);
  }
  return *label;
}

// As if the nodes had shared a directory.
void gather_archives(io::Simulation& simulation, SimulatedFleet& fleet) {
  pass(1s);
  io::SimulatedDisk::Snapshot gathered = simulation.environment().disk().snapshot();
  for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
    io::SimulatedDisk::Snapshot disk = fleet.machine(node).disk().snapshot();
    gathered.directories.merge(disk.directories);
    gathered.files.merge(disk.files);
  }
  simulation.environment().disk().restore(gathered);
}

Result<Restored> restore(io::Environment& environment, RestoreSource source) {
  source.backup = "/backup";
  return restore_pages(environment, {source, new_cluster, {Node::pages_directory("/restored")}}, quietly);
}

void expect_to_restore(io::Simulation& simulation, const RestoreSource& source, const PageModel& expected) {
  NodeOptions node_options = SimulatedFleet::small_options();
  node_options.cluster = new_cluster;
  node_options.directory = "/restored";
  SimulatedFleet restored(
      simulation, node_options,
      [&](io::Machine& machine, const NodeOptions& node, const std::vector<io::Address>& nodes) -> Status {
        machine.disk().restore(simulation.environment().disk().snapshot());
        ASSIGN_OR_RETURN(const Restored pages, restore(machine, source));
        return Node::create(machine, node, nodes, pages.position);
      });
  restored.model() = expected;
  EXPECT_OK(restored.check_all_pages());
  EXPECT_OK(restored.write(2000));
  EXPECT_OK(restored.check_all_pages());
}

TEST(Backup, TakenUnderLoadItIsTheDatabaseAtOnePosition) {
  for (const size_t more_stores : {0, 3}) {
    with_fleet([&](io::Simulation& simulation, SimulatedFleet& fleet) {
      ASSERT_OK(fleet.write(3000));
      for (size_t added = 0; added < more_stores; ++added) fleet.add_store();
      ASSERT_TRUE(more_stores == 0 || fleet.settle_on(3 + more_stores));
      fleet.crash(2);

      const Lsn acknowledged = fleet.model().end();
      std::map<Lsn, PageModel> past;
      const BackupLabel label = back_up_under_load(simulation, fleet, &past);
      EXPECT_GT(label.position, acknowledged);
      expect_to_restore(simulation, {}, std::prev(past.upper_bound(label.position))->second);
    });
  }
}

TEST(Backup, AnyDamageOrAMissingLabelIsRefused) {
  with_fleet([](io::Simulation& simulation, SimulatedFleet& fleet) {
    ASSERT_OK(fleet.write(200));
    back_up_under_load(simulation, fleet);
    io::SimulatedDisk& disk = simulation.environment().disk();
    const io::SimulatedDisk::Snapshot intact = disk.snapshot();
    for (const std::string& path : disk.paths()) {
      disk.flip_bits(path, 20);
      EXPECT_CODE(restore(simulation.environment(), {}), Code::corrupt) << path;
      disk.restore(intact);
    }
    EXPECT_OK(restore(simulation.environment(), {}));
    ASSERT_OK(disk.remove("/backup/label"));
    EXPECT_CODE(restore(simulation.environment(), {}), Code::not_found);
  });
}

TEST(Backup, WithAnArchiveItRestoresToAChosenTimeThoughEachNodeWasAway) {
  with_fleet(
      [](io::Simulation& simulation, SimulatedFleet& fleet) {
        ASSERT_OK(fleet.write(500));
        const io::WallTime too_early = io::wall_time();
        back_up_under_load(simulation, fleet);
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) {
          fleet.crash(node);
          const Lsn left_at = fleet.model().end();
          ASSERT_TRUE(fleet.write_until([&] { return fleet.writer().checkpoint() > left_at + 512 * KiB; }));
          ASSERT_OK(fleet.start(node));
          ASSERT_TRUE(fleet.write_until([&] { return fleet.node(node).is_admitted(); }));
        }
        pass(200ms);
        const io::WallTime chosen = io::wall_time();
        const PageModel then = fleet.model();
        ASSERT_OK(fleet.write(500));
        gather_archives(simulation, fleet);

        expect_to_restore(simulation, {.archive = "/archive", .until = chosen}, then);
        EXPECT_CODE(restore(simulation.environment(), {.archive = "/archive", .until = too_early}),
                    Code::invalid_argument);
      },
      archiving());
}

TEST(Backup, AGapInTheArchiveIsNotTakenForItsEnd) {
  with_fleet(
      [](io::Simulation& simulation, SimulatedFleet& fleet) {
        back_up_under_load(simulation, fleet);
        ASSERT_OK(fleet.write(200));
        pass(1s);
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) fleet.crash(node);
        for (size_t node = 0; node < SimulatedFleet::keeper_count; ++node) ASSERT_OK(fleet.start(node));
        fleet.fail_over();
        ASSERT_OK(fleet.write(200));
        gather_archives(simulation, fleet);

        io::SimulatedDisk& disk = simulation.environment().disk();
        for (const std::string& path : disk.paths()) {
          if (!path.starts_with("/archive") || !path.ends_with("/0000000000000000")) continue;
          disk.flip_bits(path, must(disk.read_file(path)).size() - 1);  // The backup ended before this.
        }
        EXPECT_CODE(restore(simulation.environment(), {.archive = "/archive"}), Code::corrupt);
      },
      archiving());
}

}  // namespace
}  // namespace spillway::storage
