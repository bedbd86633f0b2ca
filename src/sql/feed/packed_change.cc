#include "sql/feed/packed_change.h"

#include <fmt/format.h>

#include "base/memory_account.h"
#include "base/varint.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/error.h"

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

void append_sent_value(char form, Bytes value, Appender& out, std::vector<LongValue>* long_values = nullptr) {
  out.put(form).put(big_endian(static_cast<uint32_t>(value.size())));
  if (long_values != nullptr && value.size() >= LongValue::least_bytes)
    return long_values->push_back({out.size(), value});
  out.put_raw(value);
}

void spell_sent_value(Type type, Value value, bool in_binary, Appender& out) {
  const size_t start = out.put(in_binary ? 'b' : 't').put(uint32_t{0}).size();
  in_binary ? append_binary(type, value, out.flushed()) : append_in_utc(type, value, out.flushed());
  out.replace(start - sizeof(uint32_t), big_endian(static_cast<uint32_t>(out.size() - start)));
}

// Each value says which form it has, so one that cannot be converted need not stop its consumer.
void append_sent_text(Bytes text, std::optional<Type> binary, Appender& out,
                      std::vector<LongValue>* long_values) {
  constexpr size_t copies_to_convert = 8;
  if (binary && (binary->is(TypeId::text) || binary->is(TypeId::varchar)))
    return append_sent_value('b', text, out, long_values);
  if (!binary || (text.size() >= LongValue::least_bytes &&
                  !has_memory_for(copies_to_convert * text.size(), MemoryNeed::refusable)))
    return append_sent_value('t', text, out, long_values);
  Arena arena;
  Value value;
  try {
    value = parse_text(*binary, text, {.is_stored_text = true}, arena);
  } catch (const SqlError&) {
    return append_sent_value('t', text, out, long_values);
  }
  spell_sent_value(*binary, value, /*in_binary=*/true, out);
}

void append_unpacked_column(Decoder& in, std::optional<Type> binary, Appender& out,
                            std::vector<LongValue>* long_values) {
  const auto form = in.get<PackedForm>();
  if (form == PackedForm::null || form == PackedForm::unchanged) {
    out.put(form);
    return;
  }
  const uint64_t number = get_varint(in);
  const Value integer =
      Value::of_integer(static_cast<int64_t>(form == PackedForm::negative ? ~number : number));
  switch (form) {
    case PackedForm::text:
      return append_sent_text(in.get_raw(number), binary, out, long_values);
    case PackedForm::natural:
    case PackedForm::negative: {
      if (binary) return spell_sent_value(*binary, integer, /*in_binary=*/true, out);
      const fmt::format_int digits(integer.integer());
      return append_sent_value('t', {digits.data(), digits.size()}, out);
    }
    case PackedForm::timestamp:
      return spell_sent_value(TypeId::timestamp, integer, binary.has_value(), out);
    case PackedForm::timestamp_tz:
      return spell_sent_value(TypeId::timestamp_tz, integer, binary.has_value(), out);
    default:
      return in.fail();
  }
}

void skip_packed_column(Decoder& in) {
  const auto form = in.get<PackedForm>();
  if (form == PackedForm::null || form == PackedForm::unchanged) return;
  const uint64_t number = get_varint(in);
  if (form == PackedForm::text) in.get_raw(number);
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

bool append_unpacked_change(Bytes change, ObjectId relation, Appender& out, const UnpackOptions& options) {
  Decoder in(change);
  out.put(in.get<char>()).put(big_endian(static_cast<uint32_t>(relation)));
  while (!in.at_end()) {
    const char letter = in.get<char>();
    if (!is_letter_of_a_row(letter)) return false;
    const size_t count_at = out.put(letter).size();
    uint16_t count = 0;
    out.put(count);
    const Bytes choice = options.choice_of_columns;
    for (size_t stored = 0; !in.at_end() && !is_letter_of_a_row(in.rest().front()); ++stored) {
      if (!choice.empty() && (stored >= choice.size() || choice[stored] != UnpackOptions::sent)) {
        skip_packed_column(in);
        continue;
      }
      const auto binary = count < options.binary_types.size() ? options.binary_types[count] : std::nullopt;
      append_unpacked_column(in, binary, out, options.long_values);
      ++count;
    }
    out.replace(count_at, big_endian(count));
  }
  return in.ok();
}

}  // namespace spillway::sql
