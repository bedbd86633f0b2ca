#include "sql/catalog/shared_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace spillway::sql {
namespace {

TEST(SharedMap, EachVersionKeepsWhatItHadWhileItsCopiesGrowAndShrink) {
  constexpr int keys = 2000;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<std::pair<SharedMap<int, int>, std::map<int, int>>> versions(1);
  for (int version = 0; version < 60; ++version) {
    auto [map, model] = versions.back();
    const bool grows = version % 20 < 10;
    for (int step = 0; step < 400; ++step) {
      const int key = grows ? static_cast<int>(random() % keys) : version % 10 * 200 + step;
      if (grows) {
        map.put(key, model[key] = version * keys + key);
      } else {
        map.erase(key);
        model.erase(key);
      }
    }
    versions.emplace_back(map, model);
  }
  for (const auto& [map, model] : versions) {
    std::vector<int> listed;
    map.for_each([&](int value) { listed.push_back(value); });
    std::vector<int> expected;
    for (int key = -1; key <= keys; ++key) {
      ASSERT_EQ(map.find(key) != nullptr, model.contains(key));
      if (model.contains(key)) ASSERT_EQ(*map.find(key), expected.emplace_back(model.at(key)));
    }
    ASSERT_EQ(listed, expected);
  }
}

}  // namespace
}  // namespace spillway::sql
