# Replies that were written were thrown away when the server closed

## How it showed

The independent test of conditions in the field had a client read 1 MB of replies some seconds late. An idle timeout or its own Terminate closed the connection meanwhile. It got 127 of 1,000 rows and a reset, although its write had committed. 0.4.0 delivered all.

## Cause

For N13, 0.5.0 limits the pause between window probes to one second while a client does not read. Linux gives up on a closed socket at the first probe that comes after the longest pause.

## Fix

A socket that is closed with unsent bytes gets the usual limit back. By reading the kernel, that alone helps only for a pause of a few seconds, since the count of probes has gone on rising and soon stands for the usual limit too.
So the descriptor is kept for another 1.25 s, in which one more probe sets a long pause. The kernel then keeps the bytes for about two minutes, as it does for PostgreSQL. Unread requests are discarded first, since they would turn the close into a reset.

Waiting in the session's own task was no option: a primary that stands down has cancelled its tasks.

## Tests

`test_a_client_that_reads_late_gets_all_that_was_written_before_the_close` in `test/operations/test_endings.py`.

## Cost

One system call for each close. Up to 256 descriptors stay for 1.25 s, and a process that exits waits for those.
