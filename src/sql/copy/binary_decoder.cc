#include "sql/copy/binary_decoder.h"

#include "sql/types/codecs/big_endian.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

void skip_header(Decoder& decoder) {
  const Bytes signature = decoder.get_raw(CopyFormat::binary_signature.size());
  if (decoder.ok() && signature != CopyFormat::binary_signature) {
    fail(sqlstate::bad_copy_file_format, "COPY file signature not recognized");
  }
  if (get_big_endian<uint32_t>(decoder) >> 16 != 0) {
    fail(sqlstate::bad_copy_file_format, "unrecognized critical flags in COPY file header");
  }
  decoder.get_raw(get_big_endian<uint32_t>(decoder));
}

}  // namespace

std::optional<size_t> BinaryCopyDecoder::decode_row(Bytes input) {
  Decoder decoder(input);
  if (!past_header_) skip_header(decoder);
  if (decoder.ok() && decoder.at_end()) return std::nullopt;  // The trailer may be left out.

  const auto count = get_big_endian<int16_t>(decoder);
  if (count == -1) {
    if (!decoder.at_end()) fail(sqlstate::bad_copy_file_format, "received copy data after EOF marker");
    return std::nullopt;
  }
  if (decoder.ok() && count != std::ssize(format_.columns)) {
    fail(sqlstate::bad_copy_file_format, "row field count is {}, expected {}", count, format_.columns.size());
  }
  decode_fields(decoder);
  if (!decoder.ok()) {
    if (finished_) fail(sqlstate::bad_copy_file_format, "unexpected EOF in COPY data");
    return std::nullopt;
  }
  past_header_ = true;
  return input.size() - decoder.rest().size();
}

void BinaryCopyDecoder::decode_fields(Decoder& decoder) {
  while (decoder.ok() && fields_.size() < format_.columns.size()) {
    const auto size = get_big_endian<int32_t>(decoder);
    if (size < -1) fail(sqlstate::bad_copy_file_format, "invalid field size");
    fields_.push_back(size == -1 ? CopyField() : decoder.get_raw(size));
  }
}

}  // namespace spillway::sql
