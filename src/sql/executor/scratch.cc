#include "sql/executor/scratch.h"

#include <algorithm>
#include <array>

#include "base/memory_account.h"
#include "base/units.h"

namespace spillway::sql {
namespace {

constexpr size_t spare_slots = 256;
constexpr size_t spare_buffer_bytes = 2 * KiB;

std::array<std::string*, 6> all_of(RowBuffers& buffers) {
  return {&buffers.key,           &buffers.value,      &buffers.index_key,
          &buffers.old_index_key, &buffers.locked_key, &buffers.locked_value};
}

}  // namespace

void RowBuffers::shrink() {
  constexpr size_t kept_bytes = 16 * KiB;
  for (std::string* buffer : all_of(*this)) {
    if (buffer->capacity() > kept_bytes) std::string().swap(*buffer);
  }
}

std::unique_ptr<Scratch> ScratchPool::borrow(size_t slots) {
  if (slots > spare_slots || (spares_.empty() && made_ == most_spares)) return nullptr;
  if (spares_.empty()) [[unlikely]] {
    const ChargedTo nobody(nullptr);
    spares_.reserve(most_spares);
    Scratch& made = *spares_.emplace_back(std::make_unique<Scratch>());
    made.frame.resize(spare_slots);
    for (std::string* buffer : all_of(made.buffers)) buffer->reserve(spare_buffer_bytes);
    ++made_;
  }
  std::unique_ptr<Scratch> scratch = std::move(spares_.back());
  spares_.pop_back();
  std::fill_n(scratch->frame.begin(), slots, Value::null());
  return scratch;
}

bool ScratchPool::give_back(std::unique_ptr<Scratch> scratch) {
  if (scratch->frame.size() != spare_slots) [[unlikely]] {  // SC2.
    --made_;
    return false;
  }
  bool was_large_enough = true;
  for (std::string* buffer : all_of(scratch->buffers)) {
    if (buffer->capacity() == spare_buffer_bytes) continue;
    const ChargedTo nobody(nullptr);
    std::string().swap(*buffer);  // SC2.
    buffer->reserve(spare_buffer_bytes);
    was_large_enough = false;
  }
  spares_.push_back(std::move(scratch));
  return was_large_enough;
}

}  // namespace spillway::sql
