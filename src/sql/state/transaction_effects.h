// The small parts of a transaction (transaction_parts.h).
#pragma once

#include <forward_list>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/revocations.h"
#include "sql/settings/settings.h"
#include "sql/state/exported_snapshots.h"
#include "sql/state/session_profile.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

// What it has set. A commit brings that into the session's profile.
class SettingChanges {
 public:
  using Mark = Settings::Mark;

  SettingChanges(Settings& settings, ProfileHistory& profiles) : settings_(settings), profiles_(profiles) {}

  Mark mark() const { return settings_.mark(); }
  void roll_back_to(Mark mark) { settings_.rollback_to(mark); }
  void end(TransactionEnd how) {
    if (how != TransactionEnd::committed) return settings_.rollback();
    if (!settings_.commit()) [[likely]] {
      return;
    }
    profiles_.change([&](SessionProfile& next) {
      next.settings = std::make_shared<const SettingDefaults>(settings_.committed());
    });
  }

 private:
  Settings& settings_;
  ProfileHistory& profiles_;
};

// The users whose sessions end if it commits.
class RevokedUsers {
 public:
  using Mark = size_t;

  explicit RevokedUsers(Revocations& revocations) : revocations_(revocations) {}

  void add(std::string user) { users_.push_back(std::move(user)); }
  // Before a user asks for the lock of its own account. It lasts as long as that lock can.
  void claim_account(const std::string& user) {
    if (!claim_) claim_.emplace(revocations_, user);
  }

  Mark mark() const { return users_.size(); }
  void roll_back_to(Mark mark) { users_.resize(mark); }
  void end(TransactionEnd how) {
    if (how == TransactionEnd::committed) {
      for (const std::string& user : users_) revocations_.announce(user);
    }
    users_.clear();
    claim_.reset();
  }

 private:
  Revocations& revocations_;
  std::vector<std::string> users_;
  std::optional<Revocations::Claim> claim_;
};

// The snapshots that it has exported, which it cannot do within a savepoint. They end with it (ES1).
struct SnapshotExports {
  using Mark = std::monostate;

  static Mark mark() { return {}; }
  static void roll_back_to(Mark /*mark*/) {}
  void end(TransactionEnd /*how*/) { listings.clear(); }

  std::forward_list<ExportedSnapshots::Listing> listings;
};

}  // namespace spillway::sql
