// The file `keepers` holds a CRC-32C (4), the format version (4) and a log::Recollection. Without it a store
// only proves less, so one that cannot be read is passed over.
#include "storage/feed/log_witness.h"

#include "base/checksum.h"
#include "log/protocol/encoding.h"
#include "log/protocol/known_keepers.h"

namespace spillway::storage {
namespace {

constexpr uint32_t keepers_file_version = 1;
constexpr io::Duration rest_after_a_failed_save = std::chrono::seconds(5);

std::string to_keepers_file(const log::Recollection& memory) {
  const std::string content = std::string(bytes_of(keepers_file_version)) + log::encode(memory);
  return std::string(bytes_of(crc32c(content))) + content;
}

log::Recollection load_keepers_file(io::Disk& disk, const std::string& path) {
  const Result<std::string> file = disk.read_file(path);
  if (!file.ok()) return {};
  Decoder in(*file);
  const auto checksum = in.get<uint32_t>();
  if (checksum != crc32c(in.rest()) || in.get<uint32_t>() != keepers_file_version) return {};
  const Result<log::Recollection> memory = log::decode<log::Recollection>(in.rest(), path);
  return memory.ok() ? *memory : log::Recollection();
}

}  // namespace

LogWitness::LogWitness(io::Environment& environment, ClusterId cluster, const std::string& node_directory,
                       const Provenance& provenance, std::function<log::Members()> keepers)
    : environment_(environment),
      cluster_(cluster),
      path_(node_directory + "/keepers"),
      provenance_(provenance),
      keepers_(std::move(keepers)),
      memory_(load_keepers_file(environment.disk(), path_)),
      testifier_(environment, cluster,
                 {.keepers = [this] { return audience(); },
                  .testimony = [this] { return log::Testimony{recollection()}; },
                  .on_answer = [this](const log::Recollection& of_keeper) { learn(of_keeper); }}),
      saving_(environment) {
  saving_.spawn([this] { keep_saving(); });
}

log::Recollection LogWitness::recollection() const {
  const log::TimelinePoint& point = provenance_.point();
  // The pages may have been emptied, or restored, while the file stayed.
  log::Recollection known = memory_.durable.history == point.history ? memory_ : log::Recollection();
  known.durable = point;
  for (const log::TimelineId id : provenance_.lineage().overrides()) {
    if (std::ranges::count(known.overrides, id) == 0) known.overrides.push_back(id);
  }
  return known;
}

log::Members LogWitness::audience() const {
  log::Members all = keepers_();
  for (const io::Address& voter : memory_.keepers.voters) {
    if (!log::includes(all, voter)) all.push_back(voter);
  }
  return all;
}

void LogWitness::learn(const log::Recollection& of_keeper) {
  const log::TimelineId timeline = of_keeper.durable.timeline;
  // A keeper that has just adopted the writer of a fork still shows a durable point on our timeline.
  if (!of_keeper.has_committed || timeline != provenance_.point().timeline) return;
  const bool is_news = of_keeper.keepers.is_newer_than(memory_.keepers) ||
                       (timeline != memory_.durable.timeline && of_keeper.keepers != memory_.keepers);
  if (!is_news || of_keeper.keepers.voters.empty() ||
      !log::MembershipCheck({}, cluster_, environment_.credentials().keyring).is_proven(of_keeper.keepers))
    return;  // LW1.
  memory_ = of_keeper;
  memory_.has_committed = false;  // The word of one keeper.
  has_news_.wake();
}

void LogWitness::keep_saving() {
  while (has_news_.wait(io::no_deadline).ok()) {  // Unbounded: it waits for work.
    has_news_.reset();
    while (!environment_.disk().replace_file(path_, to_keepers_file(memory_)).ok()) {
      if (!io::sleep_for(rest_after_a_failed_save).ok()) return;
    }
  }
}

bool LogWitness::are_pages_given_up_by(const io::Address& keeper) {
  const Result<log::Recollection> its = testifier_.tell(keeper);
  if (!its.ok() || its->keepers.voters.empty()) return false;
  const log::Recollection own = recollection();
  if (!own.is_of_history(its->keepers, its->durable.history)) return true;
  // Without a memory it cannot tell a later override from one of its own past. And the word for former
  // keepers may have been meant for a copy that runs elsewhere.
  const auto is_still_a_voter = [&](const io::Address& seat) { return own.keepers.has_vote(seat); };
  return own.is_overridden_by(its->overrides) && std::ranges::any_of(its->keepers.voters, is_still_a_voter);
}

}  // namespace spillway::storage
