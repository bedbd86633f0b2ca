// CHECK stops the process on a broken invariant of our own, in every build. Nothing that a peer, a
// client or a disk can cause may reach one.
#pragma once

#include <string_view>

#include "spillway/status.h"

namespace spillway {

[[noreturn, gnu::cold]] void check_failed(const char* file, int line, std::string_view what);

}  // namespace spillway

#define CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::spillway::check_failed(__FILE__, __LINE__, #condition))

#define CHECK_OK(expression)                                                          \
  do {                                                                                \
    if (const ::spillway::Status checked_status = (expression); !checked_status.ok()) \
      ::spillway::check_failed(__FILE__, __LINE__, checked_status.to_string());       \
  } while (false)

#define UNREACHABLE() ::spillway::check_failed(__FILE__, __LINE__, "unreachable")
