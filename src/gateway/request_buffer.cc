#include "gateway/request_buffer.h"

#include <algorithm>

#include "base/check.h"

namespace spillway::gateway {

void RequestBuffer::append(Bytes bytes) {
  // The queue grows by doubling.
  const bool may_grow = bytes_.size() + bytes.size() > std::max(bytes_.capacity(), allowance_bytes);
  if (may_grow && !memory_.try_resize(2 * (bytes_.size() + bytes.size()), MemoryNeed::vital)) [[unlikely]] {
    forget_before(sent_);
  }
  bytes_.append(bytes);
  end_ += bytes.size();
}

Bytes RequestBuffer::take_unsent(uint64_t limit, size_t most_bytes) {
  const uint64_t allowed = std::min<uint64_t>(limit - std::min(limit, sent_), most_bytes);
  const Bytes taken = bytes_.bytes().substr(sent_ - kept_from(), allowed);
  sent_ += taken.size();
  most_sent_ = std::max(most_sent_, sent_);
  return taken;
}

void RequestBuffer::send_again_from(uint64_t offset) {
  CHECK(offset >= kept_from() && offset <= end_);
  sent_ = offset;
}

void RequestBuffer::note_answer(uint64_t offset) {
  forget_before(std::max(offset, kept_from()));
  next_message_ = offset;
  copied_ = 0;
  open_copies_ = 0;
}

void RequestBuffer::forget_copied_data() {
  constexpr size_t header_bytes = 1 + sizeof(uint32_t);
  if (open_copies_ > 0 && next_message_ < kept_from())
    return forget_before(sent_);  // RB2 has lost the place.
  while (open_copies_ > 0 && next_message_ + header_bytes <= sent_) {
    const Bytes header = bytes_.bytes().substr(next_message_ - kept_from(), header_bytes);
    next_message_ += uint64_t{1} + big_endian(load<uint32_t>(header.data() + 1));
    if (header.front() == 'd') copied_ = next_message_;
    if (header.front() == 'c' || header.front() == 'f') --open_copies_;
  }
  if (const uint64_t needless = std::min(copied_, sent_); needless > kept_from()) forget_before(needless);
}

void RequestBuffer::forget_before(uint64_t offset) {
  CHECK(offset >= kept_from() && offset <= end_);
  bytes_.consume(offset - kept_from());
  sent_ = std::max(sent_, offset);
  constexpr size_t idle_capacity = 8 * KiB;
  const size_t wanted_capacity =
      bytes_.empty() ? idle_capacity : std::max(4 * bytes_.size(), 2 * allowance_bytes);
  if (bytes_.capacity() > wanted_capacity) [[unlikely]] {
    io::ByteQueue smaller;
    if (!bytes_.empty()) smaller.append(bytes_.bytes());
    bytes_ = std::move(smaller);
    memory_.resize(std::min(memory_.bytes(), bytes_.capacity()));
  }
}

}  // namespace spillway::gateway
