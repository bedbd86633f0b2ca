#include "sql/executor/operators/join.h"

#include "sql/executor/explanation.h"
#include "sql/executor/workspace.h"
#include "sql/types/hash_table.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

class NestedLoopRows final : public Rows {
 public:
  NestedLoopRows(const NestedLoop& join, Execution& execution)
      : join_(join),
        frame_(execution.frame()),
        outer_(join.outer->open(execution)),
        inner_(join.inner->open(execution)) {}

  void start() override {
    outer_->start();
    has_outer_row_ = false;
  }

  bool next() override {
    if (has_outer_row_ && inner_->next()) return true;
    while (outer_->next()) {
      inner_->start();
      has_outer_row_ = inner_->next();
      if (has_outer_row_) return true;
      if (join_.is_left_join) {
        for (const Slot slot : join_.inner_slots) frame_[slot] = Value::null();
        return true;
      }
    }
    return false;
  }

 private:
  const NestedLoop& join_;
  Value* frame_;
  std::unique_ptr<Rows> outer_;
  std::unique_ptr<Rows> inner_;
  bool has_outer_row_ = false;
};

class HashLookupRows final : public Rows {
 public:
  HashLookupRows(const HashLookup& lookup, Execution& execution)
      : lookup_(lookup), execution_(execution), evaluation_(execution) {}

  void start() override {
    if (!table_) table_ = lookup_.lasts_for_statement ? shared_table() : build();
    const HashMap<Bytes, Chain>& chains = table_->chains;
    const auto found = encode(lookup_.probe) ? chains.find(key_) : chains.end();
    next_ = found == chains.end() ? nullptr : found->second.first;
  }

  bool next() override {
    if (next_ == nullptr) return false;
    check_for_interrupts();
    unpack_slots(next_->packed, lookup_.slots, execution_.frame());
    next_ = next_->next;
    return true;
  }

 private:
  struct Entry {
    Bytes packed;
    Entry* next;
  };
  struct Chain {
    Entry* first;
    Entry* last;
  };
  struct Table {
    explicit Table(Workspace& workspace) : memory(workspace) {}

    MemoryGrant memory;
    Arena arena;
    HashMap<Bytes, Chain> chains;
  };

  bool encode(std::span<const KeyPart> parts) {
    key_.clear();
    evaluation_.reset();
    return append_key_parts(parts, evaluation_.context(), key_);
  }

  std::shared_ptr<Table> shared_table() {
    return execution_.cache().object_of<Table>(&lookup_, [&] { return build(); });
  }

  std::shared_ptr<Table> build() {
    auto table = std::make_shared<Table>(execution_.workspace());
    auto& [memory, arena, chains] = *table;
    constexpr size_t overhead_bytes = sizeof(Entry) + 2 * sizeof(decltype(Table::chains)::value_type);
    const std::unique_ptr<Rows> input = lookup_.input->open(execution_);
    std::string packed;
    for (input->start(); input->next();) {
      if (!encode(lookup_.key)) continue;
      pack_slots(execution_.frame(), lookup_.slots, packed);
      memory.use(key_.size() + packed.size() + overhead_bytes, "a join without an index");
      Entry* entry = arena.make(Entry{arena.copy(packed), nullptr});
      if (const auto chain = chains.find(key_); chain != chains.end()) {
        std::exchange(chain->second.last, entry)->next = entry;
      } else {
        chains.emplace(arena.copy(key_), Chain{entry, entry});
      }
    }
    return table;
  }

  const HashLookup& lookup_;
  Execution& execution_;
  Evaluation evaluation_;
  std::shared_ptr<Table> table_;
  std::string key_;
  const Entry* next_ = nullptr;
};

}  // namespace

std::unique_ptr<Rows> NestedLoop::make_rows(Execution& execution) const {
  return std::make_unique<NestedLoopRows>(*this, execution);
}

void NestedLoop::explain(Explanation& explanation) const {
  explanation.step(is_left_join ? "Nested Loop Left Join" : "Nested Loop");
  explanation.input(*outer);
  explanation.input(*inner);
}

std::unique_ptr<Rows> HashLookup::make_rows(Execution& execution) const {
  return std::make_unique<HashLookupRows>(*this, execution);
}

void HashLookup::explain(Explanation& explanation) const {
  explanation.step(key.empty() ? "Materialize" : "Hash Lookup");
  explanation.detail("Hash Cond", condition);
  explanation.input(*input);
}

}  // namespace spillway::sql
