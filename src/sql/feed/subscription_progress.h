// What the tasks that serve subscriptions have done since this primary began. Any thread may call it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "sql/catalog/subscription.h"

namespace spillway::sql {

// Times are timestamps of SQL, and zero until they are known.
struct SubscriptionProgress {
  std::string_view state_of(const Subscription& subscription) const {
    return !subscription.is_enabled ? "disabled"
           : !error.empty()         ? "stopped"
           : is_copying             ? "copying"
           : is_streaming           ? "streaming"
                                    : "starting";
  }

  int32_t backend_id = 0;  // Zero while it has no session.
  bool is_copying = false;
  bool is_streaming = false;
  uint64_t copied_rows = 0;
  uint64_t copied_rows_at_error = 0;  // The error stands until a later attempt has come further.
  SourcePosition received{};
  SourcePosition applied{};  // It is durable.
  int64_t sent_at = 0;       // These two are of the last message.
  int64_t received_at = 0;
  int64_t applied_at = 0;
  int64_t lag_micros = 0;  // From the last commit at the publisher to its being applied.
  std::string error;       // Where and why it has stopped.
  std::string detail;      // It may show a row.
};

class SubscriptionBoard {
 public:
  SubscriptionProgress of(ObjectId id) const {
    const std::lock_guard held(mutex_);
    const auto found = progress_.find(id);
    return found == progress_.end() ? SubscriptionProgress() : found->second;
  }
  void update(ObjectId id, absl::FunctionRef<void(SubscriptionProgress&)> change) {
    const std::lock_guard held(mutex_);
    change(progress_[id]);
  }
  void forget(ObjectId id) {
    const std::lock_guard held(mutex_);
    progress_.erase(id);
  }

 private:
  mutable std::mutex mutex_;
  std::map<ObjectId, SubscriptionProgress> progress_;
};

}  // namespace spillway::sql
