#include "sql/system/row_writer.h"

#include <algorithm>
#include <sstream>

#include "base/check.h"
#include "sql/catalog/schema.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/system/acls.h"
#include "sql/types/array.h"
#include "sql/types/object_reference.h"

namespace spillway::sql::system {

RowLayout::RowLayout(std::string_view declaration) {
  std::istringstream words{std::string(declaration)};
  for (std::string name, spelling; words >> name >> spelling;) {
    const std::string_view base = std::string_view(spelling).substr(0, spelling.find_first_of("[?,"));
    Type type = base == "int2vector"  ? int2_vector
                : base == "oidvector" ? oid_vector
                : base == "char"      ? Type(TypeId::single_char)
                                      : type_named(base);
    if (spelling.find('[') != std::string::npos) type = type.array();
    const bool is_null = (type.is_array && !is_vector(type)) || spelling.find('?') != std::string::npos;
    const bool is_string = type.is(TypeId::single_char) || category_of(type) == TypeCategory::string;
    columns.push_back({name, type});
    if (is_null) {
      defaults.push_back(Value::null());
    } else if (is_vector(type) || is_object_reference(type)) {
      defaults.push_back(is_vector(type) ? Array::pack({}, *bytes) : ObjectReference::pack(0, "-", *bytes));
    } else {
      defaults.push_back(is_string ? Value::of_bytes("") : Value::of_integer(0));
    }
  }
}

const Schema& RowWriter::schema() const {
  return execution_.session().catalog.describes_the_past() ? execution_.schema() : *execution_.plan().schema;
}

std::vector<const Object*> RowWriter::objects() const {
  const std::optional<ObjectId> database = execution_.session().search_path().database();
  return database ? schema().objects_in(*database) : std::vector<const Object*>();
}

const Acl& RowWriter::acl_of(const Object& object) {
  if (last_acl_ && last_acl_->first == object.id) return last_acl_->second;
  SessionState& session = execution_.session();
  // In this order, since the object may be dropped between the two.
  Acl present = session.rights.acl_of(object);
  last_acl_.emplace(object.id, session.catalog.last_acl_if_dropped(object).value_or(std::move(present)));
  return last_acl_->second;
}

void RowWriter::amend_rights(const Object& object, std::string_view owner_column,
                             std::string_view acl_column) {
  const Acl& acl = acl_of(object);
  amend({{owner_column, oid_of_role(acl.owner)}, {acl_column, shown_acl(acl, scratch_)}});
}

void RowWriter::add(std::initializer_list<Field> fields) {
  flush();
  row_ = layout_.defaults;
  amend(fields);
  scratch_.reset();
}

void RowWriter::amend(std::initializer_list<Field> fields) {
  for (const Field& field : fields) {
    const auto column = std::ranges::find(layout_.columns, field.name, &ResultColumn::name);
    CHECK(column != layout_.columns.end());
    Value& value = row_.at(column - layout_.columns.begin());
    if (is_object_reference(column->type) && !field.value.is_null()) {
      const auto oid = static_cast<uint32_t>(field.value.integer());
      value = ObjectReference::pack(oid, execution_.session().object_name(column->type.id, oid), row_bytes_);
    } else {
      value = field.value.copy_to(row_bytes_);
    }
  }
}

void RowWriter::flush() {
  if (!row_.empty()) sink_.row(row_);
  row_.clear();
  row_bytes_.reset();
}

}  // namespace spillway::sql::system
