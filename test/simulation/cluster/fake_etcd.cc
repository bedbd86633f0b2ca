#include "fake_etcd.h"

#include <absl/strings/escaping.h>

#include <array>

#include "base/check.h"

namespace spillway::simulation {
namespace {

using cluster::Json;

std::string decoded(const Json& request, const char* field) {
  std::string bytes;
  CHECK(absl::Base64Unescape(request.at(field).get<std::string>(), &bytes));
  return bytes;
}

// The body is a JSON object, so the request is complete once its braces match.
Result<std::string> read_request(io::Socket& socket) {
  std::string request;
  std::array<char, 1024> buffer{};
  while (!request.ends_with('}') || std::ranges::count(request, '{') != std::ranges::count(request, '}')) {
    ASSIGN_OR_RETURN(const size_t count, socket.read_some(buffer, io::no_deadline));
    request.append(buffer.data(), count);
  }
  return request;
}

}  // namespace

void FakeEtcd::start_if_down() {
  if (machine_.is_up()) return;
  machine_.start([this] {
    const Result<std::unique_ptr<io::Listener>> listener = machine_.network().listen(address());
    io::TaskGroup connections(machine_);
    while (listener.ok()) {
      Result<std::unique_ptr<io::Socket>> socket = (*listener)->accept(io::no_deadline);
      if (!socket.ok()) return;
      connections.spawn([this, socket = *std::move(socket)] { answer(*socket).ignore(); });
    }
  });
}

void FakeEtcd::wipe() {
  entries_.clear();
  revision_ = 0;
}

bool FakeEtcd::has_membership() const {
  return std::ranges::any_of(entries_,
                             [](const auto& entry) { return entry.first.ends_with("/membership"); });
}

Status FakeEtcd::answer(io::Socket& socket) {
  ASSIGN_OR_RETURN(const std::string text, read_request(socket));
  const Json request = Json::parse(text.substr(text.find('{')));
  Json response;
  if (text.starts_with("POST /v3/kv/range ")) {
    response = range(request);
  } else if (text.starts_with("POST /v3/kv/put ")) {
    response = put(request);
  } else if (text.starts_with("POST /v3/maintenance/status ")) {
    response = Json::object();
  } else {
    CHECK(text.starts_with("POST /v3/kv/txn "));
    response = transact(request);
  }
  const std::string body = response.dump();
  return socket.write(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body),
                      io::no_deadline);
}

Json FakeEtcd::range(const Json& request) const {
  const std::string begin = decoded(request, "key");
  const std::string end = request.contains("range_end") ? decoded(request, "range_end") : begin + '\0';
  Json found = Json::array();
  for (auto next = entries_.lower_bound(begin); next != entries_.end() && next->first < end; ++next) {
    const Entry& entry = next->second;
    found.push_back(
        {{"key", entry.key}, {"value", entry.value}, {"mod_revision", std::to_string(entry.revision)}});
  }
  return {{"header", {{"revision", std::to_string(revision_)}}}, {"kvs", std::move(found)}};
}

Json FakeEtcd::put(const Json& request) {
  entries_[decoded(request, "key")] = {request.at("key"), request.at("value"), ++revision_};
  return Json::object();
}

Json FakeEtcd::transact(const Json& request) {
  const Json& condition = request.at("compare").at(0);
  const auto entry = entries_.find(decoded(condition, "key"));
  const bool holds =
      condition.at("mod_revision") == std::to_string(entry == entries_.end() ? 0 : entry->second.revision);
  if (holds) put(request.at("success").at(0).at("request_put"));
  return {{"succeeded", holds}};
}

}  // namespace spillway::simulation
