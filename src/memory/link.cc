#include "memory/link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "io/tasks/priority.h"
#include "log/protocol/encoding.h"
#include "memory/flap_damper.h"

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration connect_limit = 1s;
constexpr io::Duration reconnect_pause = 100ms;
constexpr io::Duration pause_after_refusal = 2s;
// Past this, a new connection finds a healed network sooner than TCP's retransmissions would.
constexpr io::Duration silence_limit = 2s;
constexpr io::Duration notable_silence = 300ms;
// A node that is late for less than this is not worth moving its pages for.
constexpr io::Duration lateness_limit = 5s;
constexpr io::Duration unhurried_interval = 4ms;
constexpr io::Duration ping_interval = 250ms;
constexpr io::Duration ping_interval_when_late = 10ms;
// Once it is left out, only pings can show whether it still stalls.
constexpr io::Duration ping_interval_when_stuttering = 2ms;
// So that a node which flaps is found out however little it is used.
constexpr io::Duration watch_after_lateness = 1s;
// O5. A busy node answers later, so a guest that holds back asks less of it.
constexpr int round_trips_in_a_pause = 12;

Status refusal_in(const io::Message& message) {
  if (message.type != io::type_of(MessageKind::refusal)) return {};
  return error(Code::not_permitted, "it refused: {}", message.payload.substr(0, 200));
}

// Gives a request's operations their tags back, in order.
class Tags {
 public:
  explicit Tags(const Request& request) : next_(request.tags.begin()) {}

  Operation restore(Operation operation) {
    if (operation.action == Action::fetch) operation.tag = *next_++;
    return operation;
  }

 private:
  std::vector<uint64_t>::const_iterator next_;
};

template <typename Visit>
void for_each_operation(const Request& request, Visit visit) {
  Decoder in(request.operations);
  Tags tags(request);
  while (const std::optional<Operation> operation = read_operation(in)) visit(tags.restore(*operation));
}

}  // namespace

Link::Link(LinkContext& context, Holder holder, std::optional<Incarnation> incarnation, size_t worker)
    : context_(context), holder_(holder), incarnation_(incarnation), tasks_(context.environment) {
  tasks_.spawn_on(worker, [this] { keep_connected(); });
}

void Link::set_address(const std::optional<io::Address>& address) {
  const std::lock_guard lock(address_latch_);
  if (address == address_) return;
  address_ = address;
  address_changed_ = true;
  attempted_.reset();
  has_work_.wake();
}

std::optional<io::Address> Link::address() const {
  const std::lock_guard lock(address_latch_);
  return address_;
}

void Link::set_flapping(bool is_flapping) {
  if (is_flapping_.exchange(is_flapping) != is_flapping) has_work_.wake();
}

bool Link::submit(const Operation& operation) { return outbox_.add(operation); }

void Link::keep_connected() {
  io::set_hurried(true);  // K3.
  Code last_logged = Code::ok;
  while (!io::is_cancelled()) {
    has_work_.reset();
    address_changed_ = false;
    const std::optional<io::Address> target = address();
    if (!target) {
      set_steady(false);
      has_work_.wait(io::no_deadline).ignore();  // Unbounded: it waits for a node to be given this link.
      continue;
    }
    const Status ending = connect_and_serve(*target);
    const bool was_connected = health() != Health::down;
    abandon_requests();
    if (address_changed_ || io::is_cancelled()) continue;
    attempted_.set();
    if (std::exchange(last_logged, ending.code()) != ending.code() || was_connected) {
      spdlog::warn("memory node {} is down, so its pages come from storage: {}", *target, ending);
    }
    // A node that has turned us away will do so again, until it is restarted or we are.
    const io::Duration pause = ending.is(Code::not_permitted) ? pause_after_refusal : reconnect_pause;
    io::sleep_for(pause).ignore();
  }
}

Status Link::connect_and_serve(const io::Address& address) {
  const io::Deadline deadline = io::after(connect_limit);
  ASSIGN_OR_RETURN(const auto channel, io::Channel::connect(context_.environment, address, context_.cluster,
                                                            io::Service::memory, deadline, channel_limits));
  channel->hurry();
  RETURN_IF_ERROR(greet(*channel, deadline));
  monitor_ = {};
  last_heard_ = last_sent_ = last_in_time_ = io::now();
  outbox_.open();
  late_since_.reset();
  if (++connections_ > 1) penalties_ += FlapDamper::penalty_for_reconnection;
  set_health(is_flapping_ ? Health::late : Health::up);
  set_steady(!is_flapping_);
  if (keeps_pages_) ++context_.layout_changes;  // It may have stayed steady, but has copies to be listed.
  is_silent_ = false;
  attempted_.set();

  Status receiving;
  io::TaskGroup receiver(context_.environment);
  receiver.spawn([&] {
    io::set_hurried(true);
    receiving = receive_replies(*channel);
    channel->close();
    has_work_.wake();
  });
  RETURN_IF_ERROR(send_requests(*channel));
  receiver.join();
  return receiving;
}

Status Link::greet(io::Channel& channel, io::Deadline deadline) {
  const Hello hello{.epoch = context_.epoch};
  std::string lineage;
  Encoder out(lineage);
  write_field(out, context_.lineage);
  const MessageKind kind = context_.tenure == Tenure::guest ? MessageKind::guest_hello : MessageKind::hello;
  RETURN_IF_ERROR(channel.send({io::type_of(kind), bytes_of(hello), lineage}, deadline));
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(deadline));
  RETURN_IF_ERROR(refusal_in(message));
  ASSIGN_OR_RETURN(const Welcome welcome, read_greeting<Welcome>(message, MessageKind::welcome));
  // One that has kept its pages is like one that was cut off. If they were disowned, all their misses would go
  // to storage, and no redo would follow them, until the inventory had listed them again.
  const std::optional<Incarnation> known = std::exchange(incarnation_, welcome.incarnation);
  if (known != welcome.incarnation && known != welcome.predecessor) holder_ = holder().next_life();
  keeps_pages_ = welcome.keeps_pages != 0;
  note_occupancy(welcome.occupancy);
  spdlog::debug("memory node {} is up, with {} pages", channel.peer(), welcome.occupancy.held_pages);
  return {};
}

void Link::abandon_requests() {
  set_health(Health::down);
  // Nodes that restart together come back one by one. The first would be sent all the others' pages from storage.
  const bool is_expected_back = keeps_pages_ && !is_leaving_ && io::now() < last_in_time_ + lateness_limit;
  if (!is_expected_back) set_steady(false);
  is_silent_ = true;
  outbox_.close();
  abandon_deferred_fetches();
  take_requests(io::now());
  for (const Request& request : unanswered_) {
    for_each_operation(request, [this](const Operation& operation) {
      context_.listener.on_unanswered(operation, holder());
    });
    outbox_.count_as_answered(request);
  }
  unanswered_.clear();
  unwritten_ = 0;
}

void Link::abandon_deferred_fetches() {
  for (const Operation& fetch : outbox_.withdraw_deferred()) context_.listener.on_unanswered(fetch, holder());
}

// Succeeds when the channel has closed; the receiver knows why.
Status Link::send_requests(io::Channel& channel) {
  while (channel.is_open()) {
    if (io::is_cancelled() || address_changed_) return error(Code::cancelled, "no longer wanted");
    const io::Instant now = io::now();
    if (now >= next_send_time()) take_requests(now);
    write_requests(channel);
    judge_health(now);
    if (health() == Health::late && now > last_heard_ + silence_limit) {
      return error(Code::timed_out, "it has been silent for {} s", io::to_seconds(silence_limit));
    }
    has_work_.wait(std::min(next_send_time(), monitor_.next_judgement())).ignore();
    has_work_.reset();
  }
  return {};
}

io::Deadline Link::next_send_time() const { return std::min(next_beat(), outbox_.end_of_pause()); }

io::Deadline Link::next_beat() const {
  const Outbox::Haste haste = outbox_.haste();
  const bool is_suspect = health() == Health::late || last_sent_ < watched_until_;
  io::Duration interval = is_suspect ? ping_interval_when_late : ping_interval;
  if (monitor_.stutters()) interval = ping_interval_when_stuttering;
  if (haste == Outbox::Haste::unhurried) {
    interval = std::max(unhurried_interval, context_.send_interval.load());
  }
  if (haste == Outbox::Haste::hurried) interval = context_.send_interval;
  if (interval == io::Duration::zero()) return last_sent_;
  // All links keep to one beat, so that those on one worker share its wake-up and its system call.
  return last_sent_ - last_sent_.time_since_epoch() % interval + interval;
}

void Link::take_requests(io::Instant now) {
  outbox_.take(taken_, spent_, (context_.holds_scans_back ? round_trips_in_a_pause : 0) * round_trip());
  if (taken_.empty() && unanswered_.empty()) taken_.emplace_back();  // A ping.
  for (Request& request : taken_) {
    request.made_at = now;
    if (request.deferred_fetches > 0 && !context_.has_scanned) context_.has_scanned = true;
    unanswered_.push_back(std::move(request));
  }
  unwritten_ += taken_.size();
  taken_.clear();
  spent_.clear();
  last_sent_ = now;
}

void Link::write_requests(io::Channel& channel) {
  for (; unwritten_ > 0; --unwritten_) {
    const Request& request = unanswered_[unanswered_.size() - unwritten_];
    if (!channel.try_send({io::type_of(MessageKind::request), request.operations})) return;
    context_.requests.add();

    context_.sent_bytes.add(request.operations.size());
  }
}

void Link::judge_health(io::Instant now) {
  const auto oldest = unanswered_.empty() ? std::nullopt : std::optional(unanswered_.front().made_at);
  monitor_.judge(now, oldest, context_.typical_round_trip, context_.typical_stalled_share);
  stalled_share_.store(monitor_.stalled_share(), std::memory_order_relaxed);
  if (monitor_.is_away() && !late_since_) late_since_ = now;
  if (!monitor_.is_away() && late_since_) {
    penalties_ += FlapDamper::penalty_for_lateness(now - *late_since_);
    late_since_.reset();
    watched_until_ = now + watch_after_lateness;
  }
  const Health verdict = monitor_.is_late() || is_flapping_ ? Health::late : Health::up;
  if (verdict == Health::up || health() == Health::up) last_in_time_ = now;
  // If the primary's own link is full, all nodes are late and all go on answering. They keep their pages.
  if (oldest && !monitor_.is_slow()) last_in_time_ = std::max(last_in_time_, *oldest);
  set_steady(!is_flapping_ && now < last_in_time_ + lateness_limit);
  if (const bool is_silent = monitor_.is_late() && now > last_heard_ + notable_silence;
      is_silent != is_silent_)
    is_silent_ = is_silent;
  if (verdict == health()) return;
  // Whoever submits a fetch reads the health afterwards, so each is raced either there or here.
  set_health(verdict);
  if (verdict == Health::up) return;
  abandon_deferred_fetches();
  take_requests(now);
  for (const Request& request : unanswered_) {
    for_each_operation(request, [this](const Operation& operation) {
      if (operation.action == Action::fetch) context_.listener.on_overdue(operation);
    });
  }
  has_work_.wake();
}

Status Link::receive_replies(io::Channel& channel) {
  while (true) {
    // Unbounded: the sending task closes the channel if the node falls silent.
    ASSIGN_OR_RETURN(const io::Message message, channel.receive(io::no_deadline));
    RETURN_IF_ERROR(refusal_in(message));
    if (message.type != io::type_of(MessageKind::reply) || unanswered_.size() == unwritten_) {
      return error(Code::invalid_argument, "it sent a message that answers nothing");
    }
    Request& request = unanswered_.front();
    last_heard_ = io::now();
    RETURN_IF_ERROR(deliver(message, request));
    monitor_.on_reply(last_heard_ - request.made_at);
    round_trip_ = monitor_.round_trip();
    context_.round_trips.record(last_heard_ - request.made_at);
    context_.received_bytes.add(message.payload.size() + message.attachment.size());
    outbox_.count_as_answered(request);
    spent_.push_back(std::move(request));
    unanswered_.pop_front();
    if (unwritten_ > 0 || health() == Health::late) has_work_.wake();
  }
}

Status Link::deliver(const io::Message& reply, const Request& request) {
  context_.listener.before_answers(request.tags);
  Tags tags(request);
  const auto tell_listener = [&](const Operation& operation, Outcome outcome, Bytes copy) {
    context_.listener.on_answer(tags.restore(operation), holder(), outcome, copy);
  };
  ASSIGN_OR_RETURN(const Occupancy occupancy, read_reply(request.operations, reply, tell_listener));
  note_occupancy(occupancy);
  return {};
}

void Link::note_occupancy(const Occupancy& occupancy) {
  held_pages_.store(occupancy.held_pages, std::memory_order_relaxed);
  capacity_pages_.store(occupancy.capacity_pages, std::memory_order_relaxed);
  is_leaving_.store(occupancy.is_leaving != 0, std::memory_order_relaxed);
  touched_slots_.store(occupancy.touched_slots, std::memory_order_relaxed);
}

void Link::set_health(Health health) {
  if (health_.exchange(health) != health) context_.health_changes.add();
}

void Link::set_steady(bool is_steady) {
  if (is_steady_ == is_steady) return;
  is_steady_ = is_steady;
  ++context_.layout_changes;
}

}  // namespace spillway::memory
