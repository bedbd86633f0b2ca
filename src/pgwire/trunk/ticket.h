// A Ticket says who has logged in through a gateway, and how. The gateway keeps it, and shows it to resume the
// session. It can neither make nor alter one (R19).
//   TK1. A ticket is good for one stream of one start of one gateway.
//   TK2. It grants nothing by itself. The role must still be the same, and must not have lost what would have
//        closed the connection (Z9), even for a while. All other rights are read anew for every statement (Z5).
//   TK3. It is good for no other database of the same name. DROP DATABASE does not wait for a session that is away.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "io/credentials.h"
#include "pgwire/trunk/frames.h"
#include "pgwire/wire/replies.h"
#include "sql/catalog/role.h"
#include "sql/settings/settings.h"

namespace spillway::pgwire::trunk {

// Tells a session from those that had its stream's id before.
enum class SessionId : uint64_t {};

struct NamedValue {
  std::string name;
  std::string value;

  static auto fields(auto& v) { return std::tie(v.name, v.value); }
};

std::vector<NamedValue> to_named_values(const sql::SettingDefaults& settings);
sql::SettingDefaults to_settings(const std::vector<NamedValue>& values);

// Signs what a gateway keeps. All database nodes of a cluster make the same signatures.
class Signer {
 public:
  Signer(const io::Credentials& credentials, Bytes administrator_password);

  // `context` is signed too, but not included.
  std::string sign(Bytes context, std::string message) const;
  std::optional<Bytes> verify(Bytes context, Bytes signed_message) const;
  // It changes with the administrator's password, and tells nothing about that.
  const std::string& administrator_tag() const { return administrator_tag_; }

 private:
  std::string signature(Bytes context, Bytes message) const;

  std::string key_;
  std::string administrator_tag_;
};

struct Ticket {
  // `role` is null for the administrator.
  void set_identity(const sql::User& logged_in, const sql::Role* role, const Signer& signer);
  bool is_still_good(const sql::Role* role, const Signer& signer) const;  // TK2.

  GatewayId gateway{};
  uint16_t trunk = 0;
  StreamId stream{};
  SessionId session{};
  uint64_t era = 0;  // Of the trunk's outcomes.
  CancelKey key;
  io::Address client;

  sql::User user;
  std::string administrator_tag;
  int64_t role_created_at = 0;
  uint64_t role_lockouts = 0;
  bool writes_all_data = false;

  std::string database;
  uint64_t database_id = 0;          // TK3.
  std::vector<NamedValue> defaults;  // Of the role and the database, as they were at the login.
  std::vector<NamedValue> startup_settings;

  static auto fields(auto& t) {
    return std::tie(t.gateway, t.trunk, t.stream, t.session, t.era, t.key.backend_id, t.key.secret,
                    t.client.host, t.client.port, t.user.name, t.user.access, t.user.is_superuser,
                    t.user.connection_limit, t.user.password, t.administrator_tag, t.role_created_at,
                    t.role_lockouts, t.writes_all_data, t.database, t.database_id, t.defaults,
                    t.startup_settings);
  }
};

}  // namespace spillway::pgwire::trunk
