// Two copies, at offsets 0 and 32 KiB, are written and synced one after the other. The valid one with the
// higher sequence number counts. With neither, the node takes its disk for lost. A valid copy of another
// cluster or format version stops it from starting. A copy that outgrows its 32 KiB, after some two thousand
// starts of the whole cluster, goes on in every second block of that size.
//
//   Offset  Bytes  Field
//   0       4      Checksum of the rest of the header and the state
//   4       4      Format version, 6. control_file_upgrade.cc reads the earlier ones
//   8       8      SPILLLOG
//   16      8      Cluster id
//   24      8      Sequence number
//   32      8      Size of the state
//   40             The state, below
//
//   State                                                Encoding
//   Segment size                                         8 bytes
//   Promised epoch, and to which writer                  8 + 8
//   History                                              A count in 4 bytes, with the top bit set, then how
//                                                        much the epoch and the start rise in each entry, as
//                                                        varints. The last 64 at least. Version 1 has a
//                                                        size, and entries of 8 + 8
//   Membership                                           Epoch and version in 8 + 8. The voters, the
//                                                        proposed and the incoming voters, each a count in 1
//                                                        byte and addresses. The id at each distinct address
//                                                        in 8, or zero. Then the retired ids and the
//                                                        writer's signature, each with its size in 4
//   Own address                                          Host (size in 4 bytes, text) and port in 2
//   Incomplete: it knows that it has lost something      1
//   Lineage                                              The history in 8, a size in 4 bytes, then
//                                                        (timeline, start) in 8 + 8 each. The last 65,536
//   Own id                                               8
//   start: the log before it is freed                    8
//   durable: a majority has the log at least this far    8
//   base: this copy reaches at least this far            8
//   Cuts: in which epoch this copy was cut back to       Like the history. At most the last 256
//   which position. Not in version 1
//   The running time and the wall time of the latest     8 + 8
//   tick. Not in versions 1 and 2
//   How far the writer has called the log durable.       8
//   Not before version 5
//
// It is written for every vote, adoption and freed segment, and otherwise once a second if the log has
// grown.
#include "log/keeper/control_file.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/units.h"
#include "log/keeper/overwrite.h"
#include "log/protocol/encoding.h"

namespace spillway::log {
namespace {

constexpr uint64_t magic_of_control = 0x474f4c4c4c495053;  // "SPILLLOG"
constexpr uint64_t magic_of_seat = 0x544145534c495053;     // "SPILSEAT"
constexpr uint32_t format_version = 6;
constexpr size_t copy_count = 2;
// The blocks of the two copies alternate, so that both can grow. One each is the rule.
constexpr size_t block_bytes = 32 * KiB;
constexpr size_t max_copy_bytes = block_bytes + Lineage::max_timelines * sizeof(Lineage::Timeline);
constexpr size_t room_to_grow_bytes = 8 * KiB;

size_t blocks_for(size_t bytes) { return (bytes + block_bytes - 1) / block_bytes; }
uint64_t offset_of(size_t index, size_t block) { return (block * copy_count + index) * block_bytes; }

// Every format version keeps this header, so that each can recognise the others.
struct Header {
  uint32_t checksum;  // Of the rest of the header, and of the state.
  uint32_t version;
  uint64_t magic;
  ClusterId cluster;
  uint64_t sequence;
  uint64_t state_bytes;
};
static_assert(sizeof(Header) == 40 && Plain<Header>);

uint32_t checksum_of(Bytes copy, size_t state_bytes) {
  return crc32c(copy.substr(0, sizeof(Header) + state_bytes).substr(sizeof(uint32_t)));
}

bool is_plausible(const ControlState& state) {
  return state.segment_bytes > 0 && state.segment_bytes % io::block_size == 0 && state.segment_bytes <= GiB &&
         state.start <= state.durable && state.durable <= state.base &&
         state.cuts.last_epoch() <= state.acceptor.history.last_epoch();
}

}  // namespace

ControlFile::ControlFile(io::Environment& environment, ClusterId cluster, std::string directory, Kind kind)
    : environment_(environment), cluster_(cluster), directory_(std::move(directory)), kind_(kind) {}

uint64_t ControlFile::magic() const { return kind_ == Kind::seat ? magic_of_seat : magic_of_control; }

Result<std::optional<ControlState>> ControlFile::load() {
  Result<std::unique_ptr<io::File>> file = environment_.disk().open(path(), {.direct = true});
  if (file.status().is(Code::not_found)) return std::optional<ControlState>();
  ASSIGN_OR_RETURN(file_, std::move(file));
  ASSIGN_OR_RETURN(Copy first, load_copy(0));
  ASSIGN_OR_RETURN(Copy second, load_copy(1));
  sequence_ = std::max(first.sequence, second.sequence);
  first_to_write_ = first.sequence > second.sequence ? 1 : 0;
  return first.sequence > second.sequence ? std::move(first.state) : std::move(second.state);
}

Result<ControlFile::Copy> ControlFile::load_copy(size_t index) {
  io::AlignedBuffer buffer(block_bytes);
  if (!file_->read(offset_of(index, 0), buffer.span()).ok()) return Copy();
  const auto header = spillway::load<Header>(buffer.data());
  if (header.magic != magic() || header.state_bytes > max_copy_bytes - sizeof header) return Copy();
  std::string copy(buffer.bytes());
  for (size_t block = 1; block < blocks_for(sizeof header + header.state_bytes); ++block) {
    if (!file_->read(offset_of(index, block), buffer.span()).ok()) return Copy();
    copy += buffer.bytes();
  }
  if (header.checksum != checksum_of(copy, header.state_bytes)) return Copy();
  if (header.version == 0 || header.version > format_version) {
    return error(Code::invalid_argument, "{} has format version {}, and this program reads only up to {}",
                 path(), header.version, format_version);
  }
  if (header.cluster != cluster_) {
    return error(Code::invalid_argument, "{} belongs to cluster {:016x}, not to {:016x}", path(),
                 raw(header.cluster), raw(cluster_));
  }
  const Bytes encoded = Bytes(copy).substr(sizeof header, header.state_bytes);
  ASSIGN_OR_RETURN(ControlState state, header.version == format_version
                                           ? decode<ControlState>(encoded, path())
                                           : decode_older_state(encoded, header.version, path()));
  if (!is_plausible(state)) return error(Code::invalid_argument, "malformed {}", path());
  version_ = std::max(version_, header.version);
  return Copy{header.sequence, std::move(state)};
}

bool ControlFile::is_whole() {
  if (sequence_ == 0) return true;
  Result<std::unique_ptr<io::File>> file = environment_.disk().open(path(), {.direct = true});
  // Without a descriptor to spare, the file that is open already is all that can be checked.
  const bool exists = file.ok() || file.status().is(Code::overloaded);
  if (file.ok()) file_ = *std::move(file);
  bool is_sound = true;
  for (size_t index = 0; index < copy_count; ++index) {
    const Result<Copy> copy = exists ? load_copy(index) : Copy();
    if (copy.ok() && copy->sequence == sequence_) continue;
    first_to_write_ = index;
    is_sound = false;
    allocated_blocks_ = 0;
  }
  return is_sound;
}

Status ControlFile::allocate(size_t blocks) {
  if (blocks <= allocated_blocks_) return {};
  io::Disk& disk = environment_.disk();
  if (allocated_blocks_ == 0) {
    ASSIGN_OR_RETURN(file_, disk.open(path(), {.create = true, .direct = true}));
  }
  RETURN_IF_ERROR(file_->allocate(0, offset_of(0, blocks)));
  Status synced = file_->sync();
  if (synced.ok()) synced = disk.sync_directory(directory_);
  // Without a descriptor no sync has been tried. On a full disk only the new room is in doubt, and the next attempt
  // takes that again before it writes both copies.
  if (synced.is(Code::overloaded) || synced.is(Code::disk_full)) return synced;
  RETURN_IF_ERROR(environment_.halt_unless_synced("the log", synced));
  allocated_blocks_ = blocks;
  return {};
}

Status ControlFile::write_copy(size_t index, Bytes copy) {
  if (copy.size() <= block_bytes) return file_->write_durably(offset_of(index, 0), copy);
  for (size_t block = 0; block < blocks_for(copy.size()); ++block)
    RETURN_IF_ERROR(file_->write(offset_of(index, block), copy.substr(block * block_bytes, block_bytes)));
  return file_->sync();
}

Status ControlFile::save(const ControlState& state) {
  CHECK(is_plausible(state));  // Otherwise the node could not start again.
  const std::string encoded = encode(state);
  const size_t size = sizeof(Header) + encoded.size();
  if (size > max_copy_bytes) {
    return error(Code::too_large, "a history of {} epochs does not fit into {}",
                 state.acceptor.history.entries.size(), path());
  }
  RETURN_IF_ERROR(allocate(blocks_for(size)));
  allocate(blocks_for(size + room_to_grow_bytes)).ignore();  // C2.
  io::AlignedBuffer buffer(size);
  store(buffer.data(), Header{0, format_version, magic(), cluster_, ++sequence_, encoded.size()});
  copy_bytes(buffer.data() + sizeof(Header), encoded);
  store(buffer.data(), checksum_of(buffer.bytes(), encoded.size()));
  for (const size_t index : {first_to_write_, 1 - first_to_write_}) {
    RETURN_IF_ERROR(overwrite_or_halt(environment_, [&] { return write_copy(index, buffer.bytes()); }));
  }
  return {};
}

}  // namespace spillway::log
