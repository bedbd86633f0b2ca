/* Epochs, recovery and rejoining, as docs/internals/log-protocol.md describes them. spec/README.md says what is
 * left out and how to run it.
 *
 * Three keepers and one writer for each epoch. Every exchange between a writer and a keeper is one
 * step, so that messages are lost or late in any order; what the writer remembers of an answer may be
 * stale by the time that it acts on it. Each keeper may restart at any moment, and a minority may come
 * back with an earlier promise and a shorter log, or with nothing.
 *
 * A log is a sequence of entries, each of which is just the epoch that wrote it. A writer's first entry
 * is its marker. With REUSE, a writer may instead make the marker at the end of the chosen log its own.
 * With SKIP, a writer may tell a keeper to go on from a checkpoint, without sending it the log before that.
 * With UPGRADES, that many times a keeper is replaced by another program in its process, and may keep its vote.
 */

#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef LENGTH
#define LENGTH 3
#endif
#ifndef FIRST_ADMITTED
#define FIRST_ADMITTED EVERYONE
#endif
#define KEEPERS 3

#include "logs.pml"

#define MAJORITY(set) ((set) == 3 || (set) >= 5)
#define EVERYONE      7

/* The rules. Defining one of them on the command line replaces it: test/test_log_model.py does so to show that each
 * is needed. */
#ifndef FOLLOWS
#define FOLLOWS(k) (promised[k] <= epoch)
#endif
#ifndef PAST_MARKER
#define PAST_MARKER(size) (LAST(PREFIX(mine, size)) == epoch)
#endif
#ifndef IS_DURABLE
#define IS_DURABLE(size) MAJORITY(REACHED(size))
#endif
#ifndef PROOF
#define PROOF(heard, voting) (MAJORITY((heard) & (voting)) || (heard) == EVERYONE)
#endif
#ifndef AFTER_NEWCOMER
#define AFTER_NEWCOMER(k) 0
#endif
#ifndef CLEARED
#define CLEARED(k) HAS(cleared[epoch - 1], k)
#endif
#ifndef CAUGHT_UP
#define CAUGHT_UP(k) (SIZE(log[k]) >= OWES(epoch, k))
#endif
#ifndef IS_AS_LEFT
#define IS_AS_LEFT(k) (log[k] == left_log && promised[k] == left_promise)
#endif
#ifndef HAD_VOTE
#define HAD_VOTE had_vote
#endif
#ifndef MAY_SKIP
#define MAY_SKIP(k, size) (SIZE(log[k]) < (size))
#endif
#ifndef IS_CHECKPOINT
#define IS_CHECKPOINT(size) IS_DURABLE(size)
#endif

byte promised[KEEPERS];
short log[KEEPERS];
byte admitted;   /* These have a vote. */
byte forgetful;  /* These have lost something, and have not been admitted since. */
byte restarts;
byte upgrades;
short committed; /* The longest log that any client has been told is durable. */
#ifdef REUSE
byte settled;    /* The latest writer that has served clients. What they found absent must stay absent. */
#endif

/* What each writer knows of the keepers' running incarnations. A restart erases it here, which stands
 * for the writer's comparing incarnations later. */
byte known[EPOCHS];            /* Heard at least once. */
byte cleared[EPOCHS];          /* Not admitted, and a proof has been gathered since it was first heard. */
byte owes[EPOCHS * KEEPERS];   /* Not admitted, and this much had been sent when it was first heard. */

hidden byte each, size;

/* An incarnation that had not been heard before begins a new round: earlier answers no longer count. */
inline hear(k) {
  heard = (HAS(known[epoch - 1], k) -> heard | ONLY(k) : AFTER_NEWCOMER(k));
  known[epoch - 1] = known[epoch - 1] | ONLY(k);
  voting = heard & ((voting & ~ONLY(k)) | (admitted & ONLY(k)))
}

/* A promise of this very epoch can only be ours, since the model has one writer for each. */
inline ask_for_promise(k) {
  promised[k] <= epoch ->
  promised[k] = epoch;
  hear(k);
  mine = (heard == 0 -> 0 : (TIP(log[k]) > TIP(mine) -> log[k] : mine))
}

/* The keeper follows the writer, and reports. */
inline replicate(k) {
  FOLLOWS(k) ->
  promised[k] = (promised[k] > epoch -> promised[k] : epoch);
  follow(k);
  OWES(epoch, k) = (HAS(known[epoch - 1] | admitted, k) -> OWES(epoch, k) : SIZE(mine));
  hear(k);
  cleared[epoch - 1] = (PROOF(heard, voting) -> known[epoch - 1] & ~admitted : cleared[epoch - 1]);
  if
  :: (known[epoch - 1] & ~admitted & ~cleared[epoch - 1]) == 0 -> heard = 0; voting = 0  /* Nobody needs them. */
  :: else
  fi;
  acknowledged[k] = (HAS(admitted, k) && PAST_MARKER(SIZE(log[k])) -> SIZE(log[k]) : 0);
  advance_durable()
}

#define REACHED(n) ((acknowledged[0] >= n) | (acknowledged[1] >= n) << 1 | (acknowledged[2] >= n) << 2)

inline advance_durable() {
  size = LENGTH;
  do
  :: size > 0 && !IS_DURABLE(size) -> size--
  :: else -> break
  od;
#ifdef REUSE
  /* Without REUSE, commit() sees this too, since each marker differs from all that it shuts out. */
  assert(size <= SIZE(committed) || ENTRY(mine, SIZE(committed) + 1) >= settled);
  settled = (size > 0 && epoch > settled -> epoch : settled);
#endif
  commit(PREFIX(mine, size))
}

#ifdef SKIP
/* The checkpoint is any durable position, since the message may be late. Entries that a keeper has skipped can
 * be had from nobody, so they must be committed. It answers for them as if it had them. */
inline skip_ahead(k, checkpoint) {
  promised[k] == epoch && EXTENDS(mine, log[k]) && IS_CHECKPOINT(checkpoint) && MAY_SKIP(k, checkpoint) ->
  log[k] = PREFIX(mine, checkpoint);
  assert(EXTENDS(committed, log[k]))
}
#endif

inline admit(k) {
  HAS(known[epoch - 1] & ~admitted, k) && promised[k] == epoch && CLEARED(k) && CAUGHT_UP(k) ->
  admitted = admitted | ONLY(k);
  forgetful = forgetful & ~ONLY(k);
  forget_debts(k);
  skip
}

proctype writer(byte epoch) {
  short mine;   /* The best log so far, and then the writer's own. */
  byte heard;   /* These have answered a round that began after all the known had been heard. */
  byte voting;  /* Those of them that were admitted then. */
  byte acknowledged[KEEPERS];

  do
  :: d_step { ask_for_promise(0) }
  :: d_step { ask_for_promise(1) }
  :: d_step { ask_for_promise(2) }
  :: atomic {
       PROOF(heard, voting) && SIZE(mine) < LENGTH ->
       mine = APPEND;
       known[epoch - 1] = 0; heard = 0; voting = 0;
       break
     }
#ifdef REUSE
  :: atomic {
       PROOF(heard, voting) && mine > 0 && IS_MARKER(mine, SIZE(mine)) ->
       mine = PREFIX(mine, SIZE(mine) - 1);
       mine = APPEND;
       known[epoch - 1] = 0; heard = 0; voting = 0;
       break
     }
#endif
  od;

  do
  :: d_step { replicate(0) }
  :: d_step { replicate(1) }
  :: d_step { replicate(2) }
  :: d_step { admit(0) }
  :: d_step { admit(1) }
  :: d_step { admit(2) }
#ifdef SKIP
  :: d_step { skip_ahead(0, 1) }
  :: d_step { skip_ahead(0, 2) }
  :: d_step { skip_ahead(0, 3) }
  :: d_step { skip_ahead(1, 1) }
  :: d_step { skip_ahead(1, 2) }
  :: d_step { skip_ahead(1, 3) }
  :: d_step { skip_ahead(2, 1) }
  :: d_step { skip_ahead(2, 2) }
  :: d_step { skip_ahead(2, 3) }
#endif
  :: d_step { SIZE(mine) < LENGTH -> mine = APPEND }
  od
}

/* Writers take it for a new incarnation. */
inline restart(k) {
  admitted = admitted & ~ONLY(k);
  forget_debts(k);
  for (each : 1 .. EPOCHS) { known[each - 1] = known[each - 1] & ~ONLY(k) }
}

inline maybe_forget(k) {
  do
  :: break
  :: (forgetful & ~ONLY(k)) == 0 && log[k] > 0 ->
     forgetful = forgetful | ONLY(k);
     log[k] = PREFIX(log[k], SIZE(log[k]) - 1)
  :: (forgetful & ~ONLY(k)) == 0 && promised[k] > LAST(log[k]) ->
     forgetful = forgetful | ONLY(k);
     promised[k]--
  od
}

/* The keepers are alike, so we may suppose that they have their first faults in order. */
inline fail(k) {
  restarts < RESTARTS && k <= restarts + upgrades ->
  restarts++;
  restart(k);
  maybe_forget(k)
}

#ifdef UPGRADES
/* The process remembers its vote and what its disk held. The disk may be swapped for an old copy in between. */
inline upgrade(k) {
  upgrades < UPGRADES && k <= restarts + upgrades ->
  upgrades++;
  had_vote = HAS(admitted, k);
  left_log = log[k];
  left_promise = promised[k];
  restart(k);
  maybe_forget(k);
  admitted = (HAD_VOTE && IS_AS_LEFT(k) -> admitted | ONLY(k) : admitted);
  had_vote = false; left_log = 0; left_promise = 0
}
#endif

init {
#ifdef UPGRADES
  bool had_vote;
  short left_log;
  byte left_promise;
#endif
  atomic {
    admitted = FIRST_ADMITTED;
    for (each : 1 .. EPOCHS) { run writer(each) }
  }
  do
  :: atomic { fail(0) }
  :: atomic { fail(1) }
  :: atomic { fail(2) }
#ifdef UPGRADES
  :: atomic { upgrade(0) }
  :: atomic { upgrade(1) }
  :: atomic { upgrade(2) }
#endif
  od
}
