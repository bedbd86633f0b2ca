#include "sql/copy/encoder.h"

#include <algorithm>

#include "base/long_strings.h"
#include "sql/types/codecs/big_endian.h"

namespace spillway::sql {
namespace {

using Kind = CopyFormat::Kind;

void append_binary_row(std::span<const CopyField> fields, std::string& out) {
  append_big_endian<int16_t>(out, static_cast<int16_t>(fields.size()));
  for (const CopyField& field : fields) {
    append_big_endian<int32_t>(out, field ? static_cast<int32_t>(field->size()) : -1);
    out += field.value_or("");
  }
}

}  // namespace

void CopyEncoder::append_header(std::string& out) const {
  if (format_.kind == Kind::binary) {
    out += CopyFormat::binary_signature;
    append_big_endian<uint32_t>(out, 0);  // No flags,
    append_big_endian<uint32_t>(out, 0);  // and no extension.
  } else if (format_.header != CopyFormat::Header::absent) {
    CopyFormat unforced = format_;
    std::vector<CopyField> names;
    for (CopyFormat::Column& column : unforced.columns) {
      column.force_quote = false;
      names.emplace_back(column.name);
    }
    CopyEncoder(unforced).append_row(names, out);
  }
}

void CopyEncoder::append_row(std::span<const CopyField> fields, std::string& out) const {
  size_t bytes = 0;
  for (const CopyField& field : fields) bytes += field.value_or("").size();
  reserve_if_long(out, bytes);
  if (format_.kind == Kind::binary) return append_binary_row(fields, out);
  for (size_t i = 0; i < fields.size(); ++i) {
    if (i > 0) out += format_.delimiter;
    if (!fields[i]) {
      out += format_.null;
    } else if (format_.kind == Kind::text) {
      append_escaped(*fields[i], out);
    } else {
      append_csv(*fields[i], format_.columns[i].force_quote, out);
    }
  }
  out += '\n';
}

void CopyEncoder::append_trailer(std::string& out) const {
  if (format_.kind == Kind::binary) append_big_endian<int16_t>(out, -1);
}

void CopyEncoder::append_escaped(Bytes field, std::string& out) const {
  const auto is_control = [](char byte) { return byte >= '\b' && byte <= '\r'; };
  const auto is_special = [&](char byte) {
    return is_control(byte) || byte == '\\' || byte == format_.delimiter;
  };
  while (true) {
    const auto special = std::ranges::find_if(field, is_special);
    out.append(field.begin(), special);
    if (special == field.end()) return;
    out += '\\';
    out += is_control(*special) ? "btnvfr"[*special - '\b'] : *special;
    field = {special + 1, field.end()};
  }
}

void CopyEncoder::append_csv(Bytes field, bool force_quote, std::string& out) const {
  const auto is_special = [&](char byte) {
    return byte == format_.delimiter || byte == format_.quote || byte == '\n' || byte == '\r';
  };
  const bool looks_like_the_end = format_.columns.size() == 1 && field == "\\.";
  if (!force_quote && field != format_.null && !looks_like_the_end &&
      std::ranges::none_of(field, is_special)) {
    out += field;
    return;
  }
  out += format_.quote;
  for (const char byte : field) {
    if (byte == format_.quote || byte == format_.escape) out += format_.escape;
    out += byte;
  }
  out += format_.quote;
}

}  // namespace spillway::sql
