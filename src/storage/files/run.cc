// The layout of a run. Numbers are little-endian. "Sized" is a 4-byte length and then the bytes.
//
// `blocks` is read and written with direct I/O. A run takes whole blocks of 256 KiB, and then as many
// consecutive sectors of 4 KiB as it still needs, so small runs share a block. It holds frames and then its
// index, none of which crosses a block. An image has a frame to itself. Fragments of redo share one of up to
// 8 KiB.
//
//   Part                  Fields
//   Frame                 checksum (4) over the run's id, the first slot and the body; body
//   Body of an image      As in page/page_image.cc
//   Body of redo          For each page: its distance from the slot before (varint), a size (varint), the
//                         fragment
//   Compressed body       The size of either of those (2), and then it as a block of LZ4
//   Fragment of redo      Items of two varints. 0, v: the page's version here is v. Else size << 3 | kind,
//                         lsn - previous, then the payload
//   Index                 checksum (4); sized frames; the least version (8); for each page two varints:
//                         distance << 2 | is quarantined << 1 | is free, and its version above the least
//   A frame in the index  offset in the run (31 bits), is an image (1 bit), size (2), first slot (15 bits),
//                         is compressed (1 bit)
#include "storage/files/run.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/varint.h"
#include "page/compression.h"

namespace spillway::storage {
namespace {

// In an index these go with the distance of a page's slot from the one before.
constexpr uint64_t free_flag = 1;
constexpr uint64_t quarantined_flag = 2;
constexpr unsigned flag_bits = 2;

constexpr auto first_slot_of = [](const Run::Frame& frame) -> Slot { return frame.first_slot; };

}  // namespace

Sectors::Sectors(uint64_t offset, size_t size)
    : first_(io::align_down(offset)), buffer_(offset - first_ + size) {}

// Every read of the frame pays for expanding it, so that has to save an eighth.
bool compress_frame(Bytes body, std::string& out) {
  CHECK(body.size() <= UINT16_MAX);
  out.clear();
  Encoder(out).put(static_cast<uint16_t>(body.size()));
  return page::compress(body, body.size() * 7 / 8, page::Effort::quick, out) && out.size() < body.size();
}

Result<FrameReader> FrameReader::of_compressed(Slot first_slot, bool is_image, Bytes compressed_body) {
  Decoder in(compressed_body);
  const size_t size = in.get<uint16_t>();
  auto room = std::make_unique_for_overwrite<char[]>(size);
  const std::optional<Bytes> body = page::expand(in.rest(), {room.get(), size});
  if (!in.ok() || !body || body->size() != size)
    return error(Code::corrupt, "a frame of the file of pages cannot be decompressed");
  FrameReader reader(first_slot, is_image, *body);
  reader.expanded_ = std::move(room);
  return reader;
}

Result<Fragment> FrameReader::find(Slot slot) {
  if (is_image_ && slot == slot_) return Fragment{FragmentKind::image, in_.rest()};
  while (!is_image_ && !in_.at_end()) {
    slot_ += static_cast<Slot>(get_varint(in_));
    const Bytes body = in_.get_raw(get_varint(in_));
    if (slot_ == slot && in_.ok()) return Fragment{FragmentKind::redo, body};
  }
  return error(Code::corrupt, "a frame lacks a page that the index of its run lists");
}

Result<std::shared_ptr<Run>> Run::claim(BlockFile& file, RunDescriptor descriptor) {
  BlockFile::Lease lease(file);
  RETURN_IF_ERROR(lease.claim(std::exchange(descriptor.allocation, {})));
  auto run = std::make_shared<Run>(descriptor, std::move(lease));
  if (!run->holds(descriptor.index_offset, descriptor.index_size)) return run->damaged_index();
  return run;
}

Run::Run(const RunDescriptor& descriptor, BlockFile::Lease lease)
    : id_(descriptor.id),
      origin_(descriptor.origin),
      index_offset_(descriptor.index_offset),
      index_size_(descriptor.index_size),
      lease_(std::move(lease)) {}

std::string Run::encode_index(const std::vector<Frame>& frames, const std::vector<PageVersion>& versions) {
  const Lsn oldest =
      versions.empty() ? no_lsn : std::ranges::min(versions, {}, &PageVersion::version).version;
  std::string index;
  Encoder(index).put_vector(frames).put(oldest);
  Slot previous = 0;
  for (const PageVersion& page : versions) {
    const uint64_t flags = (page.is_free ? free_flag : 0) | (page.is_quarantined ? quarantined_flag : 0);
    put_varint(index, uint64_t{page.slot - std::exchange(previous, page.slot)} << flag_bits | flags);
    put_varint(index, page.version - oldest);
  }
  return index;
}

Result<std::vector<PageVersion>> Run::load_index(const Sectors& sectors, const Layout& layout) {
  ASSIGN_OR_RETURN(const Bytes index, unwrap_index(sectors));
  Decoder in(index);
  std::vector<Frame> frames = in.get_vector<Frame>();
  const auto oldest = in.get<Lsn>();
  std::vector<PageVersion> versions;
  for (uint64_t slot = 0; !in.at_end();) {
    const uint64_t tag = get_varint(in);
    slot += tag >> flag_bits;
    if (slot >= layout.extent_pages) return damaged_index();
    versions.push_back({.version = oldest + get_varint(in),
                        .slot = static_cast<Slot>(slot),
                        .is_free = (tag & free_flag) != 0,
                        .is_quarantined = (tag & quarantined_flag) != 0});
  }
  const auto is_inside = [this](const Frame& frame) {
    return holds(frame.offset, frame.size) && frame.offset + uint32_t{frame.size} <= content_bytes();
  };
  const bool covers_all = versions.empty() || (!frames.empty() && frames[0].first_slot <= versions[0].slot);
  if (!in.ok() || !covers_all || !std::ranges::all_of(frames, is_inside) ||
      !std::ranges::is_sorted(frames, {}, first_slot_of)) {
    return damaged_index();
  }
  // An extent that has fallen out of date is loaded anew, while a flush may still be reading its runs.
  if (!is_indexed_) set_index(std::move(frames), versions);
  return versions;
}

Status Run::check_index() const {
  Sectors sectors = index_sectors();
  RETURN_IF_ERROR(lease_.file().read(std::array{sectors.request()}));
  return unwrap_index(sectors).status();
}

void Run::set_index(std::vector<Frame> frames, const std::vector<PageVersion>& versions) {
  is_indexed_ = true;
  frames_ = std::move(frames);
  frames_.shrink_to_fit();
  has_page_.assign(versions.empty() ? 0 : versions.back().slot / 64 + 1, 0);
  for (const PageVersion& page : versions) has_page_[page.slot / 64] |= uint64_t{1} << page.slot % 64;
}

Result<FrameReader> Run::unwrap(const Frame& frame, const Sectors& sectors) const {
  Decoder in(sectors.at(file_offset(frame.offset), frame.size));
  const auto expected = in.get<uint32_t>();
  if (checksum(id_, frame.first_slot, in.rest()) != expected) {
    return error(Code::corrupt, "a frame at offset {} of the file of pages fails its checksum",
                 file_offset(frame.offset));
  }
  if (frame.is_compressed) return FrameReader::of_compressed(frame.first_slot, frame.is_image, in.rest());
  return FrameReader(frame.first_slot, frame.is_image, in.rest());
}

uint64_t Run::memory_bytes() const {
  return sizeof *this + frames_.capacity() * sizeof(Frame) + has_page_.capacity() * sizeof(uint64_t) +
         lease_.allocation().blocks.capacity() * sizeof(BlockId);
}

uint32_t Run::checksum(uint64_t run_id, Slot slot, Bytes body) {
  return crc32c(body, crc32c(bytes_of(std::array<uint64_t, 2>{run_id, slot})));
}

Status Run::damaged_index() const { return error(Code::corrupt, "the index of run {:x} is damaged", id_); }

Result<Bytes> Run::unwrap_index(const Sectors& sectors) const {
  Decoder in(sectors.at(file_offset(index_offset_), index_size_));
  const auto expected = in.get<uint32_t>();
  if (checksum(id_, index_slot, in.rest()) != expected) return damaged_index();
  return in.rest();
}

const Run::Frame* Run::frame_of(Slot slot) const {
  return &*std::prev(std::ranges::upper_bound(frames_, slot, {}, first_slot_of));
}

bool Run::holds(uint64_t offset, uint64_t size) const {
  const size_t block_bytes = lease_.file().block_bytes();
  return size >= sizeof(uint32_t) && offset + size <= disk_bytes() &&
         offset % block_bytes + size <= block_bytes;
}

}  // namespace spillway::storage
