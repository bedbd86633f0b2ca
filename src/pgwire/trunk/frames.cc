// A frame is a byte for its kind, and then its fields in their order (fields.h).
#include "pgwire/trunk/frames.h"

#include "pgwire/trunk/fields.h"

namespace spillway::pgwire::trunk {
namespace {

template <typename Frame>
void put_frame(std::string& batch, const Frame& frame) {
  batch += static_cast<char>(frame.index());
  std::visit([&](const auto& content) { put_field(batch, content); }, frame);
}

template <typename Frame, size_t candidate = 0>
std::optional<Frame> take_frame_of_kind(size_t kind, Decoder& batch) {
  if constexpr (candidate == std::variant_size_v<Frame>) {
    return std::nullopt;
  } else {
    if (kind != candidate) return take_frame_of_kind<Frame, candidate + 1>(kind, batch);
    std::variant_alternative_t<candidate, Frame> content;
    get_field(batch, content);
    return batch.ok() ? std::optional<Frame>(content) : std::nullopt;
  }
}

}  // namespace

void put_gateway_frame(std::string& batch, const GatewayFrame& frame) { put_frame(batch, frame); }

void put_primary_frame(std::string& batch, const PrimaryFrame& frame) { put_frame(batch, frame); }

std::optional<GatewayFrame> take_gateway_frame(Decoder& batch) {
  return take_frame_of_kind<GatewayFrame>(batch.get<uint8_t>(), batch);
}

std::optional<PrimaryFrame> take_primary_frame(Decoder& batch) {
  return take_frame_of_kind<PrimaryFrame>(batch.get<uint8_t>(), batch);
}

}  // namespace spillway::pgwire::trunk
