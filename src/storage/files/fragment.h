// A fragment is a stretch of one page's history: an image, or redo records in a compact form that
// leaves out what the place implies. Fragments of redo are joined by putting one after the other.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/codec.h"
#include "page/page.h"
#include "page/redo.h"

namespace spillway::storage {

enum class FragmentKind : uint8_t {
  redo,            // Needs the fragments before it.
  formatted_redo,  // Begins with a format record, so it does not. Only in memory.
  image,
};

struct Fragment {
  FragmentKind kind{};
  Bytes body;
  Lsn version = no_lsn;  // That of the last record, if it is redo that is to be written.

  bool is_quarantined() const {
    return kind == FragmentKind::image && page::header_of_image(body).is_quarantined != 0;
  }
};

// What goes before a record's payload in a fragment: about 6 bytes, where the log has 12 or more.
class RecordPrefix {
 public:
  // `version` is what the fragment's records so far have made of the page, if it has any.
  RecordPrefix(const page::Record& record, std::optional<Lsn> version);

  Bytes bytes() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 32> bytes_;
  size_t size_ = 0;
};

// Yields the records of a fragment of redo. It accepts any bytes.
class FragmentReader {
 public:
  FragmentReader(PageId page, Bytes body) : page_(page), in_(body) {}

  std::optional<page::Record> next();
  // Once next() has returned nothing: whether that was the end.
  bool ok() const { return in_.ok(); }
  // How often the fragment has said so far which version it goes on from.
  size_t anchors() const { return anchors_; }

 private:
  PageId page_;
  Decoder in_;
  Lsn version_ = no_lsn;
  size_t anchors_ = 0;
};

}  // namespace spillway::storage
