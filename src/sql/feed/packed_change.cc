#include "sql/feed/packed_change.h"

#include <endian.h>

#include "base/varint.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

void append_in_utc(Type type, Value value, std::string& out) {
  static const TimeZone utc;
  append_text(type, value, utc, out);
}

void append_form_and_number(PackedForm form, uint64_t number, std::string& out) {
  std::array<char, 1 + max_varint_bytes> bytes{static_cast<char>(form)};
  out.append(bytes.data(), put_varint(&bytes[1], number) - bytes.data());
}

void append_packed_text(Bytes text, std::string& out) {
  append_form_and_number(PackedForm::text, text.size(), out);
  out.append(text);
}

bool is_letter_of_a_row(char letter) { return letter == 'N' || letter == 'O' || letter == 'K'; }

void append_text_of(PackedForm form, Decoder& in, std::string& out) {
  const uint64_t number = get_varint(in);
  const Value value =
      Value::of_integer(static_cast<int64_t>(form == PackedForm::negative ? ~number : number));
  switch (form) {
    case PackedForm::text:
      out.append(in.get_raw(number));
      return;
    case PackedForm::natural:
    case PackedForm::negative:
      return append_in_utc(TypeId::int8, value, out);
    case PackedForm::timestamp:
      return append_in_utc(TypeId::timestamp, value, out);
    case PackedForm::timestamp_tz:
      return append_in_utc(TypeId::timestamp_tz, value, out);
    default:
      return in.fail();
  }
}

void append_unpacked_column(Decoder& in, std::string& out) {
  const auto form = in.get<PackedForm>();
  if (form == PackedForm::null || form == PackedForm::unchanged)
    return out.push_back(static_cast<char>(form));
  constexpr std::array<char, 1 + sizeof(uint32_t)> before_text{'t'};
  const size_t start = out.append(before_text.data(), before_text.size()).size();
  append_text_of(form, in, out);
  store(&out[start - sizeof(uint32_t)], htobe32(static_cast<uint32_t>(out.size() - start)));
}

}  // namespace

void append_packed_column(Type type, Value value, std::string& out) {
  if (value.is_null()) return out.push_back(static_cast<char>(PackedForm::null));
  if (type.is(TypeId::int8) || type.is(TypeId::int4) || type.is(TypeId::int2)) {
    const int64_t number = value.integer();
    return number < 0 ? append_form_and_number(PackedForm::negative, ~number, out)
                      : append_form_and_number(PackedForm::natural, number, out);
  }
  if (type.is(TypeId::text) || type.is(TypeId::varchar)) return append_packed_text(value.bytes(), out);
  if (type.is(TypeId::timestamp_tz))
    return append_form_and_number(PackedForm::timestamp_tz, value.integer(), out);
  if (type.is(TypeId::timestamp)) return append_form_and_number(PackedForm::timestamp, value.integer(), out);
  std::string text;
  append_in_utc(type, value, text);
  append_packed_text(text, out);
}

bool append_unpacked_change(Bytes change, ObjectId relation, std::string& out) {
  Decoder in(change);
  out += in.get<char>();
  append_big_endian<uint32_t>(out, static_cast<uint32_t>(relation));
  while (!in.at_end()) {
    out += in.get<char>();
    if (!is_letter_of_a_row(out.back())) return false;
    const size_t count_at = out.size();
    uint16_t count = 0;
    append_big_endian<uint16_t>(out, count);
    for (; !in.at_end() && !is_letter_of_a_row(in.rest().front()); ++count) append_unpacked_column(in, out);
    store(&out[count_at], htobe16(count));
  }
  return in.ok();
}

}  // namespace spillway::sql
