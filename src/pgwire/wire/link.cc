#include "pgwire/wire/link.h"

#include "io/tasks/interruptible.h"
#include "io/tasks/preemption.h"

namespace spillway::pgwire {

void Link::renew_buffers() {
  socket_->release_buffers();
  inbox().renew();
  Replies(replies()).swap(replies());
}

Status Link::send_replies_interruptibly(Listener listen) {
  RETURN_IF_ERROR(await_write(listen));
  if (is_broken()) return send_replies();
  write_ = std::make_unique<Write>(workers_);
  replies().swap(write_->replies);
  write_->task.spawn([this, &write = *write_] {
    write.outcome = socket().write(write.replies.bytes(), io::after(options_.stall_timeout));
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
