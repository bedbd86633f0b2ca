#include "io/real/machine_limits.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "io/real/cores.h"

namespace spillway::io {
namespace {

MachineLimits limits_with(const std::map<std::string, std::string>& files) {
  const std::filesystem::path root = testing::TempDir() + "machine-limits-" + std::to_string(getpid());
  for (const auto& [name, content] : files) {
    create_directories((root / name).parent_path());
    std::ofstream(root / name) << content << '\n';
  }
  const MachineLimits limits = MachineLimits::read(root);
  remove_all(root);
  return limits;
}

TEST(MachineLimits, TheTightestGroupOnThePathCounts) {
  const MachineLimits limits = limits_with({{"proc/self/cgroup", "0::/pods/one"},
                                            {"sys/fs/cgroup/pods/memory.max", "1048576"},
                                            {"sys/fs/cgroup/pods/cpu.max", "max 100000"},
                                            {"sys/fs/cgroup/pods/one/memory.max", "max"},
                                            {"sys/fs/cgroup/pods/one/cpu.max", "50000 100000"}});
  EXPECT_EQ(limits.memory_bytes, 1048576);
  EXPECT_EQ(limits.cores, 1);
}

TEST(MachineLimits, AContainerUnderVersionOneSeesItsGroupAtTheRoot) {
  const MachineLimits limits =
      limits_with({{"proc/self/cgroup", "4:memory:/docker/a\n3:cpu,cpuacct:/docker/a"},
                   {"sys/fs/cgroup/memory/memory.limit_in_bytes", "2097152"},
                   {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "100000"},
                   {"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, 2097152);
  EXPECT_EQ(limits.cores, 1);
}

TEST(MachineLimits, WithoutALimitTheWholeMachineCounts) {
  const MachineLimits limits = limits_with({{"proc/self/cgroup", "0::/\n3:cpu:/"},
                                            {"sys/fs/cgroup/memory.max", "max"},
                                            {"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1"},
                                            {"sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  EXPECT_EQ(limits.cores, available_cores().size());
}

}  // namespace
}  // namespace spillway::io
