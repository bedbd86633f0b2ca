#include "sql/types/persistent_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <vector>

namespace spillway::sql {
namespace {

TEST(PersistentMap, EveryCopyKeepsWhatItHadWhenItWasMade) {
  constexpr int keys = 200;
  std::mt19937 random(1);
  PersistentMap<int, int> map;
  std::map<int, int> model;
  std::vector<std::pair<PersistentMap<int, int>, std::map<int, int>>> copies;
  for (int step = 0; step < 5000; ++step) {
    const auto key = static_cast<int>(random() % keys);
    if (random() % 2 == 0) {
      map.set(key, step);
      model[key] = step;
    } else {
      map.erase(key);
      model.erase(key);
    }
    if (step % 50 == 0) copies.emplace_back(map, model);
  }
  for (const auto& [copy, expected] : copies) {
    std::map<int, int> found;
    for (int key = 0; key < keys; ++key) {
      if (const int* value = copy.find(key)) found[key] = *value;
    }
    ASSERT_EQ(found, expected);
    ASSERT_EQ(copy.size(), expected.size());
  }
}

TEST(PersistentMap, AChangeCopiesFewEntriesInWhateverOrderTheKeysCome) {
  constexpr int keys = 4096;
  for (const auto key_of : {+[](int i) { return i; }, +[](int i) { return -i; },
                            +[](int i) { return i % 2 == 0 ? i : 2 * keys - i; }}) {
    const auto shared = std::make_shared<int>();  // Each node counts as a user.
    PersistentMap<int, std::shared_ptr<int>> map;
    for (int i = 0; i < 2 * keys; ++i) {
      const auto before = map;
      i < keys ? map.set(key_of(i), shared) : map.erase(key_of(i - keys));
      ASSERT_LE(static_cast<size_t>(shared.use_count()), before.size() + 30);
    }
    EXPECT_TRUE(map.empty());
  }
}

}  // namespace
}  // namespace spillway::sql
