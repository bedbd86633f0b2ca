// Gateway holds clients' connections, and carries their bytes to whichever database node leads. It parses no
// SQL, checks no password and makes no reply but the error with which it ends a connection (R18, R19).
// Tasks make, drain and destroy it. Any thread may call the rest.
#pragma once

#include <memory>
#include <string>

#include "base/metrics.h"
#include "base/status.h"
#include "gateway/options.h"
#include "io/environment.h"

namespace spillway::gateway {

class Gateway {
 public:
  // It listens at once, and holds its clients until it has found a primary.
  static Result<std::unique_ptr<Gateway>> start(io::Environment& environment, Options options);
  // Cuts off the clients that are left.
  ~Gateway();

  // Takes no more clients, and returns when all have left. After drain_timeout it closes each as soon as it
  // is between transactions, and a few seconds later the rest.
  void drain();

  // With the port that was chosen, if port 0 was asked for.
  io::Address address() const;
  bool has_primary() const;
  // As the rest of a sentence about this node. Empty if all is well.
  std::string trouble() const;
  void report(MetricsVisitor& visitor) const;

 private:
  struct Parts;

  explicit Gateway(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace spillway::gateway
