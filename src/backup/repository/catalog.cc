#include "backup/repository/catalog.h"

#include <algorithm>
#include <set>

#include "backup/format/backup_file.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

template <typename Record>
Result<Record> read_record_file(Repository& repository, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string file, repository.read(path));
  Result<Record> record = Record::decode(file);
  RETURN_IF_ERROR(record.status().with_context(repository.describe(path)));
  return record;
}

Status describe_incomplete(const Repository& repository, const std::string& directory) {
  return error(Code::not_found, "{} holds no complete backup", repository.describe(directory));
}

bool is_damaged(const Status& reading) { return reading.is(Code::corrupt) || reading.is(Code::io_error); }

Status check_place(const Destination& where, size_t index, const std::string& directory,
                   const BackupPlan& plan) {
  if (plan.part == index && plan.part_count == where.repositories.size()) return {};
  return error(Code::invalid_argument,
               "{} is part {} of {}; name all the servers that the backup was taken to, in the same order",
               where.repositories[index]->describe(directory), plan.part + 1, plan.part_count);
}

// Fails as not_found if the part has not ended. Nothing if the machine has not even its plan. If other parts
// have labels, it has then lost its disk, since no label is written before all parts have their pages.
Result<std::optional<BackupLabel>> read_label_unless_lost(const Destination& where, size_t index,
                                                          const std::string& directory) {
  Repository& repository = *where.repositories[index];
  Result<BackupLabel> label = read_label(repository, directory);
  if (label.status().is(Code::not_found)) {
    const Status plan = read_plan(repository, directory).status();
    if (plan.is(Code::not_found)) return std::optional<BackupLabel>();
    if (may_pass(plan)) return plan;
  }
  RETURN_IF_ERROR(label.status());
  RETURN_IF_ERROR(check_place(where, index, directory, label->plan));
  return std::optional(*std::move(label));
}

// BL1.
Status check_agree(const Destination& where, const std::string& directory, const BackupLabel& first,
                   const BackupLabel& other) {
  const Repository& repository = *where.repositories[other.plan.part];
  if (other.plan.for_part(0).without_base() != first.plan.for_part(0).without_base()) {
    return error(Code::corrupt, "{} and {} are parts of different backups",
                 where.repositories[first.plan.part]->describe(directory), repository.describe(directory));
  }
  const bool ends_alike = other.position == first.position && other.taken_at == first.taken_at;
  return ends_alike ? Status() : describe_incomplete(repository, directory);
}

Lsn end_of_segments(const std::vector<std::string>& names) {
  Lsn end{};
  for (const std::string& name : names) {
    if (const std::optional<SegmentName> segment = SegmentName::parse(name))
      end = std::max(end, segment->end);
  }
  return end;
}

// The `names` are sorted.
template <typename Name>
std::vector<Name> missing_among(const std::vector<std::string>& names, std::vector<Name> wanted) {
  std::erase_if(wanted,
                [&](const Name& name) { return std::ranges::binary_search(names, name.to_string()); });
  return wanted;
}

void note_missing_files(const BackupLabel& label, const std::vector<std::string>& names,
                        CatalogEntry& entry) {
  if (!missing_among(names, label.segments).empty()) entry.parts_lacking_redo.insert(label.plan.part);
  for (const PieceName& piece : missing_among(names, label.pieces))
    entry.shards_lacking_pieces[label.plan.part].insert(storage::shard_of(piece.extent));
}

// Fills in what the labels say, if they make a backup that has ended (BL1).
Status note_labels(const Destination& where, const std::string& directory, FileCheck files,
                   CatalogEntry& entry) {
  std::vector<BackupLabel> labels;
  storage::ShardSet labelled;
  bool has_unfinished_part = false;
  bool has_damaged_label = false;
  for (size_t index = 0; index < where.repositories.size(); ++index) {
    Result<std::optional<BackupLabel>> label = read_label_unless_lost(where, index, directory);
    if (label.status().is(Code::not_found)) {
      has_unfinished_part = true;
    } else if (is_damaged(label.status())) {
      has_damaged_label = true;
    } else {
      ASSIGN_OR_RETURN(std::optional<BackupLabel> intact, std::move(label));
      if (intact) labels.push_back(*std::move(intact));
    }
  }
  for (const BackupLabel& label : labels) {
    const Status agreement = check_agree(where, directory, labels.front(), label);
    if (!agreement.ok()) return agreement.is(Code::not_found) ? Status() : agreement;
    labelled = labelled | label.plan.shards();
  }
  const bool has_all_shards = labelled == storage::ShardSet::all();
  if (!has_all_shards && (has_unfinished_part || has_damaged_label || labels.empty())) {
    entry.is_damaged |= has_damaged_label;
    if (entry.is_damaged) entry.position = entry.recorded;
    return {};
  }

  entry.lacks_only_a_label = has_unfinished_part;
  entry.is_complete = !has_unfinished_part;
  entry.position = labels.front().position;
  entry.point = labels.front().point();
  entry.lineage = labels.front().lineage;
  entry.taken_at = labels.front().taken_at;
  entry.running_time = labels.front().cluster_time.running();
  for (size_t index = 0; index < where.repositories.size(); ++index) entry.lost_parts.insert(index);
  for (const BackupLabel& label : labels) {
    entry.size_bytes += label.size_bytes;
    entry.lost_parts.erase(label.plan.part);
    if (files == FileCheck::none) continue;
    // Only now: a listing from before the label was read may be one of a backup that was still being taken.
    const Result<std::vector<std::string>> names =
        where.repositories[label.plan.part]->list_whole_files(directory);
    if (!names.status().is(Code::not_found)) RETURN_IF_ERROR(names.status());
    note_missing_files(label, names.ok() ? *names : std::vector<std::string>(), entry);
  }
  return {};
}

Result<bool> is_link_on_any(const Destination& where, const std::string& path) {
  for (const auto& repository : where.repositories) {
    ASSIGN_OR_RETURN(const bool is_link, repository->is_link(path));
    if (is_link) return true;
  }
  return false;
}

// The label has a copy of it.
Result<BackupPlan> read_plan_or_its_copy(Repository& repository, const std::string& directory) {
  Result<BackupPlan> plan = read_plan(repository, directory);
  if (!is_damaged(plan.status())) return plan;
  const Result<BackupLabel> label = read_label(repository, directory);
  if (may_pass(label.status())) return label.status();
  return label.ok() ? label->plan : plan;
}

// Nothing if no machine has a backup of this format there.
Result<std::optional<CatalogEntry>> read_entry(const Destination& where, const std::string& directory,
                                               FileCheck files) {
  CatalogEntry entry{storage::last_name_of_path(directory)};
  bool has_any_plan = false;
  bool has_any_label = false;
  Status damage;
  for (size_t index = 0; index < where.repositories.size(); ++index) {
    Repository& repository = *where.repositories[index];
    const Result<std::vector<std::string>> names = repository.list(directory);
    if (may_pass(names.status())) return names.status();
    if (!names.ok()) continue;  // It is a file, or missing on this machine.
    // Without a plan it is what an expiry has left of a backup, or something else with a file of that name.
    const bool has_plan = std::ranges::count(*names, plan_file_name) != 0;
    if (!has_plan && !std::ranges::all_of(*names, is_file_of_backup)) continue;
    entry.has_expiry_mark |= std::ranges::count(*names, expiry_mark_name) != 0;
    if (!has_plan) continue;
    has_any_label |= std::ranges::count(*names, label_file_name) != 0;
    Result<BackupPlan> read = read_plan_or_its_copy(repository, directory);
    if (is_damaged(read.status())) {
      damage = read.status();
      continue;
    }
    ASSIGN_OR_RETURN(const BackupPlan plan, std::move(read));
    RETURN_IF_ERROR(check_place(where, index, directory, plan));
    if (!std::exchange(has_any_plan, true) || plan.is_incremental()) entry.plan = plan;
    if (!plan.is_incremental()) entry.parts_without_base.insert(index);
    entry.recorded = std::max({entry.recorded, plan.began_at, end_of_segments(*names)});
    const Result<std::string> file = repository.read(path_in(directory, point_file_name));
    if (const auto point = file.ok() ? decode_point_file(*file) : file.status(); point.ok())
      entry.point = *point;
  }
  if (!has_any_plan && !damage.ok()) {
    // Otherwise it can never be finished, and so needs no other.
    if (has_any_label || !damage.is(Code::corrupt)) return damage;
    entry.is_damaged = true;
  }
  if (!has_any_plan && !entry.has_expiry_mark && !entry.is_damaged) return std::optional<CatalogEntry>();

  RETURN_IF_ERROR(note_labels(where, directory, files, entry));
  return std::optional(entry);
}

}  // namespace

Result<BackupPlan> read_plan(Repository& repository, const std::string& directory) {
  return read_record_file<BackupPlan>(repository, path_in(directory, plan_file_name));
}

Result<BackupLabel> read_label(Repository& repository, const std::string& directory) {
  Result<BackupLabel> label = read_record_file<BackupLabel>(repository, path_in(directory, label_file_name));
  if (label.status().is(Code::not_found)) return describe_incomplete(repository, directory);
  return label;
}

Result<std::vector<BackupLabel>> read_labels(const Destination& where, const std::string& directory) {
  std::vector<BackupLabel> labels;
  storage::ShardSet labelled;
  Status damage;
  for (size_t index = 0; index < where.repositories.size(); ++index) {
    Result<std::optional<BackupLabel>> read = read_label_unless_lost(where, index, directory);
    if (is_damaged(read.status())) {
      damage = read.status();
      continue;
    }
    ASSIGN_OR_RETURN(std::optional<BackupLabel> label, std::move(read));
    if (!label) continue;
    labelled = labelled | label->plan.shards();
    labels.push_back(*std::move(label));
    RETURN_IF_ERROR(check_agree(where, directory, labels.front(), labels.back()));
  }
  if (labelled != storage::ShardSet::all()) RETURN_IF_ERROR(damage);
  if (labels.empty()) return describe_incomplete(*where.repositories.front(), directory);
  return labels;
}

Result<BackupPart> BackupPart::open(Repository& repository, const std::string& directory) {
  ASSIGN_OR_RETURN(BackupLabel label, read_label(repository, directory));
  BackupPart part{&repository, {{directory, std::move(label)}}};
  for (std::set<BackupId> seen; part.chain.back().label.plan.is_incremental();) {
    const BackupPlan plan = part.chain.back().label.plan;
    const std::string base_directory = path_in(storage::parent_of_path(directory), plan.base_name);
    const std::string context =
        fmt::format("{} is incremental, and needs its base", storage::last_name_of_path(directory));
    Result<BackupLabel> base = read_label(repository, base_directory);
    RETURN_IF_ERROR(base.status().with_context(context));
    if (base->plan.id != plan.base || base->plan.shards() != plan.shards() || !seen.insert(plan.id).second) {
      return error(Code::corrupt, "{}: {} is another backup of that name", context,
                   repository.describe(base_directory));
    }
    part.chain.push_back({base_directory, *std::move(base)});
  }
  return part;
}

PieceChain BackupPart::pieces_of(storage::ExtentId extent) const {
  PieceChain pieces;
  for (const auto& [directory, label] : chain) {
    const PieceName* name = label.find_piece(extent);
    if (name == nullptr) break;
    pieces.links.push_back({storage::last_name_of_path(directory), label.plan, *name});
  }
  return pieces;
}

Status BackupPart::check_has_all_pieces() const {
  for (const auto& [directory, label] : chain) {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, repository->list_whole_files(directory));
    if (const std::vector<PieceName> missing = missing_among(names, label.pieces); !missing.empty()) {
      return error(Code::corrupt, "{} is missing or cut short",
                   repository->describe(path_in(directory, missing.front().to_string())));
    }
  }
  return {};
}

Result<OpenedBackup> open_backup(const Destination& where, const std::string& directory) {
  OpenedBackup backup;
  storage::ShardSet found;
  for (size_t index = 0; index < where.repositories.size(); ++index) {
    Repository& repository = *where.repositories[index];
    const Result<std::optional<BackupLabel>> label = read_label_unless_lost(where, index, directory);
    if (label.status().is(Code::invalid_argument)) return label.status();
    Result<BackupPart> part = label.ok() ? BackupPart::open(repository, directory) : label.status();
    if (!part.ok()) {
      if (backup.loss.ok()) backup.loss = part.status();
      continue;
    }
    found = found | part->label().plan.shards();
    backup.parts.push_back(*std::move(part));
    RETURN_IF_ERROR(check_agree(where, directory, backup.parts.front().label(), backup.parts.back().label()));
  }
  if (found == storage::ShardSet::all()) return backup;
  CHECK(!backup.loss.ok());
  return backup.loss;
}

Result<std::vector<CatalogEntry>> list_backups(const Destination& where, const std::string& directory,
                                               FileCheck files) {
  std::set<std::string> names;
  for (const auto& repository : where.repositories) {
    const Result<std::vector<std::string>> listed = repository->list(directory);
    if (listed.status().is(Code::not_found)) continue;
    RETURN_IF_ERROR(listed.status());
    names.insert(listed->begin(), listed->end());
  }
  std::vector<CatalogEntry> entries;
  for (const std::string& name : names) {
    const std::string path = path_in(directory, name);
    ASSIGN_OR_RETURN(const bool is_link, is_link_on_any(where, path));
    Result<std::optional<CatalogEntry>> read = read_entry(where, path, files);
    if (is_link && !read.ok() && !may_pass(read.status())) continue;
    ASSIGN_OR_RETURN(std::optional<CatalogEntry> entry, std::move(read));
    if (entry) entries.emplace_back(*std::move(entry)).is_link = is_link;
  }
  std::ranges::sort(entries, {}, [](const CatalogEntry& entry) {
    return std::tie(entry.position, entry.taken_at, entry.name);
  });
  return entries;
}

}  // namespace spillway::backup
