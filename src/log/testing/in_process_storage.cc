#include "log/testing/in_process_storage.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "page/apply.h"

namespace spillway::log {

InProcessStorage::InProcessStorage(io::Environment& environment, size_t tail_capacity_bytes)
    : environment_(environment) {
  start(Lsn{sizeof(page::GroupHeader)}, tail_capacity_bytes);
}

void InProcessStorage::start(Lsn position, size_t tail_capacity_bytes) {
  tail_ = std::make_unique<Tail>(position, tail_capacity_bytes);
  tail_->extend_lease(lease_end_);
  resume();
  follower_ = std::make_unique<io::TaskGroup>(environment_);
  follower_->spawn([this] { follow_tail(); });
}

void InProcessStorage::restart() {
  follower_.reset();
  start(tail_->durable(), tail_->capacity_bytes());
}

void InProcessStorage::follow_tail() {
  std::string groups;
  while (tail_->wait_for_appends_after(tail_->durable(), io::no_deadline).ok() &&
         running_.wait(io::no_deadline).ok()) {
    const Lsn from = tail_->durable();
    groups.resize(tail_->end() - from);
    CHECK(tail_->read(from, groups));
    page::RecordReader reader(groups, from);
    while (std::optional<page::Record> record = reader.next()) {
      // No record applies with this payload: it is too long even for a fence.
      static const std::string garbage(page::max_key_bytes + 1, '\xff');
      if (is_spoiled_ && is_spoiled_(*record)) record->payload = garbage;
      const std::lock_guard guard(latch_);
      if (expects_bad_redo_) {
        page::Page& page = pages_[record->page];
        page::apply_or_quarantine(*record, page).ignore();
        if (const std::optional<page::Doubt> doubt = page::Doubt::of(page)) doubts_.push_back(*doubt);
      } else {
        CHECK_OK(page::apply(*record, pages_[record->page]));
      }
      if (page::frees_page(record->kind)) pages_.erase(record->page);
    }
    CHECK_OK(reader.status());
    tail_->advance_durable(from + groups.size());
    io::yield();
  }
}

std::vector<PageId> InProcessStorage::quarantined_pages() {
  std::vector<PageId> ids;
  const std::lock_guard guard(latch_);
  for (const auto& [id, page] : pages_) {
    if (page.is_quarantined()) ids.push_back(id);
  }
  return ids;
}

void InProcessStorage::serve_transfers(const io::Address& listen, ClusterId cluster) {
  sender_ = std::make_unique<page::PageSender>(
      environment_, cluster,
      [this](auto pages, io::Deadline, auto& images) { return read_images(pages, images); });
  auto server = io::ChannelServer::listen(environment_, listen, cluster);
  CHECK(server.ok());
  server_ = *std::move(server);
  sender_->serve(*server_, io::Service::transfer_from_store, /*worker=*/0);
}

page::PageSource::Location InProcessStorage::locate(PageId) {
  return {server_ ? std::vector{server_->address()} : std::vector<io::Address>(), PageId{UINT64_MAX}};
}

Status InProcessStorage::read_images(std::span<const page::WantedPage> pages, page::Images& images) {
  for (const page::WantedPage& wanted : pages) {
    const std::lock_guard guard(latch_);
    const auto found = pages_.find(wanted.id);
    if (found == pages_.end()) continue;
    CHECK(found->second.lsn() >= wanted.at_least);  // R1.
    found->second.write_image(images.add({}));
    pages_read_.add();
  }
  return io::sleep_for(transfer_delay_);
}

double InProcessStorage::overlap_of_reads(const std::function<void()>& work) {
  const uint64_t reads_before = pages_read();
  const io::Instant start = io::now();
  read_time_ = std::chrono::milliseconds(10);
  work();
  const std::chrono::duration<double> one_read = std::exchange(read_time_, {});
  return static_cast<double>(pages_read() - reads_before) * one_read / (io::now() - start);
}

Status InProcessStorage::reach_stores(io::Deadline deadline) const {
  if (!are_stores_silent_) return {};
  RETURN_IF_ERROR(io::sleep_until(std::min(deadline, io::after(std::chrono::seconds(4)))));
  return error(Code::unavailable, "no storage node can be reached");
}

Status InProcessStorage::read(PageId id, Lsn version, page::Page& out, page::ReadPriority,
                              io::Deadline deadline) {
  RETURN_IF_ERROR(reach_stores(deadline));
  if (read_time_ > io::Duration::zero()) RETURN_IF_ERROR(io::sleep_for(read_time_));
  CHECK(version < tail_->durable());
  io::yield();  // As a real read would, so that other tasks get in between.
  std::unique_lock lock(latch_);
  const auto found = pages_.find(id);
  if (found == pages_.end()) return error(Code::not_found, "page {} was never written", id);
  if (found->second.lsn() > version) {
    return error(Code::conflict, "page {} has changed since {}", id, version);
  }
  pages_read_.add();
  out = found->second;
  lock.unlock();
  if (answer_delay_ > io::Duration::zero()) RETURN_IF_ERROR(io::sleep_for(answer_delay_));
  if (forger_) forger_(out);
  out.seal();
  return out.verify(id, version);
}

Status InProcessStorage::read_as_stored(PageId id, Lsn, page::Page& out, io::Deadline) {
  const std::lock_guard guard(latch_);
  const auto found = pages_.find(id);
  if (found == pages_.end()) return error(Code::not_found, "page {} was never written", id);
  out = found->second;
  return {};
}

Status InProcessStorage::read_versions(PageId first, Lsn, std::span<Lsn> out, io::Deadline deadline) {
  RETURN_IF_ERROR(reach_stores(deadline));
  io::yield();
  const std::lock_guard guard(latch_);
  for (size_t i = 0; i < out.size(); ++i) {
    const auto found = pages_.find(first + i);
    out[i] = found == pages_.end() ? no_lsn : found->second.lsn();
  }
  return {};
}

Status InProcessStorage::read_doubts(page::StoreChoice, page::RecordDoubts record) {
  std::unique_lock lock(latch_);
  const std::vector<page::Doubt> found = doubts_;
  lock.unlock();
  if (!found.empty()) RETURN_IF_ERROR(record(found));
  lock.lock();
  std::erase_if(doubts_, [&](const page::Doubt& doubt) { return std::ranges::count(found, doubt) > 0; });
  return {};
}

void InProcessStorage::read_outlines(const page::OutlineQuery& query) {
  CHECK(query.position <= tail_->durable());
  for (const page::PageRange& range : query.ranges) {
    std::vector<page::LeafOutline> outlines(range.size());
    std::unique_lock lock(latch_);
    for (auto page = pages_.lower_bound(range.first); page != pages_.lower_bound(range.end); ++page) {
      outlines[raw(page->first) - raw(range.first)] = page::LeafOutline::of(page->second);
    }
    lock.unlock();
    io::yield();  // So that they are out of date when they arrive.
    query.take(range.first, outlines);
  }
}

}  // namespace spillway::log
