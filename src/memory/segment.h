// Segment is the memory in which a memory node has its pages. It starts as zeros, and takes RAM only as it is
// touched. A kept one is System V shared memory, and so outlives the process (journal/kept-pages.md).
//   SG1. Only the node's own user can read or write a kept segment. Anybody else's under its key is left alone.
//   SG2. One process has it at a time.
//   SG3. Its content is whatever the last process left, which may have been killed at any moment.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/lazy_memory.h"
#include "base/status.h"
#include "io/real/descriptor.h"

namespace spillway::memory {

// By which a node finds its segment again, and `ipcs -m` lists it.
enum class SegmentKey : int32_t {};
SegmentKey segment_key(ClusterId cluster, std::string_view node_name);

class Segment {
 public:
  // It goes with the process.
  explicit Segment(size_t bytes);
  // It goes with the process too, but a program that replaces this one can have it, by its descriptor.
  static Result<std::shared_ptr<Segment>> make_inheritable(size_t bytes);
  static Result<std::shared_ptr<Segment>> inherit(io::Descriptor file);
  // Makes it unless it is there. One of another size is replaced. An heir is a later program of the node that had it,
  // whose last one has stopped but may not be detached yet.
  static Result<std::shared_ptr<Segment>> attach_kept(SegmentKey key, size_t bytes, bool is_heir = false);
  // It succeeds if there is none. A process that has the segment goes on using it until it ends.
  static Status remove_kept(SegmentKey key);

  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment();

  char* data() const { return data_; }
  size_t size() const { return bytes_; }
  int descriptor() const { return file_.number(); }  // Negative unless it is inheritable.
  // As LazyMemory::release().
  void release(size_t offset, size_t end);

 private:
  Segment(char* shared, size_t bytes, io::Descriptor file = io::Descriptor(-1))
      : file_(std::move(file)), data_(shared), bytes_(bytes) {}

  std::optional<LazyMemory> private_memory_;
  const io::Descriptor file_{-1};
  char* const data_;
  const size_t bytes_;
};

}  // namespace spillway::memory
