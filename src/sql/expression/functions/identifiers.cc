// The functions of the extensions pgcrypto and uuid-ossp that make ids and digests. The layouts of UUIDs are
// those of RFC 4122.
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "sql/expression/binding/routine.h"
#include "sql/expression/strict.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/codecs/byte_string.h"
#include "sql/types/error.h"
#include "sql/types/time_zone.h"

namespace spillway::sql {
namespace {

using enum TypeId;

std::string random_byte_string(Call call, int64_t count) {
  constexpr int64_t most = 1024;
  if (count < 1 || count > most) fail(SqlState{"39000"}, "Length not in range");
  std::string bytes;
  while (std::ssize(bytes) < count) append_big_endian<uint64_t>(bytes, call.host().random_bits());
  bytes.resize(count);
  return bytes;
}

std::string with_uuid_version(std::string bytes, int version) {
  bytes.resize(uuid_bytes);
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);
  return bytes;
}

std::string uuid_of_chance(Call call) { return with_uuid_version(random_byte_string(call, uuid_bytes), 4); }

// In place of the machine's address it has a random multicast one.
std::string uuid_of_time(Call call) {
  constexpr uint64_t ticks_from_1582_to_1970 = 0x01b2'1dd2'1381'4000;
  const uint64_t ticks =
      10 * (call.host().clock_timestamp() - timestamp_from_unix_micros(0)) + ticks_from_1582_to_1970;
  std::string bytes;
  append_big_endian<uint32_t>(bytes, static_cast<uint32_t>(ticks));
  append_big_endian<uint16_t>(bytes, static_cast<uint16_t>(ticks >> 32));
  append_big_endian<uint16_t>(bytes, static_cast<uint16_t>(ticks >> 48));
  bytes += random_byte_string(call, uuid_bytes / 2);
  bytes[10] |= 0x03;
  return with_uuid_version(std::move(bytes), 1);
}

[[noreturn]] void fail_at_algorithm(std::string_view algorithm) {
  fail(sqlstate::invalid_parameter_value, R"(Cannot use "{}": No such hash algorithm)", algorithm);
}

std::string hmac_named(std::string_view bytes, std::string_view key, std::string_view algorithm) {
  const EVP_MD* const method = EVP_get_digestbyname(std::string(algorithm).c_str());
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (bytes.size() + key.size() > MiB) give_way_before_long_step();
  // To OpenSSL a null key means the one that was used before.
  if (method == nullptr || HMAC(method, key.empty() ? "" : key.data(), static_cast<int>(key.size()),
                                reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                                digest.data(), &size) == nullptr)
    fail_at_algorithm(algorithm);
  return {digest.begin(), digest.begin() + size};
}

std::string digest_named(std::string_view bytes, std::string_view algorithm) {
  const EVP_MD* const method = EVP_get_digestbyname(std::string(algorithm).c_str());
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  if (bytes.size() > MiB) give_way_before_long_step();
  if (method == nullptr ||
      EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, method, nullptr) != 1) {
    fail_at_algorithm(algorithm);
  }
  return {digest.begin(), digest.begin() + size};
}

template <int version>
std::string uuid_of_name(std::string_view name_space, std::string_view text) {
  return with_uuid_version(digest_named(std::string(name_space).append(text), version == 3 ? "md5" : "sha1"),
                           version);
}

std::string nil_uuid() { return std::string(uuid_bytes, '\0'); }

template <int number>
std::string_view uuid_of_namespace(Call call) {
  return parse_uuid(fmt::format("6ba7b81{}-9dad-11d1-80b4-00c04fd430c8", number), call.arena()).value();
}

}  // namespace

Routines identifier_routines() {
  using enum Stability;
  return {
      {"digest", {bytea, text}, bytea, strict<digest_named>},
      {"digest", {text, text}, bytea, strict<digest_named>},
      {"gen_random_bytes", {int4}, bytea, strict<random_byte_string>, volatile_call},
      {"hmac", {bytea, bytea, text}, bytea, strict<hmac_named>},
      {"hmac", {text, text, text}, bytea, strict<hmac_named>},
      {"uuid_generate_v1", {}, uuid, strict<uuid_of_time>, volatile_call},
      {"uuid_generate_v1mc", {}, uuid, strict<uuid_of_time>, volatile_call},
      {"uuid_generate_v3", {uuid, text}, uuid, strict<uuid_of_name<3>>},
      {"uuid_generate_v4", {}, uuid, strict<uuid_of_chance>, volatile_call},
      {"uuid_generate_v5", {uuid, text}, uuid, strict<uuid_of_name<5>>},
      {"uuid_nil", {}, uuid, strict<nil_uuid>},
      {"uuid_ns_dns", {}, uuid, strict<uuid_of_namespace<0>>},
      {"uuid_ns_url", {}, uuid, strict<uuid_of_namespace<1>>},
      {"uuid_ns_oid", {}, uuid, strict<uuid_of_namespace<2>>},
      {"uuid_ns_x500", {}, uuid, strict<uuid_of_namespace<4>>},
      {"crypt", {text, text}, text, nullptr},
      {"gen_salt", {text}, text, nullptr},
      {"gen_salt", {text, int4}, text, nullptr},
  };
}

bool is_extension_function(std::string_view name) {
  return name.starts_with("uuid_") || name.starts_with("gen_random_") || name == "digest" || name == "hmac";
}

}  // namespace spillway::sql
