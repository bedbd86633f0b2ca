#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/enumeration.h"
#include "sql/types/integer_key.h"

namespace spillway::sql {
namespace {

Value enum_from_text(Type type, std::string_view text, const TimeContext& time, Arena& arena) {
  if (time.enums == nullptr) return refuse_text(type, text, time, arena);
  const EnumLabel* found =
      time.is_statement_text ? time.enums->find_literal(type, text) : time.enums->find_label(type, text);
  if (found == nullptr) {
    fail(sqlstate::invalid_text_representation, R"(invalid input value for enum {}: "{}")",
         time.enums->enum_of(type).name, text);
  }
  return EnumValue::pack(*found, arena);
}

void enum_as_binary(Value value, std::string& out) { out += EnumValue(value).label(); }

void enum_as_text(Value value, const TimeZone& /*zone*/, std::string& out) { enum_as_binary(value, out); }

int compare_ranks(Type /*type*/, Value left, Value right) {
  return sign_of_difference(EnumValue(left).rank(), EnumValue(right).rank());
}

void append_rank_key(Type /*type*/, Value value, std::string& key) {
  append_integer_key(EnumValue(value).rank(), key);
}

constexpr TypeOrder rank_order{compare_ranks, append_rank_key, integer_key_size, KeyRecovery::impossible};

}  // namespace

// Its binary form is its text, so parse_binary() in codec.h reads it as that.
constexpr TypeDescriptor enumeration_descriptor{
    .internal_name = "anyenum",
    .sql_name = "enum",
    .array_oid = 0,
    .declared_size = 4,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = enum_from_text,
    .append_text = enum_as_text,
    .parse_binary = refuse_binary,
    .append_binary = enum_as_binary,
    .modifier = without_modifier,
    .order = rank_order,
    .storage = Storage::sized,
};

}  // namespace spillway::sql
