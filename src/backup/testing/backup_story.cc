#include "backup/testing/backup_story.h"

#include "backup/blobs/directory_store.h"
#include "backup/node_hooks.h"
#include "backup/server/backup_server.h"
#include "page/apply.h"
#include "storage/common/location.h"

namespace spillway::backup {

using namespace std::chrono_literals;

std::string BackupStory::on_servers(const std::string& path) {
  return "spillway://server-0:7300,server-1:7300,server-2:7300" + path;
}

storage::NodeOptions with_hooks(storage::NodeOptions options) {
  options.backup_hooks = &node_hooks();
  return options;
}

storage::NodeOptions BackupStory::archiving_to(const std::string& archive) {
  storage::NodeOptions options = storage::SimulatedFleet::small_options();
  options.archive = archive;
  return with_hooks(options);
}

void BackupStory::tell(absl::FunctionRef<void(BackupStory&)> story, const storage::NodeOptions& options,
                       uint64_t seed) {
  io::Simulation simulation(seed);
  simulation.run([&] {
    BackupStory setting(simulation, options, seed);
    story(setting);
  });
}

BackupStory::BackupStory(io::Simulation& simulation, const storage::NodeOptions& options, uint64_t seed)
    : simulation_(simulation),
      objects_(seed),
      fleet_(simulation, with_hooks(options), connect_first_if_needed(options)),
      tool_(simulation.add_machine("tool", 3)) {
  for (size_t index = 0; index < server_count; ++index) {
    servers_.push_back(&simulation.add_machine(fmt::format("server-{}", index), 2));
    start_server(index);
  }
  objects_.connect(tool_);
  for (size_t node = 0; node < storage::SimulatedFleet::keeper_count; ++node)
    objects_.connect(fleet_.machine(node));
  storage::pass(10ms);
}

storage::SimulatedFleet::Prepare BackupStory::connect_first_if_needed(const storage::NodeOptions& options) {
  if (!storage::Location::names_bucket(options.archive)) return nullptr;
  return
      [this](io::Machine& machine, const storage::NodeOptions& own, const std::vector<io::Address>& keepers) {
        objects_.connect(machine);
        return storage::Node::create(machine, own, keepers);
      };
}

BackupStory::~BackupStory() {
  servers_.push_back(&tool_);
  for (io::Machine* machine : servers_) {
    machine->resume();
    machine->crash();
  }
}

void BackupStory::start_server(size_t index) {
  io::Machine& machine = server(index);
  machine.start([&machine] {
    const auto running = BackupServer::start(machine, {machine.name(), 7300}, "/srv");
    io::sleep_until(io::no_deadline).ignore();
  });
}

void BackupStory::wipe_server(size_t index) {
  server(index).crash();
  server(index).disk().wipe();
  start_server(index);
}

void BackupStory::append(absl::FunctionRef<std::string(storage::PageModel&)> make_group) {
  log::Tail& tail = fleet_.writer().tail();
  // This log holds about a second of writes, so it is full before an archiver has given up on a frozen
  // server.
  const io::Deadline deadline = io::after(10s);
  const auto reserve = [&] {
    for (;; storage::pass(100ms)) {
      Result<log::Tail::Reservation> reserved = tail.reserve(3 * page::page_bytes, io::after(10s));
      if (!reserved.status().is(Code::overloaded) || io::now() >= deadline) return reserved;
    }
  };
  log::Tail::Reservation reservation = must(reserve());
  fleet_.model().skip_to(tail.end());
  const std::string& group = groups_[tail.end()] = make_group(fleet_.model());
  tail.append(reservation, group);
}

void BackupStory::wait_until_durable() {
  CHECK_OK(fleet_.writer().tail().wait_durable(fleet_.model().end(), io::after(60s)));
}

void BackupStory::write(size_t groups) {
  io::Random& random = simulation_.random();
  for (size_t written = 1; written <= groups; ++written) {
    append([&](storage::PageModel& model) {
      const PageId victim{random.below(storage::SimulatedFleet::page_count)};
      const bool frees = random.chance(0.05) && model.pages().contains(victim);
      return frees ? model.free(victim) : model.change_at_random(storage::SimulatedFleet::page_count);
    });
    if (written % 20 == 0) storage::pass(10ms);
  }
  wait_until_durable();
}

void BackupStory::change(PageId id) {
  append([id](storage::PageModel& model) { return model.format(id, 100); });
  wait_until_durable();
}

void BackupStory::free(PageId id) {
  append([id](storage::PageModel& model) { return model.free(id); });
  wait_until_durable();
}

void BackupStory::write_redo_that_does_not_apply(PageId id) {
  append([id](storage::PageModel& model) { return model.change_that_does_not_apply(id); });
  wait_until_durable();
}

bool BackupStory::write_until(absl::FunctionRef<bool()> condition) {
  for (const io::Deadline deadline = io::after(2min); !condition(); storage::pass(5ms)) {
    if (io::now() > deadline) return false;
    write(2);
  }
  return true;
}

void BackupStory::write_until_log_is_freed(absl::FunctionRef<void()> write_some) {
  // No keeper may hold more than its limit.
  const Lsn far_enough = fleet_.model().end() + 3 * fleet_.options(0).log_limit_bytes / 2;
  while (fleet_.model().end() < far_enough) write_some();
}

void BackupStory::begin_backup(BackupOptions options) {
  options.cluster = fleet_.options(0).cluster;
  if (options.keepers.empty()) options.keepers = fleet_.keepers();
  options.layout = fleet_.options(0).layout;
  outcome_.reset();
  tool_.start([this, options] { outcome_ = take_backup(tool_, options, quietly); });
}

Result<BackupSummary> BackupStory::back_up_under_load(const BackupOptions& options) {
  begin_backup(options);
  CHECK(write_until([&] { return outcome_.has_value(); }));
  return outcome_.value();
}

Result<BackupSummary> BackupStory::back_up_at_rest(const BackupOptions& options) {
  begin_backup(options);
  while (!outcome_) storage::pass(1ms);
  return outcome_.value();
}

void BackupStory::undo_end(io::Machine& unlabelled, const std::string& directory) {
  CHECK_OK(unlabelled.disk().remove(path_in(directory, label_file_name)));
  for (io::Machine* machine : &unlabelled == &tool_ ? std::vector{&tool_} : servers_) {
    if (paths_on(*machine, directory).empty()) continue;
    CHECK_OK(machine->disk().replace_file(path_in(directory, unfinished_mark_name), ""));
  }
}

storage::PageModel BackupStory::model_at(Lsn position) const {
  std::map<PageId, page::Page> pages;
  for (auto group = groups_.begin(); group != groups_.lower_bound(position); ++group) {
    page::RecordReader records(group->second, group->first);
    while (const std::optional<page::Record> record = records.next()) {
      page::apply_or_quarantine(*record, pages[record->page]).ignore();
    }
  }
  storage::PageModel model(raw(position));
  model.skip_to(position);
  for (const auto& [id, page] : pages) {
    if (page.kind() != page::Kind::free) model.replace(page);
  }
  return model;
}

Result<RestorePoint> BackupStory::rebuild(const RestoreSource& source) {
  if (!tool_.is_up()) tool_.restart();
  return tool_.run([&]() -> Result<RestorePoint> {
    ASSIGN_OR_RETURN(const Destination backup, open_destination(tool_, source.backup, 10s));
    ASSIGN_OR_RETURN(const Destination archive,
                     open_destination(tool_, source.archive.empty() ? "/" : source.archive, 10s));
    ASSIGN_OR_RETURN(const OpenedBackup opened, open_backup(backup, backup.path));
    // With so little memory, redo is spilled again and again.
    const RebuildOptions options{storage::ShardSet::all(),
                                 source.archive.empty() ? nullptr : &archive,
                                 source.target,
                                 "/",
                                 16 * KiB,
                                 3};
    std::map<PageId, std::string> built;
    const auto take = [&](storage::ExtentId, const std::vector<std::string>& images) {
      for (const std::string& image : images) {
        if (!image.empty()) built[page::header_of_image(image).id] = image;
      }
      return Status();
    };
    ASSIGN_OR_RETURN(const RestorePoint point, rebuild_pages(tool_, opened.parts, options, take, quietly));

    std::map<PageId, std::string> expected;
    const storage::PageModel model = model_at(point.position);
    for (const auto& [id, page] : model.pages()) page.write_image(expected[id]);
    if (built == expected) return point;
    return error(Code::conflict, "{} pages were built, and they are not the {} that there were at {}",
                 built.size(), expected.size(), point.position);
  });
}

std::vector<std::string> BackupStory::paths_on(io::Machine& machine, std::string_view text) {
  std::vector<std::string> paths = machine.disk().paths();
  std::erase_if(
      paths, [&](const std::string& path) { return path.find(text) == std::string::npos || is_draft(path); });
  return paths;
}

uint64_t BackupStory::bytes_on(io::Machine& machine, std::string_view text) {
  const io::SimulatedDisk::Snapshot disk = machine.disk().snapshot();
  uint64_t bytes = 0;
  for (const std::string& path : paths_on(machine, text)) bytes += disk.files.at(path).size();
  return bytes;
}

}  // namespace spillway::backup
