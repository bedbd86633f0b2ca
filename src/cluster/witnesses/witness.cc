#include "cluster/witnesses/witness.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "cluster/registry/etcd.h"
#include "storage/common/small_file.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

// A request is the digest of what the caller has last read, and then the new head, if any.
enum class Kind : uint8_t { request = 1, held, unchanged };

constexpr io::ChannelLimits limits{.message_bytes = 2 * sql::Head::max_bytes};
constexpr io::Duration time_to_answer = 2s;
constexpr io::Duration longest_silence = 30s;

class NodeClient final : public WitnessClient {
 public:
  NodeClient(io::Environment& environment, ClusterId cluster, io::Address node, io::Service service)
      : environment_(environment), cluster_(cluster), node_(std::move(node)), service_(service) {}

  Result<std::string> exchange(Bytes head) override {
    std::unique_ptr<io::Channel> channel = std::move(channel_);  // A failure closes it.
    if (!channel) {
      ASSIGN_OR_RETURN(channel, io::Channel::connect(environment_, node_, cluster_, service_,
                                                     io::after(time_to_answer), limits));
    }
    std::string request;
    Encoder(request).put(io::sha256(held_)).put_raw(head);
    const io::Deadline deadline = io::after(time_to_answer);
    RETURN_IF_ERROR(channel->send({io::type_of(Kind::request), request}, deadline));
    ASSIGN_OR_RETURN(const io::Message answer, channel->receive(deadline));
    if (answer.type == io::type_of(Kind::held)) held_ = answer.payload;
    channel_ = std::move(channel);
    return held_;
  }

 private:
  io::Environment& environment_;
  const ClusterId cluster_;
  const io::Address node_;
  const io::Service service_;
  std::unique_ptr<io::Channel> channel_;
  std::string held_;
};

class EtcdClient final : public WitnessClient {
 public:
  EtcdClient(io::Environment& environment, ClusterId cluster, std::vector<io::Address> endpoints)
      : etcd_(environment, std::move(endpoints)), key_(fmt::format("/spillway/{:016x}/head", raw(cluster))) {}

  Result<std::string> exchange(Bytes head) override {
    if (!head.empty()) RETURN_IF_ERROR(etcd_.put_if_unchanged(key_, to_base64(head), revision_).status());
    ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(key_));
    revision_ = entry ? entry->revision : Revision{};
    std::string held;
    if (entry && entry->value.size() <= limits.message_bytes) absl::Base64Unescape(entry->value, &held);
    return held;
  }

 private:
  Etcd etcd_;
  const std::string key_;
  Revision revision_{};
};

}  // namespace

std::optional<sql::Head> head_in(Bytes held) {
  Result<std::optional<sql::Head>> head = sql::Head::parse(held);
  return head.ok() ? *std::move(head) : std::nullopt;
}

std::string path_of_head(const std::string& node_directory) { return node_directory + "/head"; }

std::unique_ptr<WitnessClient> WitnessClient::of_node(io::Environment& environment, ClusterId cluster,
                                                      const io::Address& node, io::Service service) {
  return std::make_unique<NodeClient>(environment, cluster, node, service);
}

std::unique_ptr<WitnessClient> WitnessClient::of_etcd(io::Environment& environment, ClusterId cluster,
                                                      std::vector<io::Address> endpoints) {
  return std::make_unique<EtcdClient>(environment, cluster, std::move(endpoints));
}

std::shared_ptr<Witness> Witness::serve(io::Environment& environment, const std::string& directory,
                                        io::ChannelServer& server, io::Service service) {
  std::shared_ptr<Witness> witness(new Witness(environment.disk(), path_of_head(directory)));
  // One that cannot be read is as good as lost, and the primary brings another.
  Result<std::string> saved = environment.disk().read_file(witness->path_);
  if (saved.ok() && saved->size() <= sql::Head::max_bytes) witness->head_ = *std::move(saved);
  const auto answer_all = [witness](io::Channel& channel) {
    while (witness->answer(channel).ok()) {
    }
  };
  server.serve_on(io::worker_index(), service, answer_all, limits);
  return witness;
}

Status Witness::check_file() {
  // The first look holds up no write.
  const std::string expected = head_;
  const Result<std::string> found = disk_.read_file(path_);
  if (expected.empty() || is_saving_ || head_ != expected || (found.ok() && *found == expected)) return {};
  is_saving_ = true;
  Status checked = storage::check_and_repair_file(disk_, path_, expected);
  is_saving_ = false;
  return checked;
}

Status Witness::answer(io::Channel& channel) {
  ASSIGN_OR_RETURN(const io::Message request, channel.receive(io::after(longest_silence)));
  Decoder decoder(request.payload);
  const auto last_read = decoder.get<io::Digest>();
  const Bytes head = decoder.rest();
  if (!head.empty()) RETURN_IF_ERROR(channel.require(io::Right::use_witness));
  // A disk that hangs holds up one caller, and the others are told that nothing has changed.
  if (!head.empty() && head.size() <= sql::Head::max_bytes && !is_saving_ && last_read == io::sha256(head_)) {
    is_saving_ = true;
    const Status saved = disk_.replace_file(path_, head);
    is_saving_ = false;
    if (saved.ok()) {
      head_ = head;
    } else if (!io::is_cancelled() && complaints_.allows()) {
      spdlog::warn("cannot save the signed head of users and orders: {}", saved);
    }
  }
  const io::Message reply = last_read == io::sha256(head_) ? io::Message{io::type_of(Kind::unchanged)}
                                                           : io::Message{io::type_of(Kind::held), head_};
  return channel.try_send(reply) ? Status() : Status(Code::unavailable, "the caller does not read");
}

}  // namespace spillway::cluster
