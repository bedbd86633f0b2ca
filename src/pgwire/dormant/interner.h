// Interner lets those who have equal values hold one copy. It belongs to one worker, and must outlive the copies.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>

#include "io/crypto.h"

namespace spillway::pgwire {

template <typename Value>
class Interner {
 public:
  // Values must be equal if their descriptions are.
  std::shared_ptr<const Value> intern(Bytes description, absl::FunctionRef<Value()> make) {
    const auto [place, is_new] = copies_.try_emplace(io::sha256(description));
    if (!is_new) return place->second.lock();
    std::shared_ptr<const Value> copy(new Value(make()), [this, place = place](const Value* last) {
      copies_.erase(place);
      delete last;
    });
    place->second = copy;
    return copy;
  }

 private:
  std::map<io::Digest, std::weak_ptr<const Value>> copies_;
};

}  // namespace spillway::pgwire
