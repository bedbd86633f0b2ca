#include "sql/replication/source_tables.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "sql/parser/identifiers.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

template <typename Number>
Number number_in(const Publisher::Row& row, size_t column) {
  Number number = 0;
  if (!absl::SimpleAtoi(field_of(row, column), &number))
    fail(sqlstate::connection_failure, "the publisher has given an unexpected answer");
  return number;
}

// A row for each column of each table in each publication. Before version 18 the view lists generated columns,
// although they are not sent.
constexpr std::string_view columns_query = R"(
    SELECT c.oid, t.schemaname, t.tablename, c.relkind, c.relispartition, t.pubname, t.rowfilter, a.attname, a.atttypid, a.atttypmod
    FROM pg_catalog.pg_publication_tables t
    JOIN pg_catalog.pg_namespace n ON n.nspname = t.schemaname
    JOIN pg_catalog.pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename
    LEFT JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid AND a.attname = ANY (t.attnames) AND ({} OR a.attgenerated = '')
    WHERE t.pubname IN ({}) ORDER BY a.attnum)";

struct Listing {
  SourceTable table;
  bool is_partition = false;
};

using Listings = std::map<std::pair<uint32_t, std::string>, Listing>;  // By table and publication.

Listings read_listings(Publisher& publisher, const std::string& publications) {
  Listings listings;
  for (const Publisher::Row& row :
       publisher.query(fmt::format(columns_query, publisher.version() >= 180000, publications))) {
    const auto oid = number_in<uint32_t>(row, 0);
    const auto [entry, is_new] = listings.try_emplace({oid, field_of(row, 5)});
    if (is_new) {
      entry->second = {
          {oid, field_of(row, 1), field_of(row, 2), {}, field_of(row, 3) == "p", row.at(6).value_or("")},
          field_of(row, 4) == "t"};
    }
    if (row.at(7))
      entry->second.table.columns.push_back(
          {field_of(row, 7), number_in<uint32_t>(row, 8), number_in<int32_t>(row, 9)});
  }
  return listings;
}

// A row is sent if any publication wants it.
void merge_listing(SourceTable& table, const SourceTable& other) {
  if (!std::ranges::equal(table.columns, other.columns, {}, &SourceColumn::name, &SourceColumn::name)) {
    fail(sqlstate::feature_not_supported,
         R"(cannot use different column lists for table "{}.{}" in different publications)", table.schema,
         table.name);
  }
  const bool wants_all = table.row_filter.empty() || other.row_filter.empty();
  table.row_filter = wants_all ? "" : fmt::format("({}) OR ({})", table.row_filter, other.row_filter);
}

// Whatever else does not fit is an error when it comes. A numeric would be rounded in silence.
bool would_round(const SourceColumn& source, Type local) {
  const auto scale_of = [](int32_t modifier) {
    return static_cast<int16_t>((modifier - 4) << 5) >> 5;
  };  // It has 11 bits.
  return local.id == TypeId::numeric && local.modifier != Type::no_modifier && source.type == oid_of(local) &&
         (source.modifier == Type::no_modifier || scale_of(source.modifier) > scale_of(local.modifier));
}

}  // namespace

std::string SourceTable::quoted_name() const {
  return quote_identifier(schema) + "." + quote_identifier(name);
}

std::vector<SourceTable> list_source_tables(Publisher& publisher,
                                            const std::vector<std::string>& publications) {
  const std::vector<Publisher::Row> existing =
      publisher.query("SELECT pubname FROM pg_catalog.pg_publication");
  std::vector<std::string> literals;
  for (const std::string& name : publications) {
    if (std::ranges::count(existing, Publisher::Row{name}) == 0)
      fail(sqlstate::undefined_object, R"(publication "{}" does not exist on the publisher)", name);
    literals.push_back(quote_literal(name));
  }
  std::map<uint32_t, Listing> merged;
  for (const auto& [key, listing] : read_listings(publisher, fmt::format("{}", fmt::join(literals, ", ")))) {
    if (const auto [entry, is_new] = merged.try_emplace(key.first, listing); !is_new)
      merge_listing(entry->second.table, listing.table);
  }
  // One publication may list a partition whose changes another sends by the name of its table.
  const bool has_roots =
      std::ranges::any_of(merged, [](const auto& entry) { return entry.second.table.is_partitioned; });
  const auto goes_by_ancestor = [&](uint32_t oid) {
    return std::ranges::any_of(
        publisher.query(fmt::format("SELECT relid::oid FROM pg_catalog.pg_partition_ancestors('{}')", oid)),
        [&](const Publisher::Row& row) {
          return number_in<uint32_t>(row, 0) != oid && merged.contains(number_in<uint32_t>(row, 0));
        });
  };
  std::vector<SourceTable> tables;
  for (const auto& [oid, listing] : merged) {
    if (!has_roots || !listing.is_partition || !goes_by_ancestor(oid)) tables.push_back(listing.table);
  }
  return tables;
}

const Table& local_table_for(const SourceTable& source, const Schema& schema, ObjectId database) {
  const auto* space = schema.find<Namespace>(database, source.schema);
  const Table* table = space == nullptr ? nullptr : schema.find<Table>(space->id, source.name);
  if (table == nullptr || table->definition)
    fail(sqlstate::undefined_table, R"(relation "{}.{}" does not exist)", source.schema, source.name);
  for (const SourceColumn& column : source.columns) {
    const std::optional<size_t> position = table->find_column(column.name);
    const auto refuse = [&](std::string_view fault) {
      fail(sqlstate::object_not_in_prerequisite_state, R"(table "{}.{}" {} the publisher's column "{}")",
           source.schema, source.name, fault, column.name);
    };
    if (!position) refuse("lacks");
    if (table->columns[*position].is_generated) refuse("generates");
    if (would_round(column, table->columns[*position].type)) refuse("has fewer decimal places than");
  }
  return *table;
}

const Table& subscribed_table_for(const SourceTable& source, const Schema& schema,
                                  const Subscription& subscription, ObjectId id) {
  const Table& table = local_table_for(source, schema, subscription.parent);
  if (table.id == id) return table;
  fail(sqlstate::object_not_in_prerequisite_state,
       R"(table "{}.{}" is not in the subscription; run ALTER SUBSCRIPTION ... REFRESH PUBLICATION)",
       source.schema, source.name);
}

}  // namespace spillway::sql
