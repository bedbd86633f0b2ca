#include "storage/client/page_client.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/tasks/preemption.h"
#include "storage/client/doubt_reader.h"
#include "storage/client/outline_reader.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// Enough to keep slow storage busy, and few enough that a queue there is no cause to ask elsewhere.
constexpr size_t places = 384;
constexpr size_t background_places = 64;
// When demands fill this many places, a background read counts as several.
constexpr size_t crowded_places = 128;
constexpr size_t crowded_background_weight = 8;

constexpr io::Duration first_guess_of_latency = 3ms;
constexpr io::Duration longest_counted_latency = 250ms;
constexpr int latency_smoothing = 16;
constexpr io::Duration min_patience = 3ms;

// Whatever the caller's deadline: if no store says anything, and if they only say that they are behind.
constexpr io::Duration longest_outage = 4s;
constexpr io::Duration longest_call = 60s;
// Waking this much too late means that this machine was paused.
constexpr io::Duration shortest_pause = 1s;

constexpr io::Duration longest_connect = 1s;
constexpr io::Duration reconnect_delay = 50ms;
constexpr io::Duration longest_silence = 3s;

// A cut shows only when something goes unanswered. Calls are numbered from one, so a probe's answer finds
// none.
constexpr io::Duration probe_interval = 1s;
constexpr RequestId probe_id{0};
constexpr RequestId echo_id{UINT64_MAX};

// Then it is not the link that a call is waiting for.
constexpr io::Duration longest_standstill_of_line = 1s;

bool send_empty_request(io::Channel& channel, RequestId id) {
  const std::string request = encode_request(id, bytes_of(VersionsRequest{}));
  return channel.try_send({io::type_of(MessageKind::read_versions), request});
}

// Its answer does not end a store's silence, since the disk may hang.
void send_echo_if_needed(Replica& replica, io::Instant now) {
  if (replica.channel() == nullptr || !replica.window().needs_echo(now)) return;
  if (send_empty_request(*replica.channel(), echo_id))
    replica.window().on_echo_sent(replica.unanswered(), now);
}

}  // namespace

PageClient::PageClient(io::Environment& environment, ClusterId cluster, const std::vector<io::Address>& nodes,
                       std::optional<log::Lineage> lineage)
    : environment_(environment),
      cluster_(cluster),
      lineage_(std::move(lineage)),
      places_(places),
      background_places_(background_places),
      usual_latency_(first_guess_of_latency) {
  set_nodes(nodes);
}

PageClient::~PageClient() {
  set_nodes({});
  set_placement(nullptr);
}

void PageClient::set_nodes(const std::vector<io::Address>& nodes) {
  std::unique_lock lock(latch_);
  if (std::exchange(nodes_, nodes) != nodes) link_stores(std::move(lock));
}

void PageClient::set_placement(SharedPlacement placement) {
  std::unique_lock lock(latch_);
  placement_ = placement && placement->is_spread() ? std::move(placement) : nullptr;
  link_stores(std::move(lock));
}

void PageClient::link_stores(std::unique_lock<Latch> lock) {
  std::vector<io::Address> addresses = placement_ ? std::vector<io::Address>() : nodes_;
  if (placement_) {
    for (const Placement::Store& store : placement_->stores) addresses.push_back(store.identity.address);
  }
  auto dropped = std::exchange(links_, {});
  replicas_.clear();
  for (const io::Address& address : addresses) {
    links_.insert(dropped.extract(address));
    std::unique_ptr<Link>& link = links_[address];
    if (!link) {
      link = std::make_unique<Link>(environment_);
      const auto connect = [this, address, &replica = link->replica] { keep_connected(address, replica); };
      if (!address.host.empty()) link->task.spawn_on(links_.size(), connect);
    }
    replicas_.push_back(&link->replica);
  }
  lock.unlock();  // The tasks of the dropped links need the latch in order to end.
}

Status PageClient::read(PageId id, Lsn version, page::Page& out, page::ReadPriority priority,
                        io::Deadline deadline) {
  size_t weight = 0;
  if (priority == page::ReadPriority::background) {
    // C5. In an outage, those who have the places give them up by their own deadlines.
    const io::Instant came_at = io::now();
    ASSIGN_OR_RETURN(weight, take_background_places(came_at + longest_call));
    const std::lock_guard lock(latch_);
    deadline = std::min(deadline, came_at + longest_call) + (last_arrival(id, came_at) - came_at);
  }
  const absl::Cleanup leave = [&] {
    if (weight > 0) background_places_.release(weight);
  };

  const io::Instant start = io::now();
  const Status status = call(id, MessageKind::read_page, bytes_of(PageRequest{id, version}), priority,
                             deadline, [&](Bytes image) {
                               RETURN_IF_ERROR(out.read_image(image));
                               return out.expect(id, version);
                             });
  if (!status.ok()) {
    return status.with_context(fmt::format("reading page {} at {} from storage", id, version));
  }
  out.seal();
  pages_read_.add();
  read_time_.record(io::now() - start);
  return {};
}

Status PageClient::read_as_stored(PageId id, Lsn at_least, page::Page& out, io::Deadline deadline) {
  const auto accept = [&](Bytes image) {
    RETURN_IF_ERROR(out.read_image(image));
    return out.id() == id && out.lsn() >= at_least ? Status() : out.expect(id, at_least);
  };
  return call(id, MessageKind::read_latest_page, bytes_of(PageRequest{id, at_least}),
              page::ReadPriority::demand, deadline, accept);
}

// Reads are weighed one at a time, when their turn has come: the crowd may arrive while they queue.
Result<size_t> PageClient::take_background_places(io::Deadline deadline) {
  RETURN_IF_ERROR(background_turn_.lock_until(deadline));
  const std::lock_guard turn(background_turn_, std::adopt_lock);
  const size_t weight = places - places_.available() < crowded_places ? 1 : crowded_background_weight;
  RETURN_IF_ERROR(background_places_.acquire(weight, deadline));
  return weight;
}

Status PageClient::read_versions(PageId first, Lsn settled_end, std::span<Lsn> out, io::Deadline deadline) {
  // A store answers as far as it holds the pages.
  for (size_t done = 0; done < out.size();) {
    const VersionsRequest request{first + done, std::min(out.size() - done, VersionsRequest::max_count),
                                  settled_end};
    const Status status = call(
        request.first, MessageKind::read_versions, bytes_of(request), page::ReadPriority::demand, deadline,
        [&](Bytes data) {
          if (data.empty() || data.size() % sizeof(Lsn) != 0 || data.size() / sizeof(Lsn) > request.count) {
            return error(Code::corrupt, "a list of versions has the wrong length");
          }
          copy_bytes(reinterpret_cast<char*>(&out[done]), data);
          done += data.size() / sizeof(Lsn);
          return Status();
        });
    RETURN_IF_ERROR(status.with_context("reading the versions of pages from storage"));
  }
  return {};
}

void PageClient::read_outlines(const page::OutlineQuery& query) {
  read_outlines_from_stores(environment_, cluster_, *this, query);
}

Status PageClient::read_doubts(page::StoreChoice choice, page::RecordDoubts record) {
  std::vector<io::Address> stores;
  std::unique_lock lock(latch_);
  for (const auto& [address, link] : links_) {
    const bool has_news = link->replica.take_news_of_doubts();
    if (link->replica.channel() != nullptr && (has_news || choice == page::StoreChoice::all))  // C4.
      stores.push_back(address);
  }
  lock.unlock();
  return read_doubts_from_stores(environment_, cluster_, stores, record);
}

PageClient::Location PageClient::locate(PageId id) {
  const std::lock_guard lock(latch_);
  std::vector<io::Address> stores = placement_ ? placement_->addresses(holders_of(id)) : nodes_;
  // C4. A link has a channel only once the store at its end has shown its history.
  std::erase_if(stores, [this](const io::Address& store) {
    const auto link = links_.find(store);
    return lineage_ && (link == links_.end() || link->second->replica.channel() == nullptr);
  });
  if (!placement_) return {stores, PageId{UINT64_MAX}};
  const uint64_t extent_pages = placement_->extent_pages;
  return {stores, PageId{round_down(raw(id), extent_pages) + extent_pages}};
}

bool PageClient::reaches(const io::Address& store) {
  const std::lock_guard lock(latch_);
  const auto found = links_.find(store);
  if (found == links_.end()) return false;
  const Replica& replica = found->second->replica;
  return replica.channel() != nullptr && replica.silence(io::now()) < longest_silence / 2;
}

Status PageClient::call(PageId page, MessageKind kind, Bytes request, page::ReadPriority priority,
                        io::Deadline deadline, Accept accept) {
  const io::Instant start = io::now();
  deadline = std::min(deadline, start + longest_call);
  RETURN_IF_ERROR(places_.acquire(deadline));
  const absl::Cleanup leave = [this] { places_.release(); };

  std::unique_lock lock(latch_);
  const RequestId id{++serial_};
  const std::string payload = encode_request(id, request);
  Call call{.page = page, .priority = priority, .message = {io::type_of(kind), payload}, .start = start};
  calls_.emplace(id, &call);
  Status status;
  if (kind == MessageKind::read_page && must_wait(call, io::now()))
    status = wait_in_line(call, lock, deadline);
  if (status.ok()) status = await_answer(call, lock, deadline, accept);
  calls_.erase(id);
  return status;
}

// C5. It returns when the call has been sent, or when there is no point in waiting any longer.
Status PageClient::wait_in_line(Call& call, std::unique_lock<Latch>& lock, io::Deadline& deadline) {
  const io::Deadline last_deadline = call.start + longest_call;
  const auto place = line_.insert(line_.end(), &call);
  const absl::Cleanup leave = [&] { line_.erase(place); };
  while (true) {
    const io::Deadline due = std::min(deadline, io::after(ReplyWindow::echo_interval));
    const io::Instant fell_asleep = io::now();
    if (Status waited = call.caller.wait(lock, due); waited.is(Code::cancelled)) return waited;
    RETURN_IF_ERROR(io::check_for_interrupt());
    const io::Instant now = io::now();
    if (const io::Duration pause = now - std::max(due, fell_asleep); pause > shortest_pause) {
      call.start = now;
      deadline += pause;
      return {};
    }
    const io::Instant moved_at = last_arrival(call.page, call.start);
    deadline = std::min(deadline + (moved_at - call.start), last_deadline);
    call.start = moved_at;
    if (!must_wait(call, now) || now >= std::min(deadline, moved_at + longest_standstill_of_line)) return {};
    holders_of(call.page).for_each([&](size_t store) { send_echo_if_needed(*replicas_[store], now); });
  }
}

// From any store that holds this page, and no earlier than `since`.
io::Instant PageClient::last_arrival(PageId page, io::Instant since) const {
  holders_of(page).for_each(
      [&](size_t store) { since = std::max(since, replicas_[store]->window().last_arrival()); });
  return since;
}

// Only a first attempt waits, so a store that freezes holds up nobody (C2).
bool PageClient::must_wait(Call& call, io::Instant now) {
  const Replica* const next = call.attempts.empty() ? next_store_for(call, now) : nullptr;
  return next != nullptr && !next->has_room(now, call.priority);
}

void PageClient::advance_line(const Replica& replica, io::Instant now) {
  for (Call* const call : line_) {
    if (!replica.has_room(now)) return;
    if (call->attempts.empty() && !must_wait(*call, now) && send_to_another(*call)) call->caller.wake_one();
  }
}

Status PageClient::await_answer(Call& call, std::unique_lock<Latch>& lock, io::Deadline deadline,
                                Accept accept) {
  // A call that has waited in line may have been sent, and even answered.
  for (bool sent = !call.attempts.empty() || send_to_another(call);; sent = send_to_another(call)) {
    const io::Deadline due = std::min(deadline, io::after(patience()));
    const io::Instant fell_asleep = io::now();
    const Status waited = call.answer ? Status() : call.caller.wait(lock, due);
    // Time in which nobody here could hear an answer says nothing about the stores.
    if (const io::Duration pause = io::now() - std::max(due, fell_asleep); pause > shortest_pause) {
      call.start = io::now();
      deadline += pause;
    }
    while (call.answer) {
      const std::string answer = *std::exchange(call.answer, std::nullopt);
      lock.unlock();
      const Status accepted = accept(answer);
      lock.lock();
      if (accepted.ok()) return {};
      call.failure = Status(Code::unavailable, std::string(accepted.message()));  // Another may do better.
    }
    if (call.failure.is(Code::conflict) || call.failure.is(Code::corrupt)) return call.failure;
    if (waited.is(Code::cancelled)) return waited;
    RETURN_IF_ERROR(io::check_for_interrupt());
    if (io::now() - std::max(call.start, last_reply_at_) > longest_outage) {
      return error(Code::unavailable, "no storage node can be reached");
    }
    if (io::now() >= deadline) {
      return error(Code::timed_out, "no storage node answered in time{}{}", call.failure.ok() ? "" : ": ",
                   call.failure.message());
    }
    // Every store has had its chance, and we have waited: those that have answered get another.
    if (!sent && !waited.ok()) {
      call.attempts.erase(std::remove_if(call.attempts.begin(), call.attempts.end(),
                                         [](const Call::Attempt& attempt) { return attempt.is_answered; }),
                          call.attempts.end());
    }
  }
}

Replica* PageClient::next_store_for(Call& call, io::Instant now) {
  Replica* best = nullptr;
  holders_of(call.page).for_each([&](size_t store) {
    Replica& replica = *replicas_[store];
    if (replica.channel() == nullptr || call.attempt_on(replica) != nullptr) return;
    if (best == nullptr || replica.rank(now, patience()) < best->rank(now, patience())) best = &replica;
  });
  return best;
}

bool PageClient::send_to_another(Call& call) {
  const io::Instant now = io::now();
  Replica* const best = next_store_for(call, now);
  if (best == nullptr || !best->channel()->try_send(call.message)) return false;
  best->sent(now);
  if (!call.attempts.empty()) repeats_.add();
  call.attempts.push_back({best->connection(), now});
  return true;
}

StoreSet PageClient::holders_of(PageId page) const {
  if (placement_) {
    const Placement::Holders& holders = placement_->shards[placement_->shard_of_page(page)];
    return holders.is_joint() ? holders.current | holders.next : holders.current;
  }
  StoreSet all;
  for (size_t node = 0; node < std::min(replicas_.size(), max_stores); ++node) all.insert(node);
  return all;
}

PageClient::Call::Attempt* PageClient::Call::attempt_on(const Replica& replica) {
  const auto found = std::ranges::find(attempts, replica.connection(), &Attempt::connection);
  return found == attempts.end() ? nullptr : &*found;
}

io::Duration PageClient::patience() const { return min_patience + 2 * usual_latency_; }

void PageClient::keep_connected(const io::Address& address, Replica& replica) {
  do {
    const auto channel = io::Channel::connect(environment_, address, cluster_, io::Service::pages,
                                              io::after(longest_connect), page_channel_limits);
    if (!channel.ok() || !check_history(address, **channel).ok()) continue;
    std::unique_lock lock(latch_);
    replica.connected(**channel, ++serial_);
    send_echo_if_needed(replica, io::now());  // The round trip is best while no page is on its way.
    lock.unlock();
    receive_replies(**channel, replica).ignore();  // The log's writer reports on the nodes' health.
    lock.lock();
    replica.disconnected();
    lock.unlock();
  } while (io::sleep_for(reconnect_delay).ok());
}

Status PageClient::check_history(const io::Address& address, io::Channel& channel) {
  if (!lineage_) return {};
  ASSIGN_OR_RETURN(const log::TimelinePoint point, ask_for_point(channel, io::after(longest_connect)));
  std::unique_lock lock(latch_);
  if (lineage_->includes(point)) {
    strangers_.erase(address);
    return {};
  }
  const bool is_news = strangers_.insert(address).second;
  lock.unlock();
  if (is_news) spdlog::warn("the pages of storage node {} are of another history, and are not used", address);
  return error(Code::conflict, "its pages are of another history");
}

Status PageClient::receive_replies(io::Channel& channel, Replica& replica) {
  while (true) {
    const Result<io::Message> message = channel.receive(io::after(probe_interval));
    if (message.status().is(Code::timed_out)) {
      // TCP can take minutes to recover after a partition. A new connection is quicker.
      const std::lock_guard lock(latch_);
      if (replica.is_idle() && send_empty_request(channel, probe_id)) replica.sent(io::now());
      if (replica.silence(io::now()) < longest_silence) continue;
    }
    RETURN_IF_ERROR(message.status());
    ASSIGN_OR_RETURN(const Reply reply, Reply::parse(*message));
    if (lineage_ && !lineage_->includes(reply.point))  // C4. The next connection logs it.
      return error(Code::conflict, "its pages are of another history");
    deliver(reply, replica);
  }
}

void PageClient::deliver(const Reply& reply, Replica& replica) {
  std::string content(reply.content);
  const io::Instant now = io::now();
  const std::lock_guard lock(latch_);
  const absl::Cleanup use_room = [&] { advance_line(replica, now); };
  if (reply.id == echo_id) return replica.window().on_echo(now);
  if (reply.id == news_of_doubts) return replica.told_of_doubts();
  replica.answered(now);
  if (reply.id == probe_id) return;
  replica.window().on_reply(now, !reply.refusal.ok());
  last_reply_at_ = now;
  if (reply.refusal.is(Code::unavailable)) {
    replica.refused(now);
    refusals_.add();
  }

  const auto found = calls_.find(reply.id);
  Call::Attempt* const attempt = found == calls_.end() ? nullptr : found->second->attempt_on(replica);
  if (attempt == nullptr) return;
  Call& call = *found->second;
  attempt->is_answered = true;
  if (reply.refusal.ok()) {
    replica.window().on_latency(now - attempt->sent_at, now);
    const io::Duration latency = std::min(now - attempt->sent_at, longest_counted_latency);
    usual_latency_ += (latency - usual_latency_) / latency_smoothing;
    call.answer = std::move(content);
  } else {
    call.failure = reply.refusal;
  }
  call.caller.wake_one();
}

void PageClient::report(MetricsVisitor& visitor) const {
  visitor.counter("page_client_reads_total", "Pages read from storage nodes.", pages_read_.value());
  visitor.counter("page_client_repeats_total", "Requests that were also sent to another storage node.",
                  repeats_.value());
  visitor.counter("page_client_refusals_total", "Requests that a storage node could not answer.",
                  refusals_.value());
  visitor.histogram("page_client_read_seconds", "Time to read a page from storage.", read_time_);
}

}  // namespace spillway::storage
