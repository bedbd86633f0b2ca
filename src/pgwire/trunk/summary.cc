// A byte below 128 stands for one of `common_messages`, by its lowest five bits, after one of `preludes`, by the
// other two. A byte from 128 on is followed by so many bytes, less 127. The two highest of the five bits' values
// stand for a RowDescription and a DataRow, whose numbers follow as varints.
#include "pgwire/trunk/summary.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/codec.h"
#include "base/varint.h"

namespace spillway::pgwire::trunk {
namespace {

using namespace std::string_view_literals;

constexpr uint8_t first_code_of_a_run = 128;
constexpr size_t longest_run = 128;
constexpr size_t message_header_bytes = 5;

constexpr std::array common_messages = {
    "2\0\0\0\4"sv,
    "n\0\0\0\4"sv,
    "1\0\0\0\4"sv,
    "C\0\0\0\15UPDATE 1\0"sv,
    "C\0\0\0\17INSERT 0 1\0"sv,
    "C\0\0\0\12BEGIN\0"sv,
    "C\0\0\0\13COMMIT\0"sv,
    "Z\0\0\0\5I"sv,
    "Z\0\0\0\5T"sv,
    "Z\0\0\0\5E"sv,
    "C\0\0\0\15SELECT 1\0"sv,
    "C\0\0\0\15DELETE 1\0"sv,
    "3\0\0\0\4"sv,
    "C\0\0\0\15UPDATE 0\0"sv,
    "C\0\0\0\17INSERT 0 0\0"sv,
    "C\0\0\0\15ROLLBACK\0"sv,
    "C\0\0\0\16SAVEPOINT\0"sv,
    "C\0\0\0\14RELEASE\0"sv,
    "C\0\0\0\11CALL\0"sv,
};
// The answers to what drivers send before an Execute: Bind; Bind and Describe; Parse, Bind and Describe.
constexpr std::array preludes = {""sv, "2\0\0\0\4"sv, "2\0\0\0\4n\0\0\0\4"sv,
                                 "1\0\0\0\4"
                                 "2\0\0\0\4n\0\0\0\4"sv};
constexpr size_t codes_of_a_prelude = first_code_of_a_run / preludes.size();
constexpr size_t description_code = codes_of_a_prelude - 2;
constexpr size_t row_code = codes_of_a_prelude - 1;
static_assert(common_messages.size() <= description_code);

// A number of a message is packed with 1 added, since it is often -1.
template <typename Number>
Number pack_number(std::string& packed, Decoder& in) {
  const auto number = big_endian(in.get<Number>());
  put_varint(packed, static_cast<Number>(number + 1));
  return number;
}

template <typename Number>
Number unpack_number(std::string& replies, Decoder& in) {
  const auto number = static_cast<Number>(get_varint(in) - 1);
  Encoder(replies).put(big_endian(number));
  return number;
}

// It packs the body of either message, or unpacks it.
template <bool packs>
void convert_body(std::string& out, Decoder& in, bool is_row) {
  const auto number = [&]<typename Number>(Number /*of_this_type*/) {
    return packs ? pack_number<Number>(out, in) : unpack_number<Number>(out, in);
  };
  for (uint16_t columns = number(uint16_t{}); columns > 0 && in.ok(); --columns) {
    if (is_row) {
      if (const uint32_t size = number(uint32_t{}); size != UINT32_MAX) out += in.get_raw(size);
      continue;
    }
    out += in.get_raw(std::min(in.rest().find('\0'), in.rest().size()) + 1);
    for (int pair = 0; pair < 3; ++pair) {  // Table and column, type and size, modifier and format.
      number(uint32_t{});
      number(uint16_t{});
    }
  }
}

void put_runs(std::string& summary, Bytes bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), longest_run);
    summary.push_back(static_cast<char>(first_code_of_a_run + size - 1));
    summary.append(bytes.substr(0, size));
    bytes.remove_prefix(size);
  }
}

// All of them, if no whole message begins there.
Bytes first_message_of(Bytes replies) {
  if (replies.size() < message_header_bytes) return replies;
  return replies.substr(0, size_t{1} + big_endian(load<uint32_t>(replies.data() + 1)));
}

std::optional<size_t> common_message_at(Bytes replies) {
  const Bytes message = first_message_of(replies);
  for (size_t index = 0; index < common_messages.size(); ++index) {
    const Bytes common = common_messages[index];
    if (common.size() == message.size() && common.front() == message.front() && common == message)
      return index;
  }
  return std::nullopt;
}

// False, and nothing is put, unless it is a whole and well-formed description or row.
bool put_packed(std::string& summary, size_t prelude, Bytes message) {
  const bool is_row = message.starts_with('D');
  if ((!is_row && !message.starts_with('T')) || message.size() < message_header_bytes ||
      big_endian(load<uint32_t>(message.data() + 1)) != message.size() - 1) {
    return false;
  }
  const size_t bytes_before = summary.size();
  summary.push_back(static_cast<char>(prelude * codes_of_a_prelude + (is_row ? row_code : description_code)));
  Decoder in(message.substr(message_header_bytes));
  convert_body<true>(summary, in, is_row);
  if (!in.ok() || !in.at_end()) summary.resize(bytes_before);
  return summary.size() > bytes_before;
}

bool take_packed(Bytes& summary, bool is_row, std::string& replies) {
  const size_t begin = replies.size();
  replies.append(message_header_bytes, is_row ? 'D' : 'T');
  Decoder in(summary);
  convert_body<false>(replies, in, is_row);
  const uint32_t length = big_endian(static_cast<uint32_t>(replies.size() - begin - 1));
  replies.replace(begin + 1, sizeof length, bytes_of(length));
  summary = in.rest();
  return in.ok();
}

}  // namespace

void put_summary(std::string& summary, Bytes replies) {
  const char* uncommon = replies.data();
  while (!replies.empty()) {
    size_t prelude = preludes.size() - 1;
    while (!replies.starts_with(preludes[prelude])) --prelude;
    std::optional<size_t> common = common_message_at(replies.substr(preludes[prelude].size()));
    if (const Bytes message = first_message_of(replies.substr(preludes[prelude].size()));
        !common && (message.starts_with('D') || message.starts_with('T'))) {
      put_runs(summary, {std::exchange(uncommon, replies.data()), replies.data()});
      if (put_packed(summary, prelude, message)) {
        replies.remove_prefix(preludes[prelude].size() + message.size());
        uncommon = replies.data();
        continue;
      }
    }
    if (!common && std::exchange(prelude, 0) != 0) common = common_message_at(replies);
    if (!common) {
      replies.remove_prefix(first_message_of(replies).size());
      continue;
    }
    put_runs(summary, {uncommon, replies.data()});
    summary.push_back(static_cast<char>(prelude * codes_of_a_prelude + *common));
    replies.remove_prefix(preludes[prelude].size() + common_messages[*common].size());
    uncommon = replies.data();
  }
  put_runs(summary, {uncommon, replies.data()});
}

std::optional<std::string> expand_summary(Bytes summary) {
  std::string replies;
  return expand_summary(summary, replies) ? std::optional(std::move(replies)) : std::nullopt;
}

bool expand_summary(Bytes summary, std::string& replies) {
  while (!summary.empty()) {
    const auto code = static_cast<uint8_t>(summary.front());
    summary.remove_prefix(1);
    if (code < first_code_of_a_run) {
      const size_t kind = code % codes_of_a_prelude;
      replies.append(preludes[code / codes_of_a_prelude]);
      if (kind < common_messages.size()) {
        replies.append(common_messages[kind]);
      } else if (kind < description_code || !take_packed(summary, kind == row_code, replies)) {
        return false;
      }
      continue;
    }
    const size_t size = code - first_code_of_a_run + 1;
    if (size > summary.size()) return false;
    replies.append(summary.substr(0, size));
    summary.remove_prefix(size);
  }
  return true;
}

}  // namespace spillway::pgwire::trunk
