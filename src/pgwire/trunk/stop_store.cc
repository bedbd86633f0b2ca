#include "pgwire/trunk/stop_store.h"

#include <spdlog/spdlog.h>

#include "base/memory_account.h"
#include "pgwire/trunk/fields.h"
#include "txn/api/housekeeping.h"

namespace spillway::pgwire::trunk {
namespace {

// No gateway has a trunk with this index. It is the last name, so its tree expires after those of real trunks.
constexpr txn::TrunkName name_of_stops{UINT64_MAX, UINT16_MAX};
constexpr io::Duration between_attempts = std::chrono::milliseconds(100);
constexpr std::chrono::milliseconds time_for_stops = std::chrono::seconds(30);

static_assert(sql::Stops::time_to_keep >= 3 * txn::Outcomes::time_to_keep);

Status begin_work_on_stops(Transaction& transaction) {
  txn::Housekeeping::never_observe(transaction);
  transaction.begin_statement({.timeout = time_for_stops});
  return transaction.begin({.isolation = Isolation::read_committed});
}

}  // namespace

StopStore::StopStore(io::Environment& environment, Database& database, txn::Outcomes& outcomes,
                     sql::Stops& stops)
    : database_(database), outcomes_(outcomes), stops_(stops), tasks_(environment) {
  stops.enable();
  tasks_.spawn([this] { run(); }, io::StackSize::large);
}

void StopStore::run() {
  const ChargedTo nobody(nullptr);
  if (!stops_.await_demand().ok()) return;
  for (Status loaded; !(loaded = load()).ok();) {
    rows_.reset();
    const bool is_lost = loaded.is(Code::corrupt);
    if (is_lost) {
      spdlog::error("no session of a gateway can be resumed until the list of ended ones has expired: {}",
                    loaded);
      stops_.note_loaded(loaded);
    }
    if (!io::sleep_for(is_lost ? 2 * txn::Outcomes::time_to_keep : between_attempts).ok()) return;
  }
  stops_.note_loaded({});
  while (!io::is_cancelled()) {
    const sql::Stops::Changes changes = stops_.await_changes(io::after(std::chrono::minutes(1)));
    if (changes.stops.empty()) continue;
    if (const Result<LogPosition> position = write(changes); position.ok()) {
      stops_.note_placed(changes, *position);
    } else {
      io::sleep_for(between_attempts).ignore();
    }
  }
}

Status StopStore::load() {
  ASSIGN_OR_RETURN(rows_, outcomes_.hold(name_of_stops));
  if (rows_->era() == txn::no_era) return {};
  Transaction transaction(database_, Confirmation::deferred);
  RETURN_IF_ERROR(begin_work_on_stops(transaction));
  ASSIGN_OR_RETURN(Cursor cursor, transaction.scan(rows_->tree(), {}));
  while (true) {
    ASSIGN_OR_RETURN(const bool found, cursor.next());
    if (!found) return {};
    const std::optional<int32_t> id = decode_fields<int32_t>(cursor.key());
    const std::optional<sql::Stop> stop = decode_fields<sql::Stop>(cursor.value());
    if (!id || !stop) return {Code::corrupt, "a row is malformed"};
    stops_.load(*id, *stop);
  }
}

// It does not wait for the log. Whoever tells a client of a stop does.
Result<LogPosition> StopStore::write(const sql::Stops::Changes& changes) {
  if (rows_->era() == txn::no_era) return Status(Code::overloaded, "the log has had no room for their tree");
  Transaction transaction(database_, Confirmation::deferred);
  RETURN_IF_ERROR(begin_work_on_stops(transaction));
  for (const auto& [id, stop] : changes.stops) {
    const std::string key = encode_fields(id);
    RETURN_IF_ERROR(stop ? transaction.put(rows_->tree(), key, encode_fields(*stop))
                         : transaction.erase(rows_->tree(), key));
  }
  LogPosition position{};
  RETURN_IF_ERROR(transaction.commit_version([&](LogPosition placed) { position = placed; }));
  return position;
}

}  // namespace spillway::pgwire::trunk
