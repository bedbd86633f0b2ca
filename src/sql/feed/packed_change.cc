#include "sql/feed/packed_change.h"

#include <fmt/format.h>

#include "base/varint.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

void append_in_utc(Type type, Value value, std::string& out) {
  static const TimeZone utc;
  append_text(type, value, utc, out);
}

void append_form_and_number(PackedForm form, uint64_t number, Appender& out) {
  out.put(form).put_with<max_varint_bytes>([number](char* at) { return put_varint(at, number); });
}

void append_packed_text(Bytes text, Appender& out) {
  append_form_and_number(PackedForm::text, text.size(), out);
  out.put_raw(text);
}

bool is_letter_of_a_row(char letter) { return letter == 'N' || letter == 'O' || letter == 'K'; }

void append_sent_text(Bytes text, Appender& out) {
  out.put('t').put(big_endian(static_cast<uint32_t>(text.size()))).put_raw(text);
}

void append_sent_time(TypeId type, int64_t time, Appender& out) {
  const size_t start = out.put('t').put(uint32_t{0}).size();
  append_in_utc(type, Value::of_integer(time), out.flushed());
  out.replace(start - sizeof(uint32_t), big_endian(static_cast<uint32_t>(out.size() - start)));
}

void append_unpacked_column(Decoder& in, Appender& out) {
  const auto form = in.get<PackedForm>();
  if (form == PackedForm::null || form == PackedForm::unchanged) {
    out.put(form);
    return;
  }
  const uint64_t number = get_varint(in);
  const auto integer = static_cast<int64_t>(form == PackedForm::negative ? ~number : number);
  switch (form) {
    case PackedForm::text:
      return append_sent_text(in.get_raw(number), out);
    case PackedForm::natural:
    case PackedForm::negative: {
      const fmt::format_int digits(integer);
      return append_sent_text({digits.data(), digits.size()}, out);
    }
    case PackedForm::timestamp:
      return append_sent_time(TypeId::timestamp, integer, out);
    case PackedForm::timestamp_tz:
      return append_sent_time(TypeId::timestamp_tz, integer, out);
    default:
      return in.fail();
  }
}

}  // namespace

void append_packed_column(Type type, Value value, Appender& out) {
  if (value.is_null()) {
    out.put(PackedForm::null);
    return;
  }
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

bool append_unpacked_change(Bytes change, ObjectId relation, Appender& out) {
  Decoder in(change);
  out.put(in.get<char>()).put(big_endian(static_cast<uint32_t>(relation)));
  while (!in.at_end()) {
    const char letter = in.get<char>();
    if (!is_letter_of_a_row(letter)) return false;
    const size_t count_at = out.put(letter).size();
    uint16_t count = 0;
    out.put(count);
    for (; !in.at_end() && !is_letter_of_a_row(in.rest().front()); ++count) append_unpacked_column(in, out);
    out.replace(count_at, big_endian(count));
  }
  return in.ok();
}

}  // namespace spillway::sql
