#include "memory/service.h"

#include "page/apply.h"

namespace spillway::memory {

Result<Welcome> Service::greet(const Hello& hello) {
  if (hello.version != protocol_version) {
    return error(Code::invalid_argument, "the primary speaks version {} of the memory protocol; expected {}",
                 hello.version, protocol_version);
  }
  RETURN_IF_ERROR(check_epoch(hello.epoch));
  newest_epoch_ = hello.epoch;
  return Welcome{incarnation_, occupancy()};
}

Status Service::check_epoch(Epoch epoch) {
  if (epoch >= newest_epoch_) return {};
  ++fenced_requests_;
  return error(Code::fenced, "a primary of epoch {} has been replaced by one of epoch {}", epoch,
               newest_epoch_);
}

Status Service::serve(Epoch epoch, Bytes request, Reply& reply) {
  RETURN_IF_ERROR(check_epoch(epoch));
  ++requests_;
  reply.payload.assign(sizeof(Occupancy), '\0');
  reply.copies.clear();
  Decoder in(request);
  size_t fetches = 0;
  while (const std::optional<Operation> operation = read_operation(in)) {
    if (operation->action == Action::fetch && ++fetches > max_fetches_per_request) {
      return error(Code::too_large, "a request has more than {} fetches", max_fetches_per_request);
    }
    const size_t copies_before = reply.copies.size();
    const Outcome outcome = perform(*operation, reply.copies);
    ++(outcome == Outcome::done ? operations_done_ : operations_refused_);
    const auto copy_size = static_cast<uint16_t>(reply.copies.size() - copies_before);
    Encoder(reply.payload).put(Answer{.outcome = outcome, .copy_size = copy_size});
  }
  store(reply.payload.data(), occupancy());
  return in.finish("request to a memory node");
}

Outcome Service::perform(const Operation& operation, std::string& copies) {
  switch (operation.action) {
    case Action::fetch:
    case Action::probe:
      return fetch(operation, copies);
    case Action::park:
      return park(operation);
    case Action::apply:
      return apply(operation);
    case Action::drop:
      return drop(operation);
  }
  return Outcome::damaged;
}

Outcome Service::fetch(const Operation& operation, std::string& copies) {
  const page::Page* copy = cache_.find(operation.page);
  if (copy == nullptr) return Outcome::absent;
  if (copy->lsn() < operation.version) return Outcome::other_version;
  if (operation.action == Action::probe) return Outcome::done;
  const std::optional<page::KeySpan> keys = read_keys(operation.body);
  // The primary cannot check a slice against the page's checksum, so that is done here (R2).
  if (keys && !copy->verify().ok()) {
    cache_.erase(operation.page);
    return Outcome::damaged;
  }
  if (!keys || !copy->write_slice_image(*keys, copies)) copies.append(copy->bytes());
  return Outcome::done;
}

// The channel has checked the bytes, and the primary will verify them when it takes them back.
Outcome Service::park(const Operation& operation) {
  if (operation.body.size() != page::page_bytes) return Outcome::damaged;
  page::Page* copy = cache_.find(operation.page);
  if (copy != nullptr && copy->lsn() > operation.version) return Outcome::other_version;
  if (copy == nullptr) copy = &cache_.insert(operation.page);
  copy_bytes(copy->data(), operation.body);
  return Outcome::done;
}

Outcome Service::apply(const Operation& operation) {
  Decoder in(operation.body);
  const std::optional<page::Record> record = page::read_record(in, operation.version);
  if (!record || record->page != operation.page) return Outcome::damaged;
  page::Page* copy = cache_.find(operation.page);
  if (copy != nullptr && copy->lsn() >= record->lsn) return Outcome::other_version;
  const bool is_format = record->kind == page::RecordKind::format;
  if (copy == nullptr && !is_format) return Outcome::absent;
  if (copy == nullptr) copy = &cache_.insert(operation.page);
  // A new seal must not vouch for old damage.
  if ((is_format || copy->verify().ok()) && page::apply(*record, *copy).ok()) {
    copy->seal();
    return Outcome::done;
  }
  cache_.erase(operation.page);
  return Outcome::damaged;
}

Outcome Service::drop(const Operation& operation) {
  const page::Page* copy = cache_.find(operation.page);
  if (copy != nullptr && copy->lsn() > operation.version) return Outcome::other_version;
  cache_.erase(operation.page);
  return Outcome::done;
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
}

}  // namespace spillway::memory
