// The kinds of redo record, and of the edits within one.
//   RK1. Whoever needs to know something about a kind asks a function here, or uses a switch without
//        a default. So a new kind does not compile until every such place has said what it means there.
#pragma once

#include <cstdint>

#include "base/check.h"

namespace spillway::page {

enum class RecordKind : uint8_t {
  format = 1,  // Ancestry, then the page's whole content.
  change,      // Edits, in the order of their keys.
  truncate,    // A new upper fence.
  free,        // Nothing. The page is unused, and every tier may forget it.
};

enum class EditKind : uint8_t {
  insert = 1,
  erase,
  patch,
  // An insert and an erase whose writer has not seen the leaf. They apply whatever it holds for the key, so
  // an index with a stray entry, or a missing one, does not lose the whole page to quarantine.
  ensure_present,
  ensure_absent,
};

// RK1. With `if (kind != change) continue;`, a snapshot would skip a new kind of change in silence, and
// so see rows from its future.
bool operator==(RecordKind, RecordKind) = delete;
bool operator!=(RecordKind, RecordKind) = delete;
bool operator==(EditKind, EditKind) = delete;
bool operator!=(EditKind, EditKind) = delete;

// For a kind that was read from a disk or a peer. The functions below take only kinds that have passed.
inline bool is_known(RecordKind kind) {
  switch (kind) {
    case RecordKind::format:
    case RecordKind::change:
    case RecordKind::truncate:
    case RecordKind::free:
      return true;
  }
  return false;
}

// Whether the record needs no earlier version of its page.
inline bool replaces_page(RecordKind kind) {
  switch (kind) {
    case RecordKind::format:
    case RecordKind::free:
      return true;
    case RecordKind::change:
    case RecordKind::truncate:
      return false;
  }
  UNREACHABLE();
}

// Whether the payload is a series of edits. No other record changes what a key holds: it only moves keys.
inline bool holds_edits(RecordKind kind) {
  switch (kind) {
    case RecordKind::change:
      return true;
    case RecordKind::format:
    case RecordKind::truncate:
    case RecordKind::free:
      return false;
  }
  UNREACHABLE();
}

// Whether the page is unused after the record, until a format gives it a new use.
inline bool frees_page(RecordKind kind) {
  switch (kind) {
    case RecordKind::free:
      return true;
    case RecordKind::format:
    case RecordKind::change:
    case RecordKind::truncate:
      return false;
  }
  UNREACHABLE();
}

// What an edit does to its key. It is also what its encoding holds.
struct EditShape {
  bool key_existed;
  bool key_remains;

  bool is_patch() const { return key_existed && key_remains; }
  bool is_known() const { return key_existed || key_remains; }
};

inline EditShape shape_of(EditKind kind) {
  switch (kind) {
    case EditKind::insert:
    case EditKind::ensure_present:
      return {.key_existed = false, .key_remains = true};
    case EditKind::erase:
    case EditKind::ensure_absent:
      return {.key_existed = true, .key_remains = false};
    case EditKind::patch:
      return {.key_existed = true, .key_remains = true};
  }
  return {.key_existed = false, .key_remains = false};
}

}  // namespace spillway::page
