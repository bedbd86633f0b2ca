#include "log/protocol/membership.h"

#include <set>
#include <tuple>

namespace spillway::log {
namespace {

bool is_valid_set(const Members& members) {
  return members.size() <= max_voters && std::set(members.begin(), members.end()).size() == members.size();
}

}  // namespace

bool Membership::is_valid() const {
  return is_valid_set(voters) && is_valid_set(incoming) && (!voters.empty() || incoming.empty());
}

bool Membership::is_newer_than(const Membership& other) const {
  if (voters.empty() || other.voters.empty()) return !voters.empty();
  return std::tie(epoch, version) > std::tie(other.epoch, other.version);
}

Members Membership::everyone() const {
  Members members = voters;
  for (const io::Address& node : incoming) {
    if (!includes(voters, node)) members.push_back(node);
  }
  return members;
}

}  // namespace spillway::log
