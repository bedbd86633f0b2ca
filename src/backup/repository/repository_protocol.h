// The messages to a backup server. Each request is a call of Repository, and holds its arguments in order.
// The reply holds its result, or is a refusal. A connection carries one call.
#pragma once

#include "backup/format/fields.h"
#include "io/channel/channel.h"

namespace spillway::backup {

enum class RepositoryMessage : io::MessageType {
  list = 1,
  read,
  read_pages,
  read_redo,
  read_archive,
  append_to_archive,
  sync_archive,
  advance_part,
  seal_part,
  check_shard,
  set_expiry_mark,
  remove_part,
  remove_from_archive,
  is_link,
  list_whole_files,
  commit_part,
  add_record,
  resolve_links,
  birth_of,
  master_key_id,

  result = 64,
  refusal,  // A Code and a text.
  working,  // Empty. It is sent every second until the reply, so a slow call can be told from a dead server.
};

// Whether the reply may be as large as a file.
inline bool is_bulk_read(RepositoryMessage kind) {
  return kind == RepositoryMessage::read_pages || kind == RepositoryMessage::read_redo ||
         kind == RepositoryMessage::read_archive;
}

// A backup outlives its cluster, and is restored into one with another id. So a backup server belongs to a
// master secret and not to one cluster, and this id stands in the handshake.
inline constexpr ClusterId any_cluster{UINT64_MAX};

// The largest is the excerpt of a whole file of the archive, in which each record has gained its LSN.
inline constexpr io::ChannelLimits repository_channel_limits{.message_bytes = 160 * MiB};

}  // namespace spillway::backup
