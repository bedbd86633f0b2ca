#include "pool/misses/receiver.h"

#include "base/preload.h"
#include "pool/misses/fetch_tag.h"
#include "pool/misses/listing.h"
#include "pool/misses/uncached_rows.h"

namespace spillway::pool {

namespace {

// A slice that outgrows this moves to a larger frame, which costs about as much as installing it.
constexpr size_t room_for_a_new_row = 128;
constexpr size_t room_for_a_longer_row = 16;
// A keeper may learn only with the next heartbeat that the last commit is durable.
constexpr io::Duration patience_with_replay = std::chrono::milliseconds(100);

}  // namespace

using memory::Action;
using memory::Holder;
using memory::Outcome;

Receiver::Receiver(io::Environment& environment, const Loader::Parts& parts, const Screen& screen,
                   Loader& loader)
    : parts_(parts), screen_(screen), loader_(loader), races_(environment) {
  const AnswerQueue::Take take = std::bind_front(&Receiver::take_answers, this);
  for (size_t worker = 0; worker < environment.worker_count(); ++worker) {
    queues_.emplace_back(environment, worker, take);
  }
}

void Receiver::stop() {
  for (AnswerQueue& queue : queues_) queue.stop();
  races_.cancel_and_join();
}

// Each queue was last touched by another core. Met one by one, they were most of what an answer cost the
// link.
void Receiver::before_answers(std::span<const uint64_t> tags) {
  for (const auto step : {&AnswerQueue::preload_latch, &AnswerQueue::preload_end}) {
    for (const uint64_t tag : tags) {
      const uint16_t worker = std::bit_cast<FetchTag>(tag).worker;
      if (worker != FetchTag::any_worker) (queues_[worker].*step)();
    }
  }
}

void Receiver::on_answer(const memory::Operation& operation, Holder holder, Outcome outcome, Bytes copy) {
  if (operation.action == Action::drop) return;
  if (operation.action == Action::list) return parts_.listings.reconcile(copy, holder);
  if (operation.action == Action::fetch && outcome == Outcome::awaited) {
    return fetch_elsewhere(operation, holder, Decoder(copy).get<Holder>());
  }
  if (operation.is_for_scan && outcome == Outcome::absent && follow_move(operation, holder)) return;
  // A store has sent the node a copy that had this record in it already.
  if (operation.action == Action::apply && outcome == Outcome::other_version) return;
  if (operation.action == Action::fetch && outcome == Outcome::done && copy.empty())
    outcome = Outcome::damaged;
  if (outcome != Outcome::done) {
    const bool is_read = operation.action == Action::fetch || operation.action == Action::probe;
    if (is_read && outcome != Outcome::absent) parts_.counters.rejected_copies.add();
    disown(operation.page, holder);
    if (operation.action == Action::fetch) fall_back_on_storage(operation);
    return;
  }
  if (operation.action == Action::fetch) pass_on({operation, holder, copy});
}

void Receiver::on_overdue(const memory::Operation& fetch) {
  if (loader_.ask_storage(fetch.page)) parts_.counters.raced_reads.add();
  pass_on({.fetch = fetch});
}

void Receiver::on_unanswered(const memory::Operation& operation, Holder holder) {
  if (operation.action == Action::fetch) fall_back_on_storage(operation);
  if (operation.action == Action::park || operation.action == Action::apply) disown(operation.page, holder);
}

void Receiver::pass_on(const FetchAnswer& answer) {
  const FetchTag tag = FetchTag::of(answer.fetch);
  if (answer.copy.empty() && tag.ticket == ArrivalTicket::none) return;
  if (tag.worker != FetchTag::any_worker) return queues_[tag.worker].add(answer);
  take_copy(answer);  // RC1.
}

void Receiver::fall_back_on_storage(const memory::Operation& fetch) {
  loader_.ask_storage(fetch.page);
  pass_on({.fetch = fetch});
}

// The page is in transfer. Its old holder still has it, and gets its redo (W5).
void Receiver::fetch_elsewhere(const memory::Operation& fetch, Holder awaiting, Holder old_holder) {
  // Only the holder may send us on, or two nodes could pass the fetch back and forth for ever.
  if (parts_.directory[fetch.page].holder != awaiting || old_holder == awaiting)
    return fall_back_on_storage(fetch);
  fetch_again(fetch, old_holder);
}

// A scan's fetch is deferred, so the whole transfer of its page may have overtaken it (O4).
bool Receiver::follow_move(const memory::Operation& fetch, Holder asked) {
  const Holder holder = parts_.directory[fetch.page].holder;
  if (holder == asked || parts_.remote.is_guest() || !parts_.remote.is_steady(holder)) return false;
  fetch_again(fetch, holder);
  return true;
}

void Receiver::fetch_again(memory::Operation fetch, Holder node) {
  fetch.is_for_scan = false;  // So it follows no second move.
  if (!parts_.remote.submit(node, fetch) || parts_.remote.health_of(node) != memory::Health::up)
    fall_back_on_storage(fetch);
}

void Receiver::take_answers(std::span<const FetchAnswer> answers) {
  const auto arrivals_of = [this](const FetchAnswer& answer) {
    const FetchTag tag = FetchTag::of(answer.fetch);
    return tag.ticket == ArrivalTicket::none ? nullptr : loader_.arrivals_on(tag.worker).find(tag.ticket);
  };
  for (const FetchAnswer& answer : answers) {
    preload_object(parts_.directory[answer.fetch.page]);
    const Arrivals* const arrivals = arrivals_of(answer);
    if (arrivals == nullptr) continue;
    preload_object(*arrivals);
    if (!FetchTag::of(answer.fetch).bypasses_cache || arrivals->uncached_rows() == nullptr) continue;
    arrivals->uncached_rows()->preload_row_of(memory::read_keys(answer.fetch.body).value().lower);
    parts_.bypass->preload_for(answer.fetch.page);
  }
  for (const FetchAnswer& answer : answers) {
    const bool bypasses_cache = FetchTag::of(answer.fetch).bypasses_cache;
    if (!answer.copy.empty() && !bypasses_cache) take_copy(answer);
    Arrivals* const arrivals = arrivals_of(answer);
    if (arrivals == nullptr) continue;
    if (bypasses_cache && arrivals->uncached_rows() != nullptr)
      parts_.bypass->take(answer, *arrivals->uncached_rows());
    arrivals->arrive();
  }
}

void Receiver::take_copy(const FetchAnswer& answer) {
  const PageId id = answer.fetch.page;
  std::atomic<Holder>& believed = parts_.directory[id].holder;
  if (Holder presumed = Holder::presumed();
      believed.load(std::memory_order_relaxed) == presumed && !parts_.remote.is_guest()) {
    believed.compare_exchange_strong(presumed, answer.holder);
  }
  const std::optional<Verdict> verdict =
      answer.copy.size() == page::page_bytes ? take_whole_page(answer) : take_slice(answer);
  if (!verdict) return loader_.end_fetch_for_want_of_a_frame(id);
  if (verdict == Verdict::installed) parts_.counters.remote_reads.add();
  if (verdict != Verdict::wrong) return;
  if (parts_.standbys_fetches != nullptr) return retry_after_race(answer);
  reject(id, answer.holder);
}

void Receiver::reject(PageId id, Holder holder) {
  parts_.counters.rejected_copies.add();
  disown(id, holder);
  loader_.ask_storage(id);
}

// RC3. Redo applies only to a whole page, so that is asked for in place of a slice.
void Receiver::retry_after_race(const FetchAnswer& answer) {
  const memory::Operation whole{Action::fetch, answer.fetch.page, no_lsn, {}, FetchTag().packed()};
  const Holder holder = answer.holder;
  if (answer.copy.size() != page::page_bytes && !answer.fetch.body.empty()) {
    if (!parts_.remote.submit(holder, whole) || parts_.remote.health_of(holder) != memory::Health::up)
      loader_.ask_storage(whole.page);
    return;
  }
  auto copy = std::make_unique_for_overwrite<page::Page>();
  if (!memory::read_copy(whole, answer.copy, *copy)) return reject(whole.page, holder);
  races_.spawn([this, whole, holder, copy = std::move(copy)] {
    if (!install_once_replayed(whole, *copy) && !io::is_cancelled()) reject(whole.page, holder);
  });
}

bool Receiver::install_once_replayed(const memory::Operation& fetch, const page::Page& copy) {
  const io::Deadline deadline = io::after(patience_with_replay);
  if (io::is_cancelled() || !parts_.tail.wait_durable(copy.lsn(), deadline).ok()) return false;
  if (screen_.credit_of(copy, fetch) != Credit::believed) return false;
  const Result<Frame*> frame = parts_.evictor.take_frame(deadline);
  if (!frame.ok()) return false;
  (*frame)->page = copy;
  const Verdict verdict = loader_.install_and_wake(fetch.page, fetch.version, **frame, Origin::memory_node);
  if (verdict == Verdict::installed) parts_.counters.remote_reads.add();
  return verdict != Verdict::wrong;
}

// Nothing if it is to be installed.
std::optional<Verdict> Receiver::open_and_screen(const FetchAnswer& answer, page::Page& copy) {
  if (!memory::read_copy(answer.fetch, answer.copy, copy)) return Verdict::wrong;
  const Credit credit = screen_.credit_of(copy, answer.fetch);
  if (credit != Credit::believed)
    return loader_.pass_over(answer.fetch.page, answer.fetch.version, copy, credit);
  return std::nullopt;
}

std::optional<Verdict> Receiver::take_whole_page(const FetchAnswer& answer) {
  Frame* const frame = parts_.evictor.try_take_frame();
  if (frame == nullptr) return std::nullopt;
  const std::optional<Verdict> refusal = open_and_screen(answer, frame->page);
  if (!refusal)
    return loader_.install_and_wake(answer.fetch.page, answer.fetch.version, *frame, Origin::memory_node);
  parts_.frames.give_back(*frame);
  return refusal;
}

// It is opened in a page of full size, so that no claim in it can lead outside a small frame.
std::optional<Verdict> Receiver::take_slice(const FetchAnswer& answer) {
  // One for each thread will do, also in a simulation, since this never suspends.
  static constinit thread_local page::Page copy{};
  if (const std::optional<Verdict> refusal = open_and_screen(answer, copy)) return refusal;
  const size_t room_bytes = copy.size() == 0 ? room_for_a_new_row : room_for_a_longer_row;
  Frame* const frame = parts_.evictor.try_take_frame_for_slice(
      copy.is_slice() ? copy.least_extent() + room_bytes : page::page_bytes);
  if (frame == nullptr) return std::nullopt;
  frame->page.assign(copy, frame->extent());
  if (copy.is_slice()) parts_.counters.slice_reads.add();
  return loader_.install_and_wake(answer.fetch.page, answer.fetch.version, *frame, Origin::memory_node);
}

void Receiver::disown(PageId id, Holder holder) {
  if (parts_.remote.is_guest()) return;  // RC4.
  std::atomic<Holder>& believed = parts_.directory[id].holder;
  Holder current = believed;
  if (current != holder && current != Holder::presumed()) return;
  if (believed.compare_exchange_strong(current, Holder::nobody())) parts_.counters.lost_copies.add();
}

}  // namespace spillway::pool
