#include "sql/executor/operators/join.h"

#include <absl/hash/hash.h>

#include <array>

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
      const bool has_match = inner_->next();
      has_outer_row_ = has_match && join_.kind <= JoinKind::left;
      if (has_outer_row_) return true;
      if (join_.kind != JoinKind::inner && has_match == (join_.kind == JoinKind::semi)) {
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

// The rows of a hash join by their keys. Those of one key stay in the order in which they came.
class JoinTable {
 public:
  // Its key and its packed slots follow it.
  struct Entry {
    Bytes key() const { return {reinterpret_cast<const char*>(this + 1), key_bytes}; }
    Bytes packed() const { return {key().end(), packed_bytes}; }

    Entry* next;  // After the last of a key comes its first.
    uint32_t key_bytes;
    uint32_t packed_bytes;
  };

  explicit JoinTable(Workspace& workspace) : memory_(workspace) {}

  // If memory runs out, this is false if `may_decline`, and fails with 53200 otherwise.
  bool add(Bytes key, Bytes packed, bool may_decline) {
    const HashedKey hashed(key);
    const auto chain = chains_.find(hashed);
    const size_t bytes = sizeof(Entry) + key.size() + packed.size();
    const size_t charge = bytes + (chain == chains_.end() ? 2 * sizeof(*chain) : 0);
    if (!may_decline) {
      memory_.use(charge, "a join without an index");
    } else if (!memory_.try_use(charge, SIZE_MAX)) {
      return false;
    }
    char* const room = arena_.allocate(bytes);
    auto* entry =
        new (room) Entry{nullptr, static_cast<uint32_t>(key.size()), static_cast<uint32_t>(packed.size())};
    std::ranges::copy(packed, std::ranges::copy(key, room + sizeof(Entry)).out);
    if (chain == chains_.end()) {
      entry->next = entry;
      chains_.insert({hashed.hash, entry});
    } else {
      entry->next = std::exchange(chain->last->next, entry);
      chain->last = entry;
    }
    return true;
  }

  // The last with that key.
  const Entry* find(Bytes key) const {
    const auto chain = chains_.find(HashedKey(key));
    return chain == chains_.end() ? nullptr : chain->last;
  }

 private:
  struct HashedKey {
    explicit HashedKey(Bytes its_bytes) : hash(absl::Hash<Bytes>()(its_bytes)), bytes(its_bytes) {}
    Bytes key() const { return bytes; }

    size_t hash;
    Bytes bytes;
  };

  // It holds the hash, so that the set can grow without a cache miss for each entry.
  struct Chain {
    Bytes key() const { return last->key(); }

    size_t hash;
    mutable Entry* last;
  };

  struct ByKey {
    using is_transparent = void;
    size_t operator()(const auto& keyed) const { return keyed.hash; }
    bool operator()(const auto& left, const auto& right) const {
      return left.hash == right.hash && left.key() == right.key();
    }
  };

  MemoryGrant memory_;
  Arena arena_;
  HashSet<Chain, ByKey, ByKey> chains_;
};

class HashLookupRows final : public Rows {
 public:
  HashLookupRows(const HashLookup& lookup, Execution& execution)
      : lookup_(lookup), execution_(execution), evaluation_(execution) {
    if (lookup.fallback) execution.frame()[lookup.fallback->is_hashed] = Value::of_bool(false);
  }

  void start() override {
    if (table_ == nullptr) build_when_due();
    if (table_ == nullptr) {
      if (!fallback_) fallback_ = lookup_.fallback->lookup->open(execution_);
      return fallback_->start();
    }
    last_ = encode(lookup_.probe) ? table_->find(key_) : nullptr;
    next_ = last_ == nullptr ? nullptr : last_->next;
  }

  bool next() override {
    if (table_ == nullptr) return fallback_->next();
    while (next_ != nullptr) {
      check_for_interrupts();
      unpack_slots(std::exchange(next_, next_ == last_ ? nullptr : next_->next)->packed(), lookup_.slots,
                   execution_.frame());
      evaluation_.reset();
      if (evaluation_.holds(lookup_.filter)) return true;
    }
    return false;
  }

 private:
  struct Progress {
    uint64_t starts = 0;
    std::unique_ptr<JoinTable> table;
  };

  bool encode(std::span<const KeyPart> parts) {
    key_.clear();
    evaluation_.reset();
    return append_key_parts(parts, evaluation_.context(), key_);
  }

  void build_when_due() {
    const auto make = [] { return std::make_shared<Progress>(); };
    if (!progress_)
      progress_ =
          lookup_.lasts_for_statement ? execution_.cache().object_of<Progress>(&lookup_, make) : make();
    if (!progress_->table && (!lookup_.fallback || progress_->starts++ == lookup_.fallback->first_starts))
      progress_->table = build();
    table_ = progress_->table.get();
    if (lookup_.fallback) execution_.frame()[lookup_.fallback->is_hashed] = Value::of_bool(table_ != nullptr);
  }

  // Null if it does not fit, and there is a fallback.
  std::unique_ptr<JoinTable> build() {
    auto table = std::make_unique<JoinTable>(execution_.workspace());
    const std::unique_ptr<Rows> input = lookup_.input->open(execution_);
    std::string packed;
    for (input->start(); input->next();) {
      if (!encode(lookup_.key) || (!lookup_.keeps_duplicates && table->find(key_) != nullptr)) continue;
      pack_slots(execution_.frame(), lookup_.slots, packed);
      if (!table->add(key_, packed, /*may_decline=*/lookup_.fallback.has_value())) return nullptr;
    }
    return table;
  }

  const HashLookup& lookup_;
  Execution& execution_;
  Evaluation evaluation_;
  std::unique_ptr<Rows> fallback_;
  std::shared_ptr<Progress> progress_;
  const JoinTable* table_ = nullptr;
  std::string key_;
  const JoinTable::Entry* next_ = nullptr;
  const JoinTable::Entry* last_ = nullptr;
};

}  // namespace

std::unique_ptr<Rows> NestedLoop::make_rows(Execution& execution) const {
  return std::make_unique<NestedLoopRows>(*this, execution);
}

void NestedLoop::explain(Explanation& explanation) const {
  constexpr std::array titles{"Nested Loop", "Nested Loop Left Join", "Nested Loop Semi Join",
                              "Nested Loop Anti Join"};
  explanation.step(titles.at(static_cast<size_t>(kind)));
  explanation.input(*outer);
  explanation.input(*inner);
}

std::unique_ptr<Rows> HashLookup::make_rows(Execution& execution) const {
  return std::make_unique<HashLookupRows>(*this, execution);
}

void HashLookup::explain(Explanation& explanation) const {
  explanation.step(key.empty() ? "Materialize" : "Hash Lookup");
  explanation.detail("Hash Cond", condition);
  explanation.detail("Filter", filter);
  if (fallback) explanation.detail("Hashed After", fmt::format("{} lookups", fallback->first_starts));
  explanation.input(*input);
  if (fallback) explanation.input(*fallback->lookup);
}

}  // namespace spillway::sql
