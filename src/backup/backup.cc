#include "backup/backup.h"

#include <algorithm>

#include "backup/common/log_end.h"
#include "backup/common/next_tick.h"
#include "backup/common/parallel.h"
#include "backup/format/fields.h"
#include "backup/repository/backup_records.h"
#include "backup/repository/catalog.h"
#include "backup/retention.h"
#include "backup/server/local_repository.h"
#include "storage/common/location.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration order_interval = 100ms;
constexpr io::Duration obstacle_shown_after = 5s;
constexpr io::Duration patience_with_server = 5s;
constexpr io::Duration time_to_announce = 2s;

Result<std::optional<BackupPlan>> find_unfinished(const Destination& destination,
                                                  const BackupOptions& options) {
  ASSIGN_OR_RETURN(const std::optional<CatalogEntry> found,
                   find_backup(destination, destination.path, FileCheck::none));
  if (!found) return std::optional<BackupPlan>();
  std::vector<CatalogEntry> neighbours;
  if (found->predates_unfinished_mark) {
    ASSIGN_OR_RETURN(neighbours,
                     list_backups(destination, storage::parent_of_path(destination.path), FileCheck::none));
  }
  // BL3. Its command was killed at the last moment, and this one is about to call it complete.
  if (found->is_complete && found->is_marked_unfinished)
    RETURN_IF_ERROR(destination.commit_backup(destination.path));
  const std::string place = destination.repositories.front()->describe(destination.path);
  RETURN_IF_ERROR(check_may_resume(*found, neighbours, place));

  const BackupPlan& plan = found->plan;
  if (plan.cluster != options.cluster ||
      (!options.base.empty() && plan.is_incremental() && plan.base_name != options.base) ||
      (options.copies != 0 && options.copies != plan.extra_copies + 1U)) {
    return error(
        Code::already_exists,
        "{} holds an unfinished backup of another cluster, base or number of copies, so it is left alone",
        place);
  }
  return std::optional(plan);
}

// An incremental backup goes by versions, and in another history the same version is another page.
bool can_be_base(const log::TimelinePoint& backup, const LogEnd& end) {
  return backup.position <= std::min(end.lineage.end_of(backup.timeline), end.synced);
}

Result<std::string> choose_base(const Destination& destination, const BackupOptions& options,
                                const LogEnd& end) {
  if (!options.is_incremental || !options.base.empty()) return options.base;
  ASSIGN_OR_RETURN(const std::vector<CatalogEntry> backups,
                   list_backups(destination, storage::parent_of_path(destination.path), FileCheck::none));
  const auto newest = std::find_if(backups.rbegin(), backups.rend(), [&](const CatalogEntry& backup) {
    return backup.is_complete && !backup.has_expiry_mark && !backup.is_link &&
           backup.plan.cluster == options.cluster && can_be_base(backup.point, end);
  });
  return newest == backups.rend() ? std::string() : newest->name;
}

Result<BackupPlan> make_plan(io::Environment& environment, const Destination& destination,
                             const BackupOptions& options, const LogEnd& end) {
  const size_t copies =
      options.copies != 0 ? options.copies : std::min<size_t>(destination.repositories.size(), 2);
  BackupPlan plan{.id = BackupId{environment.random() | 1U},
                  .cluster = options.cluster,
                  .layout = options.layout,
                  .part_count = static_cast<uint16_t>(destination.repositories.size()),
                  .extra_copies = static_cast<uint16_t>(copies - 1),
                  .began_at = end.durable};
  ASSIGN_OR_RETURN(plan.base_name, choose_base(destination, options, end));
  if (plan.base_name.empty()) return plan;

  const std::string base_directory = path_in(storage::parent_of_path(destination.path), plan.base_name);
  ASSIGN_OR_RETURN(const std::vector<BackupLabel> base, read_labels(destination, base_directory));
  const BackupLabel& label = base.front();
  if (label.plan.cluster != plan.cluster || !can_be_base(label.point(), end)) {
    return error(Code::invalid_argument,
                 "{} is a backup of another cluster or history; the first after a restore must be full",
                 plan.base_name);
  }
  for (const BackupLabel& part : base) {
    ASSIGN_OR_RETURN(const bool is_link, destination.repositories[part.plan.part]->is_link(base_directory));
    if (!is_link) continue;
    return error(Code::invalid_argument, "{} is only a link, which may be moved; name the base itself",
                 plan.base_name);
  }
  RETURN_IF_ERROR(destination.commit_backup(base_directory));  // BL3.
  if (options.copies == 0) plan.extra_copies = label.plan.extra_copies;
  plan.base = label.plan.id;
  plan.began_at = std::max(plan.began_at, label.position);
  return plan;
}

// Adds the present keepers to those that we know. Example: etcd had only just been wiped and named two, and
// both are replaced while the backup runs.
Result<LogEnd> find_end_and_keepers(io::Environment& environment, BackupOptions& options) {
  ASSIGN_OR_RETURN(LogEnd end, find_end_of_log(environment, options.cluster, options.keepers));
  for (const io::Address& member : end.members) {
    if (std::ranges::count(options.keepers, member) == 0) options.keepers.push_back(member);
  }
  return end;
}

class BackupCoordinator {
 public:
  BackupCoordinator(io::Environment& environment, BackupOptions options, const Destination& destination,
                    BackupPlan plan, const ShowProgress& show)
      : environment_(environment),
        options_(std::move(options)),
        destination_(destination),
        plan_(std::move(plan)),
        show_(show),
        command_(environment.random() | 1U),
        states_(destination.repositories.size()),
        void_labels_(states_.size()) {}

  Result<BackupSummary> run() {
    for (io::Instant next_complaint;;) {
      Result<BackupSummary> summary = try_to_finish();
      if (summary.ok() || !may_pass(summary.status())) return summary;
      const io::Duration standstill = io::now() - moved_at_;
      if (standstill > options_.patience) {
        return error(Code::unavailable,
                     "{}. What has been copied is kept: run the same command again to go on",
                     summary.status().message());
      }
      if (standstill > obstacle_shown_after && io::now() >= next_complaint) {
        show_(fmt::format("waiting: {}", summary.status().message()));
        next_complaint = io::after(obstacle_shown_after);
      }
      RETURN_IF_ERROR(io::sleep_for(order_interval));
    }
  }

 private:
  // Fails as unavailable for as long as it is too early.
  Result<BackupSummary> try_to_finish() {
    if (has_all_labels_) return commit_and_summarize();
    // The order of a command that was killed may still be on its way, with a plan of its own. The first part
    // decides between them, before any other hears of ours.
    if (!is_plan_accepted_) RETURN_IF_ERROR(advance_parts(1));
    is_plan_accepted_ = true;
    const Status advanced = advance_parts(states_.size());
    note_progress();
    RETURN_IF_ERROR(advanced);
    if (std::ranges::any_of(states_, &PartState::is_sealed)) return settle_labels();
    for (const PartState& state : states_) {
      if (state.copy != 0) continue;
      return error(Code::unavailable, "{}",
                   state.obstacle.empty() ? "the pages are being copied" : state.obstacle);
    }
    ASSIGN_OR_RETURN(const Lsn position, choose_end());
    return seal_parts(position);
  }

  // BK4.
  Status announce(Lsn end) {
    const std::string place = absolute_location(options_.location, destination_.path);
    const std::string request =
        encode_fields(end, BackupRecord::of(plan_, log_end_.lineage.point_at(end).history, place));
    std::vector<Status> answers(options_.keepers.size());
    RETURN_IF_ERROR(for_each_in_parallel(environment_, answers.size(), answers.size(), [&](size_t index) {
      storage::KeeperLink keeper(environment_, options_.cluster, options_.keepers[index]);
      answers[index] =
          keeper.call(storage::FleetMessage::backup_record, request, io::after(time_to_announce)).status();
      return Status();
    }));
    const size_t noted = std::erase_if(answers, [](const Status& answer) { return answer.ok(); });
    if (noted > log_end_.members.size() / 2) return {};
    return error(Code::unavailable, "too few keepers have noted the backup: {}", answers.at(0).message());
  }

  // Every part gets its order even if another is out of reach, or they would take themselves for abandoned.
  Status advance_parts(size_t count) {
    std::vector<Status> failures(count);
    RETURN_IF_ERROR(for_each_in_parallel(environment_, count, count, [&](size_t part) {
      Result<PartState> state = destination_.repositories[part]->advance_part(
          destination_.path, {command_, plan_.for_part(part), options_.keepers,
                              std::exchange(void_labels_[part], {}), options_.shares_disk_with_log});
      failures[part] = state.status();
      if (state.ok()) states_[part] = *std::move(state);
      return may_pass(failures[part]) ? Status() : failures[part];
    }));
    const auto failure = std::ranges::find_if_not(failures, &Status::ok);
    return failure == failures.end() ? Status() : *failure;
  }

  void note_progress() {
    PartState sum;
    for (const PartState& state : states_) {
      sum.extents += state.extents;
      sum.copied_extents += state.copied_extents;
      sum.copied_bytes += state.copied_bytes;
    }
    if (sum.extents != sum_.extents || sum.copied_extents < sum_.copied_extents) {
      meter_.emplace(show_, "copying pages", sum.extents, sum.copied_extents);
      bytes_before_meter_ = sum.copied_bytes;
    }
    if (meter_ && sum.copied_extents != sum_.copied_extents) {
      moved_at_ = io::now();
      meter_->set(sum.copied_extents, sum.copied_bytes - std::min(sum.copied_bytes, bytes_before_meter_));
    }
    sum_ = sum;
  }

  // BK5. A witness is given a head only once that is durable, so the next survey of the log ends after it.
  Status ask_for_signed_head() {
    if (!options_.find_signed_head) return {};
    ASSIGN_OR_RETURN(log_end_, find_end_and_keepers(environment_, options_));
    ASSIGN_OR_RETURN(signed_head_, options_.find_signed_head(log_end_.members, log_end_.lineage));
    return {};
  }

  // BL2. The end must lie beyond all that any store had applied when it was asked, and the newest page does
  // not tell how far that was: a page that is missing from a piece may have been freed later still. So the
  // keepers are asked, after the last piece has been copied. That also keeps BK1.
  Result<Lsn> choose_end() {
    std::vector<uint64_t> copies;
    for (const PartState& state : states_) copies.push_back(state.copy);
    if (copies != surveyed_copies_) {
      RETURN_IF_ERROR(ask_for_signed_head());
      surveyed_copies_ = std::move(copies);
      least_end_ = max_lsn;
    }
    const Lsn recorded = std::ranges::max(states_, {}, &PartState::recorded).recorded;
    if (recorded < least_end_) {
      // Any later answer will do as well. It is lower if a new writer has cut off what never became durable.
      ASSIGN_OR_RETURN(log_end_, find_end_and_keepers(environment_, options_));
      least_end_ = std::min(least_end_, log_end_.synced);
    }
    if (recorded >= least_end_) return recorded;
    return error(Code::unavailable, "the log is not known to be durable up to position {}", least_end_);
  }

  // The backup ends just after a tick, so its time is that of its data, however long anybody takes to answer.
  // Only a log that stands still has no next tick. The last one then dates it.
  Result<PartEnd> date_end(Lsn earliest) {
    const std::optional<LoggedTick> next =
        find_next_tick(environment_, options_.cluster, log_end_.keepers, earliest);
    const page::ClusterTime time_before = log_end_.cluster_time;
    ASSIGN_OR_RETURN(log_end_, find_end_and_keepers(environment_, options_));
    if (!next && (log_end_.synced > earliest || log_end_.cluster_time != time_before))
      return error(Code::unavailable, "no keeper sends the log after position {}", earliest);
    return PartEnd{.command = command_,
                   .position = next ? next->end : earliest,
                   .taken_at = next && next->tick.is_agreed ? next->tick.time.wall() : log_end_.latest_time,
                   .cluster_time = next ? next->tick.time : log_end_.cluster_time,
                   .keepers = log_end_.members,
                   .cluster_directory = options_.cluster_directory,
                   .signed_head = signed_head_};
  }

  Result<BackupSummary> seal_parts(Lsn earliest) {
    ASSIGN_OR_RETURN(const PartEnd end, date_end(earliest));
    RETURN_IF_ERROR(announce(end.position));
    sealed_at_ = end.taken_at;
    RETURN_IF_ERROR(for_each_in_parallel(environment_, states_.size(), states_.size(), [&](size_t part) {
      PartEnd own = end;
      own.copy = states_[part].copy;
      return destination_.repositories[part]->seal_part(destination_.path, own);
    }));
    return commit_and_summarize();
  }

  // Some parts have labels, from an attempt to end whose outcome nobody has heard. All parts have just taken
  // our orders, so no other command can be adding to them.
  Result<BackupSummary> settle_labels() {
    const io::WallTime label = states_.front().label;
    if (std::ranges::all_of(states_, [&](const PartState& state) { return state.label == label; })) {
      if (label == sealed_at_) return commit_and_summarize();
      return error(Code::already_exists, "another command has finished the backup");
    }
    std::ranges::transform(states_, void_labels_.begin(), &PartState::label);
    return error(Code::unavailable, "not all parts have reached the end");
  }

  // Its bases were whole when it began, but that may be days ago.
  Status check_nothing_is_missing() const {
    ASSIGN_OR_RETURN(const OpenedBackup backup, open_backup(destination_, destination_.path));
    for (const BackupPart& part : backup.parts) {
      const Status whole = part.check_has_all_pieces();
      if (whole.is(Code::corrupt)) return error(Code::corrupt, "{}, so take another backup", whole.message());
      if (may_pass(whole)) return whole;
    }
    return {};
  }

  // From here on no part gets an order, which would make one that has lost its disk begin again.
  Result<BackupSummary> commit_and_summarize() {
    has_all_labels_ = true;
    RETURN_IF_ERROR(destination_.commit_backup(destination_.path));
    RETURN_IF_ERROR(check_nothing_is_missing());
    ASSIGN_OR_RETURN(const std::vector<BackupLabel> labels, read_labels(destination_, destination_.path));
    BackupSummary summary{labels.front().position, labels.front().as_of()};
    for (const BackupLabel& label : labels) {
      summary.size_bytes += label.size_bytes;
      if (label.plan.is_incremental()) summary.base = label.plan.base_name;
    }
    return summary;
  }

  io::Environment& environment_;
  BackupOptions options_;
  const Destination& destination_;
  const BackupPlan plan_;
  const ShowProgress& show_;
  const uint64_t command_;

  std::vector<PartState> states_;
  std::vector<io::WallTime> void_labels_;  // For the next order to each part.
  io::WallTime sealed_at_;
  bool is_plan_accepted_ = false;
  bool has_all_labels_ = false;
  LogEnd log_end_;  // What the keepers said last.
  std::vector<uint64_t> surveyed_copies_;
  Lsn least_end_ = max_lsn;
  std::string signed_head_;

  PartState sum_;
  io::Instant moved_at_ = io::now();
  std::optional<ProgressMeter> meter_;
  uint64_t bytes_before_meter_ = 0;
};

// A link may be moved, so a backup takes its base from where it really lies, and is recorded there. The name
// stays as it is if the servers differ, or if the operator has named a base that lies beside the link.
Result<std::string> find_place_behind_link(const Destination& destination, const BackupOptions& options) {
  const std::string& base = options.base;
  std::set<std::string> places;
  for (const auto& repository : destination.repositories) {
    ASSIGN_OR_RETURN(const bool is_link, repository->is_link(destination.path));
    if (!is_link ||
        (!base.empty() && repository->list(path_in(storage::parent_of_path(destination.path), base)).ok()))
      return destination.path;
    const Result<std::string> place = repository->resolve_links(destination.path);
    if (may_pass(place.status()) || options.is_incremental) RETURN_IF_ERROR(place.status());
    places.insert(place.ok() ? *place : destination.path);  // A full backup needs nothing beside it.
  }
  return places.size() == 1 ? *places.begin() : destination.path;
}

Result<BackupSummary> begin_or_resume(io::Environment& environment, BackupOptions options,
                                      const Destination& destination, const ShowProgress& show) {
  ASSIGN_OR_RETURN(std::optional<BackupPlan> plan, find_unfinished(destination, options));
  // Just after etcd has lost its data, we may know of no keeper. A part would then wait for one for ever.
  ASSIGN_OR_RETURN(const LogEnd end, find_end_and_keepers(environment, options));
  if (plan) {
    show("going on with the unfinished backup");
  } else {
    ASSIGN_OR_RETURN(plan, make_plan(environment, destination, options, end));
  }
  return BackupCoordinator(environment, std::move(options), destination, plan.value(), show).run();
}

}  // namespace

Result<BackupSummary> take_backup(io::Environment& environment, const BackupOptions& options,
                                  const ShowProgress& show) {
  ASSIGN_OR_RETURN(Destination destination,
                   open_destination(environment, options.location, patience_with_server));
  if (storage::Location::names_bucket(options.location) && destination.path == "/")
    return error(Code::invalid_argument, "{}: expected a name after the bucket's", options.location);
  ASSIGN_OR_RETURN(destination.path, find_place_behind_link(destination, options));
  if (options.copies > destination.repositories.size()) {
    return error(Code::invalid_argument, "{} copies need as many backup servers", options.copies);
  }
  Result<BackupSummary> summary = begin_or_resume(environment, options, destination, show);
  // The first part may have taken another plan since we looked. If it is of this cluster, we go on with that.
  if (summary.status().is(Code::already_exists))
    summary = begin_or_resume(environment, options, destination, show);
  if (!summary.status().is(Code::disk_full)) return summary;
  return error(Code::disk_full, "{}. Make room, and run the same command again to go on",
               summary.status().message());
}

}  // namespace spillway::backup
