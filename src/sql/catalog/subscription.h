// A subscription: the publications of another server whose changes this database applies (docs/guide/moving-in.md).
//   SB1. It does not depend on its tables. A change for one that has gone stops it.
//   SB2. A table in state `copying` was empty, and has only rows that the copy has brought. So a copy that was
//        broken off can empty it again. No session writes to it meanwhile, unless its role is `replica`.
//   SB3. A statement that changes it holds its lock exclusively, and raises its revision. Whoever commits for it
//        holds the lock too, and has checked the revision. So nothing is applied by an earlier definition.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "spillway/transaction.h"
#include "sql/catalog/schema.h"

namespace spillway::sql {

// A place in the publisher's log. Zero means none.
enum class SourcePosition : uint64_t {};
std::string to_string(SourcePosition position);
SourcePosition parse_source_position(std::string_view text);

struct SubscribedTable {
  // The letters are those of pg_subscription_rel.
  enum class State : char { waiting = 'i', copying = 'd', copied = 'r' };

  ObjectId id{};
  std::string schema;  // These two are the publisher's.
  std::string name;
  State state = State::waiting;
  SourcePosition start{};  // Its copy has just the transactions whose commits begin before.
};

struct Subscription final : ObjectOfKind<Subscription, ObjectKind::subscription> {
  // Its parent is the database, but a schema or a publication may have the same name.
  static std::string key_of(std::string_view name) { return std::string(2, '\0').append(name); }

  std::vector<std::string_view> names() const override { return {key}; }
  size_t bytes() const override {
    return TreelessObject::bytes() + connection.size() + (publications.size() + 2) * name_bytes +
           tables.size() * (sizeof(SubscribedTable) + 2 * name_bytes);
  }

  const SubscribedTable* find_table(ObjectId table) const;

  std::string key;
  uint64_t revision = 0;
  std::string connection;  // It may hold a password.
  std::vector<std::string> publications;
  std::string slot;  // Empty for none.
  std::vector<SubscribedTable> tables;
  // When the publications had just those tables. Changes of others are ignored before there, and stop it afterwards.
  SourcePosition listed_at{};
  SourcePosition skipped{};  // The commit that ALTER SUBSCRIPTION SKIP has named.
  bool is_enabled = true;
  bool disables_on_error = false;
};

std::vector<const Subscription*> subscriptions_of(const Schema& schema, ObjectId database);
// Null if there is none.
const Subscription* find_subscription(const Schema& schema, ObjectId database, std::string_view name);

// SB2, also for a partition of such a table, and for the table of such a partition. The second fails with 55000.
const Subscription* subscription_copying(const Schema& schema, const Table& table);
void require_no_copy_into(const Schema& schema, const Table& table);

// Up to where a subscription has applied its publisher's transactions.
SourcePosition read_applied_position(Transaction& transaction, ObjectId subscription);
void write_applied_position(Transaction& transaction, ObjectId subscription, SourcePosition position);
void erase_applied_position(Transaction& transaction, ObjectId subscription);

}  // namespace spillway::sql
