// HeadExchange is a primary's dealings with the witnesses. It asks them for the newest head, settles the Seal
// with that, and then brings each new head to all of them, again and again, so that one that has lost its
// disk soon has it back.
//   HX1. It asks only after the takeover, and calls a head safe only while it holds the lease. So every head
//        that a predecessor has called safe was with the witnesses before the first question.
//   HX2. It overwrites only what it has read before it last found that it holds the lease. With WT2, a
//        deposed primary therefore never overwrites a successor's head.
//   HX3. A keeper is given a head only when its own log has that point. Otherwise a liar could have the log
//        abandon the point, and the keeper would have forgotten the head before.
// Only tasks of the worker that made it may call it. Destroy it before the Seal.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/witnesses/quorum.h"
#include "cluster/witnesses/witness.h"
#include "io/tasks/signal.h"
#include "spillway/database.h"

namespace spillway::cluster {

struct WitnessOptions {
  ClusterId cluster{};
  std::vector<io::Address> etcd;
  io::Address self;
  std::string own_head;  // What this node's own witness holds.
  std::vector<io::Address> database_nodes;
  std::string former_seals;  // See seals_upgrade.h.
  bool trusts_all_rows = false;
};

class HeadExchange {
 public:
  // It waits a moment for the witnesses. If too few answer, the Seal is settled later.
  static Result<std::unique_ptr<HeadExchange>> start(io::Environment& environment, Database& database,
                                                     sql::Seal& seal, WitnessOptions options);

  // To be called now and then. It also follows the replacement of keepers.
  void set_database_nodes(std::vector<io::Address> nodes);
  // Fails if the primary must take over anew.
  Status check() const;
  // For people. Empty if all users and orders count.
  const std::string& trouble() const { return trouble_; }

 private:
  struct Peer {
    io::Address address;
    WitnessAnswer answer;
    std::string held;
    std::optional<sql::Head> awaited;  // HX3.
    bool has_left = false;             // Its task then removes it.
  };

  HeadExchange(io::Environment& environment, Database& database, sql::Seal& seal, WitnessOptions options);

  void set_peers(WitnessKind kind, const std::vector<io::Address>& addresses);
  void keep_in_touch(Peer& peer);
  Status exchange(Peer& peer, WitnessClient& client);
  void acknowledge();
  static void note(Peer& peer, std::string held);
  bool lacks_head(const Peer& peer) const;
  std::vector<WitnessAnswer> answers() const;

  Status run();
  Status settle();
  bool is_restored() const;
  void describe_trouble();

  io::Environment& environment_;
  Database& database_;
  sql::Seal& seal_;
  const WitnessOptions options_;
  const WitnessQuorum quorum_;
  const io::Deadline end_of_patience_;

  std::list<Peer> peers_;
  bool has_heard_enough_ = false;
  std::optional<sql::Head> head_;  // The latest that is durable.
  Status failure_;
  std::string trouble_;
  io::Signal changed_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
