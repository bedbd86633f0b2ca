// The bank's transactions. Each begins one, and leaves it to the caller to call Teller::end().
//
// Payments move money between accounts, whose sum is zero, and leave receipts. An *archive* is a tree for
// bulk changes and DDL. Whoever changes one also replaces its *head*, an ordinary row that names the tree. So
// the model judges the head, and the head's version says what the whole tree must hold.
#pragma once

#include "teller.h"

namespace spillway::simulation {

// accounts.cc
Status create_tables(Teller& teller);
Status open_accounts(Teller& teller);
Status pay(Teller& teller);
Status pay_in_a_crowd(Teller& teller);
Status charge_fees(Teller& teller);
Status level_balances(Teller& teller);
Status look_up_balances(Teller& teller);
Status look_at_newest_commit(Teller& teller);
Status audit(Teller& teller);
Status audit_slowly(Teller& teller);

// archives.cc
Status create_archive(Teller& teller, uint32_t archive);
Status rewrite_archive(Teller& teller);
Status look_into_archive(Teller& teller);
Status audit_archive(Teller& teller, uint32_t archive);

Isolation any_isolation(io::Random& random);

}  // namespace spillway::simulation
