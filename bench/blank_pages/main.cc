// Gives a running cluster very many empty pages, such as a dropped table leaves. They take little disk,
// but the directory and the page stores must know each of them, as in a database of that many full ones.
#include <CLI/CLI.hpp>

#include "cli/admin/target.h"
#include "cli/commands/commands.h"
#include "io/random.h"
#include "log/writer/writer.h"
#include "page/group_builder.h"

namespace spillway::bench {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t pages_per_group = 256;
constexpr io::Duration patience = 60s;

struct Settings {
  cli::TargetOptions target;
  uint64_t first_page = 32 * 1024;  // Tables may fill the first region.
  uint64_t pages = 100'000'000;
  int rewrite_seconds = 0;
  uint64_t rewrites_per_second = 150'000;
};

Status append(page::GroupBuilder& builder, log::Tail& tail) {
  const Bytes group = builder.finish();
  ASSIGN_OR_RETURN(auto reservation, tail.reserve(group.size(), io::after(patience)));
  tail.append(reservation, group);
  builder.clear();
  return {};
}

Status format_all(const Settings& settings, log::Tail& tail) {
  page::GroupBuilder builder;
  for (uint64_t count = 1; count <= settings.pages; ++count) {
    builder.begin_format(PageId{settings.first_page + count - 1}, {});
    if (count % pages_per_group == 0 || count == settings.pages) RETURN_IF_ERROR(append(builder, tail));
  }
  return {};
}

// Returns how many it has rewritten, which is fewer than were asked for if the stores slow the log.
Result<uint64_t> rewrite_at_random(const Settings& settings, log::Tail& tail) {
  // Each record draws from a range of its own, because a group may not change a page twice.
  const uint64_t range = settings.pages / pages_per_group;
  const io::Instant start = io::now();
  page::GroupBuilder builder;
  io::Random random(1);
  uint64_t done = 0;
  for (; io::now() - start < 1s * settings.rewrite_seconds; done += pages_per_group) {
    RETURN_IF_ERROR(io::sleep_until(start + io::Duration(1s) * done / settings.rewrites_per_second));
    for (uint64_t record = 0; record < pages_per_group; ++record) {
      builder.begin_format(PageId{settings.first_page + record * range + random.below(range)}, {});
    }
    RETURN_IF_ERROR(append(builder, tail));
  }
  return done;
}

// The primary steps down meanwhile, and leads again afterwards.
Status run(const Settings& settings, cli::Target& target) {
  ASSIGN_OR_RETURN(const std::vector<io::Address> keepers, target.keepers());
  const log::WriterOptions options{.cluster = target.cluster_id(), .nodes = keepers, .worker = 1};
  ASSIGN_OR_RETURN(const auto writer,
                   log::Writer::take_over(target.environment(), options, io::after(patience)));
  RETURN_IF_ERROR(format_all(settings, writer->tail()));
  if (settings.rewrite_seconds > 0) {
    ASSIGN_OR_RETURN(const uint64_t done, rewrite_at_random(settings, writer->tail()));
    fmt::print("{} rewrites a second\n", done / settings.rewrite_seconds);
  }
  return writer->tail().wait_durable(writer->tail().end(), io::after(patience));
}

}  // namespace
}  // namespace spillway::bench

int main(int argc, char** argv) {
  using namespace spillway;
  bench::Settings settings;
  CLI::App app("OVERWRITES all but the first 512 MiB of a cluster with empty pages.");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", settings.target.directory, "Of a cluster made by `spillway up`");
  cli::add_access_flags(app, settings.target.access);
  app.add_option("--pages", settings.pages)->check(CLI::Range(bench::pages_per_group, uint64_t{1} << 31));
  app.add_option("--rewrite-seconds", settings.rewrite_seconds, "Then rewrite them at random for so long");
  app.add_option("--rewrites", settings.rewrites_per_second, "A second")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const Status status =
      cli::Target::run(settings.target, [&](cli::Target& target) { return bench::run(settings, target); });
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
