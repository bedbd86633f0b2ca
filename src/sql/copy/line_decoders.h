// The two formats of COPY that have a row on each line. All lines end as the first does: in \n, \r\n or \r.
#pragma once

#include "sql/copy/decoder.h"

namespace spillway::sql {

class LineCopyDecoder : public CopyDecoder {
 protected:
  using CopyDecoder::CopyDecoder;

  // The first of `line_ends_` that ends a row, or npos. `input` is what the last call did not see.
  virtual size_t find_line_end(Bytes input) = 0;
  // Whether a carriage return after `line` would be data rather than part of the line's end.
  virtual bool protects_next_byte(Bytes line) const = 0;
  virtual void split(Bytes line) = 0;

  // Holds the fields that had to be rewritten. They never grow, so one reservation keeps them in place.
  std::string scratch_;
  Bytes line_ends_ = "\r\n";  // Only one of them, once the first line has shown which.
  char stray_ = '\r';         // The other one. Within a line it must be escaped or quoted.

 private:
  std::optional<size_t> decode_row(Bytes input) final;
  size_t find_first_line_end(Bytes input);
  size_t search(Bytes input);
  Bytes without_carriage_return(Bytes line);

  size_t searched_ = 0;
  std::optional<bool> has_carriage_returns_;
};

class TextCopyDecoder final : public LineCopyDecoder {
 public:
  explicit TextCopyDecoder(const CopyFormat& format) : LineCopyDecoder(format) {}

 private:
  size_t find_line_end(Bytes input) override;
  bool protects_next_byte(Bytes line) const override;
  void split(Bytes line) override;
  void split_with_escapes(Bytes line);

  bool begins_escaped_ = false;
};

class CsvCopyDecoder final : public LineCopyDecoder {
 public:
  explicit CsvCopyDecoder(const CopyFormat& format) : LineCopyDecoder(format) {}

 private:
  size_t find_line_end(Bytes input) override;
  bool protects_next_byte(Bytes) const override { return false; }
  void split(Bytes line) override;
  void unquote(Bytes& rest);
  void add_field(Bytes content, bool quoted);

  bool in_quotes_ = false;
  bool escaped_ = false;
};

}  // namespace spillway::sql
