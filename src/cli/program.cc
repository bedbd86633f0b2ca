#include "cli/program.h"

#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "backup/s3/s3.h"
#include "backup/server/archive_process.h"
#include "base/release.h"
#include "cli/commands/bucket_flags.h"
#include "cli/commands/mistakes.h"
#include "cli/config_file.h"
#include "cli/node/wrong_setting.h"

namespace spillway::cli {
namespace {

constexpr int exit_failed = 1;
constexpr int exit_bad_usage = 2;

int complain(std::string_view message, int exit_code) {
  std::fputs(fmt::format("spillway: {}\n", message).c_str(), stderr);  // fmt would throw if the disk is full.
  return exit_code;
}

// A command's standard output is its result. A node replaces this with a log of its own.
void show_only_warnings() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("command"));
  spdlog::default_logger()->set_level(spdlog::level::warn);
  spdlog::default_logger()->set_pattern("spillway: %l: %v");
}

}  // namespace

int run_spillway(int argc, char** argv, StartDatabase start_database) {
  // Otherwise these end the process, where a write should merely fail.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  show_only_warnings();
  backup::enable_archive_processes(argc, argv);

  CLI::App app("Spillway, a transactional database whose buffer pool spills into other machines' memory.",
               "spillway");
  app.set_version_flag("--version", fmt::format("spillway {}", release_name));
  app.require_subcommand(0, 1);
  app.option_defaults()->take_last();  // The command line comes after a configuration file.
  app.footer(
      "Example:\n  psql \"$(spillway up --dir /var/tmp/ledger | tail -n 1)\"\n\nEach command has its own "
      "--help.");

  Commands commands(app);
  add_local_commands(commands);
  add_operator_commands(commands);
  add_backup_commands(commands);
  add_node_commands(commands, start_database);
  add_credentials_command(commands);

  const std::vector<std::string> given(argv + 1, argv + argc);
  if (const std::string empty = describe_empty_value(given); !empty.empty())
    return complain(empty, exit_bad_usage);
  if (const std::string secret = describe_secret_among(given); !secret.empty())
    return complain(secret, exit_bad_usage);
  Result<std::vector<std::string>> arguments = expand_config_file(given);
  if (!arguments.ok()) return complain(arguments.status().message(), exit_bad_usage);
  try {
    std::ranges::reverse(*arguments);  // As the library wants them.
    app.parse(*arguments);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& mistake) {
    // A misspelt flag comes first, since it is often why another seems to be missing.
    const std::string unknown = describe_unknown_word(app);
    return complain(fmt::format("{}\nSee --help.", unknown.empty() ? mistake.what() : unknown),
                    exit_bad_usage);
  }
  if (app.get_subcommands().empty()) return complain("which command?\n\n" + app.help(), exit_bad_usage);
  backup::set_object_storage(nullptr, backup::make_s3_client(backup::S3Settings::from_environment()));
  try {
    const Status status = commands.run_chosen();
    return status.ok() ? 0 : complain(status.message(), exit_failed);
  } catch (const WrongSetting& setting) {
    return complain(setting.reason.message(), exit_bad_usage);
  }
}

}  // namespace spillway::cli
