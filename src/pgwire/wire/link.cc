#include "pgwire/wire/link.h"

#include "io/tasks/interruptible.h"
#include "io/tasks/preemption.h"

namespace spillway::pgwire {

void Link::renew_buffers() {
  socket_->release_buffers();
  inbox().renew();
  Replies(replies()).swap(replies());
}

// A stream's offsets must not count a byte that the inbox has only peeked at.
bool Link::has_input() {
  if (!inbox().unread().empty()) return true;
  return gateway_leg_ != nullptr ? gateway_socket()->unread_bytes() > 0 : inbox().peek(socket());
}

void Link::post(Bytes bytes) {
  if (is_broken()) return;
  if (backlog_) bytes = backlog_->append(bytes);
  const bool is_socket_free = !write_ || (write_->is_done && write_->outcome.ok());
  const bool is_sent = is_socket_free && socket().try_write(bytes);
  backlog_ = is_sent ? nullptr : std::make_unique<std::string>(bytes);
}

Status Link::send_backlog() {
  if (write_) finish_write();
  if (const std::unique_ptr<std::string> backlog = std::move(backlog_)) write(*backlog);
  return write_failure_;
}

Status Link::send_replies_interruptibly(Listener listen) {
  RETURN_IF_ERROR(await_write(listen));
  if (is_broken()) return send_replies();
  if (const std::unique_ptr<std::string> backlog = std::move(backlog_)) replies().prepend(*backlog);
  write_ = std::make_unique<Write>(workers_);
  replies().swap(write_->replies);
  write_->task.spawn([this, &write = *write_] {
    write.outcome = socket().write(write.replies.bytes(), io::after(options_.stall_timeout));
    write.is_done = true;
  });
  RETURN_IF_ERROR(await_write(listen));
  return write_failure_;
}

Status Link::await_write(Listener listen) {
  if (!write_) return {};
  const auto join = [this](io::Deadline deadline) { return write_->task.join_until(deadline); };
  while (listen) {
    if (!join(io::after(std::chrono::milliseconds(100))).is(Code::timed_out)) break;
    RETURN_IF_ERROR(io::check_for_interrupt());
    (*listen)();
  }
  RETURN_IF_ERROR(io::wait_interruptibly(io::no_deadline, join));  // Unbounded: the write has a deadline.
  finish_write();
  return {};
}

void Link::finish_write() {
  write_->task.join();
  write_failure_ = write_->outcome;
  if (replies().bytes().empty()) {  // For the room that it has.
    replies().swap(write_->replies);
    replies().clear();
  }
  write_.reset();
}

}  // namespace spillway::pgwire
