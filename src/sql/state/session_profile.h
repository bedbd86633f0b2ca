// SessionProfile is what a client has told its session to keep from one transaction to the next
// (journal/session-profile.md).
//   SP1. It is immutable. A change makes a new one, which shares all that it leaves alone. So the state as of
//        any request is one pointer, and a request that changes nothing, as a payment, costs nothing.
//   SP2. It holds only values, and no plan, schema or part of a session. So sessions may share one, and it
//        means the same on another node. A session's plans and typed settings are caches of it.
// The user, the database and the startup message never change, and are not in it. Nor is currval, which every
// INSERT into a serial column changes, and which a refusal leaves undefined.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "spillway/locks.h"
#include "sql/settings/settings.h"
#include "sql/state/client.h"
#include "sql/types/enumeration.h"
#include "sql/types/persistent_map.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {

// All that it takes to prepare a statement again, and to tell whether it still gives what its client expects.
// It is replaced whenever the statement's literals are read anew.
struct StatementDefinition {
  std::string text;
  std::vector<Type> parameter_types;
  ResultColumns columns;
  std::optional<LiteralTime> literal_time = {};  // For literals such as 'today'.
  std::vector<EnumLiteral> enum_literals = {};   // Their labels may be renamed later.
};

// Each change of a PersistentMap copies the keys on its path, and a client's name may be as long as a message.
// Closing statements would then take memory, just when a connection that is over its share must be allowed to.
class SharedName {
 public:
  explicit SharedName(std::string_view name) : name_(std::make_shared<const std::string>(name)) {}

  std::string_view view() const { return *name_; }
  bool operator==(std::string_view other) const { return *name_ == other; }
  bool operator==(const SharedName& other) const { return *name_ == *other.name_; }
  auto operator<=>(std::string_view other) const { return std::string_view(*name_) <=> other; }
  auto operator<=>(const SharedName& other) const { return *name_ <=> *other.name_; }

 private:
  std::shared_ptr<const std::string> name_;
};

struct SessionProfile {
  using Statements = PersistentMap<SharedName, std::shared_ptr<const StatementDefinition>>;
  using LockCounts = PersistentMap<AdvisoryLock, uint64_t>;

  // What committed transactions have set, the role included. Null at first.
  std::shared_ptr<const SettingDefaults> settings;
  Statements parsed;          // The named statements of the protocol.
  Statements prepared;        // Those of PREPARE. Their text is that of the whole PREPARE.
  LockCounts advisory_locks;  // How often the session has taken each, apart from its transaction.
};

// A session's present profile, and the one of which its client has heard. When the log cannot confirm a
// reply, the session goes back to the latter. Each request whose answer waits keeps the one that it left.
class ProfileHistory {
 public:
  using Pointer = std::shared_ptr<const SessionProfile>;

  const SessionProfile& present() const { return *present_; }
  const SessionProfile& answered() const { return *answered_; }
  const Pointer& shared() const { return present_; }

  // `edit` is given a copy of the present one, which then takes its place.
  void change(auto&& edit) {
    auto next = std::make_shared<SessionProfile>(*present_);
    edit(*next);
    present_ = std::move(next);
    is_changed_ = true;
  }
  // For a request whose answer waits. Null if it has changed nothing.
  Pointer end_request() { return std::exchange(is_changed_, false) ? present_ : nullptr; }
  void note_answer(Pointer left_by_request) {
    if (left_by_request) answered_ = std::move(left_by_request);
  }
  // All requests are answered.
  void note_answer() {
    is_changed_ = false;
    if (answered_ != present_) answered_ = present_;
  }

 private:
  Pointer present_ = std::make_shared<const SessionProfile>();
  Pointer answered_ = present_;
  bool is_changed_ = false;  // By the present request.
};

}  // namespace spillway::sql
