// Random writes, bad redo, drops, creates and releases on tiny trees, whose fences often coincide. A read may
// fail, and a row may be lost to a fault. But no row may come from another tree, or come back once it has
// been missed.
#include <gtest/gtest.h>

#include "base/testing/status_matchers.h"
#include "io/random.h"
#include "page/apply.h"
#include "page/group_builder.h"
#include "storage/repair/refit.h"

namespace spillway::storage {
namespace {

using page::Page;
using Entries = std::map<std::string, std::string>;

constexpr Bytes all_keys = "abcdefghijkl";
constexpr size_t most_entries = 3;

class Story final : public SavedPages {
 public:
  explicit Story(uint64_t seed) : random_(seed) {}

  void take_a_step() {
    const uint64_t choice = random_.below(100);
    if (trees_.empty() || (choice < 2 && trees_.size() < 2)) return create();
    const RootId root = pick(trees_).first;
    const std::string key(1, all_keys[random_.below(all_keys.size())]);
    if (choice < 4) return drop(root);
    if (choice < 8) return spoil(pick(pages_).second);
    if (choice < 11) return leak_a_child(descend(root, key));
    if (choice < 30) return release_one();
    write(root, key);
  }

  void check() {
    for (auto& [root, tree] : trees_) {
      for (const char& letter : all_keys) {
        const std::string key(1, letter);
        const std::vector<PageId> path = descend(root, key);
        if (path.empty()) continue;
        if (const std::optional<Bytes> value = pages_[path.back()].find(key)) {
          ASSERT_EQ(*value, tree.rows.contains(key) ? tree.rows[key] : "")
              << "key " << key << " of tree " << raw(root);
        } else if (tree.rows.erase(key) > 0) {
          ASSERT_TRUE(tree.at_risk.contains(key)) << "key " << key << " of tree " << raw(root) << " is lost";
        }
      }
    }
  }

  Status read(PageId id, Page& out) override {
    if (!pages_.contains(id)) return error(Code::not_found, "no such page");
    out = pages_[id];
    return {};
  }

  Status for_each(absl::FunctionRef<void(const Page&)> visit) override {
    for (const auto& [id, page] : pages_) visit(page);
    return {};
  }

  int grafts = 0;
  int refusals = 0;

 private:
  struct Tree {
    Lsn planted_by;
    Entries rows;
    std::set<std::string> at_risk;  // A fault has hit their leaf, or cut it off.
  };

  template <typename Map>
  Map::value_type& pick(Map& map) {
    return *std::next(map.begin(), static_cast<ptrdiff_t>(random_.below(map.size())));
  }
  static PageId child_at(const Page& inner, size_t index) { return load<PageId>(inner.value(index).data()); }
  static Entries entries_of(const Page& page) {
    Entries entries;
    for (size_t index = 0; index < page.size(); ++index) entries.emplace(page.key(index), page.value(index));
    return entries;
  }

  void apply_redo() {
    end_ = end_ + 4096;
    const page::Record record = page::RecordReader(redo_.finish(), end_).next().value();
    if (!pages_.contains(record.page)) pages_[record.page].make_blank(record.page);
    std::ignore = page::apply_or_quarantine(record, pages_[record.page]);
    redo_.clear();
  }

  void format(PageId id, const page::Shape& shape, const Entries& entries) {
    redo_.begin_format(id, shape);
    for (const auto& [key, value] : entries) redo_.add_entry({key, value});
    apply_redo();
  }

  void quarantine(const Page& page) {
    redo_.begin_change(page);
    redo_.erase("no such key", "");
    apply_redo();
  }

  void put_at_risk(const page::Shape& shape) {
    if (!trees_.contains(shape.root)) return;
    for (const char& key : all_keys) {
      if (shape.fences.contains({&key, 1})) trees_[shape.root].at_risk.emplace(1, key);
    }
  }

  void spoil(const Page& page) {
    if (random_.chance(0.5)) return quarantine(page);
    if (page.is_leaf()) put_at_risk(page.shape());
    redo_.begin_format(page.id(),
                       random_.chance(0.5) ? page.shape() : page::Shape{.kind = page::Kind::blank});
    redo_.add_entry({"z", ""});
    redo_.add_entry({"y", ""});
    apply_redo();
  }

  // As an earlier version's release did.
  void leak_a_child(const std::vector<PageId>& path) {
    if (path.size() < 2) return;
    const Page& parent = pages_[path[random_.below(path.size() - 1)]];
    // A leaf that has missed its split would keep its sibling's rows as they were, and their later changes
    // count as lost.
    const bool may_have_missed_a_split = std::ranges::any_of(pages_, [&](const auto& other) {
      return other.second.is_quarantined() && other.second.is_leaf() && other.second.root() == parent.root();
    });
    if (parent.size() < 2 || may_have_missed_a_split) return;
    const size_t index = 1 + random_.below(parent.size() - 1);
    const Bytes upper = index + 1 < parent.size() ? parent.key(index + 1) : parent.fences().upper;
    put_at_risk({.root = parent.root(), .fences = {parent.key(index), upper}});
    redo_.begin_change(parent);
    redo_.erase(parent.key(index), parent.value(index));
    apply_redo();
  }

  PageId free_page() const {
    PageId id{2};
    while (pages_.contains(id)) id = id + 1;
    return id;
  }

  // Empty if a read would fail.
  std::vector<PageId> descend(RootId root, Bytes key) {
    std::vector<PageId> path{PageId{raw(root)}};
    for (int level = pages_[path.back()].level();; --level) {
      if (!pages_.contains(path.back())) return {};
      const Page& node = pages_[path.back()];
      if (node.is_quarantined() || node.root() != root || node.level() != level ||
          !node.fences().contains(key))
        return {};
      if (level == 0) return path;
      const auto [index, found] = node.search(key);
      if (!found && index == 0) return {};
      path.push_back(child_at(node, found ? index : index - 1));
    }
  }

  void create() {
    const RootId root{static_cast<uint32_t>(raw(free_page()))};
    format(PageId{raw(root)}, {.root = root}, {});
    trees_[root].planted_by = random_.chance(0.7) ? end_ + 1 : max_lsn;
  }

  // False if the primary could not get through it.
  bool list_pages(RootId root, PageId id, std::vector<PageId>& ids) {
    ids.push_back(id);
    if (!pages_.contains(id) || pages_[id].is_quarantined() || pages_[id].root() != root) return false;
    const Page& node = pages_[id];
    for (size_t index = 0; node.level() > 0 && index < node.size(); ++index) {
      if (node.level() == 1) ids.push_back(child_at(node, index));
      if (node.level() > 1 && !list_pages(root, child_at(node, index), ids)) return false;
    }
    return true;
  }

  void drop(RootId root) {
    std::vector<PageId> ids;
    if (list_pages(root, PageId{raw(root)}, ids)) {
      for (const PageId id : ids) pages_.erase(id);
    }
    trees_.erase(root);
  }

  void write(RootId root, const std::string& key) {
    const std::vector<PageId> path = descend(root, key);
    if (path.empty()) return;
    for (size_t depth = 0; depth < path.size(); ++depth) {
      if (pages_[path[depth]].size() < most_entries) continue;
      return depth == 0 ? push_down(pages_[path[0]]) : split(pages_[path[depth]], pages_[path[depth - 1]]);
    }
    const Page& leaf = pages_[path.back()];
    Entries entries = entries_of(leaf);
    entries[key] = trees_[root].rows[key] = std::to_string(raw(end_));
    trees_[root].at_risk.erase(key);
    format(leaf.id(), leaf.shape(), entries);
  }

  void push_down(const Page& root) {
    const PageId child = free_page();
    format(child, root.shape(), entries_of(root));
    format(root.id(), {.level = static_cast<uint8_t>(root.level() + 1), .root = root.root()},
           {{"", std::string(bytes_of(child))}});
  }

  // Each of the three records may be a bad one, and the first may be missing.
  void split(const Page& left, const Page& parent) {
    const auto [index, found] = parent.search(left.fences().lower);
    const Bytes upper = index + 1 < parent.size() ? parent.key(index + 1) : parent.fences().upper;
    if (!found || upper != left.fences().upper) return;
    const std::string middle(left.key(1 + random_.below(2)));
    Entries entries = entries_of(left);
    entries.erase(entries.begin(), entries.find(middle));
    page::Shape shape = left.shape();
    shape.fences.lower = middle;

    const PageId right = free_page();
    const bool is_missing = random_.chance(0.1);
    if (is_missing) {
      put_at_risk(shape);
    } else {
      format(right, shape, entries);
      if (random_.chance(0.05)) spoil(pages_[right]);
    }
    if (random_.chance(0.05)) {
      quarantine(left);
    } else {
      redo_.truncate(left, middle);
      apply_redo();
    }
    if (is_missing || random_.chance(0.1)) return quarantine(parent);
    redo_.begin_change(parent);
    redo_.insert(middle, bytes_of(right));
    apply_redo();
  }

  void release_one() {
    std::map<PageId, const Page*> quarantined;
    for (const auto& [id, page] : pages_) {
      if (page.is_quarantined()) quarantined[id] = &page;
    }
    if (quarantined.empty()) return;
    const Page& saved = *pick(quarantined).second;
    Refitter refitter({[this](RootId root, SavedPages&) {
      return trees_.contains(root) ? trees_[root].planted_by : no_lsn;
    }});
    if (const Status studied = refitter.study(saved, *this); !studied.ok()) {
      EXPECT_CODE(studied, Code::conflict);
      refusals += studied.message().starts_with("page");
      return;
    }
    const Refit refit = must(refitter.finish(saved, *this));
    grafts += saved.level() > 0 && refit.pages.front().size() > saved.size();
    for (const Page& page : refit.pages) format(page.id(), page.shape(), entries_of(page));
  }

  io::Random random_;
  std::map<PageId, Page> pages_;
  std::map<RootId, Tree> trees_;
  page::GroupBuilder redo_;
  Lsn end_ = no_lsn;
};

TEST(RefitModel, NoReleaseBringsUpRowsOfAnotherTreeOrStaleOnes) {
  int grafts = 0;
  int refusals = 0;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Story story(seed);
    for (int step = 0; step < 400; ++step) {
      story.take_a_step();
      story.check();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    grafts += story.grafts;
    refusals += story.refusals;
  }
  EXPECT_GT(grafts, 0);
  EXPECT_GT(refusals, 0);
}

}  // namespace
}  // namespace spillway::storage
