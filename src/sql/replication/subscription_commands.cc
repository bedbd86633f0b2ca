#include "sql/replication/subscription_commands.h"

#include <algorithm>
#include <map>

#include "sql/catalog/engine_errors.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/owners.h"
#include "sql/executor/session_state.h"
#include "sql/parser/identifiers.h"
#include "sql/replication/source_tables.h"
#include "sql/types/codecs/codec.h"
#include "sql/users/accounts.h"
#include "txn/outcomes/recording.h"

namespace spillway::sql {
namespace {

// The options of one statement. Each is taken once, and any that is left over is an error.
class SubscriptionOptions {
 public:
  explicit SubscriptionOptions(ast::List<ast::Option> options) {
    for (const ast::Option& option : options) {
      if (!untaken_.try_emplace(option.name, option.value.value_or("true")).second)
        fail(sqlstate::syntax_error, "conflicting or redundant options");
    }
  }

  std::optional<std::string_view> take(std::string_view name) {
    const auto found = untaken_.extract(name);
    return found ? std::optional(found.mapped()) : std::nullopt;
  }

  bool take_flag(std::string_view name, bool otherwise) {
    const std::optional<std::string_view> value = take(name);
    Arena arena;
    return value ? parse_text(TypeId::boolean, *value, {}, arena).boolean() : otherwise;
  }

  void finish() const {
    if (!untaken_.empty())
      fail(sqlstate::syntax_error, R"(unrecognized subscription parameter: "{}")", untaken_.begin()->first);
  }

 private:
  std::map<std::string_view, std::string_view> untaken_;
};

class SubscriptionChange {
 public:
  SubscriptionChange(const ast::SubscriptionStmt& statement, SessionState& session)
      : statement_(statement), session_(session), options_(statement.options) {}

  void run() {
    if (!session_.rights.authority().is_superuser)
      fail(sqlstate::insufficient_privilege, "must be superuser to create, alter or drop subscriptions");
    if (statement_.action == Action::create) return create();
    if (!lock_existing()) return;
    if (statement_.action == Action::drop) return drop();
    alter();
    options_.finish();
    store();
  }

 private:
  using Action = ast::SubscriptionStmt::Action;

  void create() {
    if (!session_.catalog.lock(session_.database(), LockMode::shared))
      fail(sqlstate::invalid_catalog_name, R"(database "{}" has been dropped)", session_.settings.database());
    claim_name(statement_.name);
    initialize(subscription_, session_, session_.database(), statement_.name);
    set_connection();
    add_publications();
    subscription_.slot = statement_.name;
    take_lasting_options();
    const bool connects = options_.take_flag("connect", true);
    subscription_.is_enabled = options_.take_flag("enabled", connects);
    const bool creates_slot = options_.take_flag("create_slot", connects);
    const bool copies = options_.take_flag("copy_data", connects);
    const bool fails_over = options_.take_flag("failover", false);
    options_.finish();
    if (!connects && (subscription_.is_enabled || creates_slot || copies))
      fail(sqlstate::syntax_error, "connect = false excludes enabled, create_slot and copy_data");
    if (subscription_.slot.empty() && (subscription_.is_enabled || creates_slot))
      fail(sqlstate::syntax_error, "slot_name = NONE needs enabled = false and create_slot = false");
    if (creates_slot) session_.block.forbid_block("CREATE SUBSCRIPTION ... WITH (create_slot = true)");
    if (!connects) {
      session_.notice(NoticeLevel::warning, sqlstate::warning,
                      "tables were not subscribed, you will have to run ALTER SUBSCRIPTION ... REFRESH "
                      "PUBLICATION to subscribe the tables");
      return store();
    }
    Publisher publisher(subscription_, Publisher::Purpose::replication);
    list_tables(publisher, copies);
    store();
    if (creates_slot) create_slot_at(publisher, fails_over);
  }

  // It comes last, since no rollback takes it back.
  void create_slot_at(Publisher& publisher, bool fails_over) {
    or_fail(txn::record_outcome_now(session_.transaction));
    const auto created = publisher.query(fmt::format(
        "CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'nothing'{})",
        quote_identifier(subscription_.slot), fails_over && !publisher.is_spillway() ? ", FAILOVER" : ""));
    write_applied_position(session_.transaction, subscription_.id,
                           parse_source_position(field_of(created, 1)));
    notify(fmt::format(R"(created replication slot "{}" on publisher)", subscription_.slot));
  }

  void drop() {
    if (!subscription_.slot.empty()) session_.block.forbid_block("DROP SUBSCRIPTION");
    erase_applied_position(session_.transaction, subscription_.id);
    session_.catalog.remove({&subscription_.id, 1});
    if (subscription_.slot.empty()) return;
    try {
      Publisher publisher(subscription_, Publisher::Purpose::replication);
      or_fail(txn::record_outcome_now(session_.transaction));
      // The stream lets go of the slot once it finds the subscription locked.
      publisher.query(fmt::format("DROP_REPLICATION_SLOT {} WAIT", quote_identifier(subscription_.slot)),
                      std::string(sqlstate::undefined_object.code));
    } catch (SqlError& error) {
      error.hint = "To leave the slot alone, DISABLE the subscription and SET (slot_name = NONE) first.";
      throw;
    }
    notify(fmt::format(R"(dropped replication slot "{}" on publisher)", subscription_.slot));
  }

  void alter() {
    switch (statement_.action) {
      case Action::enable:
        subscription_.is_enabled = options_.take_flag("enabled", true);
        break;
      case Action::set_options:
        take_lasting_options();
        break;
      case Action::set_connection:
        return set_connection();
      case Action::set_publications:
        subscription_.publications.clear();
        [[fallthrough]];
      case Action::add_publications:
        add_publications();
        return refresh_if(options_.take_flag("refresh", true));
      case Action::drop_publications:
        drop_publications();
        return refresh_if(options_.take_flag("refresh", true));
      case Action::refresh:
        return refresh_if(true);
      case Action::skip:
        return skip();
      case Action::rename:
        return claim_name(statement_.value);
      case Action::set_owner:
        return change_owner(subscription_, role_named(session_, statement_.value).name, session_);
      case Action::create:
      case Action::drop:
        UNREACHABLE();
    }
    if (subscription_.is_enabled && subscription_.slot.empty())
      fail(sqlstate::object_not_in_prerequisite_state, "an enabled subscription must have a slot");
  }

  bool lock_existing() {
    const auto find = [&]() -> const Object* {
      return find_subscription(*session_.catalog.schema(), session_.database(), statement_.name);
    };
    if (const auto locked = session_.catalog.lock(find, LockMode::exclusive)) {
      subscription_ = *locked->as<Subscription>();
      return true;
    }
    const std::string message = fmt::format(R"(subscription "{}" does not exist)", statement_.name);
    if (!statement_.if_exists) throw SqlError(sqlstate::undefined_object, message);
    notify(message + ", skipping");
    return false;
  }

  void claim_name(std::string_view name) {
    subscription_.name = name;
    subscription_.key = Subscription::key_of(name);
    if (session_.catalog.lock_name(session_.database(), subscription_.key) != nullptr)
      fail(sqlstate::duplicate_object, R"(subscription "{}" already exists)", name);
  }

  void set_connection() {
    subscription_.connection = statement_.value;
    without_passwords(subscription_.connection);
  }

  void take_lasting_options() {
    if (const auto slot = options_.take("slot_name")) subscription_.slot = *slot == "none" ? "" : *slot;
    subscription_.disables_on_error = options_.take_flag("disable_on_error", subscription_.disables_on_error);
    reject(options_.take_flag("binary", false), "a subscription with binary = true");
    reject(options_.take_flag("two_phase", false), "a subscription with two_phase = true");
    // A transaction is applied whole and durably whatever these say.
    options_.take("streaming");
    options_.take("synchronous_commit");
  }

  void add_publications() {
    for (const std::string_view name : statement_.publications) {
      if (std::ranges::count(subscription_.publications, name) > 0)
        fail(sqlstate::duplicate_object, R"(publication "{}" is already in subscription "{}")", name,
             subscription_.name);
      subscription_.publications.emplace_back(name);
    }
  }

  void drop_publications() {
    for (const std::string_view name : statement_.publications) {
      if (std::erase(subscription_.publications, name) == 0)
        fail(sqlstate::invalid_object_definition, R"(publication "{}" is not in subscription "{}")", name,
             subscription_.name);
    }
    if (subscription_.publications.empty())
      fail(sqlstate::invalid_object_definition, "cannot drop all the publications from a subscription");
  }

  void refresh_if(bool is_wanted) {
    const bool copies = options_.take_flag("copy_data", true);
    options_.finish();
    if (!is_wanted) return;
    session_.block.forbid_block("ALTER SUBSCRIPTION with refresh");
    Publisher publisher(subscription_, Publisher::Purpose::replication);
    list_tables(publisher, copies);
  }

  void list_tables(Publisher& publisher, bool copies) {
    subscription_.listed_at = publisher.position();  // First, so that no table is added unseen before there.
    std::vector<SubscribedTable> tables;
    for (const SourceTable& source : list_source_tables(publisher, subscription_.publications)) {
      const auto find = [&]() -> const Object* {
        return &local_table_for(source, *session_.catalog.schema(), session_.database());
      };
      const std::shared_ptr<const Object> table = session_.catalog.lock(find, LockMode::shared);
      const SubscribedTable* known = subscription_.find_table(table->id);
      if (known == nullptr) require_no_copy_into(*session_.catalog.schema(), *table->as<Table>());  // SB2.
      const auto state = known != nullptr ? known->state
                         : copies         ? SubscribedTable::State::waiting
                                          : SubscribedTable::State::copied;
      tables.push_back(
          {table->id, source.schema, source.name, state, known != nullptr ? known->start : SourcePosition{}});
    }
    subscription_.tables = std::move(tables);
  }

  void skip() {
    const std::string_view given = options_.take("lsn").value_or("none");
    subscription_.skipped = given == "none" ? SourcePosition{} : parse_source_position(given);
    const SourcePosition applied = read_applied_position(session_.transaction, subscription_.id);
    if (given != "none" && subscription_.skipped < applied)
      fail(sqlstate::invalid_parameter_value, "the subscription has already applied all before {}",
           to_string(applied));
  }

  void store() {
    ++subscription_.revision;  // SB3.
    session_.catalog.store(subscription_);
  }

  void notify(std::string message) {
    session_.notice(NoticeLevel::notice, sqlstate::successful_completion, std::move(message));
  }

  const ast::SubscriptionStmt& statement_;
  SessionState& session_;
  SubscriptionOptions options_;
  Subscription subscription_;
};

}  // namespace

std::string_view tag_of(const ast::SubscriptionStmt& statement) {
  using enum ast::SubscriptionStmt::Action;
  return statement.action == create ? "CREATE SUBSCRIPTION"
         : statement.action == drop ? "DROP SUBSCRIPTION"
                                    : "ALTER SUBSCRIPTION";
}

void change_subscription(const ast::SubscriptionStmt& statement, Execution& execution) {
  SubscriptionChange(statement, execution.session()).run();
}

}  // namespace spillway::sql
