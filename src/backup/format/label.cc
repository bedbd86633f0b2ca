// The files of one part of a backup:
//
//   File                    Holds                                    Written
//   unfinished              The birth of the part's directory (4),   First
//                           if that is known. It is removed once
//                           all parts have their labels
//   plan                    The backup's random id, the cluster,     Second
//                           the layout, which part this is, the
//                           number of copies, the position at which
//                           it began, and the id and name of its
//                           base. A part whose machine had lost the
//                           base names none, and has all its pages
//   pages-<extent>-<as of>  A piece: the pages of one extent, with   As each is copied
//                           every change before the position as of,
//                           and perhaps later ones
//   redo-<start>-<end>      A segment: the part's redo from that     Every 5 s or 32 MiB
//                           stretch of the log
//   history                 The point in the log's history that the  Before the first segment of each
//                           part has reached, so that it is not      timeline, and before each piece that is
//                           resumed in another                       ahead of it
//   label                   The plan, the position and the time at   Last
//                           which the backup ends, its size, the
//                           names of all pieces and segments, the
//                           log's lineage, the latest tick, the
//                           keepers' addresses, the cluster's
//                           directory if up made it, the signed
//                           head, and the birth of the part's
//                           directory
//   expired                 Nothing. It marks a backup that is       By expire-backups
//                           about to be removed
//   outlived-<start>-<id>   Nothing. It is the tombstone of another  By expire-backups
//     -<directory>          backup
#include "backup/format/label.h"

#include <algorithm>
#include <charconv>

#include "backup/format/backup_file.h"
#include "backup/format/fields.h"
#include "backup/format/label_upgrade.h"

namespace spillway::backup {
namespace {

// A restore builds a store with it. Each image must fit in a block, and so must the index of a whole extent.
bool is_usable(const storage::Layout& layout) {
  constexpr uint32_t most_index_bytes_per_page = 64;
  return layout.block_bytes % io::block_size == 0 &&
         layout.block_bytes >= storage::Layout::tiny().block_bytes &&
         layout.block_bytes <= storage::Layout().block_bytes && layout.extent_pages > 0 &&
         layout.extent_pages <= layout.block_bytes / most_index_bytes_per_page;
}

// BL2, as far as the label shows it.
bool is_consistent(const BackupLabel& label) {
  if (label.segments.empty() || label.segments.back().end < label.position) return false;
  const auto has_gap = [](const SegmentName& one, const SegmentName& next) { return one.end != next.start; };
  const auto is_misplaced = [](const PieceName& one, const PieceName& next) {
    return one.extent >= next.extent;
  };
  const auto is_covered = [&](const PieceName& piece) {
    return label.segments.front().start <= piece.as_of && piece.as_of <= label.position;
  };
  return std::ranges::adjacent_find(label.segments, has_gap) == label.segments.end() &&
         std::ranges::adjacent_find(label.pieces, is_misplaced) == label.pieces.end() &&
         std::ranges::all_of(label.pieces, is_covered);
}

}  // namespace

bool BackupPlan::is_valid() const {
  return part < part_count && part_count <= storage::shard_count && extra_copies < part_count &&
         is_usable(layout) && is_plain_name(base_name);
}

storage::ShardSet BackupPlan::shards() const {
  storage::ShardSet shards;
  for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
    if (rank_for(shard) <= extra_copies) shards.insert(shard);
  }
  return shards;
}

BackupPlan BackupPlan::for_part(size_t index) const {
  BackupPlan plan = *this;
  plan.part = static_cast<uint32_t>(index);
  return plan;
}

BackupPlan BackupPlan::without_base() const {
  BackupPlan plan = *this;
  plan.base = {};
  plan.base_name.clear();
  return plan;
}

Result<BackupPlan> BackupPlan::decode(Bytes file) {
  ASSIGN_OR_RETURN(const Bytes body, body_of_backup_file(file));
  ASSIGN_OR_RETURN(BackupPlan plan, decode_fields<BackupPlan>(body, "plan of a backup"));
  if (!plan.is_valid()) return error(Code::corrupt, "it is damaged: it contradicts itself");
  return plan;
}

std::string PieceName::to_string() const { return numbered_name("pages", raw(extent), raw(as_of)); }

std::optional<PieceName> PieceName::parse(std::string_view name) {
  const auto numbers = numbers_in_name("pages", name);
  if (!numbers) return std::nullopt;
  return PieceName{storage::ExtentId{numbers->first}, Lsn{numbers->second}};
}

std::string SegmentName::to_string() const { return numbered_name("redo", raw(start), raw(end)); }

std::optional<SegmentName> SegmentName::parse(std::string_view name) {
  const auto numbers = numbers_in_name("redo", name);
  if (!numbers) return std::nullopt;
  return SegmentName{Lsn{numbers->first}, Lsn{numbers->second}};
}

std::string Tombstone::to_string() const {
  return fmt::format("{}-{:08x}", numbered_name("outlived", raw(began_at), raw(backup)), directory);
}

std::optional<Tombstone> Tombstone::parse(std::string_view name) {
  const size_t dash = name.rfind('-');
  const auto numbers = numbers_in_name("outlived", name.substr(0, dash));
  if (!numbers) return std::nullopt;
  Tombstone parsed{Lsn{numbers->first}, BackupId{numbers->second}};
  std::from_chars(name.data() + dash + 1, name.data() + name.size(), parsed.directory, 16);
  return parsed.to_string() == name ? std::optional(parsed) : std::nullopt;
}

bool is_file_of_backup(std::string_view name) {
  if (is_draft(name)) name = name.substr(0, name.rfind('.'));
  return name == plan_file_name || name == label_file_name || name == expiry_mark_name ||
         name == unfinished_mark_name || name == point_file_name || PieceName::parse(name) ||
         SegmentName::parse(name) || Tombstone::parse(name);
}

Result<log::TimelinePoint> decode_point_file(Bytes file) {
  ASSIGN_OR_RETURN(const Bytes body, body_of_backup_file(file));
  return decode_fields<log::TimelinePoint>(body, "history of a backup");
}

io::WallTime BackupLabel::as_of() const {
  const bool has_ticks = cluster_time != page::ClusterTime();
  return std::chrono::ceil<std::chrono::milliseconds>(has_ticks ? cluster_time.wall() : taken_at);
}

bool BackupLabel::is_of_separate_machines() const {
  return cluster_directory.empty() && !std::ranges::all_of(keepers, &io::Address::is_loopback);
}

const PieceName* BackupLabel::find_piece(storage::ExtentId extent) const {
  const auto found = std::ranges::lower_bound(pieces, extent, {}, &PieceName::extent);
  return found != pieces.end() && found->extent == extent ? &*found : nullptr;
}

Result<BackupLabel> BackupLabel::decode(Bytes file) {
  ASSIGN_OR_RETURN(const Bytes body, body_of_backup_file(file));
  const uint32_t version = version_of_backup_file(file);
  ASSIGN_OR_RETURN(BackupLabel label, version < first_version_with_signed_head
                                          ? decode_earlier_label(body, version)
                                          : decode_fields<BackupLabel>(body, "label of a backup"));
  if (!label.plan.is_valid() || !is_consistent(label)) {
    return error(Code::corrupt, "it is damaged: it contradicts itself");
  }
  label.taken_at = within_reason(label.taken_at);
  return label;
}

}  // namespace spillway::backup
