// SignedHttp makes requests to one endpoint by libcurl, signed with AWS Signature Version 4. libcurl has its
// own sockets, so it runs on threads of this class. Tasks on any worker may call it.
//   SH1. It talks to no host but the endpoint, or a proxy that the environment names for it. There is no
//        default endpoint, it follows no redirection, and it never asks a machine's metadata service.
//   SH2. The signature covers the body, so what is damaged on its way is refused.
//   SH3. A request ends when it stands still for some seconds, or within a second of its task's cancellation.
#pragma once

#include <map>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "io/real/blocking_calls.h"

namespace spillway::backup {

struct S3Settings {
  std::string endpoint;
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string authority_file;  // If empty, the system's certificates.

  // From the variables that AWS's own tools read.
  static S3Settings from_environment();
  Status check() const;
};

struct HttpRequest {
  const char* method = "GET";
  std::string path;                          // Not yet escaped.
  std::map<std::string, std::string> query;  // Likewise.
  Bytes body;
  // If it is not empty, so many bytes are asked for from `offset` on, and are put here.
  std::span<char> range;
  uint64_t offset = 0;
  io::Duration longest_standstill = std::chrono::seconds(10);
};

struct HttpReply {
  int status = 0;
  std::string body;
  size_t range_bytes = 0;
  std::string etag;

  bool is_success() const { return status / 100 == 2; }
};

class SignedHttp {
 public:
  explicit SignedHttp(S3Settings settings);
  ~SignedHttp();

  const S3Settings& settings() const { return settings_; }
  // Fails only if there is no answer.
  Result<HttpReply> send(const HttpRequest& request);

 private:
  struct Transfer;

  Status perform(Transfer& transfer);
  void* take_handle();

  const S3Settings settings_;
  std::mutex mutex_;
  std::vector<void*> idle_handles_;  // Each keeps its connection.
  io::BlockingCalls threads_;
};

}  // namespace spillway::backup
