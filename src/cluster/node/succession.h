// A database node that was off for the whole life of a secret has never heard of its seal, and a forger's
// would look the same. So each secret vouches for the next: a primary that has run under an earlier one
// leaves a row in the first tree, which names the present seal and is signed with that secret's succession
// key.
//   SU1. A succession key signs nothing else. It opens no channel and seals no row, so it may stay in a
//        node's directory when its secret has been changed.
//   SU2. A node follows these rows only from a seal that it would adopt from anyway, and only to seals of
//        which it has never heard. So none that it knows to have been replaced counts again.
#pragma once

#include <map>
#include <set>
#include <string>

#include "io/credentials.h"
#include "io/crypto.h"
#include "spillway/database.h"
#include "sql/catalog/seal_memory.h"

namespace spillway::cluster {

// Of each secret that this node has run under, by the name of its seal.
using SuccessionKeys = std::map<std::string, std::string>;

class Succession {
 public:
  // None without a secret.
  static SuccessionKeys key_for(const io::Credentials& credentials);

  Succession(const io::Credentials& credentials, ClusterId cluster, const SuccessionKeys& keys);

  // Has each earlier secret vouch for the present one.
  Status record(Database& database) const;
  // The seals that followed the `former` ones, and that `memory` lacks.
  Result<std::set<std::string>> find_missed(Database& database, const std::set<std::string>& former,
                                            const sql::SealMemory& memory) const;

 private:
  ClusterId cluster_;
  std::string own_seal_;
  std::map<std::string, io::SigningKey> keys_;
};

}  // namespace spillway::cluster
