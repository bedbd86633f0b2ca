#include "pgwire/login/startup.h"

#include <algorithm>

#include "sql/types/codecs/big_endian.h"
#include "sql/types/text_scanner.h"

namespace spillway::pgwire {
namespace {

// Each takes some 70 bytes during the login, however short it is. There are fewer settings than this.
constexpr size_t max_settings = 128;
constexpr uint32_t version_3 = 3 << 16;

// Words are separated by white space, and a backslash protects the next character.
std::vector<std::string> words_of(std::string_view line) {
  std::vector<std::string> words(1);
  for (size_t at = 0; at < line.size(); ++at) {
    if (sql::is_space(line[at])) {
      words.emplace_back();
    } else {
      words.back() += line[at] == '\\' && at + 1 < line.size() ? line[++at] : line[at];
    }
  }
  std::erase(words, "");
  return words;
}

// libpq's PGOPTIONS: "-c name=value", "-cname=value" and "--name=value".
Status add_command_line(std::string_view line, Startup& startup) {
  const std::vector<std::string> words = words_of(line);
  for (size_t i = 0; i < words.size(); ++i) {
    const std::string word = words[i] == "-c" && i + 1 < words.size() ? "-c" + words[++i] : words[i];
    const size_t equals = word.find('=');
    if (!(word.starts_with("-c") || word.starts_with("--")) || equals == std::string::npos) {
      return error(Code::invalid_argument, "invalid startup option \"{}\": expected -c name=value", word);
    }
    std::string name = word.substr(2, equals - 2);
    std::ranges::replace(name, '-', '_');
    startup.settings.emplace_back(std::move(name), word.substr(equals + 1));
  }
  return {};
}

Result<Startup> decode_startup(uint32_t version, Bytes body, Replies& replies) {
  if (version >> 16 != version_3 >> 16) {
    return error(Code::invalid_argument, "unsupported frontend protocol {}.{}: server supports 3.0",
                 version >> 16, version & 0xffff);
  }
  StartupRequest request;
  if (!request.decode(body)) return error(Code::invalid_argument, "invalid startup packet layout");

  Startup startup;
  // As in PostgreSQL, any other parameter outranks these.
  for (const auto& [name, value] : request.parameters) {
    if (name == "options") RETURN_IF_ERROR(add_command_line(value, startup));
  }
  std::vector<std::string_view> extensions;
  for (const auto& [name, value] : request.parameters) {
    if (name == "user") {
      startup.user = value;
    } else if (name == "database") {
      startup.database = value;
    } else if (name == "replication") {
      const auto says = [&](std::string_view word) { return sql::equals_ignoring_case(value, word); };
      startup.is_for_replication = says("database");
      if (!says("database") && !says("false") && !says("off") && !says("no") && !says("0"))
        return error(Code::invalid_argument, "physical replication connections are not supported");
    } else if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else if (name != "options") {
      startup.settings.emplace_back(name, value);
    }
  }
  if (startup.settings.size() + extensions.size() > max_settings) {
    return error(Code::invalid_argument, "a startup packet may have at most {} parameters", max_settings);
  }
  if (startup.user.empty()) return error(Code::invalid_argument, "no user name specified in startup packet");
  if (startup.database.empty()) startup.database = startup.user;
  if (version != version_3 || !extensions.empty()) replies.negotiate_version(extensions);
  return startup;
}

}  // namespace

Result<std::variant<Startup, CancelKey>> read_startup(Link& link, const io::TlsContext* tls,
                                                      io::Deadline deadline) {
  const auto encrypt = [&]() -> Result<io::Socket*> {
    RETURN_IF_ERROR(link.encrypt(*tls, deadline));
    return &link.socket();
  };
  const bool offers_tls = tls != nullptr && !link.is_encrypted();
  ASSIGN_OR_RETURN(const Greeting greeting,
                   read_greeting(link.socket(), offers_tls ? Encryption(encrypt) : std::nullopt, deadline));
  if (const auto* key = std::get_if<CancelKey>(&greeting)) return *key;
  Decoder decoder(Bytes(std::get<std::string>(greeting)).substr(sizeof(uint32_t)));
  const auto version = sql::get_big_endian<uint32_t>(decoder);
  ASSIGN_OR_RETURN(Startup startup, decode_startup(version, decoder.rest(), link.replies()));
  return startup;
}

}  // namespace spillway::pgwire
