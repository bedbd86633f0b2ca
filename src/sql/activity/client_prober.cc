#include "sql/activity/client_prober.h"

#include <algorithm>

#include "io/tasks/preemption.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;

// CP1 leaves no more, and CP3 needs all of it: Linux answers only two keepalives a second, so a lossy link has
// four or five chances. The second is shorter by the time that the monitor may take to notice a wait.
constexpr io::Duration longest_silence = 2700ms;
constexpr io::Duration shortest_watch = 2400ms;

constexpr io::Duration between_rounds = 50ms;
// For a client that has been heard lately, or that is silent but in nobody's way.
constexpr io::Duration between_rare_probes = 300ms;
// Longer than the pause of a payment that has given up its wait, and will try again.
constexpr io::Duration memory_of_a_wait = 1s;

}  // namespace

void ClientProber::watch(std::span<const int32_t> ids) {
  const io::Instant until = io::after(memory_of_a_wait);
  for (const int32_t id : ids) {
    io::preemption_point().ignore();
    watches_[id].wanted_until = until;
  }
}

void ClientProber::note_in_the_way(std::span<const int32_t> ids) {
  const io::Instant until = io::after(memory_of_a_wait);
  for (const int32_t id : ids) {
    io::preemption_point().ignore();
    Watch& watch = watches_[id];
    watch.wanted_until = watch.in_the_way_until = until;
    if (watch.silence.length >= longest_silence) watch.next_probe = {};
  }
}

void ClientProber::probe() {
  constexpr int32_t steps_of_a_probe = 64;
  const io::Instant now = io::now();
  for (auto next = watches_.begin(); next != watches_.end();) {
    const auto each = next++;
    Watch& watch = each->second;
    if (now < watch.next_probe) continue;
    io::preemption_point(steps_of_a_probe).ignore();
    Verdict verdict = Verdict::forget;
    std::optional<ActivityReport> ended;
    sessions_.visit(each->first, [&](Activity& session) {
      verdict = probe(session, watch);
      if (verdict == Verdict::ended) ended = session.report();
    });
    if (ended) report_end(*ended, watch.silence.length);
    if (verdict != Verdict::go_on) watches_.erase(each);
  }
  next_round_ = watches_.empty() ? io::no_deadline : io::after(between_rounds);
}

ClientProber::Verdict ClientProber::probe(Activity& session, Watch& watch) {
  Peer* const peer = session.peer();
  if (peer == nullptr || session.is_terminated()) return Verdict::forget;
  const io::Silence silence = watch.silence = peer->probe();
  const io::Instant now = io::now();

  if (const io::Duration until_due = io::Socket::silence_before_probes - silence.length; until_due > 0s) {
    // Only now, so that the next wait for a silent client need not start from nothing.
    if (now >= watch.wanted_until) {
      peer->stop_probing();
      return Verdict::forget;
    }
    watch.next_probe = now + std::min(until_due, between_rare_probes);
    return Verdict::go_on;
  }

  const bool is_gone =
      silence.is_despite_probes && silence.length >= longest_silence && now - watch.began >= shortest_watch;
  if (is_gone && now < watch.in_the_way_until) {
    // It may be stuck in a write. And it must send no farewell, which a gateway that hears but is not heard
    // would pass on to a client that could have gone on (N11).
    peer->hang_up();
    session.terminate();
    return Verdict::ended;
  }
  watch.next_probe = now + (is_gone ? between_rare_probes : between_rounds);
  return Verdict::go_on;
}

void ClientProber::report_end(const ActivityReport& session, io::Duration silence) {
  sessions_ended_.add();
  log_.write([&] {
    return fmt::format(
        "lock wait: ended {}, which was in the way of others, since its client at {} had been "
        "silent for {:.1f} s",
        describe_session(session), session.client.value_or(io::Address{}), io::to_seconds(silence));
  });
}

io::Duration ClientProber::silence_of(int32_t id) const {
  const auto found = watches_.find(id);
  if (found == watches_.end() || !found->second.silence.is_despite_probes) return {};
  return found->second.silence.length;
}

}  // namespace spillway::sql
