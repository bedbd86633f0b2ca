# Several commands exited with 0 though they had not done what was asked

## How it showed

1. `up` made an empty database where a restore had been killed early. So did `storage --create`.
2. A flag with an empty value was ignored: `--from-archive ""` restored no archive, and `--restore ""` made an empty database.
3. `down` said that the cluster was down when its pid files were gone.
4. `credentials` replaced a node's `storage.key` with one from a new master secret.
5. The guide restored a node as root, so that it could not start as `spillway`.

## Cause

In the first three, something that was missing or empty was taken for something that had never been. `credentials` looked
only for `administrator.key`, and the guide lacked a `runuser`.

## Fix

1. A restore first of all makes the file `unfinished-restore`, and removes it last. No database is created beside it, and no
   storage node starts.
2. An empty value on the command line is refused, for every flag of every command.
3. Each node inherits a shared lock on the cluster's directory. `down` fails if that is still held when it has stopped all that
   it could find, and says how to find the rest.
4. No master secret is made beside the file of any role.
5. The guide has the `runuser`.

## Tests

`test/backup/test_commands.py`. Of the last it checks only the guide's text.

## Cost

An empty value on the command line no longer cancels a setting of the configuration file. In that file it still means "none".
