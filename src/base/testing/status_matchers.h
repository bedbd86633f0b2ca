// Assertions that print the error when a Status or a Result is not what a test expects.
#pragma once

#include <gtest/gtest.h>

#include <ostream>

#include "base/check.h"
#include "base/status.h"

namespace spillway {

inline void PrintTo(Code code, std::ostream* out) { *out << to_string(code); }

inline Status status_of(const Status& status) { return status; }

template <typename T>
Status status_of(const Result<T>& result) {
  return result.status();
}

// The value of a Result that a test cannot go on without.
template <typename T>
T must(Result<T> result) {
  CHECK_OK(result.status());
  return *std::move(result);
}

}  // namespace spillway

#define EXPECT_OK(expression) EXPECT_EQ(::spillway::status_of(expression).to_string(), "ok")
#define ASSERT_OK(expression) ASSERT_EQ(::spillway::status_of(expression).to_string(), "ok")
#define EXPECT_CODE(expression, expected) EXPECT_EQ(::spillway::status_of(expression).code(), expected)
