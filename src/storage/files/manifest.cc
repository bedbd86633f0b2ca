// The layout of the manifest. Numbers are little-endian. "Sized" is a 4-byte length and then the bytes.
//
// `manifest-0` and `manifest-1` are two copies of a series of at most 200 edits. Each checkpoint adds one,
// which has the extents that changed, and restates in full the 1/128 of all extents that have gone longest
// without that. An edit is dropped when all that it restated has been restated since, and a later one takes
// its place in the file.
//
//   Part                 Fields
//   Header, at offset 0  checksum (4), and sized: SPILLMAN, format version (4), generation (8), sized places
//                        of the edits, and the store's point (24), which format 3 lacks
//   Place of an edit     offset (8), size (4), checksum (4)
//   Edit                 cluster (8), layout (12), position to replay from (8), listed shards (32), sound
//                        shards (32), sized placement, the store's role, address and zone; then its extents
//   Extent               id (8), present, missing or dropped (1), runs kept (1), runs that follow (1)
//   Run                  id (8), position that it reaches (8), level (1), index offset (4), index size (4),
//                        sized block numbers (4 each), first sector in the last block (1), sectors there (1)
#include "storage/files/manifest.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "io/inherited_file.h"
#include "log/protocol/encoding.h"

namespace spillway::storage {
namespace {

constexpr Bytes magic = "SPILLMAN";
// Versions 4 and 5 have the same layout, but their releases would misread what the pages and the redo hold.
constexpr uint32_t format_version = 6;
constexpr uint32_t version_without_point = 3;

// The header has room for the most edits that there can be.
constexpr size_t header_bytes = 4 * KiB;
constexpr uint64_t max_edits = 200;
// Each edit restates this fraction of the extents, and at least a few.
constexpr size_t restating_divisor = 128;
constexpr size_t min_restated_extents = 4;

constexpr int attempts_to_read = 20;
constexpr io::Duration rest_after_failed_read = std::chrono::milliseconds(500);

bool is_damage(const Status& status) { return status.is(Code::corrupt) || status.is(Code::io_error); }  // M4.

std::string in_whole_sectors(std::string bytes) {
  bytes.resize(io::align_up(bytes.size()));
  return bytes;
}

std::string path_of(const std::string& directory, size_t copy) {
  return fmt::format("{}/manifest-{}", directory, copy);
}

void encode_extent(Encoder out, const Manifest::Extent& extent) {
  out.put(extent.id).put(extent.state).put(extent.kept_runs).put(static_cast<uint8_t>(extent.runs.size()));
  for (const auto& [id, origin, index_offset, index_size, allocation] : extent.runs) {
    out.put(id).put(origin.until).put(origin.level).put(index_offset).put(index_size);
    out.put_vector(allocation.blocks).put(allocation.first_sector_of_last).put(allocation.sectors_of_last);
  }
}

Manifest::Extent decode_extent(Decoder& in) {
  using State = Manifest::Extent::State;
  Manifest::Extent extent{.id = in.get<ExtentId>(), .state = in.get<State>(), .kept_runs = in.get<uint8_t>()};
  const auto count = in.get<uint8_t>();
  if (extent.state > State::dropped || extent.kept_runs + count > max_runs_per_extent) in.fail();
  while (in.ok() && extent.runs.size() < count) {
    extent.runs.push_back({in.get<uint64_t>(),
                           {in.get<Lsn>(), in.get<uint8_t>()},
                           in.get<uint32_t>(),
                           in.get<uint32_t>(),
                           {in.get_vector<BlockId>(), in.get<uint8_t>(), in.get<uint8_t>()}});
  }
  return extent;
}

Status apply_change(Manifest::Extent change, absl::btree_map<ExtentId, Manifest::Extent>& extents) {
  if (change.state == Manifest::Extent::State::dropped) {
    extents.erase(change.id);
  } else if (change.kept_runs == 0) {
    extents[change.id] = std::move(change);
  } else if (const auto found = extents.find(change.id); found != extents.end()) {
    std::vector<RunDescriptor>& runs = found->second.runs;
    if (change.kept_runs > runs.size()) {
      return error(Code::invalid_argument, "an edit keeps runs that extent {} does not have", change.id);
    }
    found->second.state = change.state;
    runs.resize(change.kept_runs);
    std::ranges::move(change.runs, std::back_inserter(runs));
  }
  // Otherwise the edit that this one built on has been dropped, so a later one restates the extent (M3).
  return {};
}

Status check_address(const StoreIdentity& owner, const StoreIdentity& self) {
  if (owner.role == StoreRole::backup || owner.address == self.address) return {};
  return error(Code::invalid_argument, "it belongs to the node at {}, not {}", owner.address, self.address);
}

}  // namespace

std::string Manifest::encode() const {
  std::string bytes;
  Encoder out(bytes);
  out.put(cluster).put(layout);
  out.put(replay_from).put(listed).put(sound).put_sized(placement ? placement->encode() : "");
  log::encoding::write(out, owner);
  for (const Extent& extent : extents) encode_extent(out, extent);
  return bytes;
}

Result<Manifest> Manifest::decode(Bytes bytes) {
  Decoder in(bytes);
  Manifest manifest{.cluster = in.get<ClusterId>(),
                    .layout = in.get<Layout>(),
                    .replay_from = in.get<Lsn>(),
                    .placement = nullptr,
                    .listed = in.get<ShardSet>(),
                    .sound = in.get<ShardSet>()};
  if (const Bytes encoded = in.get_sized(); !encoded.empty()) {
    ASSIGN_OR_RETURN(Placement placement, Placement::decode(encoded));
    manifest.placement = std::make_shared<const Placement>(std::move(placement));
  }
  log::encoding::read(in, manifest.owner);
  while (!in.at_end()) manifest.extents.push_back(decode_extent(in));
  RETURN_IF_ERROR(in.finish("manifest"));
  return manifest;
}

Status ManifestFiles::check_format(io::Disk& disk, const std::string& directory) {
  for (size_t copy = 0; copy < copy_count; ++copy) {
    const Result<std::unique_ptr<io::File>> file = disk.open(path_of(directory, copy), {});
    if (file.status().is(Code::not_found) || is_damage(file.status())) continue;
    RETURN_IF_ERROR(file.status());
    const Status status = read_header(**file).status();
    if (!is_damage(status)) RETURN_IF_ERROR(status.with_context(path_of(directory, copy)));
  }
  return {};
}

// Every edit names the owner, so the last one is enough. Damage is left to open().
Status ManifestFiles::check_owner(io::Disk& disk, const StoreOptions& options) {
  const auto read_last_edit = [&](const std::string& path) -> Result<Manifest> {
    ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, disk.open(path, {}));
    ASSIGN_OR_RETURN(const Header header, read_header(*file));
    ASSIGN_OR_RETURN(const uint64_t file_bytes, file->size());
    if (header.edits.empty() || header.edits.back().size > file_bytes) return error(Code::corrupt, "no edit");
    std::string bytes(header.edits.back().size, 0);
    RETURN_IF_ERROR(file->read(header.edits.back().offset, bytes));
    if (crc32c(bytes) != header.edits.back().checksum) return error(Code::corrupt, "a damaged edit");
    return Manifest::decode(bytes);
  };
  for (size_t copy = 0; copy < copy_count; ++copy) {
    const std::string path = path_of(options.directory, copy);
    const Result<Manifest> edit = read_last_edit(path);
    if (!edit.ok()) continue;
    // Another cluster is the better reason, and the keeper gives it.
    if (edit->cluster != options.cluster) return {};
    return check_address(edit->owner, options.self).with_context(path);
  }
  return {};
}

Result<log::TimelinePoint> ManifestFiles::read_point(io::Disk& disk, const std::string& directory) {
  ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, disk.open(path_of(directory, 0), {}));
  ASSIGN_OR_RETURN(const Header header, read_header(*file));
  return header.point.value_or(log::TimelinePoint());
}

Result<ManifestFiles> ManifestFiles::open(io::Environment& environment, const StoreOptions& options) {
  RETURN_IF_ERROR(check_format(environment.disk(), options.directory));
  // A read that fails may pass. Starting empty at once could lose all copies on a disk that is shared.
  for (int attempt = 1;; ++attempt) {
    ManifestFiles files(environment, options.directory,
                        {.cluster = options.cluster, .layout = options.layout, .owner = options.self});
    RETURN_IF_ERROR(files.load());
    if (!files.edits_.empty() || !files.has_met_read_error_) return files;
    if (attempt == attempts_to_read) {
      if (files.failure_to_open_.ok()) return files;
      return error(
          Code::io_error,  // M5.
          "neither manifest can be read: {}. Nothing has been changed. Put that right, or empty this "
          "node if the others have its pages",
          files.failure_to_open_.message());
    }
    RETURN_IF_ERROR(io::sleep_for(rest_after_failed_read));
  }
}

Status ManifestFiles::load() {
  std::array<Header, copy_count> headers;
  const auto note_damage = [this](size_t copy, const Status& reason) {
    spdlog::warn("{} is torn or damaged, and will be written again: {}", path_of(directory_, copy), reason);
    has_met_read_error_ |= reason.is(Code::io_error);
    are_whole_ = false;
  };
  for (size_t copy = 0; copy < copy_count; ++copy) {
    Result<Header> header = open_copy(copy);
    if (!files_[copy]) failure_to_open_ = header.status();
    if (is_damage(header.status())) {
      note_damage(copy, header.status());
      continue;
    }
    ASSIGN_OR_RETURN(headers[copy], std::move(header));
  }

  const size_t newer = headers[1].generation > headers[0].generation ? 1 : 0;
  generation_ = headers[newer].generation;
  for (const size_t copy : {newer, 1 - newer}) {
    if (headers[copy].edits.empty()) continue;
    Result<std::deque<Edit>> edits = read_edits(headers[copy]);
    if (is_damage(edits.status())) {
      note_damage(copy, edits.status());
      continue;
    }
    RETURN_IF_ERROR(edits.status());
    RETURN_IF_ERROR(
        replay(headers[copy].generation, *std::move(edits)).with_context(path_of(directory_, copy)));
    newest_copy_ = copy;
    header_place_ = headers[copy].place;
    found_.point = point_ = headers[copy].point.value_or(log::TimelinePoint{.position = found_.replay_from});
    break;
  }

  const auto is_in_both = [](const Edit& edit) { return edit.is_in_copy[0] && edit.is_in_copy[1]; };
  are_whole_ &= headers[0].generation == headers[1].generation && std::ranges::all_of(edits_, is_in_both);
  // Earlier releases ended the file with the last byte of an edit, and check() reads whole sectors.
  for (const auto& file : files_) {
    if (!file) continue;
    ASSIGN_OR_RETURN(const uint64_t file_bytes, file->size());
    if (file_bytes != io::align_up(file_bytes)) file->truncate(io::align_up(file_bytes)).ignore();
  }
  return {};
}

Result<ManifestFiles::Header> ManifestFiles::open_copy(size_t copy) {
  ASSIGN_OR_RETURN(files_[copy],
                   environment_.disk().open(path_of(directory_, copy), {.create = true, .in_place = true}));
  // A process that was killed may have left it unsynced, and we are about to rely on it.
  RETURN_IF_ERROR(environment_.halt_unless_synced("the manifest", io::sync_inherited_file(*files_[copy])));
  return read_header(*files_[copy]);
}

// Every format has begun with a checksum, a size, the magic and the version.
Result<ManifestFiles::Header> ManifestFiles::read_header(io::File& file) {
  ASSIGN_OR_RETURN(const uint64_t file_bytes, file.size());
  if (file_bytes == 0) return Header();
  std::array<uint32_t, 2> frame{};
  RETURN_IF_ERROR(file.read(0, {reinterpret_cast<char*>(frame.data()), sizeof frame}));
  const auto [checksum, size] = frame;
  if (size == 0 || size > file_bytes) return error(Code::corrupt, "its header is damaged");
  std::string body(size, 0);
  RETURN_IF_ERROR(file.read(sizeof frame, body));
  if (crc32c(body) != checksum) return error(Code::corrupt, "its header fails its checksum");

  Decoder in(body);
  if (in.get_raw(magic.size()) != magic) return error(Code::invalid_argument, "it is not a manifest");
  const auto version = in.get<uint32_t>();
  if (version > format_version || version < version_without_point) {
    return error(
        Code::invalid_argument,
        "these pages have format version {}, and this release reads only version {}. Nothing has been "
        "changed; start the release that wrote them",
        version, format_version);
  }
  Header header{in.get<uint64_t>(), in.get_vector<EditPlace>()};
  header.place = {0, static_cast<uint32_t>(sizeof frame + size), crc32c(std::string(bytes_of(frame)) + body)};
  if (version != version_without_point) log::encoding::read(in, header.point.emplace());
  if (header.edits.size() > std::min(header.generation, max_edits)) in.fail();
  RETURN_IF_ERROR(in.finish("header of a manifest"));
  return header;
}

// An edit lies at the same place in both copies, so each may come from either.
Result<std::deque<ManifestFiles::Edit>> ManifestFiles::read_edits(const Header& header) {
  std::deque<Edit> edits;
  for (const EditPlace& place : header.edits) {
    Edit& edit = edits.emplace_back(Edit{place});
    for (size_t copy = 0; copy < copy_count; ++copy) {
      if (!files_[copy]) continue;
      ASSIGN_OR_RETURN(const uint64_t file_bytes, files_[copy]->size());
      if (place.size > file_bytes || place.offset > file_bytes - place.size) continue;
      std::string bytes(place.size, 0);
      const Status read = files_[copy]->read(place.offset, bytes);
      if (!is_damage(read)) RETURN_IF_ERROR(read);
      has_met_read_error_ |= !read.ok();
      edit.is_in_copy[copy] = read.ok() && crc32c(bytes) == place.checksum;
      if (edit.is_in_copy[copy]) edit.bytes = std::move(bytes);
    }
    if (edit.bytes.empty()) return error(Code::corrupt, "an edit fails its checksum");
  }
  return edits;
}

Status ManifestFiles::replay(uint64_t generation, std::deque<Edit> edits) {
  absl::btree_map<ExtentId, Manifest::Extent> extents;
  Manifest manifest;
  generation_ = generation - edits.size();
  for (Edit& edit : edits) {
    ++generation_;
    ASSIGN_OR_RETURN(manifest, Manifest::decode(edit.bytes));
    for (Manifest::Extent& extent : std::exchange(manifest.extents, {})) {
      note_restated(extent, generation_);
      RETURN_IF_ERROR(apply_change(std::move(extent), extents));
    }
    if (edit.is_in_copy[0] && edit.is_in_copy[1]) std::string().swap(edit.bytes);
  }
  RETURN_IF_ERROR(check_belongs_here(manifest));
  for (auto& [id, extent] : extents) manifest.extents.push_back(std::move(extent));
  found_ = std::move(manifest);
  edits_ = std::move(edits);
  return {};
}

Status ManifestFiles::check_belongs_here(const Manifest& manifest) const {
  if (manifest.cluster != found_.cluster) {
    return error(Code::invalid_argument, "it belongs to cluster {:x}, not {:x}", raw(manifest.cluster),
                 raw(found_.cluster));
  }
  if (manifest.layout != found_.layout) {
    return error(Code::invalid_argument, "it has another layout of pages");
  }
  // Under another role or name, the store would take its shards for someone else's and drop them.
  if (manifest.owner.role != found_.owner.role) {
    return error(Code::invalid_argument,
                 "it belongs to another kind of node: with a log, without one, or a backup");
  }
  return check_address(manifest.owner, found_.owner);
}

Status ManifestFiles::check() {
  const auto is_saved = [](const Edit& edit) { return edit.bytes.empty(); };
  if (!are_whole_ || !std::ranges::all_of(edits_, is_saved)) {
    return error(Code::io_error, "a manifest is damaged or out of date, and has yet to be written again");
  }
  Status damage;
  for (size_t copy = 0; copy < copy_count; ++copy) {
    const Status status = check_copy(copy);
    if (status.ok()) continue;
    if (status.is(Code::cancelled)) return status;
    damage = error(Code::io_error, "manifest-{} is damaged: {}", copy, status.message());
    files_[copy].reset();     // Its name may no longer lead to the file that was open.
    newest_copy_ = 1 - copy;  // M1.
    are_whole_ = false;
    must_restate_all_ = true;
  }
  return damage;
}

Status ManifestFiles::check_copy(size_t copy) const {
  ASSIGN_OR_RETURN(const auto file, environment_.disk().open(path_of(directory_, copy), {.direct = true}));
  if (edits_.empty()) return {};
  std::vector places{header_place_};
  for (const Edit& edit : edits_) places.push_back(edit.place);
  for (const auto& [offset, size, checksum] : places) {
    io::AlignedBuffer sectors(io::align_up(size));
    RETURN_IF_ERROR(file->read(offset, sectors.span()));
    if (crc32c(sectors.bytes().substr(0, size)) != checksum) {
      return error(Code::corrupt, "it fails its checksum after byte {}", offset);
    }
  }
  return {};
}

std::vector<ExtentId> ManifestFiles::due_for_restating() const {
  const size_t share = must_restate_all_
                           ? by_age_.size()
                           : std::max(min_restated_extents, by_age_.size() / restating_divisor + 1);
  std::vector<ExtentId> due;
  for (const auto& [generation, id] : by_age_) {
    if (due.size() >= share && generation + max_edits > generation_ + 1) break;
    due.push_back(id);
  }
  return due;
}

Result<uint64_t> ManifestFiles::write(const Manifest& edit) {
  std::string bytes = edit.encode();
  CHECK(bytes.size() <= UINT32_MAX);
  const EditPlace place{find_room(bytes.size()), static_cast<uint32_t>(bytes.size()), crc32c(bytes)};
  edits_.push_back({.place = place, .bytes = std::move(bytes)});
  ++generation_;
  point_ = edit.point;
  for (const Manifest::Extent& extent : edit.extents) note_restated(extent, generation_);
  const uint64_t oldest_needed = by_age_.empty() ? generation_ : by_age_.begin()->first;  // M3.
  while (edits_.size() > generation_ - oldest_needed + 1) edits_.pop_front();
  CHECK(edits_.size() <= max_edits);
  must_restate_all_ = false;

  uint64_t written_bytes = 0;
  for (size_t written = 0; written < copy_count; ++written) {
    const size_t copy = 1 - newest_copy_;  // M1.
    ASSIGN_OR_RETURN(const uint64_t added, bring_up_to_date(copy));
    written_bytes += added;
    newest_copy_ = copy;
  }
  for (Edit& saved : edits_) std::string().swap(saved.bytes);
  are_whole_ = true;
  return written_bytes;
}

void ManifestFiles::note_restated(const Manifest::Extent& extent, uint64_t generation) {
  if (extent.kept_runs > 0) return;
  if (const auto earlier = restated_in_.extract(extent.id)) by_age_.erase({earlier.mapped(), extent.id});
  if (extent.state == Manifest::Extent::State::dropped) return;
  restated_in_[extent.id] = generation;
  by_age_.insert({generation, extent.id});
}

// The first gap between the edits that the header lists now.
uint64_t ManifestFiles::find_room(size_t bytes) const {
  std::vector<EditPlace> places;
  for (const Edit& edit : edits_) places.push_back(edit.place);
  std::ranges::sort(places, {}, &EditPlace::offset);
  uint64_t offset = header_bytes;
  for (const EditPlace& place : places) {
    if (offset + bytes <= place.offset) break;
    offset = io::align_up(place.offset + place.size);
  }
  return offset;
}

std::string ManifestFiles::encode_header() const {
  std::vector<EditPlace> places;
  for (const Edit& edit : edits_) places.push_back(edit.place);
  std::string body;
  Encoder(body).put_raw(magic).put(format_version).put(generation_).put_vector(places).put(point_);
  std::string header;
  Encoder(header).put(crc32c(body)).put_sized(body);
  CHECK(header.size() <= header_bytes);
  return header;
}

// A file that cannot even be opened makes way for a new one.
Status ManifestFiles::reopen(size_t copy) {
  io::Disk& disk = environment_.disk();
  const std::string path = path_of(directory_, copy);
  if (disk.open(path, {}).status().is(Code::io_error)) RETURN_IF_ERROR(disk.remove(path));
  ASSIGN_OR_RETURN(auto file, disk.open(path, {.create = true, .in_place = true}));
  RETURN_IF_ERROR(disk.sync_directory(directory_));
  files_[copy] = std::move(file);
  return {};
}

// One sync serves for the edits and the header. If a crash keeps only the header, the edits fail their
// checksums, and the other copy is read.
Result<uint64_t> ManifestFiles::bring_up_to_date(size_t copy) {
  if (!files_[copy]) RETURN_IF_ERROR(reopen(copy));
  io::File& file = *files_[copy];
  uint64_t written_bytes = header_bytes;
  for (const Edit& edit : edits_) {
    if (edit.is_in_copy[copy]) continue;
    RETURN_IF_ERROR(file.write(edit.place.offset, in_whole_sectors(edit.bytes)));
    written_bytes += io::align_up(edit.bytes.size());
  }
  const std::string header = encode_header();
  header_place_ = {0, static_cast<uint32_t>(header.size()), crc32c(header)};
  RETURN_IF_ERROR(file.write(0, in_whole_sectors(header)));
  const Status synced = file.sync();
  if (synced.is(Code::disk_full)) return synced;  // The next attempt writes all of it again.
  RETURN_IF_ERROR(environment_.halt_unless_synced("the manifest", synced));
  for (Edit& edit : edits_) edit.is_in_copy[copy] = true;
  return written_bytes;
}

}  // namespace spillway::storage
