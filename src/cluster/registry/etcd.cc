#include "cluster/registry/etcd.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "cluster/http/http.h"
#include "io/tasks/task.h"

namespace spillway::cluster {
namespace {

// Short, because a failover that finds etcd frozen waits this long before it goes on without.
constexpr io::Duration call_time_limit = std::chrono::milliseconds(750);

std::string encode(const std::string& bytes) { return absl::Base64Escape(bytes); }

std::string decode(const std::string& text) {
  std::string bytes;
  absl::Base64Unescape(text, &bytes);
  return bytes;
}

// The gateway leaves out what is empty, and writes 64-bit numbers as strings.
int64_t number_in(const Json& object, const char* field) {
  return std::atoll(object.value(field, "").c_str());
}

std::vector<Etcd::Entry> entries_of(const Json& answer) {
  std::vector<Etcd::Entry> entries;
  for (const Json& entry : answer.value("kvs", Json::array())) {
    entries.push_back({.key = decode(entry.at("key")),
                       .value = decode(entry.value("value", "")),
                       .revision = Revision{number_in(entry, "mod_revision")}});
  }
  return entries;
}

std::string_view hint_for(std::string_view failure) {
  if (failure.find(" answered 404") != std::string_view::npos)
    return " (its JSON gateway is off; give it enable-grpc-gateway: true)";
  if (failure.find("user name is empty") != std::string_view::npos)
    return " (Spillway does not log in to etcd; turn its authentication off, and use client certificates)";
  if (failure.find("CommonName") != std::string_view::npos)
    return " (with its authentication on, it refuses a certificate that has a CommonName; turn that "
           "authentication off)";
  return {};
}

}  // namespace

bool is_refusal_by_etcd(const Status& failure) {
  return std::ranges::any_of(std::array{400, 401, 403, 404}, [&](int code) {
    return failure.message().find(fmt::format(" answered {}:", code)) != std::string_view::npos;
  });
}

Result<std::optional<Etcd::Entry>> Etcd::get(const std::string& key) {
  ASSIGN_OR_RETURN(const std::vector<Entry> entries, read_range({{"key", encode(key)}}));
  return entries.empty() ? std::nullopt : std::optional(entries.front());
}

Result<std::vector<Etcd::Entry>> Etcd::list(const std::string& prefix) {
  return read_range({{"key", encode(prefix)}, {"range_end", encode(prefix + '\xff')}});
}

Status Etcd::put(const std::string& key, const std::string& value) {
  return call("kv/put", {{"key", encode(key)}, {"value", encode(value)}}).status();
}

Status Etcd::put_for(std::chrono::seconds lifetime, const std::string& key, const std::string& value) {
  ASSIGN_OR_RETURN(const std::string answer, call("lease/grant", {{"TTL", lifetime.count()}}));
  ASSIGN_OR_RETURN(const std::string lease, read_json(answer, "answer from etcd", [](const Json& json) {
                     return json.at("ID").get<std::string>();
                   }));
  return call("kv/put", {{"key", encode(key)}, {"value", encode(value)}, {"lease", lease}}).status();
}

Result<bool> Etcd::put_if_unchanged(const std::string& key, const std::string& value, Revision expected) {
  const Json condition = {{"key", encode(key)},
                          {"target", "MOD"},
                          {"result", "EQUAL"},
                          {"mod_revision", std::to_string(raw(expected))}};
  const Json action = {{"request_put", {{"key", encode(key)}, {"value", encode(value)}}}};
  ASSIGN_OR_RETURN(const std::string answer, call("kv/txn", {{"compare", Json::array({condition})},
                                                             {"success", Json::array({action})}}));
  return read_json(answer, "answer from etcd",
                   [](const Json& json) { return json.value("succeeded", false); });
}

Result<bool> Etcd::is_full() {
  ASSIGN_OR_RETURN(const std::string answer, call("maintenance/status", Json::object()));
  return answer.find("alarm:NOSPACE") != std::string::npos;
}

Result<std::vector<Etcd::Entry>> Etcd::read_range(const Json& range) {
  Result<std::string> answer = call("kv/range", range);
  while (!answer.ok() && failures_ < endpoints_.size() && !io::is_cancelled())
    answer = call("kv/range", range);
  RETURN_IF_ERROR(answer.status());
  return read_json(*answer, "answer from etcd", entries_of);
}

Result<std::string> Etcd::call(const std::string& method, const Json& request) {
  if (endpoints_.empty()) return error(Code::unavailable, "no etcd was given");
  const std::optional<io::TlsContext>& tls = environment_.credentials().tls;
  const HttpRequest post{.server = endpoints_[failures_ % endpoints_.size()],
                         .target = "/v3/" + method,
                         .body = to_text(request),
                         .tls = tls ? &*tls : nullptr};
  Result<std::string> answer = fetch(environment_, post, io::after(call_time_limit));
  if (answer.ok()) return answer;
  ++failures_;
  return error(answer.status().code(), "etcd: {}{}", answer.status().message(),
               hint_for(answer.status().message()));
}

}  // namespace spillway::cluster
