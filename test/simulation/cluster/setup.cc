#include "setup.h"

#include <fmt/format.h>

#include "page/page.h"

namespace spillway::simulation {

Setup Setup::draw(io::Random& random) {
  const auto one_of = [&](std::initializer_list<uint64_t> choices) {
    return std::data(choices)[random.below(choices.size())];
  };
  Setup setup;
  setup.keepers = one_of({3, 3, 3, 3, 3, 5});
  setup.may_spread_pages = random.chance(0.25);
  setup.page_stores = setup.may_spread_pages ? random.below(3) : 0;
  setup.memory_nodes = one_of({0, 1, 2, 2, 3, 3});
  setup.database_nodes = one_of({1, 2, 2, 2, 3});
  setup.has_secret = random.chance(0.04);

  setup.longest_network_delay = std::chrono::microseconds(one_of({30, 200, 200, 1000}));
  setup.longest_disk_delay = std::chrono::microseconds(one_of({30, 300, 300, 3000}));

  setup.log_limit_bytes = one_of({512 * KiB, 1 * MiB, 2 * MiB});
  setup.log_cache_bytes = one_of({0, 16 * KiB, 1 * MiB});
  setup.store_buffer_bytes = one_of({128 * KiB, 512 * KiB, 4 * MiB});
  setup.extent_pages = one_of({4, 16, 64});
  setup.memory_node_bytes = one_of({16, 64, 512, 512}) * page::page_bytes;
  setup.local_cache_bytes = one_of({16, 24, 32, 64}) * page::page_bytes;
  setup.log_tail_bytes = one_of({1 * MiB, 1 * MiB, 2 * MiB});
  setup.limits.write_set_bytes = one_of({8 * KiB, 32 * KiB, 1 * MiB});
  setup.limits.resident_row_locks = one_of({0, 4, 256});
  setup.limits.history_bytes = one_of({2 * MiB, 1 * GiB});

  setup.tellers = 2 + random.below(7);
  setup.key_bytes = one_of({8, 8, 60, 900});
  setup.value_bytes = one_of({24, 200, 200, 1000, 1000, 2500, 2500});
  const size_t row_bytes = setup.key_bytes + setup.value_bytes / 2;
  setup.accounts = std::min<uint64_t>(one_of({64 * KiB, 256 * KiB, 512 * KiB}) / row_bytes, 600);
  setup.archives = 1 + random.below(3);
  setup.rows_per_archive =
      std::min<uint64_t>(one_of({48 * KiB, 160 * KiB}) / row_bytes, setup.value_bytes < 100 ? 1200 : 300);
  setup.wallets = one_of({0, 0, 0, 0, 20, 200});

  setup.faults = 8 + random.below(20);
  setup.outage = static_cast<Outage>(one_of({0, 0, 0, 0, 0, 1, 1, 2, 3, 4}));
  setup.has_backup_servers = random.chance(0.15);
  setup.has_lasting_faults = setup.outage == Outage::none && random.chance(0.7);
  return setup;
}

Setup Setup::with_zones(io::Random& random) const {
  Setup setup = *this;
  setup.keeps_memory = random.chance(0.3);
  if (random.chance(0.4)) return setup;
  setup.zones = std::min<size_t>(database_nodes, 2 + random.below(2));
  if (memory_nodes > 0) setup.memory_nodes += setup.zones - 1;
  return setup;
}

Setup Setup::with_small_directory(io::Random& random) const {
  Setup setup = *this;
  if (random.chance(0.5)) return setup;
  setup.limits.directory = {.block_pages = uint64_t{1} << random.below(3),
                            .limit_pages = random.below(2) * 32,
                            .idle_time = std::chrono::milliseconds(8 << random.below(6))};
  return setup;
}

Setup Setup::with_gateways(io::Random& random) const {
  Setup setup = *this;
  setup.has_gateways = random.chance(0.2);
  return setup;
}

std::string to_string(const Setup& setup) {
  return fmt::format(
      "{} keepers with {} of log, {} further page stores, {} memory nodes of {}, {} database nodes in {} "
      "zones with {} "
      "of "
      "cache and write sets of {}; {} tellers, {} accounts, {} wallets, {} archives of {} rows, keys of {} "
      "bytes, values "
      "of "
      "up to {}",
      setup.keepers, format_size(setup.log_limit_bytes), setup.page_stores, setup.memory_nodes,
      format_size(setup.memory_node_bytes), setup.database_nodes, setup.zones,
      format_size(setup.local_cache_bytes), format_size(setup.limits.write_set_bytes), setup.tellers,
      setup.accounts, setup.wallets, setup.archives, setup.rows_per_archive, setup.key_bytes,
      setup.value_bytes);
}

}  // namespace spillway::simulation
