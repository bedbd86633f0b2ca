// The extended protocol: Parse, Bind, Describe, Execute and Close. Each method takes a message's
// body and writes its replies. After a failure the caller skips to the next Sync.
#pragma once

#include "pgwire/queries/prepared.h"
#include "pgwire/queries/responder.h"

namespace spillway::pgwire {

class ExtendedQuery {
 public:
  ExtendedQuery(sql::Session& session, Prepared& prepared, Responder& responder)
      : session_(session), prepared_(prepared), responder_(responder) {}

  [[nodiscard]] sql::Failure parse(Bytes body);
  [[nodiscard]] sql::Failure bind(Bytes body);
  [[nodiscard]] sql::Failure describe(Bytes body);
  [[nodiscard]] sql::Failure execute(Bytes body);
  [[nodiscard]] sql::Failure close(Bytes body);

 private:
  sql::Failure prepare(Bytes body, sql::Dependency& dependency);
  sql::Failure find_statement(std::string_view name, const std::shared_ptr<sql::Statement>*& statement);
  sql::Failure check_bindable(const BindRequest& request, const sql::Statement& statement);
  sql::Failure describe_statement(std::string_view name);
  sql::Failure describe_portal(std::string_view name);
  BoundPortal* live_portal(std::string_view name);

  sql::Session& session_;
  Prepared& prepared_;
  Responder& responder_;
};

}  // namespace spillway::pgwire
