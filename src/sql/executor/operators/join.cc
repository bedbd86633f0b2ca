#include "sql/executor/operators/join.h"

#include <array>
#include <bit>

#include "sql/executor/explanation.h"
#include "sql/executor/operators/join_table.h"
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

class HashLookupRows final : public Rows {
 public:
  HashLookupRows(const HashLookup& lookup, Execution& execution)
      : lookup_(lookup), execution_(execution), evaluation_(execution) {
    Value& handle = execution.frame()[lookup.handle];
    if (execution.scan_share() == nullptr) handle = Value::of_integer(0);
    table_ = std::bit_cast<const JoinTable*>(handle.integer());
    CHECK(table_ != nullptr || execution.scan_share() == nullptr);  // A helper reads its owner's.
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
    execution_.frame()[lookup_.handle] = Value::of_integer(std::bit_cast<int64_t>(table_));
  }

  // Null if it does not fit, and there is a fallback.
  std::unique_ptr<JoinTable> build() {
    auto table = std::make_unique<JoinTable>(execution_.workspace(), lookup_.keeps_duplicates,
                                             /*may_decline=*/lookup_.fallback.has_value());
    const std::unique_ptr<Rows> input = lookup_.input->open(execution_);
    std::string packed;
    for (input->start(); input->next();) {
      if (!encode(lookup_.key)) continue;
      pack_slots(execution_.frame(), lookup_.slots, packed);
      if (!table->add(key_, packed)) return nullptr;
    }
    return table->flush() ? std::move(table) : nullptr;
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

bool HashLookup::is_shared_lookup(Execution& owner) const {
  return owner.frame()[handle].integer() != 0 && sql::is_parallel_safe(filter, owner) &&
         std::ranges::all_of(probe,
                             [&](const KeyPart& part) { return sql::is_parallel_safe(part.value, owner); });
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
