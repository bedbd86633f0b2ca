// What decides whether text is JSON: the event parser of nlohmann's library, which does not recurse.
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "sql/types/arena.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/json/json.h"
#include "sql/types/numeric.h"

namespace spillway::sql {
namespace {

// We take a number's digits, not its value. But the parser refuses one that its own type cannot hold.
using JsonLibrary =
    nlohmann::basic_json<std::map, std::vector, std::string, bool, int64_t, uint64_t, long double>;

// It takes every event, and keeps nothing.
class JsonChecker : public nlohmann::json_sax<JsonLibrary> {
 public:
  void parse(std::string_view text) {
    // The library would skip a byte order mark.
    if (text.starts_with('\xef'))
      fail(sqlstate::invalid_text_representation, "invalid input syntax for type json");
    JsonLibrary::sax_parse(text.begin(), text.end(), this);
  }

  bool null() override { return scalar("null"); }
  bool boolean(bool truth) override { return scalar(truth ? "true" : "false"); }
  bool number_integer(int64_t number) override { return scalar(fmt::format_int(number).c_str()); }
  bool number_unsigned(uint64_t number) override { return scalar(fmt::format_int(number).c_str()); }
  bool number_float(long double /*number*/, const std::string& digits) override { return scalar(digits); }
  bool string(std::string& content) override { return scalar(content); }
  bool key(std::string& /*content*/) override { return true; }
  bool binary(binary_t& /*bytes*/) override { return false; }
  bool start_object(size_t /*size*/) override { return open('{'); }
  bool end_object() override { return close('}'); }
  bool start_array(size_t /*size*/) override { return open('['); }
  bool end_array() override { return close(']'); }

  bool parse_error(size_t position, const std::string& /*token*/,
                   const nlohmann::detail::exception& cause) final {
    constexpr int number_overflow = 406;
    reject(cause.id == number_overflow, "a number beyond 1e4932 in JSON");
    SqlError error(sqlstate::invalid_text_representation, "invalid input syntax for type json");
    error.detail = fmt::format("The text stops being JSON at byte {}.", position);
    throw error;
  }

 protected:
  virtual bool scalar(std::string_view /*text*/) {
    check_for_interrupts();
    return true;
  }

  virtual bool open(char /*bracket*/) {
    check_for_interrupts();
    check_json_depth(++depth_);
    return true;
  }

  virtual bool close(char /*bracket*/) {
    --depth_;
    return true;
  }

  static void require_text(std::string_view content) {
    if (content.find('\0') == std::string_view::npos) return;
    fail(sqlstate::untranslatable_character,
         R"(unsupported Unicode escape sequence: \u0000 cannot be converted to text)");
  }

 private:
  size_t depth_ = 0;
};

struct JsonUnescaper final : JsonChecker {
  bool string(std::string& content) override {
    require_text(content);
    result = std::move(content);
    return true;
  }

  std::string result;
};

// Writes the form of J1. It moves the members of an object only if they came in another order.
class JsonCanonicalizer final : public JsonChecker {
 public:
  std::string take() { return std::move(out_); }

  bool number_float(long double /*number*/, const std::string& digits) override {
    begin_value();
    append_numeric(parse_numeric(digits), out_);
    return true;
  }

  bool string(std::string& content) override {
    require_text(content);
    begin_value();
    append_json_string(content, out_);
    return true;
  }

  bool key(std::string& content) override {
    require_text(content);
    if (out_.back() != '{') {
      members_.back().end = out_.size();
      out_ += ", ";
    }
    members_.push_back({content, out_.size()});
    append_json_string(content, out_);
    out_ += ": ";
    return true;
  }

 private:
  struct Member {
    std::string key;
    size_t begin;
    size_t end = 0;
  };

  static bool comes_before(const Member& left, const Member& right) {
    check_for_interrupts();
    return left.key.size() != right.key.size() ? left.key.size() < right.key.size() : left.key < right.key;
  }

  void begin_value() {
    check_for_interrupts();
    check_value_size(out_.size());
    if (!out_.empty() && out_.back() != '[' && out_.back() != ' ') out_ += ", ";
  }

  bool scalar(std::string_view text) override {
    begin_value();
    out_ += text;
    return true;
  }

  bool open(char bracket) override {
    first_members_.push_back(members_.size());
    return scalar({&bracket, 1}) && JsonChecker::open(bracket);
  }

  bool close(char bracket) override {
    const std::span<Member> own = std::span(members_).subspan(first_members_.back());
    if (!own.empty()) own.back().end = out_.size();
    if (std::ranges::adjacent_find(own, std::not_fn(comes_before)) != own.end()) reorder(own);
    members_.resize(first_members_.back());
    first_members_.pop_back();
    out_ += bracket;
    return JsonChecker::close(bracket);
  }

  void reorder(std::span<Member> members) {
    const size_t start = members.front().begin;
    const std::string written = out_.substr(start);
    out_.resize(start);
    // Of equal keys, the last one comes first, and is kept.
    std::ranges::sort(members, [](const Member& left, const Member& right) {
      return left.key == right.key ? left.begin > right.begin : comes_before(left, right);
    });
    for (size_t i = 0; i < members.size(); ++i) {
      if (i > 0 && members[i].key == members[i - 1].key) continue;
      if (i > 0) out_ += ", ";
      out_.append(written, members[i].begin - start, members[i].end - members[i].begin);
    }
    give_way_if_long(written);
  }

  static void give_way_if_long(std::string_view copied) {
    check_for_interrupts(static_cast<int32_t>(copied.size() / KiB));
  }

  std::string out_;
  std::vector<Member> members_;        // Of all the objects that are open.
  std::vector<size_t> first_members_;  // For each open object or array.
};

}  // namespace

void check_json(std::string_view text) {
  if (text.find(R"(\ud)") == std::string_view::npos && text.find(R"(\uD)") == std::string_view::npos)
    return JsonChecker().parse(text);
  // The type json may hold half a surrogate pair, which the library would refuse.
  JsonChecker().parse(
      absl::StrReplaceAll({text.data(), text.size()}, {{R"(\ud)", R"(\ue)"}, {R"(\uD)", R"(\ue)"}}));
}

std::string canonical_json(std::string_view text) {
  JsonCanonicalizer canonicalizer;
  canonicalizer.parse(text);
  return canonicalizer.take();
}

std::string unescape_json_string(std::string_view quoted) {
  JsonUnescaper unescaper;
  unescaper.parse(quoted);
  return std::move(unescaper.result);
}

}  // namespace spillway::sql
