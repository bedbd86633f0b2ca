/* What log.pml and replacement.pml share: how logs and sets are written, and the steps that are the same. */

/* A log is a number, with up to three entries, one in every three bits. */
#define PREFIX(log, n)  ((log) & ((1 << (3 * (n))) - 1))
#define SIZE(log)       (((log) > 0) + ((log) > 7) + ((log) > 63))
#define LAST(log)       ((log) > 63 -> (log) >> 6 : ((log) > 7 -> (log) >> 3 : (log)))
#define EXTENDS(log, p) (PREFIX(log, SIZE(p)) == (p))
#define APPEND          (mine | epoch << (3 * SIZE(mine)))
#ifndef TIP
#define TIP(log) (8 * LAST(log) + SIZE(log))
#endif

/* The n-th entry, from 1. All markers have the same bytes, so with REUSE they are all alike to a client. */
#define ENTRY(log, n)     (((log) >> (3 * ((n) - 1))) & 7)
#define IS_MARKER(log, n) (ENTRY(log, n) != 0 && ENTRY(log, n) != ENTRY((log) << 3, n))
#ifdef REUSE
#define BYTES(log) ((log) | 7 * IS_MARKER(log, 1) | 56 * IS_MARKER(log, 2) | 448 * IS_MARKER(log, 3))
#ifndef KEEPS_MARKER
#define KEEPS_MARKER(k) (IS_MARKER(log[k], SIZE(log[k])) && IS_MARKER(mine, SIZE(log[k])))
#endif
#else
#define BYTES(log)      (log)
#define KEEPS_MARKER(k) false
#endif

/* A set of keepers is a number, with a bit for each. */
#define ONLY(k)     (1 << (k))
#define HAS(set, k) (((set) >> (k)) & 1)

#define OWES(epoch, k) owes[(epoch - 1) * KEEPERS + k]

hidden short bytes;

inline commit(entries) {
  bytes = entries;
  bytes = BYTES(bytes);
  assert(EXTENDS(bytes, committed) || EXTENDS(committed, bytes));
  committed = (SIZE(bytes) > SIZE(committed) -> bytes : committed)
}

/* The keeper cuts its log where it diverges, or else takes one more entry. If both logs have a marker there,
 * it keeps its own, which becomes the writer's. */
inline follow(k) {
  if
  :: EXTENDS(mine, log[k]) -> log[k] = PREFIX(mine, SIZE(log[k]) + 1)
  :: else ->
     do
     :: EXTENDS(mine, log[k]) -> break
     :: else ->
        if
        :: KEEPS_MARKER(k) && EXTENDS(mine, PREFIX(log[k], SIZE(log[k]) - 1)) -> log[k] = PREFIX(mine, SIZE(log[k]))
        :: else -> log[k] = PREFIX(log[k], SIZE(log[k]) - 1)
        fi
     od
  fi
}

inline forget_debts(k) {
  for (each : 1 .. EPOCHS) {
    cleared[each - 1] = cleared[each - 1] & ~ONLY(k);
    OWES(each, k) = 0
  }
}
