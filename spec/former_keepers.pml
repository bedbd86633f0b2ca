/* Whether keepers that have been replaced can elect a writer, as docs/internals/log-protocol.md describes it.
 *
 * Keepers 0, 1 and 2 hold the log. A writer replaces 2 with 3, and then 1 with 4. Any keeper may restart, and
 * may come back with an empty disk, which has a new id, or with an old copy. Among the present members that
 * happens to a minority at most. Nobody looks after the others, so any number of those may be emptied.
 * At any moment a candidate hears any set of keepers. The newest membership that it, etcd or another database node
 * remembers may be any that there ever was, unless IS_REMEMBERED. The model asserts that if the answers are a
 * proof, and that membership does not forbid the election, one of the keepers holds every commit.
 *
 * With any number of old copies, the keepers elect nobody unless etcd names them. It may be silent or wiped, and
 * a database node may remember any membership that there ever was. A sound etcd always names the present keepers.
 *
 * On the operator's word, former keepers do elect a writer. The model asserts that this writer stops
 * as soon as it hears a keeper that has every commit, or as a rule a sound etcd, and that no such late evidence,
 * however old or new, stops a writer that has every commit.
 *
 * log.pml and replacement.pml check the steps of an election against each other, so here it is one step.
 * The log is a count of entries, each of which is a commit, and may also be a new membership.
 */

#ifndef LENGTH
#define LENGTH 6
#endif
#ifndef OLD_COPIES
#define OLD_COPIES 1
#endif
#ifndef EMPTY_DISKS
#define EMPTY_DISKS 2
#endif
#ifndef IS_REMEMBERED
#define IS_REMEMBERED false
#endif
#define KEEPERS 5

#define ONLY(k)     (1 << (k))
#define HAS(set, k) (((set) >> (k)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* The stages are 0 to 4, and the odd ones are joint. */
#define LAST_STAGE 4
#define SEATS(n)        ((n) == 0 -> 7 : ((n) == 1 -> 11 : 25))
#define VOTERS(stage)   SEATS((stage) / 2)
#define INCOMING(stage) SEATS(((stage) + 1) / 2)
#define MEMBERS(stage)  (VOTERS(stage) | INCOMING(stage))
#define QUORUM(stage, set) (COUNT(VOTERS(stage) & (set)) >= 2 && COUNT(INCOMING(stage) & (set)) >= 2)
#define EVERYONE(stage)    ((MEMBERS(stage) & ~heard) == 0 && QUORUM(stage, ~incomplete))
#define PROOF_AMONG(set)   (COUNT((set) & heard & admitted) >= 2 || ((set) & ~heard) == 0 && COUNT((set) & ~incomplete) >= 2)

/* The rules, which test/test_log_model.py replaces one at a time. */
#ifndef OWN_IDS
#define OWN_IDS (((ids ^ ids_at[view]) & MEMBERS(stage_at[view])) == 0)
#endif
#ifndef PERMITTED
#define PERMITTED false
#endif
#ifndef HAS_MOVED
#define HAS_MOVED (VOTERS(stage_at[record]) != VOTERS(stage_at[view]) && VOTERS(stage_at[record]) != INCOMING(stage_at[view]))
#endif
#ifndef AWAITS_NEWCOMER
#define AWAITS_NEWCOMER (!(PROOF_AMONG(VOTERS(stage_at[record])) && PROOF_AMONG(INCOMING(stage_at[record]))))
#endif
#ifndef FORBIDDEN
#define FORBIDDEN (record > view && (HAS_MOVED || AWAITS_NEWCOMER))
#endif
/* EL12. Record 0 is that of an etcd that is silent, or has been wiped. */
#ifndef NAMES_THEM
#define NAMES_THEM(entry) (VOTERS(stage_at[entry]) == VOTERS(stage_at[view]) || INCOMING(stage_at[entry]) == VOTERS(stage_at[view]) || VOTERS(stage_at[entry]) == INCOMING(stage_at[view]))
#endif
#ifndef CONFIRMED
#define CONFIRMED (record > 0 && NAMES_THEM(record))
#endif
#ifndef IS_RECORDED_FIRST
#define IS_RECORDED_FIRST (STAGE % 2 == 1)
#endif
/* RL6. The latest retirement is known to be committed only once the next step has been taken. */
#ifndef SURELY_RETIRED
#define SURELY_RETIRED(stage) ((stage) >= 3 -> ONLY(2) : 0)
#endif
#define RETIRES_A_VOTER(entry) (SURELY_RETIRED(stage_at[entry]) & VOTERS(stage_at[view]) & ~(ids ^ ids_at[entry]))
#ifndef LACKS_POINT
#define LACKS_POINT(point) ((point) > view)
#endif
#ifndef STOPS
#define STOPS(entry, point) (RETIRES_A_VOTER(entry) || LACKS_POINT(point))
#endif

byte end = 1, committed = 1;
byte stage_at[LENGTH + 1];
byte ids_at[LENGTH + 1];  /* Like `ids`, as each membership records them. */
byte stored[KEEPERS];     /* How many entries each disk has. */
byte ids;                 /* A bit for each keeper that runs on its second directory. */
byte emptied, old_copies;
byte admitted = 7;
byte incomplete = 24;
byte faulty;              /* These lack what they once confirmed. */
byte oldest_record = 1;   /* A sound etcd has this membership, or a later one. */

byte oldest_point = 1;    /* With it, this durable position or a later one. */

hidden byte heard, view, record, witness, each, holders;

#define STAGE stage_at[end]
#define MAY_FAIL(k) (QUORUM(STAGE, ~(faulty | ONLY(k))) && QUORUM(stage_at[committed], ~(faulty | ONLY(k))))
#define NEWCOMER_IS_FIT ((INCOMING(STAGE + 1) & ~VOTERS(STAGE) & ~admitted) == 0)

inline append(stage, known_ids) {
  stage_at[end + 1] = stage;
  ids_at[end + 1] = known_ids;
  end++
}

/* A learner gets the log too, and a keeper that has been replaced may still hear of that. */
inline replicate(k) {
  stored[k] < end && HAS(MEMBERS(stage_at[end - 1]) | MEMBERS(STAGE + 1), k) ->
  stored[k] = end;
  holders = 0;
  for (each : 0 .. KEEPERS - 1) { holders = holders | (stored[each] == end) << each };
  committed = (QUORUM(STAGE, holders & admitted) -> end : committed)
}

inline record_id(k) {
  HAS(ids ^ ids_at[end], k) && end < LENGTH -> append(STAGE, ids_at[end] ^ ONLY(k))
}

inline admit(k) {
  !HAS(admitted, k) && stored[k] == end && !HAS(ids ^ ids_at[end], k) ->
  admitted = admitted | ONLY(k);
  incomplete = incomplete & ~ONLY(k);
  faulty = faulty & ~ONLY(k)
}

inline empty_disk(k) {
  stored[k] > 0 && !HAS(emptied, k) && COUNT(emptied) < EMPTY_DISKS && MAY_FAIL(k) ->
  emptied = emptied | ONLY(k);
  ids = ids | ONLY(k);
  stored[k] = 0;
  admitted = admitted & ~ONLY(k);
  incomplete = incomplete | ONLY(k);
  faulty = faulty | ONLY(k)
}

/* The oldest copy is the one that hides most. */
inline put_back(k) {
  k < 3 && old_copies < OLD_COPIES && MAY_FAIL(k) ->
  old_copies++;
  ids = ids & ~ONLY(k);
  stored[k] = 1;
  admitted = admitted & ~ONLY(k);
  incomplete = incomplete & ~ONLY(k);
  faulty = faulty | ONLY(k)
}

proctype keeper(byte k) {
  do
  :: d_step { replicate(k) }
  :: d_step { record_id(k) }
  :: d_step { admit(k) }
  :: d_step { empty_disk(k) }
  :: d_step { put_back(k) }
  od
}

/* A plain restart only takes a keeper out of `admitted`, which makes fewer proofs. So it needs no step. */
inline hold_every_election() {
  for (heard : 1 .. 31) {
    view = 0;
    for (each : 0 .. KEEPERS - 1) { view = (HAS(heard, each) && stored[each] > view -> stored[each] : view) };
    if
    :: view > 0 && view < committed ->
       assert(!QUORUM(stage_at[view], heard & admitted));
       for (record : (IS_REMEMBERED -> oldest_record : 1) .. end) {
         assert(!(EVERYONE(stage_at[view]) && (OWN_IDS || PERMITTED) && !FORBIDDEN))
       };
       if
       :: EVERYONE(stage_at[view]) && OWN_IDS ->
          for (witness : 1 .. end) {
            for (record : 0 .. end) { assert(record > 0 && record < oldest_record || !CONFIRMED || FORBIDDEN) }
          };
          /* The next joint step proves nothing, since it may never have been sent. The newcomer knows. */
          for (record : oldest_record .. end) {
            assert(STOPS(record, oldest_point) || oldest_record == view + 1 && stage_at[oldest_record] % 2 == 1)
          };
          /* A keeper is heard only if it has other keepers, and may not know that its last entry is durable. */
          for (record : committed .. end) { assert(stage_at[record] != stage_at[view] && STOPS(record, committed - 1)) }
       :: else
       fi
    :: view >= committed ->
       /* Nor are keepers that hold every commit ever taken for former ones. */
       for (record : view .. end) { assert(!HAS_MOVED) };
       for (record : oldest_record .. end) { assert(CONFIRMED) };
       for (record : 1 .. end) { assert(!STOPS(record, committed)) }
    :: else
    fi
  };
  skip
}

init {
  atomic {
    stored[0] = 1; stored[1] = 1; stored[2] = 1;
    run keeper(0); run keeper(1); run keeper(2); run keeper(3); run keeper(4)
  }
  do
  :: d_step {
       end < LENGTH && committed == end && STAGE < LAST_STAGE && NEWCOMER_IS_FIT &&
       QUORUM(STAGE + 1, ~faulty) ->
       append(STAGE + 1, ids_at[end]);
       oldest_point = (IS_RECORDED_FIRST -> committed : oldest_point);
       oldest_record = (IS_RECORDED_FIRST -> end : oldest_record)
     }
  :: d_step { hold_every_election() }
  od
}
