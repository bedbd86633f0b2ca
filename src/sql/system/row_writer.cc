#include "sql/system/row_writer.h"

#include <algorithm>
#include <sstream>

#include "base/check.h"
#include "sql/catalog/schema.h"

namespace spillway::sql::system {
namespace {

struct LaidOutColumn {
  ResultColumn column;
  Value default_value;
};

std::vector<LaidOutColumn> parse_layout(std::string_view layout) {
  std::vector<LaidOutColumn> columns;
  std::istringstream words{std::string(layout)};
  for (std::string name, spelling; words >> name >> spelling;) {
    const std::string_view base = std::string_view(spelling).substr(0, spelling.find_first_of("[?,"));
    Type type = base == "int2vector"  ? int2_vector
                : base == "oidvector" ? oid_vector
                : base == "char"      ? Type(TypeId::single_char)
                                      : type_named(base);
    if (spelling.find('[') != std::string::npos) type = type.array();
    const bool is_null = type.is_array || spelling.find('?') != std::string::npos;
    const bool is_string = type.is(TypeId::single_char) || category_of(type) == TypeCategory::string;
    columns.push_back({{name, type},
                       is_null     ? Value::null()
                       : is_string ? Value::of_bytes("")
                                   : Value::of_integer(0)});
  }
  return columns;
}

}  // namespace

std::vector<ResultColumn> Relation::columns() const {
  std::vector<ResultColumn> result;
  for (LaidOutColumn& each : parse_layout(layout)) result.push_back(std::move(each.column));
  return result;
}

SharedRows Relation::rows(Evaluation& evaluation) const {
  SharedRows& known = evaluation.rows_of(this);
  if (!known) {
    RowWriter writer(*this, evaluation);
    if (fill != nullptr) fill(writer);
    known = std::make_shared<Rows>(writer.take_rows());
  }
  return known;
}

RowWriter::RowWriter(const Relation& relation, Evaluation& evaluation)
    : evaluation_(evaluation), columns_(relation.columns()) {
  for (const LaidOutColumn& each : parse_layout(relation.layout)) defaults_.push_back(each.default_value);
}

std::vector<const Table*> RowWriter::tables() const {
  std::vector<const Table*> tables;
  for (const auto& [id, table] : evaluation_.schema().tables()) tables.push_back(table.get());
  return tables;
}

void RowWriter::add(std::initializer_list<Field> fields) {
  evaluation_.add(rows_, defaults_);
  amend(fields);
}

void RowWriter::amend(std::initializer_list<Field> fields) {
  for (const Field& field : fields) {
    const auto column = std::ranges::find(columns_, field.name, &ResultColumn::name);
    CHECK(column != columns_.end());
    rows_.back()[column - columns_.begin()] = field.value.copy_to(evaluation_.arena());
  }
}

}  // namespace spillway::sql::system
