#include "memory/service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/epoch_ceiling.h"

namespace spillway::memory {
namespace {

constexpr size_t operations_at_once = 16;

using Access = CheckedPage::Access;

std::optional<Access> access_of(const Operation& operation) {
  if (operation.action == Action::fetch) {
    const std::optional<page::KeySpan> keys = read_keys(operation.body);
    return keys ? std::optional(Access::of(*keys)) : std::nullopt;
  }
  if (operation.action != Action::apply) return std::nullopt;
  Decoder body(operation.body);
  const std::optional<page::Record> record = page::read_record(body, operation.version);
  if (!record || !page::holds_edits(record->kind)) return std::nullopt;
  Decoder edits(record->payload);
  const std::optional<page::Edit> edit = page::read_edit(edits);
  return edit ? std::optional(Access::of(*edit)) : std::nullopt;
}

Outcome done_if(bool succeeded) { return succeeded ? Outcome::done : Outcome::damaged; }

Outcome fetch(CheckedPage& copy, const Operation& operation, CheckedPage::Guess guess, std::string& copies) {
  const std::optional<page::KeySpan> keys = read_keys(operation.body);
  if (!keys) return done_if(copy.write_whole(copies));
  const size_t start = copies.size();
  if (!copy.write_slice(*keys, copies, guess)) return Outcome::damaged;
  abridge_slice(operation, copies, start);
  return Outcome::done;
}

}  // namespace

Result<Welcome> Service::greet_guest(const Hello& hello) const {
  if (hello.version != protocol_version) {
    return error(Code::invalid_argument, "the primary speaks version {} of the memory protocol; expected {}",
                 hello.version, protocol_version);
  }
  return Welcome{incarnation_, predecessor_, occupancy(), keeps_pages_};
}

Result<Welcome> Service::greet(const Hello& hello, const log::Lineage& lineage) {
  RETURN_IF_ERROR(greet_guest(hello).status());
  RETURN_IF_ERROR(io::check_epoch_ceiling(hello.epoch));
  RETURN_IF_ERROR(check_epoch(hello.epoch));
  newest_epoch_ = hello.epoch;
  if (point_.position > lineage.end_of(point_.timeline)) {  // Also if it has forgotten that timeline.
    spdlog::warn("giving up {} pages, which are of another history than the new primary's", cache_.size());
    cache_.clear();
    point_ = {};
  }
  point_ = {lineage.history, lineage.current(), point_.position};
  lineage_ = lineage;
  awaited_.clear();  // Their redo came over another connection, and some of it may be missing.
  cache_.provenance().incarnation = incarnation_;
  return Welcome{incarnation_, predecessor_, occupancy(), keeps_pages_};
}

Status Service::check_epoch(Epoch epoch) {
  if (epoch >= newest_epoch_) return {};
  ++fenced_requests_;
  return error(Code::fenced, "a primary of epoch {} has been replaced by one of epoch {}", epoch,
               newest_epoch_);
}

Status Service::serve(Epoch epoch, Bytes request, Reply& reply, log::TimelineId timeline) {
  RETURN_IF_ERROR(check_epoch(epoch));
  if (timeline != point_.timeline) return error(Code::fenced, "a primary of another history has come since");
  RETURN_IF_ERROR(decode(request));
  answer_all(reply, [&](const Operation& operation, Guess guess) {
    const PageCache::InHand in_hand(cache_, operation.page);
    if (operation.action == Action::park || operation.action == Action::apply)
      note_version(operation.version);
    const Outcome outcome = perform(operation, guess, reply.copies);
    if (outcome == Outcome::damaged) cache_.erase(operation.page);
    return outcome;
  });
  return {};
}

Status Service::serve_guest(Bytes request, Reply& reply, log::TimelineId timeline) {
  RETURN_IF_ERROR(decode(request));
  if (std::ranges::any_of(operations_, [](const Operation& each) { return each.action != Action::fetch; }))
    return error(Code::not_permitted, "a guest may only fetch");
  answer_all(reply, [&](const Operation& operation, Guess guess) {
    const PageCache::InHand in_hand(cache_, operation.page);  // A fetch may seal it.
    CheckedPage* const copy = timeline == point_.timeline ? cache_.peek(operation.page) : nullptr;  // S6.
    return copy != nullptr && copy->version() ? fetch(*copy, operation, guess, reply.copies)
                                              : Outcome::absent;
  });
  return {};
}

template <typename Perform>
void Service::answer_all(Reply& reply, Perform perform_one) {
  ++requests_;
  reply.payload.assign(sizeof(Occupancy), '\0');
  reply.copies.clear();
  for (size_t first = 0; first < operations_.size(); first += operations_at_once) {
    const auto some =
        std::span(operations_).subspan(first, std::min(operations_at_once, operations_.size() - first));
    std::array<Guess, operations_at_once> guesses;
    prefetch(some, guesses);
    for (const Operation& operation : some) {
      const size_t copies_before = reply.copies.size();
      const Outcome outcome = perform_one(operation, guesses[&operation - some.data()]);
      ++(outcome == Outcome::done ? operations_done_ : operations_refused_);
      const auto copy_size = static_cast<uint16_t>(reply.copies.size() - copies_before);
      Encoder(reply.payload).put(Answer{.outcome = outcome, .copy_size = copy_size});
    }
  }
  store(reply.payload.data(), occupancy());
}

Status Service::decode(Bytes request) {
  operations_.clear();
  Decoder in(request);
  size_t fetches = 0;
  while (const std::optional<Operation> operation = read_operation(in)) {
    if (returns_bytes(operation->action) && ++fetches > max_fetches_per_request) {
      return error(Code::too_large, "a request has more than {} fetches", max_fetches_per_request);
    }
    cache_.prefetch_index(operation->page);
    operations_.push_back(*operation);
  }
  return in.finish("request to a memory node");
}

// Every page is cold, so an operation by itself would spend most of its time waiting for memory.
void Service::prefetch(std::span<const Operation> operations, std::span<Guess> guesses) const {
  std::array<const CheckedPage*, operations_at_once> copies{};
  for (size_t i = 0; i < operations.size(); ++i) copies[i] = cache_.prefetch_page(operations[i].page);
  std::array<std::optional<Access>, operations_at_once> accesses;
  for (size_t i = 0; i < operations.size(); ++i) accesses[i] = access_of(operations[i]);
  for (size_t i = 0; i < operations.size(); ++i) {
    if (!accesses[i] || (copies[i] != nullptr && !copies[i]->preload_slots(accesses[i]->key)))
      copies[i] = nullptr;
  }
  for (size_t i = 0; i < operations.size(); ++i) {
    if (copies[i] != nullptr) guesses[i] = copies[i]->preload_entries(*accesses[i]);
  }
}

Outcome Service::perform(const Operation& operation, Guess guess, std::string& copies) {
  if (operation.action == Action::list) return list(operation, copies);
  CheckedPage* const copy = operation.is_for_scan ? cache_.peek(operation.page) : cache_.find(operation.page);
  if (copy == nullptr) return perform_without_copy(operation, copies);
  const std::optional<Lsn> held = copy->version();
  if (!held) return Outcome::damaged;

  switch (operation.action) {
    case Action::fetch:
    case Action::probe:
      if (*held < operation.version) {
        cache_.erase(operation.page);  // The redo that it lacks would have come before this request.
        return Outcome::other_version;
      }
      return operation.action == Action::fetch ? fetch(*copy, operation, guess, copies) : Outcome::done;
    case Action::await:
      return *held >= operation.version ? Outcome::done : await(operation);
    case Action::apply:
      // A store may be ahead of the forwarded redo, and so may the copy that it has delivered.
      return *held >= operation.version ? Outcome::other_version : apply(copy, operation, guess);
    case Action::park:
      return *held > operation.version ? Outcome::other_version : done_if(copy->assign(operation.body));
    case Action::drop:
      if (*held > operation.version) return Outcome::other_version;
      cache_.erase(operation.page);
      return Outcome::done;
    case Action::list:
      break;
  }
  UNREACHABLE();
}

Outcome Service::perform_without_copy(const Operation& operation, std::string& copies) {
  const Announcement* const announced = awaited_.find(operation.page);
  switch (operation.action) {
    case Action::fetch:
      if (announced == nullptr) return Outcome::absent;
      Encoder(copies).put(announced->old_holder);
      return Outcome::awaited;
    case Action::probe:
    case Action::drop:
      awaited_.erase(operation.page);
      return operation.action == Action::drop ? Outcome::done : Outcome::absent;
    case Action::await:
      return await(operation);
    case Action::apply:
      if (announced == nullptr) return apply(nullptr, operation, Guess());
      return awaited_.keep_redo(operation) ? Outcome::done : Outcome::absent;
    case Action::park:
      awaited_.erase(operation.page);
      return done_if(cache_.find_or_insert(operation.page).assign(operation.body));
    case Action::list:
      break;
  }
  UNREACHABLE();
}

Outcome Service::await(const Operation& operation) {
  cache_.erase(operation.page);
  Decoder body(operation.body);
  const auto announcement = body.get<Announcement>();
  return body.ok() && awaited_.add(operation.page, announcement) ? Outcome::done : Outcome::absent;
}

Outcome Service::list(const Operation& operation, std::string& copies) const {
  cache_.visit_slots(raw(operation.page), slots_per_list, [&](PageId id, const CheckedPage& copy) {
    Encoder(copies).put(ListedPage{id, copy.version().value_or(no_lsn)});
  });
  return Outcome::done;
}

Status Service::take_delivery(const page::Delivery& delivery, Bytes image) {
  const page::Origin& origin = delivery.origin;
  if (!lineage_.includes({.timeline = log::TimelineId{origin.timeline}, .position = origin.position})) {
    ++deliveries_ignored_;
    return error(Code::conflict, "its pages are of another history");  // S6.
  }
  const PageId id = page::Page::id_in_image(image);
  const std::optional<std::string> kept_redo = awaited_.take(id, delivery.ticket);
  ++(kept_redo ? deliveries_taken_ : deliveries_ignored_);
  if (!kept_redo) return {};
  CHECK(cache_.find(id) == nullptr);  // S5.
  const PageCache::InHand in_hand(cache_, id);
  if (CheckedPage& copy = cache_.find_or_insert(id); copy.assign_image(id, image)) {
    note_version(copy.version().value_or(no_lsn));
  } else {
    cache_.erase(id);
  }
  std::string no_copies;
  Decoder redo(*kept_redo);
  while (const std::optional<Operation> operation = read_operation(redo)) {
    if (perform(*operation, Guess(), no_copies) == Outcome::damaged) cache_.erase(id);
  }
  return {};
}

bool Service::write_image(PageId id, std::string& out) {
  const CheckedPage* const copy = cache_.find(id);
  out.reserve(page::page_bytes);
  return copy != nullptr && copy->write_image(out);
}

Outcome Service::apply(CheckedPage* copy, const Operation& operation, Guess guess) {
  Decoder in(operation.body);
  const std::optional<page::Record> record = page::read_record(in, operation.version);
  if (!record || record->page != operation.page) return Outcome::damaged;
  if (page::replaces_page(record->kind)) {
    return done_if(cache_.find_or_create(operation.page).format(*record));
  }
  return copy != nullptr ? done_if(copy->apply(*record, guess)) : Outcome::absent;
}

void Service::report(MetricsVisitor& visitor) const {
  const auto bytes_in = [](size_t pages) { return static_cast<double>(pages * page::page_bytes); };
  visitor.gauge("memory_held_bytes", "Pages that this memory node holds", bytes_in(cache_.size()));
  visitor.gauge("memory_capacity_bytes", "The most that it may hold", bytes_in(cache_.capacity()));
  visitor.gauge("memory_epoch", "The newest primary that it has met",
                static_cast<double>(raw(newest_epoch_)));
  visitor.counter("memory_evictions_total", "Cold pages given up for lack of room", cache_.evictions());
  visitor.counter("memory_requests_total", "Batches of operations served", requests_);
  visitor.counter("memory_fenced_requests_total", "Requests from a deposed primary", fenced_requests_);
  visitor.counter("memory_operations_total", "Operations on pages", operations_done_, {{"outcome", "done"}});
  visitor.counter("memory_operations_total", "Operations on pages", operations_refused_,
                  {{"outcome", "refused"}});
  visitor.gauge("memory_awaited_pages", "Pages on their way here from other nodes",
                static_cast<double>(awaited_.size()));
  visitor.counter("memory_deliveries_total", "Pages from other nodes", deliveries_taken_,
                  {{"outcome", "taken"}});
  visitor.counter("memory_deliveries_total", "Pages from other nodes", deliveries_ignored_,
                  {{"outcome", "ignored"}});
}

}  // namespace spillway::memory
