// Lineage says which history a log belongs to. Positions and epochs cannot: a second restore, or a copy of
// the directories that is put back, uses the same ones again for other commits. docs/internals/histories.md
// explains it.
//   LI1. A log is a series of timelines. A writer begins a new one, under a random id, unless a majority of
//        the keepers can vouch that nothing of the present one has been forgotten.
//   LI2. So a timeline never uses a position twice, and a TimelinePoint names all of the log before it.
//   LI3. Whatever is made from the log bears such a point, and is used only with a log that includes it.
//   LI4. A timeline that has been forgotten cannot be told from another history's, and is taken for one.
//   LI5. A timeline's id says whether its log was known to have gone back in time when it began.
//   LI6. It also says whether the operator had vouched for every disk. Either makes it an override: whatever
//        the log lacked then was given up on purpose.
//   LI7. Any other id says whether its writer has a MembershipRecord, and writes that before it commits.
#pragma once

#include <tuple>
#include <vector>

#include "base/ids.h"

namespace spillway::log {

// Zero is that of an empty database, and of all that was written before there were timelines.
enum class TimelineId : uint64_t {};

// LI5.
TimelineId new_timeline(uint64_t random_bits, bool has_gone_back);
// LI6. For a log that is not known to have gone back.
TimelineId new_trusted_timeline(uint64_t random_bits);
// LI7.
TimelineId new_recorded_timeline(uint64_t random_bits);

struct TimelinePoint {
  TimelineId history{};  // See Lineage.
  TimelineId timeline{};
  Lsn position{};

  static auto fields(auto& p) { return std::tie(p.history, p.timeline, p.position); }
  bool operator==(const TimelinePoint&) const = default;
};

struct Lineage {
  // That is a start of the whole cluster every ten minutes for over a year, and takes 1 MiB.
  static constexpr size_t max_timelines = 65'536;
  static constexpr size_t max_recent_timelines = 256;

  struct Timeline {
    TimelineId id{};
    Lsn start{};

    bool operator==(const Timeline&) const = default;
  };

  // The first timeline that a writer began, which names the history even after it has been forgotten.
  TimelineId history{};
  // Never empty. At first there is only the origin, which names what the log was created or restored with.
  // Like an EpochHistory this is a plan, of which a keeper may hold any prefix.
  std::vector<Timeline> timelines = {Timeline()};

  static Lineage from_origin(TimelineId origin) { return {.timelines = {{origin}}}; }

  bool is_valid() const;
  TimelineId current() const { return timelines.back().id; }
  // Where the log leaves that timeline: max_lsn for the current one, and no_lsn for one that is not its own.
  Lsn end_of(TimelineId timeline) const;
  // LI5. Whether that holds for a later timeline, or for any if that one is not its own.
  bool has_gone_back_since(TimelineId timeline) const;
  // LI6. Oldest first.
  std::vector<TimelineId> overrides() const;
  // LI7. Whether a log that ends there has left a record. It has not if only the library or a version up to
  // 0.5.0 has written it, or if its first other writers died while they were taking over.
  bool has_been_recorded(Lsn end) const;
  // The index of the timeline that has the byte at `position`.
  size_t index_at(Lsn position) const;

  // What names this log up to `end`.
  TimelinePoint point_at(Lsn end) const;
  // Whether the log that `point` names is a prefix of this one.
  bool includes(const TimelinePoint& point) const;
  // How far the two logs are the same, where both are durable.
  Lsn agreement_with(const Lineage& other) const;

  // Only its last timelines, for messages that are frequent.
  Lineage recent() const;

  // The lineage of a writer that continues this log at `end`. It begins `fresh` unless it `is_vouched_for`.
  Lineage continued(Lsn end, TimelineId fresh, bool is_vouched_for) const;

  bool operator==(const Lineage&) const = default;
};

}  // namespace spillway::log
