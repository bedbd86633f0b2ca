// A head is stored as:
//
//   Bytes        Field
//   13 + 1       spillway head, and the version, which is 1
//   4 + 32       The length of the signer's public key, and that key. Without a secret the length is 0
//   8 + 8        The counter: a generation, to which a primary adds its epoch when it first signs, and a
//                sequence number
//   24           The point: history, timeline and position
//   2 + 33 each  The buckets that have rows: the number of each, and the SHA-256 of its keys and values in
//                order
//   64           An Ed25519 signature over all of the above
//
// A row's bucket is the first byte of the SHA-256 of its key. Only a bucket that does not match is ignored,
// and later heads keep its true digest until one of its rows is changed.
//
//   Where                                                What
//   The first tree, h and the counter                    The head. Older ones are erased in the background
//   The first tree, x and a row's key                    A mark that the row is ignored, and left out of its
//                                                        bucket's digest
//   head in a node's directory, and                      A witness's copy
//   /spillway/CLUSTER/head in etcd
#include "sql/catalog/head.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/formats.h"

namespace spillway::sql {
namespace {

constexpr Bytes magic = "spillway head";
constexpr uint8_t format_version = formats::signed_head.version;

}  // namespace

std::string Head::signer_for(const std::optional<io::Keyring>& keyring) {
  return keyring ? std::string(bytes_of(keyring->signing_key())) : "";
}

std::string Head::sign(const std::optional<io::Keyring>& keyring) const {
  std::string text;
  Encoder encoder(text);
  encoder.put_raw(magic).put(format_version).put_sized(signer_for(keyring));
  encoder.put(counter.generation).put(counter.sequence);
  encoder.put(point.history).put(point.timeline).put(point.position);
  encoder.put(static_cast<uint16_t>(digests.size()));
  for (const auto& [bucket, digest] : digests) encoder.put(bucket).put(digest);
  if (keyring) text += keyring->sign(text);
  CHECK(text.size() <= max_bytes);
  return text;
}

Result<std::optional<Head>> Head::parse(Bytes text) {
  Decoder decoder(text);
  if (decoder.get_raw(magic.size()) != magic) return std::optional<Head>();
  if (const auto version = decoder.get<uint8_t>(); version > format_version) {
    return error(Code::invalid_argument,
                 "the signed head of users and orders has format {}, and this version reads only format {}",
                 version, format_version);
  }
  Head head{.signer = std::string(decoder.get_sized())};
  head.counter = {decoder.get<uint64_t>(), decoder.get<uint64_t>()};
  head.point = {decoder.get<log::TimelineId>(), decoder.get<log::TimelineId>(), decoder.get<Lsn>()};
  for (auto left = decoder.get<uint16_t>(); left > 0 && decoder.ok(); --left) {
    const auto bucket = decoder.get<BucketId>();
    head.digests[bucket] = decoder.get<io::Digest>();
  }
  const Bytes signature = decoder.rest();
  const bool is_signed =
      head.signer.empty()
          ? signature.empty()
          : head.signer.size() == sizeof(io::PublicKey) &&
                io::SigningKey::verify(load<io::PublicKey>(head.signer.data()),
                                       text.substr(0, text.size() - signature.size()), signature);
  return decoder.ok() && is_signed ? std::optional(std::move(head)) : std::nullopt;
}

// What lies before the oldest timeline that the log remembers has not been abandoned.
bool Head::is_in(const log::Lineage& lineage) const {
  return lineage.includes(point) ||
         (point.history == lineage.history && point.position <= lineage.timelines.front().start);
}

}  // namespace spillway::sql
