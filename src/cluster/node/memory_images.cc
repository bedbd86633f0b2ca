#include "cluster/node/memory_images.h"

#include <algorithm>

#include "memory/protocol.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;
using memory::MessageKind;

constexpr io::Duration fetch_limit = 250ms;
constexpr io::Duration roster_interval = 2s;
// A memory node hangs up after a minute of silence.
constexpr io::Duration idle_limit = 30s;
// The primary's fetches wait while a node serves one request.
constexpr size_t pages_per_request = 16;

}  // namespace

MemoryImages::MemoryImages(io::Environment& environment, const NodeSettings& settings)
    : environment_(environment),
      cluster_(settings.cluster),
      registry_(environment, settings.etcd, settings.cluster),
      tasks_(environment) {
  tasks_.spawn([this] { follow_roster(); });
}

void MemoryImages::follow_roster() {
  while (io::sleep_for(roster_interval).ok()) {
    const Result<Roster> roster = registry_.read_roster();
    if (!roster.ok() || roster->memory_members() == homes()->members) continue;
    auto next = std::make_shared<Homes>();
    next->members = roster->memory_members();
    std::vector<memory::Placement::Candidate> candidates;
    for (const memory::Member& member : next->members) {
      candidates.push_back({static_cast<memory::NodeSlot>(candidates.size() + 1), member.name,
                            member.draining ? 0 : member.capacity_bytes});
    }
    next->placement.rebuild(candidates);
    const std::lock_guard lock(homes_mutex_);
    homes_ = std::move(next);
  }
}

std::shared_ptr<const MemoryImages::Homes> MemoryImages::homes() const {
  const std::lock_guard lock(homes_mutex_);
  return homes_;
}

void MemoryImages::fetch(std::span<storage::WantedImage> wanted) {
  const std::shared_ptr<const Homes> known = homes();
  std::vector<std::vector<storage::WantedImage*>> errands(known->members.size());
  for (storage::WantedImage& image : wanted) {
    const memory::NodeSlot home = known->placement.preferences(image.page).front();
    if (home != memory::no_node) errands[raw(home) - 1].push_back(&image);
  }
  const io::Deadline deadline = io::after(fetch_limit);
  io::TaskGroup fetches(environment_);
  for (size_t node = 0; node < errands.size(); ++node) {
    if (errands[node].empty()) continue;
    fetches.spawn([&, node] {
      if (!fetch_from(known->members[node].address, errands[node], deadline).ok()) failures_.add();
    });
  }
  fetches.join();
}

Result<std::unique_ptr<io::Channel>> MemoryImages::channel_to(const io::Address& address,
                                                              io::Deadline deadline) {
  for (auto idle = std::ranges::find(idle_, address, &IdleChannel::address); idle != idle_.end();
       idle = std::ranges::find(idle_, address, &IdleChannel::address)) {
    IdleChannel taken = std::move(*idle);
    idle_.erase(idle);
    if (io::now() - taken.since < idle_limit) return std::move(taken.channel);
  }
  ASSIGN_OR_RETURN(auto channel, io::Channel::connect(environment_, address, cluster_, io::Service::memory,
                                                      deadline, memory::channel_limits));
  const memory::Hello hello{.epoch = memory::reader_epoch};
  RETURN_IF_ERROR(channel->send({io::type_of(MessageKind::hello), bytes_of(hello)}, deadline));
  ASSIGN_OR_RETURN(const io::Message message, channel->receive(deadline));
  RETURN_IF_ERROR(memory::read_greeting<memory::Welcome>(message, MessageKind::welcome).status());
  return channel;
}

Status MemoryImages::fetch_from(const io::Address& address, Errands errands, io::Deadline deadline) {
  ASSIGN_OR_RETURN(auto channel, channel_to(address, deadline));
  const auto scratch = std::make_unique<page::Page>();
  while (!errands.empty()) {
    const size_t count = std::min(errands.size(), pages_per_request);
    RETURN_IF_ERROR(exchange(*channel, errands.first(count), *scratch, deadline));
    errands = errands.subspan(count);
  }
  idle_.push_back({address, std::move(channel), io::now()});
  return {};
}

Status MemoryImages::exchange(io::Channel& channel, Errands errands, page::Page& scratch,
                              io::Deadline deadline) {
  std::string request;
  for (const storage::WantedImage* wanted : errands) {
    memory::write_operation(request, {memory::Action::fetch, wanted->page, wanted->version});
  }
  RETURN_IF_ERROR(channel.send({io::type_of(MessageKind::request), request}, deadline));
  ASSIGN_OR_RETURN(const io::Message reply, channel.receive(deadline));
  if (reply.type != io::type_of(MessageKind::reply)) return error(Code::not_permitted, "it refused");
  network_bytes_.add(request.size() + reply.payload.size() + reply.attachment.size());

  size_t answered = 0;
  const auto take = [&](const memory::Operation& fetch, memory::Outcome outcome, Bytes copy) {
    storage::WantedImage& wanted = *errands[answered++];
    if (outcome != memory::Outcome::done || !memory::read_copy(fetch, copy, scratch)) return;
    if (scratch.lsn() > wanted.version) {
      newer_copies_.add();
    } else if (scratch.expect(wanted.page, wanted.version).ok()) {  // I1.
      scratch.write_image(wanted.image);
    }
  };
  return memory::read_reply(request, reply, take).status();
}

void MemoryImages::report(MetricsVisitor& visitor) const {
  visitor.counter("store_image_network_bytes_total", "Bytes that the flusher exchanged with memory nodes.",
                  network_bytes_.value());
  visitor.counter("store_images_too_new_total", "Copies that had changed again since the flush began.",
                  newer_copies_.value());
  visitor.counter("store_image_fetch_failures_total", "Times that a memory node failed the flusher.",
                  failures_.value());
}

}  // namespace spillway::cluster
