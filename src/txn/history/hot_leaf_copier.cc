#include "txn/history/hot_leaf_copier.h"

#include <algorithm>
#include <bit>

#include "io/tasks/preemption.h"
#include "io/tasks/priority.h"
#include "log/groups.h"

namespace spillway::txn {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_between_rounds = 20ms;
constexpr io::Duration time_between_idle_rounds = 100ms;
constexpr io::Duration longest_fetch_of_a_round = 500ms;
constexpr size_t heat_counters = 64 * KiB;
constexpr size_t counted_bytes_per_read = 64 * KiB;
constexpr size_t most_counted_bytes_of_a_round = 4 * MiB;
constexpr size_t most_images_of_a_round = 32;
// A leaf that fills up at once, as under appends, is done with before it could be copied.
constexpr uint32_t rounds_of_lasting_heat = 2;
// Leaves that change more seldom would only wear down the others' counts.
constexpr uint64_t most_bytes_between_hot_records = 256 * MiB;
// Undoing so many bytes of edits takes as long as reading one more record.
constexpr size_t edit_bytes_per_heat = 256;

}  // namespace

HotLeafCopier::HotLeafCopier(io::Environment& environment, const log::TailView& tail, pool::BufferPool& pool,
                             Snapshots& snapshots, CacheSpace& space, LeafImages& images)
    : tail_(tail), pool_(pool), snapshots_(snapshots), space_(space), images_(images), tasks_(environment) {
  tasks_.spawn_on(environment.worker_count() / 2, [this] { run(); });
}

void HotLeafCopier::run() {
  const uint64_t age_of_old_snapshots_bytes = tail_.capacity_bytes() / 16;
  Lsn seen = tail_.end();
  while (io::sleep_for(images_.has_sets() ? time_between_rounds : time_between_idle_rounds).ok()) {
    const Lsn end = tail_.end();
    if (!images_.has_sets() && end - seen < age_of_old_snapshots_bytes / 4) continue;
    images_.follow(snapshots_, back_from(end, age_of_old_snapshots_bytes), end, space_);
    const Lsn from = std::exchange(seen, end);
    if (!images_.has_sets()) {
      std::vector<HeatCounter>().swap(counters_);
    } else if (from < end) {
      const io::BackgroundScope gives_way;
      counters_.resize(heat_counters);
      ++round_;
      count_records(from, end).ignore();  // HC1.
      copy_hottest();
    }
  }
}

Status HotLeafCopier::count_records(Lsn from, Lsn to) {
  btree::TailHistory log(tail_);
  const auto read = [&log](Lsn at, std::span<char> out) { return log.read(at, out); };
  std::string groups;
  for (const Lsn enough = std::min(to, from + most_counted_bytes_of_a_round); from < enough;
       from += groups.size()) {
    RETURN_IF_ERROR(log::read_whole_groups(read, from, to, counted_bytes_per_read, groups));
    page::RecordReader reader(groups, from);
    while (const std::optional<page::Record> record = reader.next()) {
      count(*record);
      RETURN_IF_ERROR(io::preemption_point());
    }
  }
  return {};
}

void HotLeafCopier::count(const page::Record& record) {
  if (!page::holds_edits(record.kind) || record.root == no_root ||
      record.previous + most_bytes_between_hot_records < record.lsn) {
    return;
  }
  HeatCounter& counter = counters_[raw(record.page) % heat_counters];
  if (counter.leaf != record.page) {
    if (counter.heat > 0 && --counter.heat > 0) return;  // HC2.
    counter = {.leaf = record.page, .first_round = round_};
  }
  const uint32_t before = counter.heat;
  counter.heat += 1 + static_cast<uint32_t>(record.payload.size() / edit_bytes_per_heat);
  if (counter.heat / LeafImages::least_heat == before / LeafImages::least_heat ||
      round_ - counter.first_round < rounds_of_lasting_heat) {
    return;
  }
  // A tree whose root has left the cache is hot no longer, and only storage could vouch for its leaves (S2).
  if (!pool_.try_shared(PageId{raw(record.root)})) return;
  // By a merge, the leaf may have gained keys that have no image, and that no record names.
  const bool has_doubled = std::bit_width(counter.heat) > std::bit_width(before);
  Decoder edits(record.payload);
  const std::optional<page::Edit> edit = page::read_edit(edits);
  if (has_doubled ? images_.accepts(counter.heat)
                  : edit && images_.lacks(record.root, edit->key, counter.heat))
    wanted_[record.page] = counter.heat;
}

// The others will be wanted again if they stay hot.
void HotLeafCopier::copy_hottest() {
  std::vector<std::pair<uint32_t, PageId>> leaves;
  for (const auto& [id, heat] : std::exchange(wanted_, {})) leaves.emplace_back(heat, id);
  std::ranges::sort(leaves, std::greater());
  leaves.resize(std::min(leaves.size(), most_images_of_a_round));

  const io::Deadline deadline = io::after(longest_fetch_of_a_round);
  for (const auto& [heat, id] : leaves) pool_.prefetch(id, pool::Need::scan());
  for (const auto& [heat, id] : leaves) {
    io::preemption_point(/*steps=*/50).ignore();
    const Result<pool::SharedPage> leaf = pool_.await_shared(id, pool::Need::scan(), deadline);
    if (leaf.ok() && (*leaf)->is_leaf()) images_.add(**leaf, heat);
  }
  images_.flush();
}

}  // namespace spillway::txn
