#include "pool/loader.h"

#include <memory>
#include <shared_mutex>

namespace spillway::pool {
namespace {

using memory::Action;
using memory::Holder;
using memory::Outcome;

// Twice what keeps storage busy at 30,000 reads a second and 3 ms each.
constexpr size_t most_storage_readers = 192;
constexpr size_t most_queued_prefetches = 1024;
// Short enough for a client to hear within 5 s that storage cannot be reached.
constexpr io::Duration storage_patience = std::chrono::seconds(4);

// The version to fetch. A resident page is fetched only if it was created and never formatted.
Lsn wanted_version(const Entry& entry) {
  const Residence& residence = entry.residence;
  return residence.is_resident() ? Frame::of(*residence.page()).base_version : residence.version();
}

}  // namespace

Loader::Loader(io::Environment& environment, const Parts& parts)
    : directory_(parts.directory),
      frames_(parts.frames),
      evictor_(parts.evictor),
      versions_(parts.versions),
      remote_(parts.remote),
      storage_(parts.storage),
      counters_(parts.counters),
      demands_(environment, most_storage_readers, [this](PageId id) { read_from_storage(id); }),
      background_reads_(environment, most_storage_readers, [this](PageId id) { read_from_storage(id); }) {}

void Loader::stop() {
  demands_.stop();
  background_reads_.stop();
}

Status Loader::load(PageId id, const Need& need, Purpose purpose, io::Deadline deadline) {
  Entry& entry = directory_[id];
  while (true) {
    std::unique_lock lock(entry.latch);
    if (satisfies(entry, need)) return {};
    if (entry.residence.is_unknown()) {
      lock.unlock();
      RETURN_IF_ERROR(versions_.learn(id, deadline));
      continue;
    }
    if (wanted_version(entry) == no_lsn) return error(Code::not_found, "page {} was never written", id);
    if (entry.residence.is_being_fetched()) {
      hasten_fetch(id, entry, purpose);
    } else {
      begin_fetch(id, entry, purpose);
    }
    const Status fetched = waiters_.wait(id, std::move(lock), deadline);
    if (!fetched.is(Code::overloaded)) {
      RETURN_IF_ERROR(fetched);
      continue;
    }
    // The copy found no frame. There is no point in asking again until there is one.
    ASSIGN_OR_RETURN(Frame* const frame, evictor_.take_frame(deadline));
    frames_.give_back(*frame);
  }
}

Status Loader::create(PageId id, io::Deadline deadline) {
  RETURN_IF_ERROR(versions_.learn(id, deadline));
  Entry& entry = directory_[id];
  if (const std::shared_lock lock(entry.latch); entry.residence.is_resident()) return {};
  ASSIGN_OR_RETURN(Frame* const frame, evictor_.take_frame(deadline));
  const std::lock_guard lock(entry.latch);
  if (entry.residence.is_resident()) {
    frames_.give_back(*frame);
    return {};
  }
  frame->page.make_blank(id);
  frame->base_version = entry.residence.version();
  frames_.admit(*frame, Purpose::demand);
  entry.residence.set_resident(frame->page);
  return {};
}

void Loader::prefetch(PageId id, const Need& need, Purpose purpose) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  if (entry.residence.is_unknown() || entry.residence.is_being_fetched() || satisfies(entry, need) ||
      wanted_version(entry) == no_lsn) {
    return;
  }
  const bool is_for_storage = remote_.health_of(remote_.resolve(id, entry.holder)) != memory::Health::up;
  if (is_for_storage && demands_.size() + background_reads_.size() > most_queued_prefetches) return;
  begin_fetch(id, entry, purpose);
}

void Loader::begin_fetch(PageId id, Entry& entry, Purpose purpose) {
  entry.residence.begin_fetch(purpose);
  const Holder holder = remote_.resolve(id, entry.holder);
  const bool is_sent = remote_.submit(holder, {Action::fetch, id, wanted_version(entry)});
  // If the node turns late after this, the link reports the fetch as overdue.
  if (is_sent && remote_.health_of(holder) == memory::Health::up) return;
  if (is_sent) counters_.raced_reads.add();
  ask_storage(id, entry);
}

// A transaction must not wait behind background work just because that wanted the page first.
void Loader::hasten_fetch(PageId id, Entry& entry, Purpose purpose) {
  if (purpose >= entry.residence.purpose()) return;
  const bool was_storage_asked = entry.residence.is_storage_asked();
  entry.residence.begin_fetch(purpose);
  if (was_storage_asked) ask_storage(id, entry);
}

void Loader::ask_storage(PageId id, Entry& entry) {
  entry.residence.set_storage_asked();
  (entry.residence.purpose() == Purpose::demand ? demands_ : background_reads_).push(id);
}

void Loader::end_fetch(PageId id, Entry& entry, const Status& outcome) {
  entry.residence.end_fetch();
  waiters_.wake_all(id, outcome);
}

bool Loader::ask_storage(PageId id) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  if (!entry.residence.is_being_fetched() || entry.residence.is_storage_asked()) return false;
  ask_storage(id, entry);
  return true;
}

void Loader::read_from_storage(PageId id) {
  Entry& entry = directory_[id];
  std::unique_lock lock(entry.latch);
  if (!entry.residence.is_storage_asked()) return;
  const Lsn version = wanted_version(entry);
  const Purpose purpose = entry.residence.purpose();
  lock.unlock();
  Status status = read_and_install(id, version, purpose);
  if (status.ok()) return;
  lock.lock();
  if (!entry.residence.is_storage_asked() || wanted_version(entry) != version) return;
  if (status.is(Code::conflict)) {
    // Either we formatted the page meanwhile, or the one who changed it is our successor.
    status = satisfies(entry, Need::whole()) ? Status() : error(Code::fenced, "{}", status.message());
  }
  // The deadline was ours, and must not be taken for the caller's.
  if (status.is(Code::timed_out) || status.is(Code::overloaded))
    status = error(Code::unavailable, "{}", status.message());
  end_fetch(id, entry, status.with_context(fmt::format("reading page {} from storage", id)));
}

Status Loader::read_and_install(PageId id, Lsn version, Purpose purpose) {
  const io::Instant start = io::now();
  const auto priority =
      purpose == Purpose::demand ? page::ReadPriority::demand : page::ReadPriority::background;
  // Not into a frame, for a small pool has fewer of those than there are readers.
  const auto copy = std::make_unique_for_overwrite<page::Page>();
  RETURN_IF_ERROR(storage_.read(id, version, *copy, priority, start + storage_patience));
  counters_.storage_read_times.record(io::now() - start);
  if (purpose != Purpose::refill) counters_.storage_reads.add();
  ASSIGN_OR_RETURN(Frame* const frame, evictor_.take_frame(io::after(storage_patience)));
  frame->page = *copy;
  install(id, *frame);
  return {};
}

Loader::Verdict Loader::install(PageId id, Frame& frame) {
  Entry& entry = directory_[id];
  const std::lock_guard lock(entry.latch);
  Residence& residence = entry.residence;
  Verdict verdict = Verdict::installed;
  if (!residence.is_being_fetched()) {
    verdict = Verdict::not_wanted;
  } else if (satisfies(entry, Need::whole())) {
    verdict = Verdict::not_wanted;
    end_fetch(id, entry, {});
  } else if (!frame.page.expect(id, wanted_version(entry)).ok()) {
    verdict = Verdict::wrong;
  }
  if (verdict != Verdict::installed) {
    frames_.give_back(frame);
    return verdict;
  }
  if (residence.is_resident()) {
    *residence.page() = frame.page;
    frames_.give_back(frame);
  } else {
    frame.base_version = frame.page.lsn();
    frames_.admit(frame, residence.purpose());
    residence.set_resident(frame.page);
  }
  end_fetch(id, entry, {});
  return verdict;
}

void Loader::on_answer(const memory::Operation& operation, Holder holder, Outcome outcome, Bytes copy) {
  const PageId id = operation.page;
  if (operation.action == Action::drop) return;
  if (outcome != Outcome::done) {
    if (operation.action == Action::fetch && outcome != Outcome::absent) counters_.rejected_copies.add();
    disown(id, holder);
    if (operation.action == Action::fetch) ask_storage(id);
    return;
  }
  if (operation.action == Action::park || operation.action == Action::apply) return;
  Holder presumed = Holder::presumed();
  directory_[id].holder.compare_exchange_strong(presumed, holder);
  if (operation.action == Action::fetch) take_copy(id, holder, copy);
}

void Loader::take_copy(PageId id, Holder holder, Bytes copy) {
  Frame* const frame = evictor_.try_take_frame();
  if (frame == nullptr) {
    Entry& entry = directory_[id];
    const std::lock_guard lock(entry.latch);
    if (!entry.residence.is_being_fetched()) return;
    end_fetch(id, entry, error(Code::overloaded, "the cache has no room for page {}", id));
    return;
  }
  Verdict verdict = Verdict::wrong;
  if (copy.size() == page::page_bytes) copy_bytes(frame->page.data(), copy);
  if (copy.size() == page::page_bytes && frame->page.verify().ok()) {
    verdict = install(id, *frame);
  } else {
    frames_.give_back(*frame);
  }
  if (verdict == Verdict::installed) counters_.remote_reads.add();
  if (verdict != Verdict::wrong) return;
  counters_.rejected_copies.add();
  disown(id, holder);
  ask_storage(id);
}

void Loader::disown(PageId id, Holder holder) {
  std::atomic<Holder>& believed = directory_[id].holder;
  Holder current = believed;
  if (current != holder && current != Holder::presumed()) return;
  if (believed.compare_exchange_strong(current, Holder::nobody())) counters_.lost_copies.add();
}

void Loader::on_overdue(const memory::Operation& fetch) {
  if (ask_storage(fetch.page)) counters_.raced_reads.add();
}

void Loader::on_unanswered(const memory::Operation& operation, Holder holder) {
  if (operation.action == Action::fetch) ask_storage(operation.page);
  if (operation.action == Action::park || operation.action == Action::apply) disown(operation.page, holder);
}

}  // namespace spillway::pool
