#include "sql/copy/line_decoders.h"

#include <algorithm>
#include <charconv>

#include "base/long_strings.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

char take(Bytes& rest) {
  const char first = rest.front();
  rest.remove_prefix(1);
  return first;
}

bool skip(Bytes& rest, char expected) {
  if (!rest.starts_with(expected)) return false;
  rest.remove_prefix(1);
  return true;
}

std::optional<char> take_number(Bytes& rest, size_t most_digits, int base) {
  const Bytes digits = rest.substr(0, most_digits);
  unsigned number = 0;
  const auto [end, failure] = std::from_chars(digits.begin(), digits.end(), number, base);
  if (failure != std::errc()) return std::nullopt;
  rest.remove_prefix(end - digits.begin());
  return static_cast<char>(number);
}

// `rest` follows a backslash, and is not empty.
char take_escaped(Bytes& rest) {
  if (const auto octal = take_number(rest, 3, 8)) return *octal;
  const char letter = take(rest);
  if (letter == 'x') return take_number(rest, 2, 16).value_or('x');
  if (letter == '.') fail(sqlstate::bad_copy_file_format, "end-of-copy marker corrupt");
  const size_t control = Bytes("bfnrtv").find(letter);
  return control == Bytes::npos ? letter : "\b\f\n\r\t\v"[control];
}

// Whether the byte after `text` is escaped, given whether the first byte of `text` was.
bool ends_in_escape(Bytes text, bool begins_escaped) {
  const size_t backslashes = text.size() - (text.find_last_not_of('\\') + 1);
  return (backslashes % 2 == 1) != (backslashes == text.size() && begins_escaped);
}

[[noreturn]] void fail_stray(char byte) {
  SqlError error(sqlstate::bad_copy_file_format,
                 fmt::format("literal {} found in data", byte == '\r' ? "carriage return" : "newline"));
  error.hint = fmt::format(R"(Write it as \{}, or in CSV quote the field.)", byte == '\r' ? 'r' : 'n');
  throw error;
}

}  // namespace

std::optional<size_t> LineCopyDecoder::decode_row(Bytes input) {
  const size_t found = line_ends_.size() == 1 ? search(input) : find_first_line_end(input);
  if (found == Bytes::npos && (!finished_ || input.empty())) return std::nullopt;
  const size_t used = found == Bytes::npos ? input.size() : found + 1;
  const Bytes line = found == Bytes::npos ? input : without_carriage_return(input.substr(0, used - 1));
  searched_ = 0;
  // In CSV it is a value like any other, unless the line has an end.
  if (line == "\\." && (found != Bytes::npos || format_.kind != CopyFormat::Kind::csv)) {
    ended_ = true;
    return std::nullopt;
  }
  clear_and_free_if_long(scratch_);
  scratch_.reserve(line.size());
  split(line);
  return used;
}

size_t LineCopyDecoder::search(Bytes input) {
  const size_t start = std::exchange(searched_, input.size());
  const size_t found = find_line_end(input.substr(start));
  return found == Bytes::npos ? found : start + found;
}

size_t LineCopyDecoder::find_first_line_end(Bytes input) {
  size_t found = search(input);
  if (found == Bytes::npos) return found;
  if (input.substr(found) == "\r" && !finished_) {  // A newline may yet follow.
    searched_ = found;
    return Bytes::npos;
  }
  if (input.substr(found).starts_with("\r\n")) ++found;
  line_ends_ = input[found] == '\n' ? "\n" : "\r";
  stray_ = input[found] == '\n' ? '\r' : '\n';
  return found;
}

Bytes LineCopyDecoder::without_carriage_return(Bytes line) {
  const bool has_one = line.ends_with('\r') && !protects_next_byte(line.substr(0, line.size() - 1));
  if (has_one != has_carriage_returns_.value_or(has_one)) fail_stray(has_one ? '\r' : '\n');
  has_carriage_returns_ = has_one;
  return line.substr(0, line.size() - (has_one ? 1 : 0));
}

size_t TextCopyDecoder::find_line_end(Bytes input) {
  const auto find = [&](size_t start) {
    return line_ends_.size() == 1 ? input.find(line_ends_[0], start) : input.find_first_of(line_ends_, start);
  };
  for (size_t at = find(0); at != Bytes::npos; at = find(at + 1)) {
    if (ends_in_escape(input.substr(0, at), begins_escaped_)) continue;
    begins_escaped_ = false;
    return at;
  }
  begins_escaped_ = ends_in_escape(input, begins_escaped_);
  return Bytes::npos;
}

bool TextCopyDecoder::protects_next_byte(Bytes line) const { return ends_in_escape(line, false); }

// Most lines have no escapes, and their fields can stay where they are.
void TextCopyDecoder::split(Bytes line) {
  if (line.find('\\') != Bytes::npos) return split_with_escapes(line);
  if (line.find(stray_) != Bytes::npos) fail_stray(stray_);
  while (fields_.size() <= format_.columns.size()) {
    const Bytes field = line.substr(0, line.find(format_.delimiter));
    fields_.push_back(field == format_.null ? CopyField() : field);
    if (field.size() == line.size()) return;
    line.remove_prefix(field.size() + 1);
  }
}

void TextCopyDecoder::split_with_escapes(Bytes line) {
  if (ends_in_escape(line, false)) line.remove_suffix(1);  // At the end of the data, it escapes nothing.
  do {
    const char* const spelling = line.data();
    const size_t start = scratch_.size();
    while (!line.empty() && line.front() != format_.delimiter) {
      const char byte = take(line);
      if (byte == stray_) fail_stray(byte);
      scratch_ += byte == '\\' ? take_escaped(line) : byte;
    }
    fields_.push_back(Bytes(spelling, line.data()) == format_.null ? CopyField()
                                                                   : Bytes(scratch_).substr(start));
  } while (skip(line, format_.delimiter) && fields_.size() <= format_.columns.size());
}

size_t CsvCopyDecoder::find_line_end(Bytes input) {
  for (size_t at = 0; at < input.size(); ++at) {
    const char byte = input[at];
    if (std::exchange(escaped_, false)) continue;
    if (byte == format_.quote) {
      in_quotes_ = !in_quotes_;
    } else if (in_quotes_) {
      escaped_ = byte == format_.escape;
    } else if (byte == line_ends_.front() || byte == line_ends_.back()) {
      return at;
    }
  }
  return Bytes::npos;
}

void CsvCopyDecoder::split(Bytes line) {
  do {
    const size_t start = scratch_.size();
    bool quoted = false;
    while (!line.empty() && line.front() != format_.delimiter) {
      const char byte = take(line);
      if (byte == stray_) fail_stray(byte);
      if (byte == format_.quote) {
        quoted = true;
        unquote(line);
      } else {
        scratch_ += byte;
      }
    }
    add_field(Bytes(scratch_).substr(start), quoted);
  } while (skip(line, format_.delimiter) && fields_.size() <= format_.columns.size());
}

// Copies up to the closing quote, and passes over it.
void CsvCopyDecoder::unquote(Bytes& rest) {
  while (!rest.empty()) {
    const char byte = take(rest);
    if (byte == format_.escape && (rest.starts_with(format_.quote) || rest.starts_with(format_.escape))) {
      scratch_ += take(rest);
    } else if (byte == format_.quote) {
      return;
    } else {
      scratch_ += byte;
    }
  }
  fail(sqlstate::bad_copy_file_format, "unterminated CSV quoted field");
}

void CsvCopyDecoder::add_field(Bytes content, bool quoted) {
  bool is_null = content == format_.null && fields_.size() < format_.columns.size();
  if (is_null) {
    const CopyFormat::Column& column = format_.columns[fields_.size()];
    is_null = quoted ? column.force_null : !column.force_not_null;
  }
  fields_.push_back(is_null ? CopyField() : content);
}

}  // namespace spillway::sql
