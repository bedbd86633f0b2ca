#include "sql/types/codecs/composite_codec.h"

#include "sql/types/codecs/big_endian.h"
#include "sql/types/codecs/codec.h"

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

}  // namespace

void append_text_composite(Composite composite, const TimeZone& zone, std::string& out) {
  out += '(';
  for (size_t field = 0; field < composite.size(); ++field) {
    if (field > 0) out += ',';
    if (composite[field].is_null()) continue;
    std::string text;
    append_text(composite.type_of(field), composite[field], zone, text);
    append_field(text, out);
  }
  out += ')';
}

void append_binary_composite(Composite composite, std::string& out) {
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

}  // namespace spillway::sql
