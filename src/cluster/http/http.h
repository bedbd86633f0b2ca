// Just enough HTTP/1.1 for etcd's gateway and the nodes' monitoring pages: Boost.Beast over our
// own sockets, one request to a connection.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "cluster/http/fair_queue.h"
#include "io/environment.h"
#include "io/tls.h"

namespace spillway::cluster {

struct HttpRequest {
  io::Address server;
  std::string target;
  std::string body;  // With one it is a POST, else a GET.
  const io::TlsContext* tls = nullptr;
  size_t max_answer_bytes = 8 * MiB;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// The body of the answer. Any status but 200 is an error.
Result<std::string> fetch(io::Environment& environment, const HttpRequest& request, io::Deadline deadline);

// A request bears the token as `Authorization: Bearer`, or as the password of any user, as a browser sends it.
struct HttpLogin {
  std::string token;  // Empty if none is needed.
  std::vector<std::string> open_paths;
};

// Answers GET requests, on the worker that made it. It does so in the background, and at a bounded rate, so
// that a flood of requests takes little from the node. An address that floods it crowds out only itself.
// With a token it also speaks TLS, on the same port, to a caller who begins with that.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(std::string_view path)>;

  HttpServer(io::Environment& environment, std::unique_ptr<io::Listener> listener, Handler handler,
             HttpLogin login = {});

 private:
  void accept_connections();
  Status serve(std::unique_ptr<io::Socket> socket);

  const std::unique_ptr<io::Listener> listener_;
  const Handler handler_;
  const HttpLogin login_;
  const size_t max_connections_;
  std::optional<io::TlsContext> tls_;
  FairQueue queue_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
