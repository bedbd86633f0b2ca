// When the witnesses' answers are enough, although one keeper may lie. It does no I/O.
//   WQ1. A head is safe when all keepers hold it, or a majority of them, etcd and every database node.
//   WQ2. A new primary knows every safe head once it has heard all keepers. It also does once it has heard a
//        majority of them, and etcd or a database node, if each of those holds a head of this log. Either
//        way, both kinds of quorum in WQ1 have an honest member among those that it has heard.
//   WQ3. A head that the present key has not signed counts if a database node holds it. Its signer is trusted
//        only if a majority of the keepers hold heads by that signer, so a former key stops counting as soon
//        as the keepers have a head by the new one.
//   WQ4. While no witness has a head of this log, the one that a restore has left with most keepers counts.
//        If the backup had none, no row counts without a head in the pages by a key that the operator has given.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "cluster/witnesses/restored_head.h"
#include "sql/catalog/seal.h"

namespace spillway::cluster {

enum class WitnessKind : uint8_t { keeper, database, etcd };

struct WitnessAnswer {
  WitnessKind kind{};
  bool has_answered = false;
  std::optional<sql::Head> head;
  bool is_own = false;  // The election has made sure that no liar has had the log abandon its point (EL8).
  std::optional<RestoredHead> restored;  // In place of `head`.

  // Takes in what the witness has said that it holds.
  void note(Bytes held);
};

struct WitnessQuorum {
  log::Lineage lineage;
  std::string signer;  // The present one.

  // Whether it holds a head of this log, by the present key, with at least that counter.
  bool holds(const WitnessAnswer& answer, sql::HeadCounter counter) const;
  // WQ1. `answers` has an entry for every witness, as it does below.
  bool is_safe(std::span<const WitnessAnswer> answers, sql::HeadCounter counter) const;
  // WQ2. A node that `is_upgraded` remembers the users by the means of 0.2.0, where keepers held no head.
  bool is_proof(std::span<const WitnessAnswer> answers, bool is_upgraded = false) const;
  sql::Testimony weigh(std::span<const WitnessAnswer> answers) const;
};

}  // namespace spillway::cluster
