// The messages of pgoutput's first protocol, after their first byte. The readers fail with 08P01 on a malformed one.
#pragma once

#include <vector>

#include "sql/replication/source_tables.h"
#include "sql/session/parameters.h"

namespace spillway::sql {

struct BeginMessage {
  static BeginMessage read(Bytes body);

  SourcePosition commit;  // Where its commit record begins.
  int64_t time;
};

struct CommitMessage {
  static CommitMessage read(Bytes body);

  SourcePosition end;
};

struct RelationMessage {
  static RelationMessage read(Bytes body);

  SourceTable table;
  bool has_full_identity;
};

struct TruncateMessage {
  static TruncateMessage read(Bytes body);

  std::vector<uint32_t> tables;
  bool restarts_identity;
};

struct TupleField {
  enum class Kind : char { null = 'n', unchanged = 'u', text = 't' };

  RawParameter parameter() const { return {kind == Kind::text ? std::optional(text) : std::nullopt}; }

  Kind kind;
  Bytes text;
};

// An insert, an update or a delete. It points into the message, and keeps its memory for the next.
struct RowMessage {
  void read(char its_action, Bytes body);

  char action = 0;
  uint32_t table = 0;
  std::vector<TupleField> old_row;  // Empty for an insert, and for an update that leaves the identity alone.
  std::vector<TupleField> new_row;
};

}  // namespace spillway::sql
