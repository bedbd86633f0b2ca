#include "backup/s3/signed_http.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>

#include "base/check.h"
#include "base/units.h"
#include "io/crypto.h"
#include "io/tasks/wakeup.h"

namespace spillway::backup {
namespace {

constexpr size_t most_requests_at_once = 64;
constexpr int64_t time_to_connect_ms = 3000;
constexpr int64_t least_bytes_per_second = 1024;
constexpr int64_t transfer_buffer_bytes = 512 * KiB;
// A page of a listing has a thousand keys of up to 1 KiB.
constexpr size_t max_reply_bytes = 16 * MiB;

std::string variable(const char* name, const char* alternative = nullptr) {
  const char* const value = secure_getenv(name);
  if (value != nullptr && *value != '\0') return value;
  return alternative == nullptr ? "" : variable(alternative);
}

// In the signature's canonical form, since libcurl 7.88 signs the URL as it is given.
std::string escape(std::string_view text, std::string_view also_plain = "") {
  std::string escaped;
  for (const char letter : text) {
    const bool is_plain = absl::ascii_isalnum(letter) || Bytes("-._~").find(letter) != Bytes::npos ||
                          also_plain.find(letter) != Bytes::npos;
    escaped += is_plain ? std::string(1, letter) : fmt::format("%{:02X}", static_cast<uint8_t>(letter));
  }
  return escaped;
}

// For the same reason the parameters are sorted, and each has its equals sign.
std::string url_of(const std::string& endpoint, const HttpRequest& request) {
  std::string url =
      fmt::format("{}{}", std::string(absl::StripSuffix(endpoint, "/")), escape(request.path, "/"));
  char separator = '?';
  for (const auto& [name, value] : request.query)
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, escape(value));
  return url;
}

// libcurl's own sockets would outlive the exec of an upgrade.
curl_socket_t open_socket(void*, curlsocktype, curl_sockaddr* address) {
  return socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
}

Status describe_failure(CURLcode code, std::string_view detail) {
  const bool needs_a_person = code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE ||
                              code == CURLE_URL_MALFORMAT;
  const Code kind = code == CURLE_ABORTED_BY_CALLBACK  ? Code::cancelled
                    : code == CURLE_OPERATION_TIMEDOUT ? Code::timed_out
                    : needs_a_person                   ? Code::not_permitted
                                                       : Code::unavailable;
  return error(kind, "{}", detail.empty() ? curl_easy_strerror(code) : detail);
}

}  // namespace

S3Settings S3Settings::from_environment() {
  return {variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
          variable("AWS_REGION", "AWS_DEFAULT_REGION"),
          variable("AWS_ACCESS_KEY_ID"),
          variable("AWS_SECRET_ACCESS_KEY"),
          variable("AWS_SESSION_TOKEN"),
          variable("AWS_CA_BUNDLE")};
}

Status S3Settings::check() const {
  absl::string_view host = endpoint;
  absl::ConsumeSuffix(&host, "/");
  if ((!absl::ConsumePrefix(&host, "https://") && !absl::ConsumePrefix(&host, "http://")) || host.empty() ||
      host.find_first_of("/@?# ") != Bytes::npos) {
    return error(Code::not_permitted,
                 "set AWS_ENDPOINT_URL to the service's address, as https://HOST[:PORT]");
  }
  if (access_key_id.empty() || secret_access_key.empty())
    return error(Code::not_permitted, "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  for (const std::string& word : {region, access_key_id, session_token}) {
    if (std::ranges::all_of(word, [](char letter) { return absl::ascii_isgraph(letter); })) continue;
    return error(Code::not_permitted, "the region or a credential has white space in it");
  }
  return {};
}

struct SignedHttp::Transfer {
  const HttpRequest& request;
  HttpReply reply;
  CURL* handle = nullptr;
  Bytes unsent;
  uint64_t received_bytes = 0;
  std::atomic<bool> is_cancelled = false;

  static size_t read(char* out, size_t, size_t room, void* self) {
    Bytes& unsent = static_cast<Transfer*>(self)->unsent;
    const Bytes some = unsent.substr(0, room);
    copy_bytes(out, some);
    unsent.remove_prefix(some.size());
    return some.size();
  }

  static size_t write(char* data, size_t, size_t size, void* self) {
    return static_cast<Transfer*>(self)->take({data, size}) ? size : 0;
  }

  static int go_on(void* self, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    return static_cast<Transfer*>(self)->is_cancelled ? 1 : 0;
  }

  void note_status() {
    int64_t status = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
    reply.status = static_cast<int>(status);
  }

  bool take(Bytes bytes) {
    constexpr int partial_content = 206;
    note_status();
    if (!reply.is_success() || request.range.empty()) {
      reply.body += bytes;
      return reply.body.size() <= max_reply_bytes;
    }
    // A server may ignore the range, and send the whole object.
    const uint64_t unwanted = reply.status == partial_content ? 0 : request.offset;
    const uint64_t before = std::exchange(received_bytes, received_bytes + bytes.size());
    if (before < unwanted) bytes.remove_prefix(std::min<uint64_t>(unwanted - before, bytes.size()));
    bytes = bytes.substr(0, request.range.size() - reply.range_bytes);
    copy_bytes(request.range.data() + reply.range_bytes, bytes);
    reply.range_bytes += bytes.size();
    return true;
  }
};

SignedHttp::SignedHttp(S3Settings settings)
    : settings_(std::move(settings)), threads_(most_requests_at_once) {}

SignedHttp::~SignedHttp() {
  for (void* handle : idle_handles_) curl_easy_cleanup(handle);
}

Result<HttpReply> SignedHttp::send(const HttpRequest& request) {
  RETURN_IF_ERROR(settings_.check());
  struct Outcome {
    std::mutex mutex;  // Once the waiter has had it, the thread is done with the waiter's worker.
    io::Wakeup ended;
    Status status;
  };
  const auto outcome = std::make_shared<Outcome>();
  Transfer transfer{request};
  threads_.start([this, outcome, &transfer] {
    outcome->status = transfer.is_cancelled ? error(Code::cancelled, "cancelled") : perform(transfer);
    const std::lock_guard lock(outcome->mutex);
    outcome->ended.wake();
  });
  // Unbounded: SH3.
  if (!outcome->ended.wait(io::no_deadline).ok()) {
    transfer.is_cancelled = true;
    outcome->ended.wait_ignoring_cancellation();  // Unbounded: SH3.
  }
  const std::lock_guard lock(outcome->mutex);
  RETURN_IF_ERROR(outcome->status);
  return std::move(transfer.reply);
}

void* SignedHttp::take_handle() {
  static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  CHECK(initialised == CURLE_OK);
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return curl_easy_init();
  void* const handle = idle_handles_.back();
  idle_handles_.pop_back();
  return handle;
}

Status SignedHttp::perform(Transfer& transfer) {
  const HttpRequest& request = transfer.request;
  CURL* const handle = transfer.handle = take_handle();
  CHECK(handle != nullptr);
  curl_slist* headers = nullptr;
  const absl::Cleanup give_back = [&] {
    curl_easy_reset(handle);
    curl_slist_free_all(headers);
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(handle);
  };
  const auto set = [handle](CURLoption option, auto value) { curl_easy_setopt(handle, option, value); };
  const auto add_header = [&](const std::string& line) {
    headers = curl_slist_append(headers, line.c_str());
  };

  const io::Digest digest = io::sha256(request.body);  // SH2. libcurl does not add this header by itself.
  add_header("x-amz-content-sha256: " + absl::BytesToHexString({digest.data(), digest.size()}));
  if (!settings_.session_token.empty()) add_header("x-amz-security-token: " + settings_.session_token);
  set(CURLOPT_HTTPHEADER, headers);
  const std::string_view region = settings_.region.empty() ? "us-east-1" : Bytes(settings_.region);
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region).c_str());
  set(CURLOPT_USERNAME, settings_.access_key_id.c_str());
  set(CURLOPT_PASSWORD, settings_.secret_access_key.c_str());
  if (!settings_.authority_file.empty()) set(CURLOPT_CAINFO, settings_.authority_file.c_str());

  set(CURLOPT_URL, url_of(settings_.endpoint, request).c_str());
  set(CURLOPT_PATH_AS_IS, 1L);
  set(CURLOPT_HTTP_VERSION, int64_t{CURL_HTTP_VERSION_1_1});
  if (settings_.endpoint.find("://127.") != Bytes::npos ||
      settings_.endpoint.find("://localhost") != Bytes::npos)
    set(CURLOPT_PROXY, "");
  set(CURLOPT_CUSTOMREQUEST, request.method);
  if (request.method[0] == 'P') {
    transfer.unsent = request.body;
    set(CURLOPT_UPLOAD, 1L);
    set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set(CURLOPT_READFUNCTION, &Transfer::read);
    // If a kept connection is closed before any answer, libcurl sends the request again, unless it has read some of
    // the body. The first may have taken effect, so that is left to the caller (BU2).
    if (request.body.empty()) set(CURLOPT_FRESH_CONNECT, 1L);
    set(CURLOPT_UPLOAD_BUFFERSIZE, transfer_buffer_bytes);
  }
  if (!request.range.empty())
    set(CURLOPT_RANGE,
        fmt::format("{}-{}", request.offset, request.offset + request.range.size() - 1).c_str());
  set(CURLOPT_BUFFERSIZE, transfer_buffer_bytes);
  set(CURLOPT_WRITEFUNCTION, &Transfer::write);
  set(CURLOPT_XFERINFOFUNCTION, &Transfer::go_on);
  for (const CURLoption option : {CURLOPT_READDATA, CURLOPT_WRITEDATA, CURLOPT_XFERINFODATA})
    set(option, &transfer);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_OPENSOCKETFUNCTION, &open_socket);
  set(CURLOPT_CONNECTTIMEOUT_MS, time_to_connect_ms);
  set(CURLOPT_LOW_SPEED_LIMIT, least_bytes_per_second);
  set(CURLOPT_LOW_SPEED_TIME, std::chrono::ceil<std::chrono::seconds>(request.longest_standstill).count());
  std::array<char, CURL_ERROR_SIZE> detail{};
  set(CURLOPT_ERRORBUFFER, detail.data());

  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK)
    return describe_failure(code, detail.data());
  transfer.note_status();
  if (curl_header* etag = nullptr; curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK)
    transfer.reply.etag = etag->value;
  return {};
}

}  // namespace spillway::backup
