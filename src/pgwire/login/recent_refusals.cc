#include "pgwire/login/recent_refusals.h"

#include <algorithm>
#include <functional>

namespace spillway::pgwire {
namespace {

size_t hash_of_client(std::string_view host, std::string_view user) {
  const std::hash<std::string_view> hash;
  return hash(host) * 31 + hash(user);
}

}  // namespace

void RecentRefusals::add(std::string_view host, std::string_view user) {
  const Refusal refusal{hash_of_client(host, user), io::now() + lifetime};
  const std::lock_guard lock(mutex_);
  *std::ranges::min_element(refusals_, {}, &Refusal::end) = refusal;
}

bool RecentRefusals::take(std::string_view host, std::string_view user) {
  const auto is_its_own = [hash = hash_of_client(host, user), now = io::now()](const Refusal& refusal) {
    return refusal.client_hash == hash && now < refusal.end;
  };
  const std::lock_guard lock(mutex_);
  auto* const found = std::ranges::find_if(refusals_, is_its_own);
  if (found == refusals_.end()) return false;
  *found = {};
  return true;
}

}  // namespace spillway::pgwire
