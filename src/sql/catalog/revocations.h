// Revocations tells a user's open sessions that the user was dropped, or that its rights have changed.
// Any thread may call it.
//   U1. A change is announced after it has its place in the log, and before it is acknowledged. So a
//       watch that began before an account was read at the end of the log misses no change to it.
//   U2. A user cannot hold up such a change by keeping its own account locked.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>

namespace spillway::sql {

class Revocations {
  using Watches = std::multimap<std::string, std::function<void()>>;

 public:
  // While it lives, `on_revoked` may be called from any thread. That must not wait.
  class Watch {
   public:
    Watch(Revocations& revocations, std::string user, std::function<void()> on_revoked);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();

   private:
    Revocations& revocations_;
    Watches::iterator position_;
  };

  // While it lives, the user's sessions may not begin to lock its account (U2).
  class Pending {
   public:
    Pending(Revocations& revocations, std::string user);
    Pending(const Pending&) = delete;
    Pending& operator=(const Pending&) = delete;
    ~Pending();

   private:
    Revocations& revocations_;
    std::multiset<std::string>::iterator position_;
  };

  // While it lives, a session of the user may hold or await the lock of its account.
  class Claim {
   public:
    Claim(Revocations& revocations, std::string user);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

   private:
    Revocations& revocations_;
    std::multiset<std::string>::iterator position_;
  };

  void announce(const std::string& user);
  // Each side makes its own note before it asks for the other's, so at least one sees the other.
  bool is_pending(const std::string& user);
  bool is_claimed(const std::string& user);

 private:
  std::mutex mutex_;
  Watches watches_;
  std::multiset<std::string> pending_;
  std::multiset<std::string> claims_;
};

}  // namespace spillway::sql
