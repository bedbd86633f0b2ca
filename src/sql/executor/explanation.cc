#include "sql/executor/explanation.h"

#include <fmt/format.h>

#include "sql/executor/operator.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

constexpr size_t indent = 6;

// As in PostgreSQL, times and rows are means over the loops, and pages are totals.
std::string format_actuals(const Measurements& measured, bool is_timed) {
  if (measured.loops == 0) return " (never executed)";
  const auto loops = static_cast<double>(measured.loops);
  const auto mean_ms = [&](io::Duration time) { return io::to_seconds(time) * 1000 / loops; };
  const std::string times =
      is_timed
          ? fmt::format("time={:.3f}..{:.3f} ", mean_ms(measured.time_to_first_row), mean_ms(measured.time))
          : "";
  return fmt::format(" (actual {}rows={:.0f} loops={})", times, static_cast<double>(measured.rows) / loops,
                     measured.loops);
}

}  // namespace

void Explanation::show_measurements(const Profile& profile, const Measurements& whole, bool with_pages) {
  profile_ = &profile;
  next_measurements_ = whole;
  shows_pages_ = with_pages;
}

void Explanation::step(std::string_view title) {
  end_step();
  lines_.push_back(fmt::format("{:>{}}{}", depth_ == 0 ? "" : "->  ", depth_ * indent, title));
  const std::optional<Measurements> measured = std::exchange(next_measurements_, std::nullopt);
  if (!measured) return;
  lines_.back() += format_actuals(*measured, profile_->is_timed());
  const auto& [hits, remote_reads, storage_reads] = measured->reads;
  if (shows_pages_ && hits + remote_reads + storage_reads > 0) {
    pages_line_ = fmt::format("{:{}}Pages: local hits={} remote reads={} storage reads={}", "",
                              depth_ * indent + 2, hits, remote_reads, storage_reads);
  }
}

void Explanation::end_step() {
  if (!pages_line_.empty()) lines_.push_back(std::exchange(pages_line_, {}));
}

const std::vector<std::string>& Explanation::lines() {
  end_step();
  return lines_;
}

void Explanation::detail(std::string_view label, std::string_view text) {
  lines_.push_back(fmt::format("{:{}}{}: {}", "", depth_ * indent + 2, label, text));
}

void Explanation::detail(std::string_view label, const Expression* expression) {
  if (expression != nullptr) detail(label, to_string(*expression));
}

void Explanation::detail(std::string_view label, Expressions expressions) {
  std::vector<std::string> texts;
  for (const Expression* expression : expressions) texts.push_back(to_string(*expression));
  if (!texts.empty()) detail(label, fmt::format("{}", fmt::join(texts, ", ")));
}

void Explanation::helpers_of(const Operator& scan) {
  const size_t helpers = profile_ == nullptr ? 0 : profile_->find(scan).helpers;
  if (helpers == 0) return;
  end_step();
  detail("Workers Launched", std::to_string(helpers));
}

void Explanation::input(const Operator& input) {
  ++depth_;
  root(input);
  --depth_;
}

void Explanation::root(const Operator& root) {
  if (profile_ != nullptr && !next_measurements_) next_measurements_ = profile_->find(root);
  root.explain(*this);
}

}  // namespace spillway::sql
