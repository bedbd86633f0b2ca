// An access control list: who owns an object, and who has granted what on it to whom. The rules are those of
// PostgreSQL 15.
//   AL1. A grantee, a grantor and a column have at most one entry together, and none is empty.
//   AL2. A grant option is never held without its privilege. The owner has all of them without an entry.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "sql/catalog/object.h"

namespace spillway::sql {

// A set of them. The numbers are stored.
enum class Privileges : uint16_t {
  none = 0,
  insert = 1 << 0,
  select = 1 << 1,
  update = 1 << 2,
  delete_rows = 1 << 3,
  truncate = 1 << 4,
  references = 1 << 5,
  trigger = 1 << 6,
  execute = 1 << 7,
  usage = 1 << 8,
  create = 1 << 9,
  temporary = 1 << 10,
  connect = 1 << 11,
  all = (1 << 12) - 1,
};

constexpr Privileges operator|(Privileges left, Privileges right) {
  return static_cast<Privileges>(static_cast<uint16_t>(left) | static_cast<uint16_t>(right));
}
constexpr Privileges operator&(Privileges left, Privileges right) {
  return static_cast<Privileges>(static_cast<uint16_t>(left) & static_cast<uint16_t>(right));
}
constexpr Privileges operator-(Privileges left, Privileges right) {
  return static_cast<Privileges>(static_cast<uint16_t>(left) & ~static_cast<uint16_t>(right));
}
constexpr bool overlap(Privileges left, Privileges right) { return (left & right) != Privileges::none; }

inline constexpr Privileges column_privileges =
    Privileges::insert | Privileges::select | Privileges::update | Privileges::references;

struct PrivilegeName {
  Privileges privilege;
  std::string_view keyword;
  char letter;
};
inline constexpr PrivilegeName privilege_names[] = {
    {Privileges::insert, "INSERT", 'a'},       {Privileges::select, "SELECT", 'r'},
    {Privileges::update, "UPDATE", 'w'},       {Privileges::delete_rows, "DELETE", 'd'},
    {Privileges::truncate, "TRUNCATE", 'D'},   {Privileges::references, "REFERENCES", 'x'},
    {Privileges::trigger, "TRIGGER", 't'},     {Privileges::execute, "EXECUTE", 'X'},
    {Privileges::usage, "USAGE", 'U'},         {Privileges::create, "CREATE", 'C'},
    {Privileges::temporary, "TEMPORARY", 'T'}, {Privileges::connect, "CONNECT", 'c'}};
// It ignores case. None if there is no such privilege.
Privileges privilege_named(std::string_view keyword);

// The classes of objects that have the same privileges. Most letters are those of pg_default_acl.
enum class Securable : char {
  relation = 'r',
  sequence = 'S',
  function = 'f',
  type = 'T',
  name_space = 'n',
  database = 'd',
};

Securable securable_of(const Object& object);
Privileges privileges_on(Securable kind);

// The grantee PUBLIC.
inline constexpr std::string_view every_role;

struct Grant {
  bool operator==(const Grant&) const = default;

  std::string grantee;
  std::string grantor;
  Privileges privileges = Privileges::none;
  Privileges options = Privileges::none;  // Those that the grantee may pass on.
  int16_t column = 0;                     // Its number, or zero for the whole object.
};

// Whether the first role has the privileges of the second.
using RoleTest = absl::FunctionRef<bool(std::string_view member, std::string_view role)>;

struct Acl {
  // What a new object has, unless ALTER DEFAULT PRIVILEGES says otherwise.
  static Acl initial(Securable kind, std::string_view owner);
  static std::optional<Acl> decode(Bytes row);
  std::string encode() const;

  bool operator==(const Acl&) const = default;
  bool mentions(std::string_view role) const;

  // It does not ask whether the grantor may.
  void merge(const Grant& grant);
  // The same, but it fails with 0LP01 if the grantor has the grant options only by way of the grantee.
  void add(const Grant& grant, RoleTest has_role);
  // Takes away both the privileges and the options that are given. What the grantee has passed on goes too,
  // or without `cascade` it fails with 2BP01.
  void revoke(const Grant& grant, bool cascade, RoleTest has_role);
  void change_owner(std::string_view successor);

  std::string owner;
  std::vector<Grant> grants = {};
  bool is_initial = true;  // No grant on the whole object has been changed, so the catalog shows NULL.
};

}  // namespace spillway::sql
