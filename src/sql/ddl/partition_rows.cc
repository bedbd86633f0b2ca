#include "sql/ddl/partition_rows.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "sql/catalog/engine_errors.h"
#include "sql/ddl/online/online_build.h"
#include "sql/executor/partition_map.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/planner/access_path.h"
#include "sql/planner/table_rules.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {
namespace {

// Whether it compares with a value that is the same for every writer, which now() is not.
bool is_fixed_comparison(const Expression* condition) {
  const auto is_fixed = [](const Expression* side) {
    return side->kind == ExpressionKind::column || side->kind == ExpressionKind::constant ||
           (side->kind == ExpressionKind::cast && side->argument(0).type.is(TypeId::unknown));
  };
  return condition->kind == ExpressionKind::comparison && std::ranges::all_of(condition->arguments, is_fixed);
}

class BoundsCheck final : public Derivation {
 public:
  BoundsCheck(const Table& partition, Execution& execution, const std::string& message)
      : schema_(execution.session().catalog.schema()),
        partition_(partition),
        execution_(execution),
        message_(message),
        map_(*schema_, partitioned_table_of(*schema_, partition)),
        place_(map_.place_of(partition)) {}

  void run(TreeId lock) {
    if (follows_from_checks()) return;
    const Index* const index = index_on_key();
    if (index != nullptr || !has_entry(partition_.tree, {})) {
      or_fail(execution_.transaction().lock_tree(lock, LockMode::exclusive));
      if (index != nullptr) return probe(*index);
      if (!has_entry(partition_.tree, {})) return;
    }
    scan(lock);
  }

  std::span<const Target> targets() const override { return {}; }
  bool wants_key_order() const override { return false; }
  std::vector<ChangeFeed::ByteSpan> unused_bytes() const override { return {}; }
  std::unique_ptr<Mapper> new_mapper() override { return std::make_unique<RowCheck>(*this); }
  [[noreturn]] void fail_duplicate(size_t /*target*/) const override { UNREACHABLE(); }

 private:
  class RowCheck final : public Mapper {
   public:
    explicit RowCheck(const BoundsCheck& check)
        : check_(check), reader_(check.partition_), row_(check.partition_.columns.size()) {}

    void prefetch(Bytes /*key*/) override {}

    void map(Bytes key, Bytes value, std::span<Entry> /*entries*/) override {
      check_for_interrupts();
      reader_.read(key, value, row_.data());
      if (check_.map_.find(row_.data()) != check_.place_) check_.fail_on_row();
    }

   private:
    const BoundsCheck& check_;
    const RowReader reader_;
    std::vector<Value> row_;
  };

  [[noreturn]] void fail_on_row() const {
    SqlError error(sqlstate::check_violation, message_);
    error.table = partition_.name;
    throw error;
  }

  bool follows_from_checks() const {
    // A check lets a NULL pass.
    const auto is_required = [&](const IndexColumn& part) {
      return partition_.columns[part.column].not_null;
    };
    if (!std::ranges::all_of(map_.key().columns, is_required)) return false;
    Plan scratch;
    scratch.schema = schema_;
    scratch.search_path = execution_.session().search_path();
    ParameterTypes no_parameters{.may_grow = false};
    Planner planner(scratch, no_parameters);
    Conditions known;
    for (const Check& check : partition_.checks) {
      if (check.is_valid)
        std::ranges::copy_if(conjuncts_of(*plan_check(check, partition_, planner)), std::back_inserter(known),
                             is_fixed_comparison);
    }
    Evaluation evaluation(execution_);
    StatementCache cache;
    evaluation.context().cache = &cache;
    PartitionMap::Places places;
    return map_.select(search_of(planner, {&partition_, 0}, known, map_.key()), evaluation.context(),
                       places) &&
           places == PartitionMap::Places{place_};
  }

  const Index* index_on_key() const {
    const std::vector<IndexColumn>& key = map_.key().columns;
    const auto fits = [](const BoundRange& range) {
      return std::max(range.begin.size(), range.end.size()) <= max_key_bytes;
    };
    if (key.size() > 1 || !std::ranges::all_of(map_.ranges_outside(place_), fits)) return nullptr;
    const auto found = std::ranges::find_if(partition_.indexes, [&](const Index& index) {
      const IndexColumn& first = index.columns.front();
      return index.is_simple() && first.column == key.front().column && !first.descending &&
             !first.nulls_first;
    });
    return found == partition_.indexes.end() ? nullptr : &*found;
  }

  bool has_entry(TreeId tree, const KeyRange& range) const {
    const View latest = or_fail(execution_.transaction().view(ViewPurpose::constraint));
    return or_fail(or_fail(latest.scan(tree, range)).next());
  }

  void probe(const Index& index) const {
    // What partition keys begin with and the index's keys lack.
    std::string prefix;
    if (!index.columns.front().is_nullable) append_not_null_prefix({}, prefix);
    // Nothing if it comes after all entries.
    const auto in_index = [&](Bytes key) -> std::optional<Bytes> {
      if (key.starts_with(prefix)) return key.substr(prefix.size());
      return key < prefix ? std::optional(Bytes()) : std::nullopt;
    };
    for (const BoundRange& range : map_.ranges_outside(place_)) {
      const std::optional<Bytes> begin = in_index(range.begin);
      if (begin && has_entry(index.tree, {*begin, in_index(range.end)})) fail_on_row();
    }
  }

  void scan(TreeId lock) {
    SessionState& session = execution_.session();
    BuildRegistry::Progress progress(
        session.catalog.catalog().builds(),
        {session.backend_id(), execution_.settings().user().name, "ALTER TABLE", partition_.id});
    execution_.set_has_helpers(true);
    const absl::Cleanup alone = [this] { execution_.set_has_helpers(false); };
    build_online(execution_, lock, or_fail(execution_.transaction().follow_tree(partition_.tree)), *this,
                 LockMode::exclusive, {}, {}, progress);
  }

  const std::shared_ptr<const Schema> schema_;
  const Table& partition_;
  Execution& execution_;
  const std::string& message_;
  const PartitionMap map_;
  const PartitionMap::Place place_;
};

}  // namespace

void require_rows_in_bounds(const Table& partition, TreeId lock, Execution& execution,
                            const std::string& message) {
  BoundsCheck(partition, execution, message).run(lock);
}

}  // namespace spillway::sql
