// The two stored forms of a value that is not simply in its row (stored_format.h).
//   A chunked value lies wholly in chunks.
//   A parted value has a body, and parts that were cut out of that (spillway/value_parts.h). Each part may be
//   compressed. Each piece lies in the row if there is room, and otherwise in chunks of its own. The row
//   holds a header, one for each part, and then the pieces that it has room for, the body first.
//   LV1. A part's chunks are named by its number, so no change to one piece moves the chunks of another.
//   LV2. The row changes whenever one of its chunks does.
//   LV3. A stored value may have been forged. None leads outside its bytes, or to a value beyond the limit.
//   LV4. The row of a parted value ends with a checksum for each piece in chunks, which only a repair
//        compares. A piece has none if 0.3.0 or earlier wrote it, or if the key and the headers fill the row.
//   LV5. The chunks of a piece that has a checksum say so in their tag. So a row without one shows that it
//        has missed the change which wrote them.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <forward_list>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "spillway/value_parts.h"
#include "txn/common/stored_format.h"

namespace spillway::txn {

// So many bytes, in the chunks from that index on.
struct ChunkRun {
  size_t first_index;
  size_t bytes;
};
using ChunkRuns = absl::InlinedVector<ChunkRun, 2>;

ChunkRuns chunk_runs_of(Bytes stored_value, PartSet unwanted = 0);
size_t size_of_long_value(Bytes stored_value);

// Turns a long stored value into the value. False if a chunk is missing, or the pieces do not fit together.
using ReadChunk = absl::FunctionRef<Result<bool>(Bytes chunk_key, std::string& stored_chunk)>;
Result<bool> unpack_long_value(Bytes key, std::string& value, PartSet unwanted, ReadChunk read_chunk);

// For a row that may have missed a change which its chunks have had. False if that shows (LV4, LV5).
Result<bool> are_chunks_of_one_version(Bytes key, Bytes stored_value, ReadChunk read_chunk);
// If so, a change that 0.3.0 made would not show.
bool lacks_a_checksum(Bytes stored_value);

// Shorter values gain too little for the time that every reader would pay (journal/long-columns.md).
inline constexpr size_t least_compressed_value_bytes = 2000;

struct PackedValue {
  struct Piece {
    size_t first_index;
    Bytes bytes;
    Tag tag = Tag::whole;  // Of its chunks.
  };

  std::string stored_value;
  std::vector<Piece>
      new_pieces;  // For chunks. They point into the arguments of pack_value(), or into `buffers`.
  std::forward_list<std::string> buffers;
};

// Nothing if the value is best stored as it is. `old_value` is the stored value that it replaces, if that is
// long.
Result<std::optional<PackedValue>> pack_value(Bytes key, Bytes value, const ValueLayout* layout,
                                              Bytes old_value, PartSet unchanged);

}  // namespace spillway::txn
