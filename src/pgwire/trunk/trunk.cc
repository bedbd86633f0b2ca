#include "pgwire/trunk/trunk.h"

#include <algorithm>
#include <mutex>

#include "io/tasks/task.h"
#include "spillway/database.h"

namespace spillway::pgwire::trunk {
namespace {

constexpr size_t max_host_bytes = 255;
constexpr size_t max_hash_bytes = 64;
constexpr io::Duration time_to_load_stops = std::chrono::seconds(4);
// A gateway resumes a thousand idle sessions of a trunk each second. It says nothing of clients that have left.
constexpr io::Duration time_to_resume_all = std::chrono::seconds(15);
constexpr io::Duration between_looks = std::chrono::milliseconds(1);

// It goes into the log and into pg_stat_activity.
bool is_host(Bytes text) {
  return !text.empty() && text.size() <= max_host_bytes &&
         std::ranges::all_of(text, [](char byte) { return byte > ' ' && byte <= '~'; });
}

}  // namespace

Status Trunk::run(io::WorkerSet& workers, std::shared_ptr<Trunk> predecessor,
                  absl::FunctionRef<void()> release) {
  Status reason = serve(workers, predecessor.get());
  close();
  outbox_.close();
  term_.sessions.absent().list_until(name(), end_of_absence());
  for (const auto& [id, stream] : streams_) stream->detach();
  std::unique_lock lock(latch_);
  channel_ = nullptr;
  lock.unlock();
  release();
  // Unbounded: the sessions have been terminated, and their waits for the log have deadlines. If the task is
  // cancelled, the term has ended, and no successor comes.
  if (predecessor) predecessor->has_ended_.wait(io::no_deadline).ignore();
  session_ended_.wait_until(io::no_deadline, [this] { return sessions_ == 0; })
      .ignore();  // Unbounded: likewise.
  outcomes_.reset();
  if (!io::is_cancelled()) has_ended_.set();
  return reason;
}

Status Trunk::serve(io::WorkerSet& workers, const Trunk* predecessor) {
  io::TaskGroup sender(workers);
  sender.spawn([this] {
    outbox_.run(*channel_, [this] {
      for (const auto& [id, stream] : streams_) stream->note_room();
    });
  });
  while (predecessor != nullptr &&
         !predecessor->has_ended_.wait(io::after(heartbeat_interval)).ok()) {  // TR1.
    if (io::is_cancelled() || !channel_->is_open()) return {Code::unavailable, "the channel was closed"};
  }
  term_.sessions.stops().ask_for_load();
  ASSIGN_OR_RETURN(outcomes_, term_.outcomes.hold(name()));
  RETURN_IF_ERROR(term_.sessions.stops().await_load(io::after(time_to_load_stops)));
  term_.sessions.absent().list_until(name(), end_of_absence());
  outbox_.put(Welcome{.epoch = term_.engine.database().epoch(),
                      .workers = static_cast<uint16_t>(workers.worker_count())});
  while (true) {
    outbox_.note_sign_of_life();
    ASSIGN_OR_RETURN(const io::Message message, channel_->receive(io::recent_time() + longest_silence));
    if (message.type == stranded_message) continue;  // It has crossed the Welcome.
    if (message.type != batch_message) return {Code::invalid_argument, "it has sent an unknown message"};
    RETURN_IF_ERROR(take_batch(message.payload));
  }
}

io::Instant Trunk::end_of_absence() const {
  return io::after(is_open() ? time_to_resume_all : txn::Outcomes::time_to_keep);
}

Status Trunk::take_batch(Bytes batch) {
  for (Decoder in(batch); !in.at_end();) {
    const std::optional<GatewayFrame> frame = take_gateway_frame(in);
    if (!frame) return {Code::invalid_argument, "it has sent a malformed frame"};
    if (!std::visit([this](const auto& content) { return take(content); }, *frame))
      return error(Code::invalid_argument, "it has sent a frame of kind {} against the protocol",
                   frame->index());
  }
  return {};
}

std::unique_ptr<Stream> Trunk::add_stream(StreamId id, uint64_t replied, uint64_t reply_limit) {
  auto stream = std::make_unique<Stream>(shared_from_this(), id, replied, reply_limit);
  stream->origin.leg.gateway_host = gateway_address_.host;
  streams_.emplace(id, stream.get());
  stream_count_ = streams_.size();
  return stream;
}

void Trunk::forget(StreamId id) {
  streams_.erase(id);
  stream_count_ = streams_.size();
}

// While it drains, new streams get no answer. The gateway takes them to the successor.
bool Trunk::take(const Open& open) {
  if (!is_free(open.stream) || !is_host(open.host) || open.certificate_hash.size() > max_hash_bytes)
    return false;
  if (is_draining_) return true;
  std::unique_ptr<Stream> stream = add_stream(open.stream, 0, open.reply_limit);
  Origin& origin = stream->origin;
  origin.address = {std::string(open.host), open.port};
  origin.leg = {gateway_address_.host, origin.address.is_loopback(), open.is_encrypted,
                std::string(open.certificate_hash)};
  if (origin.leg.is_local && !gateway_address_.is_loopback()) origin.address.host = gateway_address_.host;
  term_.handlers.log_in(std::move(stream));
  return true;
}

bool Trunk::take(const Resume& resume) {
  constexpr uint64_t largest_offset = uint64_t{1} << 62;
  if (!is_free(resume.stream) || resume.state.size() > max_state_bytes || resume.marked == 0 ||
      resume.marked > resume.received || std::max(resume.received, resume.answered) > largest_offset)
    return false;
  if (is_draining_) return true;
  ResumeRequest request{resume, std::string(resume.state), std::string(resume.mark)};
  request.frame.state = request.frame.mark = {};
  term_.handlers.resume(add_stream(resume.stream, resume.received, resume.reply_limit), std::move(request));
  return true;
}

bool Trunk::take(const Data& data) {
  const auto found = streams_.find(data.stream);
  return found == streams_.end() || found->second->take(data);
}

bool Trunk::take(const Cancel& cancel) {
  io::yield();  // A request that came before it must have begun, or its session would forget the cancel.
  term_.handlers.cancel({static_cast<int32_t>(cancel.backend_id), static_cast<int32_t>(cancel.secret)});
  outbox_.put(Cancelled{cancel.tag});
  return true;
}

template <typename Frame>
bool Trunk::take(const Frame& frame) {
  if (const auto found = streams_.find(frame.stream); found != streams_.end()) found->second->take(frame);
  return true;
}

void Trunk::count_session(bool begins) {
  sessions_ = begins ? sessions_ + 1 : sessions_ - 1;
  session_ended_.notify();
}

void Trunk::finish_open_transactions(io::Deadline deadline) {
  is_draining_ = true;
  drain_began_ = io::now();
  const auto is_open = [](const auto& entry) { return entry.second->is_busy_in_steps(); };
  while (std::ranges::any_of(streams_, is_open) && io::now() < deadline &&
         io::sleep_for(between_looks).ok()) {
  }
}

bool Trunk::lets_whole_transaction_pass() {
  if (!holds_all_) time_of_passing_ = io::now() - drain_began_;
  return !holds_all_;
}

void Trunk::drain(io::Deadline deadline) {
  holds_all_ = true;
  deadline += time_of_passing_;
  const auto is_done = [this] {
    return channel_ == nullptr ||
           (std::ranges::none_of(streams_, [](const auto& entry) { return entry.second->is_busy(); }) &&
            outbox_.is_empty() && channel_->queued_bytes() == 0);
  };
  while (!is_done() && io::now() < deadline && io::sleep_for(between_looks).ok()) {
  }
}

void Trunk::close() {
  is_open_ = false;
  const std::scoped_lock lock(latch_);
  if (channel_ != nullptr) channel_->close();
}

}  // namespace spillway::pgwire::trunk
