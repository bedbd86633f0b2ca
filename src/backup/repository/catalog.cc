#include "backup/repository/catalog.h"

#include <algorithm>
#include <map>
#include <set>

#include "backup/format/backup_file.h"
#include "backup/repository/backup_records.h"
#include "backup/repository/outdated_parts.h"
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

Status check_same_backup(const Destination& where, const std::string& directory, const BackupPlan& first,
                         const BackupPlan& other) {
  if (other.for_part(0).without_base() == first.for_part(0).without_base()) return {};
  return error(Code::corrupt,
               "{} and {} are parts of different backups; move away the one that is not wanted",
               where.repositories[first.part]->describe(directory),
               where.repositories[other.part]->describe(directory));
}

// BL1.
Status check_agree(const Destination& where, const std::string& directory, const BackupLabel& first,
                   const BackupLabel& other) {
  RETURN_IF_ERROR(check_same_backup(where, directory, first.plan, other.plan));
  const bool ends_alike = other.position == first.position && other.taken_at == first.taken_at;
  return ends_alike ? Status() : describe_incomplete(*where.repositories[other.plan.part], directory);
}

// What one machine has in a backup's directory.
struct ListedPart : PartIdentity {
  size_t index = 0;
  std::vector<std::string> names;

  bool has(std::string_view name) const { return std::ranges::count(names, name) != 0; }
  bool has_data() const {
    return std::ranges::any_of(
        names, [](const std::string& name) { return PieceName::parse(name) || SegmentName::parse(name); });
  }
  // Otherwise it has marks at most, as at the very beginning of a backup and the very end of an expiry.
  bool has_begun() const { return has(plan_file_name) || has(label_file_name) || has_data(); }
};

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

// What each part says of the directory in which it was written: in its label, or else in its mark.
Result<std::map<size_t, uint32_t>> read_noted_births(const Destination& where, const std::string& directory,
                                                     const std::vector<ListedPart>& parts,
                                                     const std::vector<BackupLabel>& labels) {
  std::map<size_t, uint32_t> births;
  for (const BackupLabel& label : labels) births[label.plan.part] = label.birth;
  for (const ListedPart& part : parts) {
    if (births.contains(part.index) || !part.has(unfinished_mark_name)) continue;
    const Result<std::string> mark =
        where.repositories[part.index]->read(path_in(directory, unfinished_mark_name));
    if (may_pass(mark.status())) return mark.status();
    if (!mark.ok()) continue;
    births[part.index] = mark->size() == sizeof(uint32_t) ? load<uint32_t>(mark->data()) : unknown_birth;
  }
  return births;
}

// RC4. One that says nothing, since it is damaged or half removed, may well be a copy.
Result<uint32_t> find_own_birth(const Destination& where, const std::string& directory,
                                const std::map<size_t, uint32_t>& noted_births) {
  if (noted_births.empty()) return birth_of_undated_copy;
  uint32_t of_copy = unknown_birth;
  for (const auto& [part, noted] : noted_births) {
    if (noted == unknown_birth) continue;
    ASSIGN_OR_RETURN(const uint32_t birth, where.repositories[part]->birth_of(directory));
    if (birth == noted) return birth_of_original;
    if (of_copy == unknown_birth) of_copy = birth == unknown_birth ? birth_of_undated_copy : birth;
  }
  return of_copy;
}

// Fills in its birth, and the rest of what the labels say if they make a backup that has ended (BL1).
Status note_labels(const Destination& where, const std::string& directory,
                   const std::vector<ListedPart>& parts, FileCheck files, CatalogEntry& entry) {
  std::vector<BackupLabel> labels;
  storage::ShardSet labelled;
  bool has_unfinished_part = false;
  bool has_damaged_label = false;
  for (const ListedPart& part : parts) {
    Result<std::optional<BackupLabel>> label = read_label_unless_lost(where, part.index, directory);
    if (label.status().is(Code::not_found)) {
      has_unfinished_part = true;
    } else if (is_damaged(label.status())) {
      has_damaged_label = true;
      entry.damage = label.status();
    } else {
      ASSIGN_OR_RETURN(std::optional<BackupLabel> intact, std::move(label));
      if (intact) labels.push_back(*std::move(intact));
    }
  }
  ASSIGN_OR_RETURN(const auto noted_births, read_noted_births(where, directory, parts, labels));
  ASSIGN_OR_RETURN(entry.own_birth, find_own_birth(where, directory, noted_births));
  for (const BackupLabel& label : labels) {
    const Status agreement = check_agree(where, directory, labels.front(), label);
    if (!agreement.ok()) return agreement.is(Code::not_found) ? Status() : agreement;
    labelled = labelled | label.plan.shards();
  }
  const bool has_all_shards = labelled == storage::ShardSet::all();
  if (!has_all_shards && (has_unfinished_part || has_damaged_label || labels.empty())) {
    entry.is_damaged |= has_damaged_label;
    return {};
  }

  entry.lacks_only_a_label = has_unfinished_part;
  entry.is_complete = !has_unfinished_part;
  entry.position = labels.front().position;
  entry.point = labels.front().point();
  entry.lineage = labels.front().lineage;
  entry.taken_at = labels.front().taken_at;
  entry.as_of = labels.front().as_of();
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

// A restore goes by the copy in the label, so all else must: the file `plan` may be last week's.
Result<BackupPlan> plan_in_force(Result<BackupPlan> plan, const Result<BackupLabel>& label) {
  const bool is_missing = plan.status().is(Code::not_found);
  if (!plan.ok() && !is_missing && !is_damaged(plan.status())) return plan;
  if (label.ok()) return label->plan;
  if (may_pass(label.status())) return label.status();
  if (plan.ok()) return plan;
  if (label.status().is(Code::invalid_argument)) return error(Code::corrupt, "{}", label.status().message());
  return is_missing ? label.status() : plan.status();
}

Status identify_part(Repository& repository, const std::string& directory, PartIdentity& part) {
  Result<BackupLabel> label = read_label(repository, directory);
  ASSIGN_OR_RETURN(part.plan, plan_in_force(read_plan(repository, directory), label));
  if (label.ok()) {
    part = PartIdentity::of(*std::move(label));
    return {};
  }
  const Result<std::string> file = repository.read(path_in(directory, point_file_name));
  if (const auto point = file.ok() ? decode_point_file(*file) : file.status(); point.ok())
    part.point = *point;
  return {};
}

// Notes in `entry` what it cannot read.
Result<std::vector<ListedPart>> list_parts(const Destination& where, const std::string& directory,
                                           CatalogEntry& entry) {
  std::vector<ListedPart> parts;
  size_t unanswered = 0;
  for (size_t index = 0; index < where.repositories.size(); ++index) {
    Repository& repository = *where.repositories[index];
    Result<std::vector<std::string>> names = repository.list(directory);
    if (names.status().is(Code::not_found)) continue;
    // Were it taken for empty, expiry would remove the base and the log of the backup that is there.
    if (!names.ok() && !is_damaged(names.status()) && ++unanswered == where.repositories.size())
      return names.status();
    ListedPart part{{}, index};
    if (names.ok()) part.names = *names;
    // Something else may have a file with the name of a mark or a label.
    if (!part.has(plan_file_name) && !part.has_data() && !std::ranges::all_of(part.names, is_file_of_backup))
      continue;
    const Status reading = names.ok() ? identify_part(repository, directory, part) : names.status();
    if (is_damaged(reading)) {
      entry.damage = reading;
      // With a corrupt plan and no label it can never be finished, and so needs no other.
      entry.is_unreadable |= part.has(label_file_name) || !names.ok() || !reading.is(Code::corrupt);
    } else if (!part.has_begun()) {
      part.plan = {};
    } else if (!reading.is(Code::not_found)) {
      RETURN_IF_ERROR(reading);
      RETURN_IF_ERROR(check_place(where, index, directory, part.plan));
    }
    parts.push_back(std::move(part));
  }
  const std::vector<PartIdentity> all(parts.begin(), parts.end());
  std::erase_if(parts, [&](const ListedPart& part) { return is_outdated(part, all); });
  const auto first = std::ranges::find_if(parts, &ListedPart::has_plan);
  for (const ListedPart& part : parts) {
    if (part.has_plan())
      RETURN_IF_ERROR(check_same_backup(where, directory, first->plan, part.plan));  // OP2.
  }
  return parts;
}

void note_marks(const Destination& where, const std::string& directory, const std::vector<ListedPart>& parts,
                CatalogEntry& entry) {
  const auto is_marked = [](const ListedPart& part) {
    return part.has(unfinished_mark_name) || !part.has_begun();
  };
  const auto predates_mark = [&](const ListedPart& part) {
    if (part.has(label_file_name)) return false;
    if (is_marked(part)) return true;
    const Result<std::string> plan = where.repositories[part.index]->read(path_in(directory, plan_file_name));
    return plan.ok() && version_of_backup_file(*plan) < first_version_with_unfinished_mark;
  };
  entry.is_marked_unfinished = std::ranges::all_of(parts, is_marked);
  entry.predates_unfinished_mark = !entry.is_marked_unfinished && std::ranges::all_of(parts, predates_mark);
  for (const ListedPart& part : parts) {
    entry.has_expiry_mark |= part.has(expiry_mark_name);
    for (const std::string& name : part.names) {
      if (const std::optional<Tombstone> tombstone = Tombstone::parse(name))
        entry.tombstones.insert(*tombstone);
    }
  }
}

void note_plan(const ListedPart& part, CatalogEntry& entry) {
  if (entry.plan.id == BackupId{} || part.plan.is_incremental()) entry.plan = part.plan;
  if (!part.plan.is_incremental()) entry.parts_without_base.insert(part.index);
  entry.recorded = std::max({entry.recorded, part.plan.began_at, end_of_segments(part.names)});
  if (part.point) entry.point = *part.point;
}

// The bases are beside the name that was given, or else beside where that leads.
Result<BackupPart> open_part_through_link(Repository& repository, const std::string& directory) {
  Result<BackupPart> part = BackupPart::open(repository, directory);
  if (part.ok() || may_pass(part.status())) return part;
  ASSIGN_OR_RETURN(const bool is_link, repository.is_link(directory));
  if (!is_link) return part;
  const Result<std::string> place = repository.resolve_links(directory);
  if (place.ok()) return BackupPart::open(repository, *place);
  return error(may_pass(place.status()) ? place.status().code() : part.status().code(), "{}; {}",
               part.status().message(), place.status().message());
}

}  // namespace

uint32_t CatalogEntry::birth_in(const std::string& location_of_directory) const {
  return storage::Location::is_remote(location_of_directory) ? own_birth
                                                             : birth_of_directory(location_of_directory);
}

Result<std::optional<CatalogEntry>> find_backup(const Destination& where, const std::string& directory,
                                                FileCheck files) {
  CatalogEntry entry{storage::last_name_of_path(directory)};
  ASSIGN_OR_RETURN(const std::vector<ListedPart> parts, list_parts(where, directory, entry));
  note_marks(where, directory, parts, entry);
  if (entry.damage.ok() && !entry.has_expiry_mark && std::ranges::none_of(parts, &ListedPart::has_begun))
    return std::optional<CatalogEntry>();
  for (const ListedPart& part : parts) {
    if (part.has_plan()) note_plan(part, entry);
  }
  RETURN_IF_ERROR(note_labels(where, directory, parts, files, entry));

  const bool has_any_plan = std::ranges::any_of(parts, &ListedPart::has_plan);
  entry.is_unreadable &= !has_any_plan;
  entry.is_damaged |= !has_any_plan || (!entry.has_ended() && !entry.is_marked_unfinished);  // BL3.
  if (entry.is_damaged) entry.position = entry.recorded;
  return std::optional(entry);
}

Result<BackupPlan> read_plan(Repository& repository, const std::string& directory) {
  return read_record_file<BackupPlan>(repository, path_in(directory, plan_file_name));
}

Result<BackupLabel> read_label(Repository& repository, const std::string& directory) {
  Result<BackupLabel> label = read_record_file<BackupLabel>(repository, path_in(directory, label_file_name));
  if (label.status().is(Code::not_found)) return describe_incomplete(repository, directory);
  return label;
}

Result<std::vector<BackupLabel>> read_labels(const Destination& where, const std::string& directory) {
  ASSIGN_OR_RETURN(const std::optional<CatalogEntry> backup, find_backup(where, directory, FileCheck::none));
  if (backup && !backup->has_ended()) RETURN_IF_ERROR(backup->damage);
  if (!backup || !backup->is_complete) return describe_incomplete(*where.repositories.front(), directory);
  std::vector<BackupLabel> labels;
  for (size_t index = 0; index < where.repositories.size(); ++index) {
    if (backup->lost_parts.contains(index)) continue;
    ASSIGN_OR_RETURN(labels.emplace_back(), read_label(*where.repositories[index], directory));
  }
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
  const auto note_loss = [&](const Status& loss) {
    if (backup.loss.ok()) backup.loss = loss;
  };
  std::vector<PartIdentity> labelled;
  for (size_t index = 0; index < where.repositories.size(); ++index) {
    const Result<std::optional<BackupLabel>> read = read_label_unless_lost(where, index, directory);
    if (read.status().is(Code::invalid_argument)) return read.status();
    if (!read.ok()) {
      note_loss(read.status());
    } else if (const std::optional<BackupLabel>& label = *read) {
      labelled.push_back(PartIdentity::of(*label));
    } else {
      note_loss(describe_incomplete(*where.repositories[index], directory));
    }
  }
  // A part that has lost its base still shows which backup is meant.
  const PartIdentity* first = nullptr;
  for (const PartIdentity& identity : labelled) {
    Repository& repository = *where.repositories[identity.plan.part];
    if (is_outdated(identity, labelled)) {
      note_loss(error(Code::corrupt, "{} is part of an earlier backup of that name",
                      repository.describe(directory)));
      continue;
    }
    if (first == nullptr) first = &identity;
    RETURN_IF_ERROR(check_same_backup(where, directory, first->plan, identity.plan));  // OP2.
    Result<BackupPart> part = open_part_through_link(repository, directory);
    note_loss(part.status());
    if (part.ok()) backup.parts.push_back(*std::move(part));
  }
  storage::ShardSet found;
  for (const BackupPart& part : backup.parts) {
    RETURN_IF_ERROR(check_agree(where, directory, backup.parts.front().label(), part.label()));
    found = found | part.label().plan.shards();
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
  names.erase("lost+found");  // Only root can read it.
  std::vector<CatalogEntry> entries;
  for (const std::string& name : names) {
    const std::string path = path_in(directory, name);
    ASSIGN_OR_RETURN(const bool is_link, is_link_on_any(where, path));
    Result<std::optional<CatalogEntry>> read = find_backup(where, path, files);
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
