// How pages go to a memory node straight from a node that has them: a page store, or another memory
// node (R13). docs/internals/refill.md tells the whole exchange. Decoders accept any bytes.
//
//   primary --order--> source --page, page, ..., end_of_batch--> memory node
//   primary <-report-- source <------------receipt-------------- memory node
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "io/channel/channel.h"

namespace spillway::page {

enum class TransferMessage : io::MessageType {
  // Of Service::transfer_from_store and Service::transfer_from_memory.
  order = 1,  // A TransferOrder.
  report,     // Empty if the order was carried out, or else the reason why not.
  // Of Service::delivery.
  page,          // A Delivery, with the page's image as the attachment.
  end_of_batch,  // Empty.
  receipt,       // Empty. The node has dealt with everything before it.
};

inline constexpr io::ChannelLimits transfer_channel_limits{.message_bytes = 32 * KiB,
                                                           .send_queue_bytes = 128 * KiB};

// The primary's permission for one batch of pages. It is random, and the primary tells it only to the
// source and the destination. A memory node takes no page without it, so neither a stranger nor a
// source that has been taken over can replace what a node holds (R12).
enum class Ticket : uint64_t {};

// The log that a source's pages were made from, as the timeline and the position of a log::TimelinePoint. In
// another history the same version is another page, and neither its checksum nor the ticket tells (R23).
struct Origin {
  uint64_t timeline = 0;
  Lsn position{};
};

struct Delivery {
  Ticket ticket{};
  Origin origin;
};

struct WantedPage {
  PageId id;
  Lsn at_least;  // A durable version. The source sends its latest.
};

struct TransferOrder {
  static constexpr size_t max_pages = 32;
  // A source that has not read a page by then leaves it out.
  static constexpr io::Duration time_to_read = std::chrono::seconds(2);
  static constexpr io::Duration time_to_deliver = std::chrono::seconds(1);

  Ticket ticket{};
  io::Address destination;
  std::vector<WantedPage> pages;  // With none, the source only shows that it can reach the destination.

  std::string encode() const;
  static Result<TransferOrder> decode(Bytes bytes);
};

// The primary's side: gives an order, and waits for the report.
Status give_order(io::Channel& source, const TransferOrder& order);

}  // namespace spillway::page
