#include "sql/feed/published_table.h"

#include <endian.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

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

// An update leaves out a value of this size that it neither changes nor assigns, as PostgreSQL does with a
// TOASTed one. That happens only in rows of more than this, so consumers of shorter rows count on all values.
// Assigning a value anew is how an operator brings it to a consumer that lacks it.
constexpr size_t least_omitted_bytes = 2032;
constexpr Bytes mark_of_unlogged_table = "u";
// The flags of a stored listing.
constexpr uint8_t as_whole_flag = 1;
constexpr uint8_t choice_follows_flag = 2;

// A part of a key would not tell a consumer which row is meant.
bool is_known_by_whole_row(const Table& table) {
  const Index* const key = table.primary_key();
  return table.has_full_identity || key == nullptr ||
         std::ranges::any_of(
             key->columns, [&](const IndexColumn& part) { return table.columns[part.column].is_generated; });
}

// By name, since a partition and its partitioned table are altered one after the other.
using ColumnChoice = std::set<std::string_view>;

// A subscriber computes the generated ones itself.
ColumnChoice columns_in(const Publication& publication, const Table& table) {
  ColumnChoice chosen;
  for (size_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    if (!column.is_generated && publication.has_column(table, position)) chosen.insert(column.name);
  }
  return chosen;
}

// As in PostgreSQL, no list does for a whole row, since the table may get further columns.
bool lists_identity(const ColumnChoice& listed, const Table& table, bool by_whole_row) {
  return !by_whole_row && std::ranges::all_of(table.primary_key()->columns, [&](const IndexColumn& part) {
    return listed.contains(table.columns[part.column].name);
  });
}

std::vector<PublishedColumn> published_columns(const Table& table, const ColumnChoice& chosen,
                                               bool by_whole_row) {
  std::vector<PublishedColumn> columns;
  const Index* const key = table.primary_key();
  for (size_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    const bool is_in_key =
        key != nullptr && std::ranges::count(key->columns, position, &IndexColumn::column) > 0;
    if (chosen.contains(column.name))
      columns.push_back({column.type, static_cast<uint16_t>(position), is_in_key || by_whole_row});
  }
  return columns;
}

std::string begin_naming_message(char kind, uint32_t oid, std::string_view name_space,
                                 std::string_view name) {
  std::string message(1, kind);
  append_big_endian<uint32_t>(message, oid);
  return message.append(name_space).append(1, '\0').append(name).append(1, '\0');
}

TableDescription::Relation describe_relation(const Schema& schema, const Table& table,
                                             const ColumnChoice& chosen, bool by_whole_row) {
  TableDescription::Relation relation{table.id};
  std::string message = begin_naming_message('R', static_cast<uint32_t>(table.id),
                                             name_of_namespace(schema, table.parent), table.name);
  message += by_whole_row ? 'f' : 'd';
  const std::vector<PublishedColumn> columns = published_columns(table, chosen, by_whole_row);
  append_big_endian<uint16_t>(message, columns.size());
  for (const PublishedColumn& published : columns) {
    const Column& column = table.columns[published.position];
    message.append(1, published.is_identity ? 1 : 0).append(column.name).append(1, '\0');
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

void write_messages(Encoder out, const std::vector<std::string>& messages) {
  out.put(static_cast<uint16_t>(messages.size()));
  for (const std::string& message : messages) out.put_sized(message);
}

std::vector<std::string> read_messages(Decoder& in) {
  std::vector<std::string> messages;
  for (auto count = in.get<uint16_t>(); count > 0 && in.ok(); --count) messages.emplace_back(in.get_sized());
  return messages;
}

[[noreturn]] void fail_without_identity(char action, std::string_view table) {
  SqlError error(sqlstate::invalid_column_reference,
                 fmt::format(R"(cannot {} table "{}")", action == 'U' ? "update" : "delete from", table));
  error.detail = "Column list used by the publication does not cover the replica identity.";
  throw error;
}

}  // namespace

std::vector<std::optional<Type>> TableDescription::Relation::built_in_types() const {
  Decoder in(messages.back());
  const auto skip_name = [&] { in.get_raw(in.rest().find('\0') + 1); };
  in.get_raw(sizeof 'R' + sizeof(uint32_t));
  skip_name();
  skip_name();
  in.get<char>();
  std::vector<std::optional<Type>> types(be16toh(in.get<uint16_t>()));
  for (std::optional<Type>& type : types) {
    in.get<char>();
    skip_name();
    type = type_with_oid(be32toh(in.get<uint32_t>()));
    in.get<int32_t>();
    if (type && (internal_name(type->id).starts_with("reg") || type->id == TypeId::tid)) type.reset();
  }
  if (!in.ok()) fail_damaged_feed();
  return types;
}

std::string TableDescription::actions_missed_by(const Publication& publication) const {
  const bool lists_whole = whole.id != ObjectId{} && publication.lists(whole.id);
  if (std::ranges::count(listings, publication.name, &Listing::publication) > 0 ||
      !(lists_whole || publication.lists(own.id)) || (is_unlogged && publication.has_all_tables))
    return {};
  std::string actions = publication.actions;
  if (lists_whole && publication.via_root) std::erase(actions, 'T');
  return actions;
}

std::string TableDescription::encode() const {
  std::string bytes;
  Encoder out(bytes);
  for (const Relation* relation : {&own, &whole}) write_messages(out.put(relation->id), relation->messages);
  for (const auto& [publication, actions, is_as_whole, choice, messages] : listings) {
    out.put_sized(publication).put_sized(actions);
    out.put<uint8_t>((is_as_whole ? as_whole_flag : 0) | (choice.empty() ? 0 : choice_follows_flag));
    if (!choice.empty()) write_messages(out.put_sized(choice), messages);
  }
  if (is_unlogged) out.put_raw(mark_of_unlogged_table);
  return bytes;
}

DescriptionId TableDescription::id_of(Bytes encoded) {
  return DescriptionId{XXH3_64bits(encoded.data(), encoded.size())};
}

TableDescription TableDescription::decode(Bytes bytes) {
  TableDescription made;
  Decoder in(bytes);
  for (Relation* relation : {&made.own, &made.whole}) {
    relation->id = in.get<ObjectId>();
    relation->messages = read_messages(in);
  }
  while (in.ok() && !in.at_end() && in.rest() != mark_of_unlogged_table) {
    Listing listing{std::string(in.get_sized()), std::string(in.get_sized())};
    const auto flags = in.get<uint8_t>();
    listing.is_as_whole = (flags & as_whole_flag) != 0;
    if ((flags & choice_follows_flag) != 0) {
      listing.choice_of_columns = in.get_sized();
      listing.messages = read_messages(in);
    }
    made.listings.push_back(std::move(listing));
  }
  if (!in.ok()) fail_damaged_feed();
  made.is_unlogged = !in.at_end();
  return made;
}

std::shared_ptr<const PublishedTable> PublishedTable::of(const Schema& schema, const Table& table) {
  const auto* space = schema.find<Namespace>(table.parent);
  if (space == nullptr || is_temporary(table.id) || table.definition) return nullptr;
  TableDescription description{
      .own = {table.id}, .whole = {table.partition_of.table}, .is_unlogged = table.is_unlogged};
  struct Member {
    size_t listing;
    ColumnChoice columns;
    bool has_list;
  };
  std::vector<Member> members;
  ColumnChoice stored;
  for (const Publication* publication : publications_of(schema, space->parent)) {
    const bool is_as_whole = publication->shows_as_whole(table);
    const bool has_it = is_as_whole || publication->shows(table);
    description.listings.push_back({publication->name, has_it ? publication->actions : "", is_as_whole});
    if (is_as_whole) std::erase(description.listings.back().actions, 'T');  // It would empty the whole.
    if (!has_it) continue;
    const Table& named = is_as_whole ? partitioned_table_of(schema, table) : table;  // PU2.
    members.push_back({description.listings.size() - 1, columns_in(*publication, named),
                       !publication->columns_of(named.id).empty()});
    stored.insert(members.back().columns.begin(), members.back().columns.end());  // PT3.
  }
  if (members.empty()) return std::make_shared<const PublishedTable>(description, Layout());
  const Table& whole = table.is_partition() ? partitioned_table_of(schema, table) : table;
  // A change that goes by the partitioned table's name must have all that identifies a row there.
  const bool by_whole_row =
      is_known_by_whole_row(table) ||
      (is_known_by_whole_row(whole) &&
       std::ranges::any_of(description.listings, &TableDescription::Listing::is_as_whole));
  const auto describe = [&](bool as_whole, const ColumnChoice& chosen) {
    return describe_relation(schema, as_whole ? whole : table, chosen,
                             as_whole ? is_known_by_whole_row(whole) : by_whole_row);
  };
  if (table.is_partition()) description.whole = describe(/*as_whole=*/true, stored);
  description.own = describe(/*as_whole=*/false, stored);

  Layout layout{published_columns(table, stored, by_whole_row), by_whole_row, {}, table.name};
  for (const auto& [index, columns, has_list] : members) {
    TableDescription::Listing& listing = description.listings[index];
    if (has_list && !lists_identity(columns, table, by_whole_row)) layout.refused_actions += listing.actions;
    if (columns == stored) continue;
    listing.messages = describe(listing.is_as_whole, columns).messages;
    for (const PublishedColumn& column : layout.columns)
      listing.choice_of_columns += columns.contains(table.columns[column.position].name)
                                       ? UnpackOptions::sent
                                       : UnpackOptions::left_out;
  }
  return std::make_shared<const PublishedTable>(description, std::move(layout));
}

PublishedTable::PublishedTable(const TableDescription& description, Layout layout)
    : description_(description.encode()),
      id_(TableDescription::id_of(description_)),
      is_in_a_publication_(!description.own.messages.empty()),
      layout_(std::move(layout)) {
  for (const TableDescription::Listing& listing : description.listings) actions_ += listing.actions;
}

void PublishedTable::append_change(const Value* old_row, const Value* new_row,
                                   std::span<const uint16_t> assigned_columns, Appender& out) const {
  const char action = action_of(old_row, new_row);
  const std::span<const PublishedColumn> columns = layout_.columns;
  if (action != 'I' && std::ranges::count(layout_.refused_actions, action) > 0) [[unlikely]]
    fail_without_identity(action, layout_.table_name);  // PT4.
  const auto is_kept = [&](const PublishedColumn& column) {
    return action == 'U' && identical(column.type, old_row[column.position], new_row[column.position]);
  };
  const auto changes_identity = [&](const PublishedColumn& column) {
    return column.is_identity && !is_kept(column);
  };
  out.put(action);
  if (old_row != nullptr &&
      (layout_.is_known_by_whole_row || std::ranges::any_of(columns, changes_identity))) {
    out.put(layout_.is_known_by_whole_row ? 'O' : 'K');
    for (const PublishedColumn& column : columns)
      append_packed_column(column.type, column.is_identity ? old_row[column.position] : Value::null(), out);
  }
  if (new_row == nullptr) return;
  out.put('N');
  for (const PublishedColumn& column : columns) {
    const Value& value = new_row[column.position];
    const bool is_long = value.has_bytes() && value.bytes().size() >= least_omitted_bytes;
    if (is_long && !column.is_identity && is_kept(column) &&
        std::ranges::count(assigned_columns, column.position) == 0) {
      out.put(PackedForm::unchanged);
    } else {
      append_packed_column(column.type, value, out);
    }
  }
}

void fail_damaged_feed() {
  fail(sqlstate::data_corrupted, "the change feed is damaged; drop its slots, and make new ones");
}

}  // namespace spillway::sql
