#include "storage/files/manifest.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "log/protocol/encoding.h"

namespace spillway::storage {
namespace {

constexpr Bytes magic = "SPILLMAN";
constexpr uint32_t format_version = 2;

void encode_extent(Encoder out, const Manifest::Extent& extent) {
  out.put(extent.id).put<uint8_t>(extent.is_missing).put(static_cast<uint8_t>(extent.runs.size()));
  for (const RunDescriptor& run : extent.runs) {
    out.put(run.id).put(run.index_offset).put(run.index_size).put_vector(run.blocks);
  }
}

Manifest::Extent decode_extent(Decoder& in) {
  Manifest::Extent extent{.id = in.get<ExtentId>(), .is_missing = in.get<uint8_t>() != 0};
  const auto count = in.get<uint8_t>();
  if (count > max_runs_per_extent) in.fail();
  while (in.ok() && extent.runs.size() < count) {
    extent.runs.push_back(
        {in.get<uint64_t>(), in.get<uint32_t>(), in.get<uint32_t>(), in.get_vector<BlockId>()});
  }
  return extent;
}

}  // namespace

std::string Manifest::encode() const {
  std::string body;
  Encoder out(body);
  out.put_raw(magic).put(format_version).put(cluster).put(layout).put(generation);
  out.put(replay_from).put(listed).put(sound).put_sized(placement ? placement->encode() : "");
  log::encoding::write(out, owner);
  for (const Extent& extent : extents) encode_extent(out, extent);

  std::string bytes;
  Encoder(bytes).put(crc32c(body)).put_sized(body);
  return bytes;
}

Result<Manifest> Manifest::decode(Bytes bytes) {
  Decoder frame(bytes);  // What follows the frame is left over from a longer manifest.
  const auto checksum = frame.get<uint32_t>();
  Decoder in(frame.get_sized());
  if (in.at_end() || crc32c(in.rest()) != checksum) return error(Code::corrupt, "it fails its checksum");
  if (in.get_raw(magic.size()) != magic) return error(Code::invalid_argument, "it is not a manifest");
  if (const auto version = in.get<uint32_t>(); version != format_version) {
    return error(Code::invalid_argument, "it has format version {}; expected {}", version, format_version);
  }
  Manifest manifest{.cluster = in.get<ClusterId>(),
                    .layout = in.get<Layout>(),
                    .generation = in.get<uint64_t>(),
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

Result<ManifestFiles> ManifestFiles::open(io::Environment& environment, const StoreOptions& options) {
  ManifestFiles files(environment,
                      {.cluster = options.cluster, .layout = options.layout, .owner = options.self});
  for (size_t copy = 0; copy < files.files_.size(); ++copy) {
    const std::string path = fmt::format("{}/manifest-{}", options.directory, copy);
    RETURN_IF_ERROR(files.open_copy(copy, path).with_context(path));
  }
  return files;
}

Status ManifestFiles::open_copy(size_t copy, const std::string& path) {
  ASSIGN_OR_RETURN(files_[copy], environment_.disk().open(path, {.create = true}));
  // A process that was killed may have left it unsynced, and we are about to rely on it.
  RETURN_IF_ERROR(environment_.halt_unless_synced("the manifest", files_[copy]->sync()));
  ASSIGN_OR_RETURN(const std::string bytes, environment_.disk().read_file(path));
  Result<Manifest> manifest = Manifest::decode(bytes);
  if (manifest.status().is(Code::corrupt)) {
    if (!bytes.empty()) spdlog::warn("{} is torn or damaged, and will be written again", path);
    return {};
  }
  RETURN_IF_ERROR(manifest.status());
  RETURN_IF_ERROR(check_belongs_here(*manifest));
  if (manifest->generation > generation_) {
    generation_ = manifest->generation;
    found_ = *std::move(manifest);
    newest_copy_ = copy;
  }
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
  const bool is_placed =
      manifest.owner.role != StoreRole::backup && manifest.placement && manifest.placement->is_spread();
  if (is_placed && manifest.owner.address != found_.owner.address) {
    return error(Code::invalid_argument, "it belongs to the node at {}, not {}", manifest.owner.address,
                 found_.owner.address);
  }
  return {};
}

Status ManifestFiles::write(Manifest manifest) {
  manifest.generation = ++generation_;
  const std::string bytes = manifest.encode();
  for (size_t written = 0; written < files_.size(); ++written) {
    const size_t copy = 1 - newest_copy_;  // M1.
    RETURN_IF_ERROR(files_[copy]->write(0, bytes));
    RETURN_IF_ERROR(environment_.halt_unless_synced("the manifest", files_[copy]->sync()));
    newest_copy_ = copy;
  }
  return {};
}

}  // namespace spillway::storage
