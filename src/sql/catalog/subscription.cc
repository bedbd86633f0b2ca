#include "sql/catalog/subscription.h"

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/record_fields.h"
#include "sql/catalog/records.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {

std::string to_string(SourcePosition position) {
  std::string text;
  append_text(TypeId::pg_lsn, Value::of_integer(static_cast<int64_t>(position)), TimeZone(), text);
  return text;
}

SourcePosition parse_source_position(std::string_view text) {
  Arena arena;
  return static_cast<SourcePosition>(parse_text(TypeId::pg_lsn, text, {}, arena).integer());
}

const SubscribedTable* Subscription::find_table(ObjectId table) const {
  const auto found = std::ranges::find(tables, table, &SubscribedTable::id);
  return found == tables.end() ? nullptr : &*found;
}

std::vector<const Subscription*> subscriptions_of(const Schema& schema, ObjectId database) {
  std::vector<const Subscription*> found;
  for (const Object* object : schema.members_of(database)) {
    if (const auto* subscription = object->as<Subscription>()) found.push_back(subscription);
  }
  return found;
}

const Subscription* find_subscription(const Schema& schema, ObjectId database, std::string_view name) {
  const Object* holder = schema.holder_of(database, Subscription::key_of(name));
  return holder == nullptr ? nullptr : holder->as<Subscription>();
}

const Subscription* subscription_copying(const Schema& schema, const Table& table) {
  const auto* space = schema.find<Namespace>(table.parent);
  if (space == nullptr) return nullptr;
  const auto is_copied_into = [&](const SubscribedTable& listed) {
    const Table* other =
        listed.state == SubscribedTable::State::copying ? schema.find<Table>(listed.id) : nullptr;
    return other != nullptr && (other->id == table.id || other->id == table.partition_of.table ||
                                other->partition_of.table == table.id);
  };
  for (const Object* object : schema.holders_by_prefix(space->parent, Subscription::key_of({}))) {
    const auto* subscription = object->as<Subscription>();
    if (subscription != nullptr && std::ranges::any_of(subscription->tables, is_copied_into))
      return subscription;
  }
  return nullptr;
}

void require_no_copy_into(const Schema& schema, const Table& table) {
  if (const Subscription* subscription = subscription_copying(schema, table)) {
    fail(sqlstate::object_not_in_prerequisite_state,
         R"(subscription "{}" has yet to finish its copy of table "{}")", subscription->name, table.name);
  }
}

SourcePosition read_applied_position(Transaction& transaction, ObjectId subscription) {
  std::string record;
  if (!or_fail(transaction.get_for_update(first_tree, record_key(RecordKind::applied_position, subscription),
                                          record)))
    return {};
  Decoder in(record);
  const auto position = in.get<SourcePosition>();
  record_fields::finish(in);
  return position;
}

void write_applied_position(Transaction& transaction, ObjectId subscription, SourcePosition position) {
  or_fail(transaction.put(first_tree, record_key(RecordKind::applied_position, subscription),
                          bytes_of(position)));
}

void erase_applied_position(Transaction& transaction, ObjectId subscription) {
  or_fail(transaction.erase(first_tree, record_key(RecordKind::applied_position, subscription)));
}

}  // namespace spillway::sql
