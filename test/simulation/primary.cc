#include "primary.h"

#include <absl/cleanup/cleanup.h>

#include <charconv>
#include <set>

#include "log/vacancy.h"
#include "page/group_builder.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

// Every commit changes this page, so that it names the last one.
constexpr PageId head_page{0};
constexpr Bytes key = "row";

Result<std::string> read_value(storage::PageClient& pages, PageId id, Lsn version, io::Deadline deadline) {
  const auto page = std::make_unique<page::Page>();
  RETURN_IF_ERROR(pages.read(id, version, *page, page::ReadPriority::demand, deadline));
  return std::string(page->find(key).value_or("no row"));
}

}  // namespace

Primary::Primary(io::Machine& machine, log::WriterOptions options, History& history)
    : machine_(machine), options_(std::move(options)), history_(history), random_(machine.random()) {}

void Primary::start() {
  machine_.start([this] {
    while (io::sleep_for(random_.between(1ms, 60ms)).ok()) {
      const Result<log::Poll> poll =
          usurps_ ? log::Poll{.tenancy = log::Tenancy::vacant}
                  : log::poll_keepers(machine_, options_.cluster, options_.nodes, io::after(500ms));
      if (poll.ok() && poll->tenancy == log::Tenancy::vacant) lead().ignore();
      usurps_ = usurps_ && random_.chance(0.5);
    }
  });
}

Status Primary::lead() {
  ASSIGN_OR_RETURN(const std::unique_ptr<log::Writer> writer,
                   log::Writer::take_over(machine_, options_, io::after(10s)));
  log::Tail& tail = writer->tail();
  storage::PageClient pages(machine_, options_.cluster, writer->nodes(), writer->lineage());
  const absl::Cleanup stop_balancing = [this] { balancer_.reset(); };
  if (balances_) {
    const storage::BalancerOptions hasty{options_.cluster, /*interval=*/50ms, /*away_after=*/200ms,
                                         /*lost_after=*/700ms};
    balancer_.emplace(machine_, hasty, *writer, pages);
  }
  ASSIGN_OR_RETURN(head_, recover(tail, pages));

  io::TaskGroup tasks(machine_);
  tasks.spawn([&] { write_continually(tail); });
  tasks.spawn([&] { acknowledge_continually(tail); });
  tasks.spawn([&] { read_continually(tail, pages); });
  tasks.spawn([&] { administer(*writer, pages); });
  writer_ = writer.get();
  Status ended = writer->wait_until_fenced(io::no_deadline);
  writer_ = nullptr;
  return ended;
}

Result<CommitId> Primary::recover(log::Tail& tail, storage::PageClient& pages) {
  const CommitId shown_before = history_.latest_shown();
  const io::Deadline deadline = io::after(5s);
  std::array<Lsn, page_count> versions{};
  RETURN_IF_ERROR(pages.read_versions(head_page, tail.start(), versions, deadline));
  CommitId head = 0;
  if (versions[0] != no_lsn) {
    ASSIGN_OR_RETURN(const std::string value, read_value(pages, head_page, versions[0], deadline));
    std::from_chars(value.data(), value.data() + value.size(), head);
  }
  RETURN_IF_ERROR(tail.confirm(tail.start(), deadline));

  history_.check_read(head, shown_before);
  for (size_t page = 0; page < page_count; ++page) {
    if (versions[page] == history_.at(head).pages[page].version) continue;
    history_.violate(
        fmt::format("page {} has version {}, which is not that after commit {}", page, versions[page], head));
  }
  return head;
}

Status Primary::append_commit(log::Tail& tail) {
  ASSIGN_OR_RETURN(log::Tail::Reservation reservation, tail.reserve(4 * KiB, io::after(5s)));
  const CommitId id = history_.next_id();
  Commit commit = history_.at(head_);
  commit.parent = head_;

  page::GroupBuilder builder;
  for (const PageId page :
       std::set{head_page, PageId{random_.below(page_count)}, PageId{random_.below(page_count)}}) {
    const Commit::PageState& state = commit.pages[raw(page)];
    if (state.version == no_lsn || random_.chance(0.02)) {
      builder.begin_format(page, {});
      builder.add_entry({key, value_of(id, page)});
    } else {
      builder.begin_change(page, state.version, RootId{});
      builder.update(key, value_of(state.written_by, page), value_of(id, page));
    }
  }
  const Bytes group = builder.finish();
  const Lsn start = tail.append(reservation, group);
  commit.end = start + group.size();
  page::RecordReader records(group, start);
  while (const std::optional<page::Record> record = records.next()) {
    commit.pages[raw(record->page)] = {record->lsn, id};
  }
  history_.add(commit);
  head_ = id;
  return {};
}

CommitId Primary::durable_commit(const log::Tail& tail) const {
  CommitId id = head_;
  while (history_.at(id).end > tail.durable()) id = history_.at(id).parent;
  return id;
}

void Primary::write_continually(log::Tail& tail) {
  while (io::sleep_for(random_.between(0ms, random_.chance(0.5) ? 1ms : 40ms)).ok()) {
    for (uint64_t burst = 1 + random_.below(6); burst > 0 && writes_; --burst) append_commit(tail).ignore();
  }
}

void Primary::acknowledge_continually(log::Tail& tail) {
  while (tail.wait_durable(tail.durable() + 1, io::no_deadline).ok()) history_.show(durable_commit(tail));
}

void Primary::read_continually(log::Tail& tail, storage::PageClient& pages) {
  while (io::sleep_for(random_.between(1ms, 30ms)).ok()) {
    const CommitId shown_before = history_.latest_shown();
    const CommitId snapshot = durable_commit(tail);
    if (tail.confirm(history_.at(snapshot).end, io::after(50ms)).ok()) {
      history_.check_read(snapshot, shown_before);
    }
    if (!random_.chance(0.3)) continue;
    const PageId page{random_.below(page_count)};
    check_page(pages, page, history_.at(snapshot).pages[raw(page)], io::after(20ms)).ignore();
  }
}

Status Primary::check_page(storage::PageClient& pages, PageId id, Commit::PageState state,
                           io::Deadline deadline) {
  if (state.version == no_lsn) return {};
  ASSIGN_OR_RETURN(const std::string value, read_value(pages, id, state.version, deadline));
  if (value != value_of(state.written_by, id)) {
    history_.violate(fmt::format("page {} at version {} is not what commit {} wrote", id, state.version,
                                 state.written_by));
  }
  return {};
}

void Primary::administer(log::Writer& writer, storage::PageClient& pages) {
  while (io::sleep_for(100ms).ok()) {
    pages.set_nodes(writer.nodes());
    if (draining_) balancer_->drain(*std::exchange(draining_, std::nullopt), io::now()).ignore();
    if (!replacement_) continue;
    const auto [leaving, joining] = *replacement_;
    if (!balancer_) writer.permit_removal(leaving);
    if (writer.replace_node(leaving, joining, io::after(1s)).ok()) replacement_.reset();
  }
}

Status Primary::check_node(const io::Address& node, io::Deadline deadline) {
  std::vector<PageId> all;
  while (all.size() < page_count) all.push_back(PageId{all.size()});
  return check_pages(node, all, deadline);
}

Status Primary::check_pages(const io::Address& node, const std::vector<PageId>& ids, io::Deadline deadline) {
  return machine_.run([&]() -> Status {
    storage::PageClient pages(machine_, options_.cluster, {node});
    for (const PageId page : ids) {
      const Commit::PageState state = history_.at(history_.latest_shown()).pages[raw(page)];
      RETURN_IF_ERROR(check_page(pages, page, state, deadline));
    }
    return {};
  });
}

}  // namespace spillway::simulation
