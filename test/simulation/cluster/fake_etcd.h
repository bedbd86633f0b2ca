// FakeEtcd answers the three calls of etcd's JSON gateway that cluster/registry/etcd.cc makes. It is the one
// part of the simulated cluster that is not the real thing. Its keys survive a crash, but not wipe().
#pragma once

#include <map>
#include <string>

#include "cluster/json.h"
#include "io/sim/machine.h"

namespace spillway::simulation {

class FakeEtcd {
 public:
  explicit FakeEtcd(io::Machine& machine) : machine_(machine) { machine_.crash(); }

  io::Machine& machine() { return machine_; }
  io::Address address() const { return {machine_.name(), 2379}; }

  void start_if_down();
  void wipe();
  bool has_membership() const;

 private:
  // As they travel: in base 64.
  struct Entry {
    std::string key;
    std::string value;
    int64_t revision = 0;
  };

  Status answer(io::Socket& socket);
  cluster::Json range(const cluster::Json& request) const;
  cluster::Json put(const cluster::Json& request);
  cluster::Json transact(const cluster::Json& request);

  io::Machine& machine_;
  std::map<std::string, Entry> entries_;
  int64_t revision_ = 0;
};

}  // namespace spillway::simulation
