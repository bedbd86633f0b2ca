// LISTEN and NOTIFY (journal/what-other-schemas-lacked.md). As in PostgreSQL, nothing of it is stored.
//   NO1. A notification is published before its commit releases any lock, so listeners get those of one row
//        in order.
//   NO2. It is delivered only once that commit is durable (R5), and only between a listener's transactions.
//   NO3. No listener holds up a sender. One that falls so far behind that it would miss any is told so.
//   NO4. One commit alone puts nobody behind. The largest does not count towards the queue's bound, and stays
//        charged to its sender.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/memory_account.h"
#include "spillway/transaction.h"
#include "sql/catalog/object.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

struct Notification {
  std::string channel;
  std::string payload;
  int32_t sender = 0;
};

// Those of all sessions that some listener has yet to get. Any thread may use it, through its own Notifier.
class NotificationQueue {
 public:
  // Every second or so. It ends NO4's exemption once the oldest entry has long lain unread.
  void expire();

 private:
  friend class Notifier;
  using ChannelKey = std::pair<ObjectId, std::string>;  // With its database.

  struct Channel {
    size_t listeners = 0;
    uint64_t lost_before = 0;  // The number after that of its last entry that was dropped unread.
  };
  struct Entry {
    size_t bytes() const { return sizeof(Entry) + notification.channel.size() + notification.payload.size(); }

    Notification notification;
    ObjectId database;
    LogPosition position;
    size_t readers_left;
  };

  // NO4.
  struct Exemption {
    uint64_t first = 0;
    uint64_t end = 0;
    size_t bytes = 0;  // That are left of those entries.
    size_t unread_bytes = 0;

    bool covers(uint64_t number) const { return first <= number && number < end; }
  };

  void drop_reader_of(uint64_t number);
  void trim();

  std::mutex mutex_;
  std::map<ChannelKey, Channel> channels_;
  std::deque<Entry> entries_;
  uint64_t first_ = 0;  // The number of the first entry.
  std::atomic<uint64_t> end_ = 0;
  size_t bytes_ = 0;
  Exemption exemption_;
  LogPosition last_commit_{};  // Of any sender, whether or not somebody listened.
  uint32_t seconds_unread_ = 0;
};

// One session's side.
class Notifier {
 public:
  enum class Verb : uint8_t { listen, unlisten, notify };

  Notifier(NotificationQueue& queue, ObjectId database, int32_t backend_id)
      : queue_(queue), database_(database), backend_id_(backend_id) {}
  Notifier(const Notifier&) = delete;
  Notifier& operator=(const Notifier&) = delete;
  ~Notifier();

  // It takes effect if the transaction commits. To unlisten, an empty channel stands for all.
  void request(Verb verb, std::string_view channel, std::string_view payload = {});
  size_t requests() const { return requests_.size(); }
  bool has_notifications() const { return !distinct_.empty(); }
  bool has_request_to_listen() const {
    return std::ranges::count(requests_, Verb::listen, &Request::verb) > 0;
  }
  using Mark = size_t;
  Mark mark() const { return requests(); }
  void roll_back_to(Mark count);
  void end(TransactionEnd /*how*/) { roll_back_to(0); }
  // It uses up the requests. Gives the position that the session must see from now on. After a LISTEN, that
  // covers each commit of which it will not hear.
  LogPosition publish(LogPosition commit);

  bool is_listening() const { return !since_.empty(); }
  bool may_have_news() const {
    return is_listening() && next_ != queue_.end_.load(std::memory_order_relaxed);
  }
  // Takes some. Those of the session's own commits count as durable, since any reply waits for these. Nothing
  // for NO3.
  std::optional<std::vector<Notification>> take(absl::FunctionRef<bool(LogPosition)> is_durable);

 private:
  struct Request {
    Verb verb;
    std::string channel;
    std::string payload;
  };

  void change_channels();
  void unlisten(absl::FunctionRef<bool(std::string_view channel)> goes);
  bool is_for_me(const NotificationQueue::Entry& entry, uint64_t number) const;

  NotificationQueue& queue_;
  const ObjectId database_;
  const int32_t backend_id_;
  MemoryAccount* const account_ = MemoryContext::current().account;  // Another task may run its commit.
  std::deque<Request> requests_;
  std::set<std::pair<std::string_view, std::string_view>> distinct_;  // The notifications among them.
  std::map<std::string, uint64_t, std::less<>>
      since_;  // Its channels, each with the first entry that it may get.
  uint64_t next_ = 0;
  LogPosition own_commit_{};
};

}  // namespace spillway::sql
