#include "sql/ddl/row_conversion.h"

#include <algorithm>
#include <mutex>

#include "io/crypto.h"
#include "sql/catalog/counter.h"
#include "sql/catalog/engine_errors.h"
#include "sql/ddl/lookup.h"
#include "sql/expression/tree.h"
#include "sql/planner/indexes.h"
#include "sql/planner/table_rules.h"
#include "sql/rows/index_format.h"

namespace spillway::sql {
namespace {

constexpr size_t most_recently_drawn_bytes = 128 * KiB;

[[noreturn]] void fail_on_rows(SqlState state, std::string message, const Table& table,
                               std::string_view constraint, std::string_view column = {}) {
  SqlError error(state, std::move(message));
  error.table = table.name;
  error.constraint = constraint;
  error.column = column;
  throw error;
}

}  // namespace

class RowConversion::RowMapper final : public Mapper {
 public:
  explicit RowMapper(RowConversion& conversion)
      : conversion_(conversion),
        table_(conversion.table_),
        reader_(conversion.old_, conversion.needed_),
        format_(table_),
        drawn_reader_(conversion.drawn_layout_),
        drawn_format_(conversion.drawn_layout_),
        inputs_format_(conversion.inputs_layout_),
        old_row_(conversion.old_.columns.size()),
        row_(table_.columns.size() + 1),
        context_(conversion.execution_.context(arena_)) {
    context_.cache = &cache_;
  }

  void prefetch(Bytes key) override {
    if (conversion_.drawn_) conversion_.drawn_->prefetch(key);
  }

  void map(Bytes key, Bytes value, std::span<Entry> entries) override {
    check_for_interrupts(steps_for_a_row);
    arena_.reset();
    reader_.read(key, value, old_row_.data());
    convert(key);
    check_constraints();
    encode(key, entries);
  }

 private:
  static constexpr int32_t steps_for_a_row = 2;

  void convert(Bytes key) {
    context_.row = old_row_.data();
    for (size_t position = 0; const ColumnOrigin& origin : conversion_.origins_) {
      if (origin.value == nullptr) {
        row_[position] = old_row_[*origin.column];
      } else if (!origin.value->depends_on.is_volatile) {
        row_[position] = origin.value->evaluate(context_);
      }
      ++position;
    }
    if (!conversion_.drawn_) return;
    conversion_.recall_or_draw(key_of_drawn(key), [this](std::string& encoded) { draw(encoded); }, drawn_);
    drawn_reader_.read({}, drawn_, row_.data());
  }

  // RC2. It begins with the row's key, so that a scan fills the tree in order.
  Bytes key_of_drawn(Bytes key) {
    if (conversion_.inputs_layout_.fields.empty()) return key;
    inputs_format_.encode_value(old_row_.data(), inputs_);
    const io::Digest digest = io::sha256(inputs_.append(key));
    key_with_inputs_ = key.substr(0, max_key_bytes - digest.size());
    return key_with_inputs_.append(digest.begin(), digest.end());
  }

  void draw(std::string& encoded) {
    for (const RowField& field : conversion_.drawn_layout_.fields) {
      row_[field.column] = field.column < table_.columns.size()
                               ? conversion_.origins_[field.column].value->evaluate(context_)
                               : Value::of_integer(table_.row_ids->take());
    }
    drawn_format_.encode_value(row_.data(), encoded);
  }

  void check_constraints() {
    for (const uint16_t position : conversion_.required_columns_) {
      if (!row_[position].is_null()) continue;
      const std::string& name = table_.columns[position].name;
      fail_on_rows(sqlstate::not_null_violation,
                   fmt::format(R"(column "{}" of relation "{}" contains null values)", name, table_.name),
                   table_, {}, name);
    }
    std::unique_lock held(conversion_.mutex_, std::defer_lock);
    if (conversion_.has_volatile_check_) held.lock();
    context_.row = row_.data();
    for (const auto& [check, condition] : conversion_.checks_) {
      const Value verdict = condition->evaluate(context_);
      if (verdict.is_true() || verdict.is_null()) continue;
      fail_on_rows(sqlstate::check_violation,
                   fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)",
                               check->name, table_.name),
                   table_, check->name);
    }
  }

  void encode(Bytes key, std::span<Entry> entries) {
    size_t target = 0;
    if (conversion_.rewrites()) {
      encode_row(key, entries[target]);
      key = entries[target++].key;
    }
    for (; target < entries.size(); ++target) {
      encode_entries(conversion_.formats_[target - (conversion_.rewrites() ? 1 : 0)], key, entries[target]);
    }
  }

  void encode_entries(const IndexFormat& format, Bytes row_key, Entry& entry) {
    entry.exists = false;
    entry.more_keys.clear();
    format.for_each_key(row_.data(), row_key, entry_key_, [&] {
      (std::exchange(entry.exists, true) ? entry.more_keys.emplace_back() : entry.key) = entry_key_;
    });
    entry.value = entry.exists ? index_value(format.index(), row_key) : Bytes();
  }

  void encode_row(Bytes old_key, Entry& entry) {
    entry.exists = true;
    if (const Index* primary_key = table_.primary_key()) {
      format_.encode_key(row_.data(), entry.key);
      check_key_size(*primary_key, entry.key);
    } else if (conversion_.old_.row_ids) {
      entry.key = old_key;
    } else {
      encode_row_id(row_.back().integer(), entry.key);
    }
    format_.encode_value(row_.data(), entry.value);
  }

  RowConversion& conversion_;
  const Table& table_;
  const RowReader reader_;
  const RowFormat format_;
  const RowReader drawn_reader_;
  const RowFormat drawn_format_;
  const RowFormat inputs_format_;
  std::vector<Value> old_row_;
  std::vector<Value> row_;
  std::string drawn_;
  std::string inputs_;
  std::string key_with_inputs_;
  std::string entry_key_;
  Arena arena_;
  StatementCache cache_;
  EvaluationContext context_;
};

RowConversion::RowConversion(Execution& execution, const Table& old, const Table& table,
                             std::span<const ColumnOrigin> origins, Planner& planner)
    : execution_(execution), old_(old), table_(table), origins_(origins) {
  // Two rows that get the same primary key may get the same key in a plain index too.
  const bool may_collide = changes_primary_key();
  if (rewrites()) {
    indexes_.push_back(table.primary_key());
    targets_.push_back({.is_unique = may_collide});
  }
  for (const Index& index : table.indexes) {
    if (index.is_primary() || index.tree != TreeId{}) continue;
    indexes_.push_back(&index);
    formats_.push_back(plan_index_format(table, index, planner.plan()));
    targets_.push_back({.is_unique = index.is_unique() || may_collide});
    if (std::ranges::count(old.indexes, index.id, &Index::id) > 0) continue;
    const Expression* check = plan_index_checks(table, index, planner.plan());
    if (check == nullptr) continue;
    // A build has no session to run it in.
    reject(check->depends_on.statement, "an index whose key has a domain that calls a function");
    checks_.push_back({nullptr, check});
  }
  planner.plan().requirements.clear();  // Rebuilding an index needs no right to its functions.
  find_new_constraints(planner);
  require_right_to_inlined_calls(planner.plan(), execution.session());

  find_drawn_columns();
  needed_ = needed_old_columns(planner);
  has_volatile_check_ = std::ranges::any_of(
      checks_, [](const NewCheck& check) { return check.condition->depends_on.is_volatile; });
}

bool RowConversion::changes_primary_key() const {
  const Index* const key = table_.primary_key();
  if (key == nullptr) return false;
  return old_.primary_key() == nullptr || old_.primary_key()->id != key->id ||
         std::ranges::any_of(key->columns,
                             [&](const IndexColumn& part) { return origins_[part.column].value != nullptr; });
}

void RowConversion::find_drawn_columns() {
  const auto add = [&](size_t position, Type type) {
    drawn_layout_.fields.push_back(
        {.column = static_cast<uint16_t>(position), .type = type, .is_nullable = true});
  };
  for (size_t position = 0; position < origins_.size(); ++position) {
    const Expression* const value = origins_[position].value;
    if (value == nullptr || !value->depends_on.is_volatile) continue;
    add(position, table_.columns[position].type);
    add_inputs_of(*value);
  }
  if (table_.row_ids && !old_.row_ids) add(origins_.size(), TypeId::int8);
  drawn_layout_.columns.resize(origins_.size() + 1);
  if (!drawn_layout_.fields.empty()) drawn_.emplace(or_fail(execution_.transaction().load_tree()));
}

void RowConversion::add_inputs_of(const Expression& drawn) {
  inputs_layout_.columns.resize(old_.columns.size());
  std::vector<RowField>& fields = inputs_layout_.fields;
  sql::visit(drawn, [&](const Expression& node) {
    const auto column = static_cast<uint16_t>(node.index);
    if (node.kind == ExpressionKind::column && std::ranges::count(fields, column, &RowField::column) == 0)
      fields.push_back({.column = column, .type = old_.columns.at(column).type, .is_nullable = true});
    return true;
  });
}

void RowConversion::find_new_constraints(Planner& planner) {
  bool converts = false;
  for (uint16_t position = 0; const ColumnOrigin& origin : origins_) {
    converts |= origin.column && origin.value != nullptr;
    const auto is_filled_in = [&](const RowField& field) {
      return field.column == position && !field.is_nullable && !field.backfill.empty();
    };
    const bool is_known = origin.value == nullptr ? old_.columns[*origin.column].not_null
                                                  : std::ranges::any_of(table_.fields, is_filled_in);
    if (table_.columns[position].not_null && !is_known) required_columns_.push_back(position);
    if (origin.value != nullptr || old_.columns[*origin.column].domain != table_.columns[position].domain) {
      if (const Expression* rules = plan_domain_rules(table_, position, planner))
        checks_.push_back({nullptr, rules});
    }
    ++position;
  }
  for (const Check& check : table_.checks) {
    const auto before = std::ranges::find(old_.checks, check.id, &Check::id);
    const bool is_known = before != old_.checks.end() && before->is_valid && !converts;
    if (check.is_valid && !is_known) checks_.push_back({&check, plan_check(check, table_, planner)});
  }
}

std::vector<bool> RowConversion::needed_old_columns(Planner& planner) const {
  std::vector<bool> needed(old_.columns.size(), rewrites());
  const auto need = [&](uint16_t position) {
    if (const std::optional<uint16_t> column = origins_[position].column) needed[*column] = true;
  };
  std::ranges::for_each(required_columns_, need);
  for (const NewCheck& check : checks_) {
    sql::visit(check.check == nullptr ? *check.condition
                                      : *bind_check(StoredExpression(check.check->text), table_, planner),
               [&](const Expression& node) {
                 if (node.kind == ExpressionKind::column) need(static_cast<uint16_t>(node.index));
                 return true;
               });
  }
  for (const IndexFormat& format : formats_) std::ranges::for_each(format.columns(), need);
  return needed;
}

void RowConversion::recall_or_draw(Bytes key, absl::FunctionRef<void(std::string&)> draw,
                                   std::string& drawn) {
  std::unique_lock held(mutex_);
  // The tree is read without the mutex, since that may take a fetch. A flush meanwhile may have put the key
  // there.
  for (uint64_t flushes_seen = UINT64_MAX; true; held.lock()) {
    if (recall_recent(key, drawn)) return;
    if (std::exchange(flushes_seen, flushes_) == flushes_) break;
    held.unlock();
    if (or_fail(drawn_->get(key, drawn))) return;
  }
  draw(drawn);
  recently_drawn_.emplace(key, drawn);
  recently_drawn_bytes_ += key.size() + drawn.size();
  if (recently_drawn_bytes_ >= most_recently_drawn_bytes) flush_recently_drawn();
}

bool RowConversion::recall_recent(Bytes key, std::string& drawn) const {
  const auto recent = recently_drawn_.find(key);
  if (recent != recently_drawn_.end()) drawn = recent->second;
  return recent != recently_drawn_.end();
}

void RowConversion::flush_recently_drawn() {
  ++flushes_;
  TreeLoader::Writer writer = drawn_->writer();
  for (const auto& [row_key, values] : recently_drawn_) or_fail(writer.add(row_key, values));
  or_fail(writer.flush());
  recently_drawn_.clear();
  recently_drawn_bytes_ = 0;
}

// A payment changes a balance, which an index or a check on other columns need not hear of.
std::vector<ChangeFeed::ByteSpan> RowConversion::unused_bytes() const {
  std::vector<ChangeFeed::ByteSpan> spans;
  if (rewrites()) return spans;
  const auto is_needed = [this](const RowField& field) {
    return field.column != RowField::no_column && needed_[field.column];
  };
  size_t offset = 0;
  for (auto field = old_.fields.begin(); field != old_.fields.end(); ++field) {
    if (std::none_of(field, old_.fields.end(), is_needed)) {
      spans.push_back({offset, SIZE_MAX});
      break;
    }
    const std::optional<size_t> bytes = fixed_size_of(*field);
    if (!bytes) break;
    if (!is_needed(*field)) spans.push_back({offset, offset + *bytes});
    offset += *bytes;
  }
  return spans;
}

std::unique_ptr<Derivation::Mapper> RowConversion::new_mapper() { return std::make_unique<RowMapper>(*this); }

void RowConversion::fail_duplicate(size_t target) const {
  const std::string& name = indexes_[indexes_[target]->is_unique() ? target : 0]->name;
  fail_on_rows(sqlstate::unique_violation, fmt::format(R"(could not create unique index "{}")", name), table_,
               name);
}

}  // namespace spillway::sql
