// Bank keeps tellers at work on every database node that leads, or believes that it does.
#pragma once

#include <list>
#include <map>
#include <string>

#include "io/tasks/signal.h"
#include "teller.h"

namespace spillway::simulation {

// How often something happened, by name. A run that never spills proves nothing about spilling.
using Tally = std::map<std::string, uint64_t>;

class Bank {
 public:
  Bank(io::Simulation& simulation, const Setup& setup, Tally& tally);

  Model& model() { return books_.model; }

  // The embedded client of a database node. The first to be called opens the accounts.
  void serve(io::Machine& machine, Database& database);
  bool is_open() const { return is_open_; }
  // Of the databases that are served, the one with the highest epoch. Null if there is none.
  Database* leader() const { return terms_.empty() ? nullptr : terms_.rbegin()->second.database; }
  // Null too if a later primary has come and gone, as it may while this one is frozen.
  Database* latest_leader() const { return terms_.contains(latest_epoch_) ? leader() : nullptr; }
  io::Machine* leaders_machine() const { return terms_.empty() ? nullptr : terms_.rbegin()->second.machine; }

  // Tellers mostly idle, since a transaction costs more than a second of waiting. For this long they do not,
  // so that a fault finds work under way.
  void rush_for(io::Duration duration);
  // Between two transactions of one of so many clients.
  Status pause(io::Random& random, size_t clients);
  bool must_keep_serving() const { return books_.must_keep_serving; }
  // Meanwhile they also make more bulk changes, to fill the log.
  void set_must_keep_serving(bool must, bool has_full_disks = false);
  void excuse_errors_if(std::function<bool(Books::ClientError)> is_due) {
    books_.is_due_to_handover = std::move(is_due);
  }
  bool is_excused(Books::ClientError error) const { return books_.is_due_to_handover(error); }
  // Of those that have had no answer yet, on machines that are not frozen.
  Status check_no_call_is_older_than(io::Instant time) const;
  Status check_no_answer_is_overdue() const;  // L2.
  Throttling& throttling() { return books_.throttling; }
  io::Instant time() const { return books_.simulation.time(); }

  // The tellers begin nothing more. When all have finished, one of them reads every row once more.
  void close();
  bool has_passed_final_audit() const { return has_passed_final_audit_; }
  // Reads every row of a database that must be at least as recent as this moment.
  Status audit_copy(io::Machine& machine, Database& copy, Moment as_of);

 private:
  struct Term {
    io::Machine* machine;
    Database* database;
  };

  struct Business {
    const char* name;
    unsigned weight;
    Status (*transact)(Teller&);
    bool is_bulk = false;
  };
  static const std::vector<Business>& kinds_of_business();

  Status complain_of_silence(const Teller& teller) const;
  Status open(Teller& teller);
  void work(Teller& teller, const Business* only_business);
  const Business& choose_business(io::Random& random) const;
  Status audit_everything(Teller& teller);
  void tally_metrics(const Database& database);

  Books books_;
  Tally& tally_;
  std::vector<const Business*> chosen_business_;  // Each as often as it is likely.
  std::map<Epoch, Term> terms_;
  Epoch latest_epoch_{};
  std::list<Teller> tellers_;
  bool is_opening_ = false;
  bool is_open_ = false;
  bool is_closed_ = false;
  bool has_passed_final_audit_ = false;
  size_t busy_tellers_ = 0;
  io::Instant rush_until_;
  io::Signal changed_;
};

}  // namespace spillway::simulation
