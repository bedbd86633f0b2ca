#include "gateway/trunk.h"

#include <type_traits>

#include "base/check.h"
#include "base/preload.h"

namespace spillway::gateway {
namespace {

constexpr io::Duration watch_interval = std::chrono::milliseconds(100);
// In each interval.
constexpr size_t idle_resumptions_at_once = 100;
constexpr size_t clients_in_a_turn = 16;
// What other gateways take to resume their waiting clients on a new primary.
constexpr io::Duration usual_time_to_resume = std::chrono::seconds(1);

}  // namespace

Trunk::Trunk(Shared& shared, uint16_t index, std::function<void(const frames::Welcome&)> on_welcome)
    : shared_(shared),
      index_(index),
      on_welcome_(std::move(on_welcome)),
      link_(shared, index, *this),
      tasks_(shared.environment) {
  ++shared_.trunks;
  tasks_.spawn([this] { keep_watch(); });
  tasks_.spawn([this] { settle_the_rest(); });
}

Trunk::~Trunk() {
  CHECK(stream_count_ == 0);
  tasks_.cancel_and_join();
  link_.stop();
}

void Trunk::for_each_stream(auto&& visit) {
  for (const Slot& slot : slots_) {
    if (slot.stream != nullptr) visit(*slot.stream);
  }
}

Stream* Trunk::find(frames::StreamId id) const {
  const auto number = static_cast<size_t>(id);
  return number < slots_.size() ? slots_[number].stream : nullptr;
}

std::optional<uint32_t> Trunk::take_free_id() {
  if (!free_ids_.empty()) {
    const uint32_t id = free_ids_.top();
    free_ids_.pop();
    return id;
  }
  if (slots_.size() == frames::max_streams) return std::nullopt;
  slots_.emplace_back();
  return slots_.size() - 1;
}

void Trunk::serve(const Client& client) {
  const std::optional<uint32_t> id = take_free_id();
  if (!id) return turn_away(shared_, client.socket, spell(Farewell::too_many_clients));
  Stream stream(shared_, link_, {index_, frames::StreamId{*id}}, client);
  slots_[*id].stream = &stream;
  ++stream_count_;
  if (link_.is_connected()) stream.attach();
  stream.read_requests();
  slots_[*id] = {.awaits_closed = stream.is_known_to_primary()};
  if (!slots_[*id].awaits_closed) free_ids_.push(*id);
  --stream_count_;
  stream.finish_replies();
}

void Trunk::cancel(CancelKey key, std::optional<frames::StreamId> stream) {
  const io::Deadline deadline = io::after(shared_.options.hold_timeout);
  if (!stream) return cancel_for_another_gateway(key, deadline);
  const auto own_stream = [&]() -> Stream* {
    Stream* found = find(*stream);
    return found != nullptr && found->has_key(key) ? found : nullptr;
  };
  if (Stream* own = own_stream()) own->note_cancel_request();
  // Otherwise it would overtake the requests that are sent again.
  const auto can_be_sent = [&] { return own_stream() ? !own_stream()->is_resuming() : link_.is_connected(); };
  if (!changed_.wait_until(deadline, can_be_sent).ok()) return;
  if (own_stream() != nullptr && !own_stream()->is_known_to_primary()) return;  // Its Resume will say so.
  send_cancel(key, deadline);
}

// A new primary does not know the session until its own gateway has resumed it.
void Trunk::cancel_for_another_gateway(CancelKey key, io::Deadline deadline) {
  while (changed_.wait_until(deadline, [this] { return link_.is_connected(); }).ok()) {
    if (io::now() >= others_have_resumed_at_) {
      if (send_cancel(key, deadline)) return;
    } else if (!io::sleep_until(others_have_resumed_at_).ok()) {
      return;
    }
  }
}

// False if the connection was lost before the answer.
bool Trunk::send_cancel(CancelKey key, io::Deadline deadline) {
  const uint64_t lost_before = lost_connections_;
  const uint64_t tag = ++last_cancel_tag_;
  cancels_.insert(tag);
  link_.send(frames::Cancel{tag, key.first, key.second});
  changed_.wait_until(deadline, [&] { return !cancels_.contains(tag) || lost_connections_ != lost_before; })
      .ignore();  // TK2.
  const bool is_unanswered = cancels_.erase(tag) > 0;
  return !is_unanswered || lost_connections_ == lost_before;
}

void Trunk::end_streams_between_transactions() {
  for_each_stream([](Stream& stream) { stream.end_between_transactions(); });
}

void Trunk::on_connected(const frames::Welcome& welcome) {
  if (lost_connections_ > 0) others_have_resumed_at_ = io::after(usual_time_to_resume);
  note_liveness();
  attach_held_streams();
  changed_.notify();
  on_welcome_(welcome);
}

// TK3.
void Trunk::attach_held_streams() {
  size_t idle_streams = 0;  // With those that a busy primary has yet to resume.
  for_each_stream([&](Stream& stream) {
    if (stream.is_held() && stream.awaits_answer()) stream.attach();
    idle_streams += stream.is_resuming() && !stream.awaits_answer() ? 1 : 0;
  });
  for_each_stream([&](Stream& stream) {
    if (stream.is_held() && ++idle_streams <= idle_resumptions_at_once) stream.attach();
  });
  has_held_streams_ = idle_streams > idle_resumptions_at_once;
}

void Trunk::on_disconnected() {
  note_liveness();
  for (uint32_t id = 0; id < slots_.size(); ++id) {
    if (std::exchange(slots_[id].awaits_closed, false)) free_ids_.push(id);
  }
  for_each_stream([](Stream& stream) { stream.detach(); });
  ++lost_connections_;
  changed_.notify();
}

void Trunk::route(const auto& frame) {
  const auto id = static_cast<uint32_t>(frame.stream);
  if (id >= slots_.size()) return;
  Slot& slot = slots_[id];
  constexpr bool is_last = std::is_same_v<decltype(frame), const frames::Closed&>;
  if (is_last && std::exchange(slot.awaits_closed, false)) free_ids_.push(id);
  if (slot.stream == nullptr || !slot.stream->is_known_to_primary() || (slot.stream->has_ended() && !is_last))
    return;
  slot.stream->take(frame);
  if (is_last && slot.stream->is_held()) has_held_streams_ = true;
  if (!std::exchange(slot.is_unsettled, true)) unsettled_.push_back(id);
}

// A client gets all that a batch has for it in one write.
void Trunk::on_frames(std::span<const frames::PrimaryFrame> batch) {
  for (const frames::PrimaryFrame& frame : batch) {  // The streams have gone cold since their requests.
    const auto* reply = std::get_if<frames::Reply>(&frame);
    if (const Stream* stream = reply != nullptr ? find(reply->stream) : nullptr) preload_object(*stream);
  }
  const bool has_backlog = !unsettled_.empty();
  for (const frames::PrimaryFrame& frame : batch) std::visit([this](const auto& one) { route(one); }, frame);
  for (const frames::PrimaryFrame& frame : batch) {
    if (const auto* hurry = std::get_if<frames::Hurry>(&frame)) settle(raw(hurry->stream));
  }
  if (!has_backlog) settle_some();
  if (!unsettled_.empty()) has_unsettled_.wake();
  changed_.notify();
}

void Trunk::settle(uint32_t id) {
  if (id < slots_.size() && std::exchange(slots_[id].is_unsettled, false)) slots_[id].stream->settle();
}

// TK4.
void Trunk::settle_some() {
  for (size_t left = clients_in_a_turn; left > 0 && !unsettled_.empty(); --left) {
    settle(unsettled_.front());
    unsettled_.pop_front();
  }
}

void Trunk::settle_the_rest() {
  // Unbounded: it waits for work.
  while (has_unsettled_.wait(io::no_deadline).ok()) {
    while (!unsettled_.empty()) {
      io::yield();
      settle_some();
    }
    has_unsettled_.reset();
  }
}

void Trunk::keep_watch() {
  do {
    link_.follow_databases();
    note_liveness();
    if (!is_live_ || has_held_streams_) {
      const io::Instant now = io::now();
      for_each_stream([&](Stream& stream) {
        if (!is_live_ || stream.is_held()) stream.note_outage(now);
      });
    }
    if (has_held_streams_ && link_.is_connected()) attach_held_streams();
  } while (io::sleep_for(watch_interval).ok());
}

void Trunk::note_liveness() {
  if (link_.is_live() == is_live_) return;
  is_live_ = !is_live_;
  is_live_ ? ++shared_.live_trunks : --shared_.live_trunks;
  if (is_live_) for_each_stream([](Stream& stream) { stream.note_end_of_outage(); });
}

}  // namespace spillway::gateway
