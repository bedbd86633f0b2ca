#include "sql/executor/operators/common_table.h"

#include <bit>
#include <exception>
#include <list>

#include "sql/executor/explanation.h"
#include "sql/executor/query.h"
#include "sql/executor/tuple_store.h"
#include "sql/rows/key_format.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {
namespace {

// The rows that an entry has yielded so far, or those of one round of a recursion.
class CommonRows {
 public:
  CommonRows(Execution& execution, size_t width, TupleStore::WhenFull when_full = TupleStore::WhenFull::spill)
      : execution_(execution), store_(execution, width, when_full) {}
  CommonRows(Execution& execution, const CommonTable& table)
      : CommonRows(execution, table.command->columns() ? table.command->columns()->size() : 0,
                   table.is_recursive ? TupleStore::WhenFull::fail : TupleStore::WhenFull::spill) {
    unfinished_ = &table;
  }

  void publish(Slot handle) { execution_.frame()[handle] = Value::of_integer(std::bit_cast<int64_t>(this)); }
  static CommonRows& at(Execution& execution, Slot handle) {
    return *std::bit_cast<CommonRows*>(execution.frame()[handle].integer());
  }

  TupleStore& store() { return store_; }

  // Adds at least one row, if there is another. A reader that looks ahead may put an error off, so a second
  // reader may come after the entry has failed.
  void fetch_more() {
    if (failure_) std::rethrow_exception(failure_);
    if (unfinished_ == nullptr) return;
    check_stack_depth();
    try {
      if (!advance(*unfinished_)) unfinished_ = nullptr;
    } catch (...) {
      failure_ = std::current_exception();
      throw;
    }
  }

 private:
  bool advance(const CommonTable& table) {
    if (table.writes || table.may_lock) {
      table.command->run(execution_, store_);
      return false;
    }
    const auto& query = static_cast<const Query&>(*table.command);
    if (!source_) {
      source_ = query.root().open(execution_);
      source_->start();
    }
    if (!source_->next()) {
      source_.reset();
      return false;
    }
    store_.row(query.row_in(execution_));
    return true;
  }

  Execution& execution_;
  TupleStore store_;
  const CommonTable* unfinished_ = nullptr;
  std::unique_ptr<Rows> source_;
  std::exception_ptr failure_;
};

// One run of all the entries of a WITH clause.
class RunningTables {
 public:
  RunningTables(const CommonTables& tables, Execution& execution) {
    for (const CommonTable& table : tables) {
      CommonRows& rows = rows_.emplace_back(execution, table);
      rows.publish(table.handle);
      if (table.runs == CommonTable::Runs::first) rows.fetch_more();
      if (table.runs == CommonTable::Runs::last) last_.push_back(&rows);
    }
  }

  void finish() {
    for (CommonRows* rows : last_) rows->fetch_more();
  }

 private:
  std::list<CommonRows> rows_;
  std::vector<CommonRows*> last_;
};

void explain_tables(const CommonTables& tables, Explanation& explanation) {
  for (const CommonTable& table : tables) {
    explanation.step("CTE " + table.name);
    table.command->explain(explanation);
  }
}

struct CommonTableScan final : Operator {
  struct Running final : Rows {
    Running(const CommonTableScan& plan, Execution& running) : scan(plan), execution(running) {}

    void start() override { reader.reset(); }
    bool next() override {
      CommonRows& rows = CommonRows::at(execution, scan.handle);
      if (!reader) reader.emplace(rows.store());
      if (reader->is_at_end()) rows.fetch_more();
      if (reader->is_at_end()) return false;
      reader->read(execution.frame() + scan.first);
      return true;
    }

    const CommonTableScan& scan;
    Execution& execution;
    std::optional<TupleStore::Reader> reader;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(*this, execution);
  }
  void explain(Explanation& explanation) const override { explanation.step("CTE Scan on " + name); }
  size_t depth() const override { return 1; }

  std::string name;
  Slot handle = 0;
  Slot first = 0;
};

struct QueryWithTables final : Operator {
  struct Running final : Rows {
    Running(const QueryWithTables& plan, Execution& running) : query(plan), execution(running) {}

    void start() override {
      main.reset();
      tables.emplace(query.tables, execution);
      main = query.main->open(execution);
      main->start();
    }
    bool next() override { return main->next(); }

    const QueryWithTables& query;
    Execution& execution;
    std::optional<RunningTables> tables;
    std::unique_ptr<Rows> main;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(*this, execution);
  }
  void explain(Explanation& explanation) const override {
    main->explain(explanation);
    explain_tables(tables, explanation);
  }
  size_t depth() const override {
    size_t deepest = main->depth();
    for (const CommonTable& table : tables)
      deepest = std::max(deepest, static_cast<const Query&>(*table.command).root().depth());
    return 1 + deepest;
  }

  CommonTables tables;
  OperatorPointer main;
};

class CommandWithTables final : public Command {
 public:
  CommandWithTables(CommonTables tables, std::unique_ptr<Command> main)
      : Command(main->columns()), tables_(std::move(tables)), main_(std::move(main)) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    RunningTables running(tables_, execution);
    const Completion completion = main_->run(execution, rows);
    running.finish();
    return completion;
  }

  void explain(Explanation& explanation) const override {
    main_->explain(explanation);
    explain_tables(tables_, explanation);
  }

 private:
  CommonTables tables_;
  std::unique_ptr<Command> main_;
};

class RecursiveRows final : public Rows {
 public:
  RecursiveRows(const RecursiveUnion& plan, Execution& execution)
      : plan_(plan), execution_(execution), seen_memory_(execution.workspace()) {}

  void start() override {
    seen_.clear();
    seen_memory_.release();
    begin_round(*plan_.seed);
  }

  bool next() override {
    const std::span<const Value> row(execution_.frame() + plan_.first, plan_.types.size());
    for (;; begin_round(*plan_.step)) {
      while (input_->next()) {
        if (plan_.is_distinct && !is_new(row)) continue;
        this_round_->store().row(row);
        return true;
      }
      if (this_round_->store().size() == 0) return false;
    }
  }

 private:
  // The input is opened anew, since a hash table in it may hold the rows of the round before.
  void begin_round(const Operator& input) {
    input_.reset();
    last_round_ = std::exchange(this_round_, std::make_unique<CommonRows>(execution_, plan_.types.size()));
    if (last_round_) last_round_->publish(plan_.handle);
    input_ = input.open(execution_);
    input_->start();
  }

  bool is_new(std::span<const Value> row) {
    std::string key;
    for (size_t i = 0; i < row.size(); ++i) append_key({plan_.types[i]}, row[i], key);
    const size_t bytes = key.capacity() + 2 * sizeof(std::string);
    if (!seen_.insert(std::move(key)).second) return false;
    seen_memory_.use(bytes, "a recursive UNION without ALL");
    return true;
  }

  const RecursiveUnion& plan_;
  Execution& execution_;
  MemoryGrant seen_memory_;
  HashSet<std::string> seen_;
  std::unique_ptr<CommonRows> last_round_;
  std::unique_ptr<CommonRows> this_round_;
  std::unique_ptr<Rows> input_;
};

}  // namespace

OperatorPointer scan_common_table(std::string name, Slot handle, Slot first) {
  auto scan = std::make_unique<CommonTableScan>();
  scan->name = std::move(name);
  scan->handle = handle;
  scan->first = first;
  return scan;
}

OperatorPointer with_common_tables(CommonTables tables, OperatorPointer main) {
  auto query = std::make_unique<QueryWithTables>();
  query->tables = std::move(tables);
  query->main = std::move(main);
  return query;
}

std::unique_ptr<Command> with_common_tables(CommonTables tables, std::unique_ptr<Command> main) {
  return std::make_unique<CommandWithTables>(std::move(tables), std::move(main));
}

std::unique_ptr<Rows> RecursiveUnion::make_rows(Execution& execution) const {
  return std::make_unique<RecursiveRows>(*this, execution);
}

void RecursiveUnion::explain(Explanation& explanation) const {
  explanation.step("Recursive Union");
  explanation.input(*seed);
  explanation.input(*step);
}

}  // namespace spillway::sql
