# A shorter way for a prepared statement

**In short.** A payment's user time went less into work than into waiting for cold memory. So a connection's state is
now loaded all at once when its request arrives, and each row's leaf is found once for a whole transaction.
