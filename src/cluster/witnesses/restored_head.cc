#include "cluster/witnesses/restored_head.h"

#include "base/codec.h"

namespace spillway::cluster {
namespace {

constexpr Bytes magic = "spillway restored head";

}  // namespace

std::string RestoredHead::encode() const {
  std::string text;
  Encoder(text).put_raw(magic).put_sized(head).put_sized(later_signer);
  return text;
}

std::optional<RestoredHead> RestoredHead::decode(Bytes held) {
  Decoder decoder(held);
  if (decoder.get_raw(magic.size()) != magic) return std::nullopt;
  RestoredHead restored{std::string(decoder.get_sized()), std::string(decoder.get_sized())};
  return decoder.ok() && decoder.at_end() ? std::optional(std::move(restored)) : std::nullopt;
}

}  // namespace spillway::cluster
