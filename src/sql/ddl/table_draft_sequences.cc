// The methods of TableDraft that concern the sequences of serial and identity columns.
#include <algorithm>

#include "sql/ddl/lookup.h"
#include "sql/ddl/table_draft.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {

namespace {

Identity identity_of(bool always) { return always ? Identity::always : Identity::by_default; }

[[noreturn]] void fail_on_column(const Column& column, const Table& table, std::string_view reason) {
  fail(sqlstate::object_not_in_prerequisite_state, R"(column "{}" of relation "{}" {})", column.name,
       table.name, reason);
}

}  // namespace

void TableDraft::add_sequence(size_t position, const ast::IdentityDef* identity) {
  SessionState& session = execution_.session();
  Column& column = table_.columns[position];
  const SequenceOptions options(identity != nullptr ? identity->sequence_options : ast::List<ast::Option>(),
                                column.type);
  reject(!options.owned_by().empty(), "OWNED BY for an identity");
  const ast::Identifiers name = options.sequence_name();
  reject(name.size() > 2 ||
             (name.size() == 2 && name.front() != name_of_namespace(execution_.schema(), table_.parent)),
         "an identity whose sequence is in another schema than its table");
  if (!name.empty()) claim(name.back());

  Sequence sequence;
  initialize(sequence, session, table_.parent,
             name.empty() ? choose_name(column.name, "seq", true) : std::string(name.back()));
  options.define(sequence, session.catalog.catalog());
  sequence.attach_to({table_.id, table_.number_of_column(position)},
                     identity != nullptr ? DependencyKind::internal : DependencyKind::automatic);
  if (identity != nullptr) {
    column.identity = identity_of(identity->always);
    column.identity_sequence = sequence.id;
  } else {
    column.default_text = next_value_text(sequence.id);
  }
  session.catalog.store(std::move(sequence));
}

void TableDraft::add_identity(const ast::AddIdentity& change) {
  const size_t position = target_column(table_, change.column);
  const Column before = table_.columns[position];
  add_sequence(position, &change.identity);
  if (!before.not_null)
    fail_on_column(before, table_, "must be declared NOT NULL before identity can be added");
  if (before.identity != Identity::none) fail_on_column(before, table_, "is already an identity column");
  if (!before.default_text.empty()) fail_on_column(before, table_, "already has a default value");
}

void TableDraft::set_identity(const ast::SetIdentity& change) {
  Column& column = table_.columns[target_column(table_, change.column)];
  if (column.identity == Identity::none) fail_on_column(column, table_, "is not an identity column");
  if (change.always) column.identity = identity_of(*change.always);
  if (change.sequence_options.empty()) return;

  const auto is_refused = [](const ast::Option& option) {
    return option.name == "as" || option.name == "owned_by" || option.name == "sequence_name";
  };
  reject(std::ranges::any_of(change.sequence_options, is_refused),
         "AS, OWNED BY or SEQUENCE NAME for an existing identity");
  alter_sequence_later(column.identity_sequence, SequenceOptions(change.sequence_options));
}

void TableDraft::drop_identity(const ast::DropIdentity& change) {
  Column& column = table_.columns[target_column(table_, change.column)];
  if (column.identity == Identity::none) {
    if (!change.if_exists) fail_on_column(column, table_, "is not an identity column");
    return execution_.session().notice(
        NoticeLevel::notice, sqlstate::successful_completion,
        fmt::format(R"(column "{}" is not an identity column, skipping)", column.name));
  }
  column.identity = Identity::none;
  dropped_.push_back(
      {{std::exchange(column.identity_sequence, {})}, false, "the identity of column " + column.name});
}

const Sequence& TableDraft::identity_sequence(ObjectId id) const {
  if (const auto* sequence = execution_.schema().find<Sequence>(id)) return *sequence;
  fail(sqlstate::data_corrupted, "the catalog lacks the sequence of an identity column");
}

void TableDraft::alter_sequence_later(ObjectId sequence, SequenceOptions options) {
  if (altered_sequences_.empty()) options.check(identity_sequence(sequence));  // Before a long rewrite.
  altered_sequences_.emplace_back(sequence, std::move(options));
}

bool TableDraft::is_being_dropped(const Object& object) const {
  const auto* sequence = object.as<Sequence>();
  return sequence != nullptr && std::ranges::any_of(dropped_, [&](const Dropped& each) {
           return each.address == sequence->owning_column() || each.address.id == sequence->id;
         });
}

std::vector<ExternalLock> TableDraft::locks_of_changed_sequences() const {
  std::vector<ExternalLock> locks;
  for (const Sequence* sequence : execution_.schema().sequences_of(table_.id)) {
    const bool is_altered =
        std::ranges::any_of(altered_sequences_, [&](const auto& each) { return each.first == sequence->id; });
    if (is_altered || is_being_dropped(*sequence)) locks.push_back(sequence->lock);
  }
  return locks;
}

}  // namespace spillway::sql
