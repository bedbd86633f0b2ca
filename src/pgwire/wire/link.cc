#include "pgwire/wire/link.h"

#include "io/tasks/interruptible.h"

namespace spillway::pgwire {

void Link::renew_buffers() {
  socket_->release_buffers();
  inbox_.renew();
  Replies(replies_).swap(replies_);
}

Status Link::send_replies_interruptibly() {
  RETURN_IF_ERROR(await_write());
  if (is_broken()) return send_replies();
  write_ = std::make_unique<Write>(workers_);
  replies_.swap(write_->replies);
  write_->task.spawn([this, &write = *write_] {
    write.outcome = socket().write(write.replies.bytes(), io::after(options_.stall_timeout));
  });
  RETURN_IF_ERROR(await_write());
  return write_failure_;
}

Status Link::await_write() {
  if (!write_) return {};
  const auto join = [this](io::Deadline deadline) { return write_->task.join_until(deadline); };
  RETURN_IF_ERROR(io::wait_interruptibly(io::no_deadline, join));  // Unbounded: the write has a deadline.
  finish_write();
  return {};
}

void Link::finish_write() {
  write_->task.join();
  write_failure_ = write_->outcome;
  if (replies_.bytes().empty()) {  // For the room that it has.
    replies_.swap(write_->replies);
    replies_.clear();
  }
  write_.reset();
}

}  // namespace spillway::pgwire
