// Applier writes the changes that a subscription's stream brings. One task uses it, and its methods throw SqlError,
// after which it is of no further use.
//   AP1. A commit here has whole transactions of the publisher, in their order, and the position after the last.
//   AP2. A change is left out only if its table's copy has it, if its table was not published when the tables were last
//        listed, or if ALTER SUBSCRIPTION SKIP has named its transaction. Any other changes one row, or is an error.
#pragma once

#include <map>
#include <optional>

#include "sql/subscriptions/replica_session.h"
#include "sql/subscriptions/row_statements.h"

namespace spillway::sql {

class Applier {
 public:
  Applier(ReplicaSession& session, const Subscription& subscription, SourcePosition position);

  // A message of pgoutput. Its bytes must last until the next flush() or commit().
  void take(Bytes message);
  // The publisher has sent every transaction that ends up to there.
  void note_sent(SourcePosition end);
  void flush();

  bool is_amid_transaction() const { return begin_.has_value(); }
  // What commit() would store, and what the last one has.
  SourcePosition reached() const { return reached_; }
  SourcePosition committed() const { return committed_; }
  // Between two of the publisher's transactions.
  void commit();

  // When the last transaction that it has taken committed at the publisher.
  int64_t source_time() const { return source_time_; }
  // After an error: the transaction that has caused it, and its table, as far as they are known.
  SourcePosition culprit() const { return culprit_; }
  const std::string& table_of_culprit() const { return table_of_culprit_; }

 private:
  struct Relation {
    RelationMessage source;
    const SubscribedTable* listed = nullptr;
    std::optional<RowStatements> statements;
    std::optional<std::string> owner;  // Only once the open transaction has locked the table.
  };

  struct Pending {
    Relation* relation;
    SourcePosition commit;
    Bytes message;
  };

  void define(RelationMessage source);
  void change_row(Bytes message);
  void truncate(const TruncateMessage& message);
  Relation* wanted_relation(uint32_t oid);
  void enter(Relation& relation);
  void blame(SourcePosition commit, const Relation& relation);
  [[noreturn]] void fail_row_count(const Pending& pending, uint64_t rows);

  ReplicaSession& session_;
  const Subscription& subscription_;
  SourcePosition reached_;
  SourcePosition committed_;
  std::optional<BeginMessage> begin_;
  int64_t source_time_ = 0;
  SourcePosition culprit_{};
  std::string table_of_culprit_;

  std::map<uint32_t, Relation> relations_;
  std::vector<Relation*> entered_;
  RowMessage change_;
  std::vector<RawParameter> parameters_;
  Pipeline pipeline_;
  std::vector<Pending> pending_;  // One for each statement of the pipeline.
};

}  // namespace spillway::sql
