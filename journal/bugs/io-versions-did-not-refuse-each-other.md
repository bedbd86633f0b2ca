# Nodes of 0.3.0 and 0.4.0 neither refused each other nor worked together

An independent test of the fixes to backups found it (retention-3), before they were released.

Those fixes added a field to a keeper's report and a request to backup servers. With new keepers and an old primary `status` stayed Degraded, and a
new backup to old servers copied everything before it failed. Each change had left the version of the handshake to somebody else.

It is now 6, so such nodes refuse each other and say why. The new records of roles and of slots rule a mixed cluster out as well. The cost is that the upgrade
takes one full stop. No test in the repository runs an earlier program, so this was checked by hand against that of 0.3.0.
