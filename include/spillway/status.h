// Status and Result report what the world did wrong: a dead node, a bad checksum, a duplicate key.
// What we did wrong is a CHECK instead.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

namespace spillway {

enum class Code : uint8_t {
  ok,
  cancelled,
  timed_out,
  invalid_argument,  // Also a malformed, oversized or foreign message or file.
  not_found,
  already_exists,
  not_permitted,
  corrupt,
  io_error,
  disk_full,
  unavailable,      // A node or a majority cannot be reached, or cannot answer yet.
  overloaded,       // Refused before anything changed; trying again later is safe.
  too_large,        // Over a documented bound.
  fenced,           // A newer primary has taken over.
  outcome_unknown,  // The commit may or may not survive.
  conflict,         // The transaction cannot be serialised.
  deadlock,
  lock_unavailable,
  snapshot_too_old,
  read_only,
};

std::string_view to_string(Code code);

// Success is a null pointer, so returning it costs nothing.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Code code, std::string message);
  Status(const Status& other) : error_(other.error_ ? std::make_unique<Error>(*other.error_) : nullptr) {}
  Status& operator=(const Status& other) { return *this = Status(other); }
  Status(Status&&) noexcept = default;
  Status& operator=(Status&&) noexcept = default;
  ~Status() = default;

  bool ok() const { return error_ == nullptr; }
  Code code() const { return error_ ? error_->code : Code::ok; }
  bool is(Code wanted) const { return code() == wanted; }
  std::string_view message() const { return error_ ? error_->message : std::string_view(); }
  std::string to_string() const;

  // The same error, saying what was being done. Success stays success.
  Status with_context(std::string_view context) const;

  // Says that dropping the error is meant.
  void ignore() const {}

 private:
  struct Error {
    Code code;
    std::string message;
  };
  std::unique_ptr<Error> error_;
};

// A value, or the reason why there is none.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(Status status) : status_(std::move(status)) {
    if (status_.ok()) __builtin_trap();
  }
  template <typename U = T>
    requires std::is_convertible_v<U, T> && (!std::is_same_v<std::remove_cvref_t<U>, Status>) &&
             (!std::is_same_v<std::remove_cvref_t<U>, Result>)
  Result(U&& value) : value_(std::in_place, std::forward<U>(value)) {}

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }

  T& operator*() & { return value_.value(); }
  const T& operator*() const& { return value_.value(); }
  T&& operator*() && { return std::move(value_).value(); }
  T* operator->() { return &value_.value(); }
  const T* operator->() const { return &value_.value(); }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace spillway
