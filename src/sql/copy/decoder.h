// CopyDecoder cuts the bytes of a COPY FROM into rows and fields. It does no I/O.
//   Y1. The rows do not depend on where the stream was cut into pieces.
//   Y2. It holds one row and one piece at most, and looks for each row's end only once.
//   Y3. Every row has one field for each column. Anything else throws SqlError.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "sql/copy/format.h"

namespace spillway::sql {

class CopyDecoder {
 public:
  // Room for the largest row that a table can hold, spelt in hexadecimal.
  static constexpr size_t max_row_bytes = 40 * MiB;

  // `format` must outlive it.
  static std::unique_ptr<CopyDecoder> create(const CopyFormat& format);
  virtual ~CopyDecoder() = default;

  void append(Bytes piece);
  // Says that there are no more pieces. A last line needs no newline, so call next() again.
  void finish() { finished_ = true; }

  // False if there is no whole row left.
  bool next();
  // Valid until the next call of append() or next().
  std::span<const CopyField> fields() const { return fields_; }
  // Of the row that was read last, or that could not be read, counting a header too.
  uint64_t line_number() const { return line_number_; }

 protected:
  explicit CopyDecoder(const CopyFormat& format) : format_(format) {}

  // Fills `fields_` from the start of `input`, and returns the bytes that it used, or nothing if it
  // needs more. At the end-of-data marker it sets `ended_`.
  virtual std::optional<size_t> decode_row(Bytes input) = 0;

  const CopyFormat& format_;
  std::vector<CopyField> fields_;
  bool finished_ = false;
  bool ended_ = false;

 private:
  void check_field_count() const;
  void check_header() const;

  std::string buffer_;
  size_t consumed_ = 0;
  uint64_t rows_ = 0;
  uint64_t line_number_ = 0;
};

}  // namespace spillway::sql
