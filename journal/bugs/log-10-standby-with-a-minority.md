# A standby that reached one keeper of three passed for one that could lead

## How it showed

`status` said Healthy, and `switchover` closed every session and then failed.

## Cause

The poll of the keepers counted as answered if any one of them said that it heard a writer.

## Fix

`poll_keepers` fails unless a majority of the members answer.

## Tests

`test/log/test_standby_with_a_minority.py`, and `Lease.TellsAStandbyWhetherTheLogIsVacant`.

## Cost

None known.
