// Stream is the socket of one client that comes through a gateway. Unlike other sockets it belongs to its trunk's
// worker, but for the methods that any thread may call on every socket.
//   ST1. It holds no more of the client's bytes than it has given credit for, and sends no more than it has got.
//        A session has more than a kilobyte of credit only for memory that it has reserved.
//   ST2. A checkpoint leaves as a Mark directly behind the reply that ends at its offset, or not at all.
//   ST3. Once it is detached, nothing more reaches the client and no more is read, so that whoever resumes the
//        session finds it as the last Mark and the outcome of its last commit say.
//   ST4. While the outbox is full, it adds a few short replies and one Mark with large changes at most.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/memory_account.h"
#include "io/network.h"
#include "pgwire/trunk/outbox.h"
#include "pgwire/wire/link.h"

namespace spillway::pgwire::trunk {

class Trunk;

// Where a client is, as its gateway says. One that is beside its gateway has the address of that machine.
struct Origin {
  io::Address address;
  GatewayLeg leg;
};

struct Checkpoint {
  uint64_t replied = 0;
  uint64_t answered = 0;
  uint16_t standing = 0;
  std::string changes;
  bool has_committed = false;
};

// A request has committed a transaction, and lacks its ReadyForQuery.
struct UnansweredCommit {
  // How a Sync would leave the session, if that ends. Nothing if the Sync would have more to commit.
  std::optional<sql::TransactionStatus> status_after_sync;
};

class Stream final : public GatewaySocket {
 public:
  // What its session wants to know.
  class Owner {
   public:
    // It may be called on the session's own task, and must not wait.
    virtual void on_detached() = 0;
    virtual std::string note_for(uint16_t standing) const = 0;
    // Of a Mark with changes: a gateway that has received so much of the replies has that Mark too.
    virtual void on_changes_sent(uint64_t known_from) = 0;
    virtual bool is_between_transactions() const = 0;
    // Its last request did so, and so its next is likely to.
    virtual bool sends_whole_transactions() const = 0;
    // Whether a switchover should wait for it, unless it is between transactions.
    virtual bool deserves_patience() const = 0;

   protected:
    ~Owner() = default;
  };

  // A new client has had no replies.
  Stream(std::shared_ptr<Trunk> trunk, StreamId id, uint64_t replied, uint64_t reply_limit);
  ~Stream() override;  // Sends Closed.

  Result<size_t> read_some(std::span<char> buffer, io::Deadline deadline) override;
  Status write(Bytes bytes, io::Deadline deadline) override;
  bool try_write(Bytes& bytes) override;
  void shutdown() override;
  void stop_reading() override;
  bool has_peer_closed() const override { return has_client_closed_ || is_shut_down_; }
  io::Silence probe_peer() override;
  void stop_probing() override;
  io::Address peer() const override { return origin.address; }
  std::optional<uint64_t> request_under_way() const override;

  // ---- For its session

  Trunk& trunk() const { return *trunk_; }
  StreamId id() const { return id_; }
  bool is_resumed() const { return is_resumed_; }
  // Null at the end. The trunk's successor waits for every stream that has an owner.
  void set_owner(Owner* owner);
  void note_login(uint32_t backend_id, uint32_t secret);
  void resume_from(uint64_t offset);

  uint64_t read_offset() const { return read_; }
  // No read goes across that offset.
  void split_reads_at(uint64_t offset) { split_ = offset; }
  // What the client has sent before that offset is done with.
  void note_start_of_work(uint64_t offset) { work_begin_.store(offset, std::memory_order_relaxed); }
  uint64_t reply_offset() const { return replied_; }
  bool is_writing() const { return is_writing_; }
  uint64_t acknowledged() const { return acknowledged_; }
  // The last replies: all since acknowledged(), unless those are many.
  Bytes recent_replies() const { return recent_; }

  void add_checkpoint(Checkpoint checkpoint);
  // The replies that they wait for will not be sent. It gives their changes back.
  std::string drop_checkpoints();

  // Takes back all credit beyond the least, and asks the gateway which replies it has, so that those can go too.
  void give_back_memory();

  void detach();
  bool has_client_closed() const { return has_client_closed_; }
  bool is_detached() const { return is_detached_; }
  // Whether its gateway may bring the session back. One that was hung up on for the gateway's silence goes on as if
  // the trunk had broken, since its client lives.
  bool may_resume() const { return is_detached_ || (is_shut_down_ && is_gateway_silent_); }

  // ---- For its trunk

  [[nodiscard]] bool take(const Data& data);  // False if it goes beyond the credit.
  void take(const Credit& credit);
  void take(const Close& close);
  void take(const Silence& silence);
  void note_room() { writable_.wake(); }
  // Whether it would lose anything by a switchover now, and may soon be past that.
  bool is_busy() const;
  bool is_busy_in_steps() const {
    return is_busy() && owner_ != nullptr && !owner_->sends_whole_transactions();
  }

  Origin origin;  // It is set before the stream is shown to any other thread.
  std::optional<UnansweredCommit> unanswered_commit;

 private:
  static constexpr size_t least_window_bytes = 1 * KiB;
  static constexpr size_t usual_window_bytes = first_request_limit;
  static constexpr size_t widest_window_bytes = 256 * KiB;
  static constexpr size_t most_recent_bytes = 8 * KiB;

  bool may_write() const { return !is_shut_down_ && !has_client_stopped_reading_; }
  uint64_t bytes_up_to_next_mark(uint64_t most_bytes) const;
  void send(Bytes bytes);
  void send_due_checkpoints();
  void give_credit();
  void take_credit_back();
  void reserve_for_window();

  const std::shared_ptr<Trunk> trunk_;
  Outbox& outbox_;
  const StreamId id_;
  const bool is_resumed_;
  Owner* owner_ = nullptr;
  MemoryAccount* account_ = nullptr;  // The owner's, which pays for the buffers whatever task fills them.
  const io::Instant opened_at_ = io::recent_time();

  std::string input_;
  size_t input_taken_ = 0;
  uint64_t read_ = 0;
  uint64_t request_limit_ = first_request_limit;
  uint64_t highest_request_limit_ =
      first_request_limit;  // Bytes may be on their way while credit is taken back.
  size_t window_bytes_ = first_request_limit;
  MemoryReservation wider_window_;
  std::atomic<uint64_t> work_begin_ = 0;
  std::atomic<uint64_t> work_end_ = 0;
  uint64_t split_ = 0;
  bool is_reading_ = false;
  io::Wakeup readable_;

  uint64_t replied_;
  uint64_t reply_limit_;
  uint64_t acknowledged_;
  uint64_t asked_about_ = 0;  // The end of the replies when give_back_memory() last asked the gateway.
  uint64_t batch_of_last_reply_ = UINT64_MAX;
  size_t bytes_beyond_room_ = 0;  // Put into the outbox since that was last seen to have room.
  std::string recent_;
  std::vector<Checkpoint> checkpoints_;
  bool is_writing_ = false;
  io::Wakeup writable_;

  bool is_detached_ = false;
  bool has_client_stopped_reading_ = false;
  std::atomic<bool> has_client_closed_ = false;
  std::atomic<bool> is_shut_down_ = false;
  std::atomic<bool> has_stopped_reading_ = false;
  std::atomic<bool> is_gateway_silent_ = false;  // At the last probe.

  Latch latch_;  // For these two.
  io::Silence silence_;
  io::Instant silence_reported_at_;
};

}  // namespace spillway::pgwire::trunk
