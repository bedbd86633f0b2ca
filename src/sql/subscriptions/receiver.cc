#include "sql/subscriptions/receiver.h"

#include "sql/subscriptions/failures.h"
#include "sql/subscriptions/replica_session.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

// About so much goes into one commit when the applier is behind. Its locks are held for some milliseconds.
constexpr size_t stream_batch_bytes = 1 * MiB;
constexpr std::chrono::milliseconds time_for_one_receive = 20ms;
constexpr io::Duration least_time_between_reports = 20ms;
constexpr io::Duration most_time_between_reports = 1s;
// PostgreSQL's default. A publisher that decodes a long transaction answers only after half of it.
constexpr io::Duration longest_silence = 60s;

}  // namespace

StreamReceiver::StreamReceiver(io::WorkerSet& workers, Publisher& publisher, SourcePosition start)
    : publisher_(publisher), durable_(start), task_(workers) {
  task_.spawn([this] {
    failure_ = failure_of([this] { receive(); });
    changed_.notify();
  });
}

std::string StreamReceiver::take(io::Duration patience) {
  const Status waited = changed_.wait_until(io::after(patience), [this] { return has_more() || failure_; });
  if (!waited.is(Code::timed_out)) or_fail(waited);
  if (!has_more()) throw_if(failure_);
  changed_.notify();
  return std::exchange(received_, {});
}

void StreamReceiver::receive() {
  // Ends when the task is cancelled, or the stream fails.
  while (true) {
    report_if_due();
    if (received_.size() >= stream_batch_bytes) {
      if (const Status waited = changed_.wait(io::after(time_for_one_receive)); !waited.is(Code::timed_out))
        or_fail(waited);
      heard_at_ = io::now();
      continue;
    }
    Publisher::Received more =
        publisher_.receive(stream_batch_bytes - received_.size(), time_for_one_receive);
    if (more.has_ended) fail(sqlstate::connection_failure, "the publisher has ended the stream");
    if (more.bytes.empty()) {
      if (io::now() > heard_at_ + longest_silence)
        fail(sqlstate::connection_failure, "the publisher has fallen silent");
      continue;
    }
    heard_at_ = io::now();
    has_more() ? void(received_ += more.bytes) : received_.swap(more.bytes);
    changed_.notify();
  }
}

void StreamReceiver::report_if_due() {
  const io::Instant now = io::now();
  if (now < reported_at_ + (durable_ == reported_ ? most_time_between_reports : least_time_between_reports))
    return;
  reported_ = durable_;
  reported_at_ = now;
  std::string report = "r";
  for (int stage = 0; stage < 3; ++stage)
    append_big_endian<uint64_t>(report, raw(reported_));  // Written, flushed and applied.
  append_big_endian<int64_t>(report, timestamp_of(io::wall_time()));
  report += now > heard_at_ + most_time_between_reports ? '\1' : '\0';  // Whether it should answer.
  publisher_.send(std::move(report));
}

}  // namespace spillway::sql
