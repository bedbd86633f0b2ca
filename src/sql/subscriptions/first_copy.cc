#include "sql/subscriptions/first_copy.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <deque>

#include "io/tasks/priority.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/partitions.h"
#include "sql/parser/identifiers.h"
#include "sql/replication/source_tables.h"
#include "sql/subscriptions/failures.h"

namespace spillway::sql {
namespace {

using namespace std::chrono_literals;
using TableState = SubscribedTable::State;

constexpr size_t most_copy_streams = 4;  // The publisher must have a connection for each.
constexpr int64_t part_bytes = 16 * MiB;
constexpr int64_t most_parts = 1 << 17;
constexpr size_t copy_piece_bytes = 256 * KiB;
constexpr std::string_view begin_snapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

struct TableCopy {
  ObjectId id;
  SourceTable source;
  std::atomic<size_t> parts_left = 0;
};

struct CopyPart {
  TableCopy* table;
  std::string condition;
};

int64_t integer_in(const std::string& text) {
  int64_t number = 0;
  if (!absl::SimpleAtoi(text, &number))
    fail(sqlstate::connection_failure, "the publisher has given an unexpected answer");
  return number;
}

// Between them they cover every value, whatever the bounds are.
std::vector<std::string> ranges_between(std::string_view column, const std::vector<std::string>& bounds) {
  std::vector<std::string> conditions{"true"};
  for (const std::string& bound : bounds) {
    conditions.back() += fmt::format(" AND {} < {}", column, bound);
    conditions.push_back(fmt::format("{} >= {}", column, bound));
  }
  return conditions;
}

// PostgreSQL reads a range of pages, and Spillway a range of its primary key if that begins with an integer.
std::vector<std::string> split_table(Publisher& publisher, const SourceTable& table) {
  const auto size =
      publisher.query(fmt::format("SELECT pg_relation_size('{}'), current_setting('block_size')", table.oid));
  const int64_t bytes = integer_in(field_of(size, 0));
  const int64_t parts = std::min(bytes / part_bytes + 1, most_parts);
  std::vector<std::string> bounds;
  if (!publisher.is_spillway()) {
    const int64_t pages = bytes / std::max<int64_t>(integer_in(field_of(size, 1)), 1);
    for (int64_t part = 1; part < parts; ++part)
      bounds.push_back(fmt::format("'({},0)'::tid", pages * part / parts));
    return ranges_between("ctid", bounds);
  }
  const auto key = publisher.query(fmt::format(
      "SELECT a.attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = "
      "i.indkey[0] "
      "WHERE i.indrelid = {} AND i.indisprimary AND a.atttypid IN ('int4'::regtype, 'int8'::regtype)",
      table.oid));
  if (key.empty() || parts == 1) return {"true"};
  const std::string column = quote_identifier(field_of(key, 0));
  const auto ends = publisher.query(
      fmt::format("SELECT coalesce((SELECT min({0}) FROM {1}), 0), coalesce((SELECT max({0}) FROM {1}), 0)",
                  column, table.quoted_name()));
  const __int128 least = integer_in(field_of(ends, 0));
  const __int128 span = integer_in(field_of(ends, 1)) - least;
  for (int64_t part = 1; part < parts; ++part)
    bounds.push_back(fmt::format("'{}'", static_cast<int64_t>(least + span * part / parts)));
  return ranges_between(column, bounds);
}

// PostgreSQL shows an older snapshot no rows of a table that has been truncated or rewritten, where Spillway gives an
// error. The caller has read the table, and so has it locked.
void require_same_storage(Publisher& publisher, const SourceTable& table) {
  if (publisher.is_spillway()) return;
  const auto changed =
      publisher.query(fmt::format("SELECT FROM pg_class WHERE oid IN (SELECT relid::oid FROM "
                                  "pg_partition_tree('{0}') UNION SELECT '{0}') "
                                  "AND relfilenode <> coalesce(pg_relation_filenode(oid), 0)",
                                  table.oid));
  if (!changed.empty())
    fail(sqlstate::snapshot_too_old, "the publisher has truncated or rewritten it since the snapshot");
}

class FirstCopy {
 public:
  FirstCopy(Engine& engine, const Subscription& subscription, ReplicaSession& session)
      : engine_(engine),
        subscription_(subscription),
        session_(session),
        exporter_(subscription, Publisher::Purpose::replication) {}

  void run() {
    take_snapshot();
    plan_parts();
    io::WorkerSet& workers = engine_.workspace().workers();
    io::TaskGroup streams(workers);
    for (size_t stream = 0; stream < std::min(most_copy_streams, parts_.size()); ++stream) {
      streams.spawn_on(
          io::worker_index() + stream,
          [&] {
            Failure failure = failure_of([this] { copy_parts(); });
            if (!failure || has_failed_.exchange(true)) return;
            failure_ = std::move(failure);
            streams.cancel();
          },
          io::StackSize::large);
    }
    streams.join();
    throw_if(failure_);
  }

 private:
  // The slot tells which position the snapshot has, and goes with the connection.
  void take_snapshot() {
    const auto slot = exporter_.query(fmt::format(
        "CREATE_REPLICATION_SLOT spillway_copy_{:x} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')",
        session_.state().random_bits()));
    start_ = parse_source_position(field_of(slot, 1));
    snapshot_ = field_of(slot, 2);
  }

  void enter_snapshot(Publisher& publisher) const {
    publisher.query(fmt::format("{}; SET TRANSACTION SNAPSHOT {}", begin_snapshot, quote_literal(snapshot_)));
  }

  void plan_parts() {
    Publisher publisher(subscription_, Publisher::Purpose::queries);
    enter_snapshot(publisher);
    const std::vector<SourceTable> sources = list_source_tables(publisher, subscription_.publications);
    for (const SubscribedTable& listed : subscription_.tables) {
      if (listed.state == TableState::copied) continue;
      const auto source = std::ranges::find_if(sources, [&](const SourceTable& each) {
        return each.schema == listed.schema && each.name == listed.name;
      });
      if (source == sources.end())
        fail(sqlstate::undefined_table,
             R"(table "{}.{}" is published no more; run ALTER SUBSCRIPTION ... REFRESH PUBLICATION)",
             listed.schema, listed.name);
      TableCopy& table = tables_.emplace_back(listed.id, *source);
      std::vector<std::string> conditions = split_table(publisher, *source);
      const bool was_begun = listed.state == TableState::copying;
      if ((was_begun || conditions.size() > 1) && !claim(table, was_begun)) conditions = {"true"};
      table.parts_left = conditions.size();
      for (std::string& condition : conditions) parts_.push_back({&table, std::move(condition)});
    }
  }

  // It locks the table, and acts as its owner.
  const Table& enter_table(ReplicaSession& session, const TableCopy& copy, std::string_view lock_mode) const {
    session.begin();
    session.run(fmt::format("LOCK TABLE {} IN {} MODE", copy.source.quoted_name(), lock_mode));
    const Table& table = subscribed_table_for(copy.source, session.schema(), subscription_, copy.id);
    session.act_as(session.state().rights.owner_of(table));
    return table;
  }

  // FC2. False if the table must come in one transaction.
  bool claim(const TableCopy& copy, bool was_begun) {
    const std::string name = copy.source.quoted_name();
    const bool is_alone = is_only_writer_of(enter_table(session_, copy, "ACCESS EXCLUSIVE"));
    if (was_begun) session_.run("TRUNCATE " + name);
    const bool is_claimed = is_alone && session_.run(fmt::format("SELECT FROM {} LIMIT 1", name)) == 0;
    session_.commit([&](Subscription& changed) {
      set_state(changed, copy, is_claimed ? TableState::copying : TableState::waiting);
    });
    return is_claimed;
  }

  // A trigger would do its work again if the rows came a second time.
  bool is_only_writer_of(const Table& table) const {
    const Schema& schema = session_.schema();
    std::vector<const Table*> family = partitions_of(schema, table);
    family.push_back(&table);
    if (table.is_partition()) family.push_back(&partitioned_table_of(schema, table));
    const auto fires = [](const auto& trigger) {
      return fires_in_state(trigger.enabled, /*is_replica=*/true);
    };
    return std::ranges::none_of(family, [&](const Table* each) {
      const auto writes_too = [&](const Subscription* other) {
        return other->find_table(each->id) != nullptr && (other->id != subscription_.id || each != &table);
      };
      return std::ranges::any_of(each->triggers, fires) ||
             std::ranges::any_of(each->inherited_triggers, fires) ||
             std::ranges::any_of(subscriptions_of(schema, subscription_.parent), writes_too);
    });
  }

  void set_state(Subscription& subscription, const TableCopy& copy, TableState state) const {
    SubscribedTable& table = *std::ranges::find(subscription.tables, copy.id, &SubscribedTable::id);
    table.state = state;
    if (state == TableState::copied) table.start = start_;
  }

  void copy_parts() {
    Publisher publisher(subscription_, Publisher::Purpose::queries);
    enter_snapshot(publisher);
    ReplicaSession session(engine_, subscription_);
    for (size_t next = next_part_++; next < parts_.size(); next = next_part_++) {
      const io::UnitOfWork gives_way;
      const CopyPart& part = parts_[next];
      try {
        copy_part(part, publisher, session);
      } catch (SqlError& error) {
        error.context = fmt::format(R"(in the copy of table "{}.{}")", part.table->source.schema,
                                    part.table->source.name);
        throw;
      }
    }
    session.confirm();
  }

  void copy_part(const CopyPart& part, Publisher& publisher, ReplicaSession& session) {
    TableCopy& table = *part.table;
    const SourceTable& source = table.source;
    reject(source.columns.empty(), "copying a table without columns");
    std::vector<std::string> columns;
    for (const SourceColumn& column : source.columns) columns.push_back(quote_identifier(column.name));
    const bool is_whole = part.condition == "true";
    enter_table(session, table, "ROW EXCLUSIVE");
    publisher.query(fmt::format("COPY (SELECT {} FROM {}{} WHERE {} AND ({})) TO STDOUT",
                                fmt::join(columns, ", "), source.is_partitioned ? "" : "ONLY ",
                                source.quoted_name(), part.condition,
                                source.row_filter.empty() ? "true" : source.row_filter));
    Publisher::Received piece;
    session.copy(fmt::format("COPY {} ({}) FROM STDIN", source.quoted_name(), fmt::join(columns, ", ")),
                 [&]() -> std::optional<Bytes> {
                   piece = publisher.receive(copy_piece_bytes, 100ms);
                   const auto rows = std::ranges::count(piece.bytes, '\n');
                   engine_.workspace().subscriptions().update(
                       subscription_.id, [&](SubscriptionProgress& progress) {
                         progress.copied_rows += rows;
                         if (progress.copied_rows > progress.copied_rows_at_error)
                           progress.error = progress.detail = {};
                       });
                   return piece.has_ended ? std::nullopt : std::optional<Bytes>(piece.bytes);
                 });
    require_same_storage(publisher, source);  // FC1.
    if (!is_whole) {
      session.commit();
      if (--table.parts_left > 0) return;
      session.begin();  // The other parts lie before it in the log.
    }
    session.commit([&](Subscription& changed) { set_state(changed, table, TableState::copied); });  // FC1.
  }

  Engine& engine_;
  const Subscription& subscription_;
  ReplicaSession& session_;
  Publisher exporter_;
  std::string snapshot_;
  SourcePosition start_{};
  std::deque<TableCopy> tables_;
  std::vector<CopyPart> parts_;
  std::atomic<size_t> next_part_ = 0;
  std::atomic<bool> has_failed_ = false;
  Failure failure_;  // The first.
};

}  // namespace

void copy_tables(Engine& engine, const Subscription& subscription, ReplicaSession& session) {
  const auto show = [&](bool is_copying) {
    engine.workspace().subscriptions().update(subscription.id, [&](SubscriptionProgress& progress) {
      progress.is_copying = is_copying;
      if (is_copying) progress.copied_rows = 0;
    });
  };
  show(true);
  const absl::Cleanup hide = [&] { show(false); };
  FirstCopy(engine, subscription, session).run();
}

}  // namespace spillway::sql
