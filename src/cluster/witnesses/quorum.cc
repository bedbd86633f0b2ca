#include "cluster/witnesses/quorum.h"

#include <algorithm>

#include "cluster/witnesses/witness.h"

namespace spillway::cluster {
namespace {

using Answers = std::span<const WitnessAnswer>;
using enum WitnessKind;

struct Tally {
  size_t agreeing = 0;
  size_t asked = 0;

  bool any() const { return agreeing > 0; }
  bool most() const { return 2 * agreeing > asked; }
  bool all() const { return any() && agreeing == asked; }
};

Tally count(Answers answers, WitnessKind kind, auto agrees) {
  Tally tally;
  for (const WitnessAnswer& answer : answers) {
    if (answer.kind != kind) continue;
    ++tally.asked;
    if (std::invoke(agrees, answer)) ++tally.agreeing;
  }
  return tally;
}

// WQ4.
const RestoredHead* find_restored_head(Answers answers) {
  for (const WitnessAnswer& answer : answers) {
    const auto agrees = [&](const WitnessAnswer& other) { return other.restored == answer.restored; };
    if (answer.restored && count(answers, keeper, agrees).most()) return &*answer.restored;
  }
  return nullptr;
}

}  // namespace

void WitnessAnswer::note(Bytes held) {
  has_answered = true;
  head = head_in(held);
  restored = RestoredHead::decode(held);
}

bool WitnessQuorum::holds(const WitnessAnswer& answer, sql::HeadCounter counter) const {
  return answer.head && answer.head->signer == signer && answer.head->counter >= counter &&
         answer.head->is_in(lineage);
}

bool WitnessQuorum::is_safe(Answers answers, sql::HeadCounter counter) const {
  const auto holds_it = [&](const WitnessAnswer& answer) { return holds(answer, counter); };
  const Tally keepers = count(answers, keeper, holds_it);
  return keepers.all() ||
         (keepers.most() && count(answers, etcd, holds_it).all() && count(answers, database, holds_it).all());
}

bool WitnessQuorum::is_proof(Answers answers, bool is_upgraded) const {
  const auto remembers = [&](const WitnessAnswer& answer) {
    return answer.head && answer.head->is_in(lineage);
  };
  const Tally heard = count(answers, keeper, &WitnessAnswer::has_answered);
  if (is_upgraded && heard.most()) return true;
  const auto is_informed = [&](const WitnessAnswer& answer) {
    return remembers(answer) ||
           (answer.is_own && answer.head && answer.head->point.history == lineage.history);
  };
  if (count(answers, etcd, is_informed).any() || count(answers, database, is_informed).any())
    return heard.all() || count(answers, keeper, remembers).most();

  // Example: A and B hold a DROP USER, and C lags. A denies having it, and elects a primary with C. When B
  // answers, its head seems abandoned. But if the log had really been put back, B's head would have been too.
  const sql::HeadCounter newest = weigh(answers).newest.value_or(sql::Head()).counter;
  const auto contradicts = [&](const WitnessAnswer& answer) {
    return answer.head && answer.head->signer == signer && answer.head->counter > newest;
  };
  return heard.all() && !count(answers, keeper, contradicts).any();
}

sql::Testimony WitnessQuorum::weigh(Answers answers) const {
  sql::Testimony testimony;
  for (const WitnessAnswer& answer : answers) {
    if (!answer.head) continue;
    const sql::Head& head = *answer.head;
    const auto has_that_signer = [&](const WitnessAnswer& other) {
      return other.head && other.head->signer == head.signer && other.head->is_in(lineage);
    };
    const bool is_vouched_for = count(answers, keeper, has_that_signer).most();  // WQ3.
    if (is_vouched_for) testimony.former_signers.insert(head.signer);
    if (head.signer != signer && answer.kind != database && !is_vouched_for) continue;
    testimony.highest = std::max(testimony.highest, head.counter);
    if (head.is_in(lineage) && (!testimony.newest || head.counter > testimony.newest->counter))
      testimony.newest = head;
  }
  const RestoredHead* const restored = testimony.newest ? nullptr : find_restored_head(answers);
  if (restored != nullptr) {
    testimony.counts_without_head = [](Bytes, Bytes) { return false; };
    testimony.restored = head_in(restored->head);
    if (testimony.restored) testimony.former_signers.insert(testimony.restored->signer);
    if (!restored->later_signer.empty()) testimony.former_signers.insert(restored->later_signer);
  }
  testimony.trusts_any_signer = !testimony.newest && restored == nullptr;
  return testimony;
}

}  // namespace spillway::cluster
