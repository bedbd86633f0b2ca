// RunWriter makes a Run, one paced block at a time. It does not sync: the checkpointer does, before
// a manifest names the run. If it is dropped unfinished, its space is free again.
#pragma once

#include <utility>

#include "storage/files/pacer.h"
#include "storage/files/run.h"

namespace spillway::storage {

class RunWriter {
 public:
  RunWriter(BlockFile& file, Pacer& pacer, uint64_t run_id) : pacer_(pacer), run_id_(run_id), lease_(file) {}

  // In the order of slots.
  Status add(Slot slot, const Fragment& fragment);
  Result<Run::WithVersions> finish(const RunOrigin& origin);
  // How long it has waited for the disk since the last call.
  io::Duration take_write_time() { return std::exchange(write_time_, {}); }

 private:
  Status end_redo_frame();
  Status add_frame(Slot first_slot, bool is_image, Bytes body);
  bool try_to_compress(Bytes body, bool is_image);
  Status pace_saved_bytes(size_t bytes);
  Result<uint32_t> append(Slot slot, Bytes body);
  Status write_block(size_t room_bytes);

  Pacer& pacer_;
  const uint64_t run_id_;
  BlockFile::Lease lease_;
  std::string redo_frame_;
  Slot first_slot_of_redo_ = 0;
  std::string compressed_frame_;
  size_t plain_images_in_a_row_ = 0;
  size_t plain_redo_frames_in_a_row_ = 0;
  size_t unpaced_bytes_ = 0;
  std::string block_;
  io::Duration write_time_{};
  std::vector<Run::Frame> frames_;
  std::vector<PageVersion> versions_;
};

}  // namespace spillway::storage
