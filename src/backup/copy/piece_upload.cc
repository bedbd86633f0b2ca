// Service `backup_in_storage`. A connection carries one order. The store sends `working` every second, and `point`
// whenever it wants its history accepted, until it ends with `done` or `refusal`.
#include "backup/copy/piece_upload.h"

#include <absl/cleanup/cleanup.h>

#include "backup/blobs/bucket_store.h"
#include "backup/format/fields.h"
#include "storage/common/key_sample.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_to_reach_store = 1s;
constexpr io::Duration longest_store_silence = 5s;
// The command may have to write to the bucket before it answers.
constexpr io::Duration longest_command_silence = 30s;
constexpr io::Duration longest_upload = 2min;
constexpr io::Duration patience_with_bucket = 5s;
// Each may have an extent of the base in memory twice.
constexpr size_t uploads_at_once = 3;
constexpr io::ChannelLimits upload_channel_limits{.message_bytes = 1 * MiB};

enum class UploadMessage : io::MessageType { order = 1, accepted, point, working, done, refusal };

struct UploadOrder {
  std::string place;
  PieceDownload piece;
  std::string key_sample;

  static auto fields(auto& o) { return std::tie(o.place, o.piece, o.key_sample); }
};

struct UploadRefusal {
  bool is_name_used = false;
  std::string reason;

  static auto fields(auto& r) { return std::tie(r.is_name_used, r.reason); }
};

Status tell(io::Channel& channel, UploadMessage kind, Bytes payload = {}) {
  return channel.send({io::type_of(kind), payload}, io::after(longest_store_silence));
}

class UploadService {
 public:
  UploadService(io::Environment& environment, ClusterId cluster, io::Address self)
      : environment_(environment), cluster_(cluster), self_(std::move(self)) {}

  Status serve(io::Channel& channel) {
    ASSIGN_OR_RETURN(const io::Message request, channel.receive(io::after(longest_command_silence)));
    ASSIGN_OR_RETURN(const auto order, decode_fields<UploadOrder>(request.payload, "order of a piece"));
    Result<uint64_t> bytes = uint64_t{0};
    io::TaskGroup working(environment_);
    working.spawn([&] { bytes = upload(order, channel); });
    for (const io::Deadline deadline = io::after(longest_upload); !working.join_until(io::after(1s)).ok();) {
      if (io::is_cancelled() || io::now() > deadline)
        return error(Code::timed_out, "the upload was given up");
      RETURN_IF_ERROR(tell(channel, UploadMessage::working));
    }
    if (bytes.ok()) return tell(channel, UploadMessage::done, encode_fields(*bytes));
    return tell(channel, UploadMessage::refusal,
                encode_fields(UploadRefusal{bytes.status().is(Code::already_exists),
                                            std::string(bytes.status().message())}));
  }

 private:
  Result<uint64_t> upload(const UploadOrder& order, io::Channel& channel) {
    ASSIGN_OR_RETURN(const storage::Location location, storage::Location::parse(order.place));
    if (location.bucket.empty() || location.path != order.piece.directory || !order.piece.plan.is_valid() ||
        order.piece.plan.cluster != cluster_)
      return error(Code::invalid_argument, "the order of a piece is malformed");
    const io::MasterKeys keys = io::master_keys_of(environment_);
    RETURN_IF_ERROR(storage::check_key_sample(keys, order.key_sample));  // PU4.
    ASSIGN_OR_RETURN(const auto blobs,
                     BucketStore::open(environment_, location.bucket, patience_with_bucket));

    RETURN_IF_ERROR(room_.acquire(io::after(longest_upload)));
    const absl::Cleanup give_room_back = [this] { room_.release(); };
    storage::Peers links(environment_, cluster_, [&](const log::TimelinePoint& point) {  // PU3.
      RETURN_IF_ERROR(tell(channel, UploadMessage::point, encode_fields(point)));
      return channel.receive(io::after(longest_command_silence)).status();
    });
    return order.piece.run({.blobs = *blobs, .keys = keys, .links = links, .is_new = true}, self_);
  }

  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Address self_;
  io::Semaphore room_{uploads_at_once};
};

}  // namespace

Result<uint64_t> order_upload(io::Environment& environment, const io::Address& store,
                              const std::string& place, const PieceDownload& piece,
                              const storage::Peers::Vet& vet) {
  ASSIGN_OR_RETURN(
      const auto channel,
      io::Channel::connect(environment, store, piece.plan.cluster, io::Service::backup_in_storage,
                           io::after(time_to_reach_store), upload_channel_limits));
  RETURN_IF_ERROR(
      tell(*channel, UploadMessage::order,
           encode_fields(place, piece, storage::make_key_sample(io::master_keys_of(environment)))));
  for (const io::Deadline deadline = io::after(longest_upload); io::now() < deadline;) {
    ASSIGN_OR_RETURN(const io::Message reply, channel->receive(io::after(longest_store_silence)));
    if (reply.type == io::type_of(UploadMessage::done))
      return decode_fields<uint64_t>(reply.payload, "size of a piece");
    if (reply.type == io::type_of(UploadMessage::refusal)) {
      ASSIGN_OR_RETURN(const auto refusal, decode_fields<UploadRefusal>(reply.payload, "refusal of a piece"));
      return error(refusal.is_name_used ? Code::already_exists : Code::not_permitted, "{}", refusal.reason);
    }
    if (reply.type != io::type_of(UploadMessage::point)) continue;
    ASSIGN_OR_RETURN(const auto point,
                     decode_fields<log::TimelinePoint>(reply.payload, "history of a store"));
    RETURN_IF_ERROR(vet(point));
    RETURN_IF_ERROR(tell(*channel, UploadMessage::accepted));
  }
  return error(Code::timed_out, "it has not written the piece in time");
}

void serve_uploads(io::Environment& environment, io::ChannelServer& server, size_t worker, ClusterId cluster,
                   const io::Address& self) {
  // The command has been told of any failure, or has gone away.
  const auto handler = [service = std::make_shared<UploadService>(environment, cluster, self)](
                           io::Channel& channel) { service->serve(channel).ignore(); };
  server.serve_on(worker, io::Service::backup_in_storage, handler, upload_channel_limits);
}

}  // namespace spillway::backup
