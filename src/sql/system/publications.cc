#include "sql/system/publications.h"

#include <array>
#include <vector>

#include "base/memory_account.h"
#include "sql/activity/registry.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/publication.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"
#include "sql/expression/strict.h"
#include "sql/replication/slot_creation.h"
#include "sql/system/describing.h"
#include "sql/system/row_writer.h"
#include "sql/types/array.h"
#include "sql/types/composite.h"
#include "sql/types/object_reference.h"
#include "txn/outcomes/recording.h"

namespace spillway::sql::system {
namespace {

ObjectId own_database(const Execution& execution) {
  return execution.session().search_path().database().value_or(ObjectId{});
}

std::vector<const Publication*> own_publications(const RowWriter& writer) {
  return publications_of(writer.schema(), own_database(writer.execution()));
}

// As an int2vector, or NULL.
Value listed_columns(const Publication& publication, ObjectId table, Arena& arena) {
  std::vector<Value> numbers;
  for (const int16_t number : publication.columns_of(table)) numbers.push_back(Value::of_integer(number));
  return numbers.empty() ? Value::null() : Array::pack(numbers, arena, /*lower_bound=*/0);
}

Value tables_of_publication(Call call, std::string_view name) {
  const Execution& execution = Execution::of(call.context);
  const Publication* publication = find_publication(execution.schema(), own_database(execution), name);
  if (publication == nullptr) fail(sqlstate::undefined_object, R"(publication "{}" does not exist)", name);
  std::vector<Value> rows;
  for (const Table* table : publication->shown_tables(execution.schema())) {
    const std::array fields{Value::of_integer(static_cast<int64_t>(table->id)),
                            listed_columns(*publication, table->id, call.arena()), Value::null()};
    rows.push_back(Composite::pack(call.node.type.element(), fields, call.arena()));
  }
  return Array::pack(rows, call.arena());
}

const Table* table_to_publish(Call call, Value relation) {
  const Object* holder =
      Execution::of(call.context).session().find_holder(ObjectId{ObjectReference(relation).oid()});
  return holder != nullptr && raw(holder->id) == ObjectReference(relation).oid() ? holder->as<Table>()
                                                                                 : nullptr;
}

bool is_publishable(Call call, Value relation) { return table_to_publish(call, relation) != nullptr; }

Value as_lsn(FeedPosition position) { return Value::of_integer(static_cast<int64_t>(position)); }

Value replica_identity_index(Call call, Value relation) {
  const Table* table = table_to_publish(call, relation);
  if (table == nullptr || table->has_full_identity || table->primary_key() == nullptr) return Value::null();
  return Value::of_integer(static_cast<int64_t>(table->primary_key()->id));
}

SessionState& session_for_slots(Call call) {
  reject(Execution::of(call.context).has_helpers(), "a replication slot in a change of a table");
  return Execution::of(call.context).session();
}

Value create_logical_slot(Call call, std::string_view name, std::string_view plugin) {
  const Value position = as_lsn(create_slot(session_for_slots(call), name, plugin, nullptr).position);
  return Composite::pack(call.node.type, std::array{Value::of_bytes(name), position}, call.arena());
}

std::string_view drop_slot(Call call, std::string_view name) {
  SessionState& session = session_for_slots(call);
  require_right_to_replicate(session);
  or_fail(txn::record_outcome_now(session.transaction));
  session.workspace.replication_slots().drop(name, session.backend_id());
  return "";
}

// That of the statement's snapshot, so that a stream from there has just what the snapshot lacks (RP9).
Value current_position(Call call) {
  const Execution& execution = Execution::of(call.context);
  reject(execution.has_helpers(), "a position of the change feed in a change of a table");
  const View view = execution.has_view() ? execution.view().share() : or_fail(execution.transaction().view());
  const auto refusal = MemoryRefusal::forbidden();
  return as_lsn(
      feed_position_of(execution.session().catalog.catalog().database(), or_fail(view.export_snapshot())));
}

Value replayed_position(Call call) {
  return call.host().setting("in_hot_standby") == "on" ? current_position(call) : Value::null();
}

// A message gets its position only with its commit. This gives one that lies before that, and beyond all
// that any slot can have confirmed so far.
Value emit_message(Call call, bool is_transactional, std::string_view prefix, std::string_view content) {
  const Execution& execution = Execution::of(call.context);
  reject(execution.has_helpers(), "pg_logical_emit_message in a change of a table");
  reject(!is_transactional, "a message of the change feed that is not transactional");
  SessionState& session = execution.session();
  session.block.require_writable("pg_logical_emit_message()");
  FeedLog& log = session.workspace.replication_slots().log();
  const Value position = log.is_storing() ? as_lsn(FeedPosition{log.end().last + 1}) : current_position(call);
  session.block.captured_changes(session).add_message(prefix, content);
  return position;
}

void amend_progress(RowWriter& writer, const StreamProgress& progress) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 3> columns{
      {{"write_lsn", "write_lag"}, {"flush_lsn", "flush_lag"}, {"replay_lsn", "replay_lag"}}};
  writer.amend({{"state", progress.has_caught_up ? "streaming" : "catchup"},
                {"sent_lsn", as_lsn(progress.sent)},
                {"sync_priority", 0},
                {"sync_state", "async"}});
  if (progress.reply_time) writer.amend({{"reply_time", *progress.reply_time}});
  for (size_t i = 0; i < columns.size(); ++i) {
    const auto& [position, lag] = progress.stages.at(i);
    if (position != FeedPosition{}) writer.amend({{columns.at(i).first, as_lsn(position)}});
    if (!lag) continue;
    const Interval interval{.micros = std::chrono::floor<std::chrono::microseconds>(*lag).count()};
    writer.amend({{columns.at(i).second, Value::of_interval(interval, writer.arena())}});
  }
}

}  // namespace

void fill_publications(RowWriter& writer) {
  for (const Publication* publication : own_publications(writer)) {
    const auto has = [&](char action) { return publication->actions.find(action) != std::string::npos; };
    writer.add({{"oid", publication->id},
                {"pubname", publication->name},
                {"pubowner", oid_of_role(writer.execution().session().rights.owner_of(*publication))},
                {"puballtables", publication->has_all_tables},
                {"pubinsert", has('I')},
                {"pubupdate", has('U')},
                {"pubdelete", has('D')},
                {"pubtruncate", has('T')},
                {"pubviaroot", publication->via_root}});
  }
}

void fill_publication_members(RowWriter& writer) {
  uint32_t oid = first_user_oid;  // They have no ids, and pg_dump needs only to tell them apart.
  for (const Publication* publication : own_publications(writer)) {
    for (const ObjectId table : publication->tables) {
      if (writer.schema().find<Table>(table) != nullptr)
        writer.add({{"oid", oid++},
                    {"prpubid", publication->id},
                    {"prrelid", table},
                    {"prattrs", listed_columns(*publication, table, writer.arena())}});
    }
  }
}

void fill_publication_tables(RowWriter& writer) {
  for (const Publication* publication : own_publications(writer)) {
    for (const Table* table : publication->shown_tables(writer.schema())) {
      std::vector<Value> names;
      for (size_t position = 0; position < table->columns.size(); ++position) {
        if (publication->has_column(*table, position))
          names.push_back(Value::of_bytes(table->columns[position].name));
      }
      writer.add({{"pubname", publication->name},
                  {"schemaname", name_of_namespace(writer.schema(), table->parent)},
                  {"tablename", table->name},
                  {"attnames", Array::pack(names, writer.arena())},
                  {"rowfilter", Value::null()}});
    }
  }
}

void fill_replication_slots(RowWriter& writer) {
  ReplicationSlots& slots = writer.execution().workspace().replication_slots();
  for (const ReplicationSlot& slot : slots.all()) {
    const auto* database = writer.schema().find<DatabaseEntry>(slot.database);
    if (database == nullptr) continue;
    const ReplicationSlot::Claim claim = slot.claim.lock();
    const Value position = as_lsn(slot.confirmed);
    const uint64_t limit_bytes = slots.limit_bytes();
    const auto safe_bytes = static_cast<int64_t>(limit_bytes - slots.stored_bytes_after(slot.confirmed));
    writer.add({{"slot_name", slot.name},
                {"plugin", "pgoutput"},
                {"slot_type", "logical"},
                {"datoid", slot.database},
                {"database", database->name},
                {"temporary", slot.is_temporary},
                {"active", claim != nullptr},
                {"active_pid", claim ? Value::of_integer(*claim) : Value::null()},
                {"restart_lsn", position},
                {"confirmed_flush_lsn", position},
                {"wal_status", slot.is_lost() ? "lost" : "reserved"},
                {"safe_wal_size",
                 slot.is_lost() || limit_bytes == 0 ? Value::null() : Value::of_integer(safe_bytes)}});
  }
}

void fill_streams(RowWriter& writer) {
  SessionState& own = writer.execution().session();
  const Authority& reader = own.rights.authority_to("read pg_stat_replication");
  for (const ReplicationSlot& slot : own.workspace.replication_slots().all()) {
    const ReplicationSlot::Claim claim = slot.claim.lock();
    const auto sender = claim && slot.stream ? own.activity.registry().report_of(*claim) : std::nullopt;
    if (!sender) continue;
    writer.add({{"pid", sender->backend_id},
                {"usesysid", sender->user.id()},
                {"usename", sender->user.name},
                {"application_name", sender->application_name}});
    if (!reader.may_watch(sender->user.name)) continue;
    writer.amend({{"backend_start", timestamp_of(sender->session_start)}});
    if (sender->client)
      writer.amend({{"client_addr", sender->client->host}, {"client_port", sender->client->port}});
    if (reader.has(predefined_role::read_all_stats)) amend_progress(writer, *slot.stream);
  }
}

Routines publication_routines() {
  using enum TypeId;
  constexpr Stability each_time = Stability::volatile_call;
  return {
      {.name = "pg_create_logical_replication_slot",
       .parameters = {name, name},
       .result = record,
       .evaluator = strict<create_logical_slot>,
       .stability = each_time,
       .outputs = {{"slot_name", name}, {"lsn", pg_lsn}}},
      {"pg_current_wal_flush_lsn", {}, pg_lsn, strict<current_position>, each_time},
      {"pg_current_wal_insert_lsn", {}, pg_lsn, strict<current_position>, each_time},
      {"pg_current_wal_lsn", {}, pg_lsn, strict<current_position>, each_time},
      {"pg_drop_replication_slot", {name}, void_type, strict<drop_slot>, each_time},
      {.name = "pg_get_publication_tables",
       .parameters = {text},
       .result = record,
       .evaluator = describing<tables_of_publication>,
       .stability = Stability::stable,
       .generator = array_elements,
       .outputs = {{"relid", oid}, {"attrs", int2_vector}, {"qual", text}}},
      {"pg_get_replica_identity_index",
       {regclass},
       oid,
       describing<replica_identity_index>,
       Stability::stable},
      {"pg_last_wal_receive_lsn", {}, pg_lsn, strict<replayed_position>, each_time},
      {"pg_last_wal_replay_lsn", {}, pg_lsn, strict<replayed_position>, each_time},
      {"pg_logical_emit_message", {boolean, text, bytea}, pg_lsn, strict<emit_message>, each_time},
      {"pg_logical_emit_message", {boolean, text, text}, pg_lsn, strict<emit_message>, each_time},
      {"pg_relation_is_publishable", {regclass}, boolean, strict<is_publishable>, Stability::stable},
      {"spillway_feed_lsn", {}, pg_lsn, strict<current_position>, each_time},
  };
}

}  // namespace spillway::sql::system
