// One keeper's node, page store or backup server has been taken over, and some of what it sends is forged: to
// the primary, to other nodes and to the commands. That may make anything fail, but every node lives and
// every command ends. The first byte chooses the liar and what goes on, and the rest is a series of lies.
#include <spdlog/spdlog.h>

#include <bit>
#include <deque>

#include "backup/expiry.h"
#include "backup/testing/backup_story.h"
#include "backup/verify.h"
#include "forgery.h"
#include "fuzz.h"

namespace spillway {
namespace {

using namespace backup;
using namespace storage;

struct Lie {
  uint8_t stream;    // In the order in which they first appear.
  uint8_t occasion;  // From which message of that stream on, and whether only once.
  Forgery forgery;
};

class Liar {
 public:
  Liar(std::string host, Decoder in) : host_(std::move(host)) {
    while (lies_.size() < 4 && in.rest().size() >= sizeof(Lie)) lies_.push_back(in.get<Lie>());
  }

  io::Message alter(const io::Address& sender, io::Message message) {
    if (sender.host != host_) return message;
    // Messages of one type and about one size, which are replies or not, count as one stream.
    const Stream stream{sender.port == 7000 || sender.port == 7300, message.type,
                        std::bit_width(std::min<size_t>(message.payload.size(), 2048))};
    auto& [rank, count] = streams_.try_emplace(stream, streams_.size(), 0).first->second;
    for (const Lie& lie : lies_) {
      const size_t first = lie.occasion % 8 * (lie.occasion / 8 % 4) * (lie.occasion / 8 % 4);
      if (lie.stream % 16 != rank || count < first || (count > first && lie.occasion < 128)) continue;
      if (lie.stream >= 240) message.type ^= lie.forgery.value % 8;
      Bytes& part = !message.attachment.empty() && lie.stream >= 64 ? message.attachment : message.payload;
      std::string forged(part);
      lie.forgery.apply(forged);
      const std::vector<char>& kept = forgeries_.emplace_back(forged.begin(), forged.end());
      part = {kept.data(), kept.size()};
    }
    ++count;
    return message;
  }

 private:
  using Stream = std::tuple<bool, io::MessageType, size_t>;

  const std::string host_;
  std::vector<Lie> lies_;
  std::map<Stream, std::pair<size_t, size_t>> streams_;
  std::deque<std::vector<char>> forgeries_;  // Of their exact sizes, for the sanitizer.
};

std::optional<Liar> liar;

void run_command(BackupStory& story, const std::function<void(io::Machine&)>& command) {
  io::Wakeup ended;
  story.tool().start([&] {
    command(story.tool());
    ended.wake();
  });
  story.fleet().write(10).ignore();
  CHECK_OK(ended.wait(io::after(5min)));
}

void read_pages(PageClient& pages) {
  std::array<Lsn, 64> versions{};
  const auto page = std::make_unique<page::Page>();
  const std::array<page::PageRange, 1> ranges{{{PageId{0}, PageId{20}}}};
  pages.read_outlines({ranges, Lsn{8}, io::after(1s), [](PageId, std::span<const page::LeafOutline>) {}});
  if (!pages.read_versions(PageId{0}, Lsn{8}, versions, io::after(1s)).ok()) return;
  for (uint64_t id = 0; id < versions.size(); id += 8) {
    if (versions[id] != no_lsn)
      pages.read(PageId{id}, versions[id], *page, page::ReadPriority::demand, io::after(200ms)).ignore();
  }
}

void lead(io::Machine& machine, SimulatedFleet& fleet) {
  const ClusterId cluster = fleet.options(0).cluster;
  const auto writer = log::Writer::take_over(
      machine, {.cluster = cluster, .nodes = fleet.keepers(), .tail_bytes = 1 * MiB}, io::after(5s));
  if (!writer.ok()) return;
  PageClient pages(machine, cluster, (*writer)->nodes(), (*writer)->lineage());
  const Balancer balancer(machine, {.cluster = cluster}, **writer, pages);
  pass(300ms);
  read_pages(pages);
}

void back_up(BackupStory& story, bool is_incremental) {
  SimulatedFleet& fleet = story.fleet();
  const BackupOptions options{
      .cluster = fleet.options(0).cluster,
      .keepers = fleet.keepers(),
      .location = BackupStory::on_servers(is_incremental ? "/all/next" : "/all/first"),
      .layout = fleet.options(0).layout,
      .is_incremental = is_incremental,
      .copies = 2,
      .patience = 3s};
  run_command(story, [&](io::Machine& tool) { take_backup(tool, options, quietly).status().ignore(); });
}

void use_backup(io::Machine& tool, bool has_time) {
  const RestoreSource source{BackupStory::on_servers("/all/first"),
                             BackupStory::on_servers("/archive"),
                             {has_time ? io::wall_time() - 300ms : io::WallTime::max()}};
  const RestoreOptions restore{source, ClusterId{8}, {{{StoreRole::beside_keeper, {"tool", 7000}}, "/new"}}};
  restore_pages(tool, restore, quietly).status().ignore();
  for (const std::string& path : tool.disk().paths()) CHECK(path.starts_with("/new/"));
  if (!has_time) check_backup(tool, source, quietly).status().ignore();
  expire_backups(tool, {BackupStory::on_servers("/all"), source.archive}, quietly).status().ignore();
}

void play(BackupStory& story, uint8_t choice, Decoder lies) {
  SimulatedFleet& fleet = story.fleet();
  const auto begin_to_lie = [&](io::Machine& machine) { liar.emplace(machine.name(), lies); };
  const bool variant = choice / 8 % 2 == 1;
  CHECK_OK(fleet.write(20));
  switch (choice % 8) {
    case 0:  // An election, and the new primary's first steps.
      if (variant) fleet.crash(1);
      begin_to_lie(fleet.machine(0));
      return run_command(story, [&](io::Machine& tool) { lead(tool, fleet); });
    case 1:  // A keeper and its store catch up.
      fleet.machine(1).pause();
      CHECK_OK(fleet.write(60));
      fleet.add_keeper();
      fleet.fail_over();  // So that the primary cannot give that log.
      for (const size_t node : {1, 3})
        story.simulation().network().cut(fleet.address(node).host, fleet.address(2).host);
      begin_to_lie(fleet.machine(0));
      fleet.machine(1).resume();
      if (variant) fleet.writer().replace_node(fleet.address(2), fleet.address(3), io::after(2s)).ignore();
      fleet.write(40).ignore();
      return pass(500ms);
    case 2:  // Pages move to a new store.
      fleet.add_store();
      begin_to_lie(fleet.machine(variant ? 3 : 0));
      for (int step = 0; step < 6 && fleet.write(5).ok(); ++step) pass(400ms);
      return read_pages(fleet.pages());
    case 3:
      begin_to_lie(fleet.machine(0));
      return run_command(story, [&](io::Machine& tool) {
        const NodeOptions& options = fleet.options(0);
        verify_replicas(tool, options.cluster, fleet.keepers(), options.layout, quietly).status().ignore();
      });
    case 4:
    case 5:
      if (variant) back_up(story, false);
      begin_to_lie(choice % 8 == 4 ? fleet.machine(0) : story.server(0));
      return back_up(story, variant);
    default:
      back_up(story, false);
      fleet.write(10).ignore();
      pass(500ms);
      begin_to_lie(story.server(0));
      return run_command(story, [&](io::Machine& tool) { use_backup(tool, variant); });
  }
}

}  // namespace

// The linker puts the second in the place of Channel::receive(), which the first stands for.
Result<io::Message> receive_truth(io::Channel* channel, io::Deadline deadline) asm("__real_" RECEIVE_SYMBOL);
Result<io::Message> receive_lie(io::Channel* channel, io::Deadline deadline) asm("__wrap_" RECEIVE_SYMBOL);
Result<io::Message> receive_lie(io::Channel* channel, io::Deadline deadline) {
  Result<io::Message> message = receive_truth(channel, deadline);
  if (!message.ok() || !liar) return message;
  return liar->alter(channel->peer(), *message);
}

void fuzz(Bytes input) {
  Decoder in(input);
  const auto choice = in.get<uint8_t>();
  const auto story = [&](BackupStory& cluster) {
    spdlog::set_level(spdlog::level::off);
    play(cluster, choice, in);
  };
  BackupStory::tell(story,
                    BackupStory::archiving_to(choice % 8 >= 5 ? BackupStory::on_servers("/archive") : ""));
  liar.reset();
}

}  // namespace spillway
