#include "sql/subscriptions/row_statements.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/parser/identifiers.h"
#include "sql/subscriptions/replica_session.h"

namespace spillway::sql {
namespace {

constexpr size_t most_shapes = 64;  // A whole row as the key has one for each pattern of NULLs.

}  // namespace

RowStatements::RowStatements(const RelationMessage& source, std::shared_ptr<const Table> table)
    : source_(source.table), table_(std::move(table)) {
  const Index* const key = table_->primary_key();
  std::vector<bool> is_in_primary_key;
  for (const SourceColumn& column : source_.columns) {
    const size_t position = table_->find_column(column.name).value();
    is_key_.push_back(column.is_identity);
    is_in_primary_key.push_back(column.is_identity && key != nullptr &&
                                std::ranges::count(key->columns, position, &IndexColumn::column) > 0);
  }
  if (!source.has_full_identity) return;
  is_key_unique_ = key != nullptr && std::ranges::count(is_in_primary_key, true) == std::ssize(key->columns);
  if (is_key_unique_) is_key_ = is_in_primary_key;
}

Statement* RowStatements::find(const RowMessage& change, std::vector<RawParameter>& parameters) {
  using enum TupleField::Kind;
  const size_t width = is_key_.size();
  const std::vector<TupleField>& keys = change.old_row.empty() ? change.new_row : change.old_row;
  if (keys.size() != width || (change.action != 'D' && change.new_row.size() != width))
    fail(sqlstate::protocol_violation, "the publisher has sent a row that does not fit its table");
  shape_.assign(1 + 2 * width, static_cast<char>(Use::none));
  shape_[0] = change.action;
  parameters.clear();
  for (size_t i = 0; i < change.new_row.size(); ++i) {
    const TupleField& field = change.new_row[i];
    // A statement that sets no part of the key is quicker.
    const bool keeps_key =
        change.action == 'U' && is_key_[i] && field.kind == keys[i].kind && field.text == keys[i].text;
    if (field.kind == unchanged && change.action == 'I')
      fail(sqlstate::data_exception, "the publisher has left a long value out of a new row");
    if (field.kind == unchanged || keeps_key) continue;
    shape_[1 + i] = static_cast<char>(Use::value);
    parameters.push_back(field.parameter());
  }
  for (size_t i = 0; change.action != 'I' && i < width; ++i) {
    if (!is_key_[i]) continue;
    if (keys[i].kind == unchanged)
      fail(sqlstate::data_exception, "the publisher has left a long value out of a key");
    shape_[1 + width + i] = static_cast<char>(keys[i].kind == null ? Use::null : Use::value);
    if (keys[i].kind != null) parameters.push_back(keys[i].parameter());
  }
  const auto found = by_shape_.find(shape_);
  return found == by_shape_.end() ? nullptr : found->second.get();
}

Statement& RowStatements::prepare(Session& session) {
  if (by_shape_.size() == most_shapes) by_shape_.clear();
  std::shared_ptr<Statement> statement;
  throw_if(session.prepare(text_of_shape(), {}, statement));
  return *(by_shape_[shape_] = std::move(statement));
}

std::string RowStatements::condition(Bytes uses, size_t& parameters) const {
  std::vector<std::string> terms;
  for (size_t i = 0; i < uses.size(); ++i) {
    const std::string name = quote_identifier(source_.columns[i].name);
    const Type type = table_->columns[table_->find_column(source_.columns[i].name).value()].type;
    // IS NULL is also true of a row whose fields are all NULL.
    if (Use{uses[i]} == Use::null)
      terms.push_back(name + (type.id == TypeId::record ? "::text IS NULL" : " IS NULL"));
    if (Use{uses[i]} != Use::value) continue;
    ++parameters;
    // The call gives the parameter the column's type, also where an operator would leave it open.
    const std::string typed = fmt::format("coalesce(${}, {})", parameters, name);
    if (!is_key_unique_)
      terms.push_back(fmt::format("{}::text = {}::text", typed, name));  // 1.0 is not 1.00 here.
    if (is_key_unique_ || (!lacks_equality(type.id) && type.id != TypeId::record))
      terms.push_back(fmt::format("{} = ${}", name, parameters));
  }
  if (terms.empty())
    fail(sqlstate::object_not_in_prerequisite_state, "the publisher's table has no replica identity");
  const std::string all = fmt::format("{}", fmt::join(terms, " AND "));
  return is_key_unique_ ? all
                        : fmt::format("{0} AND ctid = (SELECT ctid FROM {1} WHERE {0} LIMIT 1)", all,
                                      source_.quoted_name());
}

std::string RowStatements::text_of_shape() const {
  const size_t width = is_key_.size();
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (size_t i = 0; i < width; ++i) {
    if (Use{shape_[1 + i]} != Use::value) continue;
    names.push_back(quote_identifier(source_.columns[i].name));
    values.push_back(fmt::format("${}", names.size()));
  }
  const std::string table = source_.quoted_name();
  if (shape_[0] == 'I') {
    if (names.empty()) return fmt::format("INSERT INTO {} DEFAULT VALUES", table);
    return fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES ({})", table,
                       fmt::join(names, ", "), fmt::join(values, ", "));
  }
  size_t parameters = names.size();
  const std::string where = condition(Bytes(shape_).substr(1 + width), parameters);
  if (shape_[0] == 'D') return fmt::format("DELETE FROM {} WHERE {}", table, where);
  for (size_t i = 0; i < names.size(); ++i) names[i] += " = " + values[i];
  if (names.empty())
    names.push_back(fmt::format("{0} = {0}", quote_identifier(source_.columns.front().name)));
  return fmt::format("UPDATE {} SET {} WHERE {}", table, fmt::join(names, ", "), where);
}

std::string RowStatements::describe_key(const RowMessage& change) const {
  constexpr size_t most_shown_bytes = 64;
  const std::vector<TupleField>& keys = change.old_row.empty() ? change.new_row : change.old_row;
  std::vector<std::string_view> names;
  std::vector<std::string_view> values;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!is_key_[i]) continue;
    names.emplace_back(source_.columns[i].name);
    values.push_back(keys[i].kind == TupleField::Kind::null ? "null"
                                                            : clip_text(keys[i].text, most_shown_bytes));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

}  // namespace spillway::sql
