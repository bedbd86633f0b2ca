#pragma once

#include "base/codec.h"
#include "sql/copy/decoder.h"

namespace spillway::sql {

// COPY's binary format: a header, rows of counted fields, and a trailer.
class BinaryCopyDecoder final : public CopyDecoder {
 public:
  explicit BinaryCopyDecoder(const CopyFormat& format) : CopyDecoder(format) {}

 private:
  std::optional<size_t> decode_row(Bytes input) override;
  void decode_fields(Decoder& decoder);

  bool past_header_ = false;
};

}  // namespace spillway::sql
