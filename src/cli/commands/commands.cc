#include "cli/commands/commands.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <charconv>
#include <filesystem>

#include "cli/commands/bucket_flags.h"
#include "storage/common/location.h"

namespace spillway::cli {
namespace {

template <typename T, typename Parse>
CLI::Option* add_parsed(CLI::App& command, const std::string& flag, T& value, Parse parse,
                        const std::string& help) {
  const auto store = [flag, &value, parse](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed.ok()) throw CLI::ValidationError(flag, std::string(parsed.status().message()));
    value = *parsed;
  };
  return command.add_option_function<std::string>(flag, store, help);
}

Result<uint64_t> parse_positive_size(const std::string& text) {
  ASSIGN_OR_RETURN(const uint64_t bytes, parse_size(text));
  if (bytes == 0) return error(Code::invalid_argument, "expected a size above zero");
  return bytes;
}

Result<io::Duration> parse_round_trip(const std::string& text) {
  absl::Duration time;
  if (absl::ParseDuration(text, &time) && time >= absl::ZeroDuration() && time <= absl::Seconds(1)) {
    return absl::ToChronoNanoseconds(time);
  }
  return error(Code::invalid_argument, "expected a duration of at most 1s, such as 500us or 2ms");
}

Result<io::Address> parse_address(std::string_view text) {
  // etcd's endpoints are usually written as URLs.
  if (const size_t scheme = text.find("://"); scheme != std::string_view::npos)
    text.remove_prefix(scheme + 3);
  ASSIGN_OR_RETURN(const io::Address address, io::Address::parse(text));
  if (address.port == 0) return error(Code::invalid_argument, "expected a port above zero in {}", text);
  return address;
}

Result<std::vector<io::Address>> parse_addresses(const std::string& text) {
  std::vector<io::Address> addresses;
  for (const std::string& item : CLI::detail::split(text, ',')) {
    ASSIGN_OR_RETURN(addresses.emplace_back(), parse_address(item));
  }
  return addresses;
}

Result<ClusterId> parse_cluster_id(const std::string& text) {
  uint64_t id = 0;
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (text.size() == 16 && end == text.data() + text.size() && id != 0) return ClusterId{id};
  return error(Code::invalid_argument, "expected 16 hexadecimal digits, as from `openssl rand -hex 8`");
}

}  // namespace

CLI::App& Commands::add(const Description& description, std::function<Status()> action) {
  actions_[description.name] = std::move(action);
  CLI::App& command = *app_.add_subcommand(description.name, description.summary);
  command.group(description.group);
  command.footer(fmt::format("Examples:\n  {}", fmt::join(description.examples, "\n  ")));
  return command;
}

CLI::App& Commands::add_for_target(const Description& description, std::function<Status(Target&)> action) {
  const auto options = std::make_shared<TargetOptions>();
  CLI::App& command =
      add(description, [options, action = std::move(action)] { return Target::run(*options, action); });
  add_target_flags(command, *options);
  return command;
}

void add_target_flags(CLI::App& command, TargetOptions& options) {
  command.add_option("--dir", options.directory, "The directory of a cluster made by `spillway up`")
      ->type_name("DIR");
  add_access_flags(command, options.access);
}

CLI::Option* add_size(CLI::App& command, const std::string& flag, uint64_t& bytes, const std::string& help) {
  return add_parsed(command, flag, bytes, parse_positive_size, help)->type_name("SIZE");
}

CLI::Option* add_zone_round_trip(CLI::App& command, io::Duration& round_trip, const std::string& help) {
  return add_parsed(command, "--zone-round-trip", round_trip, parse_round_trip, help)->type_name("DURATION");
}

CLI::Option* add_cores(CLI::App& command, const std::string& flag, io::Cores& cores,
                       const std::string& help) {
  return add_parsed(command, flag, cores, io::parse_cores, help)->type_name("N-M,...");
}

CLI::Option* add_address(CLI::App& command, const std::string& flag, io::Address& address,
                         const std::string& help) {
  return add_parsed(command, flag, address, parse_address, help)->type_name("HOST:PORT");
}

CLI::Option* add_addresses(CLI::App& command, const std::string& flag, std::vector<io::Address>& addresses,
                           const std::string& help) {
  return add_parsed(command, flag, addresses, parse_addresses, help)->type_name("HOST:PORT,...");
}

std::string find_mistake_in_place(const std::string& text) {
  // An empty one means none, as when a flag overrides the configuration file.
  return text.empty() ? "" : std::string(storage::Location::parse(text).status().message());
}

void add_access_flags(CLI::App& command, Access& access) {
  const std::string group = "For a cluster on separate machines";
  command.add_option("--config", "A TOML file of these flags; the command line overrides it")
      ->type_name("FILE")
      ->group(group);
  add_parsed(command, "--cluster", access.cluster, parse_cluster_id, "The cluster's id")
      ->type_name("HEX")
      ->group(group);
  const auto keeps_its_scheme = [&command](const std::string& urls) {
    const bool asks_for_tls = CLI::detail::to_lower(urls).find("https://") != std::string::npos;
    return asks_for_tls && command.count("--tls-certificate") == 0
               ? "https:// needs --tls-certificate, --tls-key and --tls-authority"
               : "";
  };
  add_addresses(command, "--etcd", access.etcd, "Where nodes register and find each other")
      ->check(keeps_its_scheme)
      ->group(group);
  command
      .add_flag("--encrypt-loopback", access.encrypts_on_loopback,
                "Encrypt also what never leaves the machine")
      ->group(group);
  add_credential_flags(command, access, group);
}

void add_credential_flags(CLI::App& command, Access& access, const std::string& group) {
  const auto add_file = [&](const std::string& flag, std::string& path, const std::string& help) {
    return command.add_option(flag, path, help)->type_name("FILE")->group(group);
  };
  add_file("--secret-file", access.secret_file,
           "This role's file from `spillway credentials`, or the master secret");
  CLI::Option* certificate =
      add_file("--tls-certificate", access.tls.certificate, "Turns on mutual TLS between nodes and to etcd");
  CLI::Option* key = add_file("--tls-key", access.tls.key, "That certificate's key");
  CLI::Option* authority = add_file("--tls-authority", access.tls.authority,
                                    "Who has signed the certificates of all nodes and of etcd");
  certificate->needs(key, authority);
  key->needs(certificate);
  authority->needs(certificate);
  add_master_key_flags(command, access.master_key);
  add_bucket_flags(command);
}

void add_master_key_flags(CLI::App& command, MasterKeyFlags& flags) {
  const std::string group = "Encryption at rest";
  const auto is_not_empty = [](const std::string& text) { return text.empty() ? "it is empty" : ""; };
  CLI::Option* file =
      command
          .add_option_function<std::string>(
              "--master-key-file",
              [&flags](const std::string& path) { flags.file = std::filesystem::absolute(path); },
              "64 hexadecimal digits, and any former keys on further lines")
          ->check(is_not_empty)
          ->type_name("FILE")
          ->group(group);
  command.add_option("--master-key-command", flags.command, "A shell command that prints the same")
      ->check(is_not_empty)
      ->excludes(file)
      ->type_name("COMMAND")
      ->group(group);
}

}  // namespace spillway::cli
