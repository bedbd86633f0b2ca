#include "memory/node.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "log/protocol/encoding.h"

namespace spillway::memory {
namespace {

using namespace std::chrono_literals;

// A live primary pings far more often. This only clears away the connections of vanished ones.
constexpr io::Duration idle_limit = 60s;
// Each freeze or cut leaves a connection behind until then, with megabytes of buffers.
constexpr size_t most_primaries = 2;
// An epoch whose primary has been silent for this long fences nobody any more. Otherwise one hello with too
// high an epoch would keep the real primary out until this node is restarted. Forgetting is as safe as a
// restart is.
constexpr io::Duration fence_time_limit = 10s;
constexpr io::Duration longest_pause_of_an_owner = 2s;
// A fetch waits behind no more than this of background work, which is some 50 us.
constexpr size_t pages_between_yields = 4;
// In a virtual machine, one thread may get fresh memory for only 15,000 pages a second.
constexpr size_t pieces_populated_at_once = 3;

}  // namespace

Result<std::unique_ptr<Node>> Node::start(io::Environment& environment, const NodeOptions& options) {
  const uint64_t capacity_pages = options.capacity_bytes / page::page_bytes;
  if (capacity_pages == 0 || options.capacity_bytes > 32 * TiB) {
    return error(Code::invalid_argument, "a memory node's capacity must be from 16 KiB to 32 TiB, not {}",
                 format_size(options.capacity_bytes));
  }
  // Out of the 10% and 32 MiB that it may take beyond its capacity.
  const size_t stranger_bytes = 4 * MiB + options.capacity_bytes / 32;
  ASSIGN_OR_RETURN(auto server,
                   io::ChannelServer::listen(environment, options.listen, options.cluster, stranger_bytes));
  auto segment = options.open_segment ? options.open_segment(SegmentLayout(capacity_pages).bytes) : nullptr;
  return std::unique_ptr<Node>(new Node(environment, options, std::move(segment), std::move(server)));
}

Node::Node(io::Environment& environment, const NodeOptions& options, std::shared_ptr<Segment> segment,
           std::unique_ptr<io::ChannelServer> server)
    : service_(Incarnation{environment.random()}, options.capacity_bytes / page::page_bytes,
               std::move(segment)),
      sender_(environment, options.cluster,
              [this](auto pages, io::Deadline, auto& images) { return read_images(pages, images); }),
      server_(std::move(server)),
      tasks_(environment) {
  if (const uint64_t kept = service_.occupancy().held_pages; kept > 0)
    spdlog::info("going on with {} pages that were kept", kept);
  server_->serve_on(
      /*worker=*/0, io::Service::memory, [this](io::Channel& channel) { serve_primary(channel); },
      channel_limits);
  server_->serve(
      io::Service::delivery, [this](io::Channel& source) { take_deliveries(source).ignore(); },
      page::transfer_channel_limits);
  sender_.serve(*server_, io::Service::transfer_from_memory, /*worker=*/0);
  tasks_.spawn([this] { release_empty_slots(); });
  tasks_.spawn([this, &environment] { populate_ahead_of_deliveries(environment); });
}

void Node::serve_primary(io::Channel& channel) {
  const Status ending = serve_requests(channel);
  if (!channel.is_open() || ending.is(Code::cancelled)) return;
  spdlog::warn("hanging up on {}: {}", channel.peer(), ending);
  channel.try_send({.type = io::type_of(MessageKind::refusal), .payload = ending.message()});
}

Result<Node::Primary> Node::greet(io::Channel& channel) {
  ASSIGN_OR_RETURN(const io::Message message, channel.receive(io::after(idle_limit)));
  const bool is_guest = message.type == io::type_of(MessageKind::guest_hello);
  ASSIGN_OR_RETURN(const Hello hello,
                   read_greeting<Hello>(message, is_guest ? MessageKind::guest_hello : MessageKind::hello));
  log::Lineage lineage;
  Decoder attached(message.attachment);
  if (!attached.at_end()) log::encoding::read(attached, lineage);
  RETURN_IF_ERROR(attached.finish("lineage of a primary"));
  const std::lock_guard lock(latch_);
  if (is_guest) {
    ASSIGN_OR_RETURN(const Welcome welcome, service_.greet_guest(hello));
    channel.try_send({.type = io::type_of(MessageKind::welcome), .payload = bytes_of(welcome)});
    return Primary{hello.epoch, lineage.current(), is_guest};
  }
  if (io::now() - std::max(last_served_, started_) > fence_time_limit) service_.forget_epoch();
  ASSIGN_OR_RETURN(const Welcome welcome, service_.greet(hello, lineage));
  last_served_ = io::now();
  channel.try_send({.type = io::type_of(MessageKind::welcome), .payload = bytes_of(welcome)});
  return Primary{hello.epoch, lineage.current()};
}

Status Node::serve_requests(io::Channel& channel) {
  ASSIGN_OR_RETURN(const Primary primary, greet(channel));
  if (!primary.is_guest) primaries_.push_back(&channel);
  const absl::Cleanup leave = [&] { std::erase(primaries_, &channel); };
  if (primaries_.size() > most_primaries) primaries_[primaries_.size() - most_primaries - 1]->close();
  Reply reply;
  while (true) {
    const io::Deadline deadline = io::after(idle_limit);
    ASSIGN_OR_RETURN(const io::Message message, channel.receive(deadline));
    if (message.type != io::type_of(MessageKind::request)) {
      return error(Code::invalid_argument, "a memory node takes no message of type {}", message.type);
    }
    if (const std::lock_guard lock(latch_); primary.is_guest) {
      RETURN_IF_ERROR(service_.serve_guest(message.payload, reply, primary.timeline));
    } else {
      RETURN_IF_ERROR(service_.serve(primary.epoch, message.payload, reply, primary.timeline));
      last_served_ = io::now();
    }
    RETURN_IF_ERROR(channel.send({io::type_of(MessageKind::reply), reply.payload, reply.copies}, deadline));
  }
}

Status Node::take_deliveries(io::Channel& source) {
  using page::TransferMessage;
  for (size_t count = 1;; ++count) {
    ASSIGN_OR_RETURN(const io::Message message, source.receive(io::after(idle_limit)));
    if (message.type == io::type_of(TransferMessage::end_of_batch)) {
      RETURN_IF_ERROR(source.send({io::type_of(TransferMessage::receipt)}, io::after(idle_limit)));
      continue;
    }
    Decoder in(message.payload);
    const auto delivery = in.get<page::Delivery>();
    if (message.type != io::type_of(TransferMessage::page)) in.fail();
    RETURN_IF_ERROR(in.finish("delivery of a page"));
    {
      const std::lock_guard lock(latch_);
      // Hanging up fails the source's order, so that the primary turns to another source.
      RETURN_IF_ERROR(service_.take_delivery(delivery, message.attachment));
    }
    has_delivery_.wake();
    give_way_to_fetches(count);
  }
}

Status Node::read_images(std::span<const page::WantedPage> pages, page::Images& images) {
  for (size_t i = 0; i < pages.size(); ++i) {
    give_way_to_fetches(i);
    const std::lock_guard lock(latch_);
    if (!service_.write_image(pages[i].id, images.add(service_.origin()))) images.remove_last();
  }
  return {};
}

void Node::release_empty_slots() {
  const auto release_one = [this] {
    const std::lock_guard lock(latch_);
    return service_.release_a_slot();
  };
  while (io::sleep_for(1s).ok()) {
    for (size_t count = 1; !io::is_cancelled() && release_one(); ++count) {
      give_way_to_fetches(count);
    }
  }
}

// In a virtual machine, the first touch of its slot was over half of what a delivered page cost the one
// worker, which also serves the fetches (journal/repair-at-full-speed.md).
void Node::populate_ahead_of_deliveries(io::Environment& environment) {
  const auto next_piece = [this] {
    const std::lock_guard lock(latch_);
    return service_.take_memory_to_populate();
  };
  // Unbounded: it waits for work.
  while (has_delivery_.wait(io::no_deadline).ok()) {
    has_delivery_.reset();
    io::TaskGroup pieces(environment);
    for (size_t lane = 0; lane < pieces_populated_at_once; ++lane) {
      std::span<char> piece = next_piece();
      if (piece.empty()) break;
      pieces.spawn([&, piece]() mutable {
        for (; !piece.empty() && !io::is_cancelled(); piece = next_piece()) environment.populate(piece);
      });
    }
    pieces.join();
  }
}

// Yielding alone would put a few pages from each of 27 stores into every turn of the worker.
void Node::give_way_to_fetches(size_t pages_done) {
  if (pages_done % pages_between_yields != 0) return;
  const std::lock_guard one_at_a_time(background_turn_);
  io::yield();
}

void Node::hand_over() {
  std::unique_lock lock(latch_);
  service_.announce_leaving();
  const bool has_owner = io::now() - last_served_ < longest_pause_of_an_owner;
  lock.unlock();
  if (!has_owner) return;
  uint64_t fewest = occupancy().held_pages;
  spdlog::info("handing {} pages over to the other memory nodes", fewest);
  // The owner first walks its directory, which takes longer the more pages there are.
  const io::Duration patience = longest_pause_of_an_owner + io::Duration(2us) * fewest;
  uint64_t sent = sender_.pages_sent();
  for (io::Deadline deadline = io::after(patience); fewest > 0 && io::now() < deadline;) {
    if (!io::sleep_for(20ms).ok()) return;
    const uint64_t held = occupancy().held_pages;
    // Only transfers count. Evictions take pages away too, also when the others are full, but only by chance.
    if (held < fewest && std::exchange(sent, sender_.pages_sent()) != sender_.pages_sent())
      deadline = io::after(patience);
    fewest = std::min(fewest, held);
  }
  if (fewest > 0) spdlog::warn("{} pages were not handed over, and will come from storage", fewest);
}

Occupancy Node::occupancy() const {
  const std::lock_guard lock(latch_);
  return service_.occupancy();
}

void Node::report(MetricsVisitor& visitor) const {
  const std::lock_guard lock(latch_);
  service_.report(visitor);
  visitor.counter("memory_pages_transferred_total", "Pages sent to other memory nodes", sender_.pages_sent());
}

}  // namespace spillway::memory
