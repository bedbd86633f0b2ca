#include "sql/executor/operators/common_table.h"

#include "sql/executor/explanation.h"
#include "sql/types/array.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

struct ValueCollector final : RowSink {
  void row(std::span<const Value> row) override {
    for (const Value value : row) values.push_back(value.copy_to(arena));
    check_value_size(values.size() * sizeof(Value) + arena.reserved_bytes());
  }

  Arena arena;
  std::vector<Value> values;
};

struct CommonTableScan final : Operator {
  struct Running final : Rows {
    Running(const CommonTableScan& plan, Execution& running) : scan(plan), execution(running) {}

    void start() override {
      values.reset();
      position = 0;
    }
    bool next() override {
      if (!values) values = scan.table.values(execution);
      const Array array(*values);
      if (position == array.size()) return false;
      check_for_interrupts();
      for (Slot i = 0; i < scan.table.columns->size(); ++i) {
        execution.frame()[scan.first + i] = array[position++];
      }
      return true;
    }

    const CommonTableScan& scan;
    Execution& execution;
    std::optional<Value> values;
    size_t position = 0;
  };

  CommonTableScan(const CommonTable& common, Slot first_slot) : table(common), first(first_slot) {}

  std::unique_ptr<Rows> open(Execution& execution) const override {
    return std::make_unique<Running>(*this, execution);
  }
  void explain(Explanation& explanation) const override { explanation.step("CTE Scan on " + table.name); }

  const CommonTable& table;
  Slot first;
};

class WithCommonTables final : public Command {
 public:
  WithCommonTables(std::vector<std::unique_ptr<CommonTable>> tables, std::unique_ptr<Command> main)
      : Command(main->columns()), tables_(std::move(tables)), main_(std::move(main)) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    for (const auto& table : tables_) {
      if (table->writes) table->values(execution);
    }
    return main_->run(execution, rows);
  }

  void explain(Explanation& explanation) const override {
    main_->explain(explanation);
    for (const auto& table : tables_) {
      explanation.step("CTE " + table->name);
      table->command->explain(explanation);
    }
  }

 private:
  std::vector<std::unique_ptr<CommonTable>> tables_;
  std::unique_ptr<Command> main_;
};

}  // namespace

Value CommonTable::values(Execution& execution) const {
  ValueCollector collector;
  return execution.cache().once(this, [&] {
    for (const CommonTable* input : inputs) input->values(execution);
    command->run(execution, collector);
    return Array::pack(collector.values, collector.arena);
  });
}

OperatorPointer scan_common_table(const CommonTable& table, Slot first) {
  return std::make_unique<CommonTableScan>(table, first);
}

std::unique_ptr<Command> with_common_tables(std::vector<std::unique_ptr<CommonTable>> tables,
                                            std::unique_ptr<Command> main) {
  return std::make_unique<WithCommonTables>(std::move(tables), std::move(main));
}

}  // namespace spillway::sql
