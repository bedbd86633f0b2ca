#include "sql/subscriptions/applier.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

void require_order(bool is_in_order) {
  if (!is_in_order) fail(sqlstate::protocol_violation, "the publisher has sent a message out of order");
}

}  // namespace

Applier::Applier(ReplicaSession& session, const Subscription& subscription, SourcePosition position)
    : session_(session), subscription_(subscription), reached_(position), committed_(position) {}

void Applier::take(Bytes message) {
  require_order(!message.empty());
  const Bytes body = message.substr(1);
  switch (message.front()) {
    case 'B':
      require_order(!begin_);
      begin_ = BeginMessage::read(body);
      require_order(begin_->commit >= reached_);  // AP1.
      if (begin_->commit == subscription_.skipped)
        spdlog::warn(R"(subscription "{}" skips the transaction at {}, as it was told to)",
                     subscription_.name, to_string(begin_->commit));
      return;
    case 'C': {
      const SourcePosition end = CommitMessage::read(body).end;
      require_order(begin_ && end > begin_->commit);
      reached_ = end;
      source_time_ = std::exchange(begin_, std::nullopt)->time;
      return;
    }
    case 'R':
      return define(RelationMessage::read(body));
    case 'I':
    case 'U':
    case 'D':
      return change_row(message);
    case 'T':
      return truncate(TruncateMessage::read(body));
    case 'O':  // The origin of a transaction, and the name of a type.
    case 'Y':
      return;
    default:
      fail(sqlstate::protocol_violation, "the publisher has sent a message of an unknown kind");
  }
}

void Applier::note_sent(SourcePosition end) {
  if (!begin_) reached_ = std::max(reached_, end);
}

void Applier::define(RelationMessage source) {
  flush();
  const auto listed = std::ranges::find_if(subscription_.tables, [&](const SubscribedTable& table) {
    return table.schema == source.table.schema && table.name == source.table.name;
  });
  Relation& relation = relations_[source.table.oid];
  relation.source = std::move(source);
  relation.listed = listed == subscription_.tables.end() ? nullptr : &*listed;
  relation.statements.reset();
  relation.owner.reset();
}

// AP2. Null if the change is left out.
Applier::Relation* Applier::wanted_relation(uint32_t oid) {
  const auto found = relations_.find(oid);
  require_order(begin_ && found != relations_.end());
  Relation& relation = found->second;
  const SourcePosition start = relation.listed != nullptr ? relation.listed->start : subscription_.listed_at;
  if (begin_->commit < start || begin_->commit == subscription_.skipped) return nullptr;
  if (!relation.owner) enter(relation);
  return &relation;
}

// Under the lock the table keeps its definition, and so the statements keep the types of their parameters.
void Applier::enter(Relation& relation) {
  flush();
  absl::Cleanup note_failure = [&] { blame(begin_->commit, relation); };
  if (!session_.is_open()) session_.begin();
  const ObjectId id = relation.listed != nullptr ? relation.listed->id : ObjectId{};
  session_.state().catalog.lock(id, LockMode::write);
  const Table& table = subscribed_table_for(relation.source.table, session_.schema(), subscription_, id);
  if (!relation.statements || relation.statements->table().get() != &table)
    relation.statements.emplace(relation.source, session_.schema().table(id));
  relation.owner = session_.state().rights.owner_of(table);
  entered_.push_back(&relation);
  std::move(note_failure).Cancel();
}

void Applier::change_row(Bytes message) {
  change_.read(message.front(), message.substr(1));
  Relation* const relation = wanted_relation(change_.table);
  if (relation == nullptr) return;
  absl::Cleanup note_failure = [&] { blame(begin_->commit, *relation); };
  Statement* statement = relation->statements->find(change_, parameters_);
  if (statement == nullptr || !pipeline_.has_room_for(parameters_.size())) flush();
  if (statement == nullptr) {
    session_.act_as(*relation->owner);
    statement = &relation->statements->prepare(session_.session());
  }
  std::move(note_failure).Cancel();
  pipeline_.add(*statement, parameters_);
  pipeline_.end_request();
  pending_.push_back({relation, begin_->commit, message});
  if (pipeline_.is_full(Pipeline::most_keys)) flush();
}

// The tables that refer to them are not emptied unless the publisher has named those too.
void Applier::truncate(const TruncateMessage& message) {
  flush();
  std::vector<std::string> names;
  const Relation* last = nullptr;
  bool has_one_owner = true;
  for (const uint32_t oid : message.tables) {
    const Relation* relation = wanted_relation(oid);
    if (relation == nullptr) continue;
    names.push_back(relation->source.table.quoted_name());
    has_one_owner &= last == nullptr || last->owner == relation->owner;
    last = relation;
  }
  if (last == nullptr) return;
  absl::Cleanup note_failure = [&] { blame(begin_->commit, *last); };
  if (has_one_owner) {
    session_.act_as(*last->owner);
  } else {
    reject(std::ranges::any_of(entered_,
                               [&](const Relation* each) {
                                 return each->statements &&
                                        std::ranges::any_of(
                                            each->statements->table()->triggers, [](const Trigger& trigger) {
                                              return trigger.is_for(TriggerEvent::truncate) &&
                                                     fires_in_state(trigger.enabled, /*is_replica=*/true);
                                            });
                               }),
           "a trigger in the truncation of tables of several owners");  // RS2.
    session_.act_as_self();
  }
  session_.run(fmt::format("TRUNCATE {}{}", fmt::join(names, ", "),
                           message.restarts_identity ? " RESTART IDENTITY" : ""));
  std::move(note_failure).Cancel();
}

void Applier::flush() {
  if (pending_.empty()) return;
  Session& session = session_.session();
  session.fetch(pipeline_);
  Portals::Member running = session.make_stand_in();
  for (size_t position = 0; const Pending& pending : pending_) {
    absl::Cleanup note_failure = [&] { blame(pending.commit, *pending.relation); };
    session_.act_as(*pending.relation->owner);
    Completion completion;
    throw_if(session.run(pipeline_, position++, running, [] {}, completion));
    if (completion.rows != 1) fail_row_count(pending, completion.rows.value_or(0));
    std::move(note_failure).Cancel();
  }
  pipeline_.clear();
  pending_.clear();
}

void Applier::fail_row_count(const Pending& pending, uint64_t rows) {
  change_.read(pending.message.front(), pending.message.substr(1));
  const std::string_view verb = change_.action == 'U'   ? "update"
                                : change_.action == 'D' ? "delete"
                                                        : "insert";
  SqlError error(sqlstate::data_exception,
                 rows > 1 ? fmt::format("{} rows have the key of the one to {}", rows, verb)
                          : fmt::format("the row to {} is missing, or a trigger has kept it out", verb));
  error.detail = "Key " + pending.relation->statements->describe_key(change_) + ".";
  throw error;
}

void Applier::blame(SourcePosition commit, const Relation& relation) {
  if (culprit_ != SourcePosition{}) return;
  culprit_ = commit;
  table_of_culprit_ = relation.source.table.schema + "." + relation.source.table.name;
}

void Applier::commit() {
  CHECK(!begin_);  // AP1.
  flush();
  if (!session_.is_open()) session_.begin();
  session_.commit(reached_);
  committed_ = reached_;
  for (Relation* relation : std::exchange(entered_, {})) relation->owner.reset();
}

}  // namespace spillway::sql
