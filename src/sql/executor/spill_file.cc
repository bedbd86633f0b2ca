#include "sql/executor/spill_file.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

struct Header {
  uint32_t key_bytes;
  uint32_t payload_bytes;
};

}  // namespace

void SpillFile::append(const Record& record) {
  const Header header{static_cast<uint32_t>(record.key.size()), static_cast<uint32_t>(record.payload.size())};
  Encoder(buffer_).put(header);
  put(record.key);
  put(record.payload);
  if (buffer_.size() >= buffer_bytes) flush();
}

// In pieces, so that a long record is not held twice.
void SpillFile::put(Bytes bytes) {
  for (; bytes.size() > buffer_bytes; bytes.remove_prefix(buffer_bytes)) {
    buffer_.append(bytes.substr(0, buffer_bytes));
    flush();
  }
  buffer_.append(bytes);
}

SpillFile::Extent SpillFile::finish_run() {
  flush();
  std::string().swap(buffer_);
  return std::exchange(run_, {run_.end, run_.end});
}

void SpillFile::flush() {
  if (buffer_.empty()) return;
  const absl::Cleanup clear = [this] { buffer_.clear(); };
  const Extent written = std::exchange(run_, {});  // It is given up if the append fails.
  const uint64_t offset = file_.append(buffer_);
  CHECK(written.bytes() == 0 || written.end == offset);
  run_ = {offset - written.bytes(), offset + buffer_.size()};
}

bool SpillFile::Reader::next() {
  if (consumed_ == buffer_.size() && unread_.begin == unread_.end) return false;
  require(sizeof(Header));
  const auto header = load<Header>(buffer_.data() + consumed_);
  const size_t bytes = sizeof header + header.key_bytes + header.payload_bytes;
  require(bytes);
  const Bytes body = Bytes(buffer_).substr(consumed_ + sizeof header);
  record_ = {body.substr(0, header.key_bytes), body.substr(header.key_bytes, header.payload_bytes)};
  consumed_ += bytes;
  return true;
}

void SpillFile::Reader::require(size_t bytes) {
  if (buffer_.size() - consumed_ >= bytes) return;
  buffer_.erase(0, std::exchange(consumed_, 0));
  const size_t kept = buffer_.size();
  const size_t wanted = std::min<uint64_t>(std::max(bytes, buffer_bytes) - kept, unread_.end - unread_.begin);
  if (kept + wanted < bytes) fail(sqlstate::data_corrupted, "a temporary file is damaged");
  if (kept + wanted > buffer_.capacity()) {
    // Growing in place would double the buffer, and hold the old one meanwhile.
    const std::string start = buffer_;
    std::string().swap(buffer_);
    buffer_.reserve(kept + wanted);
    buffer_.append(start);
  }
  buffer_.resize(kept + wanted);
  file_->read(unread_.begin, {buffer_.data() + kept, wanted});
  unread_.begin += wanted;
}

}  // namespace spillway::sql
