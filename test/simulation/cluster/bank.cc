#include "bank.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/readings.h"
#include "business.h"

namespace spillway::simulation {
namespace {

using namespace std::chrono_literals;

// Of the primary. They show which of its paths the runs have taken.
constexpr std::array tallied_metrics = {
    "started_warm",       "write_set_spills_total",   "overlays_folded_total", "spilled_lock_waits_total",
    "deadlocks_total",    "commits_refused_total",    "node_splits_total",     "node_merges_total",
    "history_file_bytes", "bulk_waits_total",         "short_batches_total",   "batched_commits_total",
    "blind_writes_total", "versions_forgotten_total", "uncached_reads_total",  "history_image_reads_total"};

Status transact(Teller& teller, const Status& outcome) {
  teller.end(outcome);
  return outcome;
}

}  // namespace

const std::vector<Bank::Business>& Bank::kinds_of_business() {
  static const std::vector<Business> all = {
      {"payments", 40, pay},
      {"payments in a crowd", 12, pay_in_a_crowd},
      {"looks at the newest commit", 5, look_at_newest_commit},
      {"looks at balances", 25, look_up_balances},
      {"looks into archives", 6, look_into_archive},
      {"rewrites of archives", 3, rewrite_archive, /*is_bulk=*/true},
      {"rounds of fees", 1, charge_fees, /*is_bulk=*/true},
      {"levellings of balances", 1, level_balances, /*is_bulk=*/true},
      {"audits", 1, audit},
      {"slow audits", 1, audit_slowly},
  };
  return all;
}

Bank::Bank(io::Simulation& simulation, const Setup& setup, Tally& tally)
    : books_{.simulation = simulation, .setup = setup}, tally_(tally) {
  for (const Business& business : kinds_of_business()) {
    const unsigned least = business.transact == pay ? 1 : 0;
    const unsigned favour = std::array{least, 1U, 1U, 3U}[simulation.random().below(4)];
    chosen_business_.insert(chosen_business_.end(), favour * business.weight, &business);
  }
}

void Bank::serve(io::Machine& machine, Database& database) {
  latest_epoch_ = std::max(latest_epoch_, database.epoch());
  if (!terms_.try_emplace(database.epoch(), Term{&machine, &database}).second) {
    return model().violate(fmt::format("R6: two nodes lead in epoch {}", database.epoch()));
  }
  io::TaskGroup tasks(machine);
  // When storage goes away, the others are soon all waiting for their commits, and would show nothing wrong.
  std::vector<const Business*> only_business;
  for (const auto look : {look_at_newest_commit, look_up_balances}) {
    only_business.push_back(&*std::ranges::find(kinds_of_business(), look, &Business::transact));
  }
  only_business.resize(only_business.size() + books_.setup.tellers);
  for (size_t index = 0; index < only_business.size(); ++index) {
    tasks.spawn_on(index, [&, business = only_business[index]] {
      const auto teller = tellers_.emplace(tellers_.end(), books_, machine, database);
      if (!std::exchange(is_opening_, true)) {
        const Status opened = open(*teller);
        if (!opened.ok()) model().violate(fmt::format("the bank could not be opened: {}", opened));
      }
      work(*teller, business);
      tellers_.erase(teller);
    });
  }
  io::sleep_until(io::no_deadline).ignore();
  terms_.erase(database.epoch());
  tally_metrics(database);
}

Status Bank::open(Teller& teller) {
  RETURN_IF_ERROR(transact(teller, create_tables(teller)));
  RETURN_IF_ERROR(transact(teller, open_accounts(teller)));
  for (uint32_t archive = 0; archive < books_.setup.archives; ++archive) {
    RETURN_IF_ERROR(transact(teller, create_archive(teller, archive)));
  }
  is_open_ = true;
  return {};
}

const Bank::Business& Bank::choose_business(io::Random& random) const {
  if (books_.must_keep_serving && random.chance(0.5))
    return kinds_of_business()[random.below(kinds_of_business().size())];
  return *chosen_business_[random.below(chosen_business_.size())];
}

void Bank::work(Teller& teller, const Business* only_business) {
  io::Random& random = teller.random();
  // A new primary's first transactions meet its recovery.
  for (Status paused = io::sleep_for(random.between(0ms, 5ms)); paused.ok();
       paused = pause(random, books_.setup.tellers)) {
    if (is_closed_ && busy_tellers_ == 0 && !has_passed_final_audit_) {
      ++busy_tellers_;
      has_passed_final_audit_ = audit_everything(teller).ok();
      --busy_tellers_;
    } else if (is_open_ && !is_closed_) {
      const Business* business = only_business != nullptr ? only_business : &choose_business(random);
      ++busy_tellers_;
      teller.set_bulk(business->is_bulk);
      const Status outcome = transact(teller, business->transact(teller));
      --busy_tellers_;
      ++tally_[outcome.ok() ? business->name : fmt::format("errors: {}", to_string(outcome.code()))];
    }
  }
}

Status Bank::pause(io::Random& random, size_t clients) {
  const bool is_rushed = books_.simulation.time() < rush_until_;
  Status status =
      changed_.wait(io::after(random.between(0ms, is_rushed ? 1ms : 100ms * static_cast<int>(clients))));
  return status.is(Code::timed_out) ? Status() : status;
}

Status Bank::audit_everything(Teller& teller) {
  RETURN_IF_ERROR(transact(teller, audit(teller)));
  for (uint32_t archive = 0; archive < books_.setup.archives; ++archive) {
    RETURN_IF_ERROR(transact(teller, audit_archive(teller, archive)));
  }
  model().check_serializability();
  return {};
}

Status Bank::audit_copy(io::Machine& machine, Database& copy, Moment as_of) {
  Teller teller(books_, machine, copy);
  teller.accept_snapshots_as_old_as(as_of);
  return audit_everything(teller);
}

void Bank::rush_for(io::Duration duration) {
  rush_until_ = books_.simulation.time() + duration;
  changed_.notify();
}

void Bank::set_must_keep_serving(bool must, bool has_full_disks) {
  books_.must_keep_serving = must;
  books_.server = leaders_machine();
  books_.has_full_disks = has_full_disks;
}

void Bank::close() {
  is_closed_ = true;
  changed_.notify();
}

Status Bank::check_no_call_is_older_than(io::Instant time) const {
  for (const Teller& teller : tellers_) {
    const std::optional<Teller::Wait>& wait = teller.wait();
    if (wait && !teller.is_frozen() && wait->since < time) return complain_of_silence(teller);
  }
  return {};
}

Status Bank::check_no_answer_is_overdue() const {
  for (const Teller& teller : tellers_) {
    if (!teller.wait() || teller.is_frozen()) continue;
    if (time() > books_.throttling.answer_is_due(teller.awaited_work(), teller.wait()->since))
      return complain_of_silence(teller);
  }
  return {};
}

Status Bank::complain_of_silence(const Teller& teller) const {
  return error(Code::timed_out,
               "{} of transaction {} has had no answer for {:.1f} s, the last {:.1f} s in a queue for a lock",
               teller.wait()->call, teller.number(), io::to_seconds(time() - teller.wait()->since),
               io::to_seconds(teller.locks().waited));
}

void Bank::tally_metrics(const Database& database) {
  ++tally_["terms of a primary"];
  Readings readings(database);
  for (const char* name : tallied_metrics) tally_[name] += readings.level(name);
  const Statistics statistics = database.statistics();
  tally_["pages from memory nodes"] += statistics.remote_reads;
  tally_["pages from storage"] += statistics.storage_reads;
  tally_["copies rejected"] += statistics.remote_copies_rejected;
}

}  // namespace spillway::simulation
