#include "backup/format/label_upgrade.h"

#include "backup/format/fields.h"

namespace spillway::backup {

Result<BackupLabel> decode_earlier_label(Bytes body, uint32_t version) {
  BackupLabel label;
  Decoder in(body);
  const auto read = [&](auto&... field) { (read_field(in, field), ...); };
  read(label.plan, label.position, label.taken_at, label.size_bytes, label.pieces, label.segments);
  if (!in.at_end()) read(label.lineage);  // 0.1.0 had no timelines.
  if (version > 2) read(label.cluster_time, label.keepers, label.cluster_directory);
  RETURN_IF_ERROR(in.finish("label of a backup"));
  return label;
}

}  // namespace spillway::backup
