#include "pgwire/trunk/stream.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "base/memory_account.h"
#include "pgwire/trunk/trunk.h"

namespace spillway::pgwire::trunk {
namespace {

constexpr size_t idle_buffer_bytes = 2 * KiB;
// So that a session which sends much cannot hold up the short answers of others.
constexpr size_t bytes_that_need_no_room = 1 * KiB;
constexpr size_t negligible_bytes = 512;
constexpr size_t most_bytes_beyond_room = 8 * KiB;
constexpr io::Duration usual_time_of_a_login = std::chrono::milliseconds(200);
constexpr io::Duration life_of_a_report = std::chrono::milliseconds(500);

Status closed_connection() { return {Code::unavailable, "the connection was closed"}; }

void empty_out(std::string& buffer) {
  buffer.capacity() > idle_buffer_bytes ? std::string().swap(buffer) : buffer.clear();
}

}  // namespace

Stream::Stream(std::shared_ptr<Trunk> trunk, StreamId id, uint64_t replied, uint64_t reply_limit)
    : trunk_(std::move(trunk)),
      outbox_(trunk_->outbox()),
      id_(id),
      is_resumed_(replied > 0),
      replied_(replied),
      reply_limit_(reply_limit),
      acknowledged_(replied) {}

Stream::~Stream() {
  CHECK(owner_ == nullptr);
  outbox_.put(Closed{.stream = id_, .may_resume = may_resume()});
  trunk_->forget(id_);
}

Result<size_t> Stream::read_some(std::span<char> buffer, io::Deadline deadline) {
  while (!is_shut_down_) {
    const auto is_held = [this] {
      return trunk_->is_draining() && owner_ != nullptr && owner_->is_between_transactions() &&
             !(owner_->sends_whole_transactions() && trunk_->lets_whole_transaction_pass());
    };
    if (input_taken_ < input_.size() && !is_held()) {
      if (split_ > read_) buffer = buffer.first(std::min<uint64_t>(buffer.size(), split_ - read_));
      const size_t count = input_.copy(buffer.data(), buffer.size(), input_taken_);
      input_taken_ += count;
      read_ += count;
      work_end_.store(read_, std::memory_order_relaxed);
      if (input_taken_ == input_.size()) {
        empty_out(input_);
        input_taken_ = 0;
      }
      give_credit();
      return count;
    }
    if (has_stopped_reading_ || (has_client_closed_ && input_.empty())) break;
    is_reading_ = true;
    const Status woken = readable_.wait(deadline);
    is_reading_ = false;
    RETURN_IF_ERROR(woken);
    readable_.reset();
  }
  return closed_connection();
}

// The window grows for a client that fills it, as with a pipeline or COPY, and goes back once it no longer does.
void Stream::give_credit() {
  if (request_limit_ <= read_ + window_bytes_ / 2) {
    const bool is_filled = request_limit_ <= read_ + (input_.size() - input_taken_);
    const size_t wider = std::clamp(2 * window_bytes_, usual_window_bytes, widest_window_bytes);
    if (owner_ != nullptr && !has_memory_for(wider - window_bytes_, MemoryNeed::spillable)) {
      window_bytes_ = std::max(window_bytes_ / 2, least_window_bytes);
    } else if (owner_ != nullptr && is_filled) {
      window_bytes_ = wider;
    } else if (window_bytes_ > usual_window_bytes) {
      window_bytes_ = std::max(window_bytes_ / 4 * 3, usual_window_bytes);
    }
    request_limit_ = read_ + window_bytes_;
    highest_request_limit_ = std::max(highest_request_limit_, request_limit_);
    outbox_.put(Credit{.stream = id_, .limit = request_limit_});
  }
  reserve_for_window();
}

void Stream::take_credit_back() {
  window_bytes_ = least_window_bytes;
  request_limit_ = std::min(request_limit_, read_ + window_bytes_);
  reserve_for_window();
  outbox_.put(Credit{.stream = id_, .limit = request_limit_});
}

// What has come is counted by the heap.
void Stream::reserve_for_window() {
  const size_t counted_bytes = owner_ == nullptr ? window_bytes_ : least_window_bytes + input_.size();
  wider_window_.resize(window_bytes_ - std::min(window_bytes_, counted_bytes));
}

void Stream::give_back_memory() {
  if (input_.capacity() > negligible_bytes && input_.empty()) input_.shrink_to_fit();
  if (checkpoints_.capacity() > 2 && checkpoints_.empty()) checkpoints_.shrink_to_fit();
  const bool keeps_many_replies = recent_.capacity() > negligible_bytes && asked_about_ < replied_;
  if (window_bytes_ == least_window_bytes && !keeps_many_replies) return;
  asked_about_ = replied_;
  take_credit_back();
}

bool Stream::take(const Data& data) {
  const size_t unread = input_.size() - input_taken_;
  if (data.bytes.size() > highest_request_limit_ - read_ - unread || data.received > replied_) return false;
  acknowledged_ = std::max(acknowledged_, data.received);
  if (const uint64_t kept = replied_ - acknowledged_; kept < recent_.size())
    kept == 0 ? empty_out(recent_) : void(recent_.erase(0, recent_.size() - kept));
  if (input_taken_ > unread) input_.erase(0, std::exchange(input_taken_, 0));
  const ChargedTo owner(account_);
  if (data.bytes.empty()) {
    recent_.shrink_to_fit();
    return true;
  }
  input_ += data.bytes;
  reserve_for_window();
  readable_.wake();
  return true;
}

Status Stream::write(Bytes bytes, io::Deadline deadline) {
  is_writing_ = true;
  const absl::Cleanup done = [this] { is_writing_ = false; };
  while (!try_write(bytes)) {
    if (!may_write()) return closed_connection();
    RETURN_IF_ERROR(writable_.wait(deadline));
    writable_.reset();
  }
  return {};
}

bool Stream::try_write(Bytes& bytes) {
  while (may_write()) {
    if (bytes.empty()) return true;
    if (outbox_.has_room()) bytes_beyond_room_ = 0;
    const bool is_short =
        bytes.size() <= bytes_that_need_no_room && bytes_beyond_room_ < most_bytes_beyond_room;
    if (replied_ >= reply_limit_ || !(is_short || outbox_.has_room())) return false;
    uint64_t count = std::min({bytes.size(), max_data_bytes, reply_limit_ - replied_});
    if (!checkpoints_.empty()) count = bytes_up_to_next_mark(count);
    send(bytes.substr(0, count));
    bytes.remove_prefix(count);
    if (!checkpoints_.empty()) send_due_checkpoints();
  }
  return false;
}

// The last checkpoint within so many bytes becomes a Mark, or an earlier one if their changes are large (ST4).
uint64_t Stream::bytes_up_to_next_mark(uint64_t most_bytes) const {
  uint64_t count = most_bytes;
  size_t change_bytes = 0;
  for (const Checkpoint& checkpoint : checkpoints_) {
    if (checkpoint.replied > replied_ + most_bytes || change_bytes >= max_data_bytes) break;
    count = checkpoint.replied - replied_;
    change_bytes += checkpoint.changes.size();
  }
  return count;
}

void Stream::send(Bytes bytes) {
  bytes_beyond_room_ += bytes.size();
  outbox_.put(Reply{.stream = id_, .bytes = bytes});
  batch_of_last_reply_ = outbox_.batch_number();
  replied_ += bytes.size();
  const ChargedTo owner(account_);
  if (recent_.size() + bytes.size() > most_recent_bytes) recent_.clear();
  if (bytes.size() <= most_recent_bytes) recent_ += bytes;
}

void Stream::add_checkpoint(Checkpoint checkpoint) {
  CHECK(checkpoint.replied >= (checkpoints_.empty() ? replied_ : checkpoints_.back().replied));
  checkpoints_.push_back(std::move(checkpoint));
  send_due_checkpoints();
}

// Only the last of them becomes a Mark, with the changes of all.
void Stream::send_due_checkpoints() {
  const auto end = std::ranges::find_if(
      checkpoints_, [this](const Checkpoint& checkpoint) { return checkpoint.replied > replied_; });
  if (end == checkpoints_.begin() || !may_write()) return;
  const Checkpoint& last = *std::prev(end);
  CHECK(last.replied == replied_);  // ST2.
  const auto refusal = MemoryRefusal::forbidden();
  std::string& changes = checkpoints_.front().changes;
  for (auto later = std::next(checkpoints_.begin()); later != end; ++later) changes += later->changes;
  const bool is_with_reply = batch_of_last_reply_ == outbox_.batch_number();
  const std::string note = owner_->note_for(last.standing);
  outbox_.put(Mark{.stream = id_,
                   .answered = last.answered,
                   .note = note,
                   .changes = changes,
                   .has_committed = last.has_committed});
  bytes_beyond_room_ += changes.size();
  if (!changes.empty()) owner_->on_changes_sent(is_with_reply ? replied_ : replied_ + 1);
  checkpoints_.erase(checkpoints_.begin(), end);
}

std::string Stream::drop_checkpoints() {
  std::string changes;
  for (const Checkpoint& checkpoint : std::exchange(checkpoints_, {})) changes += checkpoint.changes;
  return changes;
}

void Stream::take(const Credit& credit) {
  reply_limit_ = std::max(reply_limit_, credit.limit);
  writable_.wake();
}

void Stream::take(const Close& close) {
  has_client_closed_ = true;
  has_client_stopped_reading_ |= !close.is_reading;
  readable_.wake();
  writable_.wake();
}

void Stream::shutdown() {
  is_shut_down_ = true;
  readable_.wake();
  writable_.wake();
}

void Stream::stop_reading() {
  has_stopped_reading_ = true;
  readable_.wake();
}

void Stream::detach() {
  if (is_detached_) return;
  // One that has been hung up on, as by a revocation, has ended for good.
  is_detached_ = !is_shut_down_ || !trunk_->is_open();
  shutdown();
  if (owner_ != nullptr) owner_->on_detached();
}

void Stream::set_owner(Owner* owner) {
  CHECK((owner == nullptr) != (owner_ == nullptr));
  owner_ = owner;
  account_ = owner == nullptr ? nullptr : MemoryContext::current().account;
  // So far the credit has had to hold a startup packet.
  owner != nullptr&& window_bytes_ > least_window_bytes ? take_credit_back() : reserve_for_window();
  checkpoints_.clear();
  trunk_->count_session(owner != nullptr);
}

std::optional<uint64_t> Stream::request_under_way() const {
  const uint64_t begin = work_begin_.load(std::memory_order_relaxed);
  return begin < work_end_.load(std::memory_order_relaxed) ? std::optional(begin) : std::nullopt;
}

void Stream::note_login(uint32_t backend_id, uint32_t secret) {
  outbox_.put(Admitted{.stream = id_, .backend_id = backend_id, .secret = secret});
}

void Stream::resume_from(uint64_t offset) {
  read_ = offset;
  window_bytes_ = least_window_bytes;
  highest_request_limit_ = request_limit_ = offset + window_bytes_;
  input_.clear();
  outbox_.put(Resumed{.stream = id_, .from = offset, .limit = request_limit_});
}

bool Stream::is_busy() const {
  if (is_shut_down_) return false;
  if (owner_ == nullptr) return io::now() < opened_at_ + usual_time_of_a_login;
  const bool is_at_rest = is_reading_ && checkpoints_.empty() && owner_->is_between_transactions();
  return !is_at_rest && owner_->deserves_patience();
}

// A gateway that is heard answers for its client, a little late.
io::Silence Stream::probe_peer() {
  const io::Duration length = outbox_.silence_of_gateway();
  is_gateway_silent_ = length >= silence_before_probes;
  if (length >= silence_before_probes) return {.length = length, .is_despite_probes = true};
  outbox_.put_probe({.stream = id_});
  const std::scoped_lock lock(latch_);
  const io::Duration age = io::now() - silence_reported_at_;
  if (age > life_of_a_report) return {};
  return {.length = silence_.length + age, .is_despite_probes = silence_.is_despite_probes};
}

void Stream::stop_probing() {
  is_gateway_silent_ = false;
  outbox_.put_probe({.stream = id_, .stops = true});
}

void Stream::take(const Silence& silence) {
  const std::scoped_lock lock(latch_);
  silence_ = {std::chrono::milliseconds(silence.length_ms), silence.is_despite_probes};
  silence_reported_at_ = io::now();
}

}  // namespace spillway::pgwire::trunk
