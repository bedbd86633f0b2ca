#include "sql/system/objects.h"

#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/parser/parser.h"
#include "sql/system/contents.h"
#include "sql/system/describing.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"
#include "sql/system/view_text.h"
#include "sql/types/object_reference.h"

namespace spillway::sql::system {

namespace {

using Text = std::string_view;

struct CatalogClass {
  int64_t oid;
  std::string_view name;
};

// The relation of pg_catalog that lists what the comment is on.
CatalogClass class_of(const Object& holder, const Comment& comment) {
  if (holder.kind() == ObjectKind::database) return {oids::pg_database, "pg_database"};
  if (holder.kind() == ObjectKind::name_space) return {oids::pg_namespace, "pg_namespace"};
  if (holder.kind() == ObjectKind::type) return {oids::pg_type, "pg_type"};
  if (holder.kind() == ObjectKind::function) return {oids::pg_proc, "pg_proc"};
  const auto* table = holder.as<Table>();
  if (table != nullptr && std::ranges::count(table->triggers, comment.on.id, &Trigger::id) > 0)
    return {oids::pg_trigger, "pg_trigger"};
  const bool is_check = table != nullptr && std::ranges::count(table->checks, comment.on.id, &Check::id) > 0;
  if (is_check || comment.on.column == Comment::of_constraint) return {oids::pg_constraint, "pg_constraint"};
  return {oids::pg_class, "pg_class"};
}

int64_t column_of(const Comment& comment) { return std::max<int64_t>(comment.on.column, 0); }

// An empty `catalog` stands for any.
Value description(Call call, int64_t oid, int64_t column, Text catalog) {
  const auto id = static_cast<ObjectId>(oid);
  const Object* holder = Execution::of(call.context).session().find_holder(id);
  if (holder == nullptr) return Value::null();
  for (const Comment& comment : holder->comments) {
    if (comment.on.id != id || column_of(comment) != column) continue;
    if (catalog.empty() || catalog == class_of(*holder, comment).name)
      return Value::of_bytes(call.arena().copy(comment.text));
  }
  return Value::null();
}

Value description_in(Call call, int64_t oid, Text catalog) { return description(call, oid, 0, catalog); }
Value any_description(Call call, int64_t oid) { return description(call, oid, 0, {}); }
Value column_description(Call call, int64_t oid, int64_t column) {
  return description(call, oid, column, "pg_class");
}

Value view_definition(Call call, int64_t oid) {
  SessionState& session = Execution::of(call.context).session();
  const auto as_statement = [&](Text query) {
    return Value::of_bytes(call.arena().copy(fmt::format(" {};", query)));
  };
  const Object* holder = session.find_holder(static_cast<ObjectId>(oid));
  if (holder != nullptr && view_in(*holder) != nullptr)
    return as_statement(current_text_of(*view_in(*holder), session));
  const auto found = std::ranges::find(all_relations(), oid, &SystemRelation::oid);
  return found != all_relations().end() && found->is_view() ? as_statement(found->view_text) : Value::null();
}

Value view_definition_by_name(Call call, Text name) {
  return view_definition(call, call.host().find_object(TypeId::regclass, name));
}
// The text is the user's own, so it has only one layout.
Value laid_out_definition(Call call, int64_t oid, Value /*layout*/) { return view_definition(call, oid); }
Value laid_out_definition_by_name(Call call, Text name, Value /*layout*/) {
  return view_definition_by_name(call, name);
}

Value last_value_of(const Sequence& sequence) {
  const CounterPosition position = sequence.counter->position_within(sequence.range);
  return position.is_spent ? Value::of_integer(position.value) : Value::null();
}

Value sequence_last_value(Call call, Value relation) {
  const ObjectReference reference(relation);
  SessionState& session = Execution::of(call.context).session();
  const Object* holder = session.find_holder(ObjectId{reference.oid()});
  if (holder == nullptr || holder->kind() != ObjectKind::sequence)
    fail(sqlstate::wrong_object_type, R"("{}" is not a sequence)", reference.name());
  session.rights.require(*holder, Privileges::select | Privileges::usage);
  session.transaction.observe_others();
  return last_value_of(*holder->as<Sequence>());
}

}  // namespace

void fill_databases(RowWriter& writer) {
  for (const Object* object : writer.schema().members_of(cluster_id)) {
    const auto* entry = object->as<DatabaseEntry>();
    if (entry == nullptr) continue;
    writer.add({{"oid", entry->id},
                {"datname", entry->name},
                {"encoding", utf8_encoding},
                {"datlocprovider", "c"},
                {"datallowconn", true},
                {"datconnlimit", -1},
                {"dattablespace", oids::default_tablespace},
                {"datcollate", "C"},
                {"datctype", locale_name(case_rules_of(writer.schema(), entry->id))}});
    writer.amend_rights(*entry, "datdba", "datacl");
    if (entry->is_alias()) writer.amend({{"dataliasof", entry->database()}});
  }
}

void fill_namespaces(RowWriter& writer) {
  for (const ObjectId id : {pg_catalog_id, information_schema_id}) {
    writer.add({{"oid", id},
                {"nspname", name_of_namespace(writer.schema(), id)},
                {"nspowner", oids::administrator}});
  }
  for (const auto* space : writer.all<Namespace>()) {
    writer.add({{"oid", space->id}, {"nspname", space->name}});
    writer.amend_rights(*space, "nspowner", "nspacl");
  }
}

void fill_sequences(RowWriter& writer) {
  for (const auto* sequence : writer.all<Sequence>()) {
    const CounterRange& range = sequence->range;
    writer.add({{"seqrelid", sequence->id},
                {"seqtypid", oid_of(sequence->type)},
                {"seqstart", sequence->start},
                {"seqincrement", range.step},
                {"seqmax", range.maximum},
                {"seqmin", range.minimum},
                {"seqcache", sequence->cache},
                {"seqcycle", range.cycles}});
  }
}

void fill_sequence_summaries(RowWriter& writer) {
  for (const auto* sequence : writer.all<Sequence>()) {
    const CounterRange& range = sequence->range;
    writer.add({{"schemaname", name_of_namespace(writer.schema(), sequence->parent)},
                {"sequencename", sequence->name},
                {"sequenceowner", writer.acl_of(*sequence).owner},
                {"data_type", oid_of(sequence->type)},
                {"start_value", sequence->start},
                {"min_value", range.minimum},
                {"max_value", range.maximum},
                {"increment_by", range.step},
                {"cycle", range.cycles},
                {"cache_size", sequence->cache}});
    if (writer.execution().session().rights.holds(*sequence, Privileges::select | Privileges::usage))
      writer.amend({{"last_value", last_value_of(*sequence)}});
  }
}

void fill_descriptions(RowWriter& writer) {
  for (const Object* object : writer.objects()) {
    for (const Comment& comment : object->comments) {
      writer.add({{"objoid", comment.on.id},
                  {"classoid", class_of(*object, comment).oid},
                  {"objsubid", column_of(comment)},
                  {"description", comment.text}});
    }
  }
}

void fill_database_descriptions(RowWriter& writer) {
  for (const Object* entry : writer.schema().members_of(cluster_id)) {
    if (entry->kind() != ObjectKind::database) continue;
    for (const Comment& comment : entry->comments) {
      writer.add({{"objoid", entry->id}, {"classoid", oids::pg_database}, {"description", comment.text}});
    }
  }
}

Routines object_routines() {
  using enum TypeId;
  constexpr Stability stable = Stability::stable;
  return {
      {"col_description", {oid, int4}, text, describing<column_description>, stable},
      {"obj_description", {oid}, text, describing<any_description>, stable},
      {"obj_description", {oid, name}, text, describing<description_in>, stable},
      {"shobj_description", {oid, name}, text, describing<description_in>, stable},
      {"pg_get_viewdef", {oid}, text, describing<view_definition>, stable},
      {"pg_get_viewdef", {oid, boolean}, text, describing<laid_out_definition>, stable},
      {"pg_get_viewdef", {oid, int4}, text, describing<laid_out_definition>, stable},
      {"pg_get_viewdef", {text}, text, describing<view_definition_by_name>, stable},
      {"pg_get_viewdef", {text, boolean}, text, describing<laid_out_definition_by_name>, stable},
      {"pg_sequence_last_value", {regclass}, int8, strict<sequence_last_value>, Stability::volatile_call},
  };
}

}  // namespace spillway::sql::system
