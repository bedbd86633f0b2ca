// Briefer is the primary's side of its standbys: it answers their questions, and decides which of them owns
// the memory nodes of each other zone (R16). Only tasks of the worker that made it may call it.
//   BR1. A zone's pool goes to one standby there, which keeps it for as long as it goes on asking. If two
//        use it for a moment all the same, that costs copies and never an answer (R2).
//   BR2. It never waits for a standby.
#pragma once

#include <map>
#include <string>

#include "cluster/node/control.h"
#include "cluster/orders/order_book.h"
#include "cluster/registry/roster.h"

namespace spillway::cluster {

class Briefer {
 public:
  Briefer(io::Environment& environment, Database& database, OrderBook& orders)
      : environment_(environment), database_(database), orders_(orders) {}

  // Call it several times a second. It also tells the orders how the other zones' pools stand, and the
  // database which of them is warm.
  void set_roster(const Roster& roster, const std::string& own_zone);
  std::string brief(const StandbyReport& standby);
  bool is_warm(const std::string& standby) const;
  bool has_standby_with_callers() const;

 private:
  struct Contact {
    StandbyReport report;
    io::Instant heard_at;
  };

  PoolReport report_on(const std::string& zone) const;

  io::Environment& environment_;
  Database& database_;
  OrderBook& orders_;
  std::map<std::string, std::vector<memory::Member>> other_pools_;  // By their zones.
  std::map<io::Address, std::string> zones_of_keepers_;
  std::map<std::string, Contact> standbys_;    // Those that have asked lately.
  std::map<std::string, std::string> owners_;  // By their zones.
};

}  // namespace spillway::cluster
