#include "gateway/gateway.h"

namespace spillway::gateway {

struct Gateway::Parts {};

Result<std::unique_ptr<Gateway>> Gateway::start(io::Environment& /*environment*/, Options /*options*/) {
  return error(Code::unavailable, "this build cannot run a gateway yet");
}

Gateway::~Gateway() = default;
void Gateway::drain() {}
io::Address Gateway::address() const { return {}; }
bool Gateway::has_primary() const { return false; }
std::string Gateway::trouble() const { return ""; }
void Gateway::report(MetricsVisitor& /*visitor*/) const {}

}  // namespace spillway::gateway
