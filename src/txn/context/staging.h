// Moves a draft's writes from memory into its layers.
// The live views and savepoints (the marks) cut a transaction's steps into stretches. Nobody can
// tell the steps of one stretch apart, so each stretch gets one layer, with each key's last value.
#pragma once

#include <span>

#include "txn/common/interrupt.h"
#include "txn/context/draft.h"
#include "txn/trees/tree_store.h"

namespace spillway::txn {

// Every read looks at every layer.
inline constexpr size_t max_layers = 64;

// It only copies: the rows stay in memory, where they hide whatever a failure has left half done.
// Without marks, the draft has one layer at most afterwards.
Status stage(Draft& draft, std::span<const Step> marks, TreeStore& store, const Interrupt& interrupt);

}  // namespace spillway::txn
