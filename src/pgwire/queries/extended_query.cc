#include "pgwire/queries/extended_query.h"

#include "base/memory_account.h"
#include "pgwire/wire/conversion.h"
#include "pgwire/wire/failures.h"
#include "sql/types/memory_charge.h"

namespace spillway::pgwire {
namespace {

namespace sqlstate = sql::sqlstate;
using sql::Dependency;

// A connection that is refused a new name can still run the statements that it has.
constexpr size_t room_to_work_bytes = 32 * KiB;

sql::Failure no_such_statement(std::string_view name) {
  if (name.empty()) {
    return failure(sqlstate::invalid_sql_statement_name, "unnamed prepared statement does not exist");
  }
  return failure(sqlstate::invalid_sql_statement_name, R"(prepared statement "{}" does not exist)", name);
}

sql::Failure no_such_portal(std::string_view name) {
  return failure(sqlstate::invalid_cursor_name, R"(portal "{}" does not exist)", name);
}

// JDBC gives even its ROLLBACK a name, and prepares it when it first needs it.
bool may_overdraw_for(const sql::Statement& statement, const Prepared& prepared) {
  constexpr size_t most_names = 16;
  return statement.has_memory_waiver() && prepared.names_with_memory_waiver() < most_names;
}

sql::Failure check_room_for_a_name(const Prepared& prepared, const sql::Statement& statement) {
  if (prepared.is_full()) {
    return failure(sqlstate::program_limit_exceeded,
                   "a connection may have at most {} prepared statements and portals", Prepared::max_names);
  }
  if (!has_memory_for(room_to_work_bytes, MemoryNeed::refusable) && !may_overdraw_for(statement, prepared)) {
    return failure(sqlstate::out_of_memory,
                   "there is no memory left for another prepared statement or portal");
  }
  return nullptr;
}

}  // namespace

sql::Failure ExtendedQuery::parse(Bytes body) {
  Dependency dependency{};
  if (sql::Failure failed = prepare(body, dependency)) return failed;
  responder_.reply(dependency).empty_reply(EmptyReply::parse_complete);
  return nullptr;
}

sql::Failure ExtendedQuery::prepare(Bytes body, Dependency& dependency) {
  if (!has_memory_to_decode(body)) return std::make_unique<sql::SqlError>(sql::out_of_memory_error());
  ParseRequest request;
  if (!request.decode(body)) return malformed("Parse");
  // As in PostgreSQL, any other error comes before that of the name.
  const bool is_taken = prepared_.definition(request.statement) != nullptr;
  if (!is_taken) prepared_.close_statement(request.statement);

  ParameterTypes types;
  if (const std::optional<uint32_t> oid = request.resolve_types(types)) {
    return failure(sqlstate::feature_not_supported, "the parameter type with OID {} is not supported", *oid);
  }
  std::string converted;
  if (const sql::Encoding* encoding = responder_.client_encoding()) [[unlikely]] {
    if (sql::Failure failed = convert_text(*encoding, request.text, converted)) return failed;
  }
  std::shared_ptr<sql::Statement> statement;
  if (sql::Failure failed = session_.prepare(request.text, types, statement)) return failed;
  if (is_taken) {
    return failure(sqlstate::duplicate_prepared_statement, R"(prepared statement "{}" already exists)",
                   request.statement);
  }
  if (!request.statement.empty()) {
    if (sql::Failure refusal = check_room_for_a_name(prepared_, *statement)) return refusal;
  }
  dependency = dependency_of_planning(*statement);
  prepared_.add_statement(request.statement, std::move(statement));
  return nullptr;
}

sql::Failure ExtendedQuery::bind(Bytes body) {
  if (!has_memory_to_decode(body)) return std::make_unique<sql::SqlError>(sql::out_of_memory_error());
  BindRequest request;
  if (!request.decode(body)) return malformed("Bind");
  if (prepared_.is_unannounced(request.statement)) prepared_.announce(request.statement);
  const std::shared_ptr<sql::Statement>* statement = nullptr;
  if (sql::Failure failed = find_statement(request.statement, statement)) return failed;
  if (sql::Failure failed = check_bindable(request, **statement)) return failed;
  std::vector<std::string> converted;
  if (const sql::Encoding* encoding = responder_.client_encoding()) [[unlikely]] {
    if (sql::Failure failed =
            convert_parameters(*encoding, (*statement)->parameter_types(), request.parameters, converted))
      return failed;
  }

  BoundPortal& portal = prepared_.portal_to_bind(request.portal);
  if (sql::Failure failed = session_.bind(*statement, request.parameters, portal.portal)) return failed;
  const sql::ResultColumns& columns = portal.portal.columns();
  if (columns && !request.result_formats.suit(columns->size())) {
    return failure(sqlstate::protocol_violation,
                   "bind message has {} result formats but query has {} columns",
                   request.result_formats.codes.size(), columns->size());
  }
  std::swap(portal.result_formats, request.result_formats);
  portal.bound = true;
  responder_.reply(dependency_of_planning(**statement)).empty_reply(EmptyReply::bind_complete);
  return nullptr;
}

sql::Failure ExtendedQuery::find_statement(std::string_view name,
                                           const std::shared_ptr<sql::Statement>*& statement) {
  statement = prepared_.statement(name);
  if (statement != nullptr) return nullptr;
  const sql::StatementDefinition* const definition =
      name.empty() ? prepared_.unnamed().get() : prepared_.definition(name);
  if (definition == nullptr) {
    const std::optional<std::string> parse = prepared_.skipped_parse(name);
    if (!parse) return no_such_statement(name);
    Dependency dependency{};  // The reply to the message that uses it has as much.
    sql::Failure failed = prepare(*parse, dependency);
    if (failed) prepared_.keep_skipped_parse(name, *parse);
    statement = prepared_.statement(name);
    return failed;
  }
  std::shared_ptr<sql::Statement> fresh;
  if (sql::Failure failed = session_.prepare(*definition, fresh)) return failed;
  prepared_.cache(name, std::move(fresh));
  statement = prepared_.statement(name);
  return nullptr;
}

sql::Failure ExtendedQuery::check_bindable(const BindRequest& request, const sql::Statement& statement) {
  if (request.parameters.size() != statement.parameter_types().size()) {
    return failure(sqlstate::protocol_violation,
                   R"(bind message supplies {} parameters, but prepared statement "{}" requires {})",
                   request.parameters.size(), request.statement, statement.parameter_types().size());
  }
  if (request.portal.empty()) return nullptr;
  if (live_portal(request.portal) != nullptr || session_.cursor_columns(request.portal) != nullptr) {
    return failure(sqlstate::duplicate_cursor, R"(portal "{}" already exists)", request.portal);
  }
  return check_room_for_a_name(prepared_, statement);
}

sql::Failure ExtendedQuery::describe(Bytes body) {
  TargetRequest request;
  if (!request.decode(body)) return malformed("Describe");
  return request.is_portal ? describe_portal(request.name) : describe_statement(request.name);
}

sql::Failure ExtendedQuery::describe_statement(std::string_view name) {
  const std::shared_ptr<sql::Statement>* statement = nullptr;
  if (sql::Failure failed = find_statement(name, statement)) return failed;
  session_.depend_on(**statement);
  if ((*statement)->columns() && session_.status() == sql::TransactionStatus::failed)
    return failure(sqlstate::in_failed_sql_transaction,
                   "current transaction is aborted, commands ignored until end of transaction block");
  // The types of parameters come from the schema.
  const Dependency dependency =
      (*statement)->parameter_types().empty() ? dependency_of_planning(**statement) : Dependency::log;
  responder_.reply(dependency).parameter_description((*statement)->plan().declared_parameter_types());
  responder_.describe_rows((*statement)->columns(), {});
  return nullptr;
}

sql::Failure ExtendedQuery::describe_portal(std::string_view name) {
  if (const BoundPortal* portal = live_portal(name)) {
    responder_.describe_rows(portal->portal.columns(), portal->result_formats);
  } else if (const sql::ResultColumns* columns = session_.cursor_columns(name)) {
    responder_.describe_rows(*columns, {});
  } else {
    return no_such_portal(name);
  }
  return nullptr;
}

sql::Failure ExtendedQuery::execute(Bytes body) {
  ExecuteRequest request;
  if (!request.decode(body)) return malformed("Execute");
  if (!request.portal.empty() && session_.cursor_columns(request.portal) != nullptr) {
    return failure(sqlstate::feature_not_supported, "Execute on a cursor that DECLARE made is not supported");
  }
  BoundPortal* portal = prepared_.portal(request.portal);
  if (portal == nullptr) return no_such_portal(request.portal);

  if (const auto& columns = portal->portal.columns()) {
    responder_.expect_rows(*columns, portal->result_formats);
  }
  std::optional<sql::Completion> completion;
  if (sql::Failure failed = session_.execute(portal->portal, request.max_rows, completion)) return failed;
  if (completion) {
    responder_.complete(*completion);
  } else {
    responder_.suspend();
  }
  return nullptr;
}

sql::Failure ExtendedQuery::close(Bytes body) {
  TargetRequest request;
  if (!request.decode(body)) return malformed("Close");
  if (request.is_portal) {
    prepared_.close_portal(request.name);
    session_.close_cursor(request.name);
  } else {
    prepared_.close_statement(request.name);
  }
  responder_.reply(Dependency::none).empty_reply(EmptyReply::close_complete);
  return nullptr;
}

BoundPortal* ExtendedQuery::live_portal(std::string_view name) {
  BoundPortal* portal = prepared_.portal(name);
  return portal != nullptr && portal->portal.is_live() ? portal : nullptr;
}

}  // namespace spillway::pgwire
