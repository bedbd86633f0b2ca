// The tables that a publisher offers, and the local ones that they go to.
#pragma once

#include <string>
#include <vector>

#include "sql/replication/publisher.h"

namespace spillway::sql {

struct SourceColumn {
  std::string name;
  uint32_t type = 0;
  int32_t modifier = -1;
  bool is_identity = false;  // Only a stream says so.
};

struct SourceTable {
  std::string quoted_name() const;

  uint32_t oid = 0;
  std::string schema;
  std::string name;
  std::vector<SourceColumn> columns;
  bool is_partitioned = false;
  std::string row_filter;  // SQL, or empty.
};

// Those by whose names the publications send changes. It fails if one of these does not exist.
std::vector<SourceTable> list_source_tables(Publisher& publisher,
                                            const std::vector<std::string>& publications);

// The table of the same name. It fails unless that can hold the source's values as they are.
const Table& local_table_for(const SourceTable& source, const Schema& schema, ObjectId database);
// It also fails if that is another than the one with this id, which the subscription has.
const Table& subscribed_table_for(const SourceTable& source, const Schema& schema,
                                  const Subscription& subscription, ObjectId id);

}  // namespace spillway::sql
