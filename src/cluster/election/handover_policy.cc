#include "cluster/election/handover_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

constexpr double idle_s_when_deserted = 1;
constexpr double least_gain_of_processor = 3;
constexpr uint64_t least_gain_of_pool = 2;
constexpr double least_gain_of_links = 4;
// A resend costs some 10 ms, or else the kernel's usual 200.
constexpr double bearable_loss_with_early_resends = 0.02;
constexpr double bearable_loss = 0.004;

constexpr unsigned least_penalty_that_holds = 3;
constexpr unsigned greatest_penalty = 11;
constexpr io::Duration shortest_hold = 10s;
constexpr io::Duration longest_hold = 30min;
// Trouble that comes sooner has probably come with the lead.
constexpr io::Duration shortest_good_term = 3s;
constexpr io::Duration good_time_for_a_point = 20s;
constexpr io::Duration good_time_for_all_points = 1min;

// Like is compared with like. On a busy machine one of several threads often gets a third of the others' mean.
bool is_outrun(const ProcessorShares& primary, const ProcessorShares& standby) {
  return (primary.mean < ProcessorShares::crawling_mean &&
          standby.mean >= least_gain_of_processor * primary.mean) ||
         (primary.least < ProcessorShares::starved_worker &&
          standby.least >= least_gain_of_processor * primary.least);
}

}  // namespace

bool Condition::is_deserted() const { return idle_s >= idle_s_when_deserted; }

bool Condition::loses_packets() const {
  return typical_loss >= (resends_early ? bearable_loss_with_early_resends : bearable_loss);
}

std::optional<Grounds> find_grounds(const Condition& primary, const Condition& standby) {
  if (!primary.reaches_pages) return Grounds::pages;
  if (primary.is_deserted() && standby.has_stranded_callers) return Grounds::clients;
  if (standby.crawls()) return std::nullopt;
  if (is_outrun(primary.processor, standby.processor)) return Grounds::processor;
  if (!standby.is_warm || standby.lacks_pool()) return std::nullopt;
  if (primary.lacks_pool() && standby.pool_pages > least_gain_of_pool * primary.pool_pages)
    return Grounds::pool;
  // A standby sends less, so its median could be zero by chance.
  if (primary.loses_packets() && least_gain_of_links * standby.mean_loss <= primary.typical_loss)
    return Grounds::links;
  return std::nullopt;
}

std::string describe(Grounds grounds, const Condition& primary, const Condition& standby) {
  switch (grounds) {
    case Grounds::pages:
      return "reaches no copy of some pages";
    case Grounds::clients:
      return "has no clients, while those that call the standby are turned away";
    case Grounds::processor:
      return fmt::format("gets {:.0f}% of the processor time that it asks for, against the standby's {:.0f}%",
                         100 * primary.processor.worst(), 100 * standby.processor.mean);
    case Grounds::pool:
      return fmt::format("reaches {} pages on its memory nodes, against the standby's {}", primary.pool_pages,
                         standby.pool_pages);
    case Grounds::links:
      return fmt::format("loses {:.1f}% of its packets, against the standby's {:.1f}%",
                         100 * primary.typical_loss, 100 * standby.mean_loss);
  }
  UNREACHABLE();
}

unsigned HandoverPolicy::penalty_for_successor() const {
  const auto forgiven = static_cast<unsigned>(led_well_ / good_time_for_a_point);
  const unsigned left = led_well_ >= good_time_for_all_points ? 0 : penalty_ - std::min(forgiven, penalty_);
  return std::min(left + (led_well_ < shortest_good_term ? 2 : 1), greatest_penalty);
}

io::Duration HandoverPolicy::time_to_hold_on() const {
  if (penalty_ < least_penalty_that_holds || led_well_ >= good_time_for_all_points) return {};
  return std::min(shortest_hold * (1 << (std::min(penalty_, greatest_penalty) - least_penalty_that_holds)),
                  longest_hold);
}

HandoverPolicy::Verdict HandoverPolicy::judge(std::optional<Grounds> grounds, io::Instant looked_at,
                                              io::Instant now) {
  const io::Instant last_look = std::exchange(last_look_, now);
  if (!grounds) {
    led_well_ += now - last_look;
    outdone_since_.reset();
    return Verdict::stay;
  }
  const bool is_news = !outdone_since_;
  if (is_news) outdone_since_ = looked_at;
  if (is_news || now - *outdone_since_ < patience) return Verdict::stay;
  // Without its pages it fails statements, and the standby has passed the very test that it fails.
  return grounds != Grounds::pages && now - term_began_ < time_to_hold_on() ? Verdict::hold_on
                                                                            : Verdict::hand_over;
}

}  // namespace spillway::cluster
