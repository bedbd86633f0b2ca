// Sizes in brackets are in bytes. A number without one is a varint, and a change is a signed one (zigzag).
//
// Packed log is an index, and then the sections. The index is its own size (4), zero (4), where whole groups
// would have the size of the first, the size of the log (4), the wrapped key and the outline, each after its
// size (4), and for each section the shard after its last (4), its size as stored (4) and unpacked (4), and the
// CRC-32C of what is stored (4). The sections have all shards between them.
//
// The outline has an entry for each landmark: how far it is from the end of the one before, its size, and flags
// (1): 1 for a tick, 2 if that is agreed, 4 if it follows a step. A tick goes on with the changes of its running
// time and its wall time.
//
// A section is some frames of Zstandard, which are then encrypted together. They hold the sizes of each shard's
// heads and payloads, then all heads, and then all payloads. A head is relative to the shard's record before:
//
//   Field      Meaning
//   form (1)   The kind in the lowest 4 bits. 16: another root. 32: `previous` is the record before. 64: it is zero
//   position   How far it is from the record before, or from the start
//   page       Its change
//   previous   How far back it is, unless the form says
//   root       If it is another
//   size       Of the payload
#include "backup/format/packed_log.h"

#include <zstd.h>

#include <algorithm>
#include <atomic>
#include <deque>

#include "base/checksum.h"
#include "base/varint.h"
#include "io/tasks/preemption.h"
#include "io/tasks/task.h"
#include "log/groups.h"

namespace spillway::backup {
namespace {

// It is the fastest that codes entropy, which is all that random text can gain.
constexpr int compression_level = 1;
// Smaller sections compress badly. A busy log fills one with each shard.
constexpr size_t least_section_bytes = 32 * KiB;
// The worker is yielded between two frames.
constexpr size_t most_frame_bytes = 128 * KiB;
// A keeper that keeps up with a moderate log packs less at a time, and leaves its other workers alone.
constexpr uint64_t least_shared_packing_bytes = 4 * MiB;
constexpr int32_t bytes_in_a_step = 32;
constexpr uint64_t most_packed_log_bytes = 128 * MiB;

constexpr uint8_t tick_flag = 1;
constexpr uint8_t agreed_tick_flag = 2;
constexpr uint8_t stepped_tick_flag = 4;

constexpr uint8_t kind_bits = 15;
constexpr uint8_t other_root_form = 16;
constexpr uint8_t follows_last_form = 32;
constexpr uint8_t no_previous_form = 64;

struct SectionEntry {
  uint32_t end_shard;
  uint32_t stored_bytes;
  uint32_t plain_bytes;
  uint32_t checksum;
};

uint64_t change_between(uint64_t before, uint64_t after) {
  const uint64_t change = after - before;
  return change << 1 ^ (0 - (change >> 63));
}

uint64_t after_change(uint64_t before, uint64_t change) {
  return before + (change >> 1 ^ (0 - (change & 1)));
}

Status malformed() { return error(Code::corrupt, "a chunk of the archive is malformed"); }

// With it, nobody without the key can move a section, or a tick among the records.
class SectionLabel {
 public:
  SectionLabel(ClusterId cluster, Lsn start, uint32_t log_bytes, Bytes outline) {
    Encoder(common_).put(cluster).put(start).put(log_bytes).put(io::sha256(outline));
  }

  std::string of(uint64_t first_shard, uint64_t end_shard) const {
    std::string label = common_;
    Encoder(label).put(first_shard).put(end_shard);
    return label;
  }

 private:
  std::string common_;
};

struct Frame {
  size_t section = 0;
  Bytes plain;
  std::string stored;
};

void add_frames(size_t section, Bytes plain, std::vector<Frame>& frames) {
  for (size_t offset = 0; offset < plain.size(); offset += most_frame_bytes)
    frames.push_back({section, plain.substr(offset, most_frame_bytes)});
}

// Making a context costs more than a small chunk does. No task is suspended within a call, so a thread's share one.
ZSTD_CCtx* compressor() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  return context.get();
}

ZSTD_DCtx* decompressor() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return context.get();
}

void compress(std::vector<Frame>& frames, PackingWorkers helpers) {
  std::atomic<size_t> next = 0;
  const auto compress_some = [&] {
    std::string stored;
    for (size_t index = next++; index < frames.size(); index = next++) {
      const Bytes plain = frames[index].plain;
      stored.resize(std::max(stored.size(), ZSTD_compressBound(plain.size())));
      const size_t size = ZSTD_compressCCtx(compressor(), stored.data(), stored.size(), plain.data(),
                                            plain.size(), compression_level);
      CHECK(ZSTD_isError(size) == 0);
      frames[index].stored.assign(stored.data(), size);
      io::preemption_point(static_cast<int32_t>(plain.size()) / bytes_in_a_step).ignore();
    }
  };
  if (helpers.count <= 1) return compress_some();
  io::TaskGroup tasks(*helpers.workers);
  for (size_t helper = 0; helper < helpers.count; ++helper)
    tasks.spawn_on(io::worker_index() + helper, compress_some);
  tasks.join();
}

class SectionOpener {
 public:
  SectionOpener(const PackedLog& log, ClusterId cluster, Lsn start, const io::MasterKeys& keys)
      : log_(log), keys_(keys), label_(cluster, start, log.log_bytes, log.outline) {}

  // The result lasts until the next call.
  Result<Bytes> open(const PackedLog::Section& section) {
    Bytes frames = section.stored;
    if (!log_.wrapped_key.empty()) {
      if (!key_) {
        ASSIGN_OR_RETURN(key_, DataKey::unwrap(keys_, log_.wrapped_key));
      }
      frames_.clear();
      RETURN_IF_ERROR(key_.value().open(
          section.first_shard, label_.of(section.first_shard, section.end_shard), section.stored, frames_));
      frames = frames_;
    }
    plain_.resize(section.plain_bytes);
    for (size_t done = 0; !frames.empty() || done != plain_.size();) {
      const size_t stored = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
      if (ZSTD_isError(stored) != 0) return malformed();
      const size_t size = ZSTD_decompressDCtx(decompressor(), plain_.data() + done, plain_.size() - done,
                                              frames.data(), stored);
      if (ZSTD_isError(size) != 0) return malformed();
      frames.remove_prefix(stored);
      done += size;
      RETURN_IF_ERROR(io::preemption_point(static_cast<int32_t>(size) / bytes_in_a_step));
    }
    return Bytes(plain_);
  }

 private:
  const PackedLog& log_;
  const io::MasterKeys& keys_;
  const SectionLabel label_;
  std::optional<DataKey> key_;
  std::string frames_;
  std::string plain_;
};

Status visit_records(storage::Shard shard, Decoder heads, Decoder payloads, Lsn start, Lsn end,
                     PackedLog::Visit visit) {
  for (page::Record record{.lsn = start}; !heads.at_end();) {
    RETURN_IF_ERROR(io::preemption_point());
    const Lsn last = record.lsn;
    const auto form = heads.get<uint8_t>();
    const uint64_t distance = get_varint(heads);
    record.lsn += distance;
    record.page = PageId{after_change(raw(record.page), get_varint(heads))};
    record.previous = (form & no_previous_form) != 0    ? no_lsn
                      : (form & follows_last_form) != 0 ? last
                                                        : Lsn{raw(record.lsn) - get_varint(heads)};
    if ((form & other_root_form) != 0) record.root = static_cast<RootId>(get_varint(heads));
    record.kind = static_cast<page::RecordKind>(form & kind_bits);
    record.payload = payloads.get_raw(get_varint(heads));
    if (!heads.ok() || !payloads.ok() || distance < page::RecordHeader::least_bytes ||
        distance >= end - last || !page::is_known(record.kind) || record.payload.size() > UINT16_MAX)
      return malformed();
    visit(shard, record);
  }
  return payloads.at_end() ? Status() : malformed();
}

}  // namespace

bool PackedLog::Section::has_any_of(const storage::ShardSet& shards) const {
  for (storage::Shard shard = first_shard; shard < end_shard; ++shard) {
    if (shards.contains(shard)) return true;
  }
  return false;
}

std::optional<size_t> PackedLog::size_of_index(Bytes bytes) {
  Decoder in(bytes);
  const auto size = in.get<uint32_t>();
  return in.get<uint32_t>() == 0 && in.ok() && size > prefix_bytes ? std::optional(size) : std::nullopt;
}

std::optional<PackedLog> PackedLog::parse(Bytes bytes) {
  Decoder all(bytes);
  Decoder index(all.get_raw(size_of_index(bytes).value_or(0)));
  index.get_raw(prefix_bytes);
  PackedLog log{index.get<uint32_t>(), index.get_sized(), index.get_sized()};
  // A head takes at most five times the room of the header that it stands for.
  uint64_t room = 6 * uint64_t{log.log_bytes} + 2 * storage::shard_count;
  storage::Shard first = 0;
  while (!index.at_end()) {
    const auto entry = index.get<SectionEntry>();
    if (entry.end_shard <= first || entry.plain_bytes > room) return std::nullopt;
    room -= entry.plain_bytes;
    log.sections.push_back({std::exchange(first, entry.end_shard), entry.end_shard, entry.plain_bytes,
                            entry.checksum, all.get_raw(entry.stored_bytes)});
  }
  const bool is_whole = index.ok() && all.ok() && all.at_end() && first == storage::shard_count &&
                        log.log_bytes > 0 && log.log_bytes <= most_packed_log_bytes;
  return is_whole ? std::optional(std::move(log)) : std::nullopt;
}

bool PackedLog::is_intact(const storage::ShardSet& shards) const {
  return std::ranges::all_of(sections, [&](const Section& section) {
    return !section.has_any_of(shards) || crc32c(section.stored) == section.checksum;
  });
}

Result<std::vector<PackedLog::Landmark>> PackedLog::landmarks() const {
  std::vector<Landmark> landmarks;
  page::ClusterTime time;
  uint64_t end = 0;
  for (Decoder in(outline); !in.at_end();) {
    const uint64_t distance = get_varint(in);
    const uint64_t size = get_varint(in);
    const auto flags = in.get<uint8_t>();
    if (distance > log_bytes - end || size > log_bytes - end - distance) return malformed();
    Landmark& landmark = landmarks.emplace_back(Landmark{end + distance, size});
    end += distance + size;
    if ((flags & tick_flag) != 0) {
      time.running_us = after_change(time.running_us, get_varint(in));
      time.wall_us = after_change(time.wall_us, get_varint(in));
      landmark.tick = {time, (flags & agreed_tick_flag) != 0, (flags & stepped_tick_flag) != 0};
    }
    if (!in.ok()) return malformed();
  }
  return landmarks;
}

Status PackedLog::for_each_record(ClusterId cluster, Lsn start, const storage::ShardSet& wanted,
                                  const io::MasterKeys& keys, Visit visit) const {
  SectionOpener opener(*this, cluster, start, keys);
  for (const Section& section : sections) {
    if (!section.has_any_of(wanted)) continue;
    ASSIGN_OR_RETURN(const Bytes plain, opener.open(section));
    Decoder in(plain);
    std::vector<std::pair<uint64_t, uint64_t>> sizes(section.end_shard - section.first_shard);
    for (auto& size : sizes) size = {get_varint(in), get_varint(in)};
    std::vector<Bytes> heads;
    heads.reserve(sizes.size());
    for (const auto& size : sizes) heads.push_back(in.get_raw(size.first));
    for (size_t index = 0; index < sizes.size(); ++index) {
      const Bytes payloads = in.get_raw(sizes[index].second);
      if (const storage::Shard shard = section.first_shard + index; in.ok() && wanted.contains(shard)) {
        RETURN_IF_ERROR(
            visit_records(shard, Decoder(heads[index]), Decoder(payloads), start, start + log_bytes, visit));
      }
    }
    if (!in.ok() || !in.at_end()) return malformed();
  }
  return {};
}

Status LogPacker::add(Bytes groups) {
  RETURN_IF_ERROR(failure_);
  while (!groups.empty()) {
    RETURN_IF_ERROR(io::preemption_point(2));
    const size_t size = log::first_group_size(groups);
    if (size == 0 || size > groups.size())
      return error(Code::corrupt, "no group begins at position {}", end_);
    const Bytes group = groups.substr(0, size);
    groups.remove_prefix(size);

    page::RecordReader records(group, end_);
    bool has_records = false;
    for (; const std::optional<page::Record> record = records.next(); has_records = true) add_record(*record);
    failure_ = records.status();
    RETURN_IF_ERROR(failure_);
    if (!has_records || load<page::GroupHeader>(group.data()).kind != page::GroupKind::plain)
      add_landmark(group, has_records);
    end_ += size;
  }
  CHECK(this->size() <= most_packed_log_bytes);
  return {};
}

void LogPacker::add_record(const page::Record& record) {
  ShardRedo& shard = shards_[storage::shard_of(layout_.extent_of(record.page))];
  const Lsn last = shard.heads.empty() ? start_ : shard.last.lsn;
  const uint8_t form = raw(record.kind) | (record.root != shard.last.root ? other_root_form : 0) |
                       (record.previous == no_lsn ? no_previous_form
                        : record.previous == last ? follows_last_form
                                                  : 0);
  std::array<char, 1 + 5 * max_varint_bytes> head;
  head[0] = static_cast<char>(form);
  char* end = put_varint(head.data() + 1, record.lsn - last);
  end = put_varint(end, change_between(raw(shard.last.page), raw(record.page)));
  if (form < follows_last_form) end = put_varint(end, raw(record.lsn) - raw(record.previous));
  if ((form & other_root_form) != 0) end = put_varint(end, raw(record.root));
  end = put_varint(end, record.payload.size());
  shard.heads.append(head.data(), end - head.data());
  shard.payloads += record.payload;
  shard.last = record;
}

void LogPacker::add_landmark(Bytes group, bool has_records) {
  const std::optional<page::Tick> tick = page::Tick::from_group(group);
  const size_t size = has_records ? 0 : group.size();
  put_varint(outline_, end_ - std::exchange(end_of_landmark_, end_ + size));
  put_varint(outline_, size);
  outline_ += static_cast<char>(!tick ? 0
                                      : tick_flag | (tick->is_agreed ? agreed_tick_flag : 0) |
                                            (tick->follows_step ? stepped_tick_flag : 0));
  if (!tick) return;
  put_varint(outline_, change_between(last_time_.running_us, tick->time.running_us));
  put_varint(outline_, change_between(last_time_.wall_us, tick->time.wall_us));
  last_time_ = tick->time;
}

std::string LogPacker::heads_of(storage::Shard first, storage::Shard end) const {
  std::string heads;
  for (storage::Shard shard = first; shard < end; ++shard) {
    put_varint(heads, shards_[shard].heads.size());
    put_varint(heads, shards_[shard].payloads.size());
  }
  for (storage::Shard shard = first; shard < end; ++shard) heads += shards_[shard].heads;
  return heads;
}

std::string LogPacker::payloads_of(storage::Shard first, storage::Shard end) const {
  std::string payloads;
  for (storage::Shard shard = first; shard < end; ++shard) payloads += shards_[shard].payloads;
  return payloads;
}

Status LogPacker::pack(const io::MasterKeys& keys, std::string& out, PackingWorkers helpers) const {
  CHECK(!empty());
  RETURN_IF_ERROR(failure_);
  const auto log_bytes = static_cast<uint32_t>(size());
  std::optional<DataKey> key = DataKey::draw(keys);
  std::string index(PackedLog::prefix_bytes, '\0');
  Encoder(index).put(log_bytes).put_sized(key ? key->wrapped() : Bytes()).put_sized(outline_);

  std::vector<SectionEntry> entries;
  std::deque<std::string> halves;
  std::vector<Frame> frames;
  for (storage::Shard first = 0, end = 0; first < storage::shard_count; first = end) {
    // A busy shard has a section to itself, or the stores of its neighbours would have to unpack it too.
    for (size_t bytes = 0; end < storage::shard_count && bytes < least_section_bytes &&
                           (end == first || shards_[end].size() < least_section_bytes);)
      bytes += shards_[end++].size();
    const Bytes heads = halves.emplace_back(heads_of(first, end));
    const Bytes payloads =
        end == first + 1 ? shards_[first].payloads : halves.emplace_back(payloads_of(first, end));
    for (const Bytes half : {heads, payloads}) add_frames(entries.size(), half, frames);
    entries.push_back(
        {static_cast<uint32_t>(end), 0, static_cast<uint32_t>(heads.size() + payloads.size()), 0});
    RETURN_IF_ERROR(io::preemption_point(static_cast<int32_t>(least_section_bytes) / bytes_in_a_step));
  }
  compress(frames, size() < least_shared_packing_bytes ? PackingWorkers() : helpers);

  std::vector<std::string> sections(entries.size());
  for (Frame& frame : frames) sections[frame.section] += std::exchange(frame.stored, {});
  const SectionLabel label(cluster_, start_, log_bytes, outline_);
  size_t stored_bytes = 0;
  for (size_t section = 0; section < sections.size(); ++section) {
    SectionEntry& entry = entries[section];
    std::string& stored = sections[section];
    const storage::Shard first = section == 0 ? 0 : entries[section - 1].end_shard;
    if (key) stored = key->seal(first, label.of(first, entry.end_shard), stored);
    entry.stored_bytes = static_cast<uint32_t>(stored.size());
    entry.checksum = crc32c(stored);
    Encoder(index).put(entry);
    stored_bytes += stored.size();
    RETURN_IF_ERROR(io::preemption_point(static_cast<int32_t>(stored.size()) / bytes_in_a_step));
  }
  store(index.data(), static_cast<uint32_t>(index.size()));
  out.reserve(out.size() + index.size() + stored_bytes);
  out += index;
  for (const std::string& section : sections) out += section;
  return {};
}

Result<bool> LogPacker::equals(const PackedLog& packed, const io::MasterKeys& keys) const {
  if (packed.log_bytes != size() || packed.outline != outline_) return false;
  SectionOpener opener(packed, cluster_, start_, keys);
  for (const PackedLog::Section& section : packed.sections) {
    const Result<Bytes> plain = opener.open(section);
    if (plain.status().is(Code::corrupt)) return false;
    RETURN_IF_ERROR(plain.status());
    const std::string heads = heads_of(section.first_shard, section.end_shard);
    if (!plain->starts_with(heads) ||
        plain->substr(heads.size()) != payloads_of(section.first_shard, section.end_shard))
      return false;
  }
  return true;
}

}  // namespace spillway::backup
