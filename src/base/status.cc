#include "base/status.h"

#include "base/check.h"

namespace spillway {

std::string_view to_string(Code code) {
  switch (code) {
    case Code::ok:
      return "ok";
    case Code::cancelled:
      return "cancelled";
    case Code::timed_out:
      return "timed out";
    case Code::invalid_argument:
      return "invalid argument";
    case Code::not_found:
      return "not found";
    case Code::already_exists:
      return "already exists";
    case Code::not_permitted:
      return "not permitted";
    case Code::corrupt:
      return "corrupt";
    case Code::io_error:
      return "I/O error";
    case Code::disk_full:
      return "disk full";
    case Code::unavailable:
      return "unavailable";
    case Code::overloaded:
      return "overloaded";
    case Code::too_large:
      return "too large";
    case Code::fenced:
      return "fenced";
    case Code::outcome_unknown:
      return "outcome unknown";
    case Code::conflict:
      return "conflict";
    case Code::deadlock:
      return "deadlock";
    case Code::lock_unavailable:
      return "lock unavailable";
    case Code::snapshot_too_old:
      return "snapshot too old";
    case Code::read_only:
      return "read only";
  }
  return "unknown code";
}

Status::Status(Code code, std::string message)
    : error_(std::make_unique<Error>(Error{code, std::move(message)})) {
  CHECK(code != Code::ok);
}

std::string Status::to_string() const {
  return ok() ? "ok" : fmt::format("{}: {}", spillway::to_string(code()), message());
}

Status Status::with_context(std::string_view context) const {
  return ok() ? Status() : error(code(), "{}: {}", context, message());
}

}  // namespace spillway
