# Dividing the match of a regular expression

RE2 and PostgreSQL agree on whether a text matches, and on where the leftmost match begins. They differ on where a lazy match ends, and on what each group gets.
Patterns come from clients, so a matcher must be bounded or interruptible, and must not end the process when memory is refused.

| Option | Outcome |
|---|---|
| Reorder the alternatives for RE2 | Not built. Which alternative is longer depends on the text, as in `(a*\|ab)` |
| Refuse the patterns that could be answered wrongly | Not built. It would take away most patterns with alternatives, which work on most texts |
| Tcl's library, which shares its matcher's origin with PostgreSQL | Not built. It offers no hook to interrupt a compilation or a match |
| The C library's `regexec` | Not built. It has no lazy quantifiers, and cannot be interrupted |
| Keep RE2 for the search, and divide the match ourselves | Taken |

The pattern becomes a tree whose nodes know their greed, and an automaton in which each node has a row of states. To divide a sequence, a walk backwards marks where the rest can begin, and a
walk forwards finds where the first part can end. The part's greed picks among the positions that both give. No choice is ever taken back.

PostgreSQL's manual does not settle which turn of a repetition a group keeps. These rules agree with PostgreSQL 15:

- With at least one turn required, all turns but the last are one part. So `(a*)+` leaves its group empty.
- Otherwise each turn takes its share by the greed of what is repeated, and none is empty unless the whole is.

**Checked:** 24 seeds of 2,000 generated patterns, each on eight texts, gave PostgreSQL's answers. Before, 1,208 of the 2,001 queries of one seed differed or were refused.

**Cost:** A repeated group whose turns can each run on to the end takes quadratic time, as in PostgreSQL: one such match on 90 kB went from 0.02 s to over 10 s, against PostgreSQL's 8.8 s.
A group costs two walks over the match for each part around it, where RE2 took one. `~` and SIMILAR TO run as before.
