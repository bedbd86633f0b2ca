// DeferredWork is the checks or triggers that a transaction has put off. If a rollback to a savepoint undoes
// the doing of one, but not the change that queued it, it is due again.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "sql/executor/spilling_list.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

struct Plan;

struct DeferredMark {
  size_t added = 0;
  size_t done = 0;
};

template <typename Item>
class DeferredWork {
 public:
  // The plan owns what the item points to.
  void add(Item item, std::shared_ptr<const Plan> plan, const SpillPlace& place) {
    if (!state_) state_ = std::make_unique<State>();
    if (!state_->known_plans.contains(plan.get())) {
      state_->plans.push_back({state_->items.size(), plan});
      state_->known_plans.insert(plan.get());
    }
    state_->is_done.resize(state_->items.size() + 1);
    state_->items.push_back(std::move(item), place);
  }

  bool is_all_done() const { return !state_ || state_->done == state_->items.size(); }

  bool any_pending(auto&& is_wanted) const {
    for (size_t index = 0; !is_all_done() && index < state_->items.size(); ++index) {
      check_for_interrupts();
      if (!state_->is_done[index] && is_wanted(state_->items.at(index))) return true;
    }
    return false;
  }

  size_t size() const { return state_ ? state_->items.size() : 0; }
  const Item& at(size_t index) const { return state_->items.at(index); }

  // The first that is not done, from `index` on, or else size().
  size_t next_pending(size_t index) const {
    if (is_all_done()) return size();
    for (; index < size() && state_->is_done[index]; ++index) check_for_interrupts();
    return index;
  }

  // `work` may add further items, and run others. An item whose work fails stays due.
  void run(size_t index, auto&& work) {
    const Item due = at(index);  // NOLINT(performance-unnecessary-copy-initialization)
    std::vector<Stretch>& order = state_->order_of_done;
    if (order.empty() || order.back().end != index) order.push_back({index, index});
    ++order.back().end;
    absl::Cleanup after_a_failure = [this, done = state_->done++] { undo_all_but(done); };
    state_->is_done[index] = true;
    work(due);
    std::move(after_a_failure).Cancel();
  }

  DeferredMark mark() const {
    return state_ ? DeferredMark{state_->items.size(), state_->done} : DeferredMark();
  }

  void roll_back_to(const DeferredMark& mark) {
    if (mark.added == 0) return state_.reset();
    undo_all_but(mark.done);
    state_->items.truncate(mark.added);
    for (; state_->plans.back().first_item >= mark.added; state_->plans.pop_back())
      state_->known_plans.erase(state_->plans.back().plan.get());
  }

 private:
  struct Stretch {
    size_t begin;
    size_t end;
  };

  struct KeptPlan {
    size_t first_item;
    std::shared_ptr<const Plan> plan;
  };

  struct State {
    SpillingList<Item> items;
    std::vector<bool> is_done;
    std::vector<Stretch> order_of_done;
    size_t done = 0;
    std::vector<KeptPlan> plans;
    HashSet<const Plan*> known_plans;
  };

  void undo_all_but(size_t kept) {
    for (; state_ && state_->done > kept; --state_->done) {
      Stretch& latest = state_->order_of_done.back();
      state_->is_done[--latest.end] = false;
      if (latest.begin == latest.end) state_->order_of_done.pop_back();
    }
  }

  std::unique_ptr<State> state_;  // Null while nothing is deferred.
};

}  // namespace spillway::sql
