#include "sql/copy/decoder.h"

#include "base/long_strings.h"
#include "sql/copy/binary_decoder.h"
#include "sql/copy/line_decoders.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/memory_charge.h"

namespace spillway::sql {

std::unique_ptr<CopyDecoder> CopyDecoder::create(const CopyFormat& format) {
  if (format.kind == CopyFormat::Kind::text) return std::make_unique<TextCopyDecoder>(format);
  if (format.kind == CopyFormat::Kind::csv) return std::make_unique<CsvCopyDecoder>(format);
  return std::make_unique<BinaryCopyDecoder>(format);
}

void CopyDecoder::append(Bytes piece) {
  if (ended_) return;
  buffer_.erase(0, std::exchange(consumed_, 0));
  if (buffer_.size() > max_row_bytes) {
    fail(sqlstate::program_limit_exceeded, "a row of COPY data is longer than {} bytes", max_row_bytes);
  }
  reserve_if_long(buffer_, piece.size());
  buffer_.append(piece);
}

bool CopyDecoder::next() {
  while (!ended_) {
    check_for_interrupts();
    line_number_ = rows_ + 1;
    fields_.clear();
    const auto used = decode_row(Bytes(buffer_).substr(consumed_));
    if (!used) {
      if ((finished_ || ended_) && rows_ == 0 && format_.header == CopyFormat::Header::must_match) {
        fail(sqlstate::bad_copy_file_format, "the header line is missing");
      }
      return false;
    }
    consumed_ += *used;
    // An empty line is one empty field, except for a table that has no columns.
    if (format_.columns.empty() && format_.kind != CopyFormat::Kind::binary && fields_.size() == 1 &&
        fields_.front() == (format_.null.empty() ? CopyField() : CopyField("")))
      fields_.clear();
    if (++rows_ > 1 || format_.header == CopyFormat::Header::absent) {
      check_field_count();
      return true;
    }
    if (format_.header == CopyFormat::Header::must_match) check_header();
  }
  return false;
}

void CopyDecoder::check_field_count() const {
  if (fields_.size() > format_.columns.size()) {
    fail(sqlstate::bad_copy_file_format, "extra data after last expected column");
  }
  if (fields_.size() < format_.columns.size()) {
    fail(sqlstate::bad_copy_file_format, R"(missing data for column "{}")",
         format_.columns[fields_.size()].name);
  }
}

void CopyDecoder::check_header() const {
  check_field_count();
  for (size_t i = 0; i < fields_.size(); ++i) {
    if (fields_[i] != format_.columns[i].name) {
      fail(sqlstate::bad_copy_file_format, R"(column name mismatch in header line field {}: expected "{}")",
           i + 1, format_.columns[i].name);
    }
  }
}

}  // namespace spillway::sql
