# The work that was set aside after 0.5.0

Two submissions followed 0.5.0 (a50630f4), and continuous integration refused both, each for a test that failed by chance. The second ended in afd81a8b.
Their single commits were not kept. Their last state is one commit of the history, **87ce894d**, which c2c029a1 merged without taking any of it. `git diff a50630f4 87ce894d` shows it all.

It has features, which stay out while the known bugs are mended: backups in S3, encryption at rest, `spillway upgrade`, subscriptions, ids of transactions, jsonpath, built GIN indexes, shared additions,
compression in memory nodes, and a gateway's calls, known statements and dormant sessions. Its journal has an entry for each. Whoever takes one up must port it, since the code around it has changed.

It also has fixes of bugs of 0.5.0. With one commit in place of many, none could be cherry-picked, so they are ported by hand, and each such commit says "Taken from 87ce894d".
