// Finds backups in repositories, and the bases on which they rest.
#pragma once

#include <map>
#include <set>

#include "backup/repository/repository.h"

namespace spillway::backup {

// These fail as not_found if there is no such file.
Result<BackupPlan> read_plan(Repository& repository, const std::string& directory);
Result<BackupLabel> read_label(Repository& repository, const std::string& directory);

// The labels of the parts that have not been lost. It fails unless the backup is complete (BL1).
// A damaged label counts as the loss of its part, if the others have all shards.
Result<std::vector<BackupLabel>> read_labels(const Destination& where, const std::string& directory);

// One part of a complete backup, with all that it takes to build its pages.
struct BackupPart {
  struct Link {
    std::string directory;
    BackupLabel label;
  };

  Repository* repository = nullptr;
  std::vector<Link> chain;  // The backup itself, then its base, and so on down to a full one.

  const BackupLabel& label() const { return chain.front().label; }
  static Result<BackupPart> open(Repository& repository, const std::string& directory);

  // It has no links if the backup has no piece of that extent.
  PieceChain pieces_of(storage::ExtentId extent) const;
  // By their names and sizes. Fails as corrupt, and names the first that it or one of its bases lacks.
  Status check_has_all_pieces() const;
};

struct OpenedBackup {
  std::vector<BackupPart> parts;  // Together they have every shard.
  Status loss;                    // Why some other part is not among them, if one is not.
};

// It does without a machine that does not answer, or that has lost its part, its label or a base, if it can.
Result<OpenedBackup> open_backup(const Destination& where, const std::string& directory);

// One of the backups in a directory.
struct CatalogEntry {
  std::string name;
  BackupPlan plan;  // It names a base if that of any part does.
  bool is_complete = false;
  bool is_marked_unfinished = false;  // Every part that there is has the mark (BL3).
  // No part has a label, and those without the mark are of a format that has none.
  bool predates_unfinished_mark = false;
  bool has_expiry_mark = false;
  bool is_link = false;  // On any machine. The backup itself is in another directory.
  // It is not complete, but the parts that have their labels have every shard.
  bool lacks_only_a_label = false;
  // It has not ended as far as can be told, since a label or its only plan is damaged or lost. In the latter
  // case `plan` is empty. `position` is as far as it has followed the log.
  bool is_damaged = false;
  // It may be of use, but neither a plan nor a label can be read. So nobody can tell what it needs.
  bool is_unreadable = false;
  Status damage;  // Of any plan, label or directory.
  std::set<size_t> parts_without_base;
  std::set<Tombstone> tombstones;
  Lsn recorded{};            // How far any part has followed the log.
  log::TimelinePoint point;  // Of the log that it has, so far.
  // The rest only if it is complete, or lacks only a label.
  std::set<size_t> lost_parts;
  std::set<size_t> parts_lacking_redo;
  std::map<size_t, storage::ShardSet> shards_lacking_pieces;  // Of each part that lacks any.
  Lsn position{};
  io::WallTime taken_at;
  io::WallTime as_of;
  io::Duration running_time{};  // The cluster's.
  uint64_t size_bytes = 0;
  log::Lineage lineage;
  uint32_t own_birth = 0;  // RC4.

  // What tells it from other copies that have lain at the same place (RC3, RC4).
  uint32_t birth_in(const std::string& location_of_directory) const;
  Lsn needs_log_from() const { return is_complete ? position : plan.began_at; }
  bool has_ended() const { return is_complete || lacks_only_a_label; }
  // Whether it is of the same history as `other`, and so can take its place once it is later. A timeline
  // that has been forgotten may have been another history's, so it does not count.
  bool continues(const CatalogEntry& other) const {
    return plan.cluster == other.plan.cluster && other.point.position <= lineage.end_of(other.point.timeline);
  }
};

// Whether to find out which redo and pieces each backup lacks, which means opening all its files.
enum class FileCheck : uint8_t { none, sizes };

// Nothing only if every machine shows that it has no backup there. A part that is left of an earlier backup
// of that name, on a machine that has come back with an old disk, counts as lost.
Result<std::optional<CatalogEntry>> find_backup(const Destination& where, const std::string& directory,
                                                FileCheck files);

// Oldest first by the log, and not by the clocks of whoever took them.
Result<std::vector<CatalogEntry>> list_backups(const Destination& where, const std::string& directory,
                                               FileCheck files);

}  // namespace spillway::backup
