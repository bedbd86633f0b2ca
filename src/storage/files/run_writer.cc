#include "storage/files/run_writer.h"

namespace spillway::storage {

Status RunWriter::add(Slot slot, const Fragment& fragment) {
  CHECK(places_.empty() || places_.back().slot < slot);
  ASSIGN_OR_RETURN(const Stored stored, append(slot, fragment.body));
  CHECK(stored.size <= UINT16_MAX);
  places_.push_back({.offset = stored.offset,
                     .is_image = fragment.kind == FragmentKind::image,
                     .size = static_cast<uint16_t>(stored.size),
                     .slot = static_cast<uint16_t>(slot)});
  return {};
}

Result<std::shared_ptr<const Run>> RunWriter::finish(const Versions& versions) {
  std::string index;
  Encoder(index).put_vector(places_).put_vector(versions);
  ASSIGN_OR_RETURN(const Stored stored, append(Run::index_slot, index));
  RETURN_IF_ERROR(write_block());
  places_.shrink_to_fit();
  RunDescriptor descriptor{run_id_, stored.offset, stored.size, lease_.blocks()};
  return std::make_shared<const Run>(std::move(descriptor), std::move(lease_), std::move(places_));
}

Result<RunWriter::Stored> RunWriter::append(Slot slot, Bytes body) {
  const size_t size = sizeof(uint32_t) + body.size();
  CHECK(size <= block_.size());
  if (filled_ + size > block_.size()) RETURN_IF_ERROR(write_block());  // U1.
  const size_t offset = lease_.blocks().size() * block_.size() + filled_;
  store(block_.data() + filled_, Run::checksum(run_id_, slot, body));
  copy_bytes(block_.data() + filled_ + sizeof(uint32_t), body);
  filled_ += size;
  return Stored{static_cast<uint32_t>(offset), static_cast<uint32_t>(size)};
}

Status RunWriter::write_block() {
  const Bytes sectors = block_.bytes().substr(0, io::align_up(filled_));
  RETURN_IF_ERROR(pacer_.pace(sectors.size()));
  ASSIGN_OR_RETURN(const BlockId block, lease_.extend());
  filled_ = 0;
  const io::Instant began = io::now();
  RETURN_IF_ERROR(lease_.file().write(block, sectors));
  write_time_ += io::now() - began;
  return {};
}

}  // namespace spillway::storage
