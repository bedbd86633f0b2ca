// The first byte chooses a format, the second the size of the pieces; the rest is COPY data.
#include <algorithm>

#include "fuzz.h"
#include "sql/copy/decoder.h"
#include "sql/copy/encoder.h"
#include "sql/types/error.h"

namespace spillway {
namespace {

using sql::CopyFormat;
using Rows = std::vector<std::vector<std::optional<std::string>>>;

CopyFormat format_for(uint8_t choice) {
  CopyFormat format{.kind = static_cast<CopyFormat::Kind>(choice % 3), .columns = {{"a"}, {"b"}}};
  if (format.kind == CopyFormat::Kind::csv) {
    format.delimiter = ',';
    format.null = "";
    format.escape = (choice & 16) != 0 ? '\\' : '"';
  }
  if ((choice & 32) != 0) format.columns.pop_back();
  if ((choice & 64) != 0 && format.kind != CopyFormat::Kind::binary) {
    format.header = CopyFormat::Header::must_match;
  }
  return format;
}

std::optional<Rows> decode(const CopyFormat& format, Bytes data, size_t piece_bytes) try {
  const auto decoder = sql::CopyDecoder::create(format);
  Rows rows;
  for (bool finished = false; !finished; data.remove_prefix(std::min(piece_bytes, data.size()))) {
    finished = data.empty();
    finished ? decoder->finish() : decoder->append(data.substr(0, piece_bytes));
    while (decoder->next()) rows.emplace_back(decoder->fields().begin(), decoder->fields().end());
  }
  return rows;
} catch (const sql::SqlError&) {
  return std::nullopt;
}

std::string encode(const CopyFormat& format, const Rows& rows) {
  const sql::CopyEncoder encoder(format);
  std::string data;
  encoder.append_header(data);
  for (const auto& row : rows) encoder.append_row(std::vector<sql::CopyField>(row.begin(), row.end()), data);
  encoder.append_trailer(data);
  return data;
}

}  // namespace

void fuzz(Bytes input) {
  if (input.size() < 2) return;
  const CopyFormat format = format_for(input[0]);
  const Bytes data = input.substr(2);
  const std::optional<Rows> rows = decode(format, data, SIZE_MAX);
  CHECK(rows == decode(format, data, static_cast<uint8_t>(input[1]) + 1));
  if (rows) CHECK(rows == decode(format, encode(format, *rows), SIZE_MAX));
}

}  // namespace spillway
