// Each kind of number has its own type, so that swapping two of them fails to compile.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <type_traits>

namespace spillway {

// Random, made when a cluster is created. Messages and files from another cluster are refused.
enum class ClusterId : uint64_t {};

// Rises whenever a new writer takes over the log.
enum class Epoch : uint64_t {};

// Dense, counted from zero.
enum class PageId : uint64_t {};

// A B+tree, named by the number of its root page, which never moves.
enum class RootId : uint32_t {};

// An offset in the log. A redo record's LSN is the offset of its first byte, which lies strictly
// inside its group. A position (the end, the durable end, a snapshot) lies between two groups. So
// `record < position` says that the record's whole group precedes the position. Zero is no record.
enum class Lsn : uint64_t {};

template <typename Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

constexpr Lsn operator+(Lsn lsn, uint64_t bytes) { return Lsn{raw(lsn) + bytes}; }
constexpr Lsn& operator+=(Lsn& lsn, uint64_t bytes) { return lsn = lsn + bytes; }
constexpr uint64_t operator-(Lsn later, Lsn earlier) { return raw(later) - raw(earlier); }
// Stops at the beginning of the log.
constexpr Lsn back_from(Lsn lsn, uint64_t bytes) { return Lsn{raw(lsn) > bytes ? raw(lsn) - bytes : 0}; }
constexpr PageId operator+(PageId id, uint64_t pages) { return PageId{raw(id) + pages}; }
constexpr Epoch next(Epoch epoch) { return Epoch{raw(epoch) + 1}; }

inline constexpr RootId no_root{0};  // Page zero belongs to the allocator.
inline constexpr Lsn no_lsn{0};
inline constexpr Lsn max_lsn{UINT64_MAX};

// Lets fmt and spdlog print the ids.
constexpr auto format_as(ClusterId id) { return raw(id); }
constexpr auto format_as(Epoch epoch) { return raw(epoch); }
constexpr auto format_as(PageId id) { return raw(id); }
constexpr auto format_as(RootId id) { return raw(id); }
constexpr auto format_as(Lsn lsn) { return raw(lsn); }

}  // namespace spillway
