#include "cluster/http/http.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "base/units.h"
#include "io/byte_queue.h"
#include "io/crypto.h"
#include "io/tasks/priority.h"

namespace spillway::cluster {
namespace {

namespace http = boost::beast::http;
using namespace std::chrono_literals;

constexpr unsigned http_1_1 = 11;
// The parser takes a body as it comes. What it waits for the end of is a header, a chunk's line or a trailer.
constexpr size_t max_unparsed_bytes = 8 * KiB;
constexpr uint64_t most_connections = 128;
constexpr uint64_t descriptors_per_connection = 16;  // The rest are for the work of the node.
constexpr io::Duration connection_time_limit = 10s;
// The metrics of a primary take a few tenths of a millisecond to write.
constexpr io::Duration time_per_answer = 4ms;
constexpr int answers_in_a_burst = 64;
constexpr char tls_handshake = 22;  // The first byte of such a record. No method of HTTP begins with it.

// Gives back the byte that has been read from `socket`, which must outlive it.
class PeekedSocket final : public io::Socket {
 public:
  PeekedSocket(io::Socket& socket, char first) : socket_(socket), first_(first) {}

  Result<size_t> read_some(std::span<char> buffer, io::Deadline deadline) override {
    if (!first_) return socket_.read_some(buffer, deadline);
    buffer.front() = *std::exchange(first_, std::nullopt);
    return size_t{1};
  }
  Status write(Bytes bytes, io::Deadline deadline) override { return socket_.write(bytes, deadline); }
  void shutdown() override { socket_.shutdown(); }
  void stop_reading() override { socket_.stop_reading(); }
  bool has_peer_closed() const override { return socket_.has_peer_closed(); }
  io::Address peer() const override { return socket_.peer(); }

 private:
  io::Socket& socket_;
  std::optional<char> first_;
};

template <typename Message>
Status send(io::Socket& socket, Message& message, io::Deadline deadline, bool has_body = true) {
  message.keep_alive(false);
  message.prepare_payload();
  std::ostringstream text;
  text << message.base() << (has_body ? std::string_view(message.body()) : "");
  return socket.write(text.view(), deadline);
}

template <bool is_request>
Result<http::message<is_request, http::string_body>> receive(io::Socket& socket, size_t body_limit,
                                                             io::Deadline deadline) {
  http::parser<is_request, http::string_body> parser;
  parser.body_limit(body_limit);
  parser.eager(true);
  io::ByteQueue input;
  while (!parser.is_done()) {
    if (input.size() > max_unparsed_bytes) {
      return error(Code::too_large, "endless HTTP from {}", socket.peer());
    }
    ASSIGN_OR_RETURN(const size_t count, socket.read_some(input.reserve(4 * KiB), deadline));
    input.commit(count);
    boost::system::error_code failure;
    input.consume(parser.put(boost::asio::const_buffer(input.bytes().data(), input.size()), failure));
    if (failure && failure != http::error::need_more) {
      return error(Code::invalid_argument, "bad HTTP from {}: {}", socket.peer(), failure.message());
    }
  }
  return parser.release();
}

std::string token_in(const std::string& authorization) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(authorization, absl::MaxSplits(' ', 1));
  const std::string credentials(absl::StripAsciiWhitespace(parts.second));
  if (absl::EqualsIgnoreCase(parts.first, "Bearer")) return credentials;
  std::string login;
  if (!absl::EqualsIgnoreCase(parts.first, "Basic") || !absl::Base64Unescape(credentials, &login)) return {};
  const size_t colon = login.find(':');
  return colon == std::string::npos ? "" : login.substr(colon + 1);
}

// It compares digests, so the time that this takes tells nothing of the token.
bool admits(const HttpLogin& login, std::string_view path, const std::string& authorization) {
  return login.token.empty() || std::ranges::count(login.open_paths, path) > 0 ||
         io::sha256(token_in(authorization)) == io::sha256(login.token);
}

}  // namespace

Result<std::string> fetch(io::Environment& environment, const HttpRequest& request, io::Deadline deadline) {
  ASSIGN_OR_RETURN(std::unique_ptr<io::Socket> socket,
                   environment.network().connect(request.server, deadline));
  if (request.tls != nullptr) RETURN_IF_ERROR(request.tls->connect(socket, request.server.host, deadline));
  http::request<http::string_body> message(request.body.empty() ? http::verb::get : http::verb::post,
                                           request.target, http_1_1, request.body);
  message.set(http::field::host, request.server.to_string());
  RETURN_IF_ERROR(send(*socket, message, deadline));
  ASSIGN_OR_RETURN(auto response, receive<false>(*socket, request.max_answer_bytes, deadline));
  if (response.result() != http::status::ok) {
    return error(Code::unavailable, "{} answered {}: {:.200}", request.server, response.result_int(),
                 response.body());
  }
  return std::move(response.body());
}

HttpServer::HttpServer(io::Environment& environment, std::unique_ptr<io::Listener> listener, Handler handler,
                       HttpLogin login)
    : listener_(std::move(listener)),
      handler_(std::move(handler)),
      login_(std::move(login)),
      max_connections_(
          std::min(most_connections, environment.process().descriptor_limit / descriptors_per_connection)),
      queue_(environment, max_connections_, time_per_answer, answers_in_a_burst),
      tasks_(environment) {
  if (!login_.token.empty()) {
    Result<io::TlsContext> tls = io::TlsContext::self_signed();
    if (tls.ok()) {
      tls_ = *std::move(tls);
    } else {
      spdlog::error("the monitoring port offers no TLS: {}", tls.status());
    }
  }
  tasks_.spawn([this] { accept_connections(); });
}

// It never lets the kernel's queue fill, since that serves callers in order of arrival.
void HttpServer::accept_connections() {
  while (!io::is_cancelled()) {
    // Those that were evicted keep their descriptors until their tasks have run.
    if (tasks_.size() > max_connections_ + max_connections_ / 2 + 1) {
      io::sleep_for(1ms).ignore();
      continue;
    }
    // Unbounded: it waits for callers, until it is cancelled.
    Result<std::unique_ptr<io::Socket>> socket = listener_->accept(io::no_deadline);
    if (socket.ok()) {
      tasks_.spawn([this, socket = *std::move(socket)]() mutable { serve(std::move(socket)).ignore(); });
    } else {
      io::sleep_for(100ms).ignore();
    }
  }
}

Status HttpServer::serve(std::unique_ptr<io::Socket> accepted) {
  const io::Deadline deadline = io::after(connection_time_limit);
  FairQueue::Place place(queue_, *accepted);
  char first = 0;
  RETURN_IF_ERROR(accepted->read_exactly({&first, 1}, deadline));
  // A connection that asks nothing costs next to nothing, and must not use up the rate of those that do.
  RETURN_IF_ERROR(place.await_turn(deadline));

  const io::BackgroundScope background;
  std::unique_ptr<io::Socket> socket = std::make_unique<PeekedSocket>(*accepted, first);
  if (tls_ && first == tls_handshake) RETURN_IF_ERROR(tls_->accept(socket, deadline));
  const auto request = receive<true>(*socket, 0, deadline);
  HttpResponse response{.status = 400, .body = "only GET, HEAD and OPTIONS are understood here\n"};
  const http::verb method = request.ok() ? request->method() : http::verb::unknown;
  if (method == http::verb::get || method == http::verb::head || method == http::verb::options) {
    const std::string_view target(request->target().data(), request->target().size());
    const std::string_view path = target.substr(0, target.find('?'));
    response = admits(login_, path, std::string((*request)[http::field::authorization]))
                   ? handler_(path)
                   : HttpResponse{.status = 401, .body = "this needs the token in --monitor-token-file\n"};
  }
  http::response<http::string_body> message(http::int_to_status(response.status), http_1_1,
                                            std::move(response.body));
  message.set(http::field::content_type, response.content_type);
  if (response.status == 401) message.set(http::field::www_authenticate, R"(Basic realm="Spillway")");
  message.set(http::field::cache_control, "no-store");
  RETURN_IF_ERROR(send(*socket, message, deadline, method != http::verb::head));
  return io::end_tls(*socket, deadline);
}

}  // namespace spillway::cluster
