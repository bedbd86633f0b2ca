#include "sql/feed/published_table.h"

#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publication.h"
#include "sql/catalog/search_path.h"
#include "sql/catalog/user_type.h"
#include "sql/expression/tree.h"
#include "sql/feed/packed_change.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::sql {
namespace {

// An update leaves out a value of this size if it has not changed, as PostgreSQL does with a TOASTed one. A
// payment would otherwise write the whole profiles of its wallet and its merchant.
constexpr size_t least_omitted_bytes = 128;

bool is_known_by_whole_row(const Table& table) {
  return table.has_full_identity || table.primary_key() == nullptr;
}

std::vector<bool> identity_columns(const Table& table) {
  std::vector<bool> is_identity(table.columns.size(), is_known_by_whole_row(table));
  if (const Index* key = table.primary_key()) {
    for (const IndexColumn& part : key->columns) is_identity[part.column] = true;
  }
  return is_identity;
}

std::string begin_naming_message(char kind, uint32_t oid, std::string_view name_space,
                                 std::string_view name) {
  std::string message(1, kind);
  append_big_endian<uint32_t>(message, oid);
  return message.append(name_space).append(1, '\0').append(name).append(1, '\0');
}

TableDescription::Relation describe_relation(const Schema& schema, const Table& table) {
  TableDescription::Relation relation{table.id};
  std::string message = begin_naming_message('R', static_cast<uint32_t>(table.id),
                                             name_of_namespace(schema, table.parent), table.name);
  message += is_known_by_whole_row(table) ? 'f' : 'd';
  append_big_endian<uint16_t>(message, table.columns.size());
  const std::vector<bool> is_identity = identity_columns(table);
  for (size_t position = 0; const Column& column : table.columns) {
    message.append(1, is_identity[position++] ? 1 : 0).append(column.name).append(1, '\0');
    append_big_endian<uint32_t>(message, oid_of(column.type));
    append_big_endian<int32_t>(message, reported_modifier(column.type));
    if (const auto* type = schema.find<UserType>(ObjectId{oid_of(column.type.element())})) {
      relation.messages.push_back(begin_naming_message('Y', oid_of(column.type),
                                                       name_of_namespace(schema, type->parent),
                                                       (column.type.is_array ? "_" : "") + type->name));
    }
  }
  relation.messages.push_back(std::move(message));
  return relation;
}

}  // namespace

std::string TableDescription::encode() const {
  std::string bytes;
  Encoder out(bytes);
  for (const Relation* relation : {&own, &whole}) {
    out.put(relation->id).put(static_cast<uint16_t>(relation->messages.size()));
    for (const std::string& message : relation->messages) out.put_sized(message);
  }
  for (const auto& [publication, actions, is_as_whole] : listings)
    out.put_sized(publication).put_sized(actions).put<uint8_t>(is_as_whole);
  return bytes;
}

TableDescription TableDescription::decode(Bytes bytes) {
  TableDescription made;
  Decoder in(bytes);
  for (Relation* relation : {&made.own, &made.whole}) {
    relation->id = in.get<ObjectId>();
    for (auto count = in.get<uint16_t>(); count > 0 && in.ok(); --count)
      relation->messages.emplace_back(in.get_sized());
  }
  while (in.ok() && !in.at_end())
    made.listings.push_back(
        {std::string(in.get_sized()), std::string(in.get_sized()), in.get<uint8_t>() != 0});
  if (!in.ok()) fail_damaged_feed();
  return made;
}

std::shared_ptr<const PublishedTable> PublishedTable::of(const Schema& schema, const Table& table) {
  const auto* space = schema.find<Namespace>(table.parent);
  if (space == nullptr) return nullptr;
  TableDescription description;
  for (const Publication* publication : publications_of(schema, space->parent)) {
    const bool is_as_whole = publication->shows_as_whole(table);
    if (!is_as_whole && !publication->shows(table)) continue;
    description.listings.push_back({publication->name, publication->actions, is_as_whole});
    if (is_as_whole) std::erase(description.listings.back().actions, 'T');  // It would empty the whole.
  }
  if (description.listings.empty()) return nullptr;
  description.own = describe_relation(schema, table);
  if (table.is_partition())
    description.whole = describe_relation(schema, partitioned_table_of(schema, table));
  return std::make_shared<const PublishedTable>(table, description);
}

PublishedTable::PublishedTable(const Table& table, const TableDescription& description)
    : description_(description.encode()),
      id_(DescriptionId{XXH3_64bits(description_.data(), description_.size())}),
      is_known_by_whole_row_(is_known_by_whole_row(table)) {
  for (const bool is_identity : identity_columns(table))
    columns_.push_back({table.columns[columns_.size()].type, is_identity});
  for (const TableDescription::Listing& listing : description.listings) actions_ += listing.actions;
}

void PublishedTable::append_change(const Value* old_row, const Value* new_row, Appender& out) const {
  const char action = action_of(old_row, new_row);
  const std::span<const PublishedColumn> columns = columns_;
  const auto is_kept = [&](size_t column) {
    return action == 'U' && identical(columns[column].type, old_row[column], new_row[column]);
  };
  out.put(action);
  if (old_row != nullptr) {
    bool needs_old_row = is_known_by_whole_row_;
    for (size_t column = 0; column < columns.size() && !needs_old_row; ++column)
      needs_old_row = columns[column].is_identity && !is_kept(column);
    if (needs_old_row) out.put(is_known_by_whole_row_ ? 'O' : 'K');
    for (size_t column = 0; column < columns.size() && needs_old_row; ++column)
      append_packed_column(columns[column].type,
                           columns[column].is_identity ? old_row[column] : Value::null(), out);
  }
  if (new_row == nullptr) return;
  out.put('N');
  for (size_t column = 0; column < columns.size(); ++column) {
    const bool is_long = new_row[column].has_bytes() && new_row[column].bytes().size() >= least_omitted_bytes;
    if (is_long && !columns[column].is_identity && is_kept(column)) {
      out.put(PackedForm::unchanged);
    } else {
      append_packed_column(columns[column].type, new_row[column], out);
    }
  }
}

void fail_damaged_feed() {
  fail(sqlstate::data_corrupted, "the change feed is damaged; drop its slots, and make new ones");
}

}  // namespace spillway::sql
