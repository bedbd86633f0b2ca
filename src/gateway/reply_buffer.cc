#include "gateway/reply_buffer.h"

#include "base/check.h"
#include "pgwire/wire/options.h"

namespace spillway::gateway {

void ReplyBuffer::drop_unreleased() {
  CHECK(!is_torn());
  if (released() == end_) return;
  io::ByteQueue whole;
  if (!unwritten().empty()) whole.append(unwritten());
  queue_ = std::move(whole);
  end_ = released();
  walker_ = {};
}

void ReplyBuffer::flush() {
  Bytes rest = unwritten();
  if (is_writing_ || has_failed_ || rest.empty()) return;
  const size_t offered_bytes = rest.size();
  const bool is_written = socket_.try_write(rest);
  queue_.consume(offered_bytes - rest.size());
  written_ += offered_bytes - rest.size();
  if (is_written) return release_memory();
  is_writing_ = true;
  writer_.spawn([this] { write_patiently(); });
}

// It writes at least once, since TLS may be left with bytes of its own after try_write().
void ReplyBuffer::write_patiently() {
  static const io::Duration stall_timeout = pgwire::ServerOptions().stall_timeout;
  constexpr size_t piece_bytes = 64 * KiB;
  std::string piece;  // The queue moves while this task waits.
  do {
    piece = unwritten().substr(0, piece_bytes);
    queue_.consume(piece.size());
    has_failed_ = !socket_.write(piece, io::after(stall_timeout)).ok();
    written_ += piece.size();
    on_progress_();
  } while (!has_failed_ && !unwritten().empty());
  is_writing_ = false;
  release_memory();
}

void ReplyBuffer::release_memory() {
  constexpr size_t idle_capacity = 8 * KiB;
  if (queue_.capacity() > idle_capacity && queue_.empty()) queue_ = {};
}

}  // namespace spillway::gateway
