// The messages of the page service. protocol.cc describes the exchanges. Every request
// begins with a number of the caller's choice, and so does every reply to it. Replies come in any order.
#pragma once

#include <cstdint>

#include "base/codec.h"
#include "base/ids.h"
#include "io/channel/channel.h"
#include "log/protocol/lineage.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

enum class MessageKind : io::MessageType {
  // From a primary.
  read_page = 1,  // PageRequest, for exactly that version; answered by `page`.
  read_versions,  // VersionsRequest; answered by `data`.
  // From another page store. A primary that repairs a tree sends the first too.
  read_latest_page,  // PageRequest, for that version or a later one; answered by `page`.
  read_placement,    // ExtentRequest without an extent; answered by `data`.
  list_extents,      // ExtentRequest without an extent; answered by `data`.
  copy_extent,       // ExtentRequest; answered by a `page` for each, and an empty `data`.
  list_versions,     // ExtentRequest; answered by `data`, which has the version of each page, freed or not.
  // From a backup, or from `verify`.
  copy_changes = 32,  // ChangesRequest; answered by the versions as `data`, and then like copy_extent.
  digest_extent,      // ExtentRequest; answered by `data`, which has a PageDigest for each page.
  // From a primary, for `verify`.
  read_outlines,  // OutlinesRequest; answered by `data`, which has a LeafOutline for each page.
  // From `verify`.
  check_files,  // Empty; answered by an empty `data` if the manifests and any control file are whole.
  // From anybody, first on a connection.
  read_point,  // Empty; answered by an empty `data`.
  // From a primary.
  exchange_doubts,  // DoubtReceipt; answered by `data`, which has the oldest doubts.

  // After the number, these two have the TimelinePoint of the store's pages (LI3).
  page = 64,  // With the image as the attachment.
  data,       // With the answer after the point.
  refusal,    // With a Code and a text after the number. It may take the place of any reply.
};

enum class RequestId : uint64_t {};

// A store that has doubts sends an empty `data` with this number before each answer to read_page or
// read_versions. The primary asks one of those every second.
inline constexpr RequestId news_of_doubts{UINT64_MAX - 1};

struct PageRequest {
  PageId page;
  Lsn version;
};

struct VersionsRequest {
  static constexpr uint64_t max_count = 64 * 1024;

  PageId first;
  uint64_t count;
  Lsn position;
};

struct OutlinesRequest {
  static constexpr uint64_t max_count = 2048;

  PageId first;
  uint64_t count;
  Lsn position;
};

enum class Haste : uint64_t {
  none,
  urgent,  // For a store that is counted on as one of the three copies.
};

struct ExtentRequest {
  ExtentId extent;
  Lsn position;
  Haste haste;
  Lsn since;  // For a copy: only the pages with this version or a later one are sent.
};

struct ChangesRequest {
  ExtentId extent;
  Lsn position;
  Lsn since;  // Only the pages with this version or a later one are sent.
};

// Two copies of a page that have the same version must have the same image.
struct PageDigest {
  Lsn version;
  uint16_t slot;
  uint16_t is_quarantined;
  uint32_t checksum;
};

inline constexpr io::ChannelLimits page_channel_limits{.message_bytes = 4 * MiB, .send_queue_bytes = 2 * MiB};

// A reply, taken apart. It points into the message.
struct Reply {
  RequestId id{};
  MessageKind kind{};
  log::TimelinePoint point;  // It covers the content. That of a refusal is in every log.
  Bytes content;             // The image, or the data.
  Status refusal;            // Success, unless it is one.

  static Result<Reply> parse(const io::Message& message);
};

// Nothing else may be under way on the channel.
Result<log::TimelinePoint> ask_for_point(io::Channel& channel, io::Deadline deadline);

std::string encode_request(RequestId id, Bytes request);
Status send_page(io::Channel& channel, RequestId id, log::TimelinePoint point, Bytes image,
                 io::Deadline deadline);
Status send_data(io::Channel& channel, RequestId id, log::TimelinePoint point, Bytes data,
                 io::Deadline deadline);
Status send_refusal(io::Channel& channel, RequestId id, const Status& reason, io::Deadline deadline);

}  // namespace spillway::storage
