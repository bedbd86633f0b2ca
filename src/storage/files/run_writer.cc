#include "storage/files/run_writer.h"

#include "base/varint.h"

namespace spillway::storage {
namespace {

// A frame of redo takes at most this fraction of a block, 8 KiB, unless it has only one page. Larger frames
// would make reads dearer, and smaller ones the indexes larger.
constexpr size_t frames_per_block = 32;
constexpr size_t frames_between_attempts = 8;

}  // namespace

Status RunWriter::add(Slot slot, const Fragment& fragment) {
  CHECK(versions_.empty() || versions_.back().slot < slot);
  if (fragment.kind == FragmentKind::image) {
    const page::ImageHeader header = page::header_of_image(fragment.body);
    versions_.push_back({.version = header.lsn,
                         .slot = slot,
                         .is_free = page::kind_of_image(fragment.body) == page::Kind::free,
                         .is_quarantined = header.is_quarantined != 0});
    RETURN_IF_ERROR(end_redo_frame());
    return add_frame(slot, true, fragment.body);
  }
  CHECK(fragment.kind == FragmentKind::redo && fragment.version != no_lsn);
  if (redo_frame_.size() + fragment.body.size() > lease_.file().block_bytes() / frames_per_block) {
    RETURN_IF_ERROR(end_redo_frame());
  }
  if (redo_frame_.empty()) first_slot_of_redo_ = slot;
  put_varint(redo_frame_, redo_frame_.empty() ? 0 : slot - versions_.back().slot);
  put_varint(redo_frame_, fragment.body.size());
  redo_frame_.append(fragment.body);
  versions_.push_back({.version = fragment.version, .slot = slot});
  return {};
}

Result<Run::WithVersions> RunWriter::finish(const RunOrigin& origin) {
  RETURN_IF_ERROR(end_redo_frame());
  const std::string index = Run::encode_index(frames_, versions_);
  ASSIGN_OR_RETURN(const uint32_t index_offset, append(Run::index_slot, index));
  RETURN_IF_ERROR(write_block(block_.size()));
  const auto index_size = static_cast<uint32_t>(sizeof(uint32_t) + index.size());
  auto run =
      std::make_shared<Run>(RunDescriptor{run_id_, origin, index_offset, index_size}, std::move(lease_));
  run->set_index(std::move(frames_), versions_);
  return Run::WithVersions{std::move(run), std::move(versions_)};
}

Status RunWriter::end_redo_frame() {
  if (redo_frame_.empty()) return {};
  RETURN_IF_ERROR(add_frame(first_slot_of_redo_, false, redo_frame_));
  redo_frame_.clear();
  return {};
}

Status RunWriter::add_frame(Slot first_slot, bool is_image, Bytes body) {
  const bool is_compressed = try_to_compress(body, is_image);
  if (is_compressed) {
    RETURN_IF_ERROR(pace_saved_bytes(body.size() - compressed_frame_.size()));
    body = compressed_frame_;
  }
  const size_t size = sizeof(uint32_t) + body.size();
  CHECK(size <= UINT16_MAX && first_slot < 1U << 15);
  ASSIGN_OR_RETURN(const uint32_t offset, append(first_slot, body));
  frames_.push_back({.offset = offset,
                     .is_image = is_image,
                     .size = static_cast<uint16_t>(size),
                     .first_slot = static_cast<uint16_t>(first_slot),
                     .is_compressed = is_compressed});
  return {};
}

bool RunWriter::try_to_compress(Bytes body, bool is_image) {
  // A run of up to a block takes one write in any case, and a large store makes thousands of those a second.
  if (lease_.size_bytes() == 0) return false;
  // An attempt that fails costs as much time as the rest of a flush, and neighbours tend to be alike.
  size_t& plain_frames = is_image ? plain_images_in_a_row_ : plain_redo_frames_in_a_row_;
  const bool is_worth_trying = plain_frames < 4 || plain_frames % frames_between_attempts == 0;
  const bool is_compressed = is_worth_trying && compress_frame(body, compressed_frame_);
  plain_frames = is_compressed ? 0 : plain_frames + 1;
  return is_compressed;
}

// The pace also bounds the CPU time of a flush, and the traffic of a copy. Neither shrinks with the frames.
Status RunWriter::pace_saved_bytes(size_t bytes) {
  if ((unpaced_bytes_ += bytes) < lease_.file().block_bytes()) return {};
  return pacer_.pace(std::exchange(unpaced_bytes_, 0));
}

Result<uint32_t> RunWriter::append(Slot slot, Bytes body) {
  const size_t block_bytes = lease_.file().block_bytes();
  const size_t size = sizeof(uint32_t) + body.size();
  CHECK(size <= block_bytes);
  if (block_.size() + size > block_bytes) RETURN_IF_ERROR(write_block(block_bytes));  // U1.
  const auto offset = static_cast<uint32_t>(lease_.size_bytes() + block_.size());
  Encoder(block_).put(Run::checksum(run_id_, slot, body)).put_raw(body);
  return offset;
}

// A block is written to its end. The file system would otherwise keep its last sectors as an extent of their
// own, that is still unwritten, and punching a hole would take two requests to the disk for each block.
Status RunWriter::write_block(size_t room_bytes) {
  io::AlignedBuffer sectors(room_bytes);
  copy_bytes(sectors.data(), block_);
  block_.clear();
  RETURN_IF_ERROR(pacer_.pace(sectors.size()));
  ASSIGN_OR_RETURN(const uint64_t offset, lease_.extend(room_bytes));
  const io::Instant began = io::now();
  RETURN_IF_ERROR(lease_.file().write(offset, sectors.bytes()));
  write_time_ += io::now() - began;
  return {};
}

}  // namespace spillway::storage
