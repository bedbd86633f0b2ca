"""`check-backup --from-archive` exits with 0 and says nothing while two of the archive's three copies are ruined.

It stops at the first copy of each stretch that can be read, so the operator learns of rot only when the last copy has
gone too. docs/backup.md: it "checks its checksums", and "exits with 1 and names the file if anything is damaged or
missing". For the backup itself it does check every copy.
"""
from harness import eventually, run_spillway
from harness.marks import known_bug


@known_bug("backup 15")
def test_damage_to_two_copies_of_the_archive_is_reported(start_cluster, tmp_path):
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.run("backup", "--to", backup)
    cluster.sql("CREATE TABLE entry (memo text); INSERT INTO entry VALUES ('paid in full')")
    files = lambda: sorted(file for file in archive.glob("*/*/*") if b"paid in full" in file.read_bytes())
    eventually(lambda: len(files()) == 3)
    cluster.run("down")
    run_spillway("check-backup", "--from", backup, "--from-archive", archive)

    for file in files()[1:]:
        file.write_bytes(b"\xff" * file.stat().st_size)
    check = run_spillway("check-backup", "--from", backup, "--from-archive", archive, check=False)
    assert check.returncode == 1, check.stdout
