// In the first tree:    q, gateway (8), index of the trunk (2) -> tree id (8), era (8)
// In a trunk's tree:    stream (4, big-endian)                 -> what the caller has given
#include "txn/outcomes/outcomes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/codec.h"
#include "base/memory_account.h"
#include "txn/api/database_parts.h"
#include "txn/api/housekeeping.h"
#include "txn/engine/gate.h"

namespace spillway::txn {
namespace {

constexpr io::Duration time_between_rounds = std::chrono::seconds(1);
// Enough for a gateway that runs to reach a new primary.
constexpr io::Duration least_time_to_keep = std::chrono::seconds(5);
constexpr std::chrono::milliseconds time_limit = std::chrono::seconds(4);

struct TrunkRecord {
  TreeId tree;
  OutcomeEra era;
};

std::string record_key_of(TrunkName name) {
  std::string key;
  Encoder(key).put(Outcomes::key_initial).put(name.gateway).put(name.index);
  return key;
}

Result<TrunkRecord> decode_record(Bytes value) {
  Decoder fields(value);
  const auto record = fields.get<TrunkRecord>();
  RETURN_IF_ERROR(fields.finish("record of a trunk's outcomes"));
  return record;
}

Status begin_housekeeping(Transaction& transaction) {
  Housekeeping::never_observe(transaction);
  transaction.begin_statement({.timeout = time_limit});
  return transaction.begin({.isolation = Isolation::read_committed});
}

// It reads the latest version, since an earlier attempt to write it may have ended in doubt.
Result<std::optional<TrunkRecord>> lock_record(Transaction& transaction, TrunkName name) {
  std::string value;
  ASSIGN_OR_RETURN(const bool exists, transaction.get_for_update(first_tree, record_key_of(name), value));
  if (!exists) return std::optional<TrunkRecord>();
  ASSIGN_OR_RETURN(const TrunkRecord record, decode_record(value));
  return std::optional(record);
}

Status for_each_record(Database& database, absl::FunctionRef<void(TrunkName, const TrunkRecord&)> visit) {
  Transaction transaction(database);
  RETURN_IF_ERROR(begin_housekeeping(transaction));
  const std::string begin(1, Outcomes::key_initial);
  const std::string end(1, Outcomes::key_initial + 1);
  ASSIGN_OR_RETURN(Cursor cursor, transaction.scan(first_tree, {begin, end}));
  while (true) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) return {};
    Decoder key(cursor.key().substr(begin.size()));
    const TrunkName name{key.get<uint64_t>(), key.get<uint16_t>()};
    RETURN_IF_ERROR(key.finish("name of a trunk"));
    ASSIGN_OR_RETURN(const TrunkRecord record, decode_record(cursor.value()));
    visit(name, record);
  }
}

}  // namespace

Result<std::optional<std::string>> TrunkOutcomes::read(uint32_t stream) const {
  CHECK(era() != no_era);
  const auto refusal = MemoryRefusal::forbidden();
  std::string value;
  // A snapshot would miss a commit that is placed but not yet durable, and its request would run again.
  ASSIGN_OR_RETURN(const btree::Lookup lookup, engine_.forest().get(root_, OutcomeRow::key_of(stream),
                                                                    max_lsn, value, io::after(time_limit)));
  Gate gate(engine_, Confirmation::automatic);
  gate.depend_on(lookup.leaf_version);
  RETURN_IF_ERROR(gate.confirm());
  if (!lookup.found) return std::optional<std::string>();
  if (tag_of(value) != Tag::whole)
    return error(Code::corrupt, "the outcome of stream {} is malformed", stream);
  value.pop_back();
  return std::optional(std::move(value));
}

Outcomes::Outcomes(io::Environment& environment, Database& database, size_t most_trunks)
    : environment_(environment), database_(database), most_trunks_(most_trunks), tasks_(environment) {
  tasks_.spawn([this] { tend(); }, io::StackSize::large);
}

Outcomes::Entry& Outcomes::entry_of(TrunkName name) {
  Entry& entry = entries_[name];
  if (!entry.trunk) entry = {std::make_shared<TrunkOutcomes>(DatabaseParts::engine_of(database_)), io::now()};
  return entry;
}

Result<Outcomes::Hold> Outcomes::hold(TrunkName name) {
  const ChargedTo nobody(nullptr);
  ASSIGN_OR_RETURN(const bool has_room, make_room_for(name));
  if (!has_room) return Hold(std::make_shared<TrunkOutcomes>(DatabaseParts::engine_of(database_)));
  std::shared_ptr<TrunkOutcomes> trunk;
  {
    const std::lock_guard guard(latch_);
    if (entries_.size() >= most_trunks_ && !entries_.contains(name))
      return error(Code::overloaded, "outcomes are being kept for {} trunks already", most_trunks_);
    Entry& entry = entry_of(name);
    entry.last_held = io::now();
    trunk = entry.trunk;
  }
  RETURN_IF_ERROR(open(name, *trunk));
  return Hold(std::move(trunk));
}

// Each start of a gateway has new names, so most trunks that nobody holds will never come back.
Result<bool> Outcomes::make_room_for(TrunkName name) {
  std::unique_lock lock(latch_);
  if (entries_.size() < most_trunks_ || entries_.contains(name)) return true;
  const auto age_of = [](const auto& entry) {
    return std::pair(entry.second.trunk.use_count() > 1, entry.second.last_held);
  };
  const auto oldest = std::ranges::min_element(entries_, {}, age_of);
  if (age_of(*oldest).first)
    return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.is_expiring; });
  oldest->second.is_expiring = true;
  const auto [old_name, entry] = *oldest;
  lock.unlock();
  const Status expired = expire(old_name, entry.trunk, least_time_to_keep);
  lock.lock();
  if (const auto kept = entries_.find(old_name); kept != entries_.end()) kept->second.is_expiring = false;
  RETURN_IF_ERROR(expired);
  return true;
}

Status Outcomes::open(TrunkName name, TrunkOutcomes& trunk) {
  const std::lock_guard changing(trunk.changing_);
  if (trunk.era() != no_era) return {};
  Transaction transaction(database_);
  RETURN_IF_ERROR(begin_housekeeping(transaction));
  ASSIGN_OR_RETURN(std::optional<TrunkRecord> record, lock_record(transaction, name));
  if (!record) {
    if (const Status created = create(transaction, name); !created.ok()) {
      spdlog::debug("cannot record the outcomes of a gateway's requests for now: {}", created);
      return {};
    }
    RETURN_IF_ERROR(begin_housekeeping(transaction));
    ASSIGN_OR_RETURN(record, lock_record(transaction, name));
  }
  const TreeHandle tree = record ? trunk.engine_.catalog().find(record->tree) : nullptr;
  if (tree == nullptr || record->tree == first_tree)
    return error(Code::corrupt, "the tree of a trunk's outcomes is missing");
  trunk.root_ = tree->base();
  trunk.tree_ = record->tree;
  trunk.era_.store(record->era, std::memory_order_release);
  return {};
}

// The era is drawn, since a restored cluster may use the id of a tree again.
Status Outcomes::create(Transaction& transaction, TrunkName name) {
  ASSIGN_OR_RETURN(const TreeId tree, transaction.create_tree());
  const TrunkRecord record{tree, OutcomeEra{environment_.random() | 1}};
  RETURN_IF_ERROR(transaction.put(first_tree, record_key_of(name), bytes_of(record)));
  return transaction.commit();
}

// Whatever fails is tried again in the next round.
void Outcomes::tend() {
  const ChargedTo nobody(nullptr);
  for (bool has_listed = false; io::sleep_for(time_between_rounds).ok();) {
    has_listed = has_listed || list_stored_trunks().ok();
    std::vector<std::pair<TrunkName, std::shared_ptr<TrunkOutcomes>>> unopened;
    std::vector<std::pair<TrunkName, std::shared_ptr<TrunkOutcomes>>> unheld;
    {
      const std::lock_guard guard(latch_);
      const io::Instant now = io::now();
      for (auto& [name, entry] : entries_) {
        if (entry.is_expiring) continue;
        if (entry.trunk.use_count() > 1) {
          entry.last_held = now;
          if (entry.trunk->era() == no_era) unopened.emplace_back(name, entry.trunk);
        } else if (now - entry.last_held >= time_to_keep) {
          unheld.emplace_back(name, entry.trunk);
        }
      }
    }
    for (const auto& [name, trunk] : unopened) open(name, *trunk).ignore();
    for (const auto& [name, trunk] : unheld) expire(name, trunk, time_to_keep).ignore();
  }
}

// Those that an earlier primary has left count as held until now.
Status Outcomes::list_stored_trunks() {
  return for_each_record(database_, [this](TrunkName name, const TrunkRecord&) {
    const std::lock_guard guard(latch_);
    entry_of(name);
  });
}

Result<bool> Outcomes::is_kept_in(Database& database, TreeId tree) {
  bool is_found = false;
  RETURN_IF_ERROR(for_each_record(
      database, [&](TrunkName, const TrunkRecord& record) { is_found |= record.tree == tree; }));
  return is_found;
}

Status Outcomes::expire(TrunkName name, const std::shared_ptr<TrunkOutcomes>& trunk,
                        io::Duration unheld_for) {
  constexpr long own_references = 2;  // The entry's and the caller's.
  const std::lock_guard changing(trunk->changing_);
  // Whoever takes hold after this check waits for the lock, and then seeks the tree afresh (OC3).
  if (const std::lock_guard guard(latch_);
      trunk.use_count() > own_references || io::now() - entries_.at(name).last_held < unheld_for) {
    return {};
  }
  trunk->era_ = no_era;
  Transaction transaction(database_);
  RETURN_IF_ERROR(begin_housekeeping(transaction));
  ASSIGN_OR_RETURN(const std::optional<TrunkRecord> record, lock_record(transaction, name));
  if (record) {
    if (const Status dropped = transaction.drop_tree(record->tree); !dropped.is(Code::not_found))
      RETURN_IF_ERROR(dropped);
    RETURN_IF_ERROR(transaction.erase(first_tree, record_key_of(name)));
    RETURN_IF_ERROR(transaction.commit());
    expired_.add();
  }
  const std::lock_guard guard(latch_);
  if (trunk.use_count() == own_references) entries_.erase(name);
  return {};
}

void Outcomes::report(MetricsVisitor& visitor) const {
  size_t trunks = 0;
  {
    const std::lock_guard guard(latch_);
    trunks = entries_.size();
  }
  visitor.gauge("outcome_trunks", "Links of gateways whose outcomes are kept", static_cast<double>(trunks));
  visitor.counter("outcome_trunks_expired_total", "Links of gateways whose outcomes were removed",
                  expired_.value());
}

}  // namespace spillway::txn
