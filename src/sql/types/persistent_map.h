// PersistentMap is an ordered map whose copies share their nodes. It is an AVL tree with path copying.
//   PM1. A copy costs one pointer. A change costs O(log n), and leaves every other copy as it was.
//   PM2. Nodes never change, so different threads may use different copies.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <utility>

namespace spillway::sql {

template <typename Key, typename Mapped>
class PersistentMap {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // Null if there is none. The result lasts until this copy changes.
  const Mapped* find(const auto& key) const {
    const Node* const node = find_node(key);
    return node == nullptr ? nullptr : &node->mapped;
  }
  bool contains(const auto& key) const { return find(key) != nullptr; }

  void set(const Key& key, const Mapped& mapped) {
    const bool is_new = !contains(key);
    root_ = with(root_, key, mapped);
    size_ += is_new ? 1 : 0;
  }
  void erase(const auto& key) {
    if (!contains(key)) return;
    root_ = without(*root_, key);
    --size_;
  }

  // Calls visit(key, before, now) for each key whose value differs, with null for one that is absent. It skips what
  // the two share, so a few changes cost little.
  void for_each_difference(const PersistentMap& earlier, auto&& visit) const {
    earlier.for_each_stranger(root_.get(), [&](const Node& now, const Node* before) {
      if (before == nullptr || before->mapped != now.mapped)
        visit(now.key, before ? &before->mapped : nullptr, &now.mapped);
    });
    for_each_stranger(earlier.root_.get(), [&](const Node& before, const Node* now) {
      if (now == nullptr) visit(before.key, &before.mapped, static_cast<const Mapped*>(nullptr));
    });
  }

 private:
  struct Node;
  using Tree = std::shared_ptr<const Node>;

  struct Node {
    Key key;
    Mapped mapped;
    Tree left;
    Tree right;
    int height;
  };

  const Node* find_node(const auto& key) const {
    const Node* node = root_.get();
    while (node != nullptr && key != node->key) node = (key < node->key ? node->left : node->right).get();
    return node;
  }

  // For each node of that tree which is not one of this map's, with its own for the same key.
  void for_each_stranger(const Node* node, const auto& visit) const {
    const Node* const own = node == nullptr ? nullptr : find_node(node->key);
    if (own == node) return;
    visit(*node, own);
    for_each_stranger(node->left.get(), visit);
    for_each_stranger(node->right.get(), visit);
  }

  static int height_of(const Tree& tree) { return tree ? tree->height : 0; }

  // A new node with the entry of `top`.
  static Tree join(Tree left, const Node& top, Tree right) {
    const int height = 1 + std::max(height_of(left), height_of(right));
    return std::make_shared<const Node>(Node{top.key, top.mapped, std::move(left), std::move(right), height});
  }

  // The same where the heights may differ by two.
  static Tree balance(const Tree& left, const Node& top, const Tree& right) {
    if (height_of(left) > height_of(right) + 1) {
      const Tree& inner = left->right;
      if (height_of(left->left) >= height_of(inner)) return join(left->left, *left, join(inner, top, right));
      return join(join(left->left, *left, inner->left), *inner, join(inner->right, top, right));
    }
    if (height_of(right) > height_of(left) + 1) {
      const Tree& inner = right->left;
      if (height_of(right->right) >= height_of(inner))
        return join(join(left, top, inner), *right, right->right);
      return join(join(left, top, inner->left), *inner, join(inner->right, *right, right->right));
    }
    return join(left, top, right);
  }

  static Tree with(const Tree& tree, const Key& key, const Mapped& mapped) {
    if (!tree) return std::make_shared<const Node>(Node{key, mapped, nullptr, nullptr, 1});
    if (key < tree->key) return balance(with(tree->left, key, mapped), *tree, tree->right);
    if (tree->key < key) return balance(tree->left, *tree, with(tree->right, key, mapped));
    return std::make_shared<const Node>(Node{key, mapped, tree->left, tree->right, tree->height});
  }

  // The key is there.
  static Tree without(const Node& node, const auto& key) {
    if (key < node.key) return balance(without(*node.left, key), node, node.right);
    if (node.key < key) return balance(node.left, node, without(*node.right, key));
    if (!node.right) return node.left;
    const Node* next = node.right.get();
    while (next->left) next = next->left.get();
    return balance(node.left, *next, without(*node.right, next->key));
  }

  Tree root_;
  size_t size_ = 0;
};

}  // namespace spillway::sql
