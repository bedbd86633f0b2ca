#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>

#include "sql/types/builtin/common.h"
#include "sql/types/builtin/registry.h"
#include "sql/types/id_snapshot.h"

namespace spillway::sql {
namespace {

// No id gets beyond a bigint.
Value id_from_text(Type type, std::string_view text, const TimeContext& /*time*/, Arena& /*arena*/) {
  const std::string_view digits = bare_number(text);
  int64_t id = 0;
  const auto [end, fault] = std::from_chars(digits.begin(), digits.end(), id);
  if (fault == std::errc::result_out_of_range || id < 0) fail_text_out_of_range(type.id, text);
  if (fault != std::errc() || end != digits.end()) fail_invalid_text(type.id, text);
  return Value::of_integer(id);
}

void id_as_text(Value value, const TimeZone& /*zone*/, std::string& out) {
  out += std::to_string(value.integer());
}

Value id_from_binary(Type type, std::string_view bytes, Arena& arena) {
  const Value id = parse_binary_integer<int64_t>(type, bytes, arena);
  if (id.integer() < 0) fail(sqlstate::numeric_value_out_of_range, "xid8 out of range");
  return id;
}

// It also drops the ids that come twice.
bool tidy_snapshot(IdSnapshot& snapshot) {
  std::vector<int64_t>& running = snapshot.running;
  if (snapshot.xmin <= 0 || snapshot.xmin > snapshot.xmax || !std::ranges::is_sorted(running)) return false;
  running.erase(std::unique(running.begin(), running.end()), running.end());
  return running.empty() || (running.front() >= snapshot.xmin && running.back() < snapshot.xmax);
}

Value snapshot_from_text(Type /*type*/, std::string_view text, const TimeContext& /*time*/, Arena& arena) {
  return Value::of_bytes(arena.copy(IdSnapshot::parse(text).text()));
}

void snapshot_as_text(Value value, const TimeZone& /*zone*/, std::string& out) { out += value.bytes(); }

Value snapshot_from_binary(Type /*type*/, std::string_view bytes, Arena& arena) {
  NetworkReader reader(bytes);
  const auto count = reader.read<int32_t>();
  IdSnapshot snapshot{reader.read<int64_t>(), reader.read<int64_t>()};
  while (std::ssize(snapshot.running) < count) snapshot.running.push_back(reader.read<int64_t>());
  reader.expect_end();
  if (count < 0 || !tidy_snapshot(snapshot))
    fail(sqlstate::invalid_binary_representation, "invalid external pg_snapshot data");
  return Value::of_bytes(arena.copy(snapshot.text()));
}

void snapshot_as_binary(Value value, std::string& out) {
  const IdSnapshot snapshot = IdSnapshot::parse(value.bytes());
  append_big_endian<int32_t>(out, static_cast<int32_t>(snapshot.running.size()));
  for (const int64_t id : {snapshot.xmin, snapshot.xmax}) append_big_endian<int64_t>(out, id);
  for (const int64_t id : snapshot.running) append_big_endian<int64_t>(out, id);
}

void refuse_snapshot_key(Type type, Value /*value*/, std::string& /*key*/) {
  fail(sqlstate::undefined_function, "could not identify an equality operator for type {}", to_string(type));
}

constexpr TypeOrder no_snapshot_order{compare_by_keys, refuse_snapshot_key, fixed_key_size<0>,
                                      KeyRecovery::impossible};

constexpr TypeDescriptor describe_snapshot(const char* name, uint32_t array_oid) {
  return {.internal_name = name,
          .sql_name = name,
          .array_oid = array_oid,
          .declared_size = -1,
          .category = TypeCategory::other,
          .is_preferred = false,
          .parse_text = snapshot_from_text,
          .append_text = snapshot_as_text,
          .parse_binary = snapshot_from_binary,
          .append_binary = snapshot_as_binary,
          .modifier = without_modifier,
          .order = no_snapshot_order,
          .storage = Storage::sized};
}

}  // namespace

IdSnapshot IdSnapshot::parse(std::string_view text) {
  std::string_view rest = text;
  const auto take_id = [&](char after, bool may_end) {
    int64_t id = 0;
    const auto [end, fault] = std::from_chars(rest.begin(), rest.end(), id);
    if (fault != std::errc() || (end == rest.end() ? !may_end : *end != after))
      fail_invalid_text(TypeId::pg_snapshot, text);
    rest = {end == rest.end() ? end : end + 1, rest.end()};
    return id;
  };
  IdSnapshot snapshot{take_id(':', /*may_end=*/false), take_id(':', /*may_end=*/false)};
  while (!rest.empty()) snapshot.running.push_back(take_id(',', /*may_end=*/true));
  if (!tidy_snapshot(snapshot)) fail_invalid_text(TypeId::pg_snapshot, text);
  return snapshot;
}

std::string IdSnapshot::text() const { return fmt::format("{}:{}:{}", xmin, xmax, fmt::join(running, ",")); }

constexpr TypeDescriptor pg_snapshot_descriptor = describe_snapshot("pg_snapshot", 5039);
constexpr TypeDescriptor txid_snapshot_descriptor = describe_snapshot("txid_snapshot", 2949);

constexpr TypeDescriptor xid8_descriptor{
    .internal_name = "xid8",
    .sql_name = "xid8",
    .array_oid = 271,
    .declared_size = 8,
    .category = TypeCategory::other,
    .is_preferred = false,
    .parse_text = id_from_text,
    .append_text = id_as_text,
    .parse_binary = id_from_binary,
    .append_binary = append_binary_integer<int64_t>,
    .modifier = without_modifier,
    .order = integer_order,
    .storage = Storage::eight_bytes,
};

}  // namespace spillway::sql
