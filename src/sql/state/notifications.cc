#include "sql/state/notifications.h"

#include <algorithm>
#include <ranges>

#include "base/memory_account.h"
#include "base/units.h"
#include "sql/types/error.h"
#include "sql/types/name.h"

namespace spillway::sql {

// What all have read may have to stay behind an unread entry, but needs no payload there.
void NotificationQueue::drop_reader_of(uint64_t number) {
  Entry& entry = entries_[number - first_];
  if (--entry.readers_left > 0) return;
  std::string& payload = entry.notification.payload;
  if (exemption_.covers(number)) {
    exemption_.unread_bytes -= entry.bytes();
    exemption_.bytes -= payload.size();
  }
  bytes_ -= payload.size();
  std::string().swap(payload);
}

void NotificationQueue::trim() {
  constexpr size_t most_bytes = 16 * MiB;
  while (!entries_.empty() &&
         (entries_.front().readers_left == 0 || bytes_ - exemption_.bytes > most_bytes)) {
    const Entry& oldest = entries_.front();
    if (exemption_.covers(first_)) {
      exemption_.bytes -= oldest.bytes();
      if (oldest.readers_left > 0) exemption_.unread_bytes -= oldest.bytes();
    }
    seconds_unread_ = 0;
    ++first_;
    if (oldest.readers_left > 0)
      channels_.at({oldest.database, oldest.notification.channel}).lost_before = first_;
    bytes_ -= oldest.bytes();
    entries_.pop_front();
  }
}

void NotificationQueue::expire() {
  constexpr uint32_t patience_seconds = 30;
  const std::lock_guard held(mutex_);
  if (++seconds_unread_ != patience_seconds) return;
  exemption_ = {};
  trim();
  if (entries_.empty()) std::deque<Entry>().swap(entries_);  // A sender may be charged with it.
}

Notifier::~Notifier() {
  const auto refusal = MemoryRefusal::forbidden();
  const std::lock_guard held(queue_.mutex_);
  unlisten([](std::string_view /*channel*/) { return true; });
}

void Notifier::request(Verb verb, std::string_view channel, std::string_view payload) {
  constexpr size_t payload_limit_bytes = 8000;
  if (verb == Verb::notify) {
    if (channel.empty() || channel.size() > max_name_bytes)
      fail(sqlstate::invalid_parameter_value, "channel name is empty or too long");
    if (payload.size() >= payload_limit_bytes)
      fail(sqlstate::invalid_parameter_value, "payload string too long");
    if (distinct_.contains({channel, payload})) return;
  }
  const Request& added = requests_.emplace_back(verb, std::string(channel), std::string(payload));
  if (verb == Verb::notify) distinct_.emplace(added.channel, added.payload);
}

void Notifier::roll_back_to(Mark count) {
  for (; requests_.size() > count; requests_.pop_back()) {
    if (const Request& last = requests_.back(); last.verb == Verb::notify)
      distinct_.erase({last.channel, last.payload});
  }
}

LogPosition Notifier::publish(LogPosition commit) {
  constexpr size_t least_exempt_bytes = 4 * MiB;
  const ChargedTo nobody(nullptr);  // The queue has a bound of its own, and outlives the sender.
  const std::lock_guard held(queue_.mutex_);
  if (!is_listening()) next_ = queue_.end_;
  LogPosition seen = commit;
  for (const auto& [verb, channel, payload] : requests_) {
    if (verb == Verb::notify) queue_.last_commit_ = std::max(queue_.last_commit_, commit);
    if (verb == Verb::listen) seen = std::max(seen, queue_.last_commit_);
  }
  change_channels();
  distinct_.clear();
  std::erase_if(requests_, [this](const Request& request) {
    return request.verb != Verb::notify || !queue_.channels_.contains({database_, request.channel});
  });
  size_t bytes = 0;
  for (const auto& [verb, channel, payload] : requests_)
    bytes += sizeof(NotificationQueue::Entry) + channel.size() + payload.size();
  const bool is_exempt = bytes > std::max(least_exempt_bytes, queue_.exemption_.unread_bytes);
  if (is_exempt) {
    queue_.exemption_ = {queue_.end_, queue_.end_ + requests_.size(), bytes, bytes};
    queue_.seconds_unread_ = 0;
  }
  const ChargedTo payer(is_exempt ? account_ : nullptr);
  for (; !requests_.empty(); requests_.pop_front()) {
    const auto& [verb, channel, payload] = requests_.front();
    const size_t listeners = queue_.channels_.at({database_, channel}).listeners;
    queue_.entries_.push_back({{channel, payload, backend_id_}, database_, commit, listeners});
    ++queue_.end_;
  }
  queue_.bytes_ += bytes;
  queue_.trim();
  own_commit_ = commit;
  return seen;
}

// Only the last word on a channel counts, so `UNLISTEN *; LISTEN jobs` drops nothing that has come for jobs.
void Notifier::change_channels() {
  std::map<std::string_view, Verb> last_words;
  bool ends_all_others = false;
  for (const auto& [verb, channel, payload] : requests_) {
    if (verb == Verb::notify) continue;
    if (channel.empty()) {
      last_words.clear();
      ends_all_others = true;
    } else {
      last_words[channel] = verb;
    }
  }
  if (ends_all_others || std::ranges::count(last_words | std::views::values, Verb::unlisten) > 0) {
    unlisten([&](std::string_view channel) {
      const auto word = last_words.find(channel);
      return word == last_words.end() ? ends_all_others : word->second == Verb::unlisten;
    });
  }
  for (const auto& [channel, verb] : last_words) {
    if (verb == Verb::listen && since_.emplace(channel, queue_.end_).second)
      ++queue_.channels_[{database_, std::string(channel)}].listeners;
  }
}

void Notifier::unlisten(absl::FunctionRef<bool(std::string_view)> goes) {
  for (uint64_t number = std::max(next_, queue_.first_); is_listening() && number < queue_.end_; ++number) {
    const NotificationQueue::Entry& entry = queue_.entries_[number - queue_.first_];
    if (goes(entry.notification.channel) && is_for_me(entry, number)) queue_.drop_reader_of(number);
  }
  std::erase_if(since_, [&](const auto& own) {
    const auto shared = queue_.channels_.find({database_, own.first});
    if (goes(own.first) && --shared->second.listeners == 0) queue_.channels_.erase(shared);
    return goes(own.first);
  });
  queue_.trim();
}

bool Notifier::is_for_me(const NotificationQueue::Entry& entry, uint64_t number) const {
  const auto own = since_.find(entry.notification.channel);
  return entry.database == database_ && own != since_.end() && own->second <= number;
}

std::optional<std::vector<Notification>> Notifier::take(absl::FunctionRef<bool(LogPosition)> is_durable) {
  constexpr size_t most_bytes = 32 * KiB;
  const std::lock_guard held(queue_.mutex_);
  for (const auto& [channel, since] : since_) {
    if (next_ < queue_.first_ &&
        queue_.channels_.at({database_, channel}).lost_before > std::max(since, next_))
      return std::nullopt;
  }
  std::vector<Notification> taken;
  size_t bytes = 0;
  for (next_ = std::max(next_, queue_.first_); next_ < queue_.end_ && bytes < most_bytes; ++next_) {
    const NotificationQueue::Entry& entry = queue_.entries_[next_ - queue_.first_];
    if (!is_for_me(entry, next_)) continue;
    if (entry.position > own_commit_ && !is_durable(entry.position)) break;
    taken.push_back(entry.notification);
    bytes += entry.bytes();
    queue_.drop_reader_of(next_);
  }
  queue_.trim();
  return taken;
}

}  // namespace spillway::sql
