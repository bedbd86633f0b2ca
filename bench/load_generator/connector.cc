#include "load_generator/connector.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <postgresql/libpq-fe.h>

#include "io/real/network.h"

namespace spillway::bench {
namespace {

using Keywords = std::map<std::string, std::string>;

Result<Keywords> read_keywords(const std::string& text) {
  char* complaint = nullptr;
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(text.c_str(), &complaint), PQconninfoFree);
  if (options == nullptr) {
    const std::unique_ptr<char, decltype(&PQfreemem)> owner(complaint, PQfreemem);
    return Status(Code::invalid_argument, std::string(absl::StripTrailingAsciiWhitespace(complaint)));
  }
  Keywords keywords{{"port", "5432"}, {"sslmode", "prefer"}};
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr) keywords[option->keyword] = option->val;
  }
  return keywords;
}

// As with libpq, it then has a Unix socket, and that takes no TLS.
bool is_directory(std::string_view host) { return host.starts_with('/'); }

Result<std::vector<io::Address>> read_hosts(Keywords& keywords) {
  const std::vector<std::string> hosts = absl::StrSplit(keywords["host"], ',');
  const std::vector<std::string> ports = absl::StrSplit(keywords["port"], ',');
  if (ports.size() != 1 && ports.size() != hosts.size()) {
    return error(Code::invalid_argument, "expected one port, or one for each of the {} hosts", hosts.size());
  }
  std::vector<io::Address> addresses;
  for (size_t i = 0; i < hosts.size(); ++i) {
    const std::string host = is_directory(hosts[i]) ? "localhost" : hosts[i];
    ASSIGN_OR_RETURN(addresses.emplace_back(), io::Address::parse(host + ":" + ports[i % ports.size()]));
    if (is_directory(hosts[i])) addresses.back().host = hosts[i];
  }
  return addresses;
}

}  // namespace

Result<Dsn> Dsn::parse(const std::string& text) {
  ASSIGN_OR_RETURN(Keywords keywords, read_keywords(text));
  if (keywords["host"].empty() || keywords["user"].empty()) {
    return Status(Code::invalid_argument, "expected a host and a user");
  }
  keywords.try_emplace("dbname", keywords["user"]);
  Dsn dsn{.user = keywords["user"], .database = keywords["dbname"], .password = keywords["password"]};
  ASSIGN_OR_RETURN(dsn.hosts, read_hosts(keywords));

  const std::string& mode = keywords["sslmode"];
  if (mode == "disable") return dsn;
  if (mode != "prefer" && mode != "require" && (mode != "verify-full" || keywords["sslrootcert"].empty())) {
    return Status(Code::invalid_argument,
                  "expected sslmode disable, prefer, require, or verify-full with sslrootcert");
  }
  dsn.requires_tls = mode != "prefer";
  ASSIGN_OR_RETURN(dsn.tls, io::TlsContext::load({.authority = keywords["sslrootcert"]}));
  return dsn;
}

Result<Connector::Link> Connector::connect(io::Duration timeout, std::optional<size_t> suspect) {
  const size_t leader = leader_.load();
  const size_t first = leader == suspect ? leader + 1 : leader;
  std::vector<std::string> complaints;
  for (size_t tried = 0; tried < dsn_.hosts.size(); ++tried) {
    const size_t host = (first + tried) % dsn_.hosts.size();
    Result<Connection> connection = log_in(dsn_.hosts[host], io::after(timeout));
    if (is_lasting(connection.status())) return connection.status();
    if (connection.ok()) {
      leader_ = host;
      return Link{*std::move(connection), host};
    }
    complaints.emplace_back(connection.status().message());
  }
  return error(Code::unavailable, "{}", fmt::join(complaints, "; "));
}

Result<Connection> Connector::log_in(const io::Address& address, io::Deadline deadline) {
  const bool is_local = is_directory(address.host);
  ASSIGN_OR_RETURN(
      auto socket,
      is_local ? io::connect_to_path(fmt::format("{}/.s.PGSQL.{}", address.host, address.port), deadline)
               : network_.connect(address, deadline));
  Connection connection(std::move(socket));
  if (dsn_.tls && !is_local) {
    ASSIGN_OR_RETURN(const bool is_encrypted, connection.encrypt(*dsn_.tls, address.host, deadline));
    if (!is_encrypted && dsn_.requires_tls) return error(Code::invalid_argument, "{} has no TLS", address);
  }
  connection.add_startup(dsn_.user, dsn_.database);
  RETURN_IF_ERROR(scram_.authenticate(connection, deadline));
  const Status greeted = connection.exchange(deadline);
  RETURN_IF_ERROR(connection.reply().failure());
  RETURN_IF_ERROR(greeted);
  return connection;
}

}  // namespace spillway::bench
