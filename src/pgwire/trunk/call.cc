// A call is a series of items, each of which begins with a byte of flags. Numbers are varints.
//
// With `is_step` the item is a Bind of the unnamed portal. It has the statement's name after its length, the number
// of the parameters, and each of those after its length plus one, or a zero for NULL. The two lists of formats stand
// where they do in the message, a byte for each, unless a flag gives them. Other flags add the messages behind it.
// Any other item is bytes as they are, after their length.
#include "pgwire/trunk/call.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/varint.h"
#include "pgwire/wire/inbox.h"

namespace spillway::pgwire::trunk {
namespace {

using namespace std::string_view_literals;

constexpr uint8_t is_step = 1;
constexpr uint8_t has_no_parameter_formats = 2;
constexpr uint8_t has_one_text_result_format = 4;
constexpr uint8_t all_flags = 63;

struct Follower {
  uint8_t flag;
  Bytes message;
};
// Describe and Execute of the unnamed portal, and Sync.
constexpr std::array followers = {Follower{8, "D\0\0\0\6P\0"sv}, Follower{16, "E\0\0\0\11\0\0\0\0\0"sv},
                                  Follower{32, "S\0\0\0\4"sv}};

constexpr Bytes no_formats = "\0\0"sv;
constexpr Bytes one_text_format = "\0\1\0\0"sv;
constexpr uint32_t null_length = UINT32_MAX;

template <typename Number>
Number get_big_endian(Decoder& in) {
  return big_endian(in.get<Number>());
}

// True if they are the usual ones, for which it puts nothing.
bool shorten_formats(Decoder& in, Bytes usual, std::string& call) {
  if (in.rest().starts_with(usual)) return !in.get_raw(usual.size()).empty();
  const auto count = get_big_endian<uint16_t>(in);
  put_varint(call, count);
  for (size_t left = count; left > 0 && in.ok(); --left) {
    if (in.get<uint8_t>() != 0) in.fail();
    call += in.get<char>();
  }
  return false;
}

// It leaves everything alone unless they begin with a well-formed Bind of the unnamed portal.
bool put_step(std::string& call, Bytes& requests) {
  Bytes rest = requests;
  const std::optional<Message> bind = take_message(rest);
  if (!bind || bind->type != 'B' || !bind->body.starts_with('\0')) return false;
  Decoder in(bind->body.substr(1));
  const Bytes name = in.get_raw(in.rest().find('\0'));
  in.get<char>();

  const size_t begin = call.size();
  call += '\0';
  put_varint(call, name.size());
  call += name;
  uint8_t flags = is_step | (shorten_formats(in, no_formats, call) ? has_no_parameter_formats : 0);
  const auto parameters = get_big_endian<uint16_t>(in);
  put_varint(call, parameters);
  for (size_t left = parameters; left > 0 && in.ok(); --left) {
    const auto length = get_big_endian<uint32_t>(in);
    put_varint(call, uint32_t{length + 1});
    if (length != null_length) call += in.get_raw(length);
  }
  flags |= shorten_formats(in, one_text_format, call) ? has_one_text_result_format : 0;
  if (!in.ok() || !in.at_end()) {
    call.resize(begin);
    return false;
  }
  for (const auto& [flag, message] : followers) {
    if (!rest.starts_with(message)) continue;
    rest.remove_prefix(message.size());
    flags |= flag;
  }
  call[begin] = static_cast<char>(flags);
  requests = rest;
  return true;
}

// It writes into room that has been made before, since a string checks for room at each of these few bytes.
class Expander {
 public:
  Expander(Bytes call, std::string& requests) : in_(call), requests_(requests) {}

  bool run() {
    // The least step takes three bytes, or fewer if it is the last and is cut short. No later byte yields over four.
    constexpr size_t fixed_bytes_of_a_step = 39;
    const size_t room = fixed_bytes_of_a_step * (in_.rest().size() / 3 + 2);
    if (requests_.size() < room) requests_.resize(room);
    out_ = requests_.data();
    while (!in_.at_end()) {
      const auto flags = in_.get<uint8_t>();
      if (flags == 0) {
        put(in_.get_raw(get_varint(in_)));
      } else if ((flags & is_step) != 0 && flags <= all_flags) {
        expand_step(flags);
      } else {
        in_.fail();
      }
    }
    CHECK(written().size() <= room);
    return in_.ok();
  }

  Bytes written() const { return {requests_.data(), out_}; }

 private:
  void put(Bytes bytes) { out_ = copy_bytes(out_, bytes); }

  uint16_t expand_count() {
    const uint64_t count = get_varint(in_);
    if (count > std::min<uint64_t>(in_.rest().size(), UINT16_MAX)) in_.fail();
    put(bytes_of(big_endian(static_cast<uint16_t>(count))));
    return in_.ok() ? static_cast<uint16_t>(count) : 0;
  }

  void expand_formats() {
    for (size_t left = expand_count(); left > 0; --left)
      put(bytes_of(big_endian<uint16_t>(in_.get<uint8_t>())));
  }

  void expand_step(uint8_t flags) {
    char* const length = out_ + 1;
    put("B\0\0\0\0\0"sv);
    put(in_.get_raw(get_varint(in_)));
    *out_++ = '\0';
    (flags & has_no_parameter_formats) != 0 ? put(no_formats) : expand_formats();
    for (size_t left = expand_count(); left > 0 && in_.ok(); --left) {
      const uint64_t successor = get_varint(in_);
      put(bytes_of(big_endian(static_cast<uint32_t>(successor - 1))));
      if (successor > 0) put(in_.get_raw(successor - 1));
    }
    (flags & has_one_text_result_format) != 0 ? put(one_text_format) : expand_formats();
    copy_bytes(length, bytes_of(big_endian(static_cast<uint32_t>(out_ - length))));
    for (const auto& [flag, message] : followers) {
      if ((flags & flag) != 0) put(message);
    }
  }

  Decoder in_;
  std::string& requests_;
  char* out_ = nullptr;
};

}  // namespace

void put_call(std::string& call, Bytes requests) {
  const char* uncommon = requests.data();
  const auto put_uncommon = [&] {
    if (uncommon == requests.data()) return;
    call += '\0';
    put_varint(call, requests.data() - uncommon);
    call.append(std::exchange(uncommon, requests.data()), requests.data());
  };
  while (!requests.empty()) {
    if (requests.starts_with('B')) {
      put_uncommon();
      if (put_step(call, requests)) {
        uncommon = requests.data();
        continue;
      }
    }
    if (!take_message(requests)) requests.remove_prefix(requests.size());
  }
  put_uncommon();
}

std::optional<Bytes> expand_call(Bytes call, std::string& room) {
  if (call.size() > max_call_bytes) return std::nullopt;
  Expander expander(call, room);
  return expander.run() ? std::optional(expander.written()) : std::nullopt;
}

}  // namespace spillway::pgwire::trunk
