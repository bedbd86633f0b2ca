# All copies of the archive were on one server, and a restore without it lacked commits

## How it showed
Two of three backup servers were down for two seconds. All keepers fell back on the third, and stayed there. When that one was
lost, a restore exited with 0 and had none of the 47 commits since.

## Cause
A server was chosen only when a file was begun, and log that had gone to the wrong one was let go like any other. There were
three more ways to the same end. With one keeper away and one server down, the two copies could share a server. A file ended with
a whole read of up to 1 MiB, which reached into the stretch that the next keeper puts on that same server. And the ranks shift
when a keeper is replaced.

## Fix
The server is chosen at every write (AW1). All keepers end a file with the same group. Log that a keeper has put on another server
than its own, or in the ten seconds after a change of keepers, is written to a second server by a task of its own, from the log,
and is not let go before (AV5). After a restart the keeper finds such files by where they lie.

The simulation now restores through the archive also after a server has lost its disk.

The writer of the second copies did not begin a new file with a new timeline if the old one ended just where it stood, and readers would
have passed over what followed (AW2). That was found by reading, and `LogOfANewTimelineIsNotAddedToAFileOfTheOld` shows it.

## Tests
`test/backup/test_archive_on_one_server.py`, and in `archiver_test.cc` the three tests about two servers.
`AFullArchiveIsNamedToOperatorsAndToClients` expected all to be well once one of three servers had room. That state is this bug, so
it now makes room on two, and `LogIsNotLetGoWhileOnlyOneServerHasIt` has the other half.

## Cost
Availability: while only one of three or more servers works, `status` names the archive, and writes are refused once the log is
full. Before, they went on with a single copy. Room: while one server is down, the archive is four times the log and not three.
A keeper that restarts while a server is down copies the log that it still holds once more.
