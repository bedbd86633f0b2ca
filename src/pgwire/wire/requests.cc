#include "pgwire/wire/requests.h"

#include <algorithm>

#include "base/codec.h"
#include "base/memory_account.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::pgwire {
namespace {

using sql::get_big_endian;

std::string_view get_string(Decoder& decoder) {
  const std::string_view text = decoder.get_raw(decoder.rest().find('\0'));
  decoder.get<char>();
  return text;
}

std::optional<Bytes> get_nullable(Decoder& decoder) {
  const auto size = get_big_endian<uint32_t>(decoder);
  return size == UINT32_MAX ? std::nullopt : std::optional(decoder.get_raw(size));
}

void get_formats(Decoder& decoder, Formats& formats) {
  formats.codes.clear();
  for (auto left = get_big_endian<uint16_t>(decoder); left > 0 && decoder.ok(); --left) {
    const auto code = get_big_endian<uint16_t>(decoder);
    if (code > 1) decoder.fail();
    formats.codes.push_back(static_cast<uint8_t>(code));
  }
}

bool is_exhausted(const Decoder& decoder) { return decoder.ok() && decoder.at_end(); }

}  // namespace

bool StartupRequest::decode(Bytes body) {
  Decoder decoder(body);
  parameters.clear();
  for (std::string_view name = get_string(decoder); !name.empty(); name = get_string(decoder)) {
    parameters.emplace_back(name, get_string(decoder));
  }
  return is_exhausted(decoder);
}

bool SaslInitialRequest::decode(Bytes body) {
  Decoder decoder(body);
  mechanism = get_string(decoder);
  response = get_nullable(decoder).value_or("");
  return is_exhausted(decoder);
}

bool TextRequest::decode(Bytes body) {
  Decoder decoder(body);
  text = get_string(decoder);
  return is_exhausted(decoder);
}

bool has_memory_to_decode(Bytes body) {
  constexpr size_t short_body_bytes = 1 * KiB;
  constexpr size_t longest_list_bytes = (size_t{UINT16_MAX} + 1) * sizeof(sql::RawParameter);
  return body.size() <= short_body_bytes ||
         has_memory_for(std::min(8 * body.size(), longest_list_bytes), MemoryNeed::refusable);
}

bool ParseRequest::decode(Bytes body) {
  Decoder decoder(body);
  statement = get_string(decoder);
  text = get_string(decoder);
  parameter_oids.clear();
  for (auto left = get_big_endian<uint16_t>(decoder); left > 0 && decoder.ok(); --left) {
    parameter_oids.push_back(get_big_endian<uint32_t>(decoder));
  }
  return is_exhausted(decoder);
}

std::optional<uint32_t> ParseRequest::resolve_types(ParameterTypes& types) const {
  types.clear();
  for (const uint32_t oid : parameter_oids) {
    const std::optional<sql::Type> type = oid == 0                     ? sql::Type()
                                          : oid >= sql::first_user_oid ? sql::type_to_look_up(oid)
                                                                       : sql::type_with_oid(oid);
    if (!type) return oid;
    types.push_back(*type);
  }
  return std::nullopt;
}

bool BindRequest::decode(Bytes body) {
  Decoder decoder(body);
  portal = get_string(decoder);
  statement = get_string(decoder);
  get_formats(decoder, parameter_formats);
  const auto count = get_big_endian<uint16_t>(decoder);
  if (!parameter_formats.suit(count)) return false;
  parameters.clear();
  parameters.reserve(std::min<size_t>(count, body.size() / sizeof(int32_t)));
  for (size_t i = 0; i < count && decoder.ok(); ++i) {
    parameters.push_back({get_nullable(decoder), parameter_formats.is_binary(i)});
  }
  get_formats(decoder, result_formats);
  return is_exhausted(decoder);
}

bool TargetRequest::decode(Bytes body) {
  Decoder decoder(body);
  const char kind = decoder.get<char>();
  is_portal = kind == 'P';
  name = get_string(decoder);
  return is_exhausted(decoder) && (is_portal || kind == 'S');
}

bool ExecuteRequest::decode(Bytes body) {
  Decoder decoder(body);
  portal = get_string(decoder);
  max_rows = std::max(get_big_endian<int32_t>(decoder), 0);
  return is_exhausted(decoder);
}

}  // namespace spillway::pgwire
