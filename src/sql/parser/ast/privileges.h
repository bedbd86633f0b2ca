// The statements about roles and privileges.
#pragma once

#include "sql/parser/ast/node.h"

namespace spillway::sql::ast {

// These stand in place of a role's name. No role can have such a one.
inline constexpr std::string_view current_role{"\0current", 8};
inline constexpr std::string_view session_role{"\0session", 8};
inline constexpr std::string_view public_role = "public";

struct CreateRoleStmt {
  std::string_view role;
  List<Option> options;
  bool is_user;  // CREATE USER, which implies LOGIN.
};

struct AlterRoleStmt {
  std::string_view role;
  List<Option> options;
};

// GRANT or REVOKE.
struct GrantRoleStmt {
  Identifiers roles;
  Identifiers grantees;
  bool is_grant;
  bool admin_option = false;
  std::string_view grantor = {};
  bool alters_group = false;  // ALTER GROUP ... ADD USER or DROP USER.
};

struct DropRoleStmt {
  Identifiers roles;
  bool if_exists;
};

// GRANT or REVOKE.
struct GrantStmt {
  enum class Target : uint8_t {
    table,
    sequence,
    schema,
    database,
    type,
    domain,
    function,
    procedure,
    routine
  };

  struct Privilege {
    std::string_view name;  // Empty for ALL.
    Identifiers columns;
  };

  Target target;
  List<ObjectName> objects;
  Identifiers schemas;         // Of ALL ... IN SCHEMA.
  List<Privilege> privileges;  // Empty for ALL.
  Identifiers grantees;
  std::string_view grantor;
  bool is_grant;
  bool grant_option;
  bool cascade;
};

struct DefaultPrivilegesStmt {
  List<Option> options;  // "roles" and "schemas".
  GrantStmt action;      // It names no objects.
};

struct ReassignOwnedStmt {
  Identifiers roles;
  std::string_view successor;
};

struct DropOwnedStmt {
  Identifiers roles;
  bool cascade;
};

}  // namespace spillway::sql::ast
