#include "cli/commands/bucket_flags.h"

#include <fmt/core.h>

#include <array>
#include <cstdlib>

namespace spillway::cli {
namespace {

struct BucketSetting {
  const char* flag;
  const char* variable;
  const char* help;
  bool is_secret = false;
};

constexpr std::array bucket_settings = {
    BucketSetting{"--aws-endpoint-url", "AWS_ENDPOINT_URL", "The service's address, which has no default"},
    BucketSetting{"--aws-region", "AWS_REGION", "Its region, by default us-east-1"},
    BucketSetting{"--aws-ca-bundle", "AWS_CA_BUNDLE",
                  "A file with the authority that has signed its certificate"},
    BucketSetting{"--aws-access-key-id", "AWS_ACCESS_KEY_ID", "The credentials' id"},
    BucketSetting{"--aws-secret-access-key", "AWS_SECRET_ACCESS_KEY", "Their secret, in a --config file only",
                  true}};

}  // namespace

void add_bucket_flags(CLI::App& command) {
  for (const BucketSetting& setting : bucket_settings) {
    const auto set = [&setting](const std::string& value) {
      // NOLINTBEGIN(concurrency-mt-unsafe): flags are parsed before any thread starts.
      unsetenv(fmt::format("{}_S3", setting.variable).c_str());  // It would outrank this.
      setenv(setting.variable, value.c_str(), 1);
      // NOLINTEND(concurrency-mt-unsafe)
    };
    command
        .add_option_function<std::string>(setting.flag, set,
                                          fmt::format("{}; or ${}", setting.help, setting.variable))
        ->type_name("TEXT")
        ->group("For s3:// places");
  }
}

std::string describe_secret_among(const std::vector<std::string>& arguments) {
  for (const BucketSetting& setting : bucket_settings) {
    for (const std::string& argument : arguments) {
      if (!setting.is_secret || !argument.starts_with(setting.flag)) continue;
      return fmt::format("{}: others could read it on a command line. Set {}, or put it in the --config file",
                         setting.flag, setting.variable);
    }
  }
  return "";
}

}  // namespace spillway::cli
