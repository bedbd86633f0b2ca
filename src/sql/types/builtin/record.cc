#include <vector>

#include "base/check.h"
#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/compare.h"
#include "sql/types/composite.h"
#include "sql/types/enumeration.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

void append_field(std::string_view text, std::string& out) {
  if (!text.empty() && text.find_first_of("(),\"\\ \t\n\r\v\f") == std::string_view::npos) {
    out += text;
    return;
  }
  out += '"';
  for (const char character : text) out.append(character == '"' || character == '\\' ? 2 : 1, character);
  out += '"';
}

[[noreturn]] void fail_malformed_record(std::string_view text) {
  fail(sqlstate::invalid_text_representation, R"(malformed record literal: "{}")", text);
}

// Up to the next comma or closing bracket. Nothing at all is NULL.
std::optional<std::string> read_record_field(TextScanner& scanner) {
  std::optional<std::string> field;
  for (bool is_quoted = false;
       !scanner.done() && (is_quoted || (scanner.peek() != ',' && scanner.peek() != ')'));) {
    if (!field) field.emplace();
    if (!scanner.skip('"')) {
      scanner.skip('\\');
      *field += scanner.take(1);
    } else if (is_quoted && scanner.skip('"')) {
      *field += '"';
    } else {
      is_quoted = !is_quoted;
    }
  }
  return field;
}

Value record_from_text(Type type, std::string_view text, const TimeContext& time, Arena& arena) {
  reject(!type.has_named_rows() || time.enums == nullptr, "input of an anonymous record");
  const std::vector<CompositeField> fields = time.enums->row_fields(type);
  TextScanner scanner(text);
  scanner.skip_spaces();
  if (!scanner.skip('(')) fail_malformed_record(text);
  std::vector<Value> values;
  for (const CompositeField& field : fields) {
    if (!values.empty() && !scanner.skip(',')) fail_malformed_record(text);
    const std::optional<std::string> written = read_record_field(scanner);
    if (scanner.done()) fail_malformed_record(text);
    values.push_back(written ? parse_text(field.type, arena.copy(*written), time, arena) : Value::null());
  }
  if (!scanner.skip(')')) fail_malformed_record(text);
  scanner.skip_spaces();
  if (!scanner.done()) fail_malformed_record(text);
  return Composite::pack(RowShape(RowShape::encode(fields)), values, arena);
}

void record_as_text(Value value, const TimeZone& zone, std::string& out) {
  const Composite composite = Composite::to_recurse_into(value);
  out += '(';
  for (size_t field = 0; field < composite.size(); ++field) {
    if (field > 0) out += ',';
    if (composite[field].is_null()) continue;
    std::string text;
    append_text(composite.type_of(field), composite[field], zone, text);
    check_value_size(out.size() + text.size());
    append_field(text, out);
  }
  out += ')';
}

void record_as_binary(Value value, std::string& out) {
  const Composite composite = Composite::to_recurse_into(value);
  append_big_endian<uint32_t>(out, composite.size());
  for (size_t field = 0; field < composite.size(); ++field) {
    const Type type = composite.type_of(field);
    std::string bytes;
    if (!composite[field].is_null()) append_binary(type, composite[field], bytes);
    append_big_endian<uint32_t>(out, oid_of(type));
    append_big_endian<int32_t>(out, composite[field].is_null() ? -1 : static_cast<int32_t>(bytes.size()));
    out += bytes;
  }
}

int compare_records(Type /*type*/, Value left_value, Value right_value) {
  const Composite left = Composite::to_recurse_into(left_value);
  const Composite right(right_value);
  for (size_t field = 0; field < std::min(left.size(), right.size()); ++field) {
    const Type type = left.type_of(field);
    if (type.unmodified() != right.type_of(field).unmodified())
      fail(sqlstate::datatype_mismatch, "cannot compare dissimilar records");
    if (const int result = compare(type, left[field], right[field]); result != 0) return result;
  }
  return sign_of_difference(left.size(), right.size());
}

void append_record_key(Type /*type*/, Value value, std::string& key) {
  const Composite composite = Composite::to_recurse_into(value);
  for (size_t i = 0; i < composite.size(); ++i) append_part_key(composite.type_of(i), composite[i], key);
  key.push_back(0);
}

// Only the keys of indexes are taken apart, and none holds a record.
size_t record_key_size(Type /*type*/, Bytes /*key*/, char /*flip*/) { UNREACHABLE(); }

constexpr TypeOrder record_order{compare_records, append_record_key, record_key_size,
                                 KeyRecovery::impossible};

}  // namespace

constexpr TypeDescriptor record_descriptor{
    .internal_name = "record",
    .sql_name = "record",
    .array_oid = 2287,
    .declared_size = -1,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = record_from_text,
    .append_text = record_as_text,
    .parse_binary = refuse_binary,
    .append_binary = record_as_binary,
    .modifier = without_modifier,
    .order = record_order,
    .storage = Storage::sized,
};

}  // namespace spillway::sql
