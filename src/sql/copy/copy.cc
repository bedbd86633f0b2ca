#include "sql/copy/copy.h"

#include <algorithm>
#include <numeric>

#include "base/long_strings.h"
#include "sql/catalog/engine_errors.h"
#include "sql/copy/decoder.h"
#include "sql/copy/encoder.h"
#include "sql/planner/row_inserter.h"
#include "sql/planner/select.h"
#include "sql/settings/settings.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

bool is_binary(const CopyFormat& format) { return format.kind == CopyFormat::Kind::binary; }

// Null for UTF8.
const Encoding* encoding_of(const CopyFormat& format, const Execution& execution) {
  return format.encoding.value_or(execution.settings().client_encoding());
}

class CopyFrom final : public Command {
 public:
  CopyFrom(Planner& planner, const Table& table, const std::vector<size_t>& columns, CopyFormat format)
      : table_(table), format_(std::move(format)), inserter_(planner, table, columns) {
    for (const size_t column : columns) types_.push_back(table.columns[column].type);
  }

  Completion run(Execution& execution, RowSink&) const override {
    inserter_.begin_statement(execution);
    execution.client().begin_copy_in(types_.size(), is_binary(format_));
    Load load{.decoder = CopyDecoder::create(format_),
              .entries = {execution, table_, EntryQueue::Expected::many},
              .values = std::vector<Value>(types_.size()),
              .column = types_.size()};
    const Encoding* encoding = is_binary(format_) ? nullptr : encoding_of(format_, execution);
    std::string converted;
    while (const std::optional<Bytes> piece = execution.client().read_copy_data()) {
      check_for_interrupts();
      converted.clear();
      if (encoding != nullptr) encoding->decode(*piece, converted);
      load.decoder->append(encoding != nullptr ? converted : *piece);
      saying_where(load, [&] { insert_whole_rows(load); });
    }
    load.decoder->finish();
    saying_where(load, [&] {
      insert_whole_rows(load);
      load.is_inserting = true;
      load.entries.flush();
    });
    return {"COPY", load.rows};
  }

 private:
  struct Load {
    std::unique_ptr<CopyDecoder> decoder;
    EntryQueue entries;
    std::vector<Value> values;
    size_t column;  // That is being parsed, or one past the last.
    bool is_inserting = false;
    Arena arena;
    uint64_t rows = 0;
  };

  void insert_whole_rows(Load& load) const {
    while (load.decoder->next()) {
      load.arena.reset();
      for (size_t& column = load.column = 0; column < types_.size(); ++column) {
        load.values[column] =
            parse(types_[column], load.decoder->fields()[column], load.entries.execution(), load.arena);
      }
      load.entries.set_position(load.decoder->line_number());
      load.is_inserting = true;
      if (inserter_.insert(load.entries, load.values)) ++load.rows;
      load.is_inserting = false;
    }
  }

  void saying_where(Load& load, absl::FunctionRef<void()> step) const {
    try {
      load.entries.fill(step);
    } catch (SqlError& error) {
      const bool has_collided = load.entries.has_collided();
      const uint64_t line =
          load.is_inserting || has_collided ? load.entries.position() : load.decoder->line_number();
      error.context = fmt::format("COPY {}, line {}", table_.name, line);
      if (load.column < types_.size() && !has_collided)
        error.context += ", column " + format_.columns[load.column].name;
      throw;
    }
  }

  Value parse(Type type, const CopyField& field, const Execution& execution, Arena& arena) const {
    if (!field) return Value::null();
    if (!is_binary(format_)) return parse_text(type, *field, execution.time(), arena);
    const Encoding* encoding = encoding_of(format_, execution);
    if (encoding == nullptr || !Encoding::applies_to_binary(type, *field))
      return parse_binary(type, *field, arena, execution.time().enums);
    std::string converted;
    encoding->decode(*field, converted);
    return parse_binary(type, arena.copy(converted), arena, execution.time().enums);
  }

  const Table& table_;
  CopyFormat format_;
  RowInserter inserter_;
  std::vector<Type> types_;
};

class CopySink final : public RowSink {
 public:
  CopySink(Execution& execution, const CopyFormat& format, std::span<const ResultColumn> columns)
      : execution_(execution),
        format_(format),
        encoder_(format),
        columns_(columns),
        spellings_(columns.size()),
        fields_(columns.size()) {
    execution_.client().begin_copy_out(columns.size(), is_binary(format));
    encoder_.append_header(line_);
    // Some drivers expect the binary header in one message with the first row.
    if (!is_binary(format)) send_line();
  }

  void row(std::span<const Value> values) override {
    for (size_t i = 0; i < values.size(); ++i) fields_[i] = spell(columns_[i].type, values[i], spellings_[i]);
    encoder_.append_row(fields_, line_);
    for (std::string& spelling : spellings_) clear_and_free_if_long(spelling);
    send_line();
    ++rows_;
  }

  Completion finish() {
    encoder_.append_trailer(line_);
    send_line();
    execution_.client().end_copy_out();
    return {"COPY", rows_};
  }

 private:
  CopyField spell(Type type, Value value, std::string& spelling) const {
    if (value.is_null()) return std::nullopt;
    if (is_binary(format_)) {
      append_binary(type, value, spelling);
      if (encoding_ != nullptr && Encoding::applies_to_binary(type, spelling))
        encoding_->encode(std::exchange(spelling, {}), spelling);
    } else {
      append_text(type, value, execution_.time().zone, spelling);
    }
    return spelling;
  }

  void send_line() {
    if (encoding_ != nullptr && !is_binary(format_)) encoding_->encode(std::exchange(line_, {}), line_);
    if (!line_.empty()) execution_.client().write_copy_data(line_);
    clear_and_free_if_long(line_);
  }

  Execution& execution_;
  const CopyFormat& format_;
  const Encoding* encoding_ = encoding_of(format_, execution_);
  CopyEncoder encoder_;
  std::span<const ResultColumn> columns_;
  std::vector<std::string> spellings_;
  std::vector<CopyField> fields_;
  std::string line_;
  uint64_t rows_ = 0;
};

class CopyTo final : public Command {
 public:
  CopyTo(std::unique_ptr<Command> query, CopyFormat format)
      : query_(std::move(query)), format_(std::move(format)) {}

  Completion run(Execution& execution, RowSink&) const override {
    CopySink sink(execution, format_, query_->columns().value());
    query_->run(execution, sink);
    return sink.finish();
  }

 private:
  std::unique_ptr<Command> query_;
  CopyFormat format_;
};

std::vector<size_t> listed_columns(const ast::CopyStmt& statement, const Table& table) {
  std::vector<size_t> columns(statement.columns.empty() ? table.columns.size() : 0);
  std::iota(columns.begin(), columns.end(), 0);
  std::erase_if(columns, [&](size_t column) { return table.columns[column].is_generated; });
  for (const std::string_view name : statement.columns) {
    const std::optional<size_t> column = table.find_column(name);
    if (!column) {
      fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", name, table.name);
    }
    if (std::ranges::count(columns, *column) > 0) {
      fail(sqlstate::duplicate_column, R"(column "{}" specified more than once)", name);
    }
    if (table.columns[*column].is_generated)
      fail(sqlstate::invalid_column_reference, R"(column "{}" is a generated column)", name);
    columns.push_back(*column);
  }
  return columns;
}

std::unique_ptr<Command> plan_copy_from(const ast::CopyStmt& statement, Planner& planner) {
  const Table& table = planner.use_table(statement.table);
  const std::vector<size_t> columns = listed_columns(statement, table);
  std::vector<std::string> names;
  for (const size_t column : columns) names.push_back(table.columns[column].name);
  planner.require_on_columns(table, Privileges::insert, columns);
  planner.plan().writes_as = "COPY FROM";
  return std::make_unique<CopyFrom>(planner, table, columns, copy_format_of(statement, names));
}

std::unique_ptr<Command> plan_source(const ast::CopyStmt& statement, Planner& planner) {
  if (statement.query != nullptr) return plan_select(*statement.query, planner);
  const Table& table = planner.use_table(statement.table);
  if (table.is_partitioned()) {
    SqlError error(sqlstate::wrong_object_type,
                   fmt::format(R"(cannot copy from partitioned table "{}")", table.name));
    error.hint = "Try the COPY (SELECT ...) TO variant.";
    throw error;
  }
  const std::vector<size_t> columns = listed_columns(statement, table);
  planner.require_on_columns(table, Privileges::select, columns);
  return plan_table_scan(planner, table, columns);
}

}  // namespace

std::unique_ptr<Command> plan_copy(const ast::CopyStmt& statement, Planner& planner) {
  planner.plan().is_query = true;
  if (statement.is_from) return plan_copy_from(statement, planner);

  std::unique_ptr<Command> source = plan_source(statement, planner);
  std::vector<std::string> names;
  for (const ResultColumn& column : source->columns().value()) names.push_back(column.name);
  return std::make_unique<CopyTo>(std::move(source), copy_format_of(statement, names));
}

}  // namespace spillway::sql
