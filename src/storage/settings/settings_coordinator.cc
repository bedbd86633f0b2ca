#include "storage/settings/settings_coordinator.h"

#include <mutex>

#include "base/units.h"
#include "storage/common/location.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration round_interval = 200ms;
constexpr io::Duration longest_call = 2s;
constexpr io::Duration worrying_time_without_success = 5s;
// Four of the largest segments, whose size is fixed when a keeper's directory is made.
constexpr uint64_t least_limit_bytes = 64 * MiB;
constexpr size_t longest_archive_name = 4096;

Status check(const SettingsChange& change) {
  if (change.limit_bytes != 0 && change.limit_bytes < least_limit_bytes)
    return error(Code::invalid_argument, "the log limit must be at least {}", format_size(least_limit_bytes));
  if (!change.archive || change.archive->empty()) return {};
  if (change.archive->size() > longest_archive_name)
    return error(Code::invalid_argument, "an archive's name has {} bytes at most", longest_archive_name);
  return Location::parse(*change.archive).status();
}

}  // namespace

SettingsCoordinator::SettingsCoordinator(io::Environment& environment, ClusterId cluster, Epoch epoch,
                                         std::function<log::Membership()> membership)
    : environment_(environment),
      cluster_(cluster),
      epoch_(epoch),
      current_membership_(std::move(membership)),
      task_(environment) {
  task_.spawn(
      [this] {
        do {
          last_round_ = run_round({});
          if (last_round_.ok()) succeeded_at_ = io::now();
        } while (io::sleep_for(round_interval).ok());
      },
      io::StackSize::large);
}

Result<LogSettings> SettingsCoordinator::change(const SettingsChange& change) {
  RETURN_IF_ERROR(check(change));
  RETURN_IF_ERROR(run_round(change));
  return record_.values;
}

std::string SettingsCoordinator::trouble() const {
  if (last_round_.ok() || io::now() < succeeded_at_ + worrying_time_without_success) return "";
  return fmt::format("cannot confirm the cluster's settings: {}", last_round_.message());
}

const SettingsReport* SettingsCoordinator::report_of(const io::Address& keeper) const {
  const std::optional<SettingsReport>& report = keepers_.at(keeper).report;
  return report ? &*report : nullptr;
}

// The value that `get` yields for the reports of a majority, if there is one.
template <typename Get>
auto SettingsCoordinator::shared_by_majority(Get get) const {
  std::optional<std::invoke_result_t<Get, const SettingsReport&>> shared;
  for (const io::Address& voter : membership_.voters) {
    const SettingsReport* const report = report_of(voter);
    const auto agrees = [&](const io::Address& other) {
      return report_of(other) != nullptr && get(*report_of(other)) == get(*report);
    };
    if (report != nullptr && membership_.majority(agrees)) shared = get(*report);
  }
  return shared;
}

Status SettingsCoordinator::run_round(const SettingsChange& change) {
  const std::lock_guard guard(in_round_);
  ask_keepers();
  if (!shared_by_majority([](const SettingsReport&) { return true; }))
    return error(Code::unavailable, "most keepers do not answer");
  if (!find_record() && (change.limit_bytes == 0 || !change.archive)) {
    return error(
        Code::unavailable,
        "too few keepers have an intact copy that is of this secret or like the others; start any that are "
        "down, or give both --log-limit and --archive or --no-archive to `spillway configure`");
  }
  is_record_latest_ = true;
  if (SettingsRecord next = next_record(change); next != record_ || !is_record_signed_) {
    if (record_.epoch > epoch_) return error(Code::unavailable, "another primary has taken over");
    next.epoch = epoch_;
    ++next.version;
    const std::optional<io::Keyring>& keyring = environment_.credentials().keyring;
    next.signature = keyring ? keyring->sign(text_to_sign(next)) : "";
    record_ = std::move(next);
    is_record_signed_ = true;
  }
  tell_keepers();
  if (shared_by_majority([](const SettingsReport& report) { return report.saved; }) == record_) return {};
  return error(Code::unavailable, "most keepers have yet to save them");
}

void SettingsCoordinator::Keeper::call(Bytes record) {
  report.reset();
  const Result<Bytes> reply = link.call(FleetMessage::settings, record, io::after(longest_call));
  if (!reply.ok()) return;
  if (auto decoded = decode_fields<SettingsReport>(*reply, "settings"); decoded.ok())
    report = *std::move(decoded);
}

void SettingsCoordinator::ask_keepers() {
  membership_ = current_membership_();
  std::erase_if(keepers_, [this](const auto& entry) { return !membership_.contains(entry.first); });
  for (const io::Address& address : membership_.everyone())
    keepers_.try_emplace(address, Keeper{.link = {environment_, cluster_, address}});
  io::TaskGroup calls(environment_);
  for (auto& entry : keepers_) calls.spawn([&entry] { entry.second.call({}); });
  calls.join();
}

void SettingsCoordinator::tell_keepers() {
  const std::string record = encode_fields(record_);
  io::TaskGroup calls(environment_);
  for (auto& entry : keepers_) {
    const SettingsReport* const report = report_of(entry.first);
    if (report != nullptr && (!report->is_told || report->saved != record_))
      calls.spawn([&entry, &record] { entry.second.call(record); });
  }
  calls.join();
}

// SC2. In a new cluster, or one that has just been upgraded, a majority shows the same empty record.
bool SettingsCoordinator::find_record() {
  for (const auto& [address, keeper] : keepers_) {
    const SettingsReport* const report = report_of(address);
    if (report == nullptr || !report->saved.is_newer_than(record_) || !is_signed(report->saved)) continue;
    record_ = report->saved;
    is_record_signed_ = true;
  }
  const auto remembers = [this](const io::Address& keeper) {
    return report_of(keeper) != nullptr && !report_of(keeper)->is_lost;
  };
  if (!is_record_latest_ && !membership_.majority(remembers)) return false;  // SC4.
  if (is_record_signed_) return true;
  const auto shared = shared_by_majority([](const SettingsReport& report) { return report.saved; });
  if (shared) record_ = *shared;
  return shared.has_value();
}

SettingsRecord SettingsCoordinator::next_record(const SettingsChange& change) const {
  SettingsRecord next = record_;
  const auto follow_flag = [&](auto field) {  // SC3.
    const auto flag = shared_by_majority([&](const SettingsReport& report) { return report.flags.*field; });
    if (flag && *flag != LogSettings().*field && *flag != next.spent_flags.*field)
      next.values.*field = next.spent_flags.*field = *flag;
  };
  follow_flag(&LogSettings::limit_bytes);
  follow_flag(&LogSettings::archive);
  if (next.values.limit_bytes == 0) next.values.limit_bytes = median_limit();
  if (change.limit_bytes != 0) next.values.limit_bytes = change.limit_bytes;
  if (change.archive) next.values.archive = *change.archive;
  return next;
}

// Zero while it depends on a keeper that has not answered.
uint64_t SettingsCoordinator::median_limit() const {
  const auto median = [this](uint64_t of_silent) {
    return membership_.majority([&](const io::Address& keeper) {
      return report_of(keeper) != nullptr ? report_of(keeper)->limit_bytes : of_silent;
    });
  };
  return median(0) == median(UINT64_MAX) ? median(0) : 0;
}

std::string SettingsCoordinator::text_to_sign(SettingsRecord record) const {
  record.signature.clear();
  std::string text = "spillway settings";
  Encoder(text).put(cluster_).put_raw(encode_fields(record));
  return text;
}

bool SettingsCoordinator::is_signed(const SettingsRecord& record) const {
  const std::optional<io::Keyring>& keyring = environment_.credentials().keyring;
  return !keyring || keyring->is_signed_by(io::Principal::database, text_to_sign(record), record.signature);
}

}  // namespace spillway::storage
