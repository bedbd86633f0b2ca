// A store without a log keeps its id in the file `id`: a checksum (4), the format version (4) and the id
// (8). It draws a new one if that file is damaged or its pages are gone. Whichever directory runs at a
// store's address catches up and holds its shards, unless an order has removed it.
//
// An order that removes a store bars, for good, every id that the primary or the roster knew at that
// address. The primary ignores their reports. The placement lists up to 32 of them whose address has a
// successor, so that such a directory stops. The order also keeps the store's name from joining at that
// address, since a machine whose directory has been deleted may boot with its old settings.
//
// An order of 0.2.0 or earlier has no ids. So an id is odd if its directory had pages before it had an id,
// and the placement remembers the first odd id at each address. Such an order bars every other odd id there.
#include "storage/placement/store_id.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/formats.h"

namespace spillway::storage {
namespace {

constexpr uint32_t id_file_version = formats::store_id.version;

struct IdFile {
  uint32_t checksum;  // Of the rest of the file, in every version.
  uint32_t version;
  NodeId id;
};
static_assert(sizeof(IdFile) == 16 && Plain<IdFile>);

uint32_t checksum_of(Bytes file) { return crc32c(file.substr(sizeof(uint32_t))); }

// no_node if the file is damaged.
Result<NodeId> read_id(io::Disk& disk, const std::string& path) {
  const Result<std::string> bytes = disk.read_file(path);
  if (!bytes.ok() || bytes->size() < sizeof(IdFile)) return no_node;
  const auto file = load<IdFile>(bytes->data());
  if (file.checksum != checksum_of(*bytes)) return no_node;
  if (file.version == id_file_version) return file.id;
  return error(Code::invalid_argument, "{} has format version {}, and this program reads only version {}",
               path, file.version, id_file_version);
}

}  // namespace

std::string store_id_path(const std::string& node_directory) { return node_directory + "/id"; }

std::string encode_store_id(NodeId id) {
  IdFile file{0, id_file_version, id};
  file.checksum = checksum_of(bytes_of(file));
  return std::string(bytes_of(file));
}

Result<NodeId> open_store_id(io::Environment& environment, const std::string& node_directory) {
  io::Disk& disk = environment.disk();
  const std::string path = store_id_path(node_directory);
  RETURN_IF_ERROR(disk.create_directories(node_directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list(node_directory));
  const bool has_pages = std::ranges::count(names, "pages") > 0;
  const bool has_file = std::ranges::count(names, "id") > 0;
  if (has_pages && has_file) {
    ASSIGN_OR_RETURN(const NodeId id, read_id(disk, path));
    if (id != no_node) return id;
    spdlog::error("{} is damaged, so this node gets a new id; check this disk", path);
  }
  const uint64_t upgraded_bit = has_pages && !has_file ? 1 : 0;
  const NodeId id{(environment.random() | 1) << 1 | upgraded_bit};
  RETURN_IF_ERROR(disk.replace_file(path, encode_store_id(id)));
  return id;
}

}  // namespace spillway::storage
