#include "io/real/delay_line.h"

#include <deque>

#include "base/units.h"
#include "io/tasks/signal.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

// One direction of a line.
class Lane {
 public:
  Lane(Socket& from, Socket& to, Duration delay) : from_(from), to_(to), delay_(delay) {}

  void receive() {
    std::string buffer(128 * KiB, '\0');
    // Unbounded: DL2.
    while (receiver_has_room_.wait_until(no_deadline, [this] { return !is_receiver_full_; }).ok()) {
      // Unbounded: the line lives for as long as its connection does.
      const Result<size_t> count = from_.read_some(buffer, no_deadline);
      in_flight_.push_back({after(delay_), buffer.substr(0, count.ok() ? *count : 0)});
      has_packet_.notify();
      if (!count.ok()) return;
    }
  }

  // Until the end of the stream is due.
  void deliver() {
    // Unbounded: the line lives for as long as its connection does.
    while (has_packet_.wait_until(no_deadline, [this] { return !in_flight_.empty(); }).ok()) {
      const Packet& packet = in_flight_.front();
      if ((packet.due > now() && !sleep_until(packet.due).ok()) || packet.bytes.empty()) return;
      if (Bytes rest = packet.bytes; !to_.try_write(rest)) {
        is_receiver_full_ = true;
        // Unbounded: DL2. If the receiver has gone, the other lane brings that news.
        to_.write(rest, no_deadline).ignore();
        is_receiver_full_ = false;
        receiver_has_room_.notify();
      }
      in_flight_.pop_front();
    }
  }

 private:
  struct Packet {
    Instant due;
    std::string bytes;  // None: the end of the stream.
  };

  Socket& from_;
  Socket& to_;
  const Duration delay_;
  std::deque<Packet> in_flight_;
  bool is_receiver_full_ = false;
  Signal has_packet_;
  Signal receiver_has_room_;
};

}  // namespace

void run_delay_line(WorkerSet& workers, Socket& near_end, Socket& far_end, Duration delay) {
  Lane outward(near_end, far_end, delay);
  Lane homeward(far_end, near_end, delay);
  TaskGroup tasks(workers);
  for (Lane* const lane : {&outward, &homeward}) {
    tasks.spawn([lane] { lane->receive(); });
    tasks.spawn([lane, &tasks] {
      lane->deliver();
      tasks.cancel();
    });
  }
  tasks.join();
}

}  // namespace spillway::io
