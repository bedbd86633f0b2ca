#include "sql/catalog/stored_catalog.h"

#include <map>

#include "base/units.h"
#include "sql/catalog/catalog_upgrade.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/index_withdrawal.h"
#include "sql/catalog/temporaries.h"

namespace spillway::sql {

namespace {

constexpr ObjectId id_counter{0};
constexpr ObjectId main_public_id{2200};
constexpr ObjectId postgres_database_id{5};
constexpr ObjectId postgres_public_id{2201};

constexpr size_t batch_bytes = 256 * KiB;

std::string version_key() { return record_key(RecordKind::version, {}); }

void require_own_key(ObjectId id, const Object& object) {
  if (object.id != id) fail(sqlstate::data_corrupted, "an object's record lies under another's key");
}

// One transaction for a whole catalog could be larger than the log.
Status in_batches(Database& database, std::span<const Object* const> objects,
                  absl::FunctionRef<Status(Transaction&, const Object&)> write) {
  Transaction transaction(database);
  for (auto next = objects.begin(); next != objects.end();) {
    RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed}));
    for (size_t bytes = 0; next != objects.end() && bytes < batch_bytes; bytes += (*next++)->bytes()) {
      RETURN_IF_ERROR(write(transaction, **next));
    }
    RETURN_IF_ERROR(transaction.commit());
  }
  return {};
}

}  // namespace

bool is_catalog_stored(Transaction& transaction) {
  std::string record;
  if (!or_fail(transaction.get(first_tree, version_key(), record))) return false;
  require_catalog_format(record.empty() ? 0 : static_cast<uint8_t>(record.front()));
  return true;
}

std::map<ObjectId, CounterPosition> read_counters(Transaction& transaction) {
  std::map<ObjectId, CounterPosition> positions;
  for_each_record(transaction, RecordKind::counter, [&](ObjectId id, Bytes record) {
    const std::optional<CounterPosition> old = decode_old_counter(record);
    positions[id] = old ? *old : decode_counter(record);
  });
  return positions;
}

std::shared_ptr<Object> decode_object_at(ObjectId id, Bytes record, CounterSource counters) {
  std::shared_ptr<Object> object = decode_object(record, counters);
  require_own_key(id, *object);
  return object;
}

ObjectChanges implied_objects(Transaction& transaction, CounterSource counters) {
  Objects old;
  for_each_record(transaction, RecordKind::old_table, [&](ObjectId id, Bytes record) {
    decode_old_table(record, main_public_id, counters, old);
    require_own_key(id, *old.back());
  });
  link_old_tables(old);

  ObjectChanges implied;
  const auto add = [&](const auto& objects) {
    for (const std::shared_ptr<Object>& object : objects) {
      if (!implied.emplace(object->id, object).second)
        fail(sqlstate::data_corrupted, "two objects have one id");
    }
  };
  add(old);
  const bool has_had_objects = read_counters(transaction).contains(id_counter);
  add(new_database(main_database_id, main_database_name, main_public_id,
                   has_had_objects ? CaseRules::ascii : CaseRules::unicode));
  // Clients of an older cluster may have reached their tables by this name, and must not find it empty.
  if (!has_had_objects) add(new_database(postgres_database_id, "postgres", postgres_public_id));
  return implied;
}

LoadedCatalog load_catalog(Database& database) {
  Transaction transaction(database);
  or_fail(transaction.begin({.isolation = Isolation::read_committed}));

  std::map<ObjectId, CounterPosition> unclaimed = read_counters(transaction);
  const bool has_had_objects = unclaimed.contains(id_counter);
  const auto claim = [&](ObjectId id, int64_t first) {
    const auto stored = unclaimed.extract(id);
    return std::make_shared<Counter>(database, id, first,
                                     stored ? std::optional(stored.mapped()) : std::nullopt);
  };

  LoadedCatalog loaded{.ids = claim(id_counter, first_user_oid), .is_stored = is_catalog_stored(transaction)};
  if (loaded.is_stored) {
    for_each_record(transaction, RecordKind::object, [&](ObjectId id, Bytes record) {
      loaded.objects[id] = decode_object_at(id, record, claim);
    });
  } else {
    loaded.objects = implied_objects(transaction, claim);
  }
  const UpgradeStage stage = or_fail(read_upgrade_stage(database));
  for (auto& [id, object] : loaded.objects) object = with_indexes_withdrawn(object, stage);
  std::vector<const Object*> all;
  all.reserve(loaded.objects.size());
  for (const auto& [id, object] : loaded.objects) all.push_back(object.get());

  // Counters are written outside transactions, so DROP and ROLLBACK leave theirs behind, and a crash may
  // leave old tables. Tidying them must not keep a database whose log is full from serving reads.
  std::vector<std::string> leftovers;
  leftovers.reserve(unclaimed.size());
  for (const auto& [id, position] : unclaimed) leftovers.push_back(record_key(RecordKind::counter, id));
  if (loaded.is_stored) {
    for_each_record(transaction, RecordKind::old_table,
                    [&](ObjectId id, Bytes) { leftovers.push_back(record_key(RecordKind::old_table, id)); });
  }
  for (const std::string& key : leftovers) transaction.erase(first_tree, key).ignore();
  transaction.commit().ignore();

  drop_abandoned_temporary_trees(database);

  // Left to the first DDL, these writes would conflict with it, if it had taken its snapshot before them.
  if (!loaded.is_stored && has_had_objects) loaded.is_stored = store_catalog(database, all).ok();
  return loaded;
}

Status store_catalog(Database& database, std::span<const Object* const> objects) {
  RETURN_IF_ERROR(in_batches(database, objects, [&](Transaction& transaction, const Object& object) {
    RETURN_IF_ERROR(
        transaction.put(first_tree, record_key(RecordKind::object, object.id), encode_object(object)));
    return &object == objects.back()
               ? transaction.put(first_tree, version_key(), std::string(1, catalog_format))
               : Status();  // SC2.
  }));
  const auto erase_old = [](Transaction& transaction, const Object& object) {
    return object.kind() == ObjectKind::table
               ? transaction.erase(first_tree, record_key(RecordKind::old_table, object.id))
               : Status();
  };
  in_batches(database, objects, erase_old).ignore();  // The next primary tidies what is left.
  return {};
}

std::array<std::shared_ptr<Object>, 2> new_database(ObjectId id, std::string_view name, ObjectId public_id,
                                                    CaseRules case_rules) {
  const auto database = std::make_shared<DatabaseEntry>();
  database->id = id;
  database->name = name;
  database->case_rules = case_rules;
  const auto public_schema = std::make_shared<Namespace>();
  public_schema->id = public_id;
  public_schema->parent = id;
  public_schema->name = "public";
  public_schema->set_comment({public_id}, "standard public schema");
  return {database, public_schema};
}

}  // namespace spillway::sql
