"""`check-backup --from-archive` reads every copy of the archive, so that rot is found before the last copy has gone too."""
from harness import eventually, run_spillway

from .tools import unpacked


def test_damage_to_two_copies_of_the_archive_is_reported(start_cluster, tmp_path):
    backup, archive = tmp_path / "backup", tmp_path / "archive"
    cluster = start_cluster(memory_nodes=0, standbys=0, archive=archive)
    cluster.run("backup", "--to", backup)
    cluster.sql("CREATE TABLE entry (memo text); INSERT INTO entry VALUES ('paid in full')")
    files = lambda: sorted(file for file in archive.glob("*/*/*") if b"paid in full" in unpacked(file.read_bytes()))
    eventually(lambda: len(files()) == 3)
    cluster.run("down")
    run_spillway("check-backup", "--from", backup, "--from-archive", archive, "--accept-archive-end")

    for file in files()[1:]:
        file.write_bytes(b"\xff" * file.stat().st_size)
    check = run_spillway("check-backup", "--from", backup, "--from-archive", archive, "--accept-archive-end", check=False)
    assert check.returncode == 1, check.stdout
