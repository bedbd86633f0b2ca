#include "storage/files/run.h"

#include <algorithm>

#include "base/checksum.h"

namespace spillway::storage {

Sectors::Sectors(uint64_t offset, size_t size)
    : first_(io::align_down(offset)), buffer_(offset - first_ + size) {}

Result<Run::WithVersions> Run::load(BlockFile& file, const RunDescriptor& descriptor, const Layout& layout) {
  BlockFile::Lease lease(file);
  RETURN_IF_ERROR(lease.claim(descriptor.blocks));
  auto run = std::make_shared<Run>(descriptor, std::move(lease), std::vector<Place>());
  ASSIGN_OR_RETURN(Versions versions, run->load_index(layout));
  return WithVersions{std::move(run), std::move(versions)};
}

Status Run::damaged_index() const {
  return error(Code::corrupt, "the index of run {:x} is damaged", descriptor_.id);
}

Result<std::string> Run::read_index() const {
  if (!holds(descriptor_.index_offset, descriptor_.index_size)) return damaged_index();
  const uint64_t offset = file_offset(descriptor_.index_offset);
  Sectors sectors(offset, descriptor_.index_size);
  RETURN_IF_ERROR(lease_.file().read(std::array{sectors.request()}));

  Decoder in(sectors.at(offset, descriptor_.index_size));
  const auto expected = in.get<uint32_t>();
  if (checksum(descriptor_.id, index_slot, in.rest()) != expected) return damaged_index();
  return std::string(in.rest());
}

Result<Versions> Run::load_index(const Layout& layout) {
  ASSIGN_OR_RETURN(const std::string index, read_index());
  Decoder in(index);
  places_ = in.get_vector<Place>();
  Versions versions = in.get_vector<Lsn>();
  const auto is_inside = [this](const Place& place) {
    return holds(place.offset, place.size) && place.offset + uint32_t{place.size} <= content_bytes();
  };
  if (!in.ok() || versions.size() != layout.extent_pages || !std::ranges::all_of(places_, is_inside)) {
    return damaged_index();
  }
  return versions;
}

bool Run::holds(uint64_t offset, uint64_t size) const {
  const size_t block_bytes = lease_.file().block_bytes();
  return size >= sizeof(uint32_t) && offset < disk_bytes() && offset % block_bytes + size <= block_bytes;
}

const Run::Place* Run::find(Slot slot) const {
  const auto found = std::ranges::lower_bound(places_, slot, {}, &Place::slot);
  return found != places_.end() && found->slot == slot ? &*found : nullptr;
}

uint64_t Run::file_offset(uint32_t offset) const {
  const BlockFile& file = lease_.file();
  return file.offset_of(descriptor_.blocks[offset / file.block_bytes()]) + offset % file.block_bytes();
}

Result<Fragment> Run::unwrap(const Place& place, Bytes stored) const {
  Decoder in(stored);
  const auto expected = in.get<uint32_t>();
  if (checksum(descriptor_.id, place.slot, in.rest()) != expected) {
    return error(Code::corrupt, "a fragment at offset {} of the file of pages fails its checksum",
                 file_offset(place.offset));
  }
  return Fragment{place.is_image ? FragmentKind::image : FragmentKind::redo, in.rest()};
}

uint32_t Run::checksum(uint64_t run_id, Slot slot, Bytes body) {
  return crc32c(body, crc32c(bytes_of(std::array<uint64_t, 2>{run_id, slot})));
}

}  // namespace spillway::storage
