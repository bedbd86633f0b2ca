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

/* A set of keepers is a number, with a bit for each. */
#define ONLY(k)     (1 << (k))
#define HAS(set, k) (((set) >> (k)) & 1)

#define OWES(epoch, k) owes[(epoch - 1) * KEEPERS + k]

inline commit(entries) {
  assert(EXTENDS(entries, committed) || EXTENDS(committed, entries));
  committed = (SIZE(entries) > SIZE(committed) -> entries : committed)
}

/* The keeper cuts its log where it diverges, or else takes one more entry. */
inline follow(k) {
  if
  :: EXTENDS(mine, log[k]) -> log[k] = PREFIX(mine, SIZE(log[k]) + 1)
  :: else ->
     do
     :: EXTENDS(mine, log[k]) -> break
     :: else -> log[k] = PREFIX(log[k], SIZE(log[k]) - 1)
     od
  fi
}

inline forget_debts(k) {
  for (each : 1 .. EPOCHS) {
    cleared[each - 1] = cleared[each - 1] & ~ONLY(k);
    OWES(each, k) = 0
  }
}
