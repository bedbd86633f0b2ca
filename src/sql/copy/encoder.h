// CopyEncoder spells the rows of a COPY TO, so that a CopyDecoder of the same format reads them back.
#pragma once

#include <span>
#include <string>

#include "sql/copy/format.h"

namespace spillway::sql {

class CopyEncoder {
 public:
  // `format` must outlive it.
  explicit CopyEncoder(const CopyFormat& format) : format_(format) {}

  void append_header(std::string& out) const;
  void append_row(std::span<const CopyField> fields, std::string& out) const;
  void append_trailer(std::string& out) const;

 private:
  void append_escaped(Bytes field, std::string& out) const;
  void append_csv(Bytes field, bool force_quote, std::string& out) const;

  const CopyFormat& format_;
};

}  // namespace spillway::sql
