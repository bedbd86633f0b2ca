// A doubly linked list of objects that carry their own links, so that waiting allocates nothing.
#pragma once

namespace spillway::io {

template <typename Node>
struct ListLinks {
  Node* previous = nullptr;
  Node* next = nullptr;
};

// Node derives from ListLinks<Node>, and is in one list at most.
template <typename Node>
class IntrusiveList {
 public:
  bool empty() const { return first_ == nullptr; }
  Node* first() const { return first_; }
  Node* last() const { return last_; }

  void push_back(Node& node) {
    node.previous = last_;
    (last_ != nullptr ? last_->next : first_) = &node;
    last_ = &node;
  }

  void erase(Node& node) {
    (node.previous != nullptr ? node.previous->next : first_) = node.next;
    (node.next != nullptr ? node.next->previous : last_) = node.previous;
    node.previous = nullptr;
    node.next = nullptr;
  }

 private:
  Node* first_ = nullptr;
  Node* last_ = nullptr;
};

}  // namespace spillway::io
