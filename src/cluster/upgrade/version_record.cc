#include "cluster/upgrade/version_record.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace spillway::cluster {
namespace {

std::string order_to_sign(const std::string& order_text) { return "spillway upgrade order " + order_text; }

void adopt_candidate(VersionRecord& record, bool goes_back) {
  const Program chosen = std::exchange(record.candidate, {});
  if (chosen.id == record.current.id) return;
  const Program former = std::exchange(record.current, chosen);
  record.previous = goes_back ? Program() : former;
  record.left = goes_back ? former : Program();
}

}  // namespace

bool UpgradeOrder::includes(const std::string& name) const {
  return std::ranges::count(participants, name, &Participant::name) > 0;
}

UpgradeNews UpgradeNews::of(const UpgradeOrder& order, const std::optional<io::Keyring>& administrator) {
  UpgradeNews news{.order_text = to_text(order), .verdict = Verdict::pending};
  if (administrator) news.signature = to_base64(administrator->sign(order_to_sign(news.order_text)));
  return news;
}

UpgradeOrder UpgradeNews::order() const {
  if (order_text.empty()) return {};
  Result<UpgradeOrder> order = parse_json<UpgradeOrder>(order_text, "order to upgrade");
  return order.ok() ? *std::move(order) : UpgradeOrder();
}

Status UpgradeNews::check(std::optional<ClusterId> cluster, const std::optional<io::Keyring>& keyring) const {
  std::string bytes;
  if (keyring && (!absl::Base64Unescape(signature, &bytes) ||
                  !keyring->is_signed_by(io::Principal::administrator, order_to_sign(order_text), bytes)))
    return error(Code::not_permitted, "the order to upgrade is not signed by the administrator");
  const UpgradeOrder signed_order = order();
  if ((cluster && signed_order.cluster != *cluster) || signed_order.kind == Switch::unknown)
    return error(Code::invalid_argument, "the order to upgrade is malformed, or for another cluster");
  return {};
}

bool UpgradeNews::is_later_than(const UpgradeNews& other) const {
  return order_text == other.order_text ? verdict > other.verdict : order().number > other.order().number;
}

void VersionRecord::start_afresh(const std::string& node, const Program& started) {
  if (is_on_trial()) settle(Verdict::undone, node + " stopped during the trial");  // VR3.
  if (!current || (started.release == current.release && started.version == current.version &&
                   started.id != left.id && started.id != previous.id))
    current = started;
}

bool VersionRecord::hear(const UpgradeNews& heard) {
  if (!heard.is_later_than(news)) return false;
  if (heard.order_text != news.order_text) {
    // A later order shows how the one before has ended.
    if (candidate && candidate.release == heard.order().from && is_on_trial()) settle(Verdict::confirmed);
    candidate = {};
    news = heard;
  }
  settle(heard.verdict, heard.reason);
  return true;
}

void VersionRecord::settle(Verdict verdict, std::string reason) {
  news.verdict = verdict;
  news.reason = std::move(reason);
  const Switch kind = news.order().kind;
  if (kind == Switch::finalize && verdict == Verdict::confirmed) previous = {};
  if (!candidate) return;
  const bool goes_back = kind == Switch::back;
  if (verdict == Verdict::confirmed) adopt_candidate(*this, goes_back);
  if (verdict == Verdict::undone && !goes_back && candidate.id != current.id) left = candidate;
}

void VersionRecord::catch_up(const Program& program) {
  candidate = program;
  adopt_candidate(*this, /*goes_back=*/program.id == previous.id);
}

Status check_can_run(const Program& program, ClusterVersion final) {
  if (program.version < final) {
    return error(Code::invalid_argument,
                 "a later version than {} has been finalized here, and may have stored what that cannot read",
                 program.release);
  }
  if (raw(program.version) > raw(final) + 1) {
    return error(Code::invalid_argument,
                 "version {} can follow only the one before it, and only once that has been finalized",
                 program.release);
  }
  return {};
}

}  // namespace spillway::cluster
