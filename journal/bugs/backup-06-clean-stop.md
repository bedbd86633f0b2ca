# A clean stop left the last commits out of the archive

## How it showed
After SIGTERM to the database and the keepers, a restore from servers lacked up to 31 of 200 acknowledged rows.

## Cause
The archiver made its last write in a task that had been cancelled, and did not read the rest of the log first.

## Fix
Before it is cancelled, it archives all that the keeper knows to be durable, with any second copies (AV7). If that fails or takes ten
seconds, it saves the times of what is left and logs an error.

## Tests
`test/backup/test_clean_stop.py`, and `AStopWaitsUntilAllDurableLogIsArchived`.

## Cost
A keeper with an archive takes some tenths of a second longer to stop, and up to ten seconds if servers hang.
