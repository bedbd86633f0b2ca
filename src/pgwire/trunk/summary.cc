// A byte below 128 stands for one of `common_messages`, by its lowest five bits, after one of `preludes`, by the
// other two. A byte from 128 on is followed by so many bytes, less 127.
#include "pgwire/trunk/summary.h"

#include <algorithm>
#include <array>
#include <utility>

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
static_assert(common_messages.size() <= codes_of_a_prelude);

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

}  // namespace

void put_summary(std::string& summary, Bytes replies) {
  const char* uncommon = replies.data();
  while (!replies.empty()) {
    size_t prelude = preludes.size() - 1;
    while (!replies.starts_with(preludes[prelude])) --prelude;
    std::optional<size_t> common = common_message_at(replies.substr(preludes[prelude].size()));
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

Bytes end_of_summary(Bytes summary, size_t most_bytes) {
  size_t begin = 0;
  while (begin + most_bytes < summary.size()) {
    const auto code = static_cast<uint8_t>(summary[begin]);
    begin += code < first_code_of_a_run ? 1 : code - first_code_of_a_run + 2;
  }
  return summary.substr(begin);
}

std::optional<std::string> expand_summary(Bytes summary) {
  std::string replies;
  while (!summary.empty()) {
    const auto code = static_cast<uint8_t>(summary.front());
    summary.remove_prefix(1);
    if (code < first_code_of_a_run) {
      if (code % codes_of_a_prelude >= common_messages.size()) return std::nullopt;
      replies.append(preludes[code / codes_of_a_prelude]).append(common_messages[code % codes_of_a_prelude]);
      continue;
    }
    const size_t size = code - first_code_of_a_run + 1;
    if (size > summary.size()) return std::nullopt;
    replies.append(summary.substr(0, size));
    summary.remove_prefix(size);
  }
  return replies;
}

}  // namespace spillway::pgwire::trunk
