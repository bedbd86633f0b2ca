// A full backup, an incremental one and an archive, some of whose files or names have been forged, are
// checked, restored and expired. Each command ends, a restore writes only where it is told to, and a node can
// be started from what it has made. The input is a series of edits.
#include <spdlog/spdlog.h>

#include "backup/expiry.h"
#include "backup/testing/backup_story.h"
#include "forgery.h"
#include "fuzz.h"

namespace spillway {
namespace {

using namespace backup;
using namespace storage;
using Files = std::map<std::string, std::string>;

struct Edit {
  uint8_t family;
  uint8_t file;
  Forgery forgery;
};

void gather(io::Machine& machine, std::string_view folder, Files& files) {
  for (const std::string& path : BackupStory::paths_on(machine, folder))
    files[path] = must(machine.disk().read_file(path));
}

Files make_true_files() {
  Files files;
  const auto story = [&](BackupStory& cluster) {
    cluster.write(30);
    CHECK_OK(cluster.back_up_under_load({.location = "/backups/monday"}).status());
    cluster.write(10);
    CHECK_OK(cluster.back_up_under_load({.location = "/backups/tuesday", .is_incremental = true}).status());
    for (int term = 0; term < 3; ++term, pass(1s)) {
      if (term == 2) cluster.fleet().fail_over();
      cluster.write(10);
    }
    gather(cluster.tool(), "/backups/", files);
    for (size_t node = 0; node < 3; ++node) gather(cluster.fleet().machine(node), "/archive/", files);
  };
  BackupStory::tell(story, BackupStory::archiving_to("/archive"));
  return files;
}

void forge(const Edit& edit, Files& files) {
  constexpr std::array families = {"/label", "y/label",   "/plan",   "/pages-",
                                   "/redo-", "/archive/", "/history"};
  std::vector<std::string> paths;
  for (const auto& [path, content] : files) {
    if (path.find(families[edit.family % families.size()]) != std::string::npos) paths.push_back(path);
  }
  if (paths.empty()) return;
  std::string path = paths[edit.file % paths.size()];
  if (edit.family >= 224) {  // The numbers in its name.
    Files::node_type file = files.extract(path);
    const size_t name = path.rfind('/') + 1;
    path[name + edit.forgery.place % (path.size() - name)] = "0123456789abcdef"[edit.forgery.value % 16];
    files[path] = file.mapped();
    return;
  }
  // The frame of a backup's file stays as it is, and that leaves room for the body to grow.
  std::string& content = files[path];
  if (path.starts_with("/archive/")) return edit.forgery.apply(content);
  std::string body = content.substr(12, load<uint64_t>(content.data() + content.size() - 12));
  edit.forgery.apply(body);
  std::string framed = content.substr(0, 12) + body;
  framed.resize(io::align_up(framed.size() + 12) - 12);
  Encoder(framed).put(uint64_t{body.size()}).put(same_checksum({}, 0));
  content = framed;
}

void restore_and_start(io::Machine& machine, const RestoreSource& source) {
  NodeOptions options = SimulatedFleet::small_options();
  options.cluster = ClusterId{8};
  options.listen = {machine.name(), 7000};
  const std::vector<std::string> before = machine.disk().paths();
  const RestoreOptions restore{
      source, options.cluster, {{{StoreRole::beside_keeper, options.listen}, "/node/pages"}}, 16 * KiB};
  const Result<RestorePoint> point = restore_pages(machine, restore, quietly);
  for (const std::string& path : machine.disk().paths())
    CHECK(path.starts_with("/node/") || std::ranges::count(before, path) == 1);
  if (!point.ok() || !Node::create(machine, options, {options.listen}, point->position).ok()) return;
  const auto node = Node::start(machine, options);
  pass(300ms);
}

}  // namespace

void fuzz(Bytes input) {
  static const Files true_files = make_true_files();
  spdlog::set_level(spdlog::level::off);
  Files files = true_files;
  Decoder in(input);
  const auto choice = in.get<uint8_t>();
  for (size_t edits = 0; edits < 4 && in.rest().size() >= sizeof(Edit); ++edits) forge(in.get<Edit>(), files);

  io::Simulation simulation(1);
  simulation.run([&] {
    io::Machine& machine = simulation.add_machine("tool", Node::recommended_workers);
    machine.run([&] {
      for (const auto& [path, content] : files) {
        CHECK_OK(machine.disk().create_directories(path.substr(0, path.rfind('/'))));
        CHECK_OK(machine.disk().replace_file(path, content));
      }
      RestoreSource source{"/backups/tuesday", choice % 4 == 0 ? "" : "/archive"};
      if (choice % 4 == 1) source.target.until = io::wall_time() + choice * 20ms;
      source.target.accepts_archive_end = choice % 4 != 1;
      if (choice / 4 % 4 == 0) {
        const Status checked = check_backup(machine, source, quietly).status();
        CHECK(checked.ok() || files != true_files || choice % 4 == 1);
      }
      restore_and_start(machine, source);
      expire_backups(machine, {"/backups", "/archive"}, quietly).status().ignore();
    });
  });
}

}  // namespace spillway
