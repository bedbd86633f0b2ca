#include "gateway/known_statements.h"

#include <algorithm>

#include "pgwire/trunk/known_statement.h"
#include "pgwire/wire/inbox.h"
#include "sql/catalog/schema_lease.h"

namespace spillway::gateway {
namespace {

constexpr size_t most_entries = 4096;
constexpr size_t longest_name_bytes = 63;
// A lease may delay a migration, so a statement must be in demand.
constexpr size_t least_sightings = 3;
constexpr io::Duration lease = sql::SchemaLease::length;

}  // namespace

std::optional<Preparation> Preparation::of(Bytes request) {
  if (request.size() > pgwire::trunk::max_token_bytes) return std::nullopt;
  const std::optional<pgwire::Message> parse = pgwire::take_message(request);
  if (!parse || parse->type != 'P') return std::nullopt;
  const size_t name_bytes = parse->body.find('\0');
  if (name_bytes == 0 || name_bytes > longest_name_bytes) return std::nullopt;
  std::optional<pgwire::Message> next = pgwire::take_message(request);
  const bool is_described = next && next->type == 'D' && next->body.starts_with('S') &&
                            next->body.substr(1) == parse->body.substr(0, name_bytes + 1);
  if (is_described) next = pgwire::take_message(request);
  if (!next || next->type != 'S' || !next->body.empty() || !request.empty()) return std::nullopt;
  return Preparation{parse->body.substr(0, name_bytes), parse->body.substr(name_bytes + 1), is_described};
}

std::string KnownStatements::key_of(Bytes scope, const Preparation& request) {
  return std::string(scope).append(1, request.is_described ? 'D' : 'P').append(request.text_and_types);
}

KnownStatements::Advice KnownStatements::look_up(const std::string& key) {
  const io::Instant now = io::now();
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= most_entries && !entries_.contains(key)) entries_.clear();
  Entry& entry = entries_[key];
  entry.sightings = now - std::exchange(entry.last_seen, now) < lease ? entry.sightings + 1 : 1;
  if (now >= entry.expires_at) return {.inquires = entry.sightings >= least_sightings};
  // One client renews the lease while the others still use it.
  if (now >= entry.expires_at - lease / 2 && !std::exchange(entry.is_being_renewed, true))
    return {.inquires = true};
  return {.answer = entry.answer};
}

void KnownStatements::learn(const std::string& key, Answer answer, io::Instant inquired_at) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || found->second.expires_at >= inquired_at + lease) return;
  found->second.answer = std::make_shared<const Answer>(std::move(answer));
  found->second.expires_at = inquired_at + lease;
  found->second.is_being_renewed = false;
}

}  // namespace spillway::gateway
