#include "cluster/reads/shared_barrier.h"

#include <mutex>
#include <utility>

#include "cluster/reads/barrier_protocol.h"
#include "io/tasks/interruptible.h"
#include "io/tasks/preemption.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

// It outlasts a failover, and a client still hears within five seconds.
constexpr io::Duration patience_of_a_read = 3900ms;
constexpr io::Duration pause_after_no_answer = 20ms;
// Finding the horizon takes a look at every session. An old one only keeps dropped trees a little longer.
constexpr io::Duration time_between_horizons = 250ms;

}  // namespace

SharedBarrier::SharedBarrier(io::Environment& environment, ClusterId cluster, txn::ReadReplica& replica,
                             FindPrimary find_primary, Counters& counters)
    : environment_(environment),
      cluster_(cluster),
      replica_(replica),
      find_primary_(std::move(find_primary)),
      counters_(counters),
      task_(environment) {
  task_.spawn([this] { keep_asking(); }, io::StackSize::large);
}

// If it finds the task woken already, that has yet to reset the wakeup, and numbers its next question after
// that.
SharedBarrier::Ticket SharedBarrier::request() {
  const Ticket ticket{asked_.load() + 1};  // SB1.
  if (!is_wanted_.woken()) is_wanted_.wake(io::Urgency::urgent);
  return ticket;
}

Status SharedBarrier::await(Ticket ticket) {
  if (answered_.value() >= raw(ticket)) return {};
  Status waited = io::wait_interruptibly(io::recent_time() + patience_of_a_read, [&](io::Deadline until) {
    return answered_.wait_for(raw(ticket), until);
  });
  if (!waited.is(Code::timed_out)) return waited;
  RETURN_IF_ERROR(io::check_for_interrupt());
  counters_.refusals.add();
  return error(
      Code::unavailable,
      "this standby cannot make sure that it is up to date: no primary answers, or it is far behind");
}

sql::HeadCounter SharedBarrier::least_head() const {
  const std::lock_guard held(latch_);
  return least_head_;
}

void SharedBarrier::note_least_head(sql::HeadCounter head) {
  const std::lock_guard held(latch_);
  if (std::exchange(least_head_, head) != head) ++changes_of_least_head_;
}

void SharedBarrier::keep_asking() {
  if (!is_wanted_.wait(io::no_deadline).ok()) return;  // Unbounded: it waits for the first reader.
  replica_.expect_readers();
  while (!io::is_cancelled()) {
    if (ask().ok()) {
      is_wanted_.wait(io::after(time_between_horizons)).ignore();  // SB3.
    } else {
      channel_.reset();
      io::sleep_for(pause_after_no_answer).ignore();
    }
  }
}

Status SharedBarrier::ask() {
  const io::Instant began = io::now();
  const io::Deadline deadline = began + time_for_a_question;
  if (!channel_) {
    ASSIGN_OR_RETURN(channel_, io::Channel::connect(environment_, find_primary_(), cluster_,
                                                    io::Service::read_barrier, deadline));
  }
  if (began >= horizon_due_at_) {
    horizon_ = replica_.horizon();
    horizon_due_at_ = began + time_between_horizons;
  }
  is_wanted_.reset();
  const uint64_t number = ++asked_;
  const BarrierQuestion question{replica_.applied(), horizon_};
  RETURN_IF_ERROR(channel_->send({.payload = bytes_of(question)}, deadline));

  ASSIGN_OR_RETURN(const io::Message message, channel_->receive(deadline));
  Decoder in(message.payload);
  const auto answer = in.get<BarrierAnswer>();
  RETURN_IF_ERROR(in.finish("answer of the primary"));
  if (answer.timeline != replica_.timeline())
    return error(Code::conflict, "the log has begun a new timeline");
  RETURN_IF_ERROR(replica_.catch_up(question.applied, message.attachment, answer.durable,
                                    began + patience_of_a_read));  // SB2.

  note_least_head(answer.least_head);
  answered_.raise_to(number);
  answered_.wake_waiters();
  counters_.round_trips.record(io::now() - began);
  return {};
}

}  // namespace spillway::cluster
